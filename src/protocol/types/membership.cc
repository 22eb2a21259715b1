#include "protocol/types/membership.h"

#include <algorithm>
#include <set>

namespace cidrel {

bool Membership::supersedes(const Membership& other) const {
  return std::tuple(epoch, get_generation(), versions) >
         std::tuple(other.epoch, other.get_generation(), other.versions);
}

std::vector<Member> Membership::list_members() const {
  std::vector<Member> members = voters;
  members.insert(members.end(), learners.begin(), learners.end());
  return members;
}

std::vector<MemberSlot> Membership::list_voter_slots() const {
  std::vector<MemberSlot> slots(voters.size());
  std::ranges::transform(voters, slots.begin(), &Member::slot);
  return slots;
}

const Member* Membership::find_member(std::string_view name) const {
  for (const std::vector<Member>* members : {&voters, &learners}) {
    const auto member = std::ranges::find(*members, name, &Member::name);
    if (member != members->end()) return &*member;
  }
  return nullptr;
}

std::optional<ReplicaIndex> Membership::find_voter_index(std::string_view name) const {
  const auto voter = std::ranges::find(voters, name, &Member::name);
  if (voter == voters.end()) return std::nullopt;
  return static_cast<ReplicaIndex>(voter - voters.begin());
}

Status Membership::validate() const {
  if (voters.size() % 2 == 0 || voters.size() > kMaxReplicas)
    return make_error("expected 1, 3, 5 or 7 voters, got {}", voters.size());
  if (voters.size() + learners.size() > kMaxMembers)
    return make_error("a cluster has at most {} members", kMaxMembers);
  if (removed_members.size() > kMaxMembers)
    return make_error("{} removed members exceed {}", removed_members.size(), kMaxMembers);
  if (takeover_voters.size() > kMaxMembers)
    return make_error("{} takeover voters exceed {}", takeover_voters.size(), kMaxMembers);
  constexpr uint64_t kMaxEpoch = uint64_t{1} << (61 - kEpochShift);
  if (first_leader >= voters.size() || epoch < get_epoch(first_view) || epoch > kMaxEpoch ||
      first_view != make_first_view(get_epoch(first_view), get_generation())) {
    return make_error("first_leader {}, first_view {} and epoch {} are inconsistent", first_leader,
                      first_view, epoch);
  }
  std::set<std::string> names;
  std::set<MemberSlot> slots;
  for (const Member& member : list_members()) {
    if (!names.insert(member.name).second) return make_error("{:?} is listed twice", member.name);
    if (member.slot >= kMaxMembers || !slots.insert(member.slot).second)
      return make_error("{:?} has the invalid slot {}", member.name, member.slot);
  }
  return {};
}

std::vector<std::string> list_member_names(const std::vector<Member>& members) {
  std::vector<std::string> names(members.size());
  std::ranges::transform(members, names.begin(), &Member::name);
  return names;
}

Bytes encode_membership(const Membership& membership) {
  if (!membership.takeover_voters.empty())
    return encode_values(membership, membership.removed_members, membership.takeover_voters);
  return membership.removed_members.empty() ? encode_values(membership)
                                            : encode_values(membership, membership.removed_members);
}

std::optional<Membership> decode_membership(ByteView bytes) {
  Membership membership;
  ByteReader reader(bytes);
  if (reader.read(membership) && !reader.get_remainder().empty())
    reader.read(membership.removed_members);
  if (reader.is_ok() && !reader.get_remainder().empty()) reader.read(membership.takeover_voters);
  if (!reader.is_ok() || !reader.get_remainder().empty() || !membership.validate())
    return std::nullopt;
  return membership;
}

Status check_version_support(const Versions& required, const Versions& supported) {
  if (supported.includes(required)) return {};
  return Error{
      fmt::format("the cluster has cluster version {} and execution version {}, but this "
                  "binary supports at most {} and {}; start a newer one. The data is intact",
                  required.cluster, required.execution, supported.cluster, supported.execution),
      EPROTONOSUPPORT};
}

}  // namespace cidrel
