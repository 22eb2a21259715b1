#pragma once

#include <vector>

#include "protocol/messages.h"

namespace cidrel {

// Implements Ordering::kAuto: chooses between deadline and leader ordering by the commit latencies
// that proxies report. Only latency depends on it.
//
// The mode in use is the incumbent. A short trial of the other mode is compared with the windows
// before and after it, and the other mode takes over once its advantages add up. Trials become
// rare while they fail, and one that is clearly worse ends early. See
// journal/ordering-selection.md.
class OrderingSelector {
 public:
  OrderingSelector(MonotonicTime now, bool uses_deadlines);

  bool uses_deadlines() const { return incumbent_uses_deadlines_ != (phase_ == Phase::kTrial); }

  void add_sample(MonotonicTime now, const CommitSample& sample, Duration batching_delay);
  // Makes a mode the incumbent without a trial. The next trial follows soon.
  void set_incumbent(MonotonicTime now, bool uses_deadlines);
  // Call every few milliseconds while both modes are possible and the load yields enough samples.
  void update(MonotonicTime now);

 private:
  enum class Phase : uint8_t { kBeforeTrial, kTrial, kAfterTrial };

  MonotonicTime get_window_end() const;
  Duration compute_median();
  bool is_fast_path_failing() const;
  void update_trial(MonotonicTime now);
  // `advantage` is log(the incumbent's latency / the trial's latency).
  void score_trial(MonotonicTime now, double advantage);
  void start_window(MonotonicTime now, Phase phase);

  bool incumbent_uses_deadlines_ = false;
  Phase phase_ = Phase::kBeforeTrial;

  MonotonicTime window_start_;  // Earlier samples are from the transition between the modes.
  std::vector<Duration> latencies_;
  size_t fast_count_ = 0;

  Duration incumbent_latency_{};
  Duration trial_latency_{};
  int failing_window_count_ = 0;
  double score_ = 0;
  Duration trial_interval_{};
  MonotonicTime next_trial_time_;
};

}  // namespace cidrel
