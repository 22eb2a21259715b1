#pragma once

#include <algorithm>
#include <utility>

#include "base/time.h"

namespace cidrel {

// By how much the round trips of a path lastingly exceed its shortest one. That is the time that a
// message spends in the queues of saturated links, sockets and cores, and about 0 without any.
class QueueingEstimator {
 public:
  void add_round_trip(MonotonicTime now, Duration round_trip) {
    if (now >= generation_end_time_) {
      previous_minimum_ = std::exchange(minimum_, round_trip);
      generation_end_time_ = now + kGenerationLength;
    }
    minimum_ = std::min(minimum_, round_trip);
    if (now < next_sample_time_) return;
    next_sample_time_ = now + kSampleInterval;
    // The cap keeps a stall, which no spacing would have shortened, from passing for a queue.
    const Duration excess = std::min(round_trip - std::min(minimum_, previous_minimum_),
                                     2 * delay_ + kMaxGrowthPerSample);
    delay_ += (excess - delay_) / kAverageSampleCount;
  }

  Duration get_delay() const { return delay_; }
  // 0 before the first sample.
  Duration get_min_round_trip() const {
    return minimum_ == Duration::max() ? 0ns : std::min(minimum_, previous_minimum_);
  }

 private:
  // A path that has become longer looks like a queue for up to twice this long.
  static constexpr Duration kGenerationLength = 1s;
  static constexpr Duration kSampleInterval = 8ms;
  static constexpr Duration kMaxGrowthPerSample = 200us;
  static constexpr int kAverageSampleCount = 16;

  Duration minimum_ = Duration::max();
  Duration previous_minimum_ = Duration::max();
  MonotonicTime generation_end_time_;
  MonotonicTime next_sample_time_;
  Duration delay_{};
};

}  // namespace cidrel
