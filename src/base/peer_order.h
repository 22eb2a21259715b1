#pragma once

#include <atomic>
#include <memory>
#include <vector>

#include "base/member_slot.h"
#include "base/types.h"

namespace cidrel {

// A call reaches any member at this index plus its slot, also one without an index of its own.
inline constexpr ReplicaIndex kFirstSlotIndex = kLearnerIndex + 1;

// The replicas that this one copies data from. They change with the generation. Thread-safe, and
// all copies share one value.
class PeerList {
 public:
  // `self` is at least `replica_count` in a learner.
  explicit PeerList(ReplicaIndex self, uint32_t replica_count)
      : value_(std::make_shared<std::atomic<Value>>(Value{self, replica_count})) {}

  void update(ReplicaIndex self, uint32_t replica_count) { *value_ = {self, replica_count}; }
  // `slot_mask` has the members that are neither this one nor a peer, such as a voter's learners.
  void set_other_members(uint32_t slot_mask) { *other_slot_mask_ = slot_mask; }

  ReplicaIndex get_own_index() const { return value_->load().self; }
  // Returns the other replicas, starting after this one, so that replicas ask different peers
  // first.
  std::vector<ReplicaIndex> list_peers() const {
    const auto [self, replica_count] = value_->load();
    std::vector<ReplicaIndex> peers;
    for (uint32_t distance = 1; distance <= replica_count; ++distance) {
      if (const ReplicaIndex peer = (self + distance) % replica_count; peer != self)
        peers.push_back(peer);
    }
    return peers;
  }
  // Returns their indexes from kFirstSlotIndex on.
  std::vector<ReplicaIndex> list_other_members() const {
    const uint32_t slot_mask = *other_slot_mask_;
    std::vector<ReplicaIndex> members;
    for (MemberSlot slot = 0; slot < kMaxMembers; ++slot) {
      if ((slot_mask >> slot & 1) != 0) members.push_back(kFirstSlotIndex + slot);
    }
    return members;
  }
  // Returns the peers, and then the other members.
  std::vector<ReplicaIndex> list_all_members() const {
    std::vector<ReplicaIndex> members = list_peers();
    for (const ReplicaIndex member : list_other_members()) members.push_back(member);
    return members;
  }
  bool is_empty() const {
    const auto [self, replica_count] = value_->load();
    return self == 0 && replica_count == 1;
  }

 private:
  struct alignas(uint64_t) Value {
    ReplicaIndex self;
    uint32_t replica_count;
  };

  std::shared_ptr<std::atomic<Value>> value_;
  std::shared_ptr<std::atomic<uint32_t>> other_slot_mask_ =
      std::make_shared<std::atomic<uint32_t>>(0);
};

}  // namespace cidrel
