#include "cli/loss_report.h"

#include <thread>

#include "cli/cluster_status.h"
#include "clock/software_clock.h"
#include "disk/posix_file_system.h"
#include "history/history_tools.h"
#include "protocol/quorum.h"

namespace cidrel {
namespace {

using Stage = CheckpointDamage::Stage;

constexpr Duration kSourceTimeout = 20s;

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

// No log entry records that request IDs were given up. So a replica that still has them would
// answer retries differently from the others.
Status check_no_replica_keeps_request_ids(const Config& config, const ReplicaStatuses& statuses,
                                          const CheckpointDamages& damages) {
  for (ReplicaIndex index = 0; index < statuses.size(); ++index) {
    const std::optional<ReplicaStatus>& status = statuses[index];
    const std::optional<CheckpointDamage>& damage = damages[index];
    if (status &&
        (damage ? damage->stage != Stage::kRepairing : status->commit_position == Position())) {
      continue;
    }
    return make_error(
        "nothing was changed: {} {}, and may hold request IDs that the others would give up. If it "
        "has stopped with `gets other replies`, keep its directory and follow that error. "
        "Otherwise let it run until it has supplied the IDs, or give up its data directory for "
        "good and start it on an empty one",
        config.replicas[index].name, status ? "has a state of its own" : "is unreachable");
  }
  return {};
}

// Every replica but `source` gets `plan`, even after an error.
Status store_id_loss_plan(AdminClient& client, const Config& config, ReplicaIndex source,
                          const nlohmann::json& plan) {
  std::vector<NodeConfig> peers = config.replicas;
  peers.erase(peers.begin() + source);
  for (const auto& result : client.call_all(peers, "store_id_loss_plan", plan, kSourceTimeout))
    CIDREL_RETURN_IF_ERROR(result);
  return {};
}

void withdraw_id_loss_plan(AdminClient& client, const Config& config, ReplicaIndex source,
                           nlohmann::json plan) {
  plan["id_loss_count"] = 0;
  if (const Status status = store_id_loss_plan(client, config, source, plan); !status) {
    fmt::print(stderr, "warning: restart {}, since its peers may wait for its checkpoint: {}\n",
               config.replicas[source].name, status.get_error().message);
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
  std::optional<ReplicaIndex> choice;
  uint32_t complete_count = 0;
  for (ReplicaIndex index = 0; index < statuses.size(); ++index) {
    if (!statuses[index] || statuses[index]->state == ReplicaState::kRecovering) continue;
    if (!damages[index]) return std::nullopt;
    ++complete_count;
    if (!choice || std::pair(damages[index]->stage, damages[*choice]->hashed_index) <
                       std::pair(damages[*choice]->stage, damages[index]->hashed_index))
      choice = index;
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
    CIDREL_RETURN_IF_ERROR(check_no_replica_keeps_request_ids(config, statuses, damages));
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

Status give_up_request_ids(AdminClient& client, const Config& config,
                           const CheckpointDamages& damages, ReplicaIndex source,
                           bool accepts_changed_replies) {
  if (!damages[source]) return {};
  const NodeConfig& replica = config.replicas[source];
  // The peers record the loss first. Otherwise they could serve with the IDs while the source is
  // down, and its state would later replace theirs.
  CIDREL_ASSIGN_OR_RETURN(nlohmann::json plan, client.call(replica, "create_id_loss_plan",
                                                           nlohmann::json::object(), 5s));
  if (const Status stored = store_id_loss_plan(client, config, source, plan); !stored) {
    withdraw_id_loss_plan(client, config, source, plan);
    return make_error("nothing was changed: {}", stored.get_error().message);
  }
  plan["accepts_changed_replies"] = accepts_changed_replies;
  CIDREL_RETURN_IF_ERROR(client.call(replica, "give_up_request_ids", plan, 5s));
  // The duration of a rebuild grows with the checkpoint, so only an unreachable source times out.
  for (MonotonicTime deadline = read_monotonic_time() + kSourceTimeout;
       read_monotonic_time() < deadline; std::this_thread::sleep_for(100ms)) {
    const nlohmann::json status = fetch_node_statuses(client, {replica}).front();
    if (!is_node_reachable(status) || !status.contains("checkpoint_index")) continue;
    const bool is_usable = !status.contains("checkpoint_damage");
    const bool has_refused =
        status.contains("checkpoint_lacks") && !status.value("is_id_loss_pending", false);
    if ((is_usable || has_refused) &&
        status.value("id_loss_count", 0U) < plan.value("id_loss_count", 0U))
      withdraw_id_loss_plan(client, config, source, plan);
    if (is_usable) return {};
    if (has_refused) {
      return make_error("nothing was changed: on {}, {}", replica.name,
                        status.value("id_loss_refusal", status.value("checkpoint_damage", "")));
    }
    deadline = read_monotonic_time() + kSourceTimeout;
  }
  return make_error(
      "{} has not reported whether it gave up the request IDs. A replica that was executing exits "
      "to load its rebuilt checkpoint: start it, and repeat the command unless the cluster resumes",
      replica.name);
}

Status wait_for_complete_log(AdminClient& client, const Config& config,
                             const ReplicaStatuses& statuses, ReplicaIndex source) {
  std::pair<View, LogIndex> newest;
  for (const std::optional<ReplicaStatus>& status : statuses) {
    if (status && status->lineage.id == statuses[source]->lineage.id)
      newest = std::max(newest, {status->last_normal_view, status->sync_point});
  }
  for (const MonotonicTime deadline = read_monotonic_time() + kSourceTimeout;
       read_monotonic_time() < deadline; std::this_thread::sleep_for(100ms)) {
    CIDREL_ASSIGN_OR_RETURN(const ReplicaStatuses current, fetch_replica_statuses(client, config));
    const std::optional<ReplicaStatus>& status = current[source];
    if (status && status->state == ReplicaState::kNormal &&
        std::pair(status->last_normal_view, status->sync_point) >= newest)
      return {};
  }
  return make_error(
      "nothing was changed: {} is not in a view with the log through index {}, so it cannot check "
      "that log for retries; repeat the command, or add --accept-changed-replies",
      config.replicas[source].name, newest.second);
}

}  // namespace cidrel
