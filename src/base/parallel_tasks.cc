#include "base/parallel_tasks.h"

#include <algorithm>
#include <atomic>
#include <future>
#include <vector>

namespace cidrel {

Status run_parallel_tasks(TaskRunnerFactory* runner_factory, std::string_view name,
                          TaskPriority priority, size_t thread_count, size_t task_count,
                          const std::function<Status(size_t index)>& run_task) {
  // The first thread that waits for a task performs it.
  std::vector<std::shared_future<Status>> tasks;
  tasks.reserve(task_count);
  for (size_t index = 0; index < task_count; ++index)
    tasks.emplace_back(std::async(std::launch::deferred, std::cref(run_task), index));
  std::atomic<size_t> next_index = 0;
  const auto run_remaining_tasks = [&next_index, tasks] {
    for (size_t index = next_index++; index < tasks.size(); index = next_index++)
      tasks[index].wait();
  };
  std::vector<std::unique_ptr<TaskRunner>> runners;
  while (runner_factory != nullptr && runners.size() + 1 < std::min(thread_count, task_count)) {
    runners.push_back(runner_factory->create_runner(name, priority));
    runners.back()->submit(run_remaining_tasks, {});
  }
  run_remaining_tasks();
  Status status;
  for (const std::shared_future<Status>& task : tasks) {
    if (const Status& outcome = task.get(); status) status = outcome;
  }
  return status;
}

}  // namespace cidrel
