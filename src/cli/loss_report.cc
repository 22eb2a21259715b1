#include "cli/loss_report.h"

#include <thread>

#include "cli/cluster_status.h"
#include "clock/software_clock.h"
#include "disk/posix_file_system.h"
#include "history/history_tools.h"
#include "protocol/types/quorum.h"

namespace cidrel {
namespace {

using Stage = CheckpointDamage::Stage;

CheckpointDamages survey_checkpoints(AdminClient& client, const Config& config) {
  CheckpointDamages damages;
  for (const nlohmann::json& status : fetch_node_statuses(client, config.replicas)) {
    std::optional<CheckpointDamage>& damage = damages.emplace_back();
    if (!status.contains("checkpoint_damage") || !status.value("has_damaged_checkpoint", true))
      continue;
    damage = {.description = status.value("checkpoint_damage", ""),
              .hashed_index = {status.value("hashed_index", uint64_t{0})}};
    if (const std::string lack = status.value("checkpoint_lacks", ""); !lack.empty()) {
      damage->stage = lack == "request_ids" ? Stage::kLacksRequestIds : Stage::kLacksState;
    }
  }
  return damages;
}

// The kept disk may be from before a renewal or an accepted loss, and then knows no later log.
void print_archive_losses(const Config& config, const ReplicaStatus& kept) {
  const auto logs =
      list_archived_logs(*create_posix_file_system(), config.history.archive, config.cluster_id);
  if (!logs) {
    fmt::print("Whether the archive holds later writes is unknown: {}\n", logs.get_error().message);
    return;
  }
  for (const auto& [id, last_position] : *logs) {
    // Once the kept log is archived, it covers those of its predecessors' writes that are valid.
    const bool is_superseded =
        logs->contains(kept.lineage.id.value) && (id == 0 || kept.lineage.replaces_log({id}));
    if (is_superseded || last_position <= kept.commit_position) continue;
    fmt::print(
        "The archive holds the writes through position {} of the log {:016x}, and it would give up "
        "those that it does not keep. `cidrel restore --archive-of` with that --log-id recovers "
        "them in a new cluster.\n",
        last_position, id);
  }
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
  const auto get_log_rank = [&](ReplicaIndex index) {
    return std::tuple(statuses[index]->last_normal_view, statuses[index]->sync_point,
                      damages[index]->hashed_index);
  };
  std::optional<ReplicaIndex> choice;
  uint32_t complete_count = 0;
  LogIndex intact_index;  // The newest entry that a replica with an intact checkpoint has.
  for (ReplicaIndex index = 0; index < statuses.size(); ++index) {
    if (!statuses[index] || statuses[index]->state == ReplicaState::kRecovering) continue;
    ++complete_count;
    if (!damages[index]) {
      intact_index = std::max(intact_index, statuses[index]->sync_point);
      continue;
    }
    if (!choice || std::pair(damages[index]->stage, get_log_rank(*choice)) <
                       std::pair(damages[*choice]->stage, get_log_rank(index)))
      choice = index;
  }
  if (!choice || intact_index >= statuses[*choice]->executed_index) return std::nullopt;
  return 2 * complete_count > statuses.size() ? choice : std::nullopt;
}

Status check_checkpoint_is_usable(const Config& config, const CheckpointDamages& damages,
                                  ReplicaIndex source) {
  const std::optional<CheckpointDamage>& damage = damages[source];
  if (!damage) return {};
  const NodeConfig& replica = config.replicas[source];
  if (damage->stage == Stage::kRepairing) {
    return make_error("nothing was changed: on {}, {}; repeat the command once that has ended",
                      replica.name, damage->description);
  }
  if (damage->stage == Stage::kLacksRequestIds) {
    return make_error(
        "nothing was changed: on {}, {}. Bring back a replica or the archive that has them, and "
        "wait while a lagging replica makes progress. "
        "Otherwise stop all nodes, and found a new cluster with `cidrel restore --from {} "
        "--discard-lost-request-ids`",
        replica.name, damage->description, replica.data_directory);
  }
  return make_error(
      "nothing was changed: on {}, {}. Use `cidrel restore` with a backup, or move that data "
      "directory aside to resume from another log",
      replica.name, damage->description);
}

void print_losses(const Config& config, const ReplicaStatuses& statuses, ReplicaIndex source,
                  LogIndex commit_point) {
  const ReplicaStatus& kept = *statuses[source];
  fmt::print("It would keep the writes through position {}, and those of {} further batches.\n",
             kept.commit_position,
             kept.last_index - std::min(kept.executed_index, kept.commit_point));
  // A single replica is a majority, so its whole log commits.
  if (statuses.size() > 1 && kept.last_index > commit_point) {
    fmt::print(
        "The last {} of those batches, at the indexes {} to {}, are unconfirmed: the cluster may "
        "have dropped their writes, or acknowledged them with other positions and replies.\n",
        kept.last_index - commit_point, commit_point + 1, kept.last_index);
  }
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
}

Status print_history_losses(AdminClient& client, const Config& config,
                            const ReplicaStatuses& statuses, ReplicaIndex source) {
  const ReplicaStatus& kept = *statuses[source];
  const std::vector<nlohmann::json> nodes = fetch_node_statuses(client, config.replicas);
  if (nodes[source].contains("history_gap")) {
    fmt::print(
        "The history of {} lacks {}. LOG.READ fails for those that no other replica or archive "
        "has.\n",
        config.replicas[source].name, nodes[source].value("history_gap", ""));
  }
  if (config.history.archive.is_enabled()) print_archive_losses(config, kept);
  for (ReplicaIndex index = 0; index < statuses.size(); ++index) {
    const Position position{nodes[index].value("orphaned_position", uint64_t{0})};
    if (!statuses[index] || position <= kept.commit_position) continue;
    const std::string& name = config.replicas[index].name;
    if (statuses[index]->last_index == LogIndex()) {
      return make_error(
          "nothing was changed: {} has lost its checkpoint, but its history holds the writes "
          "through position {}. Use `cidrel restore --from` with its data directory, or move that "
          "directory aside to give them up",
          name, position);
    }
    fmt::print(
        "The history of {} holds the writes through position {}. Those that the kept batches do "
        "not include would be given up.\n",
        name, position);
  }
  return {};
}

Status bind_plan_to_preview(AdminClient& client, const Config& config,
                            const ReplicaStatuses& statuses, ReplicaIndex source,
                            bool is_confirmed) {
  std::vector<NodeConfig> reachable_replicas;
  std::vector<std::string> unreachable_names;
  for (ReplicaIndex index = 0; index < statuses.size(); ++index) {
    if (statuses[index]) {
      reachable_replicas.push_back(config.replicas[index]);
    } else {
      unreachable_names.push_back(config.replicas[index].name);
    }
  }
  nlohmann::json request = nlohmann::json::object();
  if (!is_confirmed) request["source"] = config.replicas[source].name;
  for (const auto& response : client.call_all(reachable_replicas, "preview_loss", request, 5s)) {
    if (!response) return response.get_error();
    const std::string name = response->value("previous_source", "");
    if (!is_confirmed || std::ranges::count(unreachable_names, name) == 0) continue;
    return make_error(
        "nothing was changed: the plan that was shown keeps the log of {}, which is now "
        "unreachable; start it, or review the new plan without --confirm-data-loss",
        name);
  }
  return {};
}

}  // namespace cidrel
