#include "protocol/tracker/execution_throttle.h"

namespace cidrel {
namespace {

// A replica executes this much log in about 200 ms.
constexpr uint64_t kWindowBytes = 16 << 20;
// 2 MB/s, which is far below the rate at which a follower executes.
constexpr Duration kThrottledTimePerByte = 500ns;
// For a log without any entry in memory.
constexpr uint64_t kAssumedEntryBytes = 4 << 10;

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

void ExecutionThrottle::update() {
  const ReplicaMask followers = context_.peers.select([&](const Peer& peer) {
    return peer.is_alive(context_.now.monotonic) && peer.is_participating();
  });
  follower_index_.reset();
  if (count_replicas(followers) < context_.quorums.get_majority()) return;
  for_each_replica(followers, [&](ReplicaIndex replica) {
    follower_index_ = std::max(follower_index_.value_or(LogIndex{}),
                               context_.peers[replica].heartbeat.execution.final_index);
  });
}

MonotonicTime ExecutionThrottle::get_release_time() const {
  const ReplicaLog& log = context_.log;
  // No follower can execute an uncommitted entry, so the window covers a raised limit on those.
  const uint64_t uncommitted_bytes = context_.options.max_uncommitted_bytes;
  const uint64_t window_bytes =
      kWindowBytes +
      (uncommitted_bytes > ProtocolOptions().max_uncommitted_bytes ? uncommitted_bytes : 0);
  const bool is_window_full =
      follower_index_ &&
      estimate_range_bytes(log, *follower_index_, log.get_sync_point()) > window_bytes;
  return is_window_full ? throttled_release_time_ : MonotonicTime{};
}

void ExecutionThrottle::record_release(uint64_t payload_bytes) {
  throttled_release_time_ =
      context_.now.monotonic + static_cast<int64_t>(payload_bytes) * kThrottledTimePerByte;
}

}  // namespace cidrel
