#pragma once

#include <optional>

#include "protocol/adaptive_timeout.h"
#include "protocol/replica_context.h"

namespace cidrel {

// Decides when to change the view, and to which one. Only liveness depends on it.
//
// A replica that has lost the leader says so in its heartbeats, which is the pre-vote; a leader
// that cannot serve says the same of itself. A view change starts only at a replica that hears this
// from a majority that also hears it, and that replica is the candidate. So one slow or cut-off
// replica disrupts nothing, and no view is spent on a candidate that is down.
class FailureDetector {
 public:
  explicit FailureDetector(ReplicaContext& context);

  void reset_for_new_view();
  void note_leader_message();
  // A batch has arrived, or a view change is under way, so the leader is expected to speak soon.
  void note_waiting();
  // This replica ran `lateness` later than it asked to.
  void note_own_stall(Duration lateness);

  // `is_unable_to_serve` matters if this replica leads the view or is its candidate.
  // `outage_duration` is that of StallDetector.
  void update(bool is_unable_to_serve, Duration outage_duration);
  // Returns a view for this replica to lead, if it should start a view change now.
  std::optional<View> choose_view(bool is_lagging);
  // Returns the best follower to hand leadership to.
  std::optional<ReplicaIndex> choose_successor() const;

  bool suspects_leader() const { return suspects_leader_; }
  bool can_lead() const { return can_lead_; }
  // The leader should be asked for a heartbeat.
  bool is_leader_overdue() const;
  // Whether a batch has waited for longer than queues and scheduling can explain.
  bool is_leader_silent() const;
  Duration get_timeout() const;

 private:
  // The process of a leader, and the time since which a message from it is expected.
  struct AwaitedLeader {
    ReplicaIndex replica = 0;
    uint64_t boot_nonce = 0;
    MonotonicTime since;
  };

  Duration get_waiting_duration() const;
  void record_silence_of_replaced_leader();
  bool has_better_successor(Duration outage_duration) const;
  ReplicaMask get_connected_peers() const;
  ReplicaMask get_suspecting_peers() const;
  bool is_leader_unable_to_commit();

  ReplicaContext& context_;
  MonotonicTime view_start_time_;
  MonotonicTime last_leader_message_;
  LogIndex last_commit_point_;
  MonotonicTime last_commit_time_;
  std::optional<AwaitedLeader> awaited_leader_;
  std::optional<AwaitedLeader> replaced_leader_;  // It was awaited when its view ended.
  std::optional<MonotonicTime> majority_since_;
  AdaptiveTimeout adaptive_timeout_;
  bool suspects_leader_ = false;
  bool can_lead_ = false;
};

}  // namespace cidrel
