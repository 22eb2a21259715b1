#include "protocol/ordering_controller.h"

#include <algorithm>
#include <cmath>

#include "base/metrics.h"

namespace cidrel {
namespace {

constexpr Duration kControlPeriod = 10ms;

constexpr double kMinMarginMicroseconds = 5;
constexpr double kMaxMarginMicroseconds = kMaxMargin / 1us;
constexpr double kTolerableMissShare = 0.005;
constexpr double kMarginGainPerMiss = 0.03;

// A forwarded batch costs each node fewer packets.
constexpr double kForwardingRateFactor = 2.25;
constexpr double kMaxSpacingMicroseconds = 10000;
// Below this rate most packets are full or the network is idle, so spacing would only add latency.
constexpr double kMinSpacedBatchRate = 8000;
// Polling threads cause this much queueing delay at any load.
constexpr double kNormalQueueingMicroseconds = 50;
constexpr double kQueueingAverageSampleCount = 512;

// Below this many datagrams a second deadlines are used: they need a third of the leader's packets,
// and a trial would have too few samples.
constexpr double kMinTrialDatagramRate = 6000;
// Above this rate forwarding always won. Trials miss a part of its gain, which is the proxies' time
// for their clients.
constexpr double kMinForwardingDatagramRate = 20000;
constexpr uint64_t kBytesPerDatagram = 1300;
// A stall must not pass for a low load.
constexpr Duration kLowLoadDelay = 500ms;

}  // namespace

OrderingController::OrderingController(const ProtocolOptions& options, MonotonicTime now,
                                       const SubmitPolicy& previous_policy)
    : options_(options),
      policy_(previous_policy),
      selector_(now, previous_policy.uses_deadlines),
      // Leader ordering that was chosen under load stays until the load is known to be low.
      last_busy_time_(previous_policy.uses_deadlines ? now - kLowLoadDelay : now),
      last_peak_time_(last_busy_time_),
      margin_us_(previous_policy.margin_us),
      spacing_us_(previous_policy.spacing_us),
      queueing_us_(previous_policy.spacing_us),
      period_start_(now) {
  if (options.ordering != Ordering::kAuto) {
    policy_.uses_deadlines = options.ordering == Ordering::kDeadline;
  }
  update_margin();
}

void OrderingController::note_batch(MonotonicTime now, const Submit& submit) {
  ++batch_count_;
  byte_count_ += submit.payload.size();
  margin_batch_count_ += submit.deadline.has_value();
  if (!submit.sample) return;
  // The modes may differ in spacing, and a command waits half of it before its batch leaves.
  selector_.add_sample(now, *submit.sample, policy_.spacing_us * 1us / 2);
  const double queueing_us = std::min<double>(submit.sample->queueing_us, kMaxSpacingMicroseconds);
  queueing_us_ += (queueing_us - queueing_us_) / kQueueingAverageSampleCount;
}

void OrderingController::update(MonotonicTime now, FollowerHealth health) {
  update_margin();
  if (const Duration elapsed = now - period_start_; elapsed >= kControlPeriod) {
    update_spacing(elapsed, health);
    const uint64_t datagram_count = batch_count_ + byte_count_ / kBytesPerDatagram;
    const double datagram_rate = static_cast<double>(datagram_count) / convert_to_seconds(elapsed);
    if (datagram_rate >= kMinTrialDatagramRate) last_busy_time_ = now;
    if (datagram_rate >= kMinForwardingDatagramRate) last_peak_time_ = now;
    period_start_ = now;
    batch_count_ = byte_count_ = 0;
  }
  if (options_.ordering == Ordering::kAuto) update_mode(now, health);

  // A trial is too short for the spacing to adapt to its mode.
  const double previous_rate = get_max_batch_rate();
  policy_.uses_forwarding = health.can_forward && !policy_.uses_deadlines;
  spacing_us_ *= previous_rate / get_max_batch_rate();
  policy_.spacing_us = static_cast<uint32_t>(spacing_us_);
}

double OrderingController::get_max_batch_rate() const {
  return static_cast<double>(options_.max_batch_rate) *
         (policy_.uses_forwarding ? kForwardingRateFactor : 1);
}

// The margin is stable when kTolerableMissShare of the batches miss.
void OrderingController::update_margin() {
  const double excess_count =
      static_cast<double>(std::exchange(miss_count_, 0)) -
      kTolerableMissShare * static_cast<double>(std::exchange(margin_batch_count_, 0));
  margin_us_ =
      std::clamp(margin_us_ * std::exp(std::clamp(kMarginGainPerMiss * excess_count, -0.1, 0.1)),
                 kMinMarginMicroseconds, kMaxMarginMicroseconds);
  policy_.margin_us = static_cast<uint32_t>(margin_us_);
}

// A command waits half the spacing, and waits in the queues of three hops. So a spacing as long as
// the queueing delay of one round trip costs at most a third of what it can save. One lagging
// follower is no reason to slow down, but with two the next view change would wait for one.
void OrderingController::update_spacing(Duration elapsed, FollowerHealth health) {
  const double batch_rate = static_cast<double>(batch_count_) / convert_to_seconds(elapsed);
  const double pressure_us = health.lagging_count >= 2 ? kMaxSpacingMicroseconds
                                                       : queueing_us_ - kNormalQueueingMicroseconds;
  const double load =
      std::max(batch_rate / get_max_batch_rate(),
               std::min(pressure_us / (spacing_us_ + 1), batch_rate / kMinSpacedBatchRate));
  spacing_us_ = std::min((load > 1 ? spacing_us_ + 2 : spacing_us_) * std::clamp(load, 0.7, 2.0),
                         kMaxSpacingMicroseconds);
}

void OrderingController::update_mode(MonotonicTime now, FollowerHealth health) {
  if (!health.has_fast_quorum ||
      (health.can_forward && !health.is_flush_awaited && now - last_peak_time_ < kLowLoadDelay)) {
    selector_.set_incumbent(now, false);
  } else if (now - last_busy_time_ < kLowLoadDelay) {
    selector_.update(now);
  } else {
    selector_.set_incumbent(now, true);
  }
  // Only misses move the margin, so it would otherwise outlast the jitter that raised it.
  if (policy_.uses_deadlines && !selector_.uses_deadlines()) margin_us_ *= 0.7;
  policy_.uses_deadlines = selector_.uses_deadlines();
}

}  // namespace cidrel
