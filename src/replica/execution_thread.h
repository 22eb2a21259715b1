#pragma once

#include <atomic>
#include <memory>
#include <thread>

#include "net/event_loop.h"
#include "net/thread_task_runner.h"
#include "replica/replica_node.h"

namespace cidrel {

// Decides which thread runs ReplicaNode::poll_execution (journal/execution-thread.md).
//
// Under light load the ordering thread does, which saves two hand-offs for each batch. Once
// execution takes a large share of a core, this thread does, so that votes never wait for it. The
// storage's task completions always run here.
class ExecutionThread {
 public:
  static Result<std::unique_ptr<ExecutionThread>> create(EventLoop& ordering_loop,
                                                         PollMode poll_mode);

  // For the storage. Its runners must be destroyed after stop() and before this object.
  TaskRunnerFactory& get_runner_factory() { return runner_factory_; }
  EventLoop& get_event_loop() { return *loop_; }
  void start(ReplicaNode& node);
  void stop();

  // For the ordering thread, after each ReplicaNode::poll. Returns whether it executed entries, so
  // that the node has results to collect.
  bool dispatch_work(MonotonicTime now);

  bool is_offloading() const { return is_offloading_; }

  void report_metrics(MetricSink& sink) const;

 private:
  ExecutionThread(EventLoop& ordering_loop, std::unique_ptr<EventLoop> loop);

  MonotonicTime run_iteration();
  ExecutionOutcome poll_node(MonotonicTime now, bool is_own_thread);
  void update_offload_decision(MonotonicTime now);

  EventLoop& ordering_loop_;
  std::unique_ptr<EventLoop> loop_;
  ThreadTaskRunnerFactory runner_factory_;
  ReplicaNode* node_ = nullptr;
  std::thread thread_;

  std::atomic<bool> is_offloading_ = false;
  std::atomic<bool> is_leading_ = false;
  // When this thread polls next without being woken.
  std::atomic<MonotonicTime> wake_time_{};
  std::atomic<int64_t> busy_nanoseconds_ = 0;

  // For the ordering thread.
  const bool has_enough_cores_;
  MonotonicTime sample_start_time_;
  int64_t sample_start_nanoseconds_ = 0;
};

}  // namespace cidrel
