#pragma once

#include <utility>

#include "base/task_runner.h"

namespace cidrel {

// The task that the calling thread runs, for the lifetime of this object. Like the kernel's I/O
// priority, it applies to all I/O of the thread, so no caller can forget to pass it on.
class TaskContext {
 public:
  TaskContext(TaskRunner& runner, TaskPriority priority)
      : runner_(runner), priority_(priority), outer_(std::exchange(get_slot(), this)) {}
  TaskContext(const TaskContext&) = delete;
  TaskContext& operator=(const TaskContext&) = delete;
  ~TaskContext() { get_slot() = outer_; }

  // Returns the innermost context, or null outside a task.
  static const TaskContext* find_current() { return get_slot(); }
  TaskRunner& get_runner() const { return runner_; }
  TaskPriority get_priority() const { return priority_; }

 private:
  static const TaskContext*& get_slot() {
    static thread_local const TaskContext* context = nullptr;
    return context;
  }

  TaskRunner& runner_;
  const TaskPriority priority_;
  const TaskContext* const outer_;
};

}  // namespace cidrel
