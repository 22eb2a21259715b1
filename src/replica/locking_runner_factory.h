#pragma once

#include <memory>
#include <mutex>
#include <utility>

#include "base/handoff_mutex.h"
#include "base/task_runner.h"

namespace cidrel {

// Runs the completions of another factory's runners under a mutex.
class LockingRunnerFactory : public TaskRunnerFactory {
 public:
  LockingRunnerFactory(TaskRunnerFactory& factory, HandoffMutex& mutex)
      : factory_(factory), mutex_(mutex) {}

  std::unique_ptr<TaskRunner> create_runner(std::string_view name, TaskPriority priority) override {
    return std::make_unique<Runner>(factory_.create_runner(name, priority), mutex_);
  }

 private:
  class Runner : public TaskRunner {
   public:
    Runner(std::unique_ptr<TaskRunner> runner, HandoffMutex& mutex)
        : runner_(*runner), owner_(std::move(runner)), mutex_(mutex) {}

    void submit(std::function<void()> work, std::function<void()> completion) override {
      if (!completion) return runner_.submit(std::move(work), {});
      runner_.submit(std::move(work),
                     [&mutex = mutex_, completion = std::move(completion)]() mutable {
                       const std::lock_guard lock(mutex);
                       // Its captures are destroyed under the mutex too.
                       std::exchange(completion, {})();
                     });
    }
    bool pause_for(Duration duration) override { return runner_.pause_for(duration); }

   private:
    TaskRunner& runner_;  // A task may still call pause_for() while `owner_` is being destroyed.
    std::unique_ptr<TaskRunner> owner_;
    HandoffMutex& mutex_;
  };

  TaskRunnerFactory& factory_;
  HandoffMutex& mutex_;
};

}  // namespace cidrel
