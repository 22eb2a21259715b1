#pragma once

#include <optional>
#include <string>
#include <vector>

#include "clock/delay_estimator.h"
#include "protocol/client/queueing_estimator.h"
#include "protocol/types/link_quality.h"
#include "protocol/types/messages.h"

namespace cidrel {

// What a proxy knows about the replicas from their replies: who is reachable, how far away each is,
// and the cluster time. Only latency and liveness depend on it.
class ReplicaMonitor {
 public:
  // A probe times out before the followers' `leader_timeout`, so a relay is tried first.
  ReplicaMonitor(const Quorums& quorums, Duration leader_timeout)
      : quorums_(quorums), probe_timeout_(leader_timeout * 3 / 5) {}

  // Forgets everything but the cluster time.
  void replace_replicas(const Quorums& quorums) {
    quorums_ = quorums;
    replicas_ = {};
    far_behind_replicas_ = 0;
  }
  // `is_direct`: the reply did not come through a relay.
  void record_reply(ClockReading now, const Reply& reply, bool is_direct);
  // `known_position` is the newest position that any replica has reported.
  void record_commit_position(MonotonicTime now, const Reply& reply, Position known_position);
  void record_probe(MonotonicTime now, ReplicaMask replicas);
  // The replicas that have echoed no new message for `silence`.
  ReplicaMask get_replicas_to_probe(MonotonicTime now, Duration silence) const;
  // The replicas with Reply::has_many_proxies that have answered their last probe.
  ReplicaMask get_crowded_replicas() const;
  // Whether a reply that arrived at `receive_time` still shows that `replica` is alive.
  bool is_current(MonotonicTime now, ReplicaIndex replica, MonotonicTime receive_time) const;

  // Messages reach the replica and come back without a relay.
  bool is_reachable(MonotonicTime now, ReplicaIndex replica) const;
  // The route to the leader through `replica`, which may be the leader, has lately been much slower
  // than another one. A queue at the leader delays all routes alike.
  bool is_distant(MonotonicTime now, ReplicaIndex replica) const;
  // The normal replicas that have answered recently, directly or not.
  ReplicaMask get_normal_replicas(MonotonicTime now) const;
  // By their last replies: the leader, and the replicas that exchange heartbeats with it.
  ReplicaMask get_replicas_with_leader_link() const;
  // The replicas that have asked not to be sent batches.
  ReplicaMask get_far_behind_replicas() const { return far_behind_replicas_; }
  // The one-way delay to the nearest fast quorum that includes `leader`. A replica outside that
  // quorum does not raise it, however slow it is.
  Duration estimate_quorum_delay(MonotonicTime now, ReplicaIndex leader,
                                 ReplicaMask designated_quorum) const;
  // Of a round trip to `replica`.
  Duration get_queueing_delay(ReplicaIndex replica) const {
    return replicas_[replica].queueing.get_delay();
  }
  Duration get_min_round_trip(ReplicaIndex replica) const {
    return replicas_[replica].queueing.get_min_round_trip();
  }
  // The replica that should answer forwarded batches: the leader, unless a follower is much nearer.
  ReplicaIndex choose_responder(MonotonicTime now, ReplicaIndex leader) const;
  // The nearest replica that can relay batches, and a follower if one is about as near.
  std::optional<ReplicaIndex> choose_zone_relay(MonotonicTime now, ReplicaIndex leader) const;
  // Excludes `responder` for a while, unless it has sent a result since `time`.
  void record_missing_answer(MonotonicTime now, ReplicaIndex responder, MonotonicTime time);
  Duration get_round_trip(ReplicaIndex replica) const {
    return replicas_[replica].round_trip.get_high_quantile();
  }
  const ClusterClock& get_clock() const { return clock_; }

  void record_shrink_permit(MonotonicTime now, ReplicaIndex replica);
  // With `is_shrinking`, a recent ShrinkPermit counts as space.
  bool has_space(MonotonicTime now, bool is_shrinking = false) const;
  Position get_oldest_position(ReplicaIndex replica) const {
    return replicas_[replica].oldest_position;
  }
  // Current followers by round trip, then the leader, then the replicas whose execution lags.
  std::vector<ReplicaIndex> list_read_sources(MonotonicTime now, ReplicaIndex leader) const;
  std::string describe_replicas(MonotonicTime now) const;

 private:
  struct ReplicaInfo {
    ReplicaState state = ReplicaState::kRestarting;
    bool has_space = true;
    MonotonicTime shrink_permit_end_time;
    bool can_relay = false;
    bool has_leader_link = false;
    bool has_many_proxies = false;
    Position oldest_position;
    std::optional<MonotonicTime> last_receive_time;
    std::optional<MonotonicTime> newest_echoed;  // When the newest echoed message was sent.
    std::optional<MonotonicTime> last_echo_time;
    std::optional<MonotonicTime> unanswered_since;
    std::optional<MonotonicTime> slow_route_since;
    StandingDelay standing_round_trip;
    Duration leader_delivery_time{};
    DelayEstimator one_way_delay;
    DelayEstimator round_trip;
    QueueingEstimator queueing;
    MonotonicTime last_result_time;
    MonotonicTime exclusion_end_time;
    Position target_position;  // The known position at `target_time`.
    MonotonicTime target_time;
    bool has_execution_lag = false;
  };

  bool is_alive(MonotonicTime now, ReplicaIndex replica) const;
  bool has_much_faster_route(MonotonicTime now, ReplicaIndex replica) const;

  Quorums quorums_;
  Duration probe_timeout_;
  PerReplica<ReplicaInfo> replicas_;
  ReplicaMask far_behind_replicas_ = 0;
  ClusterClock clock_;
};

}  // namespace cidrel
