#include "cli/member_survey.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <set>
#include <thread>

#include "clock/software_clock.h"
#include "config/member_config.h"
#include "node/membership_wait.h"
#include "protocol/membership/membership_change.h"

namespace cidrel {
namespace {

constexpr Duration kSurveyRetryInterval = 100ms;

// Whether the entries of `successor` continue those of `status`, or have replaced them.
bool is_same_or_later_log(const ReplicaStatus& successor, const ReplicaStatus& status) {
  const LogId id = status.lineage.get_stable_id();
  return get_epoch(successor.last_normal_view) >= get_epoch(status.last_normal_view) &&
         (successor.lineage.get_stable_id() == id || successor.lineage.replaces_log(id));
}

}  // namespace

Result<Hash128> fetch_log_hash(AdminClient& client, const NodeConfig& replica, LogIndex index,
                               bool may_read_disk) {
  CIDREL_ASSIGN_OR_RETURN(const nlohmann::json hash,
                          client.call(replica, "get_log_hash",
                                      {{"index", index.value}, {"may_read_disk", may_read_disk}},
                                      kActionStatusTimeout));
  return Hash128{.low = hash.value("low", uint64_t{0}), .high = hash.value("high", uint64_t{0})};
}

Result<MemberSurvey> MemberSurvey::collect(const std::string& config_path,
                                           const NameFilter& is_required) {
  for (MonotonicTime deadline = kNever;; std::this_thread::sleep_for(kSurveyRetryInterval)) {
    CIDREL_ASSIGN_OR_RETURN(MemberSurvey survey, collect_once(config_path));
    const SurveyedMember* awaited = nullptr;
    for (const std::vector<SurveyedMember>* replicas : {&survey.non_members_, &survey.members_}) {
      for (const SurveyedMember& replica : *replicas) {
        if (replica.is_running && is_required(replica.config.name)) awaited = &replica;
      }
    }
    if (awaited == nullptr) return survey;
    const MonotonicTime now = read_monotonic_time();
    deadline = std::min(deadline, now + kActionStatusTimeout);
    if (now < deadline) continue;
    return make_error(
        "nothing was changed: {} is running, but has not reported its log ({}); repeat the command "
        "once `cidrel status` shows it, or stop it",
        awaited->config.name, get_node_reason(awaited->fields));
  }
}

Result<MemberSurvey> MemberSurvey::collect_once(const std::string& config_path) {
  CIDREL_ASSIGN_OR_RETURN(const Config config, load_config(config_path));
  MemberSurvey survey(MembershipClient::connect(config_path));
  CIDREL_ASSIGN_OR_RETURN(survey.client_, AdminClient::create(config));
  survey.voter_config_ = config;
  if (const Result<MembershipClient>& client = survey.membership_client_) {
    const Membership& membership = client->get_membership();
    publish_replica_names(membership, membership.list_voter_slots());
    survey.voter_config_.replicas = list_member_configs(config, membership.voters);
    std::vector<NodeConfig> non_members = config.replicas;
    std::erase_if(non_members, [&](const NodeConfig& replica) {
      return membership.find_member(replica.name) != nullptr;
    });
    CIDREL_RETURN_IF_ERROR(survey.add_members(non_members, survey.non_members_));
    // The learners answer first, so that no later commit makes one appear ahead of the voters.
    CIDREL_RETURN_IF_ERROR(
        survey.add_members(list_member_configs(config, membership.learners), survey.members_));
  } else {
    CIDREL_ASSIGN_OR_RETURN(survey.voter_config_, load_voter_config(config_path));
  }
  CIDREL_RETURN_IF_ERROR(survey.add_members(survey.voter_config_.replicas, survey.members_));

  std::set<std::string> active_names;
  for (const SurveyedMember& member : survey.members_) {
    for (const std::string& name : list_active_replicas(member.fields)) active_names.insert(name);
  }
  for (SurveyedMember& member : survey.members_)
    member.is_running |= !member.status && active_names.contains(member.config.name);
  return survey;
}

Status MemberSurvey::add_members(const std::vector<NodeConfig>& nodes,
                                 std::vector<SurveyedMember>& members) {
  auto results = client_->call_all(nodes, "status", nlohmann::json::object(), kActionStatusTimeout);
  for (size_t index = 0; index < nodes.size(); ++index) {
    SurveyedMember& member = members.emplace_back(SurveyedMember{.config = nodes[index]});
    if (!results[index]) {
      const Error& error = results[index].get_error();
      // A process that waits for its membership has no log.
      member.is_running = (error.error_number == 0 || error.error_number == EBUSY) &&
                          !indicates_membership_wait(error);
    }
    member.fields = convert_to_node_status(*client_, nodes[index], std::move(results[index]));
    CIDREL_ASSIGN_OR_RETURN(member.status, parse_reachable_status(member.fields));
  }
  return {};
}

std::vector<std::string> MemberSurvey::list_voter_names() const {
  std::vector<std::string> names(voter_config_.replicas.size());
  std::ranges::transform(voter_config_.replicas, names.begin(), &NodeConfig::name);
  return names;
}

const SurveyedMember& MemberSurvey::get_member(std::string_view name) const {
  const auto member = std::ranges::find_if(
      members_, [&](const SurveyedMember& other) { return other.config.name == name; });
  CIDREL_ASSERT(member != members_.end(), "{} is not a member", name);
  return *member;
}

bool MemberSurvey::holds_commits_of(const SurveyedMember& holder,
                                    const SurveyedMember& witness) const {
  const LogIndex index = witness.status->commit_point;
  if (!holder.status || holder.status->get_held_end() < index ||
      !is_same_or_later_log(*holder.status, *witness.status)) {
    return false;
  }
  // A hash that has left memory contradicts nothing.
  const Result<Hash128> expected_hash = fetch_log_hash(*client_, witness.config, index);
  const Result<Hash128> hash = fetch_log_hash(*client_, holder.config, index);
  return !expected_hash || !hash || *hash == *expected_hash;
}

Status MemberSurvey::check_commits_are_held(const std::vector<std::string>& holder_names,
                                            const NameFilter& is_compared) const {
  for (const SurveyedMember& witness : members_) {
    if (!witness.status || witness.status->commit_point == LogIndex{} ||
        !is_compared(witness.config.name)) {
      continue;
    }
    bool is_related = false;
    bool is_held = false;
    for (const std::string& name : holder_names) {
      const SurveyedMember& holder = get_member(name);
      if (!holder.status) continue;
      is_related |= is_same_or_later_log(*witness.status, *holder.status);
      // A later epoch has accepted the loss of whatever it lacks.
      is_held = is_held ||
                get_epoch(holder.status->last_normal_view) >
                    get_epoch(witness.status->last_normal_view) ||
                holds_commits_of(holder, witness);
    }
    if (!is_related || is_held) continue;
    return make_error(
        "{} has committed index {} and executed position {}, which the logs of {} lack",
        witness.config.name, witness.status->commit_point, witness.status->commit_position,
        fmt::join(holder_names, ", "));
  }
  return {};
}

}  // namespace cidrel
