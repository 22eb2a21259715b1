#include "history/jobs/background_job.h"

#include "base/background_task.h"
#include "base/logging.h"

namespace cidrel {

BackgroundJob::BackgroundJob(TaskRunnerFactory& factory, std::string_view name,
                             std::string_view failure_event, Duration idle_pause,
                             Duration failure_pause, TaskPriority priority)
    : failure_event_(failure_event),
      idle_pause_(idle_pause),
      failure_pause_(failure_pause),
      runner_(factory.create_runner(name, priority)) {}

MonotonicTime BackgroundJob::get_due_time(MonotonicTime now) {
  if (is_running_) return kNever;
  if (next_pause_ > Duration{}) due_time_ = now + std::exchange(next_pause_, {});
  return due_time_;
}

void BackgroundJob::start_step(Step step, std::function<void(const Result<bool>&)> handle_result) {
  is_running_ = true;
  submit_with_result(
      *runner_, [step = std::move(step), runner = runner_.get()] { return step(*runner); },
      [this, handle_result = std::move(handle_result)](const Result<bool>& result) {
        is_running_ = false;
        if (!result) {
          if (!std::exchange(is_failing_, true)) {
            log_event(LogLevel::kWarning, failure_event_, "{}", result.get_error().message);
          }
          next_pause_ = failure_pause_;
        } else {
          is_failing_ = false;
          if (!*result) next_pause_ = idle_pause_;
        }
        if (handle_result) handle_result(result);
      });
}

}  // namespace cidrel
