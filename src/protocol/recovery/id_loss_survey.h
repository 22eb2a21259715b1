#pragma once

#include <algorithm>
#include <array>

#include "protocol/types/quorum.h"

namespace cidrel {

// Release 0.3.0 may have stopped while a peer discarded request IDs, which only that peer then
// knows. This collects Application::get_id_loss_count() of every peer.
class IdLossSurvey {
 public:
  explicit IdLossSurvey(ReplicaMask peers) : silent_peers_(peers) {}

  void record_count(ReplicaIndex peer, uint32_t id_loss_count) {
    counts_.at(peer) = id_loss_count;
    silent_peers_ &= ~get_mask(peer);
  }
  bool is_complete() const { return silent_peers_ == 0; }
  uint32_t get_highest_count() const { return std::ranges::max(counts_); }

 private:
  ReplicaMask silent_peers_;
  std::array<uint32_t, kMaxReplicas> counts_{};
};

}  // namespace cidrel
