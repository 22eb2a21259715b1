#pragma once

#include "protocol/options.h"
#include "protocol/ordering_selector.h"

namespace cidrel {

// The largest margin of the hold. A batch that is later than this is no reason to raise the margin.
inline constexpr Duration kMaxMargin = 150us;

struct FollowerHealth {
  bool has_fast_quorum = true;  // Enough replicas are up to date for a fast commit.
  uint32_t lagging_count = 0;
  bool can_forward = false;
  // Deadlines then let the flush overlap the hold, so forwarding has to win its trials.
  bool is_flush_awaited = false;
};

// The leader's choice, for all proxies, of the ordering mode, the margin of the hold and the
// spacing of batches. Only latency depends on it.
class OrderingController {
 public:
  // `previous_policy` is the previous leader's: the network has not changed with the view.
  OrderingController(const ProtocolOptions& options, MonotonicTime now,
                     const SubmitPolicy& previous_policy);

  const SubmitPolicy& get_policy() const { return policy_; }

  void note_batch(MonotonicTime now, const Submit& submit);
  // A batch was late at the leader or at a follower.
  void note_miss() { ++miss_count_; }
  // Call every few milliseconds.
  void update(MonotonicTime now, FollowerHealth health);

 private:
  double get_max_batch_rate() const;
  void update_margin();
  void update_spacing(Duration elapsed, FollowerHealth health);
  void update_mode(MonotonicTime now, FollowerHealth health);

  const ProtocolOptions& options_;
  SubmitPolicy policy_;
  OrderingSelector selector_;
  MonotonicTime last_busy_time_;  // When the load last allowed trials.
  MonotonicTime last_peak_time_;  // When it was last so high that forwarding needs none.

  double margin_us_;
  uint64_t margin_batch_count_ = 0;
  uint64_t miss_count_ = 0;

  double spacing_us_;
  double queueing_us_;  // A moving average of the proxies' reports.
  MonotonicTime period_start_;
  uint64_t batch_count_ = 0;
  uint64_t byte_count_ = 0;
};

}  // namespace cidrel
