#pragma once

#include "protocol/log/write_ahead_log.h"

namespace cidrel {

// Decides whether the write-ahead log takes the payload of an entry that a leader has ordered.
//
// Only a commit releases the log, and a commit may need that payload. So when uncommitted entries
// have used up the capacity, such payloads go beyond it, into the disk's reserve. The bound on each
// replica's uncommitted entries bounds the excess. See journal/full-log.md.
class LogAdmission {
 public:
  explicit LogAdmission(const WriteAheadLog& wal) : wal_(wal) {}

  // Call every few milliseconds.
  void update(MonotonicTime now, bool is_commit_point_checkpointed) {
    if (wal_.has_capacity() || !is_commit_point_checkpointed) last_releasable_time_ = now;
    is_pinned_ = now - last_releasable_time_ >= kReleaseTime;
  }

  bool can_store_ordered_entry() const {
    return wal_.has_capacity() ||
           (is_pinned_ &&
            wal_.get_last_sequence() - wal_.get_flushed_sequence() < kMaxUnflushedRecords);
  }

 private:
  // The release that follows a checkpoint takes less.
  static constexpr Duration kReleaseTime = 50ms;
  // The disk may be stalled or really full.
  static constexpr uint64_t kMaxUnflushedRecords = 64;

  const WriteAheadLog& wal_;
  MonotonicTime last_releasable_time_;
  bool is_pinned_ = false;
};

}  // namespace cidrel
