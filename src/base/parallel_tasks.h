#pragma once

#include <functional>

#include "base/result.h"
#include "base/task_runner.h"

namespace cidrel {

// Calls `run_task` with each index below `task_count`, on the calling thread and on up to
// `thread_count - 1` temporary runners, which get no completions. Blocks until all calls have
// returned, and returns the Error with the lowest index. `runner_factory` may be null.
Status run_parallel_tasks(TaskRunnerFactory* runner_factory, std::string_view name,
                          TaskPriority priority, size_t thread_count, size_t task_count,
                          const std::function<Status(size_t index)>& run_task);

}  // namespace cidrel
