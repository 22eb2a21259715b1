#pragma once

#include <memory>
#include <string_view>

#include "base/task_runner.h"
#include "net/event_loop.h"

namespace cidrel {

// Creates runners that each own a named thread, and deliver completions through `loop`. Runners are
// destroyed before the loop, and on the loop's thread unless all their completions are empty.
class ThreadTaskRunnerFactory final : public TaskRunnerFactory {
 public:
  explicit ThreadTaskRunnerFactory(EventLoop& loop) : loop_(loop) {}
  std::unique_ptr<TaskRunner> create_runner(std::string_view name, TaskPriority priority) override;

 private:
  EventLoop& loop_;
};

}  // namespace cidrel
