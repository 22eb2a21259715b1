#pragma once

#include <optional>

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
  void note_waiting() { waiting_since_ = waiting_since_.value_or(context_.now.monotonic); }
  // This replica ran `lateness` later than it asked to.
  void note_own_stall(Duration lateness);

  // `is_unable_to_serve` matters if this replica leads the view or is its candidate.
  // `is_stalled`: its disk or its application has made no progress for a long time.
  void update(bool is_unable_to_serve, bool is_stalled);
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
  void note_delay(Duration delay);
  ReplicaMask get_connected_peers() const;
  ReplicaMask get_suspecting_peers() const;
  bool is_leader_unable_to_commit();

  ReplicaContext& context_;
  MonotonicTime view_start_time_;
  MonotonicTime last_leader_message_;
  LogIndex last_commit_point_;
  MonotonicTime last_commit_time_;
  std::optional<MonotonicTime> waiting_since_;
  std::optional<MonotonicTime> majority_since_;
  // The longest recent delay that was no failure. The timeout stays above it.
  Duration peak_delay_{};
  MonotonicTime last_decay_time_;
  bool suspects_leader_ = false;
  bool can_lead_ = false;
};

}  // namespace cidrel
