#pragma once

#include <deque>
#include <optional>
#include <string>

#include "protocol/tracker/replica_context.h"

namespace cidrel {

// Compares this replica's execution of the committed log with the peers' heartbeats: the state hash
// at checkpoint boundaries, and the position at any index. See journal/divergence-detection.md.
class DivergenceDetector {
 public:
  explicit DivergenceDetector(const ReplicaContext& context) : context_(context) {}

  // Called at each poll, before results are collected.
  void record_own_progress();
  void compare_heartbeat(ReplicaIndex peer, const Heartbeat& heartbeat);

  // Returns the reason to stop, if a majority differs from this replica.
  std::optional<std::string> find_divergence() const;
  // Returns an index at which a peer or the application disputes this replica's position, unless
  // a majority has matched it exactly since. The replica must then send no result.
  std::optional<LogIndex> find_disputed_index() const;

 private:
  // `position` is that of the newest write through `index`.
  struct ExecutionPoint {
    LogIndex index;
    Position position;
  };
  struct PeerComparison {
    // The peer's points that this replica has not reached.
    std::optional<ExecutionPoint> oldest_pending_point;
    std::optional<ExecutionPoint> newest_pending_point;
    LogIndex matched_index;
    std::optional<LogIndex> differing_index;
  };

  void compare_digest(ReplicaIndex peer, const StateDigest& digest);
  // Returns false if this replica has not reached `point.index`.
  bool compare_point(const ExecutionPoint& point, PeerComparison& comparison);
  void update_confirmed_index();

  const ReplicaContext& context_;
  ReplicaMask differing_digest_peers_ = 0;
  LogIndex differing_digest_index_;

  // The following fields describe this log and epoch.
  LogId log_id_;
  uint64_t epoch_ = 0;
  std::deque<ExecutionPoint> own_points_;  // The newest last.
  PerReplica<PeerComparison> comparisons_{};
  LogIndex confirmed_index_;  // A majority, including this replica, has matched at or after it.
};

}  // namespace cidrel
