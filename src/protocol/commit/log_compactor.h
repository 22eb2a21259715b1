#pragma once

#include <optional>

#include "protocol/tracker/replica_context.h"

namespace cidrel {

// Moves committed entries from memory to the log on disk. It indexes them, trims the log in memory
// to its bound, releases the write-ahead log up to the checkpoint, and tells it what peers lack.
class LogCompactor {
 public:
  explicit LogCompactor(ReplicaContext& context) : context_(context) {}

  // Looks for a new checkpoint. `final_index` is the newest entry that is final in the application.
  void update(LogIndex final_index);
  // Retires and trims a few entries, so that freeing their memory never stalls the replica.
  void poll(LogIndex final_index);

  LogIndex get_checkpoint_index() const { return checkpoint_index_; }

 private:
  struct PendingRelease {
    WalSequence metadata_sequence;
    WalSequence floor;
  };

  void retire_large_results(LogIndex final_index);
  void index_entries();
  void release_wal(bool has_new_checkpoint, LogIndex final_index);

  ReplicaContext& context_;
  LogIndex checkpoint_index_;
  LogIndex oldest_peer_checkpoint_;
  LogIndex last_checked_index_;  // By retire_large_results().
  MonotonicTime index_due_time_ = kNever;
  std::optional<PendingRelease> pending_release_;
  WalSequence released_floor_;
};

}  // namespace cidrel
