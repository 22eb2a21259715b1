#include "replica/execution_thread.h"

#include "clock/software_clock.h"
#include "os/threads.h"

namespace cidrel {
namespace {

// Nobody waits for a follower's execution, so it works in bursts, which prefetch well, and sleeps.
constexpr Duration kBurstInterval = 1ms;

}  // namespace

Result<std::unique_ptr<ExecutionThread>> ExecutionThread::create(PollMode poll_mode) {
  CIDREL_ASSIGN_OR_RETURN(auto loop, EventLoop::create(poll_mode));
  return std::unique_ptr<ExecutionThread>(new ExecutionThread(std::move(loop)));
}

void ExecutionThread::start(StorageServer& server) {
  thread_ = std::thread([this, &server] {
    set_thread_name("execution");
    loop_->run([&] { return run_iteration(server); });
  });
}

void ExecutionThread::stop() {
  loop_->stop();
  thread_.join();
}

void ExecutionThread::announce_requests(bool is_urgent) {
  if (is_urgent) return loop_->wake();
  has_deferred_wake_ |= !is_active_.exchange(true);
}

MonotonicTime ExecutionThread::run_iteration(StorageServer& server) {
  const MonotonicTime now = read_monotonic_time();
  const ExecutionOutcome outcome = server.poll(now);
  if (outcome.has_results) loop_->mark_busy();
  if (outcome.has_advanced) {
    busy_nanoseconds_ += (read_monotonic_time() - now).count();
    next_burst_time_ = now + kBurstInterval;
  }
  if (now < next_burst_time_) return std::min(outcome.wake_time, next_burst_time_);
  // Either the ordering thread's exchange comes later and wakes this thread, or this one makes its
  // requests visible.
  is_active_.exchange(false);
  return server.has_requests() ? now : outcome.wake_time;
}

void ExecutionThread::report_metrics(MetricSink& sink) const {
  sink.add_counter({"execution_busy_microseconds_total", "Time spent executing and committing."},
                   busy_nanoseconds_ / 1000);
}

}  // namespace cidrel
