#pragma once

#include <optional>

#include "clock/delay_estimator.h"
#include "protocol/types/link_quality.h"
#include "protocol/types/messages.h"
#include "protocol/types/retry_timer.h"

namespace cidrel {

inline constexpr Duration kIdleHeartbeatInterval = 50ms;
// A peer that has been silent for this long is considered down.
inline constexpr Duration kPeerTimeout = 6 * kIdleHeartbeatInterval;

// What a replica knows about another one, from its heartbeats.
struct Peer {
  Heartbeat heartbeat;  // The newest one.
  std::optional<MonotonicTime> last_receive_time;
  MonotonicTime first_receive_time;  // Of a heartbeat of the peer's current process.
  // The heartbeat echoes this replica's boot nonce, so it is not a stray from the past.
  bool has_answered = false;
  // A heartbeat of the peer's current process arrived while this replica was newly formatted.
  bool was_known_before_bootstrap = false;
  // Its disk is empty, incomplete or of an unrelated log, so it will send no log to a view change.
  bool lacks_log = false;
  // Its disk is incomplete, but has entries of an earlier generation, as a copy that missed a seal
  // does. A renewal counts it as an old copy, not as a lost disk.
  bool has_missed_generation = false;
  DelayEstimator round_trip;
  StandingDelay standing_round_trip;
  MonotonicTime last_echo_time;       // When a heartbeat last echoed a newer one of this replica.
  uint64_t sent_heartbeat_count = 0;  // To the peer.
  MonotonicTime last_send_time;       // Of the newest of those.
  double loss_share = 0;              // A moving average over the peer's heartbeats.
  std::optional<MonotonicTime> shutdown_wait_time;  // Of its last ShutdownWait.
  // When the peer's first heartbeat arrived, or the last one with which it took part.
  MonotonicTime revocation_cutoff_time = kNever;

  // Call it before `heartbeat` is replaced by one of the same process with `sequence`.
  void update_loss_share(uint64_t sequence) {
    constexpr double kWeight = 1.0 / 32;
    constexpr uint64_t kMaxLostCount = 8;  // A longer gap is an outage, which has ended.
    if (sequence <= heartbeat.sequence || sequence > heartbeat.sequence + kMaxLostCount + 1) return;
    for (uint64_t count = sequence - heartbeat.sequence - 1; count > 0; --count) {
      loss_share += (1 - loss_share) * kWeight;
    }
    loss_share -= loss_share * kWeight;
  }

  bool is_alive(MonotonicTime now) const {
    return last_receive_time && now - *last_receive_time < kPeerTimeout;
  }
  // Whether the peer has received a heartbeat that this process sent after `time`.
  bool has_answered_since(MonotonicTime time) const {
    return has_answered && heartbeat.echo && heartbeat.echo->sent > time;
  }
  // The least time between two heartbeats to the peer. It is positive only while their round trip
  // is long, since frequent heartbeats alone can keep the queue of a slow link full.
  Duration get_heartbeat_spacing(MonotonicTime now) const {
    constexpr int kHeartbeatsPerRoundTrip = 8;
    if (!is_alive(now) || !has_answered || !heartbeat.echo) return 0ns;
    // An echo's age also includes the heartbeat intervals of both replicas.
    const Duration echo_age = now - heartbeat.echo->sent - 2 * kIdleHeartbeatInterval;
    return std::clamp(echo_age / kHeartbeatsPerRoundTrip, 0ns, kIdleHeartbeatInterval * 4 / 5);
  }
  // Whether to replace the peer's token for a message that echoes this replica's heartbeat of
  // `echoed_time`. Only a peer that takes no part asks for that. An older message is a delayed one,
  // and would void the ShutdownRecord that the peer may have written since.
  bool is_current_revocation(MonotonicTime echoed_time, MonotonicTime now) const {
    return echoed_time >= revocation_cutoff_time && echoed_time <= now;
  }
  // Whether the peer has a complete disk and takes part in the protocol.
  bool is_participating() const {
    return heartbeat.state == ReplicaState::kNormal || heartbeat.state == ReplicaState::kViewChange;
  }
  bool is_voting(MonotonicTime now, View view) const {
    return is_alive(now) && heartbeat.state == ReplicaState::kNormal && heartbeat.view == view &&
           !heartbeat.suspects_leader;
  }
  // The expected time for a request and its answer, resends included. It is 0 unless messages have
  // recently passed in both directions.
  Duration get_delivery_time(MonotonicTime now) const {
    // A loss also halves a proxy's window, and delays the entries behind it.
    constexpr Duration kLossCost = 25ms;
    const Duration delay = standing_round_trip.get_delay();
    if (delay == 0ns || now - last_echo_time > 4 * kPeerTimeout) return 0ns;
    const double success_share =
        std::max((1 - loss_share) * (1 - heartbeat.loss_percent / 100.0), 0.01);
    return delay + std::chrono::duration_cast<Duration>(kLossCost * (1 / success_share - 1));
  }
  // How long to wait for an answer from the peer before asking again.
  Duration get_retry_timeout() const {
    return compute_first_timeout(round_trip.get_high_quantile());
  }
};

// The other replicas, indexed by ReplicaIndex.
class PeerTable {
 public:
  explicit PeerTable(ReplicaMask peers) : mask_(peers) {}

  ReplicaMask get_all() const { return mask_; }
  Peer& operator[](ReplicaIndex replica) { return peers_[replica]; }
  const Peer& operator[](ReplicaIndex replica) const { return peers_[replica]; }

  // Returns the peers for which `predicate(const Peer&)` holds.
  template <typename Predicate>
  ReplicaMask select(Predicate predicate) const {
    ReplicaMask selected = 0;
    for_each_replica(mask_, [&](ReplicaIndex replica) {
      if (predicate(peers_[replica])) selected |= get_mask(replica);
    });
    return selected;
  }

  // The peers among `candidates` that do not receive the heartbeats of `self`, so that a call to
  // them would probably time out. Empty if that applies to all of them.
  ReplicaMask find_one_way_peers(ReplicaMask candidates, ReplicaIndex self) const {
    const ReplicaMask receivers =
        candidates & select([&](const Peer& peer) {
          return contains_replica(peer.heartbeat.reachable_replicas, self);
        });
    return receivers == 0 ? 0 : candidates & mask_ & ~receivers;
  }

  // The round trip within which the nearest `peer_count` live peers answer, or 0 if fewer have
  // a measured one.
  Duration get_nearest_round_trip(MonotonicTime now, uint32_t peer_count) const {
    return find_nearest(peer_count, [&](const Peer& peer) {
      return peer.is_alive(now) ? peer.round_trip.get_median() : 0ns;
    });
  }
  // The same for the delivery times to the peers that take part.
  Duration get_nearest_delivery_time(MonotonicTime now, uint32_t peer_count) const {
    return find_nearest(peer_count, [&](const Peer& peer) {
      return peer.is_participating() ? peer.get_delivery_time(now) : 0ns;
    });
  }

 private:
  template <typename Function>
  Duration find_nearest(uint32_t peer_count, Function get_delay) const {
    PerReplica<Duration> delays;
    delays.fill(Duration::max());
    for_each_replica(mask_, [&](ReplicaIndex replica) {
      if (const Duration delay = get_delay(peers_[replica]); delay > 0ns) delays[replica] = delay;
    });
    std::ranges::sort(delays);
    const Duration delay = peer_count == 0 ? 0ns : delays[peer_count - 1];
    return delay == Duration::max() ? 0ns : delay;
  }

  ReplicaMask mask_;
  PerReplica<Peer> peers_;
};

}  // namespace cidrel
