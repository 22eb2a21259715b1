#include "protocol/ordering_selector.h"

#include <algorithm>
#include <cmath>

#include "base/metrics.h"

namespace cidrel {
namespace {

constexpr size_t kMinSampleCount = 100;
constexpr size_t kMaxSampleCount = 2048;
// A window lasts this long plus four commit latencies.
constexpr Duration kMinWindowLength = 20ms;
constexpr Duration kMaxWindowLength = 200ms;
// A change of the mode takes this long plus two commit latencies to reach every batch in flight.
constexpr Duration kMinTransitionLength = 3ms;

// A batch that is held and then commits on the slow path is slower than one without a deadline.
constexpr double kMinFastShare = 0.25;
constexpr int kMaxFailingWindowCount = 3;

// The score is a cumulative sum of the trials' advantages. The bound on each keeps one disturbed
// trial from deciding, and the drift lets the score return to 0 when the modes are equal.
constexpr double kMaxAdvantage = 0.15;
constexpr double kScoreDrift = 0.02;
constexpr double kWinningScore = 0.2;
// A trial that is worse by this much ends at once.
constexpr double kClearDisadvantage = -0.25;

constexpr Duration kMinTrialInterval = 125ms;
constexpr Duration kMaxTrialInterval = 8s;
// A new leader first has the backlog of the view change to commit.
constexpr Duration kFirstDeadlineTrialDelay = 1s;

double compute_log_latency(Duration latency) { return std::log(convert_to_seconds(latency + 1us)); }

}  // namespace

OrderingSelector::OrderingSelector(MonotonicTime now, bool uses_deadlines) {
  set_incumbent(now, uses_deadlines);
  if (!uses_deadlines) next_trial_time_ = now + kFirstDeadlineTrialDelay;
}

void OrderingSelector::add_sample(MonotonicTime now, const CommitSample& sample,
                                  Duration batching_delay) {
  if (now < window_start_ || sample.had_deadline != uses_deadlines() ||
      latencies_.size() == kMaxSampleCount) {
    return;
  }
  latencies_.push_back(sample.latency_us * 1us + batching_delay);
  fast_count_ += sample.was_fast;
}

void OrderingSelector::set_incumbent(MonotonicTime now, bool uses_deadlines) {
  incumbent_uses_deadlines_ = uses_deadlines;
  failing_window_count_ = 0;
  score_ = 0;
  trial_interval_ = kMinTrialInterval;
  next_trial_time_ = now + trial_interval_;
  start_window(now, Phase::kBeforeTrial);
}

void OrderingSelector::update(MonotonicTime now) {
  if (phase_ == Phase::kTrial) return update_trial(now);
  if (latencies_.size() < kMinSampleCount || now < get_window_end()) return;

  failing_window_count_ = is_fast_path_failing() ? failing_window_count_ + 1 : 0;
  const Duration previous_latency = std::exchange(incumbent_latency_, compute_median());
  if (failing_window_count_ == kMaxFailingWindowCount) {
    set_incumbent(now, false);
  } else if (phase_ == Phase::kAfterTrial) {
    // The mean of both windows cancels a drift of the load.
    score_trial(
        now, (compute_log_latency(previous_latency) + compute_log_latency(incumbent_latency_)) / 2 -
                 compute_log_latency(trial_latency_));
  } else {
    start_window(now, now >= next_trial_time_ ? Phase::kTrial : Phase::kBeforeTrial);
  }
}

void OrderingSelector::update_trial(MonotonicTime now) {
  if (latencies_.size() < kMinSampleCount) {
    if (now >= window_start_ + kMaxWindowLength) score_trial(now, kClearDisadvantage);
    return;
  }
  trial_latency_ = compute_median();
  if (is_fast_path_failing() ||
      compute_log_latency(incumbent_latency_) - compute_log_latency(trial_latency_) <=
          kClearDisadvantage) {
    score_trial(now, kClearDisadvantage);
  } else if (now >= get_window_end()) {
    start_window(now, Phase::kAfterTrial);
  }
}

void OrderingSelector::score_trial(MonotonicTime now, double advantage) {
  score_ =
      std::max(score_ + std::clamp(advantage, -kMaxAdvantage, kMaxAdvantage) - kScoreDrift, 0.0);
  if (score_ >= kWinningScore) return set_incumbent(now, !incumbent_uses_deadlines_);
  if (score_ == 0) {
    trial_interval_ =
        std::min(trial_interval_ * (advantage <= kClearDisadvantage ? 4 : 2), kMaxTrialInterval);
  }
  next_trial_time_ = now + (score_ == 0 ? trial_interval_ : kMinTrialInterval);
  start_window(now, Phase::kBeforeTrial);
}

void OrderingSelector::start_window(MonotonicTime now, Phase phase) {
  phase_ = phase;
  window_start_ = now + std::min(kMinTransitionLength + 2 * incumbent_latency_, kMaxWindowLength);
  latencies_.clear();
  fast_count_ = 0;
}

MonotonicTime OrderingSelector::get_window_end() const {
  return window_start_ + std::min(kMinWindowLength + 4 * incumbent_latency_, kMaxWindowLength);
}

Duration OrderingSelector::compute_median() {
  const auto middle = latencies_.begin() + std::ssize(latencies_) / 2;
  std::ranges::nth_element(latencies_, middle);
  return *middle;
}

bool OrderingSelector::is_fast_path_failing() const {
  return uses_deadlines() &&
         static_cast<double>(fast_count_) < kMinFastShare * static_cast<double>(latencies_.size());
}

}  // namespace cidrel
