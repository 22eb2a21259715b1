#pragma once

#include <optional>
#include <span>

#include "config/config.h"
#include "net/pool_plan.h"

namespace cidrel {

// Returns how many of `nodes` have the host of `node` in their addresses.
size_t count_local_nodes(std::span<const NodeConfig> nodes, const NodeConfig& node);

// Returns the pool in which the event loop of `node` polls, or nothing if it reserves a core. Its
// host has `core_count` cores, and may run other nodes too (journal/core-reservation.md).
std::optional<CorePool> choose_core_pool(const Config& config, const NodeConfig& node,
                                         size_t core_count);

// The most I/O threads that a replica may use in each role. Replicas on one host share its cores.
struct IoThreadLimits {
  size_t leader = 0;
  size_t zone_relay = 0;
  size_t follower = 0;
};
IoThreadLimits choose_io_thread_limits(const Config& config, const NodeConfig& node);

}  // namespace cidrel
