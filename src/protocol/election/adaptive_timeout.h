#pragma once

#include <deque>

#include "base/time.h"

namespace cidrel {

// A longer delay is a failure, not a property of the machines to adapt to.
inline constexpr Duration kMaxAdaptedDelay = 200ms;

// The silence after which a follower suspects its leader (journal/failure-detection.md).
//
// Any delay that was no failure raises the timeout for a few seconds. Silences that recur raise it
// for minutes. So a quiet machine keeps its fast failover, also after a single stall, and a machine
// that stalls repeatedly stops changing leaders.
class AdaptiveTimeout {
 public:
  AdaptiveTimeout(Duration minimum, MonotonicTime now) : minimum_(minimum), last_decay_time_(now) {}

  // This replica itself ran `delay` late.
  void record_delay(Duration delay);
  // A leader was silent for `silence` until `now`, and had not failed.
  void record_silence(MonotonicTime now, Duration silence);
  // Call at least every 100 ms.
  void expire_records(MonotonicTime now);

  Duration get_timeout() const;

 private:
  // The longest of the silences above `minimum_` that ended within a second of `time`.
  struct Incident {
    MonotonicTime time;
    Duration silence;
  };
  void update_recurring_silence();

  Duration minimum_;
  Duration peak_delay_{};
  MonotonicTime last_decay_time_;
  std::deque<Incident> incidents_;
  Duration recurring_silence_{};  // Of the second longest incident.
};

}  // namespace cidrel
