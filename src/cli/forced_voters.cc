#include "cli/forced_voters.h"

#include <thread>

#include "cli/loss_report.h"
#include "cli/membership_client.h"
#include "clock/software_clock.h"
#include "config/member_config.h"
#include "os/entropy.h"
#include "protocol/membership/membership_change.h"
#include "replica/replica_status_json.h"

namespace cidrel {
namespace {

using CommittedProgress = std::pair<uint64_t, LogIndex>;  // An epoch, and a commit point in it.

CommittedProgress get_committed_progress(const ReplicaStatus& status) {
  return {get_epoch(status.last_normal_view), status.commit_point};
}

Status check_voters_are_lost(const MembershipClient& client) {
  const std::vector<Member>& voters = client.get_membership().voters;
  const auto complete_count =
      std::ranges::count_if(client.fetch_statuses(voters), [](const nlohmann::json& status) {
        const std::string state = status.value("protocol_state", "");
        return state == "normal" || state == "view_change" || state == "restarting";
      });
  if (2 * complete_count < std::ssize(voters)) return {};
  return make_error(
      "nothing was changed: {} of {} voters have complete disks, so `cidrel member set-voters` can "
      "switch without a loss",
      complete_count, voters.size());
}

// Prints what the members outside `voters` hold. They discard it once the loss is accepted.
Status check_omitted_members(const MembershipClient& client, const std::vector<Member>& voters) {
  const std::vector<std::string> voter_names = list_member_names(voters);
  CommittedProgress kept_progress;
  CommittedProgress omitted_progress;
  std::string omitted_name;
  for (const nlohmann::json& fields :
       client.fetch_statuses(client.get_membership().list_members())) {
    const std::string name = fields.value("name", "");
    const bool is_omitted = std::ranges::count(voter_names, name) == 0;
    if (!is_node_reachable(fields)) {
      if (is_omitted) fmt::print("{}: unreachable; writes that only it holds will be lost\n", name);
      continue;
    }
    CIDREL_ASSIGN_OR_RETURN(const ReplicaStatus status, parse_replica_status(fields));
    const CommittedProgress progress = get_committed_progress(status);
    if (!is_omitted) {
      kept_progress = std::max(kept_progress, progress);
      continue;
    }
    fmt::print("{} would not vote, and has executed position {}\n", name, status.commit_position);
    if (progress <= omitted_progress) continue;
    omitted_progress = progress;
    omitted_name = name;
  }
  if (omitted_progress <= kept_progress) return {};
  return make_error(
      "nothing was changed: {} has committed index {}, but the voters only index {}; name it in "
      "--voters, or stop it to give its writes up",
      omitted_name, omitted_progress.second, kept_progress.second);
}

// Prints what each voter holds.
Result<Membership> plan_generation(const MembershipClient& client,
                                   const std::vector<std::string>& names) {
  const Membership& current = client.get_membership();
  CIDREL_ASSIGN_OR_RETURN(const Membership proposal, plan_voter_change(current, names));
  uint32_t generation = current.get_generation();
  std::vector<LogId> log_ids;
  for (const nlohmann::json& fields : client.fetch_statuses(proposal.voters)) {
    const std::string name = fields.value("name", "");
    if (!is_node_reachable(fields)) {
      fmt::print("{}: unreachable\n", name);
      continue;
    }
    CIDREL_ASSIGN_OR_RETURN(const ReplicaStatus status, parse_replica_status(fields));
    fmt::print("{} would vote, and has executed position {}\n", name, status.commit_position);
    generation = std::max(generation, get_generation(status.view));
    log_ids.push_back(status.lineage.id);
  }
  if (2 * log_ids.size() < names.size())
    return make_error("nothing was changed: only {} of the {} new voters answer", log_ids.size(),
                      names.size());
  CIDREL_ASSIGN_OR_RETURN(Membership forced, plan_forced_voters(current, names, generation + 1,
                                                                generate_random_integer()));
  forced.log_ids.insert(forced.log_ids.end(), log_ids.begin(), log_ids.end());
  return forced;
}

Status bind_voters_to_preview(const MembershipClient& client, const std::vector<Member>& voters,
                              bool is_confirmed) {
  Config config = client.get_config();
  config.replicas = list_member_configs(config, voters);
  CIDREL_ASSIGN_OR_RETURN(const ReplicaStatuses statuses,
                          fetch_replica_statuses(client.get_admin_client(), config));
  const auto source = std::ranges::max_element(statuses, {}, [](const auto& status) {
    return status ? std::optional(get_committed_progress(*status)) : std::nullopt;
  });
  return bind_plan_to_preview(client.get_admin_client(), config, statuses,
                              static_cast<ReplicaIndex>(source - statuses.begin()), is_confirmed);
}

Status wait_for_entry(const MembershipClient& client, const Membership& forced) {
  const auto has_entered = [&](const nlohmann::json& status) {
    return !is_node_reachable(status) ||
           get_generation(View{status.value("view", uint64_t{0})}) == forced.get_generation();
  };
  const MonotonicTime deadline = read_monotonic_time() + kActionStatusTimeout;
  do {
    client.get_admin_client().call_all(list_member_configs(client.get_config(), forced.voters),
                                       "force_membership", make_membership_request(forced),
                                       kStatusTimeout);
    if (std::ranges::all_of(client.fetch_statuses(forced.voters), has_entered)) return {};
    std::this_thread::sleep_for(20ms);
  } while (read_monotonic_time() < deadline);
  return make_error(
      "not all new voters have entered generation {}; see `cidrel status`, and repeat the command",
      forced.get_generation());
}

}  // namespace

Status check_learners_hold_no_more(const std::string& config_path) {
  // The founders, which load_voter_config() then assumes, have no learners.
  const Result<MembershipClient> client = MembershipClient::connect(config_path);
  if (!client || client->get_membership().learners.empty()) return {};
  return check_omitted_members(*client, client->get_membership().voters);
}

Result<Config> force_voters(const std::string& config_path, const std::string& voter_names,
                            const Status& confirmation) {
  CIDREL_ASSIGN_OR_RETURN(const auto names, parse_voter_names(voter_names));
  CIDREL_ASSIGN_OR_RETURN(const MembershipClient client, MembershipClient::connect(config_path));
  Membership membership = client.get_membership();
  // An interrupted command has done this step. Sealed voters may instead lack their seal.
  const bool is_done = std::ranges::is_permutation(names, list_member_names(membership.voters)) &&
                       membership.seal.index == LogIndex{};
  if (!is_done) {
    CIDREL_RETURN_IF_ERROR(check_voters_are_lost(client));
    CIDREL_ASSIGN_OR_RETURN(membership, plan_generation(client, names));
    CIDREL_RETURN_IF_ERROR(check_omitted_members(client, membership.voters));
    CIDREL_RETURN_IF_ERROR(bind_voters_to_preview(client, membership.voters, confirmation.is_ok()));
    CIDREL_RETURN_IF_ERROR(confirmation);
    CIDREL_RETURN_IF_ERROR(wait_for_entry(client, membership));
  }
  publish_replica_names(membership, membership.list_voter_slots());
  Config config = client.get_config();
  config.replicas = list_member_configs(config, membership.voters);
  return config;
}

}  // namespace cidrel
