#pragma once

#include <cstdint>

#include "base/time.h"

namespace cidrel {

// Tells which commands of a connection may be retries after a client's timeout. The others continue
// a *burst*: a pipeline that the client sent at once, whatever the latency. Duplicates in a burst
// do not multiply as the queues grow, so QueueDelayLimiter must not count them.
class BurstTracker {
 public:
  // Returns whether the command may be a retry. `is_overlapping`: an earlier one has no reply yet.
  // `pauses_input`: the proxy will delay the arrival of the next one.
  bool record_arrival(MonotonicTime now, bool is_overlapping, bool pauses_input) {
    if (!is_overlapping && !is_input_paused_) {
      retry_quota_ = 1;
    } else if (!is_input_paused_ && now - last_arrival_time_ >= kMinBurstInterval) {
      retry_quota_ = kMaxCoalescedCount;
    }
    last_arrival_time_ = now;
    is_input_paused_ = pauses_input;
    if (retry_quota_ == 0) return false;
    --retry_quota_;
    return true;
  }

 private:
  static constexpr Duration kMinBurstInterval = 1ms;
  // A client that does not wait for replies may send this many independent commands at once.
  static constexpr uint8_t kMaxCoalescedCount = 32;

  MonotonicTime last_arrival_time_;
  uint8_t retry_quota_ = 0;
  bool is_input_paused_ = false;
};

}  // namespace cidrel
