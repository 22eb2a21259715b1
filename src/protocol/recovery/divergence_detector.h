#pragma once

#include <deque>
#include <optional>
#include <string>

#include "protocol/tracker/replica_context.h"

namespace cidrel {

// Compares this replica's execution of the committed log with the peers' heartbeats: the state hash
// at the indexes that both have sampled, and the position at any index. See
// journal/divergence-detection.md.
class DivergenceDetector {
 public:
  explicit DivergenceDetector(const ReplicaContext& context) : context_(context) {}

  // Called at each poll, before results are collected.
  void record_own_progress();
  void compare_heartbeat(ReplicaIndex peer, const Heartbeat& heartbeat);

  // A learner gets only the digests, of its sources.
  void compare_peer_digest(ReplicaIndex peer, const StateDigest& digest);
  // Returns the digest for a peer's heartbeat number `sequence`.
  StateDigest choose_heartbeat_digest(uint64_t sequence) const;

  // Returns the reason to stop, if a majority differs from this replica.
  std::optional<std::string> find_divergence() const;
  // Returns an index at which a peer or the application disputes this replica's position or
  // state hash, unless a majority has matched it exactly since. The replica must then send no
  // result.
  std::optional<LogIndex> find_disputed_index() const;

 private:
  // `position` is that of the newest write through `index`.
  struct ExecutionPoint {
    LogIndex index;
    Position position;
  };
  // The outcomes of comparing one kind of value with one peer.
  struct Agreement {
    LogIndex matched_index;
    std::optional<LogIndex> differing_index;  // The first since the last match.

    // Returns whether a match counts, because it does not precede `differing_index`.
    bool record_outcome(LogIndex index, bool is_equal);
  };
  struct PeerComparison {
    // The peer's points that this replica has not reached.
    std::optional<ExecutionPoint> oldest_pending_point;
    std::optional<ExecutionPoint> newest_pending_point;
    std::optional<StateDigest> pending_digest;
    bool sends_only_boundaries = false;  // As release 0.4.0 does.
    Agreement position;
    Agreement state_hash;
  };

  // Returns false if this replica has not reached `digest.index`.
  bool compare_digest(const StateDigest& digest, PeerComparison& comparison);
  // Returns false if this replica has not reached `point.index`.
  bool compare_point(const ExecutionPoint& point, PeerComparison& comparison);
  // The index at or after which a majority, including this replica, has matched.
  LogIndex find_majority_match(Agreement PeerComparison::* field) const;
  // Whether the peers that cannot confirm a state hash complete a majority at `index`.
  bool is_hash_presumed_equal(LogIndex index) const;
  // Returns an index at which a majority differs from this replica.
  std::optional<LogIndex> find_majority_difference(Agreement PeerComparison::* field) const;

  const ReplicaContext& context_;

  // The following fields describe this log and epoch.
  LogId log_id_;
  uint64_t epoch_ = 0;
  std::deque<ExecutionPoint> own_points_;  // The newest last.
  PerReplica<PeerComparison> comparisons_{};
  // The highest results of find_majority_match().
  LogIndex confirmed_index_;
  LogIndex confirmed_hash_index_;
};

}  // namespace cidrel
