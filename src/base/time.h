#pragma once

#include <chrono>
#include <ctime>

namespace cidrel {

using namespace std::chrono_literals;

using Duration = std::chrono::nanoseconds;

// For local timeouts. It never jumps, and fault injection does not affect it.
using MonotonicTime = std::chrono::time_point<struct MonotonicClockTag, Duration>;
// A node's software clock, since the Unix epoch. It may have any skew, drift or jump.
using LocalTime = std::chrono::time_point<struct LocalClockTag, Duration>;
// The leader's clock, as a node estimates it. Deadlines are expressed in it.
using ClusterTime = std::chrono::time_point<struct ClusterClockTag, Duration>;

inline constexpr MonotonicTime kNever = MonotonicTime::max();

inline timespec convert_to_timespec(Duration duration) {
  return {duration / 1s, (duration % 1s).count()};
}

// Both clocks of a node at one instant. Deterministic code receives time only in this form.
struct ClockReading {
  MonotonicTime monotonic;
  LocalTime local;
};

}  // namespace cidrel
