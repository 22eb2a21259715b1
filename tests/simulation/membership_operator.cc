#include "simulation/membership_operator.h"

#include <algorithm>

#include "protocol/membership/generation_entry.h"
#include "protocol/membership/membership_change.h"

namespace cidrel::simulation {
namespace {

std::vector<std::string> list_host_names(const std::vector<HostIndex>& hosts) {
  std::vector<std::string> names(hosts.size());
  std::ranges::transform(hosts, names.begin(), get_host_name);
  return names;
}

bool has_served_in(const ReplicaHost& host, const Membership& membership) {
  const ReplicaStatus status = host.get_status();
  return status.state == ReplicaState::kNormal && status.is_recovery_durable &&
         get_generation(status.view) >= membership.get_generation();
}

}  // namespace

MembershipOperator::MembershipOperator(Cluster& cluster)
    : cluster_(cluster),
      world_(cluster.get_world()),
      random_(world_.get_random()),
      mean_gap_(random_.draw_log_uniform(5ms, 60ms)),
      voter_sets_{{cluster.get_membership()}} {
  voter_sets_.front().loss_counts.fill(0);
  schedule_binary_upgrade();
}

void MembershipOperator::schedule_binary_upgrade() {
  world_.get_scheduler().schedule_after(400ms, [this] {
    // A binary may have been rolled back just before a seal committed.
    for (ReplicaHost& host : cluster_.get_replicas()) {
      Versions versions = cluster_.get_membership().versions;
      // A leader that commits such a seal exits before it publishes the membership.
      if (!host.is_running() && !voter_sets_.empty())
        versions = combine_versions(versions, voter_sets_.back().membership.versions);
      host.set_supported_versions(combine_versions(host.get_supported_versions(), versions));
    }
    schedule_binary_upgrade();
  });
}

void MembershipOperator::start() {
  is_running_ = true;
  schedule_change();
}

void MembershipOperator::schedule_change() {
  world_.get_scheduler().schedule_after(random_.draw_exponential(mean_gap_), [this] {
    if (!is_running_) return;
    if (is_settled()) {
      std::erase_if(voter_sets_, [&](const VoterSet& voters) {
        return voters.membership.get_generation() < cluster_.get_membership().get_generation();
      });
    }
    if (const std::optional<Membership> next = draw_change()) propose_change(*next);
    schedule_change();
  });
}

std::optional<Membership> MembershipOperator::draw_change() {
  const Membership& current = cluster_.get_membership();
  if (random_.draw_chance(0.25)) return draw_upgrade_step();
  ReplicaHost& host = random_.draw_element(cluster_.get_replicas());
  Result<Membership> next = Error{};
  if (!cluster_.is_member(host)) {
    // The directory of a removed member has another member ID.
    host.wipe_disk();
    host.start();
    next = plan_addition(host);
  } else if (random_.draw_chance(0.2) && is_settled()) {
    next = plan_learner_removal(current, host.get_name());
  } else {
    // Taking the learners first often yields disjoint voters.
    std::vector<Member> members = current.list_members();
    const bool prefers_learners = random_.draw_chance(0.4);
    std::vector<HostIndex> voters;
    for (size_t count = random_.draw_choice({3, 3, 3, 5, 7}); count > 0 && !members.empty();
         --count) {
      if (!prefers_learners) std::swap(random_.draw_element(members), members.back());
      voters.push_back(members.back().slot);
      members.pop_back();
    }
    if (voters.size() > 1) next = plan_voters(voters);
  }
  return next ? std::optional(*next) : std::nullopt;
}

std::optional<Membership> MembershipOperator::draw_upgrade_step() {
  const Membership& current = cluster_.get_membership();
  const uint32_t execution_version = cluster_.get_options().checks_execution_version
                                         ? kLedgerExecutionVersion
                                         : current.versions.execution;
  const Versions newer{current.versions.cluster + 1, execution_version};
  if (random_.draw_chance(0.4)) {
    ReplicaHost& host = random_.draw_element(cluster_.get_replicas());
    host.set_supported_versions(random_.draw_chance(0.8)
                                    ? Versions{newer.cluster + 1000, newer.execution}
                                    : current.versions);
    if (host.is_running()) {
      host.stop_cleanly();
      host.start();
    }
    return std::nullopt;
  }
  // The command would refuse if another binary lacked the version, unless it missed a rollback.
  return *plan_version_change(current, newer);
}

Result<Membership> MembershipOperator::plan_addition(const ReplicaHost& host) const {
  CIDREL_ASSIGN_OR_RETURN(Membership next,
                          plan_learner_addition(cluster_.get_membership(), {host.get_name()}));
  next.learners.back().slot = host.get_index();  // The simulated network has no addresses.
  return next;
}

Result<Membership> MembershipOperator::plan_voters(const std::vector<HostIndex>& hosts) const {
  return plan_voter_change(cluster_.get_membership(), list_host_names(hosts));
}

bool MembershipOperator::propose_change(Membership next) {
  VoterSet voters;
  for (Member& voter : next.voters) {
    ReplicaHost& host = cluster_.get_replica(voter.slot);
    const std::optional<EntryTokens> tokens = host.issue_tokens();
    if (!tokens) {
      mark_voter_absent(voter);
      continue;
    }
    voter.tokens = *tokens;
    const DiskState disk_state = host.get_status().disk_state;
    if (!host.may_be_incomplete() && disk_state != DiskState::kIncomplete &&
        host.get_status().is_recovery_durable) {
      voters.loss_counts[voter.slot] = host.get_loss_count();
    }
  }
  voters.membership = next;
  ReplicaHost* leader = cluster_.find_leader();
  if (!has_complete_majority(voters, nullptr) || !leader || leader->is_paused() ||
      !leader->propose_seal(next)) {
    return false;
  }
  voter_sets_.push_back(std::move(voters));
  return true;
}

bool MembershipOperator::force_voters(const std::vector<HostIndex>& hosts) {
  const Membership& current = cluster_.get_membership();
  Membership forced = *plan_forced_voters(current, list_host_names(hosts),
                                          current.get_generation() + 1, random_.draw_bits());
  for (const Member& voter : forced.voters) record_takeover_voter(voter, forced);
  for (const HostIndex host : hosts) cluster_.get_replica(host).force_membership(forced);
  const auto is_recovering = [&](HostIndex host) {
    return cluster_.get_replica(host).get_status().state == ReplicaState::kRecovering;
  };
  return cluster_.require("the forced voters to enter", [&] {
    return std::ranges::all_of(hosts, is_recovering);
  }) && cluster_.accept_loss();
}

bool MembershipOperator::has_complete_majority(const VoterSet& voters,
                                               const ReplicaHost* lost_host) {
  const auto complete_count =
      std::ranges::count_if(voters.membership.voters, [&](const Member& voter) {
        ReplicaHost& host = cluster_.get_replica(voter.slot);
        return &host != lost_host && !host.may_be_incomplete() &&
               (voters.loss_counts[voter.slot] == host.get_loss_count() ||
                has_served_in(host, voters.membership));
      });
  return 2 * complete_count > std::ssize(voters.membership.voters);
}

bool MembershipOperator::tolerates_loss(const ReplicaHost& target) {
  return std::ranges::all_of(
      voter_sets_, [&](const VoterSet& voters) { return has_complete_majority(voters, &target); });
}

bool MembershipOperator::is_settled() {
  const Membership& current = cluster_.get_membership();
  return std::ranges::all_of(current.voters, [&](const Member& voter) {
    ReplicaHost& host = cluster_.get_replica(voter.slot);
    return has_served_in(host, current) && !host.may_be_incomplete() && host.has_whole_history();
  });
}

}  // namespace cidrel::simulation
