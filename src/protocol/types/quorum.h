#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>

#include "base/codec.h"
#include "base/hash.h"
#include "base/types.h"

namespace cidrel {

template <typename T>
using PerReplica = std::array<T, kMaxReplicas>;

constexpr ReplicaMask get_mask(ReplicaIndex replica) { return ReplicaMask{1} << replica; }
constexpr bool contains_replica(ReplicaMask mask, ReplicaIndex replica) {
  return (mask & get_mask(replica)) != 0;
}
constexpr uint32_t count_replicas(ReplicaMask mask) { return std::popcount(mask); }

template <typename Function>
void for_each_replica(ReplicaMask mask, Function function) {
  for (; mask != 0; mask &= mask - 1) function(static_cast<ReplicaIndex>(std::countr_zero(mask)));
}

// Quorum sizes for 2f+1 replicas.
class Quorums {
 public:
  explicit Quorums(uint32_t replica_count) : replica_count_(replica_count) {}

  uint32_t get_replica_count() const { return replica_count_; }
  ReplicaMask get_all_replicas() const { return get_mask(replica_count_) - 1; }
  uint32_t get_fault_limit() const { return replica_count_ / 2; }
  uint32_t get_majority() const { return get_fault_limit() + 1; }
  uint32_t get_fast_quorum() const { return get_majority() + (get_fault_limit() + 1) / 2; }
  // A view has one kind of fast quorum: all members of its `designated_quorum`, a majority with the
  // leader, or, if that is 0, any get_fast_quorum() replicas, the super-quorum.
  bool is_fast_quorum(ReplicaMask replicas, ReplicaMask designated_quorum) const {
    if (designated_quorum != 0) return (designated_quorum & ~replicas) == 0;
    return count_replicas(replicas) >= get_fast_quorum();
  }
  // One of the `unconfirmed` logs may have been rolled back, and a majority must remain without it.
  bool is_view_change_quorum(ReplicaMask members, ReplicaMask unconfirmed) const {
    return count_replicas(members & ~unconfirmed) >= get_majority() ||
           count_replicas(members) > get_majority();
  }
  // The least overlap of a super-quorum and `log_count` replicas: ceil(f/2)+1 for a majority, and
  // one more for each further log. It exceeds the number of replicas outside a fast quorum, so
  // those cannot add an entry before a fast-committed one.
  uint32_t get_rebuild_threshold(uint32_t log_count) const {
    return get_fast_quorum() + log_count - replica_count_;
  }

  ReplicaIndex get_leader(View view) const { return view.value % replica_count_; }
  // The first view after `view` that `replica` leads.
  View get_next_view_of(ReplicaIndex replica, View view) const {
    return view + 1 + (replica + replica_count_ - get_leader(view + 1)) % replica_count_;
  }

 private:
  uint32_t replica_count_;
};

// The upper bits of a view count the operator's acceptances of a loss. Logs of different epochs
// may differ in committed entries.
inline constexpr int kEpochShift = 40;
constexpr uint64_t get_epoch(View view) { return view.value >> kEpochShift; }

// The newest known incarnation of each replica. A replica takes a new incarnation whenever it has
// lost its disk or rebooted, which invalidates what it sent before.
struct IncarnationVector {
  PerReplica<uint32_t> values{};
  CIDREL_FIELDS(values)
  bool operator==(const IncarnationVector&) const = default;

  void merge(const IncarnationVector& other) {
    for (ReplicaIndex replica = 0; replica < kMaxReplicas; ++replica) {
      values[replica] = std::max(values[replica], other.values[replica]);
    }
  }
  // Whether a message from `sender` that carries `other` comes from an earlier incarnation.
  bool supersedes(const IncarnationVector& other, ReplicaIndex sender) const {
    return values[sender] > other.values[sender];
  }
  Hash128 compute_hash() const { return compute_hash128(encode_values(*this)); }
};

// How far a replica's write-ahead log is known to have been flushed.
struct DiskMark {
  uint32_t incarnation = 0;
  WalSequence sequence;
  CIDREL_FIELDS(incarnation, sequence)
  auto operator<=>(const DiskMark&) const = default;
};

}  // namespace cidrel
