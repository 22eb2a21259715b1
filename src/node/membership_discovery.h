#pragma once

#include <functional>

#include "config/config.h"
#include "net/rpc_client.h"
#include "protocol/types/membership.h"

// A datagram is addressed to a member's slot. So a node that does not know the slots first asks the
// replicas of its file, with a call that needs only their addresses. The functions block.

namespace cidrel {

inline constexpr std::string_view kMembershipMethod = "membership";
// Takes the name of the called node and a Membership. See MembershipPusher.
inline constexpr std::string_view kOfferMembershipMethod = "offer_membership";
inline constexpr Duration kDiscoveryTimeout = 500ms;

// Whether the replica with that name may be called. An empty function admits all.
using ReplicaFilter = std::function<bool(const std::string& name)>;

// Returns the newest Membership among the replicas of `config`. Generation 0 counts only if all
// that answer have it, and if the file begins with its voters: it may be a guess from a wrong file.
std::optional<Membership> discover_membership(RpcClient& client, const Config& config,
                                              Duration timeout = kDiscoveryTimeout,
                                              const ReplicaFilter& filter = {});

// Returns the Membership in a request of kOfferMembershipMethod, if that is for the node `name`.
Result<Membership> decode_membership_offer(ByteView request, std::string_view name);

// discover_membership() for the node `name` before it runs, with its keys and the faults in the
// fault file.
Result<std::optional<Membership>> discover_at_start(const Config& config, const std::string& name);

}  // namespace cidrel
