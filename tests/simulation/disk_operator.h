#pragma once

#include "simulation/cluster.h"

namespace cidrel::simulation {

// An operator who reads the replicas' status and ends the waits that follow reboots. It never
// confirms a rolled-back disk. It must outlive the run of its cluster.
//
// Once it knows which replicas are healthy, it ends only the waits that docs/guarantees.md lists.
// Any other wait, and any that the status does not report, then becomes a timeout.
class DiskOperator {
 public:
  explicit DiskOperator(Cluster& cluster);

  // `replicas` run, and reach each other from now on.
  void set_healthy_replicas(ReplicaMask replicas);
  // The peers that a healthy replica awaits after a clean shutdown, if none of them is healthy.
  ReplicaMask find_unhealthy_shutdown_peers() const;

 private:
  void schedule_poll();
  void poll();
  bool is_healthy(const ReplicaHost& replica) const;
  bool is_wait_documented() const;

  Cluster& cluster_;
  Duration reaction_delay_;
  std::optional<ReplicaMask> healthy_replicas_;
  MonotonicTime reaction_time_ = kNever;
};

}  // namespace cidrel::simulation
