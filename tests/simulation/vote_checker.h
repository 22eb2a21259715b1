#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "simulation/replica_host.h"

namespace cidrel::simulation {

// Checks that a replica keeps what it has voted for, through restarts and lost disks, for as long
// as no later view has begun. A client sees a broken vote only if several more faults follow.
class VoteChecker {
 public:
  explicit VoteChecker(World& world) : world_(world) {}

  // Returns the log prefixes that the votes sent so far could commit on the fast path.
  std::vector<LogPoint> record_reply(const ReplicaHost& source, const Reply& reply,
                                     uint32_t fast_quorum);
  void record_sync_point(ReplicaIndex replica, View view, LogIndex sync_point);
  // For a replica that is normal or in a view change.
  void check_replica(const ReplicaHost& host, const ReplicaStatus& status, View newest_view);

 private:
  struct Ballot {
    std::optional<LogPoint> point;  // Once the leader has sent a result with this hash.
    ReplicaMask voters = 0;
    HostMask hosts = 0;  // Of the voters.
    ReplicaMask designated_quorum = 0;
  };
  struct Obligation {
    View view;
    LogIndex sync_point;
    LogPoint voted_point;  // The longest prefix of the leader's log that the replica voted for.
  };

  // Null if the replica has acted in a later view.
  Obligation* find_obligation(ReplicaIndex replica, View view);

  World& world_;
  boost::unordered_flat_map<uint64_t, Ballot> ballots_;  // By the low half of the vote's hash.
  PerReplica<Obligation> obligations_;
};

}  // namespace cidrel::simulation
