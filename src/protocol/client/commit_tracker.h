#pragma once

#include <optional>

#include "protocol/types/messages.h"

namespace cidrel {

// The evidence that a proxy has collected for one batch, within one view.
class CommitTracker {
 public:
  void add_result(const BatchResult& result) {
    result_ = {result.index, result.hash, result.designated_quorum, result.log_hash,
               result.commit_path};
    results_ = result.results;
  }
  // Drops all evidence, and keeps the memory for the next results.
  void clear() {
    result_.reset();
    votes_ = {};
  }
  // A replica votes again after a sync has repaired its log. Only the last vote can match, but
  // votes may be reordered, so one that matches is never replaced.
  void add_vote(ReplicaIndex replica, Hash128 hash) {
    if (!is_matching(replica)) votes_[replica] = hash;
  }

  bool has_result() const { return result_.has_value(); }
  LogIndex get_index() const { return result_->index; }
  std::optional<uint64_t> get_log_hash() const { return result_->log_hash; }
  const Bytes& get_results() const { return results_; }

  // The commit rule. `sync_points` are the replicas' durable sync points in the same view. They are
  // compared with the result's index, never with the deadline, which the leader may have changed.
  std::optional<CommitPath> decide(const Quorums& quorums,
                                   const PerReplica<LogIndex>& sync_points) const {
    if (!result_) return std::nullopt;
    if (result_->commit_path) return result_->commit_path;  // A zone relay has applied this rule.
    ReplicaMask matching = 0;
    ReplicaMask covering = 0;
    for_each_replica(quorums.get_all_replicas(), [&](ReplicaIndex replica) {
      if (is_matching(replica)) matching |= get_mask(replica);
      if (sync_points[replica] >= result_->index) covering |= get_mask(replica);
    });
    if (matching != 0 && quorums.is_fast_quorum(matching | covering, result_->designated_quorum)) {
      return CommitPath::kFast;
    }
    if (count_replicas(covering) >= quorums.get_majority()) return CommitPath::kSlow;
    return std::nullopt;
  }

  // A replica's majority may include replicas that this proxy cannot hear.
  bool is_covered_by(LogIndex commit_point) const {
    return result_ && result_->index <= commit_point;
  }

  // Whether a replica's log is known to differ from the leader's.
  bool has_mismatch() const {
    return result_ && std::ranges::any_of(votes_, [&](const std::optional<Hash128>& vote) {
             return vote && *vote != result_->hash;
           });
  }

 private:
  struct LeaderResult {
    LogIndex index;
    std::optional<Hash128> hash;
    ReplicaMask designated_quorum;
    std::optional<uint64_t> log_hash;
    std::optional<CommitPath> commit_path;
  };

  bool is_matching(ReplicaIndex replica) const {
    return result_ && result_->hash && votes_[replica] == result_->hash;
  }

  std::optional<LeaderResult> result_;
  Bytes results_;  // Of `result_`.
  PerReplica<std::optional<Hash128>> votes_;
};

}  // namespace cidrel
