#include "node/loop_stall_monitor.h"

#include <algorithm>
#include <utility>

#include "base/logging.h"

namespace cidrel {
namespace {

constexpr Duration kMinStall = 20ms;
// A sample takes two system calls. With a longer interval, a stall could lack its own sample.
constexpr Duration kSampleInterval = kMinStall;
// Within this time of a logged stall, only a longer one is logged.
constexpr Duration kLogInterval = 1s;

}  // namespace

void LoopStallMonitor::record_iteration(MonotonicTime now, MonotonicTime wake_time) {
  const Duration lateness = now - std::min(std::exchange(due_time_, std::max(wake_time, now)), now);
  if (now - sample_time_ < kSampleInterval) return;
  const Duration interval = now - std::exchange(sample_time_, now);
  const ThreadUsage previous = std::exchange(sample_, usage_reader_.read_usage());
  if (lateness < kMinStall) return;

  stalls_.record(lateness);
  if (now - last_log_time_ < kLogInterval && lateness <= last_logged_lateness_) return;
  last_log_time_ = now;
  last_logged_lateness_ = lateness;
  log_event(LogLevel::kInfo, "loop_stalled",
            "the event loop ran {} ms late; in the last {} ms its thread ran for {} ms, waited "
            "{} ms for a core, blocked {} times and had {} page faults",
            lateness / 1ms, interval / 1ms, (sample_.cpu_time - previous.cpu_time) / 1ms,
            (sample_.run_queue_time - previous.run_queue_time) / 1ms,
            sample_.block_count - previous.block_count,
            sample_.page_fault_count - previous.page_fault_count);
}

void LoopStallMonitor::report_metrics(MetricSink& sink) const {
  sink.add_histogram({"loop_stall_seconds", "Delays of the event loop of 20 ms or more."}, stalls_);
}

}  // namespace cidrel
