#pragma once

#include <atomic>
#include <span>

#include "base/member_slot.h"
#include "base/message_sender.h"
#include "base/peer_rpc.h"
#include "protocol/types/quorum.h"

namespace cidrel {

// The protocol sees the members without a ReplicaIndex as this PeerId and the following ones.
inline constexpr uint32_t kFirstUnroutedPeer = UINT32_MAX - kMaxMembers;
constexpr bool is_unrouted_member(PeerId peer) {
  return peer.value - kFirstUnroutedPeer < kMaxMembers;
}

// Translates between the transport's member slots and the replica indexes of one generation.
// Initially each index is its own slot. Only call() is thread-safe.
class PeerRouter final : public MessageSender, public PeerRpcClient {
 public:
  // Only call() needs `client`.
  PeerRouter(MessageSender& sender, PeerRpcClient* client);

  // `slots` has the slot of each ReplicaIndex.
  void set_routes(std::span<const MemberSlot> slots);
  // Makes call() reach that member as kLearnerIndex.
  void set_learner_route(MemberSlot slot) { slots_[kLearnerIndex] = slot; }
  // A member without an index gets a PeerId that no replica or proxy has, and that send() accepts.
  PeerId translate_source(PeerId source) const {
    return is_member(source) ? sources_[source.value] : source;
  }

  void send(PeerId destination, ByteView message) override;
  void multicast(ReplicaMask destinations, ByteView message) override;
  Result<Bytes> call(ReplicaIndex replica, std::string_view method, ByteView request) override;

 private:
  MessageSender& sender_;
  PeerRpcClient* client_;
  // kMaxMembers for an unused index.
  std::array<std::atomic<MemberSlot>, kLearnerIndex + 1> slots_;
  std::array<PeerId, kMaxMembers> sources_;
};

}  // namespace cidrel
