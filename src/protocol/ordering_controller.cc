#include "protocol/ordering_controller.h"

#include <algorithm>
#include <cmath>

#include "base/metrics.h"

namespace cidrel {
namespace {

constexpr Duration kControlPeriod = 10ms;

constexpr double kMinMarginMicroseconds = 5;
constexpr double kMaxMarginMicroseconds = 150;
constexpr double kTolerableMissShare = 0.005;
constexpr double kMaxSpacingMicroseconds = 5000;

// A forwarded batch costs each node fewer packets.
constexpr double kForwardingRateFactor = 2.25;

constexpr Duration kIncumbentTrialLength = 400ms;
constexpr Duration kExploringTrialLength = 30ms;
// Below this rate of batches deadlines are used: the two modes then differ by less than the noise
// of a trial, and deadlines need a third of the leader's packets.
constexpr double kMinTrialBatchRate = 20000;
constexpr double kPenaltyThreshold = 0.03;

}  // namespace

OrderingController::OrderingController(const ProtocolOptions& options, MonotonicTime now)
    : options_(options), period_start_(now), margin_us_(kMinMarginMicroseconds) {
  policy_.margin_us = static_cast<uint32_t>(margin_us_);
  start_trial(now, options.ordering != Ordering::kLeader);
}

void OrderingController::add_report(const LatencyReport& report) {
  if (report.trial != policy_.trial) return;
  latency_sum_ += report.batch_count * std::log(convert_to_seconds(report.median + 1us));
  latency_weight_ += report.batch_count;
}

void OrderingController::update(MonotonicTime now, bool has_fast_quorum, bool can_forward) {
  can_forward_ = can_forward;
  policy_.uses_forwarding = can_forward && !policy_.uses_deadlines;
  if (now - period_start_ >= kControlPeriod) {
    update_margin_and_spacing(now - period_start_);
    period_start_ = now;
    batch_count_ = miss_count_ = 0;
  }
  if (options_.ordering != Ordering::kAuto) return;
  if (has_fast_quorum) {
    update_mode(now);
  } else if (policy_.uses_deadlines) {
    is_exploring_ = false;
    start_trial(now, false);
  }
}

void OrderingController::update_margin_and_spacing(Duration elapsed) {
  const auto batch_count = static_cast<double>(batch_count_);
  if (policy_.uses_deadlines) {
    const bool has_many_misses =
        static_cast<double>(miss_count_) > kTolerableMissShare * batch_count;
    margin_us_ = std::clamp(has_many_misses ? margin_us_ * 1.1 + 1 : margin_us_ * 0.95,
                            kMinMarginMicroseconds, kMaxMarginMicroseconds);
    policy_.margin_us = static_cast<uint32_t>(margin_us_);
  }

  const double load = batch_count / convert_to_seconds(elapsed) /
                      static_cast<double>(options_.max_batch_rate) /
                      (policy_.uses_forwarding ? kForwardingRateFactor : 1);
  spacing_us_ = std::min((load > 1 ? spacing_us_ + 2 : spacing_us_) * std::clamp(load, 0.7, 2.0),
                         kMaxSpacingMicroseconds);
  policy_.spacing_us = static_cast<uint32_t>(spacing_us_);
}

void OrderingController::update_mode(MonotonicTime now) {
  const Duration length = now - trial_start_;
  const bool is_unplanned =
      !is_exploring_ && policy_.uses_deadlines != (deadline_penalty_ < kPenaltyThreshold);
  if (!is_unplanned && length < (is_exploring_ ? kExploringTrialLength : kIncumbentTrialLength)) {
    return;
  }
  // The last reports of a trial arrive after its end.
  const bool is_measured =
      !is_unplanned && latency_weight_ >= kMinTrialBatchRate * 0.6 * convert_to_seconds(length);
  const double latency = is_measured ? latency_sum_ / latency_weight_ : 0;
  if (is_measured && !is_exploring_) {
    baseline_latency_ = latency;
    is_exploring_ = true;
    start_trial(now, !policy_.uses_deadlines);
    return;
  }
  if (is_measured) {
    const double penalty = (latency - baseline_latency_) * (policy_.uses_deadlines ? 1 : -1);
    // The bounds keep one disturbed trial from deciding for long.
    deadline_penalty_ += (std::clamp(penalty, -0.15, 0.15) - deadline_penalty_) / 3;
  } else if (!is_exploring_) {
    deadline_penalty_ = 0;
  }
  is_exploring_ = false;
  start_trial(now, deadline_penalty_ < kPenaltyThreshold);
}

void OrderingController::start_trial(MonotonicTime now, bool uses_deadlines) {
  policy_.uses_deadlines = uses_deadlines;
  policy_.uses_forwarding = can_forward_ && !uses_deadlines;
  ++policy_.trial;
  trial_start_ = now;
  latency_sum_ = latency_weight_ = 0;
}

}  // namespace cidrel
