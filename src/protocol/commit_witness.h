#pragma once

#include <algorithm>
#include <optional>
#include <string>

#include "protocol/messages.h"

namespace cidrel {

// A proxy's memory of the commits of one log. It outlives a rollback of the replicas' disks, and
// exposes a leader that lacks one of them. No check depends on when a message arrives.
class CommitWitness {
 public:
  // Returns false if the leader of `view` lacks a commit. `view` is at least that of earlier calls.
  bool verify_leader(View view, const LeaderStart& start) {
    // One process leads a view, and the commits of that view follow its first log.
    if (is_verified(view) && start.boot_nonce == leader_boot_nonce_) return true;
    if (start.index < commit_.index) {
      return record_loss(fmt::format(
          "view {} began with a log through index {}, but index {} was committed in view {}", view,
          start.index, commit_.index, commit_.view));
    }
    verified_view_ = view;
    leader_boot_nonce_ = start.boot_nonce;
    return true;
  }
  bool is_verified(View view) const { return verified_view_ == view; }

  // A replica has been normal in `view`, so a majority has durably left all lower views.
  void enter_view(View view) {
    view_ = view;
    first_probe_time_ = kNever;
    served_views_ = {};
  }
  void note_probe(MonotonicTime time) { first_probe_time_ = std::min(first_probe_time_, time); }
  // Returns false if a leader and its majority serve a lower view than that of enter_view(). Only
  // replies to messages that were sent after that call count.
  bool verify_view(const Quorums& quorums, const Reply& reply) {
    if (reply.newest_sent < first_probe_time_) return true;
    const ReplicaIndex leader = quorums.get_leader(reply.view);
    const bool is_serving =
        reply.state == ReplicaState::kNormal && (reply.replica != leader || reply.leader_start);
    served_views_[reply.replica] = is_serving ? std::optional(reply.view) : std::nullopt;
    if (reply.view >= view_ || served_views_[leader] != reply.view ||
        std::ranges::count(served_views_, reply.view) < quorums.get_majority()) {
      return true;
    }
    return record_loss(
        fmt::format("a majority serves view {}, although view {} had begun", reply.view, view_));
  }

  void record_commit(View view, LogIndex index) {
    if (is_verified(view)) commit_.merge({view, index});
  }
  KnownCommit get_commit() const { return commit_; }
  bool has_loss() const { return !loss_description_.empty(); }
  // Empty unless verify_leader() or verify_view() has failed.
  const std::string& get_loss_description() const { return loss_description_; }

 private:
  bool record_loss(std::string_view evidence) {
    verified_view_.reset();
    loss_description_ = fmt::format(
        "{}, so replicas were started from old disks and may lack acknowledged writes", evidence);
    return false;
  }

  KnownCommit commit_;
  std::optional<View> verified_view_;
  uint64_t leader_boot_nonce_ = 0;
  View view_;
  MonotonicTime first_probe_time_ = kNever;  // In `view_`.
  PerReplica<std::optional<View>> served_views_{};
  std::string loss_description_;
};

}  // namespace cidrel
