#pragma once

#include <algorithm>

#include "base/time.h"

// How replicas and proxies compare a leader or a route with its alternatives. See
// journal/peer-health.md.

namespace cidrel {

// Positive if `delay` is worse than `alternative` by more than zones and healthy disks differ.
constexpr Duration compute_excess_delay(Duration delay, Duration alternative) {
  return delay - 2 * alternative - 3ms;
}

// Whether two round trips differ as those within a zone and between zones do.
inline bool is_much_nearer(Duration round_trip, Duration other_round_trip) {
  return round_trip < std::min(other_round_trip * 2 / 3, other_round_trip - 150us);
}

constexpr bool is_much_slower(Duration delay, Duration alternative) {
  return compute_excess_delay(delay, alternative) > 10ms;
}

// The least sample of the last 150 to 300 ms, or of the last 3 to 6 samples if they are rare. A
// busy host adds spikes, which leave it unchanged, while a bad link or disk delays every sample.
class StandingDelay {
 public:
  void add_sample(MonotonicTime now, Duration delay) {
    if (sample_count_ >= kMinSampleCount && now - start_time_ >= kWindow) {
      previous_minimum_ = minimum_;
      sample_count_ = 0;
    }
    if (sample_count_++ == 0) {
      start_time_ = now;
      minimum_ = delay;
    }
    minimum_ = std::min(minimum_, delay);
  }

  // 0 before the first sample.
  Duration get_delay() const { return std::min(minimum_, previous_minimum_); }

 private:
  static constexpr Duration kWindow = 150ms;
  static constexpr uint32_t kMinSampleCount = 3;

  MonotonicTime start_time_;
  Duration minimum_{};
  Duration previous_minimum_ = Duration::max();
  uint32_t sample_count_ = 0;
};

}  // namespace cidrel
