#pragma once

#include "config/config.h"

namespace cidrel {

// Fails if two addresses of `config` cannot both be bound, and names each such pair. Nodes share a
// machine if their `address` keys have the same host, or are both on loopback. No name is resolved.
Status check_port_conflicts(const Config& config);

}  // namespace cidrel
