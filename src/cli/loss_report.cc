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
    const bool is_predecessor = id == 0 || kept.lineage.replaces_log({id});
    if (is_predecessor && logs->contains(kept.lineage.id.value)) continue;
    // Any other log has writes of its own at the same positions.
    if ((is_predecessor || id == kept.lineage.id.value) && last_position <= kept.commit_position)
      continue;
    fmt::print(
        "The archive holds the writes through position {} of the log {:016x}, and it would give up "
        "those that it does not keep. `cidrel restore --archive-of` with that --log-id recovers "
        "them in a new cluster.\n",
        last_position, id);
  }
}

}  // namespace

std::optional<CheckpointDamage> parse_checkpoint_damage(const nlohmann::json& status) {
  if (!status.contains("checkpoint_damage") || !status.value("has_damaged_checkpoint", true))
    return std::nullopt;
  CheckpointDamage damage{.description = status.value("checkpoint_damage", ""),
                          .hashed_index = {status.value("hashed_index", uint64_t{0})}};
  if (const std::string lack = status.value("checkpoint_lacks", ""); !lack.empty())
    damage.stage = lack == "request_ids" ? Stage::kLacksRequestIds : Stage::kLacksState;
  return damage;
}

bool wait_for_checkpoint_repairs(const MemberSurvey& survey) {
  const auto is_repairing = [](const nlohmann::json& status) {
    const std::optional<CheckpointDamage> damage = parse_checkpoint_damage(status);
    return damage && damage->stage == Stage::kRepairing;
  };
  std::vector<NodeConfig> replicas;
  for (const SurveyedMember& member : survey.get_members()) {
    if (is_repairing(member.fields)) replicas.push_back(member.config);
  }
  const MonotonicTime deadline = read_monotonic_time() + 1min;
  while (
      std::ranges::any_of(fetch_node_statuses(survey.get_admin_client(), replicas), is_repairing) &&
      read_monotonic_time() < deadline) {
    std::this_thread::sleep_for(100ms);
  }
  return !replicas.empty();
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

Status check_omitted_members(const MemberSurvey& survey, const Config& config,
                             const ReplicaStatuses& statuses) {
  const auto get_committed_progress = [](const ReplicaStatus& status) {
    return std::pair(get_epoch(status.last_normal_view), status.commit_point);
  };
  std::pair<uint64_t, LogIndex> kept_progress;
  View kept_view;
  LogIndex kept_last_index;
  for (const std::optional<ReplicaStatus>& status : statuses) {
    if (!status || status->state == ReplicaState::kLearning) continue;
    kept_progress = std::max(kept_progress, get_committed_progress(*status));
    std::tie(kept_view, kept_last_index) =
        std::max(std::pair(kept_view, kept_last_index),
                 std::pair(status->last_normal_view, status->last_index));
  }

  Status outcome;
  for (const SurveyedMember& member : survey.get_members()) {
    const std::string& name = member.config.name;
    if (const Result<ReplicaIndex> index = config.find_replica_index(name);
        index && !(statuses[*index] && statuses[*index]->state == ReplicaState::kLearning)) {
      continue;
    }
    if (!member.status) {
      fmt::print("{}: unreachable; writes that only it holds will be lost\n", name);
      continue;
    }
    const ReplicaStatus& status = *member.status;
    fmt::print("{} would not vote, and has executed position {}\n", name, status.commit_position);
    // --voters needs three members.
    const std::string_view advice =
        survey.get_members().size() >= 3
            ? "name it in --voters, or stop it to give its writes up"
            : "found a new cluster with `cidrel restore --from` its data directory, or stop it to "
              "give its writes up";
    if (get_committed_progress(status) > kept_progress) {
      outcome = make_error(
          "nothing was changed: {} has committed index {}, but the voters only index {}; {}", name,
          status.commit_point, kept_progress.second, advice);
    } else if (outcome && status.last_normal_view >= kept_view &&
               status.last_index > kept_last_index) {
      // The stored commit point trails the replies.
      outcome = make_error(
          "nothing was changed: {} holds the log through index {}, which may have been "
          "acknowledged, but the voters only through index {}; {}",
          name, status.last_index, kept_last_index, advice);
    }
  }
  return outcome;
}

Status check_commits_are_kept(const MemberSurvey& survey, const NodeConfig& source,
                              const ReplicaStatus& kept) {
  AdminClient& client = survey.get_admin_client();
  for (const SurveyedMember& member : survey.get_members()) {
    const std::optional<ReplicaStatus>& status = member.status;
    // An accepted loss has given up what an earlier epoch has committed.
    if (!status || member.config.name == source.name || status->commit_point == LogIndex{} ||
        status->commit_point > kept.last_index ||
        get_epoch(status->last_normal_view) < get_epoch(kept.last_normal_view) ||
        (status->lineage.get_stable_id() != kept.lineage.get_stable_id() &&
         !kept.lineage.replaces_log(status->lineage.id))) {
      continue;
    }
    CIDREL_ASSIGN_OR_RETURN(const Hash128 hash,
                            fetch_log_hash(client, member.config, status->commit_point));
    const Result<Hash128> kept_hash =
        fetch_log_hash(client, source, status->commit_point, /*may_read_disk=*/true);
    // If the source has released that entry, only the member's own comparison is left.
    if (kept_hash ? *kept_hash == hash : status->state != ReplicaState::kDiverged) continue;
    return make_error(
        "nothing was changed: {0} has committed other entries than {1} through index {2}, so disks "
        "were rolled back; they have executed the positions {3} and {4}. To keep the log of {0}, "
        "move the other data directories away, restart all, and name it in --voters if it is a "
        "learner. To give its writes up, stop it",
        member.config.name, source.name, status->commit_point, status->commit_position,
        kept.commit_position);
  }
  return {};
}

void print_losses(const MemberSurvey& survey, const ReplicaStatuses& statuses, ReplicaIndex source,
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
  for (const SurveyedMember& member : survey.get_members()) {
    const std::optional<ReplicaStatus>& status = member.status;
    if (!status || get_epoch(status->last_normal_view) < get_epoch(kept.last_normal_view)) continue;
    const auto print_range = [&](LogIndex previous, LogIndex last, std::string_view description) {
      previous = std::max(previous, kept.last_index);
      if (last <= previous) return;
      fmt::print("It would give up {} batches, at the indexes {} to {}, that {} {}.\n",
                 last - previous, previous + 1, last, member.config.name, description);
    };
    const LogIndex synced_end = std::max(status->held_index, status->sync_point);
    print_range({}, synced_end, "has held");
    print_range(synced_end, status->last_index, "holds unconfirmed");
    print_range(status->gap_anchor_index, status->gap_last_index, "holds after a gap in its log");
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
  const ReplicaStatus& kept = *statuses[source];
  if (!is_confirmed) {
    request = {{"source", config.replicas[source].name},
               {"view", kept.last_normal_view.value},
               {"last_index", kept.last_index.value}};
  }
  for (const auto& response : client.call_all(reachable_replicas, "preview_loss", request, 5s)) {
    if (!response) return response.get_error();
    if (!is_confirmed) continue;
    const std::string name = response->value("previous_source", "");
    if (std::ranges::count(unreachable_names, name) > 0) {
      return make_error(
          "nothing was changed: the plan that was shown keeps the log of {}, which is now "
          "unreachable; start it, or review the new plan without --confirm-data-loss",
          name);
    }
    const nlohmann::json shown = response->value("previous_plan", nlohmann::json::object());
    const View view{shown.value("view", uint64_t{0})};
    const LogIndex last_index{shown.value("last_index", uint64_t{0})};
    // An earlier view may have other entries at the same indexes.
    if (kept.last_index >= last_index && kept.last_normal_view >= view) continue;
    return make_error(
        "nothing was changed: the plan that was shown keeps the log of view {} through index {}, "
        "but this one that of view {} through index {}; bring back the replicas that it named, or "
        "review the new plan without --confirm-data-loss",
        view, last_index, kept.last_normal_view, kept.last_index);
  }
  return {};
}

}  // namespace cidrel
