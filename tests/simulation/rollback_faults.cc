// The faults of FaultInjector that roll a disk back in place across a reboot, which leaves no
// evidence on its machine.

#include <algorithm>

#include "simulation/fault_injector.h"

namespace cidrel::simulation {
namespace {

// Longer than a rebooted replica waits for its peers' and the proxies' disk marks.
constexpr Duration kRestartTimeout = 450ms;

}  // namespace

bool FaultInjector::may_roll_back(ReplicaHost& target) {
  return !cluster_.get_options().replica.protocol.trust_rebooted_disks && may_lose_data(target) &&
         old_disks_.may_restore_snapshot(target);
}

void FaultInjector::restart_hosts(HostMask hosts, double reboot_probability) {
  for (Host* host : cluster_.get_hosts()) {
    if ((host->get_host_mask() & hosts) == 0) continue;
    auto* replica = dynamic_cast<ReplicaHost*>(host);
    if (replica && random_.draw_chance(reboot_probability) && may_lose_power(*replica)) {
      replica->lose_power();
    }
    host->crash();
    host->start();
  }
}

void FaultInjector::confirm_disks(ReplicaHost&) {
  for (ReplicaHost& replica : cluster_.get_replicas()) {
    if (!replica.is_rolled_back() && !replica.is_paused() && random_.draw_chance(0.5)) {
      replica.confirm_disk();
    }
  }
}

void FaultInjector::restore_any_snapshot(ReplicaHost& target) {
  if (cluster_.get_options().replica.protocol.trust_rebooted_disks) return;
  old_disks_.take_snapshot(target);
  // The target may then forget that it has joined or led a view.
  if (random_.draw_chance(0.4))
    transfer_leadership(random_.draw_chance(0.5) ? target
                                                 : random_.draw_element(cluster_.get_replicas()));
  // Disk marks would expose most rollbacks of more than a heartbeat interval.
  schedule_after(random_.draw_log_uniform(200us, 30ms), [this, &target] {
    if (!may_roll_back(target)) return;
    old_disks_.restore_snapshot(target, random_.draw_chance(0.6));
    restart_hosts(random_.draw_choice({HostMask{0}, kAllProxies, hosts_}), 0.2);
    schedule_start(target);
  });
}

void FaultInjector::roll_back_commit_participant(ReplicaHost& target) {
  if (!target.is_normal() || !may_roll_back(target) || !begin_rollback_sequence()) return;
  old_disks_.take_snapshot(target);
  commit_and_roll_back(target, draw_peers(target, quorums_.get_fault_limit()));
}

// The target stops cleanly while it reaches exactly f peers. It may later return to that state,
// after it has had the chance to commit with the other f.
void FaultInjector::reboot_beside_minority(ReplicaHost& target) {
  if (quorums_.get_fault_limit() == 0 || !target.is_normal() || !begin_rollback_sequence()) return;
  Network& network = cluster_.get_network();
  const HostMask named = draw_peers(target, quorums_.get_fault_limit());
  const RuleId isolation = network.isolate_hosts(kAllReplicas & ~named & ~target.get_host_mask());
  const auto move_partition = [=, this, &target, &network] {
    network.remove_rule(isolation);
    if (random_.draw_chance(0.3)) random_.draw_chance(0.5) ? target.stop_cleanly() : target.crash();
    target.start();
    if (random_.draw_chance(0.5)) restart_hosts(named, 0.1);
    commit_and_roll_back(target, named);
  };
  schedule_after(kPeerTimeout + 20ms, [=, this, &target] {
    target.stop_cleanly();
    old_disks_.take_snapshot(target);
    if (random_.draw_chance(0.6) && may_lose_power(target)) target.lose_power();
    if (random_.draw_chance(0.4)) return move_partition();
    target.start();
    schedule_when([&target] { return target.get_status().state != ReplicaState::kRestarting; },
                  world_.get_time() + kRestartTimeout, move_partition);
  });
}

bool FaultInjector::begin_rollback_sequence() {
  // Each takes about a second, in which little commits.
  if (rollback_sequence_count_ == 2) return false;
  ++rollback_sequence_count_;
  are_faults_suspended_ = random_.draw_chance(0.7);
  return true;
}

void FaultInjector::commit_and_roll_back(ReplicaHost& target, HostMask lagging_peers) {
  Network& network = cluster_.get_network();
  std::vector<RuleId> rules{network.isolate_hosts(lagging_peers)};
  // Heartbeats carry the disk marks that would expose the rollback.
  if (random_.draw_chance(0.5)) {
    rules.push_back(
        network.add_rule({.sources = target.get_host_mask(), .types = kMessageTypes<Heartbeat>}));
  }
  if (random_.draw_chance(0.3)) {
    // Only the fast path commits, and the unsynced logs differ.
    network.remove_rule(rules.front());
    rules.push_back(network.add_rule({.types = kMessageTypes<Sync, Restamp>}));
    rules.push_back(network.add_rule({.destinations = lagging_peers,
                                      .types = kMessageTypes<Submit>,
                                      .probability = random_.draw_choice({0.05, 0.5})}));
  }
  const uint64_t end_count = workload_.get_acknowledged_count() + random_.draw_log_uniform(1, 100);
  schedule_when([=, this] { return workload_.get_acknowledged_count() >= end_count; },
                world_.get_time() + random_.draw_choice<Duration>({20ms, kRestartTimeout}),
                [=, this, &target, &network] {
                  for (const RuleId rule : rules) network.remove_rule(rule);
                  if (!may_roll_back(target)) {
                    are_faults_suspended_ = false;
                    return;
                  }
                  old_disks_.restore_snapshot(target, random_.draw_chance(0.9));
                  hide_forgotten_commits(target, lagging_peers);
                });
}

// Cuts off the replicas that hold what `target` has forgotten, at some stage of its return.
void FaultInjector::hide_forgotten_commits(ReplicaHost& target, HostMask lagging_peers) {
  Network& network = cluster_.get_network();
  const HostMask holders = voter_hosts_ & ~lagging_peers & ~target.get_host_mask();
  // A restart erases a proxy's disk marks, and the newest ones of a replica.
  if (random_.draw_chance(0.9)) restart_hosts(kAllProxies, 0);
  restart_hosts(random_.draw_choice({HostMask{0}, HostMask{0}, holders, holders | lagging_peers}),
                random_.draw_choice({0.0, 0.5, 1.0}));
  target.start();
  const RuleId lag_rule =
      network.add_rule({.sources = holders,
                        .destinations = lagging_peers | draw_hosts(target.get_host_mask(), 0.7),
                        .types = random_.draw_choice(
                            {MessageTypeMask{0}, kMessageTypes<Sync>, kMessageTypes<PayloadReply>}),
                        .drops_calls = true});
  const uint64_t stage = random_.draw_below(4);
  const auto has_reached_stage = [stage, &target] {
    const ReplicaStatus status = target.get_status();
    if (stage == 0) return true;
    if (status.state == ReplicaState::kRestarting) return false;
    return stage == 1 ? !is_unconfirmed(status.disk_state)
                      : status.disk_state != DiskState::kUnregistered;
  };
  schedule_when(
      has_reached_stage, world_.get_time() + kRestartTimeout, [=, this, &target, &network] {
        const RuleId isolation =
            network.isolate_hosts(draw_hosts(holders, random_.draw_choice({0.5, 1.0, 1.0})));
        if (random_.draw_chance(0.3)) restart_hosts(target.get_host_mask(), 0);
        schedule_after(stage == 0 ? kRestartTimeout : 200ms, [=, this, &network] {
          network.remove_rule(lag_rule);
          network.remove_rule(isolation);
          are_faults_suspended_ = false;
        });
      });
}

}  // namespace cidrel::simulation
