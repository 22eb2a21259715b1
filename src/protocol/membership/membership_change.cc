#include "protocol/membership/membership_change.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "base/peer_order.h"
#include "base/replica_names.h"
#include "protocol/types/leader_payload.h"

namespace cidrel {
namespace {

Membership begin_successor(const Membership& current) {
  return {.first_view = make_first_view(current.epoch, current.get_generation() + 1),
          .epoch = current.epoch,
          .versions = current.versions,
          .voters = current.voters,
          .learners = current.learners,
          .previous_voters = current.list_voter_slots(),
          .removed_members = current.removed_members,
          .takeover_voters = current.takeover_voters};
}

Result<Membership> finish_successor(const Membership& current, Membership next) {
  CIDREL_RETURN_IF_ERROR(check_successor(current, next));
  return next;
}

Error describe_unknown_member(const Membership& membership, std::string_view name) {
  return make_error("{:?} is not a member; the members are {}", name,
                    fmt::join(list_member_names(membership.list_members()), ", "));
}

}  // namespace

Result<Membership> plan_learner_addition(const Membership& current, Member member) {
  ReplicaMask used_slots = 0;
  for (const Member& other : current.list_members()) {
    if (!member.address.empty() && other.address == member.address)
      return make_error("the member {} already has the address {}", other.name, other.address);
    used_slots |= get_mask(other.slot);
  }
  member.slot = std::countr_one(used_slots);
  Membership next = begin_successor(current);
  member.added_view = next.first_view;
  std::erase_if(next.removed_members,
                [&](const Member& removed) { return removed.address == member.address; });
  next.learners.push_back(std::move(member));
  return finish_successor(current, std::move(next));
}

Result<Membership> plan_learner_removal(const Membership& current, std::string_view name) {
  if (!current.find_member(name)) return describe_unknown_member(current, name);
  if (current.find_voter_index(name)) {
    return make_error("{} is a voter; make it a learner with `cidrel member set-voters` first",
                      name);
  }
  Membership next = begin_successor(current);
  std::erase_if(next.learners, [&](const Member& learner) { return learner.name == name; });
  return finish_successor(current, std::move(next));
}

void record_removed_member(const Member& removed, Membership& next) {
  std::vector<Member>& members = next.removed_members;
  if (next.versions.cluster < kRemovedMembersClusterVersion ||
      get_epoch(removed.added_view) >= next.epoch ||
      std::ranges::count(members, removed.address, &Member::address) > 0) {
    return;
  }
  if (members.size() == kMaxMembers) members.erase(members.begin());
  members.push_back(removed);
}

Result<Membership> plan_voter_change(const Membership& current,
                                     const std::vector<std::string>& names) {
  Membership next = begin_successor(current);
  next.voters.clear();
  for (const std::string& name : names) {
    const Member* member = current.find_member(name);
    if (!member) return describe_unknown_member(current, name);
    next.voters.push_back(*member);
  }
  next.learners = current.list_members();
  std::erase_if(next.learners, [&](const Member& member) {
    return next.find_voter_index(member.name).has_value();
  });
  return finish_successor(current, std::move(next));
}

Result<Membership> plan_version_change(const Membership& current, const Versions& versions) {
  Membership next = begin_successor(current);
  next.versions = versions;
  return finish_successor(current, std::move(next));
}

Result<Membership> plan_forced_voters(const Membership& current,
                                      const std::vector<std::string>& names, uint32_t generation,
                                      uint64_t random_bits) {
  CIDREL_ASSIGN_OR_RETURN(Membership next, plan_voter_change(current, names));
  next.first_view = make_first_view(current.epoch, generation);
  next.seal.hash.low = random_bits;  // The lost voters may have begun a generation of that number.
  next.log_ids = current.log_ids;
  for (Member& voter : next.voters) voter.tokens = {};
  return next;
}

void record_takeover_voter(const Member& voter, Membership& forced) {
  if (forced.versions.cluster < kTakeoverVotersClusterVersion) return;
  std::vector<TakeoverVoter>& voters = forced.takeover_voters;
  if (voters.size() == kMaxMembers) voters.erase(voters.begin());
  voters.push_back({forced.epoch, voter.get_id(), voter.address});
}

Status check_successor(const Membership& current, const Membership& next) {
  if (current.get_generation() == kMaxGeneration)
    return make_error("a log has at most {} generations; restore a backup", kMaxGeneration);
  CIDREL_RETURN_IF_ERROR(next.validate());
  if (next.first_view != make_first_view(current.epoch, current.get_generation() + 1)) {
    return make_error("the change begins generation {}, but the current one is {}",
                      next.get_generation(), current.get_generation());
  }
  if (!next.versions.includes(current.versions)) {
    return make_error("cluster version {} and execution version {} cannot decrease to {} and {}",
                      current.versions.cluster, current.versions.execution, next.versions.cluster,
                      next.versions.execution);
  }
  for (const Member& member : next.list_members()) {
    const Member* known = current.find_member(member.name);
    if (known ? known->get_id() != member.get_id() : next.find_voter_index(member.name).has_value())
      return describe_unknown_member(current, member.name);
  }
  // The new voters may have to fetch the seal from it.
  for (const Member& voter : current.voters) {
    if (!next.find_member(voter.name))
      return make_error("the voter {} must become a learner before its removal", voter.name);
  }
  return {};
}

Bytes encode_seal(const Membership& next) {
  return encode_values(kSealHeader) + encode_membership(next);
}

std::optional<Membership> decode_seal(ByteView payload, const LogPoint& seal, View commit_view) {
  std::optional<Membership> next =
      decode_membership(payload.substr(std::min(payload.size(), kSealHeader.size())));
  if (!next) return std::nullopt;
  next->seal = seal;
  next->epoch = get_epoch(commit_view);
  next->first_view = make_first_view(next->epoch, next->get_generation());
  return next;
}

void publish_replica_names(const Membership& membership, const std::vector<MemberSlot>& routes) {
  if (membership.get_generation() == 0) return set_replica_names({});
  const std::vector<Member> members = membership.list_members();
  std::vector<std::string> names(routes.size());
  std::ranges::transform(routes, names.begin(), [&](MemberSlot slot) {
    return std::ranges::find(members, slot, &Member::slot)->name;
  });
  while (names.size() < kFirstSlotIndex + kMaxMembers)
    names.push_back(fmt::format("replica {}", names.size()));
  for (const Member& member : members) names[kFirstSlotIndex + member.slot] = member.name;
  set_replica_names(std::move(names));
}

}  // namespace cidrel
