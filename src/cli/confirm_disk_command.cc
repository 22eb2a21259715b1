#include <algorithm>
#include <ranges>
#include <thread>

#include "cli/cluster_status.h"
#include "cli/command.h"
#include "cli/member_survey.h"
#include "clock/software_clock.h"
#include "replica/replica_status_json.h"

namespace cidrel {
namespace {

constexpr Duration kPollInterval = 20ms;

struct ConfirmDiskArguments {
  std::string config_path;
  std::string replica_name;
  bool ignores_shutdown_peers = false;
};

struct DiskStatus {
  DiskState state;
  std::string reason;
  std::vector<std::string> awaited_shutdown_peers;
  std::vector<std::string> active_voters;  // Those from which the replica receives.

  bool is_waiting() const { return is_unconfirmed(state) || !awaited_shutdown_peers.empty(); }
};

Result<DiskStatus> fetch_disk_status(const MemberSurvey& survey, const NodeConfig& replica) {
  const nlohmann::json fields = fetch_node_statuses(survey.get_admin_client(), {replica}).front();
  if (!is_node_reachable(fields)) {
    return make_error("{} is unreachable: {}; repeat the command once `cidrel status` shows it",
                      replica.name, get_node_reason(fields));
  }
  CIDREL_ASSIGN_OR_RETURN(const ReplicaStatus status, parse_replica_status(fields));
  std::vector<std::string> active_voters = list_active_replicas(fields);
  std::erase_if(active_voters, [&](const std::string& name) {
    return name == replica.name || !survey.get_voter_config().find_replica_index(name);
  });
  return DiskStatus{status.disk_state, status.reason,
                    fields.value("awaited_shutdown_peers", std::vector<std::string>()),
                    std::move(active_voters)};
}

// Returns why a disk in `state` cannot be confirmed, or nothing.
std::optional<std::string_view> describe_refusal(DiskState state) {
  if (state == DiskState::kIncomplete) {
    return "is empty, damaged or known to be old. Start the other replicas, so that it recovers "
           "from them; if too few disks remain, see `cidrel accept-loss`";
  }
  if (is_copied_disk(state)) {
    return "is a copy, and may lack acknowledged writes. Start all other replicas; if too few "
           "disks remain, see `cidrel accept-loss`";
  }
  if (state == DiskState::kNewlyFormatted) return "is newly formatted. Start all other replicas";
  if (state == DiskState::kLearner) {
    return "has yet to fetch the last change of the members. Start the other replicas, and repeat "
           "the command if `cidrel status` then asks for it";
  }
  return std::nullopt;
}

// Without these peers, a confirmation would stay pending, and take effect at an unknown time.
Status check_peers(const ConfirmDiskArguments& arguments, const DiskStatus& status,
                   size_t min_peer_count) {
  const std::string& name = arguments.replica_name;
  if (!status.awaited_shutdown_peers.empty() && !arguments.ignores_shutdown_peers) {
    return make_error(
        "nothing was changed: {} first needs a replica that it reached at its last stop; start {}, "
        "on an empty directory if its disk is lost, or see --without-shutdown-peers",
        name, fmt::join(status.awaited_shutdown_peers, " or "));
  }
  if (!status.is_waiting() || status.active_voters.size() >= min_peer_count) return {};
  return make_error(
      "nothing was changed: {} receives from {} other replicas, and a majority needs {}; start or "
      "reconnect them first",
      name, status.active_voters.size(), min_peer_count);
}

// A replica that has just started has not yet received from its peers.
Result<DiskStatus> wait_for_peers(const ConfirmDiskArguments& arguments, const MemberSurvey& survey,
                                  const NodeConfig& replica, size_t min_peer_count) {
  const MonotonicTime deadline = read_monotonic_time() + kActionStatusTimeout;
  while (true) {
    CIDREL_ASSIGN_OR_RETURN(DiskStatus status, fetch_disk_status(survey, replica));
    const Status result = check_peers(arguments, status, min_peer_count);
    if (result) return status;
    if (read_monotonic_time() >= deadline) return result.get_error();
    std::this_thread::sleep_for(kPollInterval);
  }
}

Result<DiskStatus> wait_for_confirmation(const MemberSurvey& survey, const NodeConfig& replica) {
  constexpr Duration kTimeout = 30s;
  const MonotonicTime deadline = read_monotonic_time() + kTimeout;
  while (true) {
    CIDREL_ASSIGN_OR_RETURN(DiskStatus status, fetch_disk_status(survey, replica));
    if (!is_unconfirmed(status.state)) return status;
    if (read_monotonic_time() >= deadline) {
      return make_error(
          "{} did not store the confirmation within {} s, but may still do so unless it is "
          "restarted: {}",
          replica.name, kTimeout / 1s, status.reason);
    }
    std::this_thread::sleep_for(kPollInterval);
  }
}

// The confirmation lets `name` form a majority with the voters that it reaches. Unless a disk was
// rolled back, every majority holds each committed entry.
Status check_disk_is_not_contradicted(const MemberSurvey& survey, const std::string& name,
                                      const DiskStatus& disk) {
  std::vector<std::string> holder_names = disk.active_voters;
  // No view change reads their logs.
  std::erase_if(holder_names, [&](const std::string& peer_name) {
    const std::optional<ReplicaStatus>& status = survey.get_member(peer_name).status;
    return !status || status->state == ReplicaState::kDiverged ||
           status->state == ReplicaState::kLearning || describe_refusal(status->disk_state);
  });
  holder_names.insert(holder_names.begin(), name);
  Status status = survey.check_commits_are_held(holder_names, [&](const std::string& other) {
    return std::ranges::count(holder_names, other) == 0;
  });
  const auto get_missing_position = [&](const std::string& holder_name) {
    const std::optional<ReplicaStatus>& holder = survey.get_member(holder_name).status;
    return holder ? holder->missing_archived_position : Position();
  };
  if (const Position position =
          std::ranges::min(holder_names | std::views::transform(get_missing_position));
      position != Position()) {
    status = make_error("the archive has a write at position {}, which the logs of {} lack",
                        position, fmt::join(holder_names, ", "));
  }
  if (status) return {};
  return make_error(
      "nothing was changed: {}. A disk was rolled back, or the voters that hold those writes are "
      "not connected. Start those voters, or see `cidrel accept-loss`",
      status.get_error().message);
}

Status confirm_disk(const ConfirmDiskArguments& arguments) {
  CIDREL_ASSIGN_OR_RETURN(const MemberSurvey survey, MemberSurvey::collect(arguments.config_path));
  const Config& config = survey.get_voter_config();
  CIDREL_ASSIGN_OR_RETURN(const ReplicaIndex index,
                          find_voter_index(config, arguments.replica_name));
  const NodeConfig& replica = config.replicas[index];
  CIDREL_ASSIGN_OR_RETURN(DiskStatus status,
                          wait_for_peers(arguments, survey, replica, config.replicas.size() / 2));
  if (status.is_waiting()) {
    // Further peers may have started meanwhile.
    CIDREL_ASSIGN_OR_RETURN(const MemberSurvey newest,
                            MemberSurvey::collect(arguments.config_path));
    if (newest.list_voter_names() != survey.list_voter_names())
      return make_error("nothing was changed: the voters have changed; repeat the command");
    CIDREL_RETURN_IF_ERROR(check_disk_is_not_contradicted(newest, replica.name, status));
  }
  const bool was_unconfirmed = status.is_waiting();
  if (!status.awaited_shutdown_peers.empty()) {
    CIDREL_RETURN_IF_ERROR(survey.get_admin_client().call(
        replica, "drop_shutdown_record", nlohmann::json::object(), kActionStatusTimeout));
  }
  // A confirmed replica may wait because a peer of its last clean stop has been replaced.
  if (was_unconfirmed || status.state == DiskState::kConfirmed) {
    CIDREL_RETURN_IF_ERROR(survey.get_admin_client().call(
        replica, "confirm_disk", nlohmann::json::object(), kActionStatusTimeout));
    CIDREL_ASSIGN_OR_RETURN(status, wait_for_confirmation(survey, replica));
  }
  if (const auto refusal = describe_refusal(status.state))
    return make_error("cannot confirm the disk of {}: it {}", replica.name, *refusal);
  fmt::print("The disk of {} {} confirmed.\n", replica.name,
             was_unconfirmed ? "is" : "was already");
  return {};
}

}  // namespace

void register_confirm_disk_command(CliCommand& root, const CliContext& /*context*/) {
  const auto arguments = std::make_shared<ConfirmDiskArguments>();
  CliCommand command = root.add_subcommand(
      "confirm-disk", "State that a rebooted replica's disk was not rolled back");
  command.add_config_option(arguments->config_path);
  command
      .add_option("name", &arguments->replica_name,
                  "The replica. If its disk was rolled back, acknowledged writes can be lost")
      .require();
  command.add_option("--without-shutdown-peers", &arguments->ignores_shutdown_peers,
                     "Also end the wait for the replicas that it reached at its last stop. Until "
                     "one of those is back, a rollback of this disk can lose acknowledged writes");
  command.set_action([arguments] { return confirm_disk(*arguments); });
}

}  // namespace cidrel
