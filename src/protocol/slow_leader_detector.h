#pragma once

#include <optional>

#include "protocol/replica_context.h"

namespace cidrel {

// Finds a successor for a leader that works, but whose machine is much slower than a follower's.
// Every commit waits for the leader, while a majority can leave a slow follower out. Only latency
// depends on it. See journal/slow-leader.md.
//
// A leader has more work than a follower, so long round trips alone would move the leadership of
// an overloaded cluster in circles. Its flushes, which are the same work on every replica, must be
// slower too.
class SlowLeaderDetector {
 public:
  explicit SlowLeaderDetector(ReplicaContext& context) : context_(context) {}

  // For heartbeats.
  MachineDelays get_own_delays() const;
  // Call every few milliseconds. Returns the follower that should take over now.
  std::optional<ReplicaIndex> choose_successor(bool is_leading_under_load);

 private:
  ReplicaContext& context_;
  // For each follower, the time for which it was faster minus the time for which it was not.
  PerReplica<Duration> credits_{};
  MonotonicTime last_update_time_;
  int handover_count_ = 0;
};

}  // namespace cidrel
