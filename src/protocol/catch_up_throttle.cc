#include "protocol/catch_up_throttle.h"

#include "protocol/execution_throttle.h"

namespace cidrel {
namespace {

// A lag above this fraction of `log_memory_bytes`, 16 MiB by default, needs a catch-up.
constexpr uint64_t kMaxLagDivisor = 8;
// The same once the replica's rate is known. It is ready with a lag of up to a second.
constexpr Duration kMaxLagDuration = 500ms;
constexpr Duration kSampleInterval = 500ms;
// A shorter lag than these 4 s causes no limit.
constexpr size_t kSampleCount = 9;
// A replica without progress in this many intervals has stalled.
constexpr size_t kStallIntervalCount = 2;
// A replica that needs longer for the maximum lag is too slow to wait for.
constexpr uint64_t kMaxLagSeconds = 4;
// At 3/4 of this rate, the largest batch delays the next one by a second.
constexpr uint64_t kMinBytesPerSecond = kMaxPayloadBytes * 4 / 3;
// A release that is late by up to this much advances the next ones.
constexpr Duration kMaxCredit = 5ms;

}  // namespace

uint64_t CatchUpThrottle::get_max_lag_bytes() const {
  return context_.options.log_memory_bytes / kMaxLagDivisor;
}

void CatchUpThrottle::add_sample(LagRecord& record, const Heartbeat& heartbeat) const {
  std::deque<Sample>& samples = record.samples;
  const bool has_stalled =
      samples.size() >= kStallIntervalCount &&
      samples[samples.size() - kStallIntervalCount].processed_bytes == heartbeat.processed_bytes;
  if (!std::exchange(record.has_lagged, false) || has_stalled) samples.clear();
  samples.push_back({context_.now.monotonic, heartbeat.processed_bytes});
  if (samples.size() > kSampleCount) samples.pop_front();

  record.bytes_per_second.reset();
  if (samples.size() < kSampleCount) return;
  const uint64_t rate = (samples.back().processed_bytes - samples.front().processed_bytes) /
                        ((samples.back().time - samples.front().time) / 1ms) * 1000;
  if (rate >= std::max(get_max_lag_bytes() / kMaxLagSeconds, kMinBytesPerSecond)) {
    record.bytes_per_second = rate;
  }
}

void CatchUpThrottle::update() {
  const MonotonicTime now = context_.now.monotonic;
  const bool is_sample_due = now >= next_sample_time_;
  if (is_sample_due) next_sample_time_ = now + kSampleInterval;
  uint32_t current_count = 1;
  std::optional<uint64_t> highest_rate;
  for_each_replica(context_.peers.get_all(), [&](ReplicaIndex replica) {
    const Peer& peer = context_.peers[replica];
    LagRecord& record = records_[replica];
    if (!peer.is_alive(now) || peer.heartbeat.boot_nonce != record.boot_nonce) {
      record = {.boot_nonce = peer.heartbeat.boot_nonce};
    }
    if (!peer.is_alive(now)) return;
    if (is_sample_due) add_sample(record, peer.heartbeat);
    // A replica that keeps up has the rate of the log. A bound in bytes could then take its latency
    // for a lag, and each limit would lead to a lower one.
    const Duration max_lag = kMaxLagDuration + 2 * peer.round_trip.get_low_quantile();
    const uint64_t max_lag_bytes = record.bytes_per_second
                                       ? *record.bytes_per_second / 1000 * (max_lag / 1ms)
                                       : get_max_lag_bytes();
    if (estimate_range_bytes(context_.log, peer.heartbeat.execution.final_index,
                             context_.log.get_commit_point()) > max_lag_bytes) {
      record.has_lagged = true;
      highest_rate = std::max(highest_rate, record.bytes_per_second);
    } else if (peer.is_participating()) {
      ++current_count;
    }
  });
  bytes_per_second_.reset();
  if (highest_rate && current_count < context_.quorums.get_fault_limit() + 2) {
    bytes_per_second_ = *highest_rate / 4 * 3;
  }
}

void CatchUpThrottle::note_release(uint64_t payload_bytes) {
  if (!bytes_per_second_) return;
  release_time_ = std::max(release_time_, context_.now.monotonic - kMaxCredit) +
                  static_cast<int64_t>(payload_bytes * 1'000'000'000 / *bytes_per_second_) * 1ns;
}

}  // namespace cidrel
