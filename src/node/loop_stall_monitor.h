#pragma once

#include "base/metrics.h"
#include "base/time.h"
#include "os/thread_usage.h"

namespace cidrel {

// Counts and logs the times that an event loop ran late, with what its thread did meanwhile. That
// tells a long computation from a contended core, a blocking call and a paused machine.
// Construct and use it on the loop's thread.
class LoopStallMonitor {
 public:
  // Call at the end of each iteration. `wake_time` is the latest time for the next one.
  void record_iteration(MonotonicTime now, MonotonicTime wake_time);
  void report_metrics(MetricSink& sink) const;

 private:
  ThreadUsageReader usage_reader_;
  MonotonicTime due_time_ = kNever;
  MonotonicTime sample_time_;
  ThreadUsage sample_;
  MonotonicTime last_log_time_;
  Duration last_logged_lateness_{};
  Histogram stalls_;
};

}  // namespace cidrel
