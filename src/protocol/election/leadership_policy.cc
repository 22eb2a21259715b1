#include "protocol/election/leadership_policy.h"

#include "base/coverage.h"
#include "base/logging.h"
#include "base/replica_names.h"
#include "protocol/tracker/lag_tracker.h"
#include "protocol/types/link_quality.h"

namespace cidrel {
namespace {

// A candidate that has not advanced for this long resigns.
constexpr Duration kCandidateTimeout = 1s;
// A replica starts a view change this much later for each better candidate.
constexpr Duration kCandidateStagger = 6ms;
constexpr int kMaxTimeoutDoublings = 6;
// With equal stalls in succession, a follower reports at least half of the leader's.
constexpr int kMinStallRatio = 3;
// A checkpoint or a new segment takes up to about this many flushes in sequence. A follower with
// slow flushes will stall for that long too, even if it has not done so yet.
constexpr int kMaxFlushesPerStall = 16;
// Credit changes this much faster for a follower that is much faster, or no faster.
constexpr int kUrgentCreditFactor = 4;
// A successor may trail the best follower by this much, which it can fetch in a view change.
constexpr uint64_t kMaxMissingEntries = 4096;
// A leader whose execution backlog ends within this time keeps its view.
constexpr Duration kExecutionBacklogTimeout = 200ms;
// A pause of this replica is one observation, however long it was.
constexpr Duration kMaxCreditStep = 100ms;

// Replicas that share a disk stall together, and would otherwise resign in turn.
bool avoids_outage(const MachineDelays& follower, Duration outage_duration) {
  return follower.recent_stall < outage_duration / kMinStallRatio &&
         follower.flush_time < outage_duration / kMaxFlushesPerStall;
}

// A leader has more work than a follower, which lengthens its round trips, so a slow link alone
// needs a wide margin. Flushes are the same work on every replica, so both together need less.
bool has_faster_disk_and_links(const MachineDelays& follower, const MachineDelays& leader) {
  return follower.flush_time * 3 / 2 < leader.flush_time && follower.majority_round_trip > 0ns &&
         follower.majority_round_trip * 4 / 3 + 1ms < leader.majority_round_trip;
}

// Whether a replica with `position` and `execution` would answer much later than the `other`.
bool has_executed_much_less(Position position, const ExecutionProgress& execution,
                            Position other_position, const ExecutionProgress& other) {
  return estimate_extra_backlog(position, execution, other_position, other) > kMaxTakeoverBacklog;
}

}  // namespace

LeadershipPolicy::LeadershipPolicy(const ReplicaContext& context)
    : context_(context), leader_timer_(context), stall_meter_(context) {}

void LeadershipPolicy::record_role_end() {
  leader_timer_.restart();
  role_start_time_ = last_commit_time_ = context_.now.monotonic;
  majority_since_.reset();
  execution_backlog_since_.reset();
  role_start_index_ = context_.log.get_sync_point();
  suspects_leader_ = false;
  credits_ = {};
  last_credit_time_ = context_.now.monotonic;
  slow_duration_ = prompt_duration_ = {};
}

void LeadershipPolicy::record_own_stall(Duration lateness) {
  leader_timer_.record_own_stall(lateness);
  delay_meter_.record_own_stall(lateness);
}

std::optional<View> LeadershipPolicy::update(const Activity& activity) {
  stall_meter_.update(activity.execution_blocked_duration);
  execution_ = activity.execution;
  delay_meter_.update(activity.is_under_load);
  delay_meter_.set_execution_wait(activity.is_leading ? measure_execution_wait() : 0ns);
  if (activity.is_following) predecessor_ = context_.get_leader();
  const bool is_normal = activity.is_leading || activity.is_following;
  if (!is_normal && !activity.view_change_idle_duration) return std::nullopt;

  if (!is_normal) leader_timer_.record_waiting();
  leader_timer_.update();
  update_backoff(is_normal);
  has_current_log_ = has_current_log();
  const bool was_suspecting = suspects_leader_;
  suspects_leader_ =
      context_.get_leader() == context_.self ? should_resign(activity) : has_lost_leader();
  if (suspects_leader_ && !was_suspecting) {
    log_event(LogLevel::kWarning, "leader_suspected", "{} does not serve view {}",
              describe_replica(context_.get_leader()), context_.get_view());
  }
  if (const std::optional<View> view = run_election(activity.is_lagging)) return view;
  if (const std::optional<View> view = hand_over_if_backlogged(activity.is_leading)) return view;
  if (const std::optional<View> view = hand_over_before_pause(activity.is_leading)) return view;
  // A new leader's queues hold the backlog of its view change, which another one would renew.
  if (!activity.is_under_load) role_start_time_ = MonotonicTime::min();
  const Duration slow_leader_timeout = context_.options.slow_leader_timeout;
  if (activity.is_leading && slow_leader_timeout > 0ns &&
      context_.now.monotonic - slow_leader_timeout > role_start_time_) {
    if (const std::optional<View> view = hand_over_if_slow(activity.is_under_load)) return view;
  }
  if (!activity.needs_new_quorum) return std::nullopt;
  CIDREL_PROBE("protocol.designated_quorum_replaced");
  return get_next_view_of(context_.self);
}

// ---- Who succeeds

View LeadershipPolicy::get_next_view_of(ReplicaIndex replica) const {
  return context_.quorums.get_next_view_of(replica, context_.get_view());
}

// A leader with a long queue makes every follower lag, so only a better follower counts.
bool LeadershipPolicy::is_behind(ReplicaState state, bool is_lagging, LogIndex sync_point) const {
  const ReplicaMask better_peers = context_.peers.select([&](const Peer& peer) {
    const Heartbeat& other = peer.heartbeat;
    return other.state == ReplicaState::kNormal &&
           (state != ReplicaState::kNormal ||
            (is_lagging &&
             (!other.is_lagging || other.sync_point > sync_point + kMaxMissingEntries)));
  });
  return (better_peers & get_ready_peers() & ~get_mask(context_.get_leader())) != 0;
}

bool LeadershipPolicy::is_slow(Duration service_delay) const {
  const auto is_much_faster = [&](Duration other) {
    return other > 0ns && is_much_slower(service_delay, other);
  };
  const ReplicaMask faster_peers = context_.peers.select(
      [&](const Peer& peer) { return is_much_faster(peer.heartbeat.delays.service_delay); });
  return (faster_peers & get_ready_peers() & ~get_mask(context_.get_leader())) != 0 ||
         is_much_faster(delay_meter_.get_expected_delay());
}

// After a restart of all replicas, each executes the log since its own checkpoint.
bool LeadershipPolicy::has_execution_backlog(Position commit_position,
                                             const ExecutionProgress& execution) const {
  const ReplicaMask better_peers = context_.peers.select([&](const Peer& peer) {
    const Heartbeat& other = peer.heartbeat;
    return !other.is_leading && has_executed_much_less(commit_position, execution,
                                                       other.commit_position, other.execution);
  });
  return (better_peers & get_ready_peers()) != 0 ||
         has_executed_much_less(commit_position, execution,
                                context_.execution.get_commit_position(), execution_);
}

LeadershipPolicy::Rank LeadershipPolicy::get_rank(ReplicaIndex peer_index) const {
  const Peer& peer = context_.peers[peer_index];
  return {
      .is_stalled = !peer.heartbeat.can_lead,
      .is_silent = peer.last_receive_time < context_.now.monotonic - kIdleHeartbeatInterval * 3 / 2,
      .is_behind =
          is_behind(peer.heartbeat.state, peer.heartbeat.is_lagging, peer.heartbeat.sync_point),
      .has_execution_backlog =
          has_execution_backlog(peer.heartbeat.commit_position, peer.heartbeat.execution),
      .is_slow = is_slow(peer.heartbeat.delays.service_delay),
      .next_view = get_next_view_of(peer_index)};
}

ReplicaMask LeadershipPolicy::get_connected_peers() const {
  return context_.peers.select([&](const Peer& peer) {
    return peer.is_alive(context_.now.monotonic) && peer.is_participating() &&
           peer.heartbeat.view == context_.get_view() &&
           contains_replica(peer.heartbeat.reachable_replicas, context_.self);
  });
}

ReplicaMask LeadershipPolicy::get_suspecting_peers() const {
  return get_connected_peers() &
         context_.peers.select([](const Peer& peer) { return peer.heartbeat.suspects_leader; });
}

ReplicaMask LeadershipPolicy::get_ready_peers() const {
  return get_connected_peers() &
         context_.peers.select([](const Peer& peer) { return peer.heartbeat.can_lead; });
}

std::optional<ReplicaIndex> LeadershipPolicy::choose_successor(ReplicaMask candidates) const {
  std::optional<ReplicaIndex> successor;
  for_each_replica(candidates & get_ready_peers(), [&](ReplicaIndex replica) {
    if (!successor || get_rank(replica) < get_rank(*successor)) successor = replica;
  });
  return successor;
}

std::optional<View> LeadershipPolicy::run_election(bool is_lagging) {
  const ReplicaMask suspecting_peers = get_suspecting_peers();
  if (!has_current_log_ ||
      count_replicas(suspecting_peers) + suspects_leader_ < context_.quorums.get_majority()) {
    majority_since_.reset();
    return std::nullopt;
  }
  majority_since_ = majority_since_.value_or(context_.now.monotonic);

  const Rank own_rank{
      .is_stalled = !can_lead(),
      .is_behind = is_behind(context_.state, is_lagging, context_.log.get_sync_point()),
      .has_execution_backlog =
          has_execution_backlog(context_.execution.get_commit_position(), execution_),
      .is_slow = is_slow(delay_meter_.get_expected_delay()),
      .next_view = get_next_view_of(context_.self)};
  // A stalled replica is the last resort: a full log gets no capacity until some replica leads.
  Duration delay = own_rank.is_stalled ? context_.options.disk_stall_timeout : 0ns;
  // The suspicion of a better candidate may be only microseconds behind those of a majority.
  const ReplicaMask other_candidates =
      suspecting_peers | (get_connected_peers() & ~get_mask(context_.get_leader()));
  const Duration max_round_trip = 4 * get_own_delays().majority_round_trip + kIdleHeartbeatInterval;
  for_each_replica(other_candidates, [&](ReplicaIndex replica) {
    const Rank rank = get_rank(replica);
    // A leader that only lacked a majority ends its suspicion once it hears of this one.
    const bool may_resume = context_.peers[replica].heartbeat.is_leading || !suspects_leader_;
    if (rank < own_rank || (may_resume && !rank.is_stalled)) {
      delay += kCandidateStagger +
               std::min(context_.peers[replica].round_trip.get_median(), max_round_trip);
    }
  });
  if (context_.now.monotonic < *majority_since_ + delay) return std::nullopt;
  if (own_rank.is_stalled) CIDREL_PROBE("leadership.stalled_candidate");
  return own_rank.next_view;
}

// ---- When the leader changes

MachineDelays LeadershipPolicy::get_own_delays() const {
  return {context_.peers.get_nearest_round_trip(context_.now.monotonic,
                                                context_.quorums.get_fault_limit()),
          context_.wal.get_flush_time(), stall_meter_.get_recent_stall(),
          delay_meter_.get_expected_delay()};
}

// The round trip may not have been measured yet, and does not show a slow disk. So the timeouts
// double whenever a view change that had time to expire is replaced by another.
void LeadershipPolicy::update_backoff(bool is_normal) {
  if (is_normal) {
    view_change_doublings_ = 0;
    overdue_view_.reset();
  } else if (overdue_view_ && overdue_view_ != context_.get_view()) {
    CIDREL_PROBE("leadership.view_change_timeout_doubled");
    view_change_doublings_ = std::min(view_change_doublings_ + 1, kMaxTimeoutDoublings);
    overdue_view_.reset();
  } else if (leader_timer_.get_role_duration() > kPeerTimeout * (1 << view_change_doublings_)) {
    overdue_view_ = context_.get_view();
  }
}

Duration LeadershipPolicy::extend_view_change_timeout(Duration timeout) const {
  return timeout * (1 << view_change_doublings_) + 2 * get_own_delays().majority_round_trip;
}

// Otherwise this replica would need a state transfer before it could lead. If it has missed an
// accepted loss, it must copy the log of a peer that has not.
bool LeadershipPolicy::has_current_log() const {
  const uint64_t epoch = get_epoch(context_.get_view());
  const ReplicaMask epoch_peers = context_.peers.select([&](const Peer& peer) {
    return peer.is_alive(context_.now.monotonic) && peer.is_participating() &&
           get_epoch(peer.heartbeat.last_normal_view) == epoch &&
           contains_replica(peer.heartbeat.reachable_replicas, context_.self);
  });
  const ReplicaMask trimmed_peers = epoch_peers & context_.peers.select([&](const Peer& peer) {
    return peer.heartbeat.base_index > context_.log.get_commit_point();
  });
  return trimmed_peers == 0 &&
         (get_epoch(context_.metadata.get().last_normal_view) == epoch || epoch_peers != 0);
}

LogIndex LeadershipPolicy::find_required_commit_point() const {
  const uint64_t epoch = get_epoch(context_.get_view());
  LogIndex index;
  for_each_replica(get_connected_peers(), [&](ReplicaIndex replica) {
    const Heartbeat& heartbeat = context_.peers[replica].heartbeat;
    if (get_epoch(heartbeat.last_normal_view) == epoch && get_epoch(heartbeat.commit_view) == epoch)
      index = std::max(index, heartbeat.base_index);
  });
  return index;
}

bool LeadershipPolicy::should_resign(const Activity& activity) {
  // A majority is to the leader what the leader is to a follower, with the same timeouts.
  if (count_replicas(get_connected_peers()) >= context_.quorums.get_fault_limit()) {
    leader_timer_.record_message();
  }
  // A leader that has restarted follows its own view.
  if (activity.is_following || !has_current_log_) return true;
  if (context_.adopted_view == context_.get_view()) return true;

  const Duration timeout = leader_timer_.get_timeout();
  if (leader_timer_.get_silence() > timeout &&
      leader_timer_.get_role_duration() > timeout + extend_view_change_timeout(kPeerTimeout)) {
    CIDREL_PROBE("leadership.majority_lost");
    return true;
  }
  if (activity.view_change_idle_duration &&
      activity.view_change_idle_duration > extend_view_change_timeout(kCandidateTimeout)) {
    CIDREL_PROBE("leadership.candidate_timed_out");
    return true;
  }
  const ReplicaMask unaffected_peers = context_.peers.select([&](const Peer& peer) {
    return avoids_outage(peer.heartbeat.delays, stall_meter_.get_outage_duration());
  });
  // A follower that lags avoids a stall of shared hardware only because it does less work.
  const std::optional<ReplicaIndex> successor = choose_successor(unaffected_peers);
  if (!successor || get_rank(*successor).has_execution_backlog) return false;
  CIDREL_PROBE("leadership.stalled_leader_resigned");
  return true;
}

bool LeadershipPolicy::has_lost_leader() {
  const Peer& leader = context_.peers[context_.get_leader()];
  const bool has_resigned =
      leader.is_alive(context_.now.monotonic) &&
      (leader.heartbeat.state == ReplicaState::kRecovering ||
       leader.heartbeat.state == ReplicaState::kDiverged ||
       (leader.heartbeat.view == context_.get_view() && leader.heartbeat.suspects_leader));
  return is_leader_unable_to_commit() || has_resigned || leader_timer_.has_expired();
}

// The leader's majority may include a replica that answers but cannot append, while others are
// cut off from the leader. Those need the followers that still hear it for a view change.
bool LeadershipPolicy::is_leader_unable_to_commit() {
  const Peer& leader = context_.peers[context_.get_leader()];
  // After a cut in one direction, the leader's messages still arrive, but nothing can be fetched.
  const bool is_unreachable = leader.is_alive(context_.now.monotonic) &&
                              leader.heartbeat.is_leading &&
                              !contains_replica(leader.heartbeat.reachable_replicas, context_.self);
  const LogIndex commit_point = context_.log.get_commit_point();
  if (std::exchange(last_commit_point_, commit_point) != commit_point ||
      commit_point ==
          (is_unreachable ? leader.heartbeat.sync_point : context_.log.get_sync_point())) {
    last_commit_time_ = context_.now.monotonic;
  }
  const ReplicaMask suspecting_peers = get_suspecting_peers();
  const ReplicaMask current_followers =
      get_ready_peers() & ~get_mask(context_.get_leader()) &
      context_.peers.select([](const Peer& peer) {
        return peer.heartbeat.state == ReplicaState::kNormal && !peer.heartbeat.is_lagging;
      });
  const bool can_elect =
      suspecting_peers != 0 &&
      count_replicas(suspecting_peers | current_followers) >= context_.quorums.get_fault_limit();
  return (is_unreachable || can_elect) &&
         context_.now.monotonic - last_commit_time_ >
             leader_timer_.get_timeout() +
                 2 * extend_view_change_timeout(context_.options.disk_stall_timeout);
}

// A leader answers nothing until it has executed its log. The ranking does not prevent such a
// leader: its view may have been chosen while the better candidates were down.
std::optional<View> LeadershipPolicy::hand_over_if_backlogged(bool is_leading) {
  // A backlog of this view's entries may be any leader's, and so is part of the service delay.
  if (!is_leading || execution_.final_index >= role_start_index_) return std::nullopt;
  const Position own_position = context_.execution.get_commit_position();
  // This leader's first reply waits for the entries of earlier views, and a successor's would wait
  // for those of this view too.
  const ReplicaLog& log = context_.log;
  const auto is_sooner = [&](LogIndex successor_index) {
    return estimate_range_bytes(log, successor_index, log.get_sync_point()) <
           estimate_range_bytes(log, execution_.final_index, role_start_index_);
  };
  const std::optional<ReplicaIndex> successor =
      choose_successor(context_.peers.select([&](const Peer& peer) {
        return peer.heartbeat.state == ReplicaState::kNormal &&
               is_sooner(peer.heartbeat.execution.final_index) &&
               has_executed_much_less(own_position, execution_, peer.heartbeat.commit_position,
                                      peer.heartbeat.execution);
      }));
  if (!successor) {
    execution_backlog_since_.reset();
    return std::nullopt;
  }
  const MonotonicTime now = context_.now.monotonic;
  execution_backlog_since_ = execution_backlog_since_.value_or(now);
  if (now < *execution_backlog_since_ + kExecutionBacklogTimeout ||
      get_rank(*successor).is_behind) {
    return std::nullopt;
  }
  log_event(LogLevel::kWarning, "leader_slow",
            "handing over to {}, which has executed the log through index {} instead of {}",
            describe_replica(*successor),
            context_.peers[*successor].heartbeat.execution.final_index, execution_.final_index);
  return get_next_view_of(*successor);
}

// The successor may need a pause too. Each replica hands over only once for a replacement, so that
// the number of view changes is bounded.
std::optional<View> LeadershipPolicy::hand_over_before_pause(bool is_leading) {
  if (!context_.execution.needs_execution_pause()) {
    pause_handover_view_.reset();
    return std::nullopt;
  }
  if (!is_leading) return std::nullopt;
  pause_handover_view_ = pause_handover_view_.value_or(context_.get_view());
  if (pause_handover_view_ != context_.get_view()) return std::nullopt;
  const std::optional<ReplicaIndex> successor = choose_successor(context_.peers.select(
      [](const Peer& peer) { return peer.heartbeat.state == ReplicaState::kNormal; }));
  if (!successor || get_rank(*successor).is_behind || get_rank(*successor).has_execution_backlog)
    return std::nullopt;
  log_event(LogLevel::kWarning, "leader_slow",
            "handing over to {}, since the replacement of a damaged checkpoint pauses execution",
            describe_replica(*successor));
  return get_next_view_of(*successor);
}

// Heartbeats are too old to compare shorter backlogs.
Duration LeadershipPolicy::measure_execution_wait() const {
  Duration wait{};
  for_each_replica(get_ready_peers(), [&](ReplicaIndex replica) {
    const Heartbeat& other = context_.peers[replica].heartbeat;
    wait =
        std::max(wait, estimate_extra_backlog(context_.execution.get_commit_position(), execution_,
                                              other.commit_position, other.execution));
  });
  return wait > kMaxTakeoverBacklog ? wait : 0ns;
}

// The delay that any leader would have. A replica that is slow from the start of its leadership, as
// its predecessor was, is probably saturated, and another view change would only add to the load.
Duration LeadershipPolicy::find_role_delay() const {
  if (!predecessor_ || !contains_replica(get_connected_peers(), *predecessor_) ||
      prompt_duration_ >= context_.options.slow_leader_timeout ||
      slow_duration_ >= delay_meter_.get_handover_delay_lifetime()) {
    return 0ns;
  }
  const Peer& predecessor = context_.peers[*predecessor_];
  const MachineDelays& delays = predecessor.heartbeat.delays;
  // Links and flushes that stay slow without the role are faults of the predecessor. Its round trip
  // omits loss, which shows in this replica's link to it.
  const bool is_own_fault =
      slow_duration_ >= context_.options.slow_leader_timeout &&
      (delays.service_delay < (delays.majority_round_trip + delays.flush_time) * 3 / 2 ||
       is_much_slower(predecessor.get_delivery_time(context_.now.monotonic),
                      delay_meter_.get_delivery_time()));
  return is_own_fault ? 0ns : delays.service_delay;
}

// Every commit waits for the leader, while a majority can leave a slow follower out. A leader with
// a lossy link or a CPU quota is never silent for a timeout, so only this comparison replaces it.
std::optional<View> LeadershipPolicy::hand_over_if_slow(bool is_under_load) {
  const MonotonicTime now = context_.now.monotonic;
  const Duration step = std::min(now - std::exchange(last_credit_time_, now), kMaxCreditStep);
  const Duration timeout = context_.options.slow_leader_timeout;
  const Duration own_delay = delay_meter_.get_current_delay();
  const MachineDelays own_delays = get_own_delays();
  bool has_faster_peer = false;
  ReplicaMask faster_peers = 0;
  for_each_replica(context_.peers.get_all(), [&](ReplicaIndex replica) {
    const Heartbeat& heartbeat = context_.peers[replica].heartbeat;
    const Duration delay = heartbeat.delays.service_delay;
    const bool is_faster = delay > 0ns && (compute_excess_delay(own_delay, delay) > 0ns ||
                                           has_faster_disk_and_links(heartbeat.delays, own_delays));
    has_faster_peer |= is_faster;
    const int factor = !is_faster                         ? -kUrgentCreditFactor
                       : is_much_slower(own_delay, delay) ? kUrgentCreditFactor
                                                          : 1;
    credits_[replica] = std::clamp(credits_[replica] + factor * step, 0ns, timeout);
    // This leader's own delay makes each follower appear to trail.
    const Duration backlog =
        estimate_extra_backlog(heartbeat.commit_position, heartbeat.execution,
                               context_.execution.get_commit_position(), execution_);
    // A successor that never followed would not know its predecessor, and could pass the role on
    // before any view has committed.
    if (is_faster && credits_[replica] == timeout && heartbeat.state == ReplicaState::kNormal &&
        backlog <= kMaxTakeoverBacklog + 2 * own_delay) {
      faster_peers |= get_mask(replica);
    }
  });
  if (has_faster_peer) slow_duration_ += step;
  if (!has_faster_peer && is_under_load) prompt_duration_ += step;
  if (const Duration role_delay = find_role_delay();
      compute_excess_delay(role_delay, 0ns) > 0ns && !is_much_slower(own_delay, role_delay)) {
    return std::nullopt;
  }
  const std::optional<ReplicaIndex> successor = choose_successor(faster_peers);
  if (!successor || get_rank(*successor).is_behind) return std::nullopt;

  CIDREL_PROBE("leadership.slow_leader_replaced");
  log_event(LogLevel::kWarning, "leader_slow",
            "handing over to {}, whose service delay is {} us; this replica needs {} us to "
            "reach a majority, {} us to get a processor, {} us to flush and {} us to execute",
            describe_replica(*successor),
            context_.peers[*successor].heartbeat.delays.service_delay / 1us,
            delay_meter_.get_delivery_time() / 1us, delay_meter_.get_processor_wait() / 1us,
            delay_meter_.get_flush_time() / 1us, delay_meter_.get_execution_wait() / 1us);
  delay_meter_.record_handover();
  credits_ = {};
  return get_next_view_of(*successor);
}

}  // namespace cidrel
