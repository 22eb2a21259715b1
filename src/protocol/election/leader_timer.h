#pragma once

#include <optional>

#include "protocol/election/adaptive_timeout.h"
#include "protocol/tracker/replica_context.h"

namespace cidrel {

// Measures the leader's silence, without the time for which this replica itself did not run.
class LeaderTimer {
 public:
  explicit LeaderTimer(const ReplicaContext& context)
      : context_(context), timeout_(context.options.leader_timeout, context.now.monotonic) {}

  // The replica's role has ended.
  void restart();
  void record_message();
  // A batch has arrived, or a view change is under way, so the leader is expected to speak soon.
  void record_waiting();
  // This replica ran `lateness` later than it asked to.
  void record_own_stall(Duration lateness);
  // Call every few milliseconds.
  void update();

  Duration get_timeout() const;
  Duration get_role_duration() const { return context_.now.monotonic - role_start_time_; }
  Duration get_silence() const { return context_.now.monotonic - last_message_time_; }
  // The part of the silence since record_waiting().
  Duration get_waiting_duration() const {
    return awaited_leader_ ? context_.now.monotonic - awaited_leader_->since : 0ns;
  }
  bool has_expired() const {
    return std::max(get_waiting_duration(), get_silence() - kPeerTimeout) > get_timeout();
  }

 private:
  // The process of a leader, and the time since which a message from it is expected.
  struct AwaitedLeader {
    ReplicaIndex replica = 0;
    uint64_t boot_nonce = 0;
    MonotonicTime since;
  };

  const ReplicaContext& context_;
  AdaptiveTimeout timeout_;
  MonotonicTime role_start_time_ = context_.now.monotonic;
  MonotonicTime last_message_time_ = context_.now.monotonic;
  std::optional<AwaitedLeader> awaited_leader_;
  std::optional<AwaitedLeader> replaced_leader_;  // It was awaited when its view ended.
};

}  // namespace cidrel
