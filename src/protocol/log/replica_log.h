#pragma once

#include <absl/container/btree_map.h>

#include <boost/container/deque.hpp>
#include <deque>
#include <optional>
#include <vector>

#include "protocol/log/batch_pool.h"
#include "protocol/log/chunk_list.h"
#include "protocol/log/log_page.h"
#include "protocol/log/payload_arena.h"
#include "protocol/log/wal_records.h"

namespace cidrel {

// A batch under a key.
struct KeyedBatch {
  OrderKey key;
  BatchPointer batch;
  // The oldest write-ahead log record that a replay needs for this entry.
  WalSequence first_sequence;
  bool is_key_stored = false;  // That record has `key`.
};

// What a replay of the write-ahead log yields.
struct RestoredLog {
  LogPoint base;
  std::vector<KeyedBatch> synced;
  std::vector<KeyedBatch> unsynced;
  LogIndex commit_point;
  std::deque<ChunkExtent> chunks;  // From the checkpoint on. They reach at least the base.
};

// A replica's log and early buffer. Every change is also appended to the write-ahead log, such that
// a replay rebuilds the log with the early buffer released. In key order:
//
//   base | committed entries | other synced entries | unsynced suffix | early buffer
//                     commit point             sync point        last index
//
// The synced entries are a prefix of the log of the leader of the last normal view. The entries
// through the base have left memory, perhaps before their execution; StoredLog reads them.
class ReplicaLog {
 public:
  struct Entry : KeyedBatch {
    Hash128 hash;                  // Of the log through this entry.
    uint64_t end_offset = 0;       // Running total of Batch::get_memory_bytes().
    uint8_t skipped_replicas = 0;  // As in Batch.
    Bytes results;                 // Kept by the leader, for a proxy that resends the batch.
    ByteView retired_payload;      // Replaces `batch` once the entry is retired.

    ByteView get_payload() const { return batch ? ByteView(*batch->payload) : retired_payload; }
  };

  struct SyncOutcome {
    bool is_repair = false;  // The log hash of the kept entries has changed.
    std::vector<BatchPointer> dropped_batches;
  };

  ReplicaLog(WriteAheadLog& wal, RestoredLog restored);

  LogIndex get_base_index() const { return base_.index; }
  LogIndex get_commit_point() const { return commit_point_; }
  LogIndex get_sync_point() const { return base_.index + synced_.size(); }
  LogIndex get_last_index() const { return get_sync_point() + unsynced_.size(); }

  // `index` is after the base and at most the sync point.
  Entry& get_entry(LogIndex index);
  // `index` is from the base to the last index.
  LogPoint get_point(LogIndex index) const;
  // `index` is after the base and at most the last index.
  const KeyedBatch& get_keyed_batch(LogIndex index) const;
  std::optional<LogIndex> find_index(const OrderKey& key) const;
  std::optional<ByteView> find_payload(const OrderKey& key) const;
  // Memory of everything after `index`, which is from the base to the sync point.
  uint64_t count_bytes_after(LogIndex index) const;
  uint64_t count_committed_bytes_after(LogIndex index) const {
    return count_bytes_after(index) - count_bytes_after(commit_point_);
  }

  // ---- Deadline ordering

  // Whether `key` follows every released key. Otherwise its batch is late.
  bool can_accept(const OrderKey& key) const;
  void accept(const OrderKey& key, const BatchPointer& batch);
  std::optional<ClusterTime> get_next_deadline() const;
  // Moves the first batch of the early buffer to the log, if its deadline is at or before `now`.
  bool release_next(ClusterTime now);
  // A vote for the log as it is now must wait until this record is durable.
  WalSequence get_vote_barrier() const { return vote_barrier_; }

  // ---- Sync

  // The sync rule. Appends the leader's next entry to the synced prefix, drops the unsynced entries
  // with smaller keys and keeps those with greater ones. A follower must call write_sync_marker()
  // before its next vote.
  SyncOutcome append_synced(const OrderKey& key, const BatchPointer& batch);
  // Whether nothing follows the commit point, not even in the early buffer.
  bool is_fully_committed() const {
    return commit_point_ == get_last_index() && early_buffer_.empty();
  }
  // Appends entries that were known to be committed in `commit_view` as one compressed record,
  // which is their sync marker too. Requires is_fully_committed().
  void append_committed(std::vector<KeyedBatch> entries, View commit_view);
  // Records the sync point, and returns the record that a sync acknowledgement must wait for.
  WalSequence write_sync_marker();
  void advance_commit_point(LogIndex index);
  // The same for an `index` that may lie in the unsynced suffix.
  void commit_held_prefix(LogIndex index);
  // Records the commit point, if no sync marker has. A restart then knows which entries it must
  // never drop.
  void write_commit_marker();

  // ---- View change and state transfer

  // A new view's entries after the commit point are staged beside the log, which stays as it is.
  void stage(const OrderKey& key, const BatchPointer& batch);
  void discard_staged() { staged_.clear(); }
  LogPoint get_last_staged_point() const;
  // Moves the first staged entry, which is known to be committed, into the log.
  //
  // If it was committed in a view up to the last normal one, this is the sync rule. Otherwise a
  // majority has a higher last normal view, no view change can choose this log any more, and the
  // entries that contradict it are dropped. The caller then calls write_sync_marker().
  void commit_first_staged();
  // Atomically replaces everything after the commit point with the staged entries, together with
  // the metadata.
  void install_staged(const Metadata& metadata);
  // Returns, once, the lowest index after which entries have been dropped or inserted.
  std::optional<LogIndex> take_rollback_index() { return std::exchange(rollback_index_, {}); }
  // Makes a committed prefix that is after the commit point the base, keeping what is compatible.
  void adopt_checkpoint(const LogPoint& point);
  // Like adopt_checkpoint(), but stores the entries. `page` starts after the commit point.
  void append_page(LogPage page);
  void clear();

  // ---- The log on disk

  // Writes the index records of the committed entries that have none. They were known to be
  // committed in `commit_view`.
  void index_committed_entries(View commit_view);
  // From the base to the commit point.
  LogIndex get_indexed_index() const { return chunks_.get_last_index(); }
  // The end of the indexed entries that are on stable storage.
  LogIndex get_stored_index() const {
    return chunks_.get_flushed_index(wal_.get_flushed_sequence());
  }

  // ---- Reclaiming space

  // Frees the batch and the results of each entry through `index`, which is committed and executed,
  // and keeps a compact copy of its payload for replicas that lag. Freeing them seconds later, when
  // they have left the caches, took a third of the ordering thread.
  void retire_through(LogIndex index);
  LogIndex get_retired_index() const { return retired_index_; }
  // Drops the entry after the base from memory. It must be indexed.
  void trim_first_entry();
  // Returns the oldest record that the entries after `index` and the staged entries need. From now
  // on, a payload in an older record is written again when it is needed.
  WalSequence raise_wal_floor(LogIndex index, WalSequence max_floor = {UINT64_MAX});

 private:
  struct UnsyncedEntry : KeyedBatch {
    // Sum of the key hashes of all entries that ever entered the suffix, through this one. The log
    // hash follows from it in constant time, whatever a sync has changed before the entry.
    Hash128 running_hash;
  };
  struct EarlyEntry : KeyedBatch {
    WalSequence accept_sequence;
  };

  KeyedBatch store_payload(const OrderKey& key, const BatchPointer& batch);
  void write_page(LogPage page);
  // Appends new records for the unsynced entries in turn, with `budget_bytes` of payload on
  // average.
  void rewrite_unsynced_entries(uint64_t budget_bytes);
  // Returns false if the log had the prefix, and true if that has become its base.
  bool adopt_prefix(const LogPoint& point);
  // Drops everything after `index`. The next sync marker records it.
  void truncate(LogIndex index);
  void record_change_after(LogIndex index);
  bool has_stored_payload(const Batch& batch) const;
  void push_synced(KeyedBatch entry);
  void push_unsynced(KeyedBatch entry);
  void erase_key(const KeyedBatch& entry);
  // Drops the unsynced and early entries before `key`, and returns their batches.
  std::vector<BatchPointer> drop_unsynced_before(const OrderKey& key);
  KeyedBatch pop_unsynced();
  template <typename MakeRecord>
  WalSequence write_key_ranges(LogIndex first_index, MakeRecord make_record);

  WriteAheadLog& wal_;
  WalRecordWriter writer_;
  LogPoint base_;
  uint64_t base_offset_ = 0;
  boost::container::deque<Entry, void,
                          boost::container::deque_options_t<boost::container::block_size<256>>>
      synced_;
  LogIndex retired_index_;
  mutable LogIndex last_payload_index_;  // A hint for find_payload().
  PayloadArena retired_payloads_;
  ChunkList chunks_;
  std::deque<UnsyncedEntry> unsynced_;
  absl::btree_map<OrderKey, EarlyEntry> early_buffer_;
  std::deque<KeyedBatch> staged_;
  Hash128 last_staged_hash_;
  std::optional<LogIndex> rollback_index_;
  Hash128 popped_running_hash_;
  uint64_t unsynced_bytes_ = 0;  // The early buffer included.
  OrderKey last_rewritten_key_;
  uint64_t rewrite_credit_bytes_ = 0;
  LogIndex commit_point_;
  LogIndex marked_index_;
  LogIndex marked_commit_point_ = commit_point_;
  bool needs_truncation_marker_ = false;
  bool has_unmarked_repair_ = false;
  WalSequence marker_sequence_;
  WalSequence vote_barrier_;
  WalSequence wal_floor_{1};
};

}  // namespace cidrel
