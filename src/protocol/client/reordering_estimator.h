#pragma once

#include <algorithm>
#include <utility>

#include "base/time.h"

namespace cidrel {

// By how much a path has recently let later messages overtake earlier ones. It is 0 for a path
// whose only delays are queues.
class ReorderingEstimator {
 public:
  // A message has arrived after one that was sent `extent` later.
  void add_sample(MonotonicTime now, Duration extent) {
    if (now >= generation_end_time_) {
      previous_maximum_ = now < generation_end_time_ + kGenerationLength ? maximum_ : 0ns;
      maximum_ = 0ns;
      generation_end_time_ = now + kGenerationLength;
    }
    maximum_ = std::max(maximum_, std::min(extent, 2 * get_extent(now) + kMaxGrowthPerSample));
  }

  // Only the answer to a message that was sent this much later shows a loss. Jitter also lengthens
  // the usual `round_trip`. Rare spikes do not, and a resend is faster than the wait for them.
  Duration get_window(MonotonicTime now, Duration round_trip) const {
    return std::min(get_extent(now), kMaxRoundTripCount * round_trip);
  }

 private:
  Duration get_extent(MonotonicTime now) const {
    if (now >= generation_end_time_ + kGenerationLength) return 0ns;
    return std::min(std::max(maximum_, previous_maximum_), kMaxWindow);
  }

  static constexpr int kMaxRoundTripCount = 3;
  static constexpr Duration kGenerationLength = 1s;
  // A single stray datagram must not delay the resends of a fast path for long.
  static constexpr Duration kMaxGrowthPerSample = 1ms;
  static constexpr Duration kMaxWindow = 250ms;

  Duration maximum_{};
  Duration previous_maximum_{};
  MonotonicTime generation_end_time_;
};

}  // namespace cidrel
