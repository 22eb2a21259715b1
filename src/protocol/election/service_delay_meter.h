#pragma once

#include <optional>

#include "protocol/tracker/replica_context.h"

namespace cidrel {

// Estimates the *service delay*: how long a commit would take if this replica led. It is the sum of
// the delivery time to its nearest majority, its wait for a processor, its flush, and a leader's
// wait for its execution.
class ServiceDelayMeter {
 public:
  explicit ServiceDelayMeter(const ReplicaContext& context) : context_(context) {}

  // This replica ran `lateness` later than it asked to.
  void record_own_stall(Duration lateness);
  // Call every few milliseconds.
  void update(bool is_under_load);
  // By how much a leader's execution backlog exceeds that of its best follower.
  void set_execution_wait(Duration wait) { execution_wait_ = wait; }
  // This replica has handed over because of its service delay.
  void record_handover();

  // Both are 0 while the delivery time to a majority is unknown.
  Duration get_current_delay() const;
  // Includes a delay that appeared only while this replica led, such as that of a CPU quota.
  // Without it, the leadership of an overloaded cluster would move in circles.
  Duration get_expected_delay() const;
  // For how long such a delay counts.
  Duration get_handover_delay_lifetime() const;

  Duration get_delivery_time() const { return delivery_time_; }
  Duration get_processor_wait() const { return std::min(last_wait_, previous_wait_); }
  Duration get_flush_time() const { return flush_time_.get_delay(); }
  Duration get_execution_wait() const { return execution_wait_; }

 private:
  const ReplicaContext& context_;
  Duration delivery_time_{};
  StandingDelay flush_time_;
  Duration execution_wait_{};

  MonotonicTime window_start_time_ = context_.now.monotonic;
  double squared_stall_seconds_ = 0;  // The sum over the stalls since then.
  // The mean wait of a message for the end of a stall, in the last two windows.
  Duration last_wait_{};
  Duration previous_wait_{};

  std::optional<MonotonicTime> handover_time_;
  Duration handover_delay_{};  // The service delay at that time, or 0 once it has expired.
  int lifetime_doublings_ = 0;
};

}  // namespace cidrel
