#pragma once

#include <algorithm>

#include "base/time.h"

namespace cidrel {

// A leader whose entries wait this long without any commit is not ready, nor are its proxies.
inline constexpr Duration kCommitStallTimeout = 5s;

// The timeout has a bound, or the round trips of an overload would set timers that outlast it by
// seconds. An early timeout is cheap, since it sends only a probe or a few keys.
inline Duration compute_first_timeout(Duration round_trip) {
  return std::min<Duration>(2 * round_trip, 100ms) + 300us;
}

// Exponential backoff. A new or reset timer is due at once.
class RetryTimer {
 public:
  MonotonicTime get_due_time() const { return due_time_; }
  uint32_t get_attempt_count() const { return attempt_count_; }

  // Records an attempt, and schedules the next one.
  void record_attempt(MonotonicTime now, Duration first_timeout, uint32_t max_doubling_count = 10) {
    const Duration timeout = first_timeout * (1 << std::min(attempt_count_++, max_doubling_count));
    due_time_ = now + std::min(timeout, std::max(first_timeout, kMaxTimeout));
  }
  // The peer is answering, so a timeout is a random loss and no reason to wait longer.
  void cancel_backoff() { attempt_count_ = 0; }
  void reset(MonotonicTime due_time = {}) {
    due_time_ = due_time;
    attempt_count_ = 0;
  }

 private:
  static constexpr Duration kMaxTimeout = 40ms;

  MonotonicTime due_time_;
  uint32_t attempt_count_ = 0;
};

}  // namespace cidrel
