#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "base/metrics.h"
#include "storage/checkpoint/state_file.h"
#include "storage/checkpoint/storage_options.h"

namespace cidrel {

// The range [begin, end) of state files to merge. Empty if none is due.
struct MergePlan {
  size_t begin = 0;
  size_t end = 0;
};

// Size-tiered: a file is merged with all newer ones once they hold `fan_in` - 1 times its bytes,
// or, for the oldest file, as many bytes. A merge has at least `fan_in` / 2 inputs. So a mutation
// is rewritten a logarithmic number of times, and that many files or more hold about twice the
// state at most. `fan_in` is at least 4.
MergePlan plan_merge(std::span<const CheckpointFile> files, size_t fan_in);

struct MergeConditions {
  uint64_t usable_disk_bytes = 0;
  uint64_t max_obsolete_bytes = UINT64_MAX;  // See SpaceMonitor.
  uint64_t state_bytes = 0;                  // The memory of the live records.
  bool are_files_current = false;            // They hold exactly those records.
};

// The state files of the live state, which it merges in the background. Not thread-safe.
class StateFileSet {
 public:
  // `handle_error` receives the errors of merges other than a full disk.
  StateFileSet(const StorageOptions& options, CheckpointStore& store,
               TaskRunnerFactory& runner_factory, std::function<void(const Error&)> handle_error);

  // Oldest first.
  const std::vector<CheckpointFile>& get_files() const { return files_; }
  void add_file(CheckpointFile file);
  // Retires the current files.
  void reset(std::vector<CheckpointFile> files);

  // Starts the largest due merge whose output should fit on the disk. A merge of all files is due
  // early if it would not fit later, or if the disk needs the space that it frees.
  void start_due_merge(const MergeConditions& conditions);
  // Whether the files lack changes without which no merge is known to free space that is needed.
  bool needs_checkpoint(const MergeConditions& conditions) const;
  // Whether the last call has postponed a merge for lack of space.
  bool lacks_space() const { return lacks_space_; }
  // What the running merge is expected to write yet.
  uint64_t get_pending_output_bytes() const;
  // Allows merges again after one has failed.
  void resume_merges() { has_damaged_file_ = false; }
  void report_metrics(MetricSink& sink) const;

 private:
  void start_merge(MergePlan plan, uint64_t max_bytes, uint64_t state_bytes);
  void finish_merge(MergePlan plan, const Result<CheckpointFile>& output);

  const StorageOptions& options_;
  CheckpointStore& store_;
  std::function<void(const Error&)> handle_error_;
  std::vector<CheckpointFile> files_;
  uint64_t generation_ = 0;
  bool is_merging_ = false;
  bool has_damaged_file_ = false;
  bool lacks_space_ = false;
  std::optional<double> file_bytes_per_state_byte_;  // As a merge has shown it.
  uint64_t expected_output_bytes_ = 0;
  std::atomic<uint64_t> output_bytes_ = 0;  // Of the running merge.
  uint64_t merged_bytes_ = 0;
  IoBacklog backlog_;
  std::unique_ptr<TaskRunner> runner_;
};

}  // namespace cidrel
