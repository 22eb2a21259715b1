#include "protocol/election/designated_quorum.h"

#include <algorithm>
#include <vector>

namespace cidrel {
namespace {

constexpr Duration kUnavailableDelay = 1h;
// A smaller gain is not worth the pause of a view change.
constexpr Duration kMinDelayGain = 500us;

// The distance to the leader stands for the distance to the proxies.
Duration estimate_vote_delay(const ReplicaContext& context, ReplicaIndex follower) {
  const Peer& peer = context.peers[follower];
  // A former leader that has not joined this view has probably failed.
  if (!peer.is_alive(context.now.monotonic) || !peer.is_participating() ||
      peer.heartbeat.is_lagging || peer.heartbeat.is_leading) {
    return kUnavailableDelay;
  }
  // A view change can cancel a catch-up, which starts again once the view has a leader.
  if (peer.heartbeat.state == ReplicaState::kViewChange &&
      peer.heartbeat.sync_point < context.log.get_base_index()) {
    return kUnavailableDelay;
  }
  return peer.round_trip.get_median() / 2 +
         (context.wal.is_flush_awaited() ? peer.heartbeat.delays.flush_time : 0ns);
}

Duration estimate_quorum_delay(const ReplicaContext& context, ReplicaMask quorum) {
  Duration delay{};
  for_each_replica(quorum & context.peers.get_all(), [&](ReplicaIndex follower) {
    delay = std::max(delay, estimate_vote_delay(context, follower));
  });
  return delay;
}

}  // namespace

bool uses_designated_quorum(const ReplicaContext& context) {
  return context.options.fast_quorum == FastQuorum::kDesignated &&
         (context.quorums.get_replica_count() != 3 || context.options.trust_rebooted_disks);
}

uint8_t choose_designated_quorum(const ReplicaContext& context) {
  if (!uses_designated_quorum(context)) return 0;
  std::vector<std::pair<Duration, ReplicaIndex>> followers;
  for_each_replica(context.peers.get_all(), [&](ReplicaIndex follower) {
    followers.emplace_back(estimate_vote_delay(context, follower), follower);
  });
  std::ranges::sort(followers);
  ReplicaMask quorum = get_mask(context.self);
  for (uint32_t rank = 0; rank < context.quorums.get_fault_limit(); ++rank) {
    quorum |= get_mask(followers[rank].second);
  }
  return static_cast<uint8_t>(quorum);
}

bool has_better_designated_quorum(const ReplicaContext& context) {
  const ReplicaMask quorum = context.metadata.get().designated_quorum;
  if (quorum == 0) return uses_designated_quorum(context);
  return estimate_quorum_delay(context, quorum) >
         estimate_quorum_delay(context, choose_designated_quorum(context)) * 3 / 2 + kMinDelayGain;
}

}  // namespace cidrel
