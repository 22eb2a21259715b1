#include "simulation/lineage_faults.h"

#include <algorithm>
#include <map>

#include "protocol/membership/membership_change.h"
#include "simulation/voters.h"

namespace cidrel::simulation {
namespace {

void resume_workload(Cluster& cluster, Workload& workload) {
  cluster.exclude_attempts(0, cluster.get_history().size());
  workload.change_namespace();
  workload.start();
  workload.require_progress(20);
}

void replace_disk(Cluster& cluster, ReplicaHost& voter) {
  voter.wipe_disk();
  voter.start();
  cluster.require("a replaced disk to be complete",
                  cluster.get_world().limit_test_rate([&] { return !voter.may_be_incomplete(); }));
}

// A voter may keep a damaged file that nothing reads, and its copy would then be a second fault.
// Such a disk is replaced. Returns false only after a violation.
bool wait_for_intact_voters(Cluster& cluster, MembershipOperator& membership_operator) {
  World& world = cluster.get_world();
  for (ReplicaHost* voter : list_voters(cluster)) {
    if (voter->may_be_incomplete() && voter->has_flipped_bits()) replace_disk(cluster, *voter);
  }
  return cluster.require("intact voters",
                         world.limit_test_rate([&] { return membership_operator.is_settled(); })) &&
         cluster.wait_for_convergence();
}

// Returns the ID of a log other than `previous_id` that every proxy uses.
LogId wait_for_new_log(Cluster& cluster, LogId previous_id) {
  LogId id;
  cluster.require("every proxy to follow a new log", cluster.get_world().limit_test_rate([&] {
    id = parse_log_id(cluster.get_proxy(0).get_status().log_id);
    return id != previous_id && std::ranges::all_of(cluster.get_proxies(), [&](const auto& proxy) {
             const ProxyStatus status = proxy.get_status();
             return status.is_ready && status.log_id == format_log_id(id);
           });
  }));
  return id;
}

}  // namespace

void renew_after_changes(Cluster& cluster, Workload& workload,
                         MembershipOperator& membership_operator) {
  World& world = cluster.get_world();
  Random& random = world.get_random();
  if (!wait_for_intact_voters(cluster, membership_operator)) return;
  const Membership membership = cluster.get_membership();
  const LogId previous_id = cluster.find_leader()->get_status().lineage.id;
  const HostMask voter_hosts = get_voter_hosts(cluster);
  std::map<HostIndex, DiskImage> snapshots;
  for (ReplicaHost* voter : list_voters(cluster)) {
    // The copy of a running replica would lack its memory tail.
    if (cluster.get_options().replica.durability == Durability::kMemory) voter->stop_cleanly();
    snapshots[voter->get_index()] = voter->get_disk().copy_image();
    voter->start();
    cluster.wait_for_convergence();
  }
  workload.start();
  membership_operator.start();
  world.run_for(random.draw_log_uniform(5ms, 300ms));
  membership_operator.stop();
  workload.stop();

  for (ReplicaHost& replica : cluster.get_replicas()) replica.crash();
  // A supervisor may start some of the others again.
  const RuleId isolation = cluster.get_network().isolate_hosts(kAllReplicas & ~voter_hosts);
  world.run_for(200ms);
  for (const auto& [host, image] : snapshots) cluster.get_replica(host).crash();
  world.run_for(100ms);  // The last announcements are still on their way.
  cluster.abandon_served_logs();
  cluster.set_membership(membership);
  for (const auto& [host, image] : snapshots) {
    cluster.get_replica(host).restore_disk(image, RestoreEvidence::kInodeNumbers);
    cluster.get_replica(host).start();
  }
  const auto reconnect_other_members = [&] {
    for (ReplicaHost& replica : cluster.get_replicas()) {
      if (!snapshots.contains(replica.get_index())) replica.crash();
    }
    cluster.get_network().remove_rule(isolation);
    for (ReplicaHost& replica : cluster.get_replicas()) {
      world.run_for(random.draw_log_uniform(10us, 50ms));
      replica.start();
    }
  };
  // Before the renewal, a later generation rightly prevails over the snapshots.
  const bool reconnects_early = random.draw_chance(0.5);
  if (reconnects_early) {
    cluster.require("the voters to renew their log", [&] {
      return std::ranges::all_of(snapshots, [&](const auto& snapshot) {
        const ReplicaHost& voter = cluster.get_replica(snapshot.first);
        return voter.is_normal() && voter.get_status().lineage.id != previous_id;
      });
    });
    reconnect_other_members();
  }
  const LogId renewed_id = wait_for_new_log(cluster, previous_id);
  resume_workload(cluster, workload);
  if (!reconnects_early) reconnect_other_members();
  world.run_for(1s);
  workload.require_progress(20);
  // An emptied disk may first hear of an abandoned generation, and publish it.
  const auto has_joined = [&](ReplicaHost& replica) {
    if (!membership.find_member(replica.get_name())) return true;
    const ReplicaStatus status = replica.get_status();
    if (snapshots.contains(replica.get_index())) {
      if (!replica.get_membership().is_same_generation(membership))
        world.report_violation("{} has left the renewed log's generation", replica.get_name());
    } else if (status.state == ReplicaState::kDiverged) {
      replica.wipe_disk();
      replica.start();
    }
    return status.lineage.id == renewed_id;
  };
  const MonotonicTime deadline = world.get_time() + 20s;
  for (size_t count = 0; count < cluster.get_replicas().size() && !world.get_violation();) {
    if (world.get_time() > deadline) world.report_violation("a member has not joined the renewal");
    cluster.set_membership(membership);
    for (ReplicaHost& replica : cluster.get_replicas()) {
      if (!cluster.is_member(replica)) replica.wipe_disk();
    }
    world.run_for(100ms);
    count = std::ranges::count_if(cluster.get_replicas(), has_joined);
  }
  cluster.set_membership(membership);
  if (wait_for_new_log(cluster, previous_id) != renewed_id)
    world.report_violation("the proxies have left the renewed log");
}

void accept_loss_during_change(Cluster& cluster, Workload& workload,
                               MembershipOperator& membership_operator) {
  World& world = cluster.get_world();
  Random& random = world.get_random();
  if (!wait_for_intact_voters(cluster, membership_operator)) return;
  const Membership membership = cluster.get_membership();
  ReplicaHost& leader = *cluster.find_leader();
  const LogId previous_id = leader.get_status().lineage.id;
  // The followers may store the seal, but the leader cannot commit it.
  const RuleId rule =
      cluster.get_network().add_rule({.types = kMessageTypes<SyncAck, ViewChangeLog>});
  membership_operator.propose_change(*plan_version_change(membership, membership.versions));
  world.run_for(random.draw_log_uniform(10us, 5ms));
  uint32_t intact_count = 1;
  for (ReplicaHost* voter : list_voters(cluster)) {
    if (voter == &leader) continue;
    if (intact_count < get_quorums(cluster).get_fault_limit() && random.draw_chance(0.5)) {
      ++intact_count;
    } else {
      voter->wipe_disk();
    }
  }
  cluster.get_network().remove_rule(rule);
  cluster.start_all();
  world.run_for(1s);
  if (!cluster.accept_loss()) return world.report_violation("accept-loss was refused");
  wait_for_new_log(cluster, previous_id);
  resume_workload(cluster, workload);
}

void change_beside_absent_voters(Cluster& cluster, Workload& workload,
                                 MembershipOperator& membership_operator) {
  World& world = cluster.get_world();
  Random& random = world.get_random();
  if (!wait_for_intact_voters(cluster, membership_operator)) return;
  const Membership membership = cluster.get_membership();
  std::vector<ReplicaHost*> absent = list_voters(cluster);
  std::erase(absent, cluster.find_leader());
  for (const uint64_t count = random.draw_between(1, get_quorums(cluster).get_fault_limit());
       absent.size() > count; absent.pop_back()) {
    std::swap(random.draw_element(absent), absent.back());
  }
  std::optional<DiskImage> original;
  if (random.draw_chance(0.5)) {
    original = absent.front()->get_disk().copy_image();
    absent.front()->wipe_disk();
    absent.front()->start();
    cluster.require("the replacement to be complete",
                    world.limit_test_rate([&] { return membership_operator.is_settled(); }));
  }
  for (ReplicaHost* voter : absent) voter->crash();
  workload.start();
  if (!membership_operator.propose_change(*plan_version_change(membership, membership.versions)))
    return world.report_violation("a change beside an absent minority was refused");
  cluster.require("the next generation",
                  [&] { return !cluster.get_membership().is_same_generation(membership); });
  workload.require_progress(random.draw_log_uniform(1, 100));
  cluster.start_all();
  cluster.require("the absent voters to enter", [&] {
    for (const ReplicaHost* voter : absent) {
      if (voter->get_status().state == ReplicaState::kRecovering)
        world.report_violation("the change has made the disk of {} incomplete", voter->get_name());
    }
    return std::ranges::all_of(absent, [&](const ReplicaHost* voter) {
      return voter->is_normal() &&
             get_generation(voter->get_status().view) > membership.get_generation();
    });
  });
  if (!original || world.get_violation()) return;
  workload.require_progress(20);
  ReplicaHost& replaced = *absent.front();
  replaced.restore_disk(*original);
  replaced.start();
  cluster.require("the disk of a replaced machine to recover",
                  [&] { return replaced.get_status().state == ReplicaState::kRecovering; });
}

void replace_all_disks(Cluster& cluster, Workload& workload) {
  // A flipped bit may remain in a file that nothing reads, so such a disk goes first.
  std::vector<ReplicaHost*> voters = list_voters(cluster);
  std::ranges::stable_partition(voters, &ReplicaHost::may_be_incomplete);
  for (ReplicaHost* voter : voters) {
    replace_disk(cluster, *voter);
    if (cluster.get_world().get_violation()) return;
  }
  for (Host* host : cluster.get_hosts()) host->crash();
  cluster.start_all();
  workload.require_progress(50);
}

void interrupt_takeover(Cluster& cluster, const std::vector<HostIndex>& standby) {
  Random& random = cluster.get_world().get_random();
  const Membership current = cluster.get_membership();
  std::vector<std::string> names(standby.size());
  std::ranges::transform(standby, names.begin(), get_host_name);
  const Membership forced =
      *plan_forced_voters(current, names, current.get_generation() + 1, random.draw_bits());
  for (const HostIndex host : standby) {
    if (random.draw_chance(0.6)) cluster.get_replica(host).force_membership(forced);
  }
  cluster.get_world().run_for(random.draw_log_uniform(10us, 500ms));
}

}  // namespace cidrel::simulation
