#pragma once

#include <algorithm>
#include <cstdint>
#include <string>

#include "protocol/types/disk_state.h"
#include "protocol/types/log_lineage.h"

namespace cidrel {

enum class ReplicaState : uint8_t {
  kNormal,
  kViewChange,
  kRestarting,  // The disk looks complete; peers have yet to confirm that it is not an old one.
  kRecovering,  // The disk is empty or incomplete.
  kDiverged,    // The state contradicts a majority's. The replica keeps it, and takes no part.
  kLearning,    // The member is not a voter. No message has this state.
};

struct ReplicaStatus {
  ReplicaState state = ReplicaState::kRestarting;
  DiskState disk_state = DiskState::kConfirmed;  // A confirmation shows once it is durable.
  // A majority of complete disks is connected, but cannot serve until a further replica returns or
  // the operator confirms a disk. `reason` says what is awaited.
  bool awaits_disk_confirmation = false;
  ReplicaMask unconfirmed_replicas = 0;  // Among this replica and its connected peers.
  // The peers that the last clean shutdown has named, while the replica waits for one of them.
  ReplicaMask awaited_shutdown_peers = 0;
  bool is_leader = false;
  bool is_recovery_durable = true;  // Otherwise a restart would recover again.
  View view;
  View last_normal_view;
  uint64_t incarnation = 0;
  LogIndex last_index;
  LogIndex sync_point;
  LogIndex commit_point;
  LogIndex executed_index;
  // While recovering: the newest synced entry that the disk is known to have held.
  LogIndex held_index;
  // The replica also stores the entries of `gap_view` after `gap_anchor_index` and through
  // `gap_last_index`; see GapSuffix. All are 0 without a gap.
  View gap_view;
  LogIndex gap_anchor_index;
  LogIndex gap_last_index;
  Position commit_position;
  // An archived position of this log whose write the disk is proven to lack, or 0.
  Position missing_archived_position;
  uint64_t lag_commands = 0;  // Committed writes that the replica has yet to execute.
  uint64_t view_change_count = 0;
  LogLineage lineage;
  std::string reason;  // Why the replica does not serve, or empty.

  LogIndex get_held_end() const { return std::max(last_index, gap_last_index); }
};

}  // namespace cidrel
