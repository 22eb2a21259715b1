#include "config/member_config.h"

#include <algorithm>

namespace cidrel {

Member make_member(const NodeConfig& replica) {
  return {.name = replica.name, .zone = replica.zone, .address = replica.address};
}

Membership make_founding_membership(const Config& config, uint32_t founder_count) {
  const size_t count = std::min<size_t>({config.replicas.size(), founder_count, kMaxReplicas});
  Membership membership;
  for (MemberSlot slot = 0; slot + 1 < count + count % 2; ++slot)
    membership.voters.emplace_back(make_member(config.replicas[slot])).slot = slot;
  return membership;
}

NodeConfig find_member_config(const Config& config, const Member& member) {
  if (const Result<ReplicaIndex> index = config.find_replica_index(member.name))
    return config.replicas[*index];
  return {.name = member.name,
          .zone = member.zone,
          .address = member.address,
          .data_directory = "(not in this file)"};
}

std::vector<NodeConfig> list_member_configs(const Config& config,
                                            const std::vector<Member>& members) {
  std::vector<NodeConfig> nodes;
  nodes.reserve(members.size());
  for (const Member& member : members) nodes.push_back(find_member_config(config, member));
  return nodes;
}

Config add_member_tables(Config config, const Membership& membership) {
  for (const Member& member : membership.list_members()) {
    if (!config.find_replica_index(member.name))
      config.replicas.push_back(find_member_config(config, member));
  }
  return config;
}

bool begins_with_voters(const Config& config, const Membership& membership) {
  return list_member_names(make_founding_membership(config, membership.get_voter_count()).voters) ==
         list_member_names(membership.voters);
}

std::vector<NodeConfig> list_slot_configs(const Config& config, const Membership& membership) {
  std::vector<NodeConfig> nodes(kMaxMembers);
  for (const Member& member : membership.list_members())
    nodes[member.slot] = find_member_config(config, member);
  return nodes;
}

}  // namespace cidrel
