#pragma once

#include "protocol/types/messages.h"
#include "protocol/types/options.h"

namespace cidrel {

// The largest margin of the release delay. A batch that is later than this is no reason to raise
// the margin.
inline constexpr Duration kMaxMargin = 150us;

// The leader's choice, for all proxies, of the commit path and the margin of the release delay.
// Only latency depends on it.
class OrderingController {
 public:
  // `previous_policy` is the previous leader's: the load has not changed with the view.
  OrderingController(const ProtocolOptions& options, MonotonicTime now,
                     const SubmitPolicy& previous_policy, uint8_t designated_quorum);

  const SubmitPolicy& get_policy() const { return policy_; }

  void record_batch(const Submit& submit);
  // A batch was late at the leader or at a follower.
  void record_miss() { ++miss_count_; }
  // Call every few milliseconds. `awaited_flush_time` is 0 if votes wait for no flush.
  void update(MonotonicTime now, bool has_fast_quorum, Duration awaited_flush_time);

 private:
  void update_margin(Duration awaited_flush_time);

  const ProtocolOptions& options_;
  SubmitPolicy policy_;

  double margin_us_;
  double tolerable_miss_count_ = 0;
  uint64_t miss_count_ = 0;

  MonotonicTime period_start_;
  uint64_t datagram_count_ = 0;
  MonotonicTime high_load_end_time_;

  uint64_t deadline_batch_count_ = 0;
  uint64_t slow_commit_count_ = 0;
  MonotonicTime deadline_pause_end_time_;
};

}  // namespace cidrel
