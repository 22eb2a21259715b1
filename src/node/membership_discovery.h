#pragma once

#include <functional>

#include "config/config.h"
#include "net/rpc_client.h"
#include "protocol/types/membership.h"

// A datagram is addressed to a member's slot. So a node that does not know the slots first asks the
// replicas of its file, with a call that needs only their addresses. The functions block.

namespace cidrel {

inline constexpr std::string_view kMembershipMethod = "membership";
inline constexpr Duration kDiscoveryTimeout = 500ms;

// Whether the replica with that name may be called. An empty function admits all.
using ReplicaFilter = std::function<bool(const std::string& name)>;

// Returns the newest Membership among the replicas of `config`. Generation 0 counts only if all
// that answer have it, and if the file begins with its voters: it may be a guess from a wrong file.
std::optional<Membership> discover_membership(RpcClient& client, const Config& config,
                                              Duration timeout = kDiscoveryTimeout,
                                              const ReplicaFilter& filter = {});

// Returns what the data directory of the replica `name` and the file say together. Without a stored
// generation, that is generation 0 with `founder_count` voters, which may lack `name`.
Result<Membership> load_membership(const Config& config, std::string_view name,
                                   uint32_t founder_count);

}  // namespace cidrel
