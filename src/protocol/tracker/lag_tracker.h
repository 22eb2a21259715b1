#pragma once

#include <deque>
#include <optional>

#include "protocol/tracker/replica_context.h"

namespace cidrel {

// A replica's backlog is the time that it needs to execute what it lacks. One with at most this
// much can take over without a noticeable pause.
inline constexpr Duration kMaxTakeoverBacklog = 100ms;

// The size of the entries after `previous_index` through `last_index`, which is at most the sync
// point. Those that have left memory count with the mean size of the others.
uint64_t estimate_range_bytes(const ReplicaLog& log, LogIndex previous_index, LogIndex last_index);

// By how much the backlog of a replica with `position` and `execution` exceeds that of the `other`.
Duration estimate_extra_backlog(Position position, const ExecutionProgress& execution,
                                Position other_position, const ExecutionProgress& other);

// Whether this lagging follower should pause its fetch and the execution of its backlog, because
// the leader or its best successor falls behind. A catch-up reads their disks, and may share their
// hardware. If commits need this replica, their backlogs end, and so does the pause.
bool should_yield_to_majority(const ReplicaContext& context);

// Tracks how far the replicas trail the log, and applies the only rule that delays commits for
// them: some follower must always be able to take over. See journal/catch-up.md.
//
// So the leader keeps its log near the execution of its most advanced follower, and no other
// follower matters. Batches then wait in the early buffer, so nothing is resent. The log still
// grows slowly, because the followers may be stalled for good.
class LagTracker {
 public:
  explicit LagTracker(const ReplicaContext& context) : context_(context) {}

  // Call every few milliseconds.
  void update(bool is_leading, LogIndex final_index);

  // Whether this replica has stored and executed everything that was committed a second ago. Only
  // its own timestamps count, as the leader's heartbeats echo them: after a pause, old heartbeats
  // arrive from the socket's queue.
  bool is_current() const;
  // The committed writes that another replica has executed, and this one has not.
  uint64_t count_lag_commands() const;
  // The time that this replica needs for those writes.
  Duration estimate_own_backlog() const;

  // The earliest time at which the leader may append the next batch to its log.
  MonotonicTime get_release_time() const;
  void record_release(uint64_t payload_bytes);
  // The total time for which no follower could take over from this replica.
  Duration get_throttled_duration() const { return throttled_duration_; }

 private:
  struct Sample {
    MonotonicTime time;  // The leader reported `commit_point` after this time.
    LogIndex commit_point;
    std::optional<WalSequence> barrier;  // Set once the log has reached `commit_point`.
  };

  void add_sample(const Sample& sample);
  void update_own_lag(bool is_leading, LogIndex final_index);
  void update_successor_index(bool is_leading);
  bool lacks_successor() const;

  const ReplicaContext& context_;
  // Those that the replica has not reached, and that are recent enough for is_current().
  std::deque<Sample> samples_;
  std::optional<MonotonicTime> current_time_;  // Of the newest sample that the replica has reached.
  // The highest final index of a follower. Empty while the followers cannot replace the leader.
  std::optional<LogIndex> successor_index_;
  MonotonicTime throttled_release_time_;
  MonotonicTime last_update_time_ = context_.now.monotonic;
  Duration throttled_duration_{};
};

}  // namespace cidrel
