#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>

#include "base/task_runner.h"
#include "support/scheduler.h"

namespace cidrel::simulation {

// The background threads of one process. A task's work runs as one event after a random delay. Its
// completion runs after the time that the work spent in pauses, disk I/O and RPC calls. The
// factory must outlive its runners.
class SimulatedTaskRunnerFactory : public TaskRunnerFactory {
 public:
  // `poll_owner` is called after each completion, and `enter_owner` before each work or completion.
  explicit SimulatedTaskRunnerFactory(Scheduler& scheduler, std::function<void()> poll_owner = {},
                                      std::function<void()> enter_owner = {})
      : scheduler_(scheduler),
        poll_owner_(std::move(poll_owner)),
        enter_owner_(std::move(enter_owner)) {}

  std::unique_ptr<TaskRunner> create_runner(std::string_view name, TaskPriority priority) override;

  // The mean delay before a task's work, and again before its completion.
  void set_mean_delay(Duration mean_delay) { mean_delay_ = mean_delay; }
  // Runs no work and no completion before `time`. kNever stops them for good, as a crash does.
  void suspend_until(MonotonicTime time) { resume_time_ = time; }
  // The same for the runners that are called `name`, and a `time` before kNever.
  void suspend_runners(const std::string& name, MonotonicTime time) { resume_times_[name] = time; }
  // Calls `observer(true)` before the work of each task of the runners that are called `name`, and
  // `observer(false)` after it.
  void observe_tasks(const std::string& name, std::function<void(bool)> observer) {
    observers_[name] = std::move(observer);
  }
  // The number of tasks whose completion has not run.
  size_t get_pending_count() const { return pending_count_; }

 private:
  class Runner;

  Scheduler& scheduler_;
  std::function<void()> poll_owner_;
  std::function<void()> enter_owner_;
  Duration mean_delay_ = 20us;
  MonotonicTime resume_time_{};
  std::map<std::string, MonotonicTime> resume_times_;  // By runner name.
  std::map<std::string, std::function<void(bool)>> observers_;
  size_t pending_count_ = 0;
};

}  // namespace cidrel::simulation
