#pragma once

#include <cstdint>
#include <optional>

#include "base/time.h"

namespace cidrel {

// Limits the queueing delay of a proxy's commands while their clients retry before the reply
// (journal/bugs/overload_outlasts_its_cause.md).
//
// A client that keeps its connection does not announce its timeout. Once the queues exceed that
// timeout, each command commits several times, and those attempts keep the queues long at a
// fraction of the capacity. The evidence is a *redundant* write: another attempt with its request
// ID committed while this one was in a queue. Without such writes there is no limit, so the backlog
// of a deep pipeline is not refused.
class QueueDelayLimiter {
 public:
  // A write that was submitted at `submit_time` has committed.
  void record_write(MonotonicTime submit_time, Duration queue_delay, bool is_retry);
  // Call before each use of the getters.
  void update_limit(MonotonicTime now);

  std::optional<Duration> get_limit() const { return limit_; }
  // It becomes true before there is a limit.
  bool has_redundant_writes() const { return first_redundant_time_ || limit_; }

 private:
  struct Sample {
    MonotonicTime start_time;
    int64_t write_count = 0;
    int64_t redundant_count = 0;
  };

  Sample sample_;
  // The end of the first of the latest samples that all had many redundant writes.
  std::optional<MonotonicTime> first_redundant_time_;
  std::optional<Duration> limit_;
  MonotonicTime last_redundant_time_;
};

}  // namespace cidrel
