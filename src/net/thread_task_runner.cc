#include "net/thread_task_runner.h"

#include <pthread.h>
#include <sys/resource.h>

#include <condition_variable>
#include <deque>
#include <thread>

#include "base/task_context.h"
#include "os/threads.h"

namespace cidrel {
namespace {

constexpr int kBackgroundNiceness = 10;

// Both calls only lower the priority, so they need no privilege. SCHED_BATCH keeps the thread from
// preempting another one when it wakes.
void lower_thread_priority() {
  const sched_param parameters{};
  pthread_setschedparam(pthread_self(), SCHED_BATCH, &parameters);
  setpriority(PRIO_PROCESS, gettid(), kBackgroundNiceness);
}

class ThreadTaskRunner final : public TaskRunner {
 public:
  ThreadTaskRunner(EventLoop& loop, std::string_view name, TaskPriority priority)
      : loop_(loop), thread_([this, thread_name = std::string(name), priority] {
          set_thread_name(thread_name);
          if (priority >= TaskPriority::kCheckpoint) lower_thread_priority();
          const TaskContext context(*this, priority);
          run_tasks();
        }) {}

  ~ThreadTaskRunner() override {
    {
      const std::lock_guard lock(mutex_);
      is_stopping_ = true;
    }
    condition_.notify_all();
    thread_.join();
  }

  void submit(std::function<void()> work, std::function<void()> completion) override {
    {
      const std::lock_guard lock(mutex_);
      tasks_.push_back({std::move(work), std::move(completion)});
    }
    condition_.notify_all();
  }

  bool pause_for(Duration duration) override {
    std::unique_lock lock(mutex_);
    if (duration <= 0ns) return !is_stopping_;
    return !condition_.wait_for(lock, duration, [this] { return is_stopping_; });
  }

 private:
  struct Task {
    std::function<void()> work;
    std::function<void()> completion;
  };

  // Completions wait here rather than in the loop, so that they are destroyed with the runner.
  struct CompletionQueue {
    std::mutex mutex;
    std::deque<std::function<void()>> completions;

    std::function<void()> take_completion() {
      const std::lock_guard lock(mutex);
      auto completion = std::move(completions.front());
      completions.pop_front();
      return completion;
    }
  };

  std::optional<Task> wait_for_task() {
    std::unique_lock lock(mutex_);
    condition_.wait(lock, [this] { return is_stopping_ || !tasks_.empty(); });
    if (is_stopping_) return std::nullopt;
    Task task = std::move(tasks_.front());
    tasks_.pop_front();
    return task;
  }

  void run_tasks() {
    while (std::optional<Task> task = wait_for_task()) {
      std::exchange(task->work, nullptr)();
      if (task->completion) post_completion(std::exchange(task->completion, nullptr));
    }
  }

  void post_completion(std::function<void()> completion) {
    {
      const std::lock_guard lock(completion_queue_->mutex);
      completion_queue_->completions.push_back(std::move(completion));
    }
    loop_.post([weak_queue = std::weak_ptr(completion_queue_)] {
      if (const auto queue = weak_queue.lock()) queue->take_completion()();
    });
  }

  EventLoop& loop_;
  const std::shared_ptr<CompletionQueue> completion_queue_ = std::make_shared<CompletionQueue>();
  std::mutex mutex_;
  std::condition_variable condition_;
  std::deque<Task> tasks_;
  bool is_stopping_ = false;
  std::thread thread_;
};

}  // namespace

std::unique_ptr<TaskRunner> ThreadTaskRunnerFactory::create_runner(std::string_view name,
                                                                   TaskPriority priority) {
  return std::make_unique<ThreadTaskRunner>(loop_, name, priority);
}

}  // namespace cidrel
