#pragma once

#include <vector>

#include "simulation/membership_operator.h"
#include "simulation/workload.h"

// Phases in which a seal meets a change of the log. The first three need a converged cluster of at
// least three voters, and a stopped workload.

namespace cidrel::simulation {

// Takes snapshots of the voters, changes the members, and resumes from the snapshots. The other
// members then return, and must not disturb the renewed log.
void renew_after_changes(Cluster& cluster, Workload& workload,
                         MembershipOperator& membership_operator);
// A majority of the voters lose their disks while a seal commits. One accept-loss must suffice.
void accept_loss_during_change(Cluster& cluster, Workload& workload,
                               MembershipOperator& membership_operator);
// A minority of the voters misses a change that keeps the voters. Their disks must stay complete,
// and a disk that one of them had before must not.
void change_beside_absent_voters(Cluster& cluster, Workload& workload,
                                 MembershipOperator& membership_operator);
// Replaces each voter's disk in turn, and then restarts every node.
void replace_all_disks(Cluster& cluster, Workload& workload);
// Some of `standby` enter a forced generation without a plan, as under release 0.4.0.
void interrupt_takeover(Cluster& cluster, const std::vector<HostIndex>& standby);

}  // namespace cidrel::simulation
