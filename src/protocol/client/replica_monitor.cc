#include "protocol/client/replica_monitor.h"

#include <fmt/format.h>

#include <algorithm>

namespace cidrel {
namespace {

constexpr Duration kReplicaTimeout = 1s;
constexpr Duration kMaxDelay = 1s;
constexpr Duration kResponderExclusion = 100ms;
// The replicas measure a new queue at the leader up to this much later than a proxy.
constexpr Duration kSlowRouteTimeout = 500ms;
constexpr Duration kMaxExecutionLag = 100ms;

// A stall of a replica delays many consecutive samples. A later deadline would not have helped
// those batches, and would delay the following ones.
Duration estimate_delay_bound(const DelayEstimator& delay) {
  return std::min(delay.get_high_quantile(), 2 * delay.get_low_quantile() + 50us);
}

}  // namespace

void ReplicaMonitor::record_reply(ClockReading now, const Reply& reply, bool is_direct) {
  ReplicaInfo& info = replicas_[reply.replica];
  info.state = reply.state;
  info.has_space = reply.has_space;
  info.can_relay = reply.can_relay;
  info.has_leader_link = reply.leader_delivery_ms != UINT16_MAX;
  info.has_many_proxies = reply.has_many_proxies;
  info.oldest_position = reply.oldest_position;
  info.last_receive_time = now.monotonic;
  if (!reply.results.empty()) info.last_result_time = now.monotonic;
  far_behind_replicas_ &= ~get_mask(reply.replica);
  if (reply.is_far_behind) far_behind_replicas_ |= get_mask(reply.replica);
  if (!is_direct || !reply.echo || reply.echo->sent <= info.newest_echoed) return;

  const ClockEcho& echo = *reply.echo;
  info.newest_echoed = echo.sent;
  info.last_echo_time = now.monotonic;
  if (info.unanswered_since <= echo.sent) info.unanswered_since.reset();
  if (reply.policy) clock_.add_leader_echo(now, echo);
  const Duration round_trip = std::min(echo.get_round_trip(now.monotonic), kMaxDelay);
  info.round_trip.add_sample(round_trip);
  info.standing_round_trip.add_sample(now.monotonic, round_trip);
  info.leader_delivery_time = reply.leader_delivery_ms * 1ms;
  if (!has_much_faster_route(now.monotonic, reply.replica)) {
    info.slow_route_since.reset();
  } else if (!info.slow_route_since) {
    info.slow_route_since = now.monotonic;
  }
  info.queueing.add_round_trip(now.monotonic, round_trip);
  if (clock_.is_synchronized()) {
    // The replica's own estimate of cluster time decides when it releases, so its error belongs in
    // the delay. But the delay cannot exceed the round trip: a jump must not postpone deadlines.
    const ClusterTime sent = clock_.get_time(now) - (now.monotonic - echo.sent);
    info.one_way_delay.add_sample(
        std::clamp(echo.replied - echo.turnaround - sent, 0ns, round_trip));
  }
}

// Every follower trails the leader's position, so the lag is the time that it takes to reach it.
void ReplicaMonitor::record_commit_position(MonotonicTime now, const Reply& reply,
                                            Position known_position) {
  ReplicaInfo& info = replicas_[reply.replica];
  const bool is_overdue =
      reply.commit_position < known_position && now - info.target_time > kMaxExecutionLag;
  // `known_position` decreases when the log is replaced.
  if (reply.commit_position < std::min(info.target_position, known_position)) {
    info.has_execution_lag |= is_overdue;
    return;
  }
  // A late report of `target_position` may only reflect the probe interval, so it changes nothing.
  if (!is_overdue) info.has_execution_lag = false;
  info.target_position = known_position;
  info.target_time = now;
}

void ReplicaMonitor::record_probe(MonotonicTime now, ReplicaMask replicas) {
  for_each_replica(replicas, [&](ReplicaIndex replica) {
    std::optional<MonotonicTime>& since = replicas_[replica].unanswered_since;
    since = since.value_or(now);
  });
}

ReplicaMask ReplicaMonitor::get_replicas_to_probe(MonotonicTime now, Duration silence) const {
  ReplicaMask replicas = 0;
  for_each_replica(quorums_.get_all_replicas(), [&](ReplicaIndex replica) {
    if (replicas_[replica].last_echo_time <= now - silence) replicas |= get_mask(replica);
  });
  return replicas;
}

bool ReplicaMonitor::is_alive(MonotonicTime now, ReplicaIndex replica) const {
  const std::optional<MonotonicTime>& time = replicas_[replica].last_receive_time;
  return time && is_current(now, replica, *time);
}

bool ReplicaMonitor::is_current(MonotonicTime now, ReplicaIndex replica,
                                MonotonicTime receive_time) const {
  if (now - receive_time < kReplicaTimeout) return true;
  const ReplicaInfo& info = replicas_[replica];
  return info.has_many_proxies && info.last_receive_time == receive_time &&
         now - receive_time < kProbeRotationPeriod + kReplicaTimeout &&
         now - info.unanswered_since.value_or(now) < kReplicaTimeout;
}

ReplicaMask ReplicaMonitor::get_crowded_replicas() const {
  ReplicaMask replicas = 0;
  for_each_replica(quorums_.get_all_replicas(), [&](ReplicaIndex replica) {
    const ReplicaInfo& info = replicas_[replica];
    if (info.has_many_proxies && !info.unanswered_since) replicas |= get_mask(replica);
  });
  return replicas;
}

bool ReplicaMonitor::is_reachable(MonotonicTime now, ReplicaIndex replica) const {
  const ReplicaInfo& info = replicas_[replica];
  return info.newest_echoed && now - info.unanswered_since.value_or(now) <
                                   probe_timeout_ + 2 * info.round_trip.get_median();
}

bool ReplicaMonitor::has_much_faster_route(MonotonicTime now, ReplicaIndex replica) const {
  const auto get_route_delay = [&](ReplicaIndex index) {
    return replicas_[index].standing_round_trip.get_delay() + replicas_[index].leader_delivery_time;
  };
  const Duration delay = get_route_delay(replica);
  if (!is_much_slower(delay, 0ns)) return false;
  bool has_faster_route = false;
  for_each_replica(get_normal_replicas(now), [&](ReplicaIndex other) {
    has_faster_route |= is_reachable(now, other) && is_much_slower(delay, get_route_delay(other));
  });
  return has_faster_route;
}

bool ReplicaMonitor::is_distant(MonotonicTime now, ReplicaIndex replica) const {
  return now - replicas_[replica].slow_route_since.value_or(now) > kSlowRouteTimeout;
}

ReplicaMask ReplicaMonitor::get_normal_replicas(MonotonicTime now) const {
  ReplicaMask replicas = 0;
  for_each_replica(quorums_.get_all_replicas(), [&](ReplicaIndex replica) {
    if (is_alive(now, replica) && replicas_[replica].state == ReplicaState::kNormal) {
      replicas |= get_mask(replica);
    }
  });
  return replicas;
}

ReplicaMask ReplicaMonitor::get_replicas_with_leader_link() const {
  ReplicaMask replicas = 0;
  for_each_replica(quorums_.get_all_replicas(), [&](ReplicaIndex replica) {
    if (replicas_[replica].has_leader_link) replicas |= get_mask(replica);
  });
  return replicas;
}

Duration ReplicaMonitor::estimate_quorum_delay(MonotonicTime now, ReplicaIndex leader,
                                               ReplicaMask designated_quorum) const {
  const ReplicaMask voters =
      designated_quorum != 0 ? designated_quorum : quorums_.get_all_replicas();
  PerReplica<Duration> delays{};
  size_t count = 0;
  for_each_replica(get_normal_replicas(now) & voters & ~get_mask(leader),
                   [&](ReplicaIndex replica) {
                     if (is_reachable(now, replica))
                       delays[count++] = estimate_delay_bound(replicas_[replica].one_way_delay);
                   });
  const Duration leader_delay = estimate_delay_bound(replicas_[leader].one_way_delay);
  const size_t needed_count =
      (designated_quorum != 0 ? quorums_.get_majority() : quorums_.get_fast_quorum()) - 1;
  // Without a fast quorum, holding a batch for the followers gains nothing.
  if (needed_count == 0 || count < needed_count) return leader_delay;
  std::nth_element(delays.begin(), delays.begin() + needed_count - 1, delays.begin() + count);
  return std::max(leader_delay, delays[needed_count - 1]);
}

// All proxies of a zone take its first replica, so that its others can stay passive.
ReplicaIndex ReplicaMonitor::choose_responder(MonotonicTime now, ReplicaIndex leader) const {
  const Duration leader_round_trip = replicas_[leader].round_trip.get_low_quantile();
  const ReplicaMask normal_replicas = get_normal_replicas(now);
  for (ReplicaIndex replica = 0; replica < quorums_.get_replica_count(); ++replica) {
    const ReplicaInfo& info = replicas_[replica];
    if (contains_replica(normal_replicas & ~far_behind_replicas_, replica) &&
        is_reachable(now, replica) && now >= info.exclusion_end_time &&
        is_much_nearer(info.round_trip.get_low_quantile(), leader_round_trip)) {
      return replica;
    }
  }
  return leader;
}

// All proxies of a zone take the same replica, so that its groups are few.
std::optional<ReplicaIndex> ReplicaMonitor::choose_zone_relay(MonotonicTime now,
                                                              ReplicaIndex leader) const {
  ReplicaMask candidates = 0;
  Duration shortest = kMaxDelay;
  for_each_replica(get_normal_replicas(now), [&](ReplicaIndex replica) {
    const ReplicaInfo& info = replicas_[replica];
    if (!info.can_relay || now < info.exclusion_end_time || !is_reachable(now, replica) ||
        is_distant(now, replica)) {
      return;
    }
    candidates |= get_mask(replica);
    shortest = std::min(shortest, info.round_trip.get_low_quantile());
  });
  std::optional<ReplicaIndex> choice;
  for_each_replica(candidates, [&](ReplicaIndex replica) {
    if (!is_much_nearer(shortest, replicas_[replica].round_trip.get_low_quantile()) &&
        choice.value_or(leader) == leader)
      choice = replica;
  });
  return choice;
}

void ReplicaMonitor::record_missing_answer(MonotonicTime now, ReplicaIndex responder,
                                           MonotonicTime time) {
  ReplicaInfo& info = replicas_[responder];
  if (info.last_result_time < time) info.exclusion_end_time = now + kResponderExclusion;
}

void ReplicaMonitor::record_shrink_permit(MonotonicTime now, ReplicaIndex replica) {
  // Longer than the longest interval between the probes of an idle proxy.
  constexpr Duration kPermitLifetime = 1s;
  replicas_[replica].shrink_permit_end_time = now + kPermitLifetime;
}

bool ReplicaMonitor::has_space(MonotonicTime now, bool is_shrinking) const {
  uint32_t spacious_count = 0;
  uint32_t full_count = 0;
  // A replica that cannot reach a full leader stays in its view change, and is still a part of the
  // majority that takes over once that leader stalls.
  for_each_replica(quorums_.get_all_replicas(), [&](ReplicaIndex replica) {
    const ReplicaInfo& info = replicas_[replica];
    if (is_alive(now, replica) &&
        (info.state == ReplicaState::kNormal || info.state == ReplicaState::kViewChange)) {
      const bool has_permit = is_shrinking && now < info.shrink_permit_end_time;
      ++(info.has_space || has_permit ? spacious_count : full_count);
    }
  });
  return full_count == 0 || spacious_count >= quorums_.get_majority();
}

std::vector<ReplicaIndex> ReplicaMonitor::list_read_sources(MonotonicTime now,
                                                            ReplicaIndex leader) const {
  std::vector<ReplicaIndex> sources;
  for_each_replica(get_normal_replicas(now),
                   [&](ReplicaIndex replica) { sources.push_back(replica); });
  std::ranges::stable_sort(sources, {}, [&](ReplicaIndex replica) {
    const bool is_lagging =
        replicas_[replica].has_execution_lag || contains_replica(far_behind_replicas_, replica);
    return std::tuple(!is_reachable(now, replica), is_lagging, replica == leader,
                      replicas_[replica].round_trip.get_median());
  });
  return sources;
}

std::string ReplicaMonitor::describe_replicas(MonotonicTime now) const {
  uint32_t alive_count = 0;
  uint32_t electing_count = 0;
  uint32_t recovering_count = 0;
  for_each_replica(quorums_.get_all_replicas(), [&](ReplicaIndex replica) {
    if (!is_alive(now, replica)) return;
    ++alive_count;
    const ReplicaState state = replicas_[replica].state;
    electing_count += state == ReplicaState::kViewChange;
    recovering_count += state != ReplicaState::kNormal && state != ReplicaState::kViewChange;
  });
  std::string text = fmt::format("{} of {} replicas answer, and a commit needs {}", alive_count,
                                 quorums_.get_replica_count(), quorums_.get_majority());
  if (electing_count > 0)
    text += fmt::format("; {} of those that answer are in a view change", electing_count);
  if (recovering_count > 0) {
    text += fmt::format(
        "; {} of those that answer cannot vote until their disks are complete and confirmed",
        recovering_count);
  }
  return text + "; see `cidrel status`";
}

}  // namespace cidrel
