#pragma once

#include <optional>

#include "config/config.h"
#include "net/core_reservation.h"

namespace cidrel {

// Returns the pool in which the event loop of `node` polls, or nothing if it reserves a core. Its
// host has `core_count` cores, and may run other nodes too (journal/core-reservation.md).
std::optional<CorePool> choose_core_pool(const Config& config, const NodeConfig& node,
                                         size_t core_count);

}  // namespace cidrel
