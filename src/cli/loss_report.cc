#include "cli/loss_report.h"

#include <thread>

#include "cli/cluster_status.h"
#include "clock/software_clock.h"
#include "protocol/quorum.h"

namespace cidrel {
namespace {

using Stage = CheckpointDamage::Stage;

CheckpointDamages survey_checkpoints(AdminClient& client, const Config& config) {
  CheckpointDamages damages;
  for (const nlohmann::json& status : fetch_node_statuses(client, config.replicas)) {
    std::optional<CheckpointDamage>& damage = damages.emplace_back();
    if (!status.contains("checkpoint_damage")) continue;
    damage = {.description = status.value("checkpoint_damage", "")};
    if (const std::string lack = status.value("checkpoint_lacks", ""); !lack.empty()) {
      damage->stage = lack == "request_ids" ? Stage::kLacksRequestIds : Stage::kLacksState;
    }
  }
  return damages;
}

}  // namespace

CheckpointDamages fetch_checkpoint_damages(AdminClient& client, const Config& config) {
  const auto is_repairing = [](const auto& damage) {
    return damage && damage->stage == Stage::kRepairing;
  };
  for (const MonotonicTime deadline = read_monotonic_time() + 1min;;) {
    CheckpointDamages damages = survey_checkpoints(client, config);
    if (std::ranges::none_of(damages, is_repairing) || read_monotonic_time() >= deadline)
      return damages;
    std::this_thread::sleep_for(100ms);
  }
}

std::optional<ReplicaIndex> choose_damaged_checkpoint(const ReplicaStatuses& statuses,
                                                      const CheckpointDamages& damages) {
  std::optional<ReplicaIndex> choice;
  uint32_t complete_count = 0;
  for (ReplicaIndex index = 0; index < statuses.size(); ++index) {
    if (!statuses[index] || statuses[index]->state == ReplicaState::kRecovering) continue;
    if (!damages[index]) return std::nullopt;
    ++complete_count;
    if (!choice || damages[index]->stage < damages[*choice]->stage) choice = index;
  }
  return 2 * complete_count > statuses.size() ? choice : std::nullopt;
}

Status print_losses(const Config& config, const ReplicaStatuses& statuses,
                    const CheckpointDamages& damages, ReplicaIndex source) {
  const std::string& name = config.replicas[source].name;
  if (const std::optional<CheckpointDamage>& damage = damages[source]) {
    if (damage->stage == Stage::kRepairing) {
      return make_error("nothing was changed: on {}, {}; repeat the command once that has ended",
                        name, damage->description);
    }
    if (damage->stage == Stage::kLacksState) {
      return make_error(
          "nothing was changed: on {}, {}. Use `cidrel restore` with a backup, or move that data "
          "directory aside to resume from another log",
          name, damage->description);
    }
    fmt::print("It would give up request IDs, whose retries would take effect again: {}.\n",
               damage->description);
  }

  const ReplicaStatus& kept = *statuses[source];
  fmt::print("It would keep the writes through position {}, and those of {} further batches.\n",
             kept.commit_position,
             kept.last_index - std::min(kept.executed_index, kept.commit_point));
  for (ReplicaIndex index = 0; index < statuses.size(); ++index) {
    const std::optional<ReplicaStatus>& status = statuses[index];
    if (!status || get_epoch(status->last_normal_view) < get_epoch(kept.last_normal_view)) continue;
    if (const LogIndex end = std::max(status->held_index, status->sync_point);
        end > kept.last_index) {
      fmt::print("It would give up {} batches, at the indexes {} to {}, that {} has held.\n",
                 end - kept.last_index, kept.last_index + 1, end, config.replicas[index].name);
    }
  }
  fmt::print("It would give up any later write that only a lost disk or damaged record held.\n");
  return {};
}

Status give_up_request_ids(AdminClient& client, const Config& config,
                           const CheckpointDamages& damages, ReplicaIndex source) {
  if (!damages[source]) return {};
  CIDREL_RETURN_IF_ERROR(
      client.call(config.replicas[source], "give_up_request_ids", nlohmann::json::object(), 5s));
  return {};
}

}  // namespace cidrel
