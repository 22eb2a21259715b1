#pragma once

#include <deque>

#include "protocol/tracker/replica_context.h"

namespace cidrel {

// Lets a lagging replica catch up under load, if the cluster cannot lose a further replica without
// it. While fewer than f + 2 replicas are near the commit point, the log grows at 3/4 of the rate
// of the fastest one that lags. Batches wait in the early buffer, as for ExecutionThrottle.
//
// A replica that has stalled or is very slow counts as down, so admission never stops for it. So
// does, for a growing period, one that a limit has not helped: its lag may be a latency, which no
// lower rate shortens (journal/bugs/catch_up_limit_never_ends_with_jitter.md).
class CatchUpThrottle {
 public:
  explicit CatchUpThrottle(const ReplicaContext& context) : context_(context) {}

  // Call every few milliseconds.
  void update();

  // The earliest time at which the next batch may be appended to the log.
  MonotonicTime get_release_time() const {
    return bytes_per_second_ ? release_time_ : MonotonicTime{};
  }
  void record_release(uint64_t payload_bytes);

 private:
  struct Sample {
    MonotonicTime time;
    uint64_t processed_bytes = 0;
  };
  struct LagRecord {
    uint64_t boot_nonce = 0;
    // The newest ones. The replica has lagged at some time between each two.
    std::deque<Sample> samples;
    bool has_lagged = false;  // Since the last sample.
    // Set while the samples show that the replica could catch up.
    std::optional<uint64_t> bytes_per_second;
  };

  // From the first limit for a replica until it has not lagged for a whole sample.
  struct Attempt {
    uint64_t initial_bytes_per_second = 0;
    Duration remaining_duration{};  // It elapses only under the limit.
  };
  struct AttemptHistory {
    std::optional<Attempt> attempt;
    Duration backoff{};  // After the last failed attempt of this incident.
    MonotonicTime backoff_end_time;
  };

  uint64_t get_max_lag_bytes() const;
  uint64_t estimate_lag_bytes(ReplicaIndex replica) const;
  // Sets the limit for `replica`, unless its attempt fails now.
  void limit_rate_for(ReplicaIndex replica, Duration elapsed_duration);
  void add_sample(LagRecord& record, const Heartbeat& heartbeat) const;

  const ReplicaContext& context_;
  PerReplica<LagRecord> records_;
  PerReplica<AttemptHistory> histories_;
  MonotonicTime next_sample_time_;
  std::optional<MonotonicTime> last_limit_time_;  // Set until the end of the limit is logged.
  std::optional<uint64_t> bytes_per_second_;      // The limit on the log's growth.
  MonotonicTime release_time_;
};

}  // namespace cidrel
