#pragma once

#include <algorithm>
#include <cstdint>

#include "base/time.h"

namespace cidrel {

// Limits the byte rate of steps that their owner starts. Unlike a pause inside each step, it counts
// the duration of the work, so the full rate is reached.
class RateLimiter {
 public:
  explicit RateLimiter(uint64_t bytes_per_second) : bytes_per_second_(bytes_per_second) {}

  // Returns whether a step may start at `now`. If not, it may at get_due_time().
  bool admit_step(MonotonicTime now) {
    due_time_ = std::max(due_time_, now - kMaxBurstTime);
    return now >= due_time_;
  }
  // `byte_count` is below 16 GiB.
  void add_bytes(uint64_t byte_count) {
    due_time_ += Duration(byte_count * 1'000'000'000 / bytes_per_second_);
  }
  MonotonicTime get_due_time() const { return due_time_; }

 private:
  // After a delay, the steps may exceed the rate to make up for this much time.
  static constexpr Duration kMaxBurstTime = 50ms;

  uint64_t bytes_per_second_;
  MonotonicTime due_time_;
};

}  // namespace cidrel
