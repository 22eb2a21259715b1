#include "protocol/slow_leader_detector.h"

#include <algorithm>
#include <vector>

namespace cidrel {
namespace {

// A smaller gain is not worth the pause of a view change.
constexpr Duration kMinRoundTripGain = 1ms;
// A pause of this replica is one observation, however long it was.
constexpr Duration kMaxCreditStep = 20ms;
// A successor may trail the best follower by this much, which it can fetch in a view change.
constexpr uint64_t kMaxLagBytes = 4 << 20;
// Each handover doubles this replica's timeout, in case the choice was wrong.
constexpr int kMaxTimeoutDoublings = 6;

bool is_much_faster(const MachineDelays& follower, const MachineDelays& leader) {
  return follower.flush_time * 3 / 2 < leader.flush_time && follower.majority_round_trip > 0ns &&
         follower.majority_round_trip * 4 / 3 + kMinRoundTripGain < leader.majority_round_trip;
}

}  // namespace

MachineDelays SlowLeaderDetector::get_own_delays() const {
  std::vector<Duration> round_trips{0ns};
  for_each_replica(context_.peers.get_all(), [&](ReplicaIndex replica) {
    const Peer& peer = context_.peers[replica];
    if (peer.is_alive(context_.now.monotonic)) round_trips.push_back(peer.round_trip.get_median());
  });
  std::ranges::sort(round_trips);
  const size_t rank = context_.quorums.get_fault_limit();
  return {rank < round_trips.size() ? round_trips[rank] : 0ns, context_.wal.get_flush_time()};
}

std::optional<ReplicaIndex> SlowLeaderDetector::choose_successor(bool is_leading_under_load) {
  const MonotonicTime now = context_.now.monotonic;
  const Duration step = std::min(now - std::exchange(last_update_time_, now), kMaxCreditStep);
  if (!is_leading_under_load || context_.options.slow_leader_timeout == 0ns) {
    credits_ = {};
    return std::nullopt;
  }
  // Heartbeat::is_lagging would not do: a leader with a long queue makes every follower lag.
  const ReplicaLog& log = context_.log;
  PerReplica<uint64_t> lag_bytes;
  lag_bytes.fill(UINT64_MAX);
  for_each_replica(context_.peers.get_all(), [&](ReplicaIndex replica) {
    const Peer& peer = context_.peers[replica];
    const Heartbeat& heartbeat = peer.heartbeat;
    if (peer.is_alive(now) && heartbeat.state == ReplicaState::kNormal &&
        heartbeat.view == context_.get_view() && heartbeat.can_lead &&
        heartbeat.sync_point >= log.get_base_index()) {
      lag_bytes[replica] =
          log.count_bytes_after(std::min(heartbeat.sync_point, log.get_sync_point()));
    }
  });
  const uint64_t least_lag_bytes = std::ranges::min(lag_bytes);

  const MachineDelays own_delays = get_own_delays();
  for_each_replica(context_.peers.get_all(), [&](ReplicaIndex replica) {
    const bool is_better = lag_bytes[replica] != UINT64_MAX &&
                           lag_bytes[replica] - least_lag_bytes <= kMaxLagBytes &&
                           is_much_faster(context_.peers[replica].heartbeat.delays, own_delays);
    credits_[replica] = std::max(credits_[replica] + (is_better ? step : -step), 0ns);
  });
  const auto best = std::ranges::max_element(credits_);
  if (*best < context_.options.slow_leader_timeout * (1 << handover_count_)) return std::nullopt;
  handover_count_ = std::min(handover_count_ + 1, kMaxTimeoutDoublings);
  const auto successor = static_cast<ReplicaIndex>(best - credits_.begin());
  credits_ = {};
  return successor;
}

}  // namespace cidrel
