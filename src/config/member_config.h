#pragma once

#include "config/config.h"
#include "protocol/types/membership.h"

// The [[replicas]] tables found a cluster. After that, they only supply addresses.

namespace cidrel {

Member make_member(const NodeConfig& replica);
// The founders are the first `founder_count` replicas of the file, or as many as can found one.
Membership make_founding_membership(const Config& config, uint32_t founder_count = kMaxReplicas);
// Returns the file's table for `member`, or else what the log knows of it.
NodeConfig find_member_config(const Config& config, const Member& member);
std::vector<NodeConfig> list_member_configs(const Config& config,
                                            const std::vector<Member>& members);
// Returns `config` with a table for each member that it lacks, after its own.
Config add_member_tables(Config config, const Membership& membership);
// Whether `membership` has the first replicas of the file as its voters, in that order.
bool begins_with_voters(const Config& config, const Membership& membership);
// Indexed by MemberSlot. An unused slot has no name.
std::vector<NodeConfig> list_slot_configs(const Config& config, const Membership& membership);

}  // namespace cidrel
