#pragma once

#include <optional>
#include <vector>

#include "base/log_point.h"
#include "protocol/types/quorum.h"

namespace cidrel {

// The unsynced entries of a new view's log, and the replicas that hold all of them.
struct CopiedSuffix {
  std::vector<OrderKey> keys;
  ReplicaMask holders = 0;
};

// The rule of a view change without a majority of confirmed disks. The absence of an entry proves
// nothing in the log of an `unverified` replica, which is absent or has a copied or empty disk, nor
// in that of any one `unconfirmed` replica. At most f of those are assumed to have lost votes.
// `suffixes` has every replica's keys after the longest synced prefix.
//
// The voters of a fast commit held the same keys before it. So the result is the longest sequence
// that a fast quorum may have begun with. Returns nothing if two different ones may have committed.
std::optional<CopiedSuffix> choose_copied_suffix(const Quorums& quorums,
                                                 ReplicaMask designated_quorum,
                                                 ReplicaMask unverified,
                                                 const PerReplica<std::vector<OrderKey>>& suffixes,
                                                 ReplicaMask unconfirmed = 0);

}  // namespace cidrel
