#include "replica/execution_thread.h"

#include "clock/software_clock.h"
#include "os/threads.h"

namespace cidrel {
namespace {

constexpr Duration kSampleDuration = 10ms;
constexpr double kStartShare = 0.15;
constexpr double kStopShare = 0.05;
constexpr uint32_t kMinCoresForOffload = 3;
// Nobody waits for a follower's execution, so it works in bursts, which prefetch well, and sleeps.
constexpr Duration kFollowerInterval = 1ms;

}  // namespace

Result<std::unique_ptr<ExecutionThread>> ExecutionThread::create(EventLoop& ordering_loop,
                                                                 PollMode poll_mode) {
  CIDREL_ASSIGN_OR_RETURN(auto loop, EventLoop::create(poll_mode));
  return std::unique_ptr<ExecutionThread>(new ExecutionThread(ordering_loop, std::move(loop)));
}

ExecutionThread::ExecutionThread(EventLoop& ordering_loop, std::unique_ptr<EventLoop> loop)
    : ordering_loop_(ordering_loop),
      loop_(std::move(loop)),
      runner_factory_(*loop_),
      has_enough_cores_(count_available_cores() >= kMinCoresForOffload) {}

void ExecutionThread::start(ReplicaNode& node) {
  node_ = &node;
  thread_ = std::thread([this] {
    set_thread_name("execution");
    loop_->run([this] { return run_iteration(); });
  });
}

void ExecutionThread::stop() {
  loop_->stop();
  thread_.join();
}

ExecutionOutcome ExecutionThread::poll_node(MonotonicTime now, bool is_own_thread) {
  // Results do not wait for the rest of the slice.
  const ExecutionOutcome outcome =
      is_own_thread ? node_->poll_execution(now, true, [this] { ordering_loop_.wake(); })
                    : node_->poll_execution(now, false);
  if (outcome.has_advanced) busy_nanoseconds_ += (read_monotonic_time() - now).count();
  return outcome;
}

MonotonicTime ExecutionThread::run_iteration() {
  const MonotonicTime now = read_monotonic_time();
  const ExecutionOutcome outcome = poll_node(now, true);
  MonotonicTime wake_time = outcome.wake_time;
  if (outcome.has_advanced || outcome.has_failed) ordering_loop_.wake();
  if (is_offloading_ && !is_leading_) wake_time = std::min(wake_time, now + kFollowerInterval);
  if (is_offloading_ && is_leading_ && outcome.has_advanced) loop_->mark_busy();
  wake_time_ = wake_time;
  return node_->get_execution().has_work() ? now : wake_time;
}

bool ExecutionThread::dispatch_work(MonotonicTime now) {
  if (now - sample_start_time_ >= kSampleDuration) update_offload_decision(now);
  const ExecutionPipeline& pipeline = node_->get_execution();
  if (!pipeline.has_work()) return false;
  if (!is_offloading_) {
    const ExecutionOutcome outcome = poll_node(now, false);
    if (outcome.wake_time < wake_time_.load()) loop_->wake();
    return outcome.has_advanced || outcome.has_failed;
  }
  const bool is_leading = node_->get_replica().is_leading();
  if (is_leading != is_leading_.load(std::memory_order_relaxed)) is_leading_ = is_leading;
  if (is_leading || wake_time_.load() > now + kFollowerInterval) loop_->wake();
  return false;
}

void ExecutionThread::update_offload_decision(MonotonicTime now) {
  const int64_t busy_nanoseconds = busy_nanoseconds_;
  const double share = static_cast<double>(busy_nanoseconds - sample_start_nanoseconds_) /
                       static_cast<double>((now - sample_start_time_).count());
  is_offloading_ = has_enough_cores_ && share >= (is_offloading_ ? kStopShare : kStartShare);
  sample_start_time_ = now;
  sample_start_nanoseconds_ = busy_nanoseconds;
}

void ExecutionThread::report_metrics(MetricSink& sink) const {
  sink.add_counter({"execution_busy_microseconds_total", "Time spent executing and committing."},
                   busy_nanoseconds_ / 1000);
  sink.add_gauge({"execution_is_offloaded", "1 while execution runs on its own thread."},
                 is_offloading_ ? 1 : 0);
}

}  // namespace cidrel
