#pragma once

#include "disk/io_scheduler.h"
#include "wal/segment_store.h"

namespace cidrel {

// Prefills one spare segment at a time, in the background, within a share of the disk's time. The
// log never waits for it. No call blocks.
class SegmentPrefiller {
 public:
  SegmentPrefiller(SegmentStore store, uint64_t min_free_bytes, TaskRunnerFactory& runner_factory);

  // The share reaches its maximum when `missing_blocks` reaches `max_missing_blocks`.
  void set_backlog(uint64_t missing_blocks, uint64_t max_missing_blocks);
  // Does nothing while a spare segment exists or is being written, or after a recent lack of space.
  void request_spare_segment(MonotonicTime now);
  bool is_running() const { return is_running_; }
  // If it returns true, the caller must call SegmentStore::add_spare_segment() before the next
  // request.
  bool take_spare_segment() { return std::exchange(has_spare_segment_, false); }
  // An Error is fatal.
  const Status& get_status() const { return status_; }

 private:
  const SegmentStore store_;
  const uint64_t min_free_bytes_;
  IoBacklog backlog_;
  bool is_running_ = false;
  bool has_spare_segment_ = false;
  MonotonicTime retry_time_;
  Status status_;
  std::unique_ptr<TaskRunner> runner_;
};

}  // namespace cidrel
