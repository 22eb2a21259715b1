#include "protocol/commit/active_quorum.h"

#include <algorithm>
#include <span>

#include "base/coverage.h"

namespace cidrel {
namespace {

constexpr Duration kUpdateInterval = 100us;
constexpr Duration kResponderTimeout = 100ms;
// Flush times vary severalfold. If that replaced members, every follower would stay active.
constexpr int kLatencyAverageSampleCount = 64;
constexpr int kStallLatencyFactor = 4;
// A stall of any length raises the average by at most 160 us.
constexpr Duration kMaxLatencyExcess = 10ms;
constexpr Duration kUnknownRoundTrip = 10s;
// A passive follower that acknowledges this much later than its supplier may not hear it.
constexpr Duration kMaxSupplyDelay = 3ms;
constexpr Duration kRoundTripTolerance = 100us;

}  // namespace

void ActiveQuorum::record_responder(ReplicaIndex replica) {
  responder_times_[replica] = context_.now.monotonic;
  if (majorities_[replica] == 0) next_update_time_ = {};
}

void ActiveQuorum::record_sync(ReplicaIndex replica, LogIndex index) {
  auto& sync = latencies_[replica].unacknowledged_sync;
  if (!sync) sync = {index, context_.now.monotonic};
}

void ActiveQuorum::record_acknowledgement(ReplicaIndex replica, LogIndex index) {
  auto& [average, sample_count, sync] = latencies_[replica];
  if (!sync || index < sync->first) return;
  const Duration latency = context_.now.monotonic - std::exchange(sync, std::nullopt)->second;
  sample_count = std::min(sample_count + 1, kLatencyAverageSampleCount);
  average += std::min(latency - average, kMaxLatencyExcess) / sample_count;
}

// A stall shows before it ends.
Duration ActiveQuorum::get_ack_latency(ReplicaIndex replica) const {
  const auto& [average, sample_count, sync] = latencies_[replica];
  return sync ? std::max(average, (context_.now.monotonic - sync->second) / kStallLatencyFactor)
              : average;
}

Duration ActiveQuorum::get_round_trip(ReplicaIndex first, ReplicaIndex second) const {
  if (first == second) return 0ns;
  if (second == context_.self) std::swap(first, second);
  if (first == context_.self) return context_.peers[second].round_trip.get_low_quantile();
  const Heartbeat& heartbeat = context_.peers[second].heartbeat;
  return contains_replica(heartbeat.reachable_replicas, first)
             ? Duration(heartbeat.round_trips_us[first] * 1us)
             : kUnknownRoundTrip;
}

void ActiveQuorum::update() {
  const MonotonicTime now = context_.now.monotonic;
  if (now < next_update_time_) return;
  next_update_time_ = now + kUpdateInterval;

  ReplicaMask responders = get_mask(context_.self);
  for_each_replica(context_.peers.get_all(), [&](ReplicaIndex replica) {
    if (responder_times_[replica] > now - kResponderTimeout) {
      responders |= get_mask(replica);
      choose_majority(replica);
    } else {
      majorities_[replica] = 0;
    }
  });
  choose_majority(context_.self);

  const ReplicaMask previous_members = std::exchange(members_, 0);
  ack_destinations_.fill(static_cast<uint8_t>(get_mask(context_.self)));
  for_each_replica(responders, [&](ReplicaIndex responder) {
    members_ |= majorities_[responder];
    for_each_replica(majorities_[responder], [&](ReplicaIndex member) {
      ack_destinations_[member] |= get_mask(responder);
    });
  });
  for_each_replica(context_.peers.get_all() & ~members_,
                   [&](ReplicaIndex follower) { ack_destinations_[follower] |= responders; });
  if ((previous_members & ~members_) != 0) CIDREL_PROBE("protocol.active_replica_replaced");
}

void ActiveQuorum::choose_majority(ReplicaIndex responder) {
  const ReplicaMask previous_majority = std::exchange(majorities_[responder], 0);
  ReplicaMask busy_replicas = get_mask(responder);
  for (const ReplicaMask majority : majorities_) busy_replicas |= majority;

  PerReplica<std::pair<Duration, ReplicaIndex>> ranking;
  ranking.fill({Duration::max(), 0});
  for_each_replica(context_.quorums.get_all_replicas(), [&](ReplicaIndex replica) {
    const Duration delay =
        std::max(get_ack_latency(replica) - get_round_trip(replica, context_.self) / 2, 0ns) +
        get_round_trip(replica, responder) / 2;
    // The discounts keep the choice stable, and the number of active replicas small.
    const int percent = contains_replica(busy_replicas, replica)       ? 75
                        : contains_replica(previous_majority, replica) ? 85
                                                                       : 100;
    ranking[replica] = {delay * percent / 100, replica};
  });
  std::ranges::sort(ranking);
  Duration latency{};
  for (const auto& [delay, replica] : std::span(ranking).first(context_.quorums.get_majority())) {
    majorities_[responder] |= get_mask(replica);
    latency = std::max(latency, latencies_[replica].average);
  }
  if (responder == context_.self) commit_latency_ = latency;
}

std::optional<ReplicaIndex> ActiveQuorum::find_supplier(ReplicaIndex passive_follower,
                                                        ReplicaMask candidates) const {
  std::optional<ReplicaIndex> supplier;
  Duration shortest = get_round_trip(context_.self, passive_follower) + kRoundTripTolerance;
  for_each_replica(candidates, [&](ReplicaIndex replica) {
    const Duration round_trip = get_round_trip(replica, passive_follower);
    if (round_trip < shortest &&
        std::max(get_ack_latency(passive_follower), get_ack_latency(replica)) <
            commit_latency_ + kMaxSupplyDelay) {
      shortest = round_trip;
      supplier = replica;
    }
  });
  return supplier;
}

}  // namespace cidrel
