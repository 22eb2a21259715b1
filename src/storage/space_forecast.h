#pragma once

#include <cstdint>
#include <vector>

#include "base/time.h"

namespace cidrel {

// Extrapolates the consumption of disk space over the last 10 minutes (journal/early-warnings.md).
class SpaceForecast {
 public:
  static constexpr Duration kMaxPrediction = std::chrono::days(365);

  void record_sample(MonotonicTime now, uint64_t available_bytes);
  // Returns the time in which `byte_count` more bytes are consumed. It is kMaxPrediction during the
  // first 2 minutes, and unless the available space fell in both halves of the window.
  Duration predict_consumption_time(uint64_t byte_count) const;

 private:
  struct Sample {
    MonotonicTime time;
    double available_bytes;
  };

  std::vector<Sample> samples_;
};

}  // namespace cidrel
