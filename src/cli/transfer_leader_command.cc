#include <algorithm>
#include <thread>

#include "cli/command.h"
#include "cli/membership_client.h"
#include "cli/replica_survey.h"
#include "clock/software_clock.h"

namespace cidrel {
namespace {

struct TransferArguments {
  std::string config_path;
  std::optional<std::string> successor_name;
};

// A successor that stalls for the leader timeout loses its view to another replica.
constexpr int kMaxAttemptCount = 3;
// A follower cannot lead during a stall, nor until it has reported that it follows a new leader.
constexpr Duration kRefusalTimeout = 10s;
constexpr Duration kRetryInterval = 100ms;

// Returns the refusal, if another call may succeed.
Result<std::optional<Error>> try_transfer(const TransferArguments& arguments,
                                          int attempt_count = 1) {
  CIDREL_ASSIGN_OR_RETURN(const Config config, load_voter_config(arguments.config_path));
  std::optional<ReplicaIndex> successor;
  nlohmann::json request{{"successor", nullptr}};
  if (arguments.successor_name) {
    CIDREL_ASSIGN_OR_RETURN(successor, find_voter_index(config, *arguments.successor_name));
    request["successor"] = *arguments.successor_name;
  }
  CIDREL_ASSIGN_OR_RETURN(const auto client, AdminClient::create(config));
  CIDREL_ASSIGN_OR_RETURN(const ReplicaStatuses statuses, fetch_replica_statuses(*client, config));
  const std::optional<ReplicaIndex> leader = find_leader(statuses);
  const auto member_count = std::ranges::count_if(statuses, [](const auto& status) {
    return status && status->state != ReplicaState::kRecovering &&
           status->state != ReplicaState::kDiverged;
  });
  if (2 * member_count < std::ssize(statuses)) {
    return make_error(
        "{} of {} replicas are reachable with complete disks, and a leader needs {}; see `cidrel "
        "status`",
        member_count, statuses.size(), statuses.size() / 2 + 1);
  }
  const auto is_changing_view = [](const std::optional<ReplicaStatus>& status) {
    return status && status->state == ReplicaState::kViewChange;
  };
  if (!leader && attempt_count < kMaxAttemptCount &&
      std::ranges::any_of(statuses, is_changing_view)) {
    CIDREL_RETURN_IF_ERROR(wait_for_leader(*client, config, View{}));
    return try_transfer(arguments, attempt_count + 1);
  }
  if (!leader)
    return std::optional(make_error("no reachable replica is the leader; see `cidrel status`"));
  if (successor && !statuses[*successor]) {
    return make_error("{} is unreachable", *arguments.successor_name);
  }

  View view = statuses[*leader]->view;
  if (leader != successor) {
    const auto reply = client->call(config.replicas[*leader], "transfer_leader", request, 5s);
    if (!reply && reply.get_error().error_number == 0) return std::optional(reply.get_error());
    CIDREL_RETURN_IF_ERROR(reply);
    ++view;
  }
  CIDREL_ASSIGN_OR_RETURN(const ReplicaIndex new_leader, wait_for_leader(*client, config, view));
  if (successor ? new_leader != successor : new_leader == leader) {
    if (attempt_count < kMaxAttemptCount) return try_transfer(arguments, attempt_count + 1);
    return make_error("the view change ended with {} as the leader",
                      config.replicas[new_leader].name);
  }
  return std::optional<Error>();
}

Status transfer_leader(const TransferArguments& arguments) {
  for (MonotonicTime deadline = kNever;; std::this_thread::sleep_for(kRetryInterval)) {
    CIDREL_ASSIGN_OR_RETURN(const std::optional<Error> refusal, try_transfer(arguments));
    if (!refusal) return {};
    deadline = std::min(deadline, read_monotonic_time() + kRefusalTimeout);
    if (read_monotonic_time() >= deadline) return *refusal;
  }
}

}  // namespace

void register_transfer_leader_command(CliCommand& root, const CliContext& /*context*/) {
  const auto arguments = std::make_shared<TransferArguments>();
  CliCommand command = root.add_subcommand("transfer-leader", "Make another replica the leader");
  command.add_config_option(arguments->config_path);
  command.add_option("successor,--to", &arguments->successor_name,
                     "The replica that takes over; by default the leader chooses");
  command.set_action([arguments] { return transfer_leader(*arguments); });
}

}  // namespace cidrel
