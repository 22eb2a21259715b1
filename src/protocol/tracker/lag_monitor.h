#pragma once

#include <deque>
#include <optional>

#include "protocol/tracker/replica_context.h"

namespace cidrel {

// Measures how far a replica trails the leader. Only the replica's own timestamps count, as the
// leader's heartbeats echo them: after a pause, old heartbeats arrive from the socket's queue.
class LagMonitor {
 public:
  explicit LagMonitor(const ReplicaContext& context) : context_(context) {}

  void update(bool is_leading, LogIndex final_index);

  // Whether the replica has stored and executed everything that was committed a moment ago.
  bool is_current() const;
  // The committed writes that another replica has executed, and this one has not.
  uint64_t count_lag_commands() const;

 private:
  struct Sample {
    MonotonicTime time;  // The leader reported `commit_point` after this time.
    LogIndex commit_point;
    std::optional<WalSequence> barrier;  // Set once the log has reached `commit_point`.
  };

  void add_sample(const Sample& sample);

  const ReplicaContext& context_;
  // Those that the replica has not reached, and that are recent enough for is_current().
  std::deque<Sample> samples_;
  std::optional<MonotonicTime> current_time_;  // Of the newest sample that the replica has reached.
};

}  // namespace cidrel
