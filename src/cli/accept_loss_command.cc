#include <thread>

#include "cli/cluster_status.h"
#include "cli/command.h"
#include "cli/forced_voters.h"
#include "cli/gap_entries.h"
#include "cli/loss_report.h"
#include "cli/member_survey.h"
#include "clock/software_clock.h"
#include "config/member_config.h"
#include "os/entropy.h"
#include "protocol/membership/membership_change.h"
#include "protocol/recovery/loss_acceptance.h"
#include "protocol/types/quorum.h"
#include "replica/replica_status_json.h"

namespace cidrel {
namespace {

struct AcceptLossArguments {
  std::string config_path;
  bool is_confirmed = false;
  std::optional<std::string> voter_names;
};

void print_plan(const Config& config, const ReplicaStatuses& statuses, ReplicaIndex source) {
  for (ReplicaIndex index = 0; index < statuses.size(); ++index) {
    const std::string& name = config.replicas[index].name;
    const std::optional<ReplicaStatus>& status = statuses[index];
    if (status && status->state == ReplicaState::kDiverged) {
      fmt::print("{}: ignored until it is restarted, because {}\n", name, status->reason);
    } else if (status) {
      fmt::print("{}: log_id {:?}, last normal view {}, log through index {}, commit position {}\n",
                 name, format_log_id(status->lineage.id), status->last_normal_view,
                 status->last_index, status->commit_position);
    } else {
      fmt::print("{}: unreachable; writes that only it holds will be lost\n", name);
    }
  }
  fmt::print("The cluster would resume from the log of {}.\n", config.replicas[source].name);
}

// Every log of release 0.1.0 gets the same log_id. A replica with a later write knows where that
// release's writes end.
Status check_upgraded_logs_agree(const std::vector<nlohmann::json>& statuses) {
  const auto get_position = [](const auto& status) {
    return status.value("untagged_position", uint64_t{0});
  };
  const auto get_tag = [](const auto& status) {
    return status.value("first_log_tag", uint64_t{0});
  };
  for (const nlohmann::json& upgraded : statuses) {
    for (const nlohmann::json& other : statuses) {
      if (get_tag(upgraded) == 0 || get_position(other) == 0 ||
          upgraded.value("log_id", "") != other.value("log_id", ""))
        continue;
      if (get_tag(other) == 0 ? get_position(other) <= get_position(upgraded)
                              : get_tag(other) == get_tag(upgraded))
        continue;
      return make_error(
          "{} and {} hold unrelated logs, with {} and {} writes of an earlier release; move away "
          "the "
          "data directories of the log to give up",
          upgraded.value("name", ""), other.value("name", ""), get_position(upgraded),
          get_position(other));
    }
  }
  return {};
}

LogLineage parse_stored_lineage(const nlohmann::json& status) {
  return parse_lineage_fields(status.value("stored_log", status));
}

// Whether `successor` has all entries of the replica with `status`, or has given them up.
bool continues_stored_log(const LogLineage& successor, const nlohmann::json& status) {
  const LogId id = parse_stored_lineage(status).get_stable_id();
  if (id == LogId{} || id == successor.get_stable_id()) return true;
  // The replica has nothing but the restored state that `successor` begins with.
  if (successor.origin_hash != 0 && status.value("last_index", uint64_t{0}) == 1 &&
      status.value("restored_origin", "") == format_log_id({successor.origin_hash}))
    return true;
  const View view{status.value("last_normal_view", uint64_t{0})};
  const std::optional<RenewalPoint>& point = successor.renewal_point;
  if (!point || get_epoch(point->view) > get_epoch(view)) return successor.replaces_log(id);
  return continues_by_renewal(successor, id, view, {status.value("commit_point", uint64_t{0})});
}

bool holds_entries(const nlohmann::json& status) {
  return status.value("last_index", uint64_t{0}) > 0 &&
         status.value("protocol_state", "") != "diverged";
}

// Whether the replica with `status` has only a restored state, with whose writes the checkpoint of
// `successor` begins.
bool has_restored_writes(AdminClient& client, const NodeConfig& successor,
                         const nlohmann::json& status) {
  constexpr Duration kScanTimeout = 1min;
  if (status.value("last_index", uint64_t{0}) != 1 || !status.contains("restored_writes"))
    return false;
  const nlohmann::json& writes = status.at("restored_writes");
  const Result<Bytes> hash = client.get_rpc_client().call(
      successor.address, "get_request_hash", encode_values(writes.value("position", uint64_t{0})),
      kScanTimeout);
  return hash && decode_value<Hash128>(*hash) == Hash128{.low = writes.value("low", uint64_t{0}),
                                                         .high = writes.value("high", uint64_t{0})};
}

// A replica that has lost its write-ahead log has no log_id, so plan_loss_acceptance() cannot tell
// which log its checkpoint comes from.
Status check_stored_logs_are_related(AdminClient& client, const Config& config,
                                     const std::vector<nlohmann::json>& statuses) {
  const auto continues_restored_state = [&](const nlohmann::json& successor,
                                            const nlohmann::json& status) {
    return successor.value("last_index", uint64_t{0}) > 1 &&
           has_restored_writes(client, config.replicas[&successor - statuses.data()], status);
  };
  for (const nlohmann::json& damaged : statuses) {
    if (!holds_entries(damaged) || !damaged.contains("stored_log")) continue;
    const LogLineage stored = parse_stored_lineage(damaged);
    for (const nlohmann::json& other : statuses) {
      if (!holds_entries(other)) continue;
      const LogLineage lineage = parse_stored_lineage(other);
      if (continues_stored_log(stored, other) || continues_stored_log(lineage, damaged) ||
          continues_restored_state(damaged, other) || continues_restored_state(other, damaged)) {
        continue;
      }
      return make_error(
          "{} holds a checkpoint of log_id {:?}, and {} the unrelated log_id {:?}; move away the "
          "data directories of the log to give up",
          damaged.value("name", ""), format_log_id(stored.id), other.value("name", ""),
          format_log_id(lineage.id));
    }
  }
  return {};
}

// The new log also replaces the logs that only a checkpoint names. Its replicas search the archive
// under those IDs.
void add_replaced_stored_logs(const std::vector<nlohmann::json>& statuses, LogLineage& lineage) {
  for (const nlohmann::json& status : statuses) {
    // The ID that is derived for a restored checkpoint belongs to no log.
    if (!holds_entries(status) || !status.contains("stored_log") ||
        status.contains("restored_origin"))
      continue;
    const LogLineage stored = parse_stored_lineage(status);
    lineage.add_replaced_log(stored.id);
    for (const LogId id : stored.replaced_ids) lineage.add_replaced_log(id);
  }
}

Status require_confirmation(const AcceptLossArguments& arguments) {
  if (arguments.is_confirmed) return {};
  return make_error(
      "nothing was changed: acknowledged writes may be lost for good, so repeat the command with "
      "--confirm-data-loss");
}

// A replica refuses the plan until it has noticed that a peer has just stopped, and has entered the
// forced generation of `request`, if that has one.
Status send_plan(AdminClient& client, const NodeConfig& replica, const nlohmann::json& request) {
  const bool is_forced = request.contains("membership");
  const MonotonicTime deadline = read_monotonic_time() + (is_forced ? kActionStatusTimeout : 1s);
  while (true) {
    const bool is_last_attempt = read_monotonic_time() >= deadline;
    Result<nlohmann::json> response = nlohmann::json::object();
    if (is_forced) response = client.call(replica, "force_membership", request, 5s);
    if (response) response = client.call(replica, "accept_loss", request, 5s);
    if (response) return {};
    if (is_last_attempt) return response.get_error();
    std::this_thread::sleep_for(20ms);
  }
}

ReplicaIndex get_plan_source(const Config& config, const LossPlan& plan) {
  return Quorums(static_cast<uint32_t>(config.replicas.size())).get_leader(plan.view);
}

// `config` has the voters that accept the loss.
Result<LossPlan> compute_plan(AdminClient& client, const Config& config,
                              const ReplicaStatuses& statuses) {
  const auto read_log_hash = [&](ReplicaIndex replica, LogIndex index) {
    return fetch_log_hash(client, config.replicas[replica], index);
  };
  CIDREL_ASSIGN_OR_RETURN(LossPlan plan,
                          plan_loss_acceptance(statuses, generate_random_integer(), read_log_hash));
  const std::vector<nlohmann::json> node_statuses = fetch_node_statuses(client, config.replicas);
  CIDREL_RETURN_IF_ERROR(check_upgraded_logs_agree(node_statuses));
  CIDREL_RETURN_IF_ERROR(check_stored_logs_are_related(client, config, node_statuses));
  add_replaced_stored_logs(node_statuses, plan.lineage);
  return plan;
}

struct ReviewedPlan {
  LossPlan plan;
  uint64_t gap_page_count = 0;  // See KeptGapEntries.
};

// Makes every check, and prints the plan. No member gives anything up.
Result<ReviewedPlan> review_plan(const AcceptLossArguments& arguments, const MemberSurvey& survey,
                                 const Config& config, const ReplicaStatuses& statuses,
                                 const CheckpointDamages& damages) {
  AdminClient& client = survey.get_admin_client();
  if (const auto source = choose_damaged_checkpoint(statuses, damages))
    return check_checkpoint_is_usable(config, damages, *source).get_error();
  CIDREL_ASSIGN_OR_RETURN(LossPlan plan, compute_plan(client, config, statuses));
  const ReplicaIndex source = get_plan_source(config, plan);
  CIDREL_RETURN_IF_ERROR(check_omitted_members(survey, config, statuses));
  CIDREL_RETURN_IF_ERROR(
      check_commits_are_kept(survey, config.replicas[source], *statuses[source]));
  print_plan(config, statuses, source);
  CIDREL_RETURN_IF_ERROR(check_checkpoint_is_usable(config, damages, source));
  CIDREL_ASSIGN_OR_RETURN(
      const std::optional<KeptGapEntries> gap_entries,
      copy_gap_entries(survey, config.replicas[source], *statuses[source], arguments.is_confirmed));
  ReplicaStatuses extended_statuses = statuses;
  if (gap_entries) {
    fmt::print("It would add the batches through index {} that {} holds after a gap in its log.\n",
               gap_entries->last_index, gap_entries->holder_name);
    extended_statuses[source]->last_index = gap_entries->last_index;
  }
  print_losses(survey, extended_statuses, source, plan.commit_point);
  CIDREL_RETURN_IF_ERROR(print_history_losses(client, config, statuses, source));
  CIDREL_RETURN_IF_ERROR(
      bind_plan_to_preview(client, config, extended_statuses, source, arguments.is_confirmed));
  CIDREL_RETURN_IF_ERROR(require_confirmation(arguments));
  return ReviewedPlan{std::move(plan), gap_entries ? gap_entries->page_count : 0};
}

Status accept_loss(const AcceptLossArguments& arguments) {
  CIDREL_ASSIGN_OR_RETURN(MemberSurvey survey, MemberSurvey::collect(arguments.config_path));
  // A repair may still change the logs.
  if (wait_for_checkpoint_repairs(survey)) {
    CIDREL_ASSIGN_OR_RETURN(survey, MemberSurvey::collect(arguments.config_path));
  }
  CIDREL_ASSIGN_OR_RETURN(const std::optional<Membership> forced,
                          plan_forced_generation(survey, arguments.voter_names));
  AdminClient& client = survey.get_admin_client();
  Config config = survey.get_voter_config();
  if (forced) {
    publish_replica_names(*forced, forced->list_voter_slots());
    config.replicas =
        list_member_configs(survey.get_membership_client()->get_config(), forced->voters);
  }
  ReplicaStatuses statuses;
  CheckpointDamages damages;
  for (const NodeConfig& replica : config.replicas) {
    const SurveyedMember& member = survey.get_member(replica.name);
    statuses.push_back(forced && member.status ? predict_forced_status(*member.status, *forced)
                                               : member.status);
    damages.push_back(parse_checkpoint_damage(member.fields));
  }
  CIDREL_ASSIGN_OR_RETURN(const ReviewedPlan reviewed,
                          review_plan(arguments, survey, config, statuses, damages));
  const LossPlan& plan = reviewed.plan;
  const ReplicaIndex source = get_plan_source(config, plan);

  // The source goes first: if it refuses, no other replica has given anything up.
  nlohmann::json request = forced ? make_membership_request(*forced) : nlohmann::json::object();
  request["view"] = plan.view.value;
  request["incarnations"] = plan.incarnations.values;
  add_lineage_fields(plan.lineage, request);
  nlohmann::json source_request = request;
  source_request["gap_page_count"] = reviewed.gap_page_count;
  source_request["source_last_index"] = statuses[source]->last_index.value;
  CIDREL_RETURN_IF_ERROR(send_plan(client, config.replicas[source], source_request));
  for (ReplicaIndex index = 0; index < statuses.size(); ++index) {
    if (index == source || !statuses[index]) continue;
    const NodeConfig& replica = config.replicas[index];
    if (const auto response = send_plan(client, replica, request); !response) {
      fmt::print(stderr, "{}: {}\n", replica.name, response.get_error().message);
    }
  }
  if (const auto leader = wait_for_leader(client, config, plan.view, plan.lineage.id); !leader) {
    if (!forced) return leader.get_error();
    return make_error(
        "{}. The takeover is pending: it completes when a majority of the new voters meets, and "
        "is undone if they find that the replaced log serves",
        leader.get_error().message);
  }
  fmt::print("The new log_id is {}.\n", format_log_id(plan.lineage.id));
  return {};
}

}  // namespace

void register_accept_loss_command(CliCommand& root, const CliContext& /*context*/) {
  const auto arguments = std::make_shared<AcceptLossArguments>();
  CliCommand command = root.add_subcommand(
      "accept-loss", "Resume from the best remaining log when too few disks are complete");
  command.add_config_option(arguments->config_path);
  command.add_option("--confirm-data-loss", &arguments->is_confirmed,
                     "Give up the writes that the log lacks. Without it, only the plan is shown");
  command.add_option(
      "--voters", &arguments->voter_names,
      "The members that take over, between commas, such as those of a standby region");
  command.set_action([arguments] { return accept_loss(*arguments); });
}

}  // namespace cidrel
