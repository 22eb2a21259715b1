#pragma once

#include <deque>
#include <functional>

#include "base/task_runner.h"

namespace cidrel {

// Runners without threads, for offline tools: tasks wait until the owner runs them, and never
// pause. The factory outlives its runners.
class QueuedTaskRunnerFactory final : public TaskRunnerFactory {
 public:
  std::unique_ptr<TaskRunner> create_runner(std::string_view name, TaskPriority priority) override;

  // Runs the queued tasks and their completions, but not the tasks that those submit: a task
  // that fails may submit its retry without end.
  void run_tasks();

 private:
  class Runner;
  struct Task {
    const Runner* runner = nullptr;
    std::function<void()> work;
    std::function<void()> completion;
  };

  std::deque<Task> tasks_;
};

}  // namespace cidrel
