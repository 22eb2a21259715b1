#pragma once

#include <deque>

#include "protocol/replica_context.h"

namespace cidrel {

// Slows the leader down while every follower's execution lags, because its successor would have to
// execute that backlog before its first reply. Batches wait in the early buffer, so the proxies'
// windows fill, and nothing is resent. Commits never stop: the followers may be stalled for good.
class ExecutionThrottle {
 public:
  explicit ExecutionThrottle(const ReplicaContext& context) : context_(context) {}

  // Call every few milliseconds, with the leader's own final index.
  void update(LogIndex final_index);

  // The earliest time at which the next batch may be appended to the log.
  MonotonicTime get_release_time() const { return is_active_ ? release_time_ : MonotonicTime{}; }
  void note_release(uint64_t payload_bytes);

 private:
  struct Sample {
    MonotonicTime time;
    LogIndex final_index;
  };

  const ReplicaContext& context_;
  std::deque<Sample> samples_;  // Of the leader, oldest first. None is due yet.
  LogIndex due_index_;          // Some follower should have executed the log through it.
  bool is_active_ = false;
  MonotonicTime release_time_;
};

}  // namespace cidrel
