#include "protocol/tracker/lag_monitor.h"

namespace cidrel {
namespace {

constexpr Duration kMaxLag = 1s;
// The echo is one round trip old, and so may be the entries, for each of two samples.
constexpr int kRoundTripsPerSample = 4;
constexpr Duration kMaxRoundTripAllowance = 1s;
// A sample does not wait for its predecessor, or the measured lag would reach twice the real one.
constexpr Duration kSampleInterval = 20ms;

}  // namespace

void LagMonitor::add_sample(const Sample& sample) {
  if (samples_.empty() || sample.time >= samples_.back().time + kSampleInterval) {
    samples_.push_back(sample);
  }
}

void LagMonitor::update(bool is_leading, LogIndex final_index) {
  if (context_.state != ReplicaState::kNormal) return samples_.clear();
  const Peer& leader = context_.peers[context_.get_leader()];
  if (is_leading) {
    // A leader's replies wait for its execution, but not for its own flushes.
    add_sample({context_.now.monotonic, context_.log.get_commit_point(), WalSequence{}});
  } else if (leader.has_answered && leader.heartbeat.echo && leader.heartbeat.is_leading &&
             leader.heartbeat.view == context_.get_view()) {
    add_sample({leader.heartbeat.echo->sent, leader.heartbeat.stored_index, std::nullopt});
  }
  for (Sample& sample : samples_) {
    if (!sample.barrier && context_.log.get_commit_point() >= sample.commit_point) {
      sample.barrier = context_.wal.get_last_sequence();
    }
  }
  for (; !samples_.empty(); samples_.pop_front()) {
    const Sample& sample = samples_.front();
    if (sample.barrier && context_.wal.get_durable_sequence() >= sample.barrier &&
        final_index >= sample.commit_point) {
      current_time_ = std::max(current_time_, std::optional(sample.time));
    } else if (context_.now.monotonic - sample.time < kMaxLag + kMaxRoundTripAllowance) {
      break;
    }
  }
}

bool LagMonitor::is_current() const {
  const Duration round_trip = context_.peers[context_.get_leader()].round_trip.get_low_quantile();
  // All of a round trip may be the delay of the leader's messages.
  return current_time_ && round_trip < kMaxLag &&
         context_.now.monotonic - *current_time_ <
             kMaxLag + std::min(kRoundTripsPerSample * round_trip, kMaxRoundTripAllowance);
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
