#pragma once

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
      verified_view_.reset();
      loss_description_ = fmt::format(
          "view {} began with a log through index {}, but index {} was committed in view {}, so "
          "replicas were started from old disks and may lack acknowledged writes",
          view, start.index, commit_.index, commit_.view);
      return false;
    }
    verified_view_ = view;
    leader_boot_nonce_ = start.boot_nonce;
    return true;
  }
  bool is_verified(View view) const { return verified_view_ == view; }

  void record_commit(View view, LogIndex index) {
    if (is_verified(view)) commit_.merge({view, index});
  }
  KnownCommit get_commit() const { return commit_; }
  // Empty unless verify_leader() has failed.
  const std::string& get_loss_description() const { return loss_description_; }

 private:
  KnownCommit commit_;
  std::optional<View> verified_view_;
  uint64_t leader_boot_nonce_ = 0;
  std::string loss_description_;
};

}  // namespace cidrel
