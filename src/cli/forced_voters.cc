#include "cli/forced_voters.h"

#include <algorithm>

#include "os/entropy.h"
#include "protocol/membership/membership_change.h"

namespace cidrel {
namespace {

ReplicaMask select_voters(const MemberSurvey& survey,
                          const std::function<bool(const ReplicaStatus&)>& predicate) {
  const std::vector<std::string> names = survey.list_voter_names();
  ReplicaMask voters = 0;
  for (ReplicaIndex index = 0; index < names.size(); ++index) {
    const std::optional<ReplicaStatus>& status = survey.get_member(names[index]).status;
    if (status && predicate(*status)) voters |= get_mask(index);
  }
  return voters;
}

Status check_voters_are_lost(const MemberSurvey& survey) {
  const auto voter_count = static_cast<uint32_t>(survey.get_voter_config().replicas.size());
  const ReplicaMask complete = select_voters(survey, [](const ReplicaStatus& status) {
    return status.state == ReplicaState::kNormal || status.state == ReplicaState::kViewChange ||
           status.state == ReplicaState::kRestarting;
  });
  const ReplicaMask unconfirmed = select_voters(
      survey, [](const ReplicaStatus& status) { return is_unconfirmed(status.disk_state); });
  if (!Quorums(voter_count).is_view_change_quorum(complete, complete & unconfirmed)) return {};
  return make_error(
      "nothing was changed: {} of {} voters have complete disks, so `cidrel member set-voters` can "
      "switch without a loss",
      count_replicas(complete), voter_count);
}

// Prints what each voter holds.
Result<Membership> plan_generation(const MemberSurvey& survey, const Membership& current,
                                   const std::vector<std::string>& names) {
  CIDREL_RETURN_IF_ERROR(plan_voter_change(current, names));
  uint32_t generation = current.get_generation();
  std::vector<LogId> log_ids;
  for (const std::string& name : names) {
    const std::optional<ReplicaStatus>& status = survey.get_member(name).status;
    if (!status) {
      fmt::print("{}: unreachable\n", name);
      continue;
    }
    fmt::print("{} would vote, and has executed position {}\n", name, status->commit_position);
    generation = std::max(generation, get_generation(status->view));
    log_ids.push_back(status->lineage.id);
  }
  if (2 * log_ids.size() < names.size())
    return make_error("nothing was changed: only {} of the {} new voters answer", log_ids.size(),
                      names.size());
  CIDREL_ASSIGN_OR_RETURN(Membership forced, plan_forced_voters(current, names, generation + 1,
                                                                generate_random_integer()));
  forced.log_ids.insert(forced.log_ids.end(), log_ids.begin(), log_ids.end());
  for (const std::string& name : names) {
    const SurveyedMember& surveyed = survey.get_member(name);
    Member voter = *forced.find_member(name);
    voter.address = surveyed.config.address;
    if (surveyed.status) record_takeover_voter(voter, forced);
  }
  return forced;
}

}  // namespace

Result<std::optional<Membership>> plan_forced_generation(
    const MemberSurvey& survey, const std::optional<std::string>& voter_names) {
  const Result<MembershipClient>& client = survey.get_membership_client();
  std::vector<std::string> names = survey.list_voter_names();
  if (voter_names) {
    CIDREL_ASSIGN_OR_RETURN(names, parse_voter_names(*voter_names));
    CIDREL_RETURN_IF_ERROR(client);
  }
  std::optional<Membership> forced;
  if (!client) return forced;
  // An interrupted command may have begun it on only some of its voters.
  if (const Membership& current = client->get_membership();
      current.seal.index == LogIndex{} &&
      std::ranges::is_permutation(names, survey.list_voter_names())) {
    if (current.get_generation() > 0) forced = current;
    return forced;
  }
  const Status are_voters_lost = check_voters_are_lost(survey);
  // A voter that lacks the seal can enter only a generation without one.
  const bool has_pending_voter = select_voters(survey, [](const ReplicaStatus& status) {
                                   return status.state == ReplicaState::kLearning;
                                 }) != 0;
  if (!voter_names && !(has_pending_voter && are_voters_lost)) return forced;
  CIDREL_RETURN_IF_ERROR(are_voters_lost);
  CIDREL_ASSIGN_OR_RETURN(forced, plan_generation(survey, client->get_membership(), names));
  return forced;
}

ReplicaStatus predict_forced_status(ReplicaStatus status, const Membership& forced) {
  const bool has_entered = get_generation(status.view) == forced.get_generation() &&
                           status.state != ReplicaState::kLearning;
  if (has_entered || status.state == ReplicaState::kDiverged) return status;
  status.view = make_first_view(get_epoch(status.view), forced.get_generation());
  status.state = ReplicaState::kRecovering;
  status.disk_state = DiskState::kIncomplete;
  return status;
}

}  // namespace cidrel
