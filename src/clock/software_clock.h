#pragma once

#include <cstdint>

#include "base/time.h"

namespace cidrel {

// Reads CLOCK_MONOTONIC.
MonotonicTime read_monotonic_time();
// Reads CLOCK_REALTIME, as the time since the Unix epoch.
Duration read_wall_time();

// A node's clock: the wall-clock time plus an injected error. It follows a step of the wall clock
// within 10 ms. A reading costs one vDSO call. Not thread-safe.
class SoftwareClock {
 public:
  SoftwareClock();

  ClockReading read();
  ClockReading convert_to_reading(MonotonicTime time) const;

  // Replaces the injected error with `offset` + `drift_ppm` x 10^-6 x (time - `origin`).
  void set_error(Duration offset, double drift_ppm, MonotonicTime origin);

 private:
  Duration epoch_offset_;
  MonotonicTime next_comparison_time_{};
  Duration error_offset_{};
  double drift_ratio_ = 0;
  MonotonicTime drift_origin_{};
};

}  // namespace cidrel
