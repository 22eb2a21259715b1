#include "clock/software_clock.h"

#include <algorithm>

namespace cidrel {

MonotonicTime read_monotonic_time() {
  return MonotonicTime(std::chrono::steady_clock::now().time_since_epoch());
}

Duration read_wall_time() { return std::chrono::system_clock::now().time_since_epoch(); }

SoftwareClock::SoftwareClock()
    : epoch_offset_(read_wall_time() - read_monotonic_time().time_since_epoch()) {}

ClockReading SoftwareClock::read() {
  constexpr Duration kComparisonInterval = 10ms;
  const MonotonicTime time = read_monotonic_time();
  if (time >= next_comparison_time_) [[unlikely]] {
    next_comparison_time_ = time + kComparisonInterval;
    // Two monotonic readings bound the true offset, so a preemption is not taken for a step.
    const Duration wall_time = read_wall_time();
    epoch_offset_ = std::clamp(epoch_offset_, wall_time - read_monotonic_time().time_since_epoch(),
                               wall_time - time.time_since_epoch());
  }
  return convert_to_reading(time);
}

ClockReading SoftwareClock::convert_to_reading(MonotonicTime time) const {
  const auto drift = std::chrono::duration_cast<Duration>((time - drift_origin_) * drift_ratio_);
  return {time, LocalTime(time.time_since_epoch() + epoch_offset_ + error_offset_ + drift)};
}

void SoftwareClock::set_error(Duration offset, double drift_ppm, MonotonicTime origin) {
  error_offset_ = offset;
  drift_ratio_ = drift_ppm * 1e-6;
  drift_origin_ = origin;
}

}  // namespace cidrel
