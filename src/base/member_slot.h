#pragma once

#include "base/types.h"

namespace cidrel {

// A member's number in the transport, which it keeps from its addition to its removal. There,
// PeerId and ReplicaMask refer to slots. PeerRouter translates them for the protocol.
using MemberSlot = uint32_t;
inline constexpr uint32_t kMaxMembers = 31;
// The transport assigns this PeerId and the following ones to proxies.
inline constexpr PeerId kFirstProxyPeer{kMaxMembers + 1};

constexpr bool is_member(PeerId peer) { return peer.value < kMaxMembers; }

// The ReplicaIndex of a member that does not vote.
inline constexpr ReplicaIndex kLearnerIndex = kMaxReplicas;

}  // namespace cidrel
