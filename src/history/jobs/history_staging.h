#pragma once

#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "history/jobs/history_repair.h"
#include "history/jobs/orphan_store.h"

namespace cidrel {

struct FetchedBlocks {
  Position next_position;  // The earlier positions of the range need no further call.
  uint64_t raw_bytes = 0;
  bool is_lost = false;  // No reachable peer can supply those positions.
};

// The entries between a replica's own history and a checkpoint that it is transferring. They wait
// in a directory of their own, because the replica may still execute them from its log instead.
// They survive a restart. Thread-safe, except that load(), clear() and list_missing_ranges() must
// not overlap a fetch_blocks(). The calls with a Status or a Result block.
class HistoryStaging {
 public:
  HistoryStaging(SegmentCatalog& catalog, HistoryRepair& repair, std::string directory,
                 const HistoryOptions& options, LogIdentitySource get_log_identity);

  Status load();
  Status clear();
  uint64_t get_file_bytes() const { return staged_.get_summary().file_bytes; }
  bool contains(Position position) const;
  Position get_oldest_peer_position() const;

  // Returns the parts of `range`, of a log of `epoch`, that are not staged.
  Result<std::vector<PositionRange>> list_missing_ranges(PositionRange range, uint64_t epoch,
                                                         Position durable_position);
  // Appends one reply, from the start of `range`, to `writer`. Concurrent calls have disjoint
  // ranges. `writer` is published and reset whenever it is full, at the end of `range`, which may
  // be empty, and after an Error.
  Result<FetchedBlocks> fetch_blocks(PositionRange range, std::optional<SegmentWriter>& writer);
  // Deletes the oldest segments that exceed the retention limit, if the peers have trimmed them.
  Status drop_trimmed_segments();
  // Deletes the orphans whose positions are staged. Both may not fit on the disk.
  // With a retention limit, that includes the committed ones that the peers have trimmed.
  Status remove_staged_orphans(OrphanStore& orphans) const {
    return orphans.remove_orphans_stored_in(
        staged_, options_.retention_bytes > 0 ? get_oldest_peer_position() : Position{1});
  }
  // Moves the staged entries that the catalog lacks through `durable_position` into it, and deletes
  // the segments that are then redundant.
  Status promote_segments(Position durable_position);

 private:
  Status select_epoch(uint64_t epoch, Position durable_position);
  void record_trimmed_page(const HistoryPage& page);
  Result<FetchedBlocks> append_blocks(PositionRange range, std::optional<SegmentWriter>& writer);
  Status publish_segment(std::optional<SegmentWriter>& writer);
  Status promote_segment(const CatalogEntry& staged);

  SegmentCatalog& catalog_;
  HistoryRepair& repair_;
  const HistoryOptions options_;
  const LogIdentitySource get_log_identity_;
  SegmentCatalog staged_;
  std::optional<uint64_t> epoch_;
  uint64_t log_id_ = 0;       // Of the staged entries. Release 0.2.0 did not record it.
  std::mutex removal_mutex_;  // Held while a staged segment is moved or deleted.
  mutable std::mutex position_mutex_;
  Position oldest_peer_position_{1};  // The peers have trimmed the earlier ones.
};

}  // namespace cidrel
