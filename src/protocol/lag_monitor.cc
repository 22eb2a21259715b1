#include "protocol/lag_monitor.h"

namespace cidrel {
namespace {

constexpr Duration kMaxLag = 1s;
// The echo is one round trip old, and so may be the entries, for each of two samples.
constexpr int kRoundTripsPerSample = 4;

}  // namespace

void LagMonitor::update(bool is_leading, LogIndex final_index) {
  if (context_.state != ReplicaState::kNormal) return sample_.reset();
  // A leader's replies wait for its execution, but not for its own flushes.
  if (!sample_ && is_leading) {
    sample_ = {context_.now.monotonic, context_.log.get_commit_point(), WalSequence{}};
  }
  const Peer& leader = context_.peers[context_.get_leader()];
  if (!sample_ && leader.has_answered && leader.heartbeat.echo && leader.heartbeat.is_leading &&
      leader.heartbeat.view == context_.get_view()) {
    sample_ = {leader.heartbeat.echo->sent, leader.heartbeat.stored_index, std::nullopt};
  }
  if (!sample_ || context_.log.get_commit_point() < sample_->commit_point) return;
  if (!sample_->barrier) sample_->barrier = context_.wal.get_last_sequence();
  if (context_.wal.get_durable_sequence() < sample_->barrier ||
      final_index < sample_->commit_point) {
    return;
  }
  current_time_ = std::max(current_time_, std::optional(sample_->time));
  sample_.reset();
}

bool LagMonitor::is_current() const {
  const Duration round_trip = context_.peers[context_.get_leader()].round_trip.get_low_quantile();
  // All of a round trip may be the delay of the leader's messages.
  return current_time_ && round_trip < kMaxLag &&
         context_.now.monotonic - *current_time_ <
             kMaxLag + std::min(kRoundTripsPerSample * round_trip, kMaxLag);
}

uint64_t LagMonitor::count_lag_commands() const {
  const Position own_position = context_.execution.get_commit_position();
  Position newest_position = own_position;
  for_each_replica(context_.peers.get_all(), [&](ReplicaIndex replica) {
    const Heartbeat& heartbeat = context_.peers[replica].heartbeat;
    if (get_epoch(heartbeat.commit_view) == get_epoch(context_.get_view())) {
      newest_position = std::max(newest_position, heartbeat.commit_position);
    }
  });
  return newest_position - own_position;
}

}  // namespace cidrel
