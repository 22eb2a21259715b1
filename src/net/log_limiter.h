#pragma once

#include "base/time.h"

namespace cidrel {

// Limits one kind of log event to one in each `interval`, since remote input can trigger it.
class LogLimiter {
 public:
  LogLimiter() = default;
  explicit LogLimiter(Duration interval) : interval_(interval) {}

  bool admit_event(MonotonicTime now) {
    if (now < next_event_time_) return false;
    next_event_time_ = now + interval_;
    return true;
  }

 private:
  Duration interval_ = 10s;
  MonotonicTime next_event_time_{};
};

}  // namespace cidrel
