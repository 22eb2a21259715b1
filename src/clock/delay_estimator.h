#pragma once

#include <algorithm>
#include <array>
#include <cstddef>

#include "base/time.h"

namespace cidrel {

// Quantiles of the most recent samples of a delay. All are 0 before the first sample.
class DelayEstimator {
 public:
  void add_sample(Duration delay) {
    if (sample_count_ % kMinimumWindow == 0) {
      previous_minimum_ = sample_count_ == 0 ? delay : minimum_;
      minimum_ = delay;
    }
    minimum_ = std::min(minimum_, delay);
    samples_[sample_count_++ % kWindow] = delay;
    if (sample_count_ > kRefreshInterval && sample_count_ % kRefreshInterval != 0) return;
    auto sorted = samples_;
    const size_t size = std::min(sample_count_, kWindow);
    std::sort(sorted.begin(), sorted.begin() + size);
    low_quantile_ = sorted[(size - 1) / 4];
    median_ = sorted[(size - 1) / 2];
    high_quantile_ = sorted[(size - 1) * 9 / 10];
  }

  // About the 25th percentile.
  Duration get_low_quantile() const { return low_quantile_; }
  Duration get_median() const { return median_; }
  // About the 90th percentile.
  Duration get_high_quantile() const { return high_quantile_; }
  // The median's excess over the minimum of a much longer window.
  Duration get_queueing_delay() const { return median_ - std::min(minimum_, previous_minimum_); }

 private:
  static constexpr size_t kMinimumWindow = 1024;
  static constexpr size_t kWindow = 32;
  static constexpr size_t kRefreshInterval = 8;

  std::array<Duration, kWindow> samples_{};
  size_t sample_count_ = 0;
  Duration minimum_{};
  Duration previous_minimum_{};
  Duration low_quantile_{};
  Duration median_{};
  Duration high_quantile_{};
};

}  // namespace cidrel
