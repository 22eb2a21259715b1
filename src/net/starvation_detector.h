#pragma once

#include <sys/types.h>

#include <map>

#include "base/time.h"

namespace cidrel {

// How long each thread has been runnable without a core, by thread ID.
using RunQueueTimes = std::map<pid_t, Duration>;

// Detects that some thread spent most of a sampling interval waiting for a core.
class StarvationDetector {
 public:
  // The remedy ends the waits, so a detection remains valid for this long.
  static constexpr Duration kHoldDuration = 10s;
  // A shorter interval would mistake a few time slices for starvation.
  static constexpr Duration kMinSampleInterval = 200ms;

  void record_sample(MonotonicTime now, RunQueueTimes times);
  bool is_starved(MonotonicTime now) const { return now < starvation_end_time_; }

 private:
  RunQueueTimes last_times_;
  MonotonicTime last_sample_time_{};
  MonotonicTime starvation_end_time_{};
};

}  // namespace cidrel
