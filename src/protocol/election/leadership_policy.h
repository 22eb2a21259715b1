#pragma once

#include <optional>

#include "protocol/election/leader_timer.h"
#include "protocol/election/service_delay_meter.h"
#include "protocol/election/stall_meter.h"

namespace cidrel {

// Decides when the leader changes, and who succeeds it. Only liveness and latency depend on it; see
// journal/leadership-policy.md.
//
// A replica that has lost the leader says so in its heartbeats, which is the pre-vote; a leader
// that cannot serve says the same of itself. A view change starts only at a replica that hears this
// from a majority that also hears it, and that replica is the candidate. So one slow or cut-off
// replica disrupts nothing, and no view is spent on a candidate that is down. A leader that still
// works hands over instead. Either way, one ranking of the replicas chooses the successor.
class LeadershipPolicy {
 public:
  // What the replica is doing. It takes part in the protocol if it has one of the three roles.
  struct Activity {
    bool is_leading = false;
    bool is_following = false;
    std::optional<Duration> view_change_idle_duration;
    bool is_lagging = false;
    bool is_under_load = false;
    bool needs_new_quorum = false;  // The designated quorum changes only with the view.
    Duration execution_blocked_duration{};
    ExecutionProgress execution;
  };

  explicit LeadershipPolicy(const ReplicaContext& context);

  void record_role_end();
  // This replica ran `lateness` later than it asked to.
  void record_own_stall(Duration lateness);
  LeaderTimer& get_leader_timer() { return leader_timer_; }

  // Call every few milliseconds. Returns the view to change to now.
  std::optional<View> update(const Activity& activity);
  // Returns the best of `candidates` that is ready to take over.
  std::optional<ReplicaIndex> choose_successor(ReplicaMask candidates) const;
  // The highest base index among the connected peers. This replica is no candidate until its commit
  // point has reached it. 0 if this replica has not been normal in the current epoch.
  LogIndex find_required_commit_point() const;

  // For heartbeats.
  bool suspects_leader() const { return suspects_leader_; }
  bool can_lead() const { return has_current_log_ && stall_meter_.get_outage_duration() == 0ns; }
  MachineDelays get_own_delays() const;

 private:
  // Lower is better.
  struct Rank {
    bool is_stalled = false;
    bool is_silent = false;  // It may just have failed.
    bool is_behind = false;  // It would have to catch up before its view could start.
    bool has_execution_backlog = false;
    bool is_slow = false;  // Its service delay far exceeds another candidate's.
    View next_view;
    auto operator<=>(const Rank&) const = default;
  };

  bool is_behind(ReplicaState state, bool is_lagging, LogIndex sync_point) const;
  bool is_slow(Duration service_delay) const;
  bool has_execution_backlog(Position commit_position, const ExecutionProgress& execution) const;
  Rank get_rank(ReplicaIndex peer_index) const;
  View get_next_view_of(ReplicaIndex replica) const;
  ReplicaMask get_connected_peers() const;
  ReplicaMask get_suspecting_peers() const;
  ReplicaMask get_ready_peers() const;
  void update_backoff(bool is_normal);
  Duration extend_view_change_timeout(Duration timeout) const;

  bool has_current_log() const;
  bool should_resign(const Activity& activity);
  bool has_lost_leader();
  bool is_leader_unable_to_commit();
  std::optional<View> run_election(bool is_lagging);
  Duration measure_execution_wait() const;
  Duration find_role_delay() const;
  std::optional<View> hand_over_if_slow(bool is_under_load);
  std::optional<View> hand_over_if_backlogged(bool is_leading);
  std::optional<View> hand_over_before_pause(bool is_leading);

  const ReplicaContext& context_;
  LeaderTimer leader_timer_;
  StallMeter stall_meter_;
  ServiceDelayMeter delay_meter_{context_};
  bool suspects_leader_ = false;
  bool has_current_log_ = false;
  ExecutionProgress execution_;
  LogIndex role_start_index_;  // The sync point when the current role began.
  MonotonicTime role_start_time_;
  LogIndex last_commit_point_;
  MonotonicTime last_commit_time_;
  std::optional<MonotonicTime> majority_since_;
  std::optional<MonotonicTime> execution_backlog_since_;
  std::optional<View> overdue_view_;
  // The first view that this replica has led since its execution began to need a pause.
  std::optional<View> pause_handover_view_;
  int view_change_doublings_ = 0;
  // For each follower, the weighted time for which it was faster, minus that for which it was not.
  PerReplica<Duration> credits_{};
  MonotonicTime last_credit_time_;
  std::optional<ReplicaIndex> predecessor_;  // The leader that this replica last followed.
  // Of the current role: the time with a faster follower, and the time under load without one.
  Duration slow_duration_{};
  Duration prompt_duration_{};
};

}  // namespace cidrel
