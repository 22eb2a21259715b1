#include <thread>

#include "cli/command.h"
#include "cli/loss_report.h"
#include "clock/software_clock.h"
#include "os/entropy.h"
#include "protocol/loss_acceptance.h"
#include "protocol/quorum.h"
#include "replica/replica_status_json.h"

namespace cidrel {
namespace {

struct AcceptLossArguments {
  std::string config_path;
  bool is_confirmed = false;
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

Status require_confirmation(const AcceptLossArguments& arguments) {
  if (arguments.is_confirmed) return {};
  return make_error(
      "nothing was changed: acknowledged writes may be lost for good, so repeat the command with "
      "--confirm-data-loss");
}

// A replica refuses the plan until it has noticed that a peer has just stopped.
Status send_plan(AdminClient& client, const NodeConfig& replica, const nlohmann::json& request) {
  const MonotonicTime deadline = read_monotonic_time() + 1s;
  while (true) {
    const bool is_last_attempt = read_monotonic_time() >= deadline;
    const auto response = client.call(replica, "accept_loss", request, 5s);
    if (response) return {};
    if (is_last_attempt) return response.get_error();
    std::this_thread::sleep_for(100ms);
  }
}

Status accept_loss(const AcceptLossArguments& arguments) {
  CIDREL_ASSIGN_OR_RETURN(const Config config, load_config(arguments.config_path));
  CIDREL_ASSIGN_OR_RETURN(const auto client, AdminClient::create(config));
  const CheckpointDamages damages = fetch_checkpoint_damages(*client, config);
  CIDREL_ASSIGN_OR_RETURN(const ReplicaStatuses statuses, fetch_replica_statuses(*client, config));
  const auto confirm_losses = [&](ReplicaIndex source) {
    Status status = print_losses(config, statuses, damages, source);
    if (status) status = require_confirmation(arguments);
    return status ? give_up_request_ids(*client, config, damages, source) : status;
  };
  if (const auto source = choose_damaged_checkpoint(statuses, damages)) {
    fmt::print("The cluster would resume from the checkpoint of {}.\n",
               config.replicas[*source].name);
    return confirm_losses(*source);
  }

  CIDREL_ASSIGN_OR_RETURN(const LossPlan plan,
                          plan_loss_acceptance(statuses, generate_random_integer()));
  const ReplicaIndex source = Quorums(static_cast<uint32_t>(statuses.size())).get_leader(plan.view);
  print_plan(config, statuses, source);
  CIDREL_RETURN_IF_ERROR(confirm_losses(source));

  // The source goes first: if it refuses, no other replica has given anything up.
  nlohmann::json request{{"view", plan.view.value}};
  add_lineage_fields(plan.lineage, request);
  CIDREL_RETURN_IF_ERROR(send_plan(*client, config.replicas[source], request));
  for (ReplicaIndex index = 0; index < statuses.size(); ++index) {
    if (index == source || !statuses[index]) continue;
    const NodeConfig& replica = config.replicas[index];
    if (const auto response = send_plan(*client, replica, request); !response) {
      fmt::print(stderr, "{}: {}\n", replica.name, response.get_error().message);
    }
  }
  CIDREL_RETURN_IF_ERROR(wait_for_leader(*client, config, plan.view, plan.lineage.id));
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
  command.set_action([arguments] { return accept_loss(*arguments); });
}

}  // namespace cidrel
