#pragma once

#include "protocol/tracker/replica_context.h"

namespace cidrel {

// Measures how long this replica's disk or execution has made no progress.
class StallMeter {
 public:
  explicit StallMeter(const ReplicaContext& context);

  // Call every few milliseconds. `blocked_duration`: for how long execution has been blocked.
  void update(Duration blocked_duration);

  // For how long the replica has been unable to serve. 0 up to `disk_stall_timeout`.
  Duration get_outage_duration() const { return outage_duration_; }
  // The current stall, or an earlier one less the time since its end, whichever is longer. It
  // includes flushes that nothing waits for yet, as with memory durability.
  Duration get_recent_stall() const { return recent_stall_; }

 private:
  // Tracks one of the write-ahead log's sequences.
  struct Progress {
    WalSequence sequence;
    MonotonicTime time;
    bool is_idle = false;
  };
  Duration measure_stall(Progress& progress, WalSequence sequence) const;

  const ReplicaContext& context_;
  Progress durable_progress_;
  Progress flush_progress_;
  MonotonicTime last_update_time_;
  Duration outage_duration_{};
  Duration recent_stall_{};
};

}  // namespace cidrel
