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

// Whether to repeat a request to `holder` that has timed out. Its answer may still be in the queue
// of a slow link, which copies would keep full. The echo of a later heartbeat shows that it is not.
// `repeat_count` counts the earlier repeats of this request.
inline bool may_repeat_request(const Peer& holder, MonotonicTime now, MonotonicTime request_time,
                               uint32_t repeat_count) {
  // On a shorter path, the wait for heartbeats would dominate the repair of a random loss.
  constexpr Duration kMaxShortRoundTrip = 20ms;
  constexpr uint32_t kMaxRepeatsWithoutEcho = 2;
  constexpr Duration kMinEchoTimeout = 1s;
  const Duration round_trip = holder.round_trip.get_high_quantile();
  return holder.has_answered_since(request_time) ||
         (repeat_count < kMaxRepeatsWithoutEcho && round_trip < kMaxShortRoundTrip) ||
         now - request_time > kMinEchoTimeout + 2 * round_trip;
}

}  // namespace cidrel
