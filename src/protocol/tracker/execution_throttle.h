#pragma once

#include "protocol/tracker/replica_context.h"

namespace cidrel {

// The size of the entries after `previous_index` through `last_index`, which is at most the sync
// point. Those that have left memory count with the mean size of the others.
uint64_t estimate_range_bytes(const ReplicaLog& log, LogIndex previous_index, LogIndex last_index);

// Keeps the leader's log within a window of the most advanced follower's execution, because a
// successor must execute that backlog before its first reply. Batches wait in the early buffer, so
// the proxies' windows fill, and nothing is resent. Beyond the window the log still grows slowly:
// the followers may be stalled for good.
class ExecutionThrottle {
 public:
  explicit ExecutionThrottle(const ReplicaContext& context) : context_(context) {}

  // Call every few milliseconds.
  void update();

  // The earliest time at which the next batch may be appended to the log.
  MonotonicTime get_release_time() const;
  void record_release(uint64_t payload_bytes);

 private:
  const ReplicaContext& context_;
  // The highest final index of a follower. Empty while the followers cannot replace the leader.
  std::optional<LogIndex> follower_index_;
  MonotonicTime throttled_release_time_;
};

}  // namespace cidrel
