#pragma once

#include <algorithm>

#include "base/time.h"
#include "protocol/types/quorum.h"

namespace cidrel {

// How promptly each replica, this one included, has recently delivered pages of its log. A stream
// chooses its sources by it, and so does the state transfer that may follow.
class CallHealth {
 public:
  // The read took `duration`, or was abandoned after it.
  void record_duration(MonotonicTime now, ReplicaIndex source, Duration duration) {
    const Duration previous = get_duration(now, source);
    records_[source] = {previous == 0ns ? duration : (3 * previous + duration) / 4, now};
  }
  // 0 without a recent read, so that a source that was slow is tried again.
  Duration get_duration(MonotonicTime now, ReplicaIndex source) const {
    const Record& record = records_[source];
    return now - record.time < kRecordLifetime ? record.duration : 0ns;
  }

  // A source is unresponsive from an overdue or timed-out read until one that succeeds.
  void record_missing_answer(ReplicaIndex source) { unresponsive_sources_ |= get_mask(source); }
  void record_answer(ReplicaIndex source) { unresponsive_sources_ &= ~get_mask(source); }
  ReplicaMask get_unresponsive_sources() const { return unresponsive_sources_; }

 private:
  static constexpr Duration kRecordLifetime = 10s;

  struct Record {
    Duration duration{};  // A moving average.
    MonotonicTime time;
  };

  std::array<Record, kMaxReplicas + 1> records_;  // The last is for a reader that is no voter.
  ReplicaMask unresponsive_sources_ = 0;
};

}  // namespace cidrel
