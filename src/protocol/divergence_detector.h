#pragma once

#include "protocol/replica_context.h"

namespace cidrel {

// Compares the application's state digests with those in the peers' heartbeats.
class DivergenceDetector {
 public:
  explicit DivergenceDetector(const ReplicaContext& context) : context_(context) {}

  void compare_digest(ReplicaIndex peer, const Heartbeat& heartbeat) {
    // Replicas in different views may be on the two sides of an accepted loss.
    if (heartbeat.state != ReplicaState::kNormal || context_.state != ReplicaState::kNormal ||
        heartbeat.view != context_.get_view()) {
      differing_peers_ &= ~get_mask(peer);
      return;
    }
    const auto& digests = context_.execution.get_recent_digests();
    const auto own = std::ranges::find(digests, heartbeat.digest.index, &StateDigest::index);
    if (heartbeat.digest.index.value == 0 || own == digests.end()) return;
    differing_peers_ &= ~get_mask(peer);
    if (own->hash == heartbeat.digest.hash) return;
    differing_peers_ |= get_mask(peer);
    differing_index_ = heartbeat.digest.index;
  }

  bool has_diverged() const {
    return count_replicas(differing_peers_) >= context_.quorums.get_majority();
  }
  LogIndex get_differing_index() const { return differing_index_; }

 private:
  const ReplicaContext& context_;
  ReplicaMask differing_peers_ = 0;
  LogIndex differing_index_;
};

}  // namespace cidrel
