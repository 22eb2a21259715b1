#pragma once

#include "protocol/messages.h"
#include "protocol/options.h"

namespace cidrel {

// The leader's choice, for all proxies, of the ordering mode, the margin of the hold and the
// spacing of batches. Only latency depends on it.
//
// With Ordering::kAuto it compares the two modes directly: about twice a second it runs a short
// trial of the mode that is not in use, and proxies report their commit latency under each.
class OrderingController {
 public:
  OrderingController(const ProtocolOptions& options, MonotonicTime now);

  const SubmitPolicy& get_policy() const { return policy_; }

  void note_batch() { ++batch_count_; }
  // A batch was late at the leader or at a follower.
  void note_miss() { ++miss_count_; }
  void add_report(const LatencyReport& report);
  // Call every few milliseconds. `has_fast_quorum`: enough replicas are up for a fast commit.
  void update(MonotonicTime now, bool has_fast_quorum, bool can_forward);

 private:
  void update_margin_and_spacing(Duration elapsed);
  void update_mode(MonotonicTime now);
  void start_trial(MonotonicTime now, bool uses_deadlines);

  const ProtocolOptions& options_;
  SubmitPolicy policy_;
  MonotonicTime period_start_;
  uint64_t batch_count_ = 0;
  uint64_t miss_count_ = 0;
  double margin_us_ = 0;
  double spacing_us_ = 0;

  MonotonicTime trial_start_;
  bool can_forward_ = false;
  bool is_exploring_ = false;
  double latency_sum_ = 0;  // Of the current trial's reports, weighted by their batch counts.
  double latency_weight_ = 0;
  double baseline_latency_ = 0;
  // A moving average of log(latency with deadlines / latency without).
  double deadline_penalty_ = 0;
};

}  // namespace cidrel
