#include "protocol/commit/zone_multicaster.h"

#include "base/coverage.h"
#include "protocol/types/link_quality.h"

namespace cidrel {
namespace {

// A replica that has not confirmed a multicast within this time is excluded: it gets
// its own copies, and supplies no neighbor.
constexpr Duration kDeliveryTimeout = 3ms;
constexpr Duration kCopyExclusion = 50ms;

}  // namespace

void ZoneMulticaster::update_neighbors(ReplicaMask destinations) {
  const MonotonicTime now = context_.now.monotonic;
  next_update_time_ = now + kDeliveryTimeout;
  ReplicaMask eligible = 0;
  for_each_replica(context_.peers.get_all(), [&](ReplicaIndex replica) {
    if (contains_replica(sample_destinations_, replica) &&
        delivered_send_times_[replica] < sample_time_)
      exclusion_end_times_[replica] = now + kCopyExclusion;
    if (now >= exclusion_end_times_[replica]) eligible |= get_mask(replica);
  });
  sample_time_ = now;
  sample_destinations_ = destinations;
  neighbors_ = {};
  for_each_replica(eligible, [&](ReplicaIndex first) {
    const Peer& peer = context_.peers[first];
    // Every commit waits for the leader, so it always gets the first copy.
    const ReplicaMask others = eligible & peer.heartbeat.reachable_replicas & ~get_mask(first) &
                               ~get_mask(context_.get_leader());
    for_each_replica(others, [&](ReplicaIndex second) {
      if (is_much_nearer(peer.heartbeat.round_trips_us[second] * 1us,
                         std::min(peer.round_trip.get_low_quantile(),
                                  context_.peers[second].round_trip.get_low_quantile()))) {
        neighbors_[first] |= get_mask(second);
      }
    });
  });
}

void ZoneMulticaster::multicast(ReplicaMask destinations, ByteView message) {
  if (!context_.options.copy_within_zones) return sender_.multicast(destinations, message);
  if (context_.now.monotonic >= next_update_time_) update_neighbors(destinations);
  // Proxies take a zone's lowest index as their relay, so the highest has the most spare time.
  for (ReplicaIndex first = context_.quorums.get_replica_count(); first-- > 0;) {
    const ReplicaMask neighbors = neighbors_[first] & destinations;
    if (neighbors == 0 || !contains_replica(destinations, first)) continue;
    CIDREL_PROBE("protocol.group_copied_within_zone");
    const ZoneCopy copy{static_cast<uint8_t>(context_.self), static_cast<uint8_t>(neighbors),
                        message};
    sender_.send(PeerId{first}, encode_message(copy, context_.get_log_id(), buffer_));
    destinations &= ~(neighbors | get_mask(first));
  }
  sender_.multicast(destinations, message);
}

}  // namespace cidrel
