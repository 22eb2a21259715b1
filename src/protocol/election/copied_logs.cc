#include "protocol/election/copied_logs.h"

#include <map>

namespace cidrel {

std::optional<CopiedSuffix> choose_copied_suffix(const Quorums& quorums,
                                                 ReplicaMask designated_quorum,
                                                 ReplicaMask unverified,
                                                 const PerReplica<std::vector<OrderKey>>& suffixes,
                                                 ReplicaMask unconfirmed) {
  const auto may_have_committed = [&](ReplicaMask holders) {
    const ReplicaMask voters = designated_quorum != 0 ? holders & designated_quorum : holders;
    const uint32_t quorum_size =
        designated_quorum != 0 ? quorums.get_majority() : quorums.get_fast_quorum();
    bool has_quorum = quorums.is_fast_quorum(holders | unverified, designated_quorum);
    for_each_replica(unconfirmed, [&](ReplicaIndex replica) {
      has_quorum |=
          quorums.is_fast_quorum(holders | unverified | get_mask(replica), designated_quorum);
    });
    return has_quorum && count_replicas(voters) + quorums.get_fault_limit() >= quorum_size;
  };
  CopiedSuffix suffix{.holders = quorums.get_all_replicas()};
  for (size_t offset = 0;; ++offset) {
    std::map<OrderKey, ReplicaMask> next_keys;
    for_each_replica(suffix.holders, [&](ReplicaIndex replica) {
      if (offset < suffixes[replica].size())
        next_keys[suffixes[replica][offset]] |= get_mask(replica);
    });
    std::erase_if(next_keys, [&](const auto& entry) { return !may_have_committed(entry.second); });
    if (next_keys.empty()) return suffix;
    if (next_keys.size() > 1) return std::nullopt;
    suffix.keys.push_back(next_keys.begin()->first);
    suffix.holders = next_keys.begin()->second;
  }
}

}  // namespace cidrel
