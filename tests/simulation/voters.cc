#include "simulation/voters.h"

namespace cidrel::simulation {

Quorums get_quorums(const Cluster& cluster) {
  return Quorums(cluster.get_membership().get_voter_count());
}

std::vector<ReplicaHost*> list_voters(Cluster& cluster) {
  std::vector<ReplicaHost*> voters;
  voters.reserve(cluster.get_membership().voters.size());
  for (const Member& voter : cluster.get_membership().voters)
    voters.push_back(&cluster.get_replica(voter.slot));
  return voters;
}

HostMask get_voter_hosts(const Cluster& cluster) {
  HostMask hosts = 0;
  for (const Member& voter : cluster.get_membership().voters) hosts |= get_mask(voter.slot);
  return hosts;
}

bool is_voter(const Cluster& cluster, const Host& host) {
  return (get_voter_hosts(cluster) & host.get_host_mask()) != 0;
}

HostMask get_awaited_shutdown_hosts(const ReplicaHost& replica) {
  HostMask hosts = 0;
  for_each_replica(replica.get_status().awaited_shutdown_peers, [&](ReplicaIndex peer) {
    hosts |= get_mask(replica.get_membership().voters.at(peer).slot);
  });
  return hosts;
}

}  // namespace cidrel::simulation
