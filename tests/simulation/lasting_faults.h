#pragma once

#include "simulation/disk_operator.h"
#include "simulation/workload.h"

// Faults that last far longer than those of FaultInjector. Each begins with a healthy cluster under
// load, and requires commits at its end.

namespace cidrel::simulation {

// Delays every link by up to 1.5 s and crashes the leader. A new one must serve despite the delay.
void change_view_on_slow_links(Cluster& cluster, Workload& workload);
// Cuts the replicas from each other but not from the proxies, and may crash some of them.
void fill_logs_with_uncommitted_entries(Cluster& cluster, Workload& workload);
// Up to f replicas miss a part of the log. While they fetch it from slow disks, others crash, so
// that commits need them. The caller's random faults then meet their gaps.
void fail_during_catch_up(Cluster& cluster, Workload& workload);
// Commits take longer than the proxies' target delay. Their flow control must recover afterwards.
void slow_down_all_commits(Cluster& cluster, Workload& workload);
// Limits the rate and the queue of some hosts' links. The caller adds random faults, removes the
// limits, and requires the commits.
void limit_random_links(Cluster& cluster);
// With f replicas down, others stop cleanly and reboot in turn. Each must return without an
// operator.
void reboot_beside_down_replicas(Cluster& cluster, Workload& workload, DiskOperator& disk_operator);

}  // namespace cidrel::simulation
