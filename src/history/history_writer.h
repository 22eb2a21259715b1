#pragma once

#include "disk/io_scheduler.h"
#include "history/jobs/background_job.h"
#include "history/recent_entries.h"
#include "history/segment/segment_catalog.h"
#include "history/types/history_options.h"

namespace cidrel {

// Moves the recent entries into segments. While the write-ahead log is dense or the writer is
// behind, those are reference segments, and otherwise full ones. Not thread-safe.
class HistoryWriter {
 public:
  // `log` may be null. The backlog is bounded by `max_unwritten_bytes`.
  HistoryWriter(RecentEntries& recent, SegmentCatalog& catalog, const StoredLog* log,
                TaskRunnerFactory& runner_factory, const HistoryOptions& options,
                uint64_t max_unwritten_bytes);

  bool needs_locations() const { return log_ != nullptr; }
  bool has_capacity() const { return get_unwritten_bytes() < max_unwritten_bytes_; }
  bool is_running() const { return job_.is_running(); }
  uint64_t get_segment_count() const { return segment_count_; }

  // A transferred checkpoint at `position` may release the log before these entries are written.
  void forbid_references_through(Position position) {
    unreferable_position_ = std::max(unreferable_position_, position);
  }
  // Returns the time of the next call. An Error is fatal.
  Result<MonotonicTime> poll(MonotonicTime now);
  // The caller has dropped all recent entries. It calls finish_discard() before the next poll().
  void begin_discard();
  // Requires !is_running(). Deletes the unfinished file and runs `step`, in the background.
  void finish_discard(BackgroundJob::Step step,
                      std::function<void(const Result<bool>&)> handle_result);

 private:
  using Chunks = std::vector<std::shared_ptr<const EntryChunk>>;

  uint64_t get_unwritten_bytes() const { return recent_.get_byte_count() - written_bytes_; }
  bool has_unwritten_chunk() const;
  void measure_density();
  // Returns nothing if the oldest segment is unfinished.
  std::optional<ReferencedLog> find_referenced_log() const;
  // `referenced_log` is set in the first step of a reference segment.
  void start_step(const std::optional<ReferencedLog>& referenced_log);
  Result<bool> write_chunks(const Chunks& chunks,
                            const std::optional<ReferencedLog>& referenced_log, bool is_urgent);

  RecentEntries& recent_;
  SegmentCatalog& catalog_;
  const StoredLog* const log_;  // Null unless references are allowed.
  const HistoryOptions options_;
  const uint64_t max_unwritten_bytes_;

  size_t written_chunk_count_ = 0;  // The chunks that were passed to the unfinished segment.
  uint64_t written_bytes_ = 0;      // Of those chunks, without the running step's.
  uint64_t segment_count_ = 0;
  Position unreferable_position_;
  uint64_t measured_entry_bytes_ = 0;
  uint64_t measured_log_bytes_ = 0;
  uint64_t smoothed_entry_bytes_ = 0;
  uint64_t smoothed_log_bytes_ = 0;
  bool is_log_dense_ = false;
  MonotonicTime log_wait_deadline_ = kNever;
  Status status_;
  // What exceeds one segment, since a reference segment is written only once it is finished.
  IoBacklog backlog_{catalog_.get_file_system().get_io_scheduler(), TaskPriority::kCheckpoint};

  // Used by the background steps.
  std::optional<SegmentWriter> writer_;
  uint64_t last_file_bytes_ = 0;
  uint64_t second_last_file_bytes_ = 0;

  BackgroundJob job_;  // Last, so that a step ends before anything that it uses is destroyed.
};

}  // namespace cidrel
