#include "cli/membership_client.h"

#include <algorithm>
#include <iterator>
#include <sstream>
#include <thread>

#include "cli/history_verification.h"
#include "clock/software_clock.h"
#include "config/member_config.h"
#include "node/fault_injector.h"
#include "node/membership_discovery.h"
#include "protocol/membership/membership_change.h"
#include "protocol/membership/membership_relation.h"
#include "replica/replica_status_json.h"

namespace cidrel {
namespace {

constexpr Duration kChangePollInterval = 20ms;
constexpr Duration kSealTimeout = 15s;
constexpr Duration kMemberProgressTimeout = 30s;
// A member that is cut off from the others still answers the command.
constexpr Duration kMemberStallTimeout = 5s;

Config replace_replicas(Config config, const std::vector<Member>& members) {
  config.replicas = list_member_configs(config, members);
  return config;
}

// The file may list only members that are behind, so the members that they name are asked too.
std::optional<Membership> fetch_membership(AdminClient& client, const Config& config) {
  std::vector<MembershipReport> reports;
  Config tables = config;
  for (size_t asked_count = 0; asked_count < tables.replicas.size();) {
    const auto is_unasked = [&](const std::string& name) {
      return *tables.find_replica_index(name) >= asked_count;
    };
    std::ranges::move(
        fetch_membership_reports(client.get_rpc_client(), tables, kStatusTimeout, is_unasked),
        std::back_inserter(reports));
    if (reports.empty()) break;
    asked_count = tables.replicas.size();
    tables = add_member_tables(std::move(tables), choose_current_report(reports)->membership);
  }
  if (reports.empty()) return std::nullopt;
  return choose_current_report(reports)->membership;
}

// Fails if one of `voters`, or a proxy, cannot reach more than `max_absent_count` of `targets`.
// Learners exchange no message before the seal. A node that is not ready is not asked.
Status check_voters_are_reachable(AdminClient& client, const Config& config,
                                  const std::vector<Member>& voters,
                                  const std::vector<Member>& targets, size_t max_absent_count) {
  const std::vector<std::string> voter_names = list_member_names(voters);
  std::vector<NodeConfig> callers;
  for (const SurveyedNode& node : survey_cluster(client, config, kStatusTimeout)) {
    if (is_node_ready(node.status) &&
        (!node.config.is_replica() || std::ranges::count(voter_names, node.config.name) > 0)) {
      callers.push_back(node.config);
    }
  }
  std::vector<std::vector<std::string>> failures(callers.size());
  for (const std::string& name : list_member_names(targets)) {
    const auto answers =
        client.call_all(callers, "reach_member", {{"name", name}}, 2 * kPeerCallTimeout);
    for (size_t index = 0; index < callers.size(); ++index) {
      if (answers[index] || answers[index].get_error().error_number != 0) continue;
      failures[index].push_back(fmt::format("{}: {}", name, answers[index].get_error().message));
      if (failures[index].size() > max_absent_count) {
        return make_error("{} cannot reach {}", callers[index].name,
                          fmt::join(failures[index], "; "));
      }
    }
  }
  return {};
}

}  // namespace

Result<Config> load_voter_config(const std::string& path) {
  CIDREL_ASSIGN_OR_RETURN(Config config, load_config(path));
  CIDREL_ASSIGN_OR_RETURN(const auto client, AdminClient::create(config));
  if (const std::optional<Membership> membership = fetch_membership(*client, config)) {
    publish_replica_names(*membership, membership->list_voter_slots());
    return replace_replicas(config, membership->voters);
  }
  if (check_replica_count(config.replicas.size())) return config;
  return make_error("no replica of {} answers; see `cidrel status`", config.path);
}

Result<ReplicaIndex> find_voter_index(const Config& voter_config, const std::string& name) {
  if (Result<ReplicaIndex> index = voter_config.find_replica_index(name)) return index;
  CIDREL_ASSIGN_OR_RETURN(const Config config, load_config(voter_config.path));
  CIDREL_RETURN_IF_ERROR(config.find_replica_index(name));
  return make_error("{} is not a voter; see `cidrel status`", name);
}

Result<std::vector<std::string>> parse_voter_names(const std::string& text) {
  std::vector<std::string> names;
  std::istringstream stream(text);
  for (std::string name; std::getline(stream, name, ',');) names.push_back(name);
  if (names.size() > 1 && check_replica_count(names.size())) return names;
  return make_error("expected 3, 5 or 7 voters, got {}", names.size());
}

Result<MembershipClient> MembershipClient::connect(const std::string& config_path) {
  MembershipClient client;
  CIDREL_ASSIGN_OR_RETURN(client.config_, load_config(config_path));
  CIDREL_ASSIGN_OR_RETURN(client.client_, AdminClient::create(client.config_));
  std::optional<Membership> membership = fetch_membership(*client.client_, client.config_);
  if (!membership) {
    return make_error(
        "no replica of {} answers, or the file does not begin with the founding replicas; see "
        "`cidrel status`",
        client.config_.path);
  }
  client.membership_ = *std::move(membership);
  return client;
}

std::vector<nlohmann::json> MembershipClient::fetch_statuses(
    const std::vector<Member>& members) const {
  return fetch_node_statuses(*client_, list_member_configs(config_, members), kStatusTimeout);
}

Status MembershipClient::prepare_voters(const Membership& next, bool allows_absent_voters) {
  const size_t max_absent_count = allows_absent_voters ? next.voters.size() / 2 : 0;
  // An unreachable member must not block its own removal.
  std::vector<Member> removed = membership_.list_members();
  std::erase_if(removed, [&](const Member& member) {
    return next.find_member(member.name) || !is_node_reachable(fetch_statuses({member}).front());
  });
  Status status = wait_until_ready(next.voters, max_absent_count, list_member_names(removed));
  // A removed member may have the only intact copy of a block that no voter has read lately.
  if (status && !removed.empty() && !std::exchange(has_verified_histories_, true)) {
    status = verify_voter_histories(*client_, list_member_configs(config_, next.voters));
    if (status)
      status = wait_until_ready(next.voters, max_absent_count, list_member_names(removed));
  }
  // A learner with a higher retention limit than the voters' may be copying from a removed one.
  const auto is_redundant = [&](const Member& member) {
    return is_history_kept_by_voter(*client_, find_member_config(config_, member),
                                    list_member_configs(config_, next.voters));
  };
  if (status && !next.learners.empty() && !std::ranges::all_of(removed, is_redundant)) {
    std::vector<Member> learners = next.learners;
    std::erase_if(learners, [&](const Member& member) {
      return !is_node_reachable(fetch_statuses({member}).front());
    });
    status = wait_until_ready(learners, learners.size(), list_member_names(removed),
                              /*awaits_minority=*/false);
  }
  if (status && next.list_voter_slots() != membership_.list_voter_slots()) {
    status =
        check_voters_are_reachable(*client_, config_, next.voters, next.voters, max_absent_count);
    // Only a majority of the previous voters is sure to include one that has the seal.
    if (status) {
      status = check_voters_are_reachable(*client_, config_, next.voters, membership_.voters,
                                          membership_.voters.size() / 2);
    }
  }
  if (!status) return make_error("nothing was changed: {}", status.get_error().message);
  return {};
}

Status MembershipClient::wait_until_ready(const std::vector<Member>& members,
                                          size_t max_absent_count,
                                          const std::vector<std::string>& removed_names,
                                          bool awaits_minority) const {
  const MonotonicTime start_time = read_monotonic_time();
  MonotonicTime progress_time = start_time;
  MonotonicTime report_time = start_time + 1s;
  for (std::string previous_progress;; std::this_thread::sleep_for(kChangePollInterval)) {
    std::vector<std::string> absences;
    std::vector<std::string> waits;
    std::string progress;
    bool lacks_history = false;
    for (const nlohmann::json& status : fetch_statuses(members)) {
      const bool is_in_generation = status.value("generation", 0U) >= membership_.get_generation();
      for (const std::string& holder :
           status.value("history_gap_holders", std::vector<std::string>())) {
        if (std::ranges::count(removed_names, holder) == 0) continue;
        lacks_history = true;
        waits.push_back(fmt::format("{}: it lacks log entries that {} may have",
                                    status.value("name", ""), holder));
      }
      if (is_node_ready(status) && is_in_generation) continue;
      lacks_history |= !removed_names.empty() && status.value("role", "") == "learner" &&
                       (status.contains("history_gap") || status.contains("state_transfer"));
      (is_node_reachable(status) ? waits : absences)
          .push_back(fmt::format(
              "{}: {}", status.value("name", ""),
              is_node_ready(status) ? "it is in an earlier generation" : get_node_reason(status)));
      // The lag also grows without progress, so only the end of the reason counts.
      const std::string reason = get_node_reason(status);
      progress +=
          fmt::format("{} {} {}", status.value("commit_position", uint64_t{0}),
                      status.value("state_transfer", ""), reason.substr(reason.rfind(';') + 1));
    }
    const MonotonicTime now = read_monotonic_time();
    if (absences.size() > max_absent_count) {
      if (now > start_time + kActionStatusTimeout)
        return make_error("cannot reach {}", fmt::join(absences, "; "));
      continue;
    }
    if (waits.empty()) return {};
    if (std::exchange(previous_progress, progress) != progress) progress_time = now;
    if (now > (awaits_minority ? progress_time : start_time) + kMemberStallTimeout &&
        !lacks_history && absences.size() + waits.size() <= max_absent_count) {
      fmt::print(stderr, "going on without {}\n", fmt::join(waits, "; "));
      return {};
    }
    if (now > progress_time + kMemberProgressTimeout) {
      return make_error("no progress for {} s at {}", kMemberProgressTimeout / 1s,
                        fmt::join(waits, "; "));
    }
    if (now >= report_time) {
      report_time = now + 5s;
      fmt::print(stderr, "waiting for {}\n", waits.front());
    }
  }
}

std::vector<Member> MembershipClient::collect_tokens(Membership& next) const {
  const auto answers = client_->call_all(list_member_configs(config_, next.voters), "issue_tokens",
                                         nlohmann::json::object(), kActionStatusTimeout);
  std::vector<Member> voters;
  for (size_t index = 0; index < answers.size(); ++index) {
    Member& voter = next.voters[index];
    if (!answers[index]) {
      fmt::print(stderr, "{}: {}\n", voter.name, answers[index].get_error().message);
      continue;
    }
    voter.tokens = {answers[index]->value("disk_id", uint64_t{0}),
                    answers[index]->value("boot_id", uint64_t{0})};
    if (voters.empty()) next.first_leader = index;
    voters.push_back(voter);
  }
  return voters;
}

// Nodes whose files lack a member use the address in the log.
void MembershipClient::update_addresses(Membership& membership) const {
  const auto answers_at = [&](const NodeConfig& node) {
    return is_node_reachable(fetch_node_statuses(*client_, {node}, kStatusTimeout).front());
  };
  for (std::vector<Member>* members : {&membership.voters, &membership.learners}) {
    for (Member& member : *members) {
      const NodeConfig listed = find_member_config(config_, member);
      // The file may be older than the log.
      if (listed.address != member.address &&
          (answers_at(listed) || !answers_at(find_member_config({}, member)))) {
        member.address = listed.address;
      }
    }
  }
}

Status MembershipClient::commit_change(Membership next, bool allows_absent_voters) {
  update_addresses(next);
  const std::vector<Member> voters = collect_tokens(next);
  if (2 * voters.size() < next.voters.size()) {
    return make_error("nothing was changed: {} of {} voters answer, which could not serve",
                      voters.size(), next.voters.size());
  }
  const bool keeps_voters = next.list_voter_slots() == membership_.list_voter_slots();
  const size_t max_absent_count =
      allows_absent_voters || keeps_voters ? voters.size() - (next.voters.size() / 2 + 1) : 0;
  CIDREL_RETURN_IF_ERROR(propose_until_committed(next, voters));
  // A lagging voter may progress for good without becoming ready.
  if (const Status status =
          wait_until_ready(voters, max_absent_count, {}, /*awaits_minority=*/false);
      !status) {
    return make_error("the change has committed as generation {}, but not all voters serve: {}",
                      next.get_generation(), status.get_error().message);
  }
  return {};
}

Status MembershipClient::add_learner(const NodeConfig& replica) {
  const Member* known = membership_.find_member(replica.name);
  if (known && (known->address == replica.address || membership_.get_generation() == 0)) return {};
  Membership current = membership_;
  update_addresses(current);
  if (known && current.find_member(replica.name)->address != replica.address) {
    return make_error("{} is a member, and answers at {} but not at {}", replica.name,
                      known->address, replica.address);
  }
  // A change to the same versions only records the addresses.
  CIDREL_ASSIGN_OR_RETURN(Membership next,
                          known ? plan_version_change(current, current.versions)
                                : plan_learner_addition(current, make_member(replica)));
  return commit_change(std::move(next));
}

// A view change may drop the seal. A leader refuses it while its log has one.
Status MembershipClient::propose_until_committed(const Membership& next,
                                                 const std::vector<Member>& answering_voters) {
  // A leader of release 0.4.0 ignores the field, and seals the absent voters' previous tokens.
  nlohmann::json request = make_membership_request(next);
  request["answering_voters"] = list_member_names(answering_voters);
  const MonotonicTime deadline = read_monotonic_time() + kSealTimeout;
  const std::vector<Member> voters = membership_.voters;
  std::string failure = "no reachable voter is the leader";
  for (; read_monotonic_time() < deadline; std::this_thread::sleep_for(kChangePollInterval)) {
    const std::vector<nlohmann::json> statuses = fetch_statuses(voters);
    for (size_t index = 0; index < voters.size(); ++index) {
      if (statuses[index].value("generation", 0U) >= next.get_generation()) {
        const std::optional<Membership> committed = discover_membership(
            client_->get_rpc_client(), replace_replicas(config_, {voters[index]}));
        if (!committed) continue;
        membership_ = *committed;
        if (list_member_names(committed->voters) == list_member_names(next.voters) &&
            list_member_names(committed->learners) == list_member_names(next.learners) &&
            committed->versions == next.versions) {
          return {};
        }
        return make_error("another change has committed meanwhile; repeat the command");
      }
      if (statuses[index].value("role", "") != "leader") continue;
      const auto answer = client_->call(find_member_config(config_, voters[index]), "propose_seal",
                                        request, kActionStatusTimeout);
      failure = answer ? "a majority has yet to store it" : answer.get_error().message;
    }
  }
  return make_error(
      "the change has not committed within {} s, but still may: {}; repeat the command",
      kSealTimeout / 1s, failure);
}

}  // namespace cidrel
