#include "protocol/tracker/catch_up_throttle.h"

#include "base/logging.h"
#include "protocol/tracker/execution_throttle.h"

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
// At 3/4 of the replica's rate, a second of lag ends in 4 s. An attempt may take twice as long.
constexpr int kAttemptDurationFactor = 8;
constexpr Duration kMinAttemptDuration = 4s;
// A replica with a shorter lag may be waiting for entries, so its rate may be that of the log.
constexpr Duration kMaxLatency = 2s;
constexpr Duration kFirstBackoff = 30s;
constexpr Duration kMaxBackoff = 16min;
// The limit is intermittent while the lag is near its bound.
constexpr Duration kEndEventDelay = 2s;

}  // namespace

uint64_t CatchUpThrottle::get_max_lag_bytes() const {
  return context_.options.log_memory_bytes / kMaxLagDivisor;
}

uint64_t CatchUpThrottle::estimate_lag_bytes(ReplicaIndex replica) const {
  return estimate_range_bytes(context_.log, context_.peers[replica].heartbeat.execution.final_index,
                              context_.log.get_commit_point());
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
  ReplicaIndex fastest_replica = 0;
  for_each_replica(context_.peers.get_all(), [&](ReplicaIndex replica) {
    const Peer& peer = context_.peers[replica];
    LagRecord& record = records_[replica];
    AttemptHistory& history = histories_[replica];
    if (peer.heartbeat.boot_nonce != record.boot_nonce) history = {};
    if (!peer.is_alive(now) || peer.heartbeat.boot_nonce != record.boot_nonce) {
      record = {.boot_nonce = peer.heartbeat.boot_nonce};
    }
    if (!peer.is_alive(now)) return;
    if (is_sample_due && !record.samples.empty() && !record.has_lagged) history.attempt.reset();
    if (is_sample_due) add_sample(record, peer.heartbeat);
    // A replica that keeps up has the rate of the log. A bound in bytes could then take its latency
    // for a lag, and each limit would lead to a lower one.
    const Duration max_lag = kMaxLagDuration + 2 * peer.round_trip.get_low_quantile();
    const uint64_t max_lag_bytes = record.bytes_per_second
                                       ? *record.bytes_per_second / 1000 * (max_lag / 1ms)
                                       : get_max_lag_bytes();
    if (estimate_lag_bytes(replica) <= max_lag_bytes) {
      if (peer.is_participating()) ++current_count;
      // The limit has helped, and a replica that stays slow goes on needing it.
      if (history.attempt) {
        history.attempt->remaining_duration =
            std::max(history.attempt->remaining_duration, kMinAttemptDuration);
      }
      return;
    }
    record.has_lagged = true;
    if (now >= history.backoff_end_time && record.bytes_per_second > highest_rate) {
      highest_rate = record.bytes_per_second;
      fastest_replica = replica;
    }
  });
  const bool was_limited = std::exchange(bytes_per_second_, std::nullopt).has_value();
  if (highest_rate && current_count < context_.quorums.get_fault_limit() + 2) {
    limit_rate_for(fastest_replica, was_limited ? now - *last_limit_time_ : 0ns);
  }
  if (last_limit_time_ && now - *last_limit_time_ > kEndEventDelay) {
    log_event(LogLevel::kInfo, "catch_up_limit_ended", "the log's growth is no longer limited");
    last_limit_time_.reset();
  }
}

void CatchUpThrottle::limit_rate_for(ReplicaIndex replica, Duration elapsed_duration) {
  const MonotonicTime now = context_.now.monotonic;
  const uint64_t rate = *records_[replica].bytes_per_second;
  const Duration lag = static_cast<int64_t>(estimate_lag_bytes(replica) / (rate / 1000)) * 1ms;
  AttemptHistory& history = histories_[replica];
  if (!history.attempt) {
    // A lag that returns this late belongs to another incident.
    if (now > history.backoff_end_time + history.backoff) history.backoff = 0ns;
    history.attempt = {
        rate, std::max(kMinAttemptDuration, kAttemptDurationFactor * (lag - kMaxLagDuration))};
  }
  history.attempt->remaining_duration -= elapsed_duration;
  if (history.attempt->remaining_duration < 0ns ||
      (lag < kMaxLatency && rate < history.attempt->initial_bytes_per_second / 2)) {
    history.backoff = std::clamp(2 * history.backoff, kFirstBackoff, kMaxBackoff);
    log_event(LogLevel::kWarning, "catch_up_limit_abandoned",
              "replica {} still lags by {} ms, and causes no limit for the next {} s", replica,
              lag / 1ms, history.backoff / 1s);
    history.attempt.reset();
    history.backoff_end_time = now + history.backoff;
    return;
  }
  bytes_per_second_ = rate / 4 * 3;
  if (!std::exchange(last_limit_time_, now)) {
    log_event(LogLevel::kWarning, "catch_up_limit_started",
              "limiting the log's growth to {} bytes/s, because replica {} lags by {} ms and no "
              "replica is spare",
              *bytes_per_second_, replica, lag / 1ms);
  }
}

void CatchUpThrottle::record_release(uint64_t payload_bytes) {
  if (!bytes_per_second_) return;
  release_time_ = std::max(release_time_, context_.now.monotonic - kMaxCredit) +
                  static_cast<int64_t>(payload_bytes * 1'000'000'000 / *bytes_per_second_) * 1ns;
}

}  // namespace cidrel
