#include "storage/repair/queued_task_runner.h"

namespace cidrel {

class QueuedTaskRunnerFactory::Runner final : public TaskRunner {
 public:
  explicit Runner(std::deque<Task>& tasks) : tasks_(tasks) {}
  ~Runner() override {
    std::erase_if(tasks_, [this](const Task& task) { return task.runner == this; });
  }

  void submit(std::function<void()> work, std::function<void()> completion) override {
    tasks_.push_back({this, std::move(work), std::move(completion)});
  }
  bool pause_for(Duration /*duration*/) override { return true; }

 private:
  std::deque<Task>& tasks_;
};

std::unique_ptr<TaskRunner> QueuedTaskRunnerFactory::create_runner(std::string_view /*name*/,
                                                                   TaskPriority /*priority*/) {
  return std::make_unique<Runner>(tasks_);
}

void QueuedTaskRunnerFactory::run_tasks() {
  for (size_t count = tasks_.size(); count > 0 && !tasks_.empty(); --count) {
    const Task task = std::move(tasks_.front());
    tasks_.pop_front();
    task.work();
    if (task.completion) task.completion();
  }
}

}  // namespace cidrel
