#include "protocol/execution_throttle.h"

namespace cidrel {
namespace {

// By how much the most advanced follower may trail the leader, besides two round trips.
constexpr Duration kMaxExecutionLag = 250ms;
// 2 MB/s, which is far below the rate at which a follower executes.
constexpr Duration kThrottledTimePerByte = 500ns;

}  // namespace

void ExecutionThrottle::update(LogIndex final_index) {
  const MonotonicTime now = context_.now.monotonic;
  if (final_index > (samples_.empty() ? due_index_ : samples_.back().final_index)) {
    samples_.push_back({now, final_index});
  }
  const Duration round_trip =
      context_.peers.get_nearest_round_trip(now, context_.quorums.get_fault_limit());
  while (!samples_.empty() && now - samples_.front().time > kMaxExecutionLag + 2 * round_trip) {
    due_index_ = samples_.front().final_index;
    samples_.pop_front();
  }
  const ReplicaMask followers = context_.peers.select(
      [&](const Peer& peer) { return peer.is_alive(now) && peer.is_participating(); });
  const ReplicaMask current_followers = context_.peers.select(
      [&](const Peer& peer) { return peer.heartbeat.execution.final_index >= due_index_; });
  // Fewer than a majority of followers cannot replace the leader, whatever they have executed.
  is_active_ = count_replicas(followers) >= context_.quorums.get_majority() &&
               (followers & current_followers) == 0;
}

void ExecutionThrottle::note_release(uint64_t payload_bytes) {
  if (!is_active_) return;
  release_time_ =
      context_.now.monotonic + static_cast<int64_t>(payload_bytes) * kThrottledTimePerByte;
}

}  // namespace cidrel
