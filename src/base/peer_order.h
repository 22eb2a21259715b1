#pragma once

#include <vector>

#include "base/types.h"

namespace cidrel {

// Returns the other replicas, starting after `self`, so that replicas ask different peers first.
inline std::vector<ReplicaIndex> list_peers(ReplicaIndex self, uint32_t replica_count) {
  std::vector<ReplicaIndex> peers;
  for (uint32_t distance = 1; distance < replica_count; ++distance) {
    peers.push_back((self + distance) % replica_count);
  }
  return peers;
}

}  // namespace cidrel
