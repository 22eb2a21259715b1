#pragma once

#include <deque>
#include <functional>

#include "base/task_runner.h"

namespace cidrel {

// Runners for an offline tool, whose owner has no event loop. Their tasks never pause.
class OfflineRunnerFactory : public TaskRunnerFactory {
 public:
  // Returns after the completions of the queued tasks, but need not wait for the tasks that those
  // submit: a task that fails may submit its retry without end.
  virtual void run_tasks() = 0;
  // Lets the tasks advance, without waiting for another thread.
  virtual void poll_tasks() = 0;
};

// Runners without threads: tasks wait until the owner runs them. The factory outlives its runners.
class QueuedTaskRunnerFactory final : public OfflineRunnerFactory {
 public:
  std::unique_ptr<TaskRunner> create_runner(std::string_view name, TaskPriority priority) override;

  void run_tasks() override;
  void poll_tasks() override { run_tasks(); }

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
