#include "net/starvation_detector.h"

namespace cidrel {

void StarvationDetector::record_sample(MonotonicTime now, RunQueueTimes times) {
  const Duration interval = now - last_sample_time_;
  if (interval < kMinSampleInterval) return;
  for (const auto& [thread, time] : times) {
    const auto last_time = last_times_.find(thread);
    if (last_time != last_times_.end() && time - last_time->second > interval / 2)
      starvation_end_time_ = now + kHoldDuration;
  }
  last_times_ = std::move(times);
  last_sample_time_ = now;
}

}  // namespace cidrel
