#pragma once

#include <functional>
#include <memory>
#include <string>

#include "base/result.h"
#include "base/task_runner.h"

namespace cidrel {

// Repeats a blocking step on a runner of its own. A step that makes no progress or fails is
// followed by a pause. Of consecutive failures, the first is logged.
class BackgroundJob {
 public:
  using Step = std::function<Result<bool>(TaskRunner& runner)>;

  // `name` is a constant that names the thread. `idle_pause` follows a step that returned false.
  BackgroundJob(TaskRunnerFactory& factory, std::string_view name, std::string_view failure_event,
                Duration idle_pause, Duration failure_pause, TaskPriority priority);

  bool is_running() const { return is_running_; }
  bool is_failing() const { return is_failing_; }
  // Returns when the next step is due, or kNever while one runs.
  MonotonicTime get_due_time(MonotonicTime now);
  void skip_pause() {
    next_pause_ = {};
    due_time_ = {};
  }
  // `handle_result` may be empty. It runs on the owner's thread.
  void start_step(Step step, std::function<void(const Result<bool>&)> handle_result = {});

 private:
  const std::string_view failure_event_;
  const Duration idle_pause_;
  const Duration failure_pause_;
  Duration next_pause_{};
  MonotonicTime due_time_{};
  bool is_running_ = false;
  bool is_failing_ = false;
  std::unique_ptr<TaskRunner> runner_;
};

}  // namespace cidrel
