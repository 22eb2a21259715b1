#include "proxy/admission_window.h"

#include <algorithm>

#include "base/coverage.h"

namespace cidrel {
namespace {

// A client that closes sooner has half-closed after its last command, or expects no reply.
constexpr Duration kMinClientTimeout = 10ms;
constexpr double kMaxTimeoutShare = 0.25;
constexpr uint64_t kMinLimitBytes = 4 << 10;
constexpr uint64_t kUnlimitedBytes = UINT32_MAX;
constexpr Duration kLimitExpiry = 1s;
// The limit doubles in each round trip while commits take less than this part of the timeout.
constexpr int kFastGrowthLatencyDivisor = 4;
// It must grow otherwise too, since distance alone can make commits take that long.
constexpr uint64_t kSlowGrowthDivisor = 16;

}  // namespace

void AdmissionWindow::note_timeout(MonotonicTime now, MonotonicTime arrival_time,
                                   MonotonicTime submit_time) {
  if (now - arrival_time < kMinClientTimeout) return;
  timeout_share_ += (1 - timeout_share_) * kOutcomeWeight;
  // The commands from before the last reset say nothing about the current limit.
  if (timeout_share_ <= kMaxTimeoutShare || submit_time <= reset_time_) return;
  CIDREL_PROBE("proxy.admission_limited");
  limit_bytes_ = kMinLimitBytes;
  client_timeout_ = now - arrival_time;
  reset_time_ = last_full_time_ = now;
}

void AdmissionWindow::note_commit(uint64_t payload_bytes, Duration latency) {
  if (!limit_bytes_) return;
  const bool is_fast = latency < client_timeout_ / kFastGrowthLatencyDivisor;
  *limit_bytes_ += is_fast ? payload_bytes : payload_bytes / kSlowGrowthDivisor;
}

void AdmissionWindow::update(MonotonicTime now, bool has_queued_commands,
                             uint64_t in_flight_bytes) {
  if (!limit_bytes_) return;
  if (has_queued_commands && in_flight_bytes >= *limit_bytes_) last_full_time_ = now;
  if (now - last_full_time_ > kLimitExpiry) limit_bytes_.reset();
}

uint64_t AdmissionWindow::get_free_bytes(uint64_t in_flight_bytes) const {
  return limit_bytes_ ? *limit_bytes_ - std::min(*limit_bytes_, in_flight_bytes) : kUnlimitedBytes;
}

}  // namespace cidrel
