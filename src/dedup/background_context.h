#pragma once

#include <array>
#include <memory>
#include <string>
#include <vector>

#include "base/background_task.h"
#include "dedup/options.h"
#include "dedup/run.h"
#include "disk/io_scheduler.h"
#include "disk/spare_file_pool.h"

namespace cidrel {

// What the parts of the index share to run background tasks and to report their outcomes. Used on
// the owner's thread, except for the const functions, which are thread-safe.
class BackgroundContext {
 public:
  // The pause before a failed task is repeated.
  static constexpr Duration kRetryDelay = std::chrono::milliseconds(20);
  static constexpr size_t kReadRunnerCount = 8;

  BackgroundContext(const DedupOptions& options, FileSystem& file_system, std::string directory,
                    TaskRunnerFactory& runner_factory, uint64_t unique_seed,
                    SpareFilePool* spare_files);

  const DedupOptions& get_options() const { return options_; }
  FileSystem& get_file_system() const { return file_system_; }
  const std::string& get_directory() const { return directory_; }
  std::string generate_file_name();
  // See SpareFilePool::take_path().
  std::string take_spare_path(uint64_t expected_bytes) const;

  // Runs `work`, then passes its result to `completion`. If cancel_tasks() was called in between,
  // the result goes to `discard` instead.
  template <typename Work, typename Completion, typename Discard>
  void submit(TaskRunner& runner, Work work, Completion completion, Discard discard) {
    submit_with_result(runner, std::move(work),
                       [this, generation = generation_, completion = std::move(completion),
                        discard = std::move(discard)](auto&& result) mutable {
                         if (generation == generation_) {
                           completion(std::forward<decltype(result)>(result));
                         } else {
                           discard(std::forward<decltype(result)>(result));
                         }
                       });
  }
  template <typename Work, typename Completion>
  void submit(TaskRunner& runner, Work work, Completion completion) {
    submit(runner, std::move(work), std::move(completion),
           [this](auto result) { this->destroy_in_background(std::move(result)); });
  }
  void cancel_tasks() { ++generation_; }

  // Those of the executed state. Only the owner's thread calls these, and a task copies the result.
  const std::shared_ptr<const IdPeriods>& get_periods() const { return periods_; }
  void set_periods(std::shared_ptr<const IdPeriods> periods) { periods_ = std::move(periods); }

  // Unmapping memory and closing files take too long for the owner's thread.
  template <typename T>
  void destroy_in_background(T object) {
    memory_runner_->submit([holder = std::make_shared<T>(std::move(object))] {}, {});
  }
  TaskRunner& get_memory_runner() { return *memory_runner_; }
  // For work that execution waits for: lookups, and the filters of a load.
  TaskRunner& get_read_runner(size_t index) { return *read_runners_[index]; }

  // The run's file becomes obsolete once no task reads it.
  void retire_run(std::shared_ptr<const Run> run);
  // For the result of a cancelled seal or merge, which may be an Error or null.
  void retire_unused_run(const RunResult& run);
  void retire_file(const DedupFile& file);
  void cancel_retirement(const std::vector<DedupFile>& files);
  std::vector<DedupFile> take_obsolete_files();

  void report_read_failure(const ReadFailure& failure);
  // Returns whether the write may be repeated.
  bool report_write_failure(const Error& error);
  std::vector<DedupFile> take_damaged_files() { return std::exchange(damaged_files_, {}); }
  const Status& get_fatal_status() const { return fatal_status_; }
  uint64_t get_read_failure_count() const { return read_failure_count_; }

 private:
  struct RetiredFile {
    DedupFile file;
    std::weak_ptr<const Run> run;
  };

  const DedupOptions options_;
  FileSystem& file_system_;
  const std::string directory_;
  const uint64_t unique_seed_;
  SpareFilePool* const spare_files_;  // May be null.
  std::shared_ptr<const IdPeriods> periods_ = std::make_shared<const IdPeriods>();
  uint64_t file_count_ = 0;
  uint64_t generation_ = 0;
  std::vector<RetiredFile> retired_files_;
  std::vector<DedupFile> damaged_files_;
  std::string last_logged_failure_;
  uint64_t read_failure_count_ = 0;
  Status fatal_status_;
  std::unique_ptr<TaskRunner> memory_runner_;
  std::array<std::unique_ptr<TaskRunner>, kReadRunnerCount> read_runners_;
};

}  // namespace cidrel
