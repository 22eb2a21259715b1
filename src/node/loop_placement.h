#pragma once

#include <optional>

#include "config/config.h"

namespace cidrel {

struct LoopPlacement {
  PollMode poll_mode;
  std::optional<size_t> pool_index;  // See CoreReservation::join_pool().
};

// Decides how the event loop of `node` waits, on a host with `core_count` cores that it may share
// with other nodes of the cluster (journal/core-reservation.md).
LoopPlacement choose_loop_placement(const Config& config, const NodeConfig& node,
                                    size_t core_count);

}  // namespace cidrel
