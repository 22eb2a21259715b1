#include "protocol/tracker/lag_tracker.h"

namespace cidrel {
namespace {

constexpr Duration kMaxLag = 1s;
// The echo is one round trip old, and so may be the entries, for each of two samples.
constexpr int kRoundTripsPerSample = 4;
constexpr Duration kMaxRoundTripAllowance = 1s;
// A sample does not wait for its predecessor, or the measured lag would reach twice the real one.
constexpr Duration kSampleInterval = 20ms;
// 2 MB/s, which is far below the rate at which a follower executes.
constexpr Duration kThrottledTimePerByte = 500ns;
// A catch-up yields long before the leader is throttled. It still runs for a tenth of each period,
// since the majority may be overloaded by itself.
constexpr Duration kMaxMajorityBacklog = kMaxTakeoverBacklog / 4;
constexpr Duration kYieldPeriod = 1s;
// For a log without any entry in memory.
constexpr uint64_t kAssumedEntryBytes = 4 << 10;

// At the rates of a busy machine.
Duration estimate_backlog(uint64_t byte_count, uint64_t write_count) {
  return std::max<Duration>(static_cast<int64_t>(byte_count) * 12ns,
                            static_cast<int64_t>(write_count) * 2us);
}

}  // namespace

uint64_t estimate_range_bytes(const ReplicaLog& log, LogIndex previous_index, LogIndex last_index) {
  if (previous_index >= last_index) return 0;
  const LogIndex base_index = log.get_base_index();
  const auto count_memory_bytes = [&](LogIndex previous, LogIndex last) {
    return log.count_bytes_after(std::max(previous, base_index)) -
           log.count_bytes_after(std::max(last, base_index));
  };
  const uint64_t memory_bytes = count_memory_bytes(previous_index, last_index);
  if (previous_index >= base_index) return memory_bytes;
  const uint64_t entry_count = log.get_sync_point() - base_index;
  const uint64_t mean_bytes =
      entry_count == 0 ? kAssumedEntryBytes
                       : count_memory_bytes(base_index, log.get_sync_point()) / entry_count;
  return memory_bytes + (std::min(last_index, base_index) - previous_index) * mean_bytes;
}

Duration estimate_extra_backlog(Position position, const ExecutionProgress& execution,
                                Position other_position, const ExecutionProgress& other) {
  const bool has_more_bytes = other.final_index > execution.final_index &&
                              execution.unexecuted_bytes > other.unexecuted_bytes;
  return estimate_backlog(has_more_bytes ? execution.unexecuted_bytes - other.unexecuted_bytes : 0,
                          std::max(other_position, position) - position);
}

bool should_yield_to_majority(const ReplicaContext& context) {
  const MonotonicTime now = context.now.monotonic;
  if (context.state != ReplicaState::kNormal || context.get_leader() == context.self ||
      context.gap_suffix.get_anchor() ||
      now.time_since_epoch() % kYieldPeriod < kYieldPeriod / 10) {
    return false;
  }
  const ReplicaMask current_peers = context.peers.select([&](const Peer& peer) {
    return peer.is_voting(now, context.get_view()) && !peer.heartbeat.is_lagging;
  });
  const ReplicaMask backlogged_peers = context.peers.select([](const Peer& peer) {
    return estimate_backlog(peer.heartbeat.execution.unexecuted_bytes, 0) > kMaxMajorityBacklog;
  });
  const ReplicaMask leader = get_mask(context.get_leader()) & current_peers;
  return leader != 0 && count_replicas(current_peers) >= context.quorums.get_majority() &&
         ((leader & backlogged_peers) != 0 || (current_peers & ~leader & ~backlogged_peers) == 0);
}

void LagTracker::add_sample(const Sample& sample) {
  if (samples_.empty() || sample.time >= samples_.back().time + kSampleInterval) {
    samples_.push_back(sample);
  }
}

void LagTracker::update(bool is_leading, LogIndex final_index) {
  update_own_lag(is_leading, final_index);
  update_successor_index(is_leading);
  const MonotonicTime previous_time = std::exchange(last_update_time_, context_.now.monotonic);
  if (lacks_successor()) throttled_duration_ += last_update_time_ - previous_time;
}

void LagTracker::update_own_lag(bool is_leading, LogIndex final_index) {
  if (context_.state != ReplicaState::kNormal) return samples_.clear();
  const Peer& leader = context_.peers[context_.get_leader()];
  if (is_leading) {
    // A leader's replies wait for its execution, but not for its own flushes.
    add_sample({context_.now.monotonic, context_.log.get_commit_point(), WalSequence{}});
  } else if (leader.has_answered && leader.heartbeat.echo && leader.heartbeat.is_leading &&
             leader.heartbeat.view == context_.get_view()) {
    // The stored index alone trails the commit point by an index interval and a flush.
    const Heartbeat& heartbeat = leader.heartbeat;
    add_sample({heartbeat.echo->sent,
                std::max(heartbeat.stored_index, heartbeat.execution.final_index), std::nullopt});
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

bool LagTracker::is_current() const {
  const Duration round_trip = context_.peers[context_.get_leader()].round_trip.get_low_quantile();
  // All of a round trip may be the delay of the leader's messages.
  return current_time_ && round_trip < kMaxLag &&
         context_.now.monotonic - *current_time_ <
             kMaxLag + std::min(kRoundTripsPerSample * round_trip, kMaxRoundTripAllowance);
}

uint64_t LagTracker::count_lag_commands() const {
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

Duration LagTracker::estimate_own_backlog() const {
  return estimate_backlog(0, count_lag_commands());
}

void LagTracker::update_successor_index(bool is_leading) {
  const ReplicaMask followers = context_.peers.select([&](const Peer& peer) {
    return peer.is_alive(context_.now.monotonic) && peer.is_participating();
  });
  successor_index_.reset();
  if (!is_leading || count_replicas(followers) < context_.quorums.get_majority()) return;
  for_each_replica(followers, [&](ReplicaIndex replica) {
    successor_index_ = std::max(successor_index_.value_or(LogIndex{}),
                                context_.peers[replica].heartbeat.execution.final_index);
  });
}

bool LagTracker::lacks_successor() const {
  if (!successor_index_) return false;
  const ReplicaLog& log = context_.log;
  // No follower can execute an uncommitted entry. Those get an allowance of the same size, or their
  // own limit if the operator has raised it.
  const uint64_t uncommitted_bytes = context_.options.max_uncommitted_bytes;
  const uint64_t extra_bytes =
      uncommitted_bytes > ProtocolOptions().max_uncommitted_bytes ? uncommitted_bytes : 0;
  return estimate_backlog(estimate_range_bytes(log, *successor_index_, log.get_sync_point()), 0) >
         2 * kMaxTakeoverBacklog + estimate_backlog(extra_bytes, 0);
}

MonotonicTime LagTracker::get_release_time() const {
  return lacks_successor() ? throttled_release_time_ : MonotonicTime{};
}

void LagTracker::record_release(uint64_t payload_bytes) {
  throttled_release_time_ =
      context_.now.monotonic + static_cast<int64_t>(payload_bytes) * kThrottledTimePerByte;
}

}  // namespace cidrel
