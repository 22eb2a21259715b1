#pragma once

#include "cli/member_survey.h"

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

// `status` is an element of fetch_node_statuses().
std::optional<CheckpointDamage> parse_checkpoint_damage(const nlohmann::json& status);
// Waits up to a minute for the repairs under way. Returns whether there were any.
bool wait_for_checkpoint_repairs(const MemberSurvey& survey);

// If a majority has complete logs, but no reachable replica can execute them: returns the replica
// whose checkpoint needs the smallest loss, and among those the one with the best log.
std::optional<ReplicaIndex> choose_damaged_checkpoint(const ReplicaStatuses& statuses,
                                                      const CheckpointDamages& damages);

// Fails if the checkpoint of `source` is damaged, and names the operator's next step.
Status check_checkpoint_is_usable(const Config& config, const CheckpointDamages& damages,
                                  ReplicaIndex source);

// Prints what the members hold that would not vote: all but those of `config` that can take part,
// according to `statuses`. Fails if one may hold acknowledged entries that those voters lack.
Status check_omitted_members(const MemberSurvey& survey, const Config& config,
                             const ReplicaStatuses& statuses);

// Fails if a member has committed a prefix that the log of `source` contradicts. Indexes cannot
// rank two such logs, since reads take indexes too.
Status check_commits_are_kept(const MemberSurvey& survey, const NodeConfig& source,
                              const ReplicaStatus& kept);

// Prints what resuming from `source` keeps and gives up. `commit_point` is that of the LossPlan.
void print_losses(const MemberSurvey& survey, const ReplicaStatuses& statuses, ReplicaIndex source,
                  LogIndex commit_point);

// Prints what the histories lack of the writes that `source` keeps, and which later writes they or
// the archive hold. Fails if a replica has lost its checkpoint and log, but still has such writes.
Status print_history_losses(AdminClient& client, const Config& config,
                            const ReplicaStatuses& statuses, ReplicaIndex source);

// A confirmation computes its plan again. It must not keep less than the operator has seen, so the
// replicas remember a shown plan. The status of `source` includes any kept entries after a gap.
Status bind_plan_to_preview(AdminClient& client, const Config& config,
                            const ReplicaStatuses& statuses, ReplicaIndex source,
                            bool is_confirmed);

}  // namespace cidrel
