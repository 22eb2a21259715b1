#pragma once

#include <absl/container/btree_map.h>

#include <map>
#include <memory>
#include <optional>

#include "base/result.h"
#include "protocol/log/gap_suffix.h"
#include "protocol/log/log_fragments.h"
#include "protocol/log/replica_log.h"
#include "protocol/log/wal_records.h"
#include "protocol/types/log_lineage.h"

namespace cidrel {

// Appends the record that makes an empty write-ahead log a founding member of a new cluster. The
// caller waits until it is flushed.
void format_replica_log(WriteAheadLog& wal);

// What a Replica starts from.
struct RestoredReplica {
  std::unique_ptr<BatchPool> pool;
  RestoredLog log;
  Metadata metadata;
  View commit_view;                   // A view in which the commit point was known to be committed.
  std::optional<LogLineage> lineage;  // Release 0.1.0 stored none.
  // If the disk is incomplete: its intact records, and the newest synced entry that it has held.
  LogFragments fragments;
  LogIndex held_index;
  uint64_t checkpoint_epoch = 0;  // The highest among the recorded keys that the checkpoint covers.
  ViewHistory view_history;
  ShutdownRecord shutdown_record;
  RestoredGapSuffix gap_suffix;
  std::unique_ptr<ReplicaLog> open_log;  // Replaces `log` between two generations.
};

// Rebuilds a replica from its write-ahead log, on top of its checkpoint: the marked prefix, then
// the accepted records above it in key order. Without any record, the disk is empty. A gap or a
// contradiction makes it incomplete, and the log then ends at the first entry that is unreadable or
// that no marker's hash confirms.
class WalReplay : public WalReplayHandler {
 public:
  explicit WalReplay(const CheckpointPoint& checkpoint)
      : checkpoint_(checkpoint), base_(checkpoint), stored_(checkpoint) {}

  void handle_record(WalSequence sequence, ByteView record) override;
  void handle_gap() override;
  // Fails only if a record has an unknown format.
  Result<RestoredReplica> finish();

 private:
  void set_metadata(const Metadata& metadata);
  void apply(const Metadata& metadata);
  void apply(const ViewHistoryRecord& record);
  void apply(const ShutdownRecord& record) { shutdown_record_ = record; }
  void apply(const PayloadRecord& record);
  void apply(const AcceptRecord& record);
  void apply(const SyncRecord& record);
  void apply(const StageRecord& record);
  void apply(const InstallRecord& record);
  void apply(const IndexRecord& record);
  void apply(const PageRecord& record);
  void apply(const GapSuffixRecord& record);
  // The entries of a page after damage become holes, whose payloads are among the fragments.
  void keep_detached_page(const LogPage& page);
  void accept_chunk(const LogRange& range, WalSequence first_sequence);
  void move_base(const CheckpointPoint& base);
  KeyedBatch resolve_key(const OrderKey& key) const;
  void replace_from(std::vector<KeyedBatch>& entries, const KeyRange& range) const;
  size_t count_after_base(LogIndex last_index) const;
  // Call it before the entries after `index` are replaced.
  void truncate_markers(LogIndex index);
  // Fills the hole before `range` with the accepted entries, if a gap has taken only their markers.
  void guess_lost_keys(const KeyRange& range);
  // Returns whether `synced_` continues the base.
  bool validate_synced_prefix() const;
  LogFragments collect_fragments() const;
  // Shortens `synced_` to the readable entries, with the accepted ones that followed them.
  void keep_readable_prefix(const LogFragments& fragments);

  CheckpointPoint checkpoint_;
  CheckpointPoint base_;    // The checkpoint, or the end of a later page.
  CheckpointPoint stored_;  // The end of `chunks_`.
  std::deque<ChunkExtent> chunks_;
  // The first lost record of each range, by the next intact one.
  std::map<WalSequence, WalSequence> lost_ranges_;
  std::map<BatchId, SharedBytes> detached_payloads_;
  std::unique_ptr<BatchPool> pool_ = std::make_unique<BatchPool>();
  std::vector<BatchPointer> batches_;
  Metadata metadata_;
  std::optional<LogLineage> lineage_ = LogLineage{};
  ViewHistory view_history_;
  ShutdownRecord shutdown_record_;
  RestoredGapSuffix gap_suffix_;
  // Both start after the base. An entry without a batch is a hole: its records have been
  // released, which is legitimate if a later record replaces it.
  std::vector<KeyedBatch> synced_;
  std::vector<KeyedBatch> staged_;
  absl::btree_map<OrderKey, KeyedBatch> accepted_;
  // `accepted_` at each gap, by the size that `synced_` had.
  std::map<size_t, absl::btree_map<OrderKey, KeyedBatch>> accepted_at_gaps_;
  std::vector<SyncMarker> markers_;
  Hash128 sync_point_hash_;
  LogIndex commit_point_;
  uint64_t checkpoint_epoch_ = 0;
  bool has_gap_ = false;
  WalSequence sequence_;  // Of the record being applied.
  ByteView payload_;      // Of the record being applied.
  std::optional<Error> error_;
};

}  // namespace cidrel
