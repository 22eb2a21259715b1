#pragma once

#include <atomic>
#include <memory>
#include <thread>

#include "base/prefetch.h"
#include "net/event_loop.h"
#include "net/thread_task_runner.h"
#include "protocol/execution/storage_server.h"

namespace cidrel {

// The thread that owns the storage: it polls the StorageServer, and runs the storage's task
// completions (journal/execution-thread.md).
class ExecutionThread {
 public:
  static Result<std::unique_ptr<ExecutionThread>> create(PollMode poll_mode);

  // For the storage. Its runners must be destroyed after stop() and before this object.
  TaskRunnerFactory& get_runner_factory() { return runner_factory_; }
  EventLoop& get_event_loop() { return *loop_; }

  void start(StorageServer& server);
  void stop();

  // For the ordering thread; see StorageClient's `wake_server`.
  void announce_requests(bool is_urgent);
  // Returns, once, whether requests that are not urgent need get_event_loop().wake(). That is a
  // system call, so the ordering thread sends its votes first.
  bool take_deferred_wake() { return std::exchange(has_deferred_wake_, false); }

  void report_metrics(MetricSink& sink) const;

 private:
  explicit ExecutionThread(std::unique_ptr<EventLoop> loop)
      : loop_(std::move(loop)), runner_factory_(*loop_) {}

  MonotonicTime run_iteration(StorageServer& server);

  std::unique_ptr<EventLoop> loop_;
  ThreadTaskRunnerFactory runner_factory_;
  std::thread thread_;

  // While it is set, this thread looks for requests every millisecond without being woken.
  alignas(kCacheLineBytes) std::atomic<bool> is_active_ = false;
  bool has_deferred_wake_ = false;

  alignas(kCacheLineBytes) std::atomic<int64_t> busy_nanoseconds_ = 0;
  MonotonicTime next_burst_time_;
};

}  // namespace cidrel
