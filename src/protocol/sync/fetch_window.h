#pragma once

#include <algorithm>
#include <numeric>

#include "protocol/tracker/replica_context.h"

namespace cidrel {

// How much a replica that copies a log may ask of one holder. The unit is a burst, which is what
// a holder sends at once. A long path needs several in flight.
struct FetchWindow {
  static constexpr size_t kMaxBurstCount = 12;
  static constexpr Duration kBurstInterval = 4ms;

  size_t burst_count = 1;
  size_t burst_bytes = 1 << 20;  // It must fit the receiver's socket buffer.

  // The least time between two bursts.
  Duration get_interval() const { return burst_count > 1 ? kBurstInterval : 0ns; }
};

inline FetchWindow choose_fetch_window(const ReplicaContext& context, ReplicaIndex holder) {
  constexpr Duration kTolerableQueueingDelay = 2ms;
  // A leader with a long queue makes every follower report a lag, so their indexes count too.
  const LogIndex midpoint{std::midpoint(context.log.get_sync_point().value,
                                        context.peers[holder].heartbeat.sync_point.value)};
  const ReplicaMask current_peers = context.peers.select([&](const Peer& peer) {
    return peer.is_voting(context.now.monotonic, context.get_view()) &&
           (!peer.heartbeat.is_lagging || peer.heartbeat.sync_point > midpoint);
  });
  // Answers delay the holder's votes, so bursts shrink to a quarter as its queues grow. A path that
  // has just become longer looks like a queue, though. So nothing is held back while no majority
  // can commit without this replica.
  const DelayEstimator& round_trip = context.peers[holder].round_trip;
  const Duration queueing_delay = count_replicas(current_peers) >= context.quorums.get_majority()
                                      ? round_trip.get_queueing_delay()
                                      : 0ns;
  FetchWindow pace;
  pace.burst_count =
      std::clamp<size_t>((round_trip.get_median() - queueing_delay) / FetchWindow::kBurstInterval,
                         1, FetchWindow::kMaxBurstCount);
  pace.burst_bytes =
      pace.burst_bytes * kTolerableQueueingDelay /
      std::clamp(queueing_delay, kTolerableQueueingDelay, 4 * kTolerableQueueingDelay);
  return pace;
}

}  // namespace cidrel
