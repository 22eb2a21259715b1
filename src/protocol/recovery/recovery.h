#pragma once

#include <optional>
#include <string>

#include "protocol/recovery/incarnation_round.h"
#include "protocol/sync/log_installer.h"

namespace cidrel {

// Rejoins a replica whose disk is empty or incomplete. It has lost its record of its votes, so:
//
// 1. f+1 other normal replicas durably record the highest incarnation that any of them reports.
// 2. It takes the next one, and f+1 record that too. The leader of their highest view is one.
// 3. It copies that leader's whole log as of the recording.
//
// Whatever its earlier incarnations sent is then either reflected in that log, or rejected. Because
// of step 1, incarnation n+1 exists only once every later recovery will learn of n. So no aborted
// recovery leaves a higher incarnation behind, and one that a peer reports proves an old disk.
class Recovery {
 public:
  // `attempt` is as for IncarnationRound.
  Recovery(ReplicaContext& context, uint64_t attempt);

  void handle_reply(ReplicaIndex source, const RecoveryReply& reply);
  // Null until step 3.
  LogInstaller* get_installer() { return installer_ ? &*installer_ : nullptr; }
  // Continues step 3 after the commit point has moved.
  void restart_copy();
  // After kStaged, the log has been installed and the disk is complete.
  LogInstaller::Progress poll();

  std::string describe_progress() const;

 private:
  enum class Phase { kWaitingForPeers, kRecordingPrevious, kRecordingNew };

  ReplicaMask get_complete_peers() const;
  // Requests new replies, and ignores those to earlier requests.
  void start_phase(Phase phase);
  void start_copy_if_leader_replied(View view);

  ReplicaContext& context_;
  Phase phase_ = Phase::kWaitingForPeers;
  IncarnationRound round_;
  std::optional<LogInstaller> installer_;
  bool is_copy_restarted_ = false;  // The commit point has moved since the replies.
};

}  // namespace cidrel
