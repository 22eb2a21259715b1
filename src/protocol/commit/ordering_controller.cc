#include "protocol/commit/ordering_controller.h"

#include <algorithm>
#include <cmath>

#include "base/coverage.h"
#include "protocol/types/batch_group.h"

namespace cidrel {
namespace {

constexpr double kMinMarginMicroseconds = 5;
constexpr double kMaxMarginMicroseconds = kMaxMargin / 1us;
constexpr double kTolerableMissShare = 0.005;
// A relay's groups are few, so a miss spoils the hashes of few others.
constexpr double kTolerableGroupMissShare = 0.05;
constexpr double kMarginGainPerMiss = 0.03;

constexpr Duration kLoadPeriod = 10ms;
constexpr uint64_t kBytesPerDatagram = 1300;
// A stall must not pass for a low load.
constexpr Duration kLowLoadDelay = 500ms;

// A batch that waits and then commits on the slow path is slower than one without a deadline.
constexpr uint64_t kFastShareSampleCount = 512;
constexpr uint64_t kMaxSlowPercent = 75;
constexpr Duration kDeadlinePause = 5s;

}  // namespace

OrderingController::OrderingController(const ProtocolOptions& options, MonotonicTime now,
                                       const SubmitPolicy& previous_policy,
                                       uint8_t designated_quorum)
    : options_(options),
      policy_{.designated_quorum = designated_quorum},
      margin_us_(previous_policy.margin_us),
      period_start_(now),
      high_load_end_time_(previous_policy.uses_forwarding || previous_policy.uses_zone_relays
                              ? now + kLowLoadDelay
                              : now),
      deadline_pause_end_time_(now) {}

void OrderingController::record_batch(const Submit& submit) {
  for_each_batch(submit.payload, [this](ByteView) { ++datagram_count_; });
  datagram_count_ += submit.payload.size() / kBytesPerDatagram;
  if (!submit.deadline) return;
  tolerable_miss_count_ +=
      is_batch_group(submit.payload) ? kTolerableGroupMissShare : kTolerableMissShare;
  ++deadline_batch_count_;
  slow_commit_count_ += submit.follows_slow_commit;
}

void OrderingController::update(MonotonicTime now, bool has_fast_quorum,
                                Duration awaited_flush_time) {
  update_margin(awaited_flush_time);
  if (const Duration elapsed = now - period_start_; elapsed >= kLoadPeriod) {
    const uint64_t rate = std::exchange(datagram_count_, 0) * 1'000'000 / (elapsed / 1us);
    if (rate >= options_.forwarding_datagram_rate) high_load_end_time_ = now + kLowLoadDelay;
    period_start_ = now;
  }
  if (deadline_batch_count_ >= kFastShareSampleCount) {
    if (slow_commit_count_ * 100 > deadline_batch_count_ * kMaxSlowPercent) {
      CIDREL_PROBE("protocol.deadlines_mostly_missed");
      deadline_pause_end_time_ = now + kDeadlinePause;
    }
    deadline_batch_count_ = slow_commit_count_ = 0;
  }
  const bool is_load_high = now < high_load_end_time_;
  policy_.uses_deadlines = options_.ordering == Ordering::kAuto
                               ? has_fast_quorum && !is_load_high && now >= deadline_pause_end_time_
                               : options_.ordering == Ordering::kDeadline;
  policy_.uses_forwarding = is_load_high && !policy_.uses_deadlines;
  policy_.uses_zone_relays = is_load_high && policy_.uses_deadlines;
}

// The margin is stable when the tolerable share of the batches miss.
void OrderingController::update_margin(Duration awaited_flush_time) {
  const double excess_count =
      static_cast<double>(std::exchange(miss_count_, 0)) - std::exchange(tolerable_miss_count_, 0);
  margin_us_ =
      std::clamp(margin_us_ * std::exp(std::clamp(kMarginGainPerMiss * excess_count, -0.1, 0.1)),
                 kMinMarginMicroseconds, kMaxMarginMicroseconds);
  // The flush begins at the batch's arrival, so a margin that ends before it costs nothing.
  const Duration free_margin = std::min(awaited_flush_time / 2, kMaxMargin);
  policy_.margin_us =
      std::max(static_cast<uint32_t>(margin_us_), static_cast<uint32_t>(free_margin / 1us));
}

}  // namespace cidrel
