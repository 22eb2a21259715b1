#pragma once

#include <algorithm>
#include <optional>
#include <string>

#include "protocol/types/messages.h"

namespace cidrel {

// A proxy's memory of the commits of one log. It outlives a rollback of the replicas' disks, and
// exposes a leader that lacks one of them. No check depends on when a message arrives.
class RollbackDetector {
 public:
  // Returns false if the leader of `view` lacks a commit. `view` is at least that of earlier calls.
  // The view stays unverified until `evidence` answers get_query().
  bool verify_leader(View view, const LeaderStart& start,
                     const std::optional<LogEvidence>& evidence) {
    // One process leads a view, and the commits of that view follow its first log.
    if (is_verified(view) && start.boot_nonce == leader_start_.boot_nonce) return true;
    if (start.index < commit_.index) {
      return record_loss(fmt::format(
          "view {} began with a log through index {}, but index {} was committed in view {}", view,
          start.index, commit_.index, commit_.view));
    }
    if (entry_) {
      verified_view_.reset();
      if (view == entry_->view) return record_missing_entry(view);
      if (!evidence || evidence->query != get_query()) return true;
      if (contradicts_commits(*evidence)) return record_missing_entry(view);
    }
    verified_view_ = view;
    leader_start_ = start;
    return true;
  }
  bool is_verified(View view) const { return verified_view_ == view; }

  // A replica has been normal in `view`, so a majority has durably left all lower views.
  void enter_view(View view) {
    view_ = view;
    first_probe_time_ = kNever;
    served_views_ = {};
  }
  void record_probe(MonotonicTime time) { first_probe_time_ = std::min(first_probe_time_, time); }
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
  // A quorum of `view` has committed the entry at `index`. Entries of the view's first log are
  // ignored, because an earlier leader has ordered them.
  void record_entry(View view, LogIndex index, std::optional<uint64_t> log_hash) {
    if (!is_verified(view) || index <= leader_start_.index) return;
    if (!entry_ || index > entry_->index) entry_ = {view, leader_start_.boot_nonce, index};
    if (log_hash && index > hashed_index_) {
      hashed_index_ = index;
      log_hash_ = log_hash;
    }
  }
  // It does not change while the view is unverified.
  std::optional<LogQuery> get_query() const {
    return entry_ ? std::optional(LogQuery{entry_->view, hashed_index_}) : std::nullopt;
  }
  KnownCommit get_commit() const { return commit_; }
  bool has_loss() const { return !loss_description_.empty(); }
  // Empty unless verify_leader() or verify_view() has failed.
  const std::string& get_loss_description() const { return loss_description_; }

 private:
  struct CommittedEntry {
    View view;
    uint64_t boot_nonce;  // Of the leader of `view`.
    LogIndex index;
  };

  // A value that the leader no longer knows contradicts nothing.
  bool contradicts_commits(const LogEvidence& evidence) const {
    return (log_hash_ && evidence.log_hash && evidence.log_hash != log_hash_) ||
           evidence.extent.boot_nonce.value_or(entry_->boot_nonce) != entry_->boot_nonce ||
           evidence.extent.last_index.value_or(entry_->index) < entry_->index;
  }
  bool record_missing_entry(View view) {
    return record_loss(
        fmt::format("the log of view {} lacks entries that view {} committed through index {}",
                    view, entry_->view, entry_->index));
  }
  bool record_loss(std::string_view evidence) {
    verified_view_.reset();
    loss_description_ = fmt::format(
        "{}, so replicas were started from old disks and may lack acknowledged writes", evidence);
    return false;
  }

  KnownCommit commit_;
  std::optional<CommittedEntry> entry_;
  LogIndex hashed_index_;
  std::optional<uint64_t> log_hash_;  // Through `hashed_index_`.
  std::optional<View> verified_view_;
  LeaderStart leader_start_;  // Of `verified_view_`.
  View view_;
  MonotonicTime first_probe_time_ = kNever;  // In `view_`.
  PerReplica<std::optional<View>> served_views_{};
  std::string loss_description_;
};

}  // namespace cidrel
