#include "protocol/membership/peer_router.h"

#include <numeric>

#include "base/peer_order.h"

namespace cidrel {

PeerRouter::PeerRouter(MessageSender& sender, PeerRpcClient* client)
    : sender_(sender), client_(client) {
  PerReplica<MemberSlot> slots{};
  std::iota(slots.begin(), slots.end(), 0);
  set_routes(slots);
  set_learner_route(kMaxMembers);
}

void PeerRouter::set_routes(std::span<const MemberSlot> slots) {
  CIDREL_ASSERT(slots.size() <= kMaxReplicas, "{} routes", slots.size());
  for (MemberSlot slot = 0; slot < kMaxMembers; ++slot)
    sources_[slot] = {kFirstUnroutedPeer + slot};
  for (ReplicaIndex index = 0; index < kMaxReplicas; ++index) {
    slots_[index] = index < slots.size() ? slots[index] : kMaxMembers;
    if (index < slots.size()) sources_.at(slots[index]) = {index};
  }
}

void PeerRouter::send(PeerId destination, ByteView message) {
  if (destination.value < kMaxReplicas) {
    destination.value = slots_[destination.value];
    if (!is_member(destination)) return;
  } else if (destination.value >= kFirstUnroutedPeer) {
    destination.value -= kFirstUnroutedPeer;
  }
  sender_.send(destination, message);
}

void PeerRouter::multicast(ReplicaMask destinations, ByteView message) {
  ReplicaMask slots = 0;
  for_each_replica(destinations, [&](ReplicaIndex index) { slots |= get_mask(slots_[index]); });
  sender_.multicast(slots & ~get_mask(kMaxMembers), message);
}

Result<Bytes> PeerRouter::call(ReplicaIndex replica, std::string_view method, ByteView request) {
  const MemberSlot slot =
      replica >= kFirstSlotIndex ? replica - kFirstSlotIndex : slots_.at(replica).load();
  if (slot >= kMaxMembers)
    return make_system_error(EHOSTUNREACH, "this generation has no replica {}", replica);
  return client_->call(slot, method, request);
}

}  // namespace cidrel
