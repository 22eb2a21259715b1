#pragma once

#include "config/config.h"

namespace cidrel {

// Fails if two addresses of `config` cannot both be bound, and names each such pair. Nodes share a
// machine if their `address` keys have the same host, or are both on loopback. No name is resolved.
Status check_port_conflicts(const Config& config);

// Fails if two replicas of one machine have the same `data_dir`. No symbolic link is resolved.
Status check_data_directory_conflicts(const Config& config);

// Fails if the nodes' `address` keys have both IPv4 and IPv6 literals: a node reaches only the
// family of its own address.
Status check_address_families(const Config& config);

}  // namespace cidrel
