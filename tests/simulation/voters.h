#pragma once

#include <vector>

#include "simulation/cluster.h"

// After a change of members, a voter's ReplicaIndex differs from its HostIndex. These functions
// refer to the cluster's newest membership.

namespace cidrel::simulation {

Quorums get_quorums(const Cluster& cluster);
// Indexed by ReplicaIndex.
std::vector<ReplicaHost*> list_voters(Cluster& cluster);
HostMask get_voter_hosts(const Cluster& cluster);
bool is_voter(const Cluster& cluster, const Host& host);
// The hosts of the peers that `replica` awaits after a clean shutdown.
HostMask get_awaited_shutdown_hosts(const ReplicaHost& replica);

}  // namespace cidrel::simulation
