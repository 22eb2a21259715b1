#pragma once

#include <deque>
#include <memory>

#include "base/task_runner.h"
#include "wal/segment_prefiller.h"
#include "wal/segmented_log.h"
#include "wal/wal_recovery.h"

namespace cidrel {

struct SpaceLimits {
  uint64_t max_bytes = 0;
  uint64_t min_free_bytes = 0;
  uint64_t catch_up_bytes = 0;
  uint64_t max_extended_bytes = 0;  // See WriteAheadLog::extend_size_limit().
};

struct LogProgress {
  BlockNumber flushed_end = 0;
  BlockNumber append_block = 0;
  WalSequence released_sequence;  // The records before it are both flushed and released.
  LogIndex last_chunk_index;      // No later entry has a released record.
  LogIndex first_peer_index;      // The oldest entry that a peer may lack.
  bool allows_prefill = true;
};

// Keeps segments ahead of the log's end, in the background. It seals released segments, and
// recycles those that neither the history nor a peer needs. A growing log gets prefilled segments
// as far as the disk has time for them, and otherwise merely allocated ones. Only open() and stop()
// block.
class SegmentPreallocator {
 public:
  // Takes over `store`, whose log ends at `end_block`, and tries to provide the reserve.
  static Result<std::unique_ptr<SegmentPreallocator>> open(SegmentStore store, const WalScan& scan,
                                                           BlockNumber end_block,
                                                           SpaceLimits limits, SegmentedLog& log,
                                                           TaskRunnerFactory& runner_factory);

  // Returns null if the segment of `block` does not exist yet.
  File* find_file(BlockNumber block) const;
  // Requires that the segment of `block` exists. A recycled segment counts as prefilled.
  bool is_prefilled(BlockNumber block) const;
  // Tells whether more than the reserve, one segment, is left after `append_block`.
  bool has_capacity(BlockNumber append_block) const;
  bool is_at_size_limit(BlockNumber append_block) const;
  // See WriteAheadLog::extend_size_limit().
  void extend_size_limit(bool is_needed, BlockNumber append_block);
  uint64_t get_retained_bytes(BlockNumber append_block) const;
  uint64_t get_allocated_bytes() const;
  uint64_t get_created_count() const { return created_count_; }
  const Status& get_status() const { return status_; }

  void add_segment_start(SegmentStart start);
  // Closes the files that are flushed in full, and starts the background work that is due.
  void poll(MonotonicTime now, const LogProgress& progress);

  // Ends the background work, and returns the store.
  SegmentStore& stop();

 private:
  struct TaskResult;
  struct OpenSegment {
    std::unique_ptr<File> file;
    bool is_prefilled = true;
  };

  SegmentPreallocator(SegmentStore store, const WalScan& scan, SpaceLimits limits,
                      SegmentedLog& log, TaskRunnerFactory& runner_factory);
  BlockNumber get_end_block() const {
    return (first_open_segment_ + files_.size()) * blocks_per_segment_;
  }
  void start_task(std::function<Status()> change_store, bool adds_prefilled_segments = true);
  // Paces the prefilling, and starts the task that adds segments, if one is due.
  void supply_segments(MonotonicTime now, const LogProgress& progress);
  // For a task: logs a lack of space, pauses and returns success. Returns any other `status`.
  Status handle_full_disk(Status status, TaskRunner& runner);
  Status seal_segments(uint64_t first_segment, LogIndex last_index);
  Status trim_segments(const LogProgress& progress, bool is_removal_due);
  TaskResult open_new_segments(uint64_t first_segment, bool is_prefilled) const;
  uint64_t get_segment_limit() const { return max_segment_count_ + extra_segment_count_; }
  void adopt_result(TaskResult& result);

  SegmentStore store_;  // While a task runs, only the task uses it.
  const uint64_t blocks_per_segment_;
  const uint64_t max_segment_count_;
  uint64_t extra_segment_count_ = 0;  // Of extend_size_limit().
  const SpaceLimits limits_;
  SegmentedLog& log_;
  // A damaged segment is not recycled: its invalid sectors could later be taken for a gap.
  const uint64_t first_reusable_segment_;
  uint64_t first_segment_;
  uint64_t sealed_block_count_ = 0;  // For the size of the spare space. 0 if space is low.
  uint64_t first_open_segment_ = 0;
  std::deque<OpenSegment> files_;  // From `first_open_segment_` to the last segment.
  std::deque<SegmentStart> segment_starts_;
  std::optional<LogIndex> oldest_sealed_index_;  // Its SealedSegment::last_index.
  MonotonicTime next_trim_time_;
  MonotonicTime next_removal_time_;
  uint64_t created_count_ = 0;
  bool is_task_running_ = false;
  bool has_ample_space_ = false;  // As of the last task.
  bool is_out_of_space_ = false;  // Used by tasks only.
  Status status_;
  std::optional<SegmentPrefiller> prefiller_;  // Until stop().
  std::unique_ptr<TaskRunner> runner_;
};

}  // namespace cidrel
