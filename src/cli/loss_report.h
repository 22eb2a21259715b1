#pragma once

#include "cli/replica_survey.h"

// What `cidrel accept-loss` would give up because of damaged files.

namespace cidrel {

struct CheckpointDamage {
  enum class Stage { kRepairing, kLacksRequestIds, kLacksState };
  Stage stage = Stage::kRepairing;
  std::string description;
  LogIndex hashed_index;  // The newest entry whose replay the replica can check.
};

// Indexed by ReplicaIndex. An unreachable replica, or one with a usable checkpoint, has none.
using CheckpointDamages = std::vector<std::optional<CheckpointDamage>>;

// Waits up to a minute for the repairs under way.
CheckpointDamages fetch_checkpoint_damages(AdminClient& client, const Config& config);

// If a majority has complete logs, but no reachable replica can execute them: returns the replica
// whose checkpoint needs the smallest loss, and among those the one that can check most of the log.
std::optional<ReplicaIndex> choose_damaged_checkpoint(const ReplicaStatuses& statuses,
                                                      const CheckpointDamages& damages);

// Prints what resuming from `source` gives up. Fails if its checkpoint cannot be used, or not yet.
Status print_losses(const Config& config, const ReplicaStatuses& statuses,
                    const CheckpointDamages& damages, ReplicaIndex source);

// Prints what the histories lack of the writes that `source` keeps, and which later writes they or
// the archive hold. Fails if a replica has lost its checkpoint and log, but still has such writes.
Status print_history_losses(AdminClient& client, const Config& config,
                            const ReplicaStatuses& statuses, ReplicaIndex source);

// Makes `source` use its checkpoint without the request IDs that it has lost, if any, and waits
// for the outcome. Fails if that may change the effect of a logged command. With
// `accepts_changed_replies`, it fails only if an execution hash proves such a change.
Status give_up_request_ids(AdminClient& client, const Config& config,
                           const CheckpointDamages& damages, ReplicaIndex source,
                           bool accepts_changed_replies);

// Waits until `source` has every entry that the replicas of `statuses` may have executed, so that
// give_up_request_ids() checks them all.
Status wait_for_complete_log(AdminClient& client, const Config& config,
                             const ReplicaStatuses& statuses, ReplicaIndex source);

}  // namespace cidrel
