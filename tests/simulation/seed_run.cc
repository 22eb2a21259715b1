#include "simulation/seed_run.h"

#include <algorithm>
#include <bit>
#include <ranges>

#include "config/release.h"
#include "simulation/disk_operator.h"
#include "simulation/fault_injector.h"
#include "simulation/history_damage_counter.h"
#include "simulation/lasting_faults.h"
#include "simulation/lineage_faults.h"
#include "simulation/read_barrier_checker.h"
#include "simulation/voters.h"

namespace cidrel::simulation {
namespace {

constexpr uint64_t kCommandsUnderFaults = 1000;

NetworkConditions draw_network_conditions(Random& random) {
  return {.delay = random.draw_log_uniform(10us, 300us),
          .zone_delay = random.draw_choice({0us, 0us, 100us, 500us}),
          .jitter = random.draw_log_uniform(1us, 300us),
          .loss_probability = random.draw_choice({0.0, 0.0, 0.002, 0.02, 0.1}),
          .duplicate_probability = random.draw_choice({0.0, 0.0, 0.01, 0.1}),
          .stray_probability = random.draw_choice({0.0, 0.0, 0.002, 0.03})};
}

ProtocolOptions draw_protocol_options(Random& random) {
  return {
      .ordering = random.draw_choice(
          {Ordering::kAuto, Ordering::kDeadline, Ordering::kDeadline, Ordering::kLeader}),
      .fixed_release_delay = random.draw_chance(0.2) ? random.draw_log_uniform(200us, 3ms) : 0us,
      .forwarding_datagram_rate = random.draw_choice<uint64_t>({0, 0, 2000, 20000}),
      .copy_within_zones = random.draw_chance(0.5),
      .fast_quorum =
          random.draw_choice({FastQuorum::kSuper, FastQuorum::kSuper, FastQuorum::kDesignated}),
      .leader_timeout = random.draw_choice({10ms, 25ms, 25ms}),
      .slow_leader_timeout = random.draw_choice<Duration>({20ms, 2s}),
      .disk_stall_timeout = random.draw_choice({50ms, 500ms}),
      .max_uncommitted_bytes = random.draw_choice<uint64_t>({8 << 10, 64 << 10, 1 << 20}),
      .log_memory_bytes = random.draw_log_uniform(16 << 10, 4 << 20),
      .max_in_flight_bytes = random.draw_choice<uint64_t>({2 << 10, 1 << 20, 1 << 20})};
}

ClusterOptions draw_cluster_options(Random& random) {
  ClusterOptions options;
  options.replica_count = random.draw_choice({1, 3, 3, 3, 3, 3, 5, 5, 5, 5, 5, 5, 7});
  options.proxy_count = random.draw_between(1, 4);
  options.network = draw_network_conditions(random);
  options.proxy.request_timeout = random.draw_choice({50ms, 300ms, 5000ms});
  options.proxy.max_pipelined_commands = random.draw_choice({2, 1024, 1024});
  options.proxy.stream_id_increment = random.draw_choice({1, 1, 1 << 14});

  ReplicaNodeOptions& replica = options.replica;
  replica.durability = random.draw_chance(0.7) ? Durability::kDisk : Durability::kMemory;
  replica.protocol = draw_protocol_options(random);
  replica.protocol.trust_rebooted_disks = random.draw_chance(0.15);
  replica.wal.flushes_in_flight = random.draw_between(1, 4);
  replica.wal.catch_up_bytes = random.draw_choice<uint64_t>({0, 1 << 20, 1 << 30});
  replica.wal.segment_bytes = random.draw_choice({32, 64, 256}) << 10;
  replica.wal.flush_bytes = random.draw_choice({4, 16}) << 10;
  replica.wal.lazy_flush_delay = random.draw_choice({1ms, 5ms, 20ms});
  replica.storage.checkpoint_interval_bytes = random.draw_log_uniform(4 << 10, 256 << 10);
  replica.storage.speculative_memory_bytes = random.draw_choice({4 << 10, 1 << 20, 1 << 20});
  replica.storage.disk_reserve_bytes = random.draw_choice({1, 256 << 10});
  replica.storage.maintenance_interval = random.draw_choice({5ms, 20ms, 100ms});
  if (random.draw_chance(0.4)) {
    replica.storage.dedup_retention = {random.draw_log_uniform(2, 500),
                                       random.draw_log_uniform(10, 1000)};
  }
  replica.history.segment_bytes = random.draw_log_uniform(2 << 10, 64 << 10);
  replica.history.scrub_interval = random.draw_choice<Duration>({300ms, 1h});
  // Without an archive, retention would delete the log that the history is checked against.
  options.has_archive = random.draw_chance(0.15);
  replica.history.archive_delay = 20ms;
  if (options.has_archive) {
    // With over four segments, a replacement skips archived ones.
    replica.history.retention_bytes =
        (replica.history.segment_bytes % 4 == 0 ? 10 : 4) * replica.history.segment_bytes;
  }
  if (random.draw_chance(0.4)) replica.wal.max_bytes = 1 << 20;
  // The simulated log is mostly padding. With the smaller bounds, both kinds of segment alternate.
  if (random.draw_chance(0.5)) {
    replica.history.min_retention_for_references = 0;
    replica.history.max_log_amplification = random.draw_log_uniform(16, 1024);
  }
  options.checks_execution_version = true;
  options.versions = {random.draw_choice({2U, kMaxClusterVersion, kMaxClusterVersion}),
                      kLedgerExecutionVersion};
  replica.wal.prefills_segments = replica.history.segment_bytes % 3 != 0;
  return options;
}

WorkloadOptions draw_workload_options(Random& random, bool has_ordered_ids) {
  return {.client_count = static_cast<uint32_t>(random.draw_between(3, 12)),
          .max_pipeline_depth = random.draw_choice({1u, 2u, 4u, 8u}),
          .think_time = random.draw_log_uniform(10us, 500us),
          .burst_length = random.draw_log_uniform(1ms, 4ms),
          .burst_period = random.draw_log_uniform(5ms, 25ms),
          .client_timeout = random.draw_log_uniform(20ms, 400ms),
          .abandon_probability = random.draw_choice({0.0, 0.2, 0.8}),
          .read_burst_probability = random.draw_choice({0.0, 0.0, 0.005}),
          .mix = {.account_count = random.draw_log_uniform(2, 200),
                  .max_payload_bytes = random.draw_choice<uint64_t>({16, 200, 200, 3000, 65536}),
                  .read_probability = random.draw_choice({0.05, 0.25, 0.5}),
                  .log_read_probability = random.draw_choice({0.0, 0.02, 0.1}),
                  .feed_option_probability = 0.4,
                  .repeat_probability = random.draw_choice({0.02, 0.1, 0.3}),
                  .settlement_probability = 0.25,
                  .account_padding_bytes = random.draw_choice<uint64_t>({0, 100}),
                  .has_ordered_ids = has_ordered_ids}};
}

void configure_machines(Cluster& cluster, Random& random) {
  const Duration max_disk_latency = random.draw_choice({100us, 500us, 3000us});
  for (ReplicaHost& replica : cluster.get_replicas()) {
    replica.get_disk().set_latency(random.draw_log_uniform(20us, max_disk_latency),
                                   random.draw_log_uniform(5us, max_disk_latency));
    if (random.draw_chance(0.1))
      replica.get_disk().set_write_time_per_byte(random.draw_log_uniform(20ns, 200ns));
  }
  for (Host* host : cluster.get_hosts()) {
    host->set_scheduling_delays(random.draw_log_uniform(1us, 50us),
                                random.draw_log_uniform(5us, 1ms));
  }
}

// Starts the replicas without their deduplication window. Each gets it at its first restart.
void start_without_dedup_window(Cluster& cluster) {
  const DedupRetention& retention = cluster.get_options().replica.storage.dedup_retention;
  for (ReplicaHost& replica : cluster.get_replicas()) replica.set_dedup_retention({});
  cluster.start_all();
  for (ReplicaHost& replica : cluster.get_replicas()) replica.set_dedup_retention(retention);
}

void run_with_faults(Cluster& cluster, FaultInjector& faults, uint64_t command_count) {
  const uint64_t first_command = faults.get_acknowledged_count();
  const uint64_t first_fault = faults.get_fault_count();
  faults.start();
  cluster.get_world().wait_until(
      [&] {
        const uint64_t count = faults.get_acknowledged_count() - first_command;
        return count >= (faults.get_fault_count() - first_fault < 15 ? 4 : 1) * command_count;
      },
      3s);
  faults.stop();
}

// Destroys too many disks, and resumes from the best remaining log as an operator would. A minority
// of replicas is unreachable meanwhile, and keeps the abandoned log. It is drawn from `candidates`.
// Returns that minority.
ReplicaMask accept_random_loss(Cluster& cluster, ReplicaMask candidates) {
  World& world = cluster.get_world();
  Random& random = world.get_random();
  const Quorums quorums = get_quorums(cluster);
  cluster.get_network().remove_all_rules();
  ReplicaMask absent = 0;
  uint32_t complete_count = 0;
  // Without a complete disk among those present, each absent replica has an unrelated log.
  const double survival_probability =
      candidates == get_voter_hosts(cluster) ? random.draw_choice({0.0, 0.7, 0.7}) : 0;
  for (ReplicaHost& replica : cluster.get_replicas()) {
    replica.repair_hardware();
    replica.repair_configuration();
    const bool is_intact = !replica.may_be_incomplete();
    if (!contains_replica(candidates, replica.get_index())) continue;
    if (is_intact && count_replicas(absent) < quorums.get_fault_limit() &&
        random.draw_chance(0.4)) {
      absent |= replica.get_host_mask();
      if (random.draw_chance(0.5)) replica.crash();
      replica.record_loss();
    } else if (is_intact && complete_count < quorums.get_fault_limit() &&
               random.draw_chance(survival_probability)) {
      ++complete_count;
    } else {
      replica.wipe_disk();
    }
  }
  const bool keeps_gap = std::ranges::any_of(
      list_voters(cluster), [](ReplicaHost* voter) { return voter->has_history_gap(); });
  const RuleId isolation = cluster.get_network().isolate_hosts(absent);
  const auto is_present = [&](ReplicaHost& replica) {
    return is_voter(cluster, replica) && !contains_replica(absent, replica.get_index());
  };
  auto present = cluster.get_replicas() | std::views::filter(is_present);
  for (ReplicaHost& replica : present) replica.start();
  world.run_for(600ms);
  // accept-loss refuses a disk whose clean shutdown has named only absent replicas.
  for (ReplicaHost& replica : present) {
    const ReplicaMask peers = get_awaited_shutdown_hosts(replica);
    if (peers == 0 || (peers & ~absent) != 0) continue;
    replica.wipe_disk();
    replica.start();
    world.run_for(600ms);
  }
  if (!cluster.accept_loss(absent)) world.report_violation("accept-loss was refused");
  cluster.require("the new epoch to begin", [&] {
    return std::ranges::all_of(present, [&](ReplicaHost& replica) {
      const ReplicaStatus status = replica.get_status();
      return get_epoch(status.view) > 0 &&
             get_epoch(status.last_normal_view) == get_epoch(status.view) &&
             // While a replica is absent, a position that the source lacks never counts as lost.
             (!replica.may_be_incomplete() ||
              (keeps_gap && replica.is_normal() && status.is_recovery_durable));
    });
  });
  if (const ReplicaHost* leader = cluster.find_leader(); leader && keeps_gap) {
    world.trace("the accepted loss may keep a history gap");
    cluster.allow_lost_entries(leader->get_status().commit_position);
  }
  for (const Member& learner : std::vector(cluster.get_membership().learners)) {
    ReplicaHost& replica = cluster.get_replica(learner.slot);
    replica.start();
    if (!cluster.has_unrelated_log(replica)) continue;
    replica.wipe_disk();
    replica.start();
  }
  cluster.get_network().remove_rule(isolation);
  return absent;
}

// A repetition resumes from the replicas that the first acceptance has left out, and so knows
// nothing of it. The operator replaces the disks of the replicas that stop.
void accept_random_losses(Cluster& cluster, Workload& workload) {
  workload.stop();
  const ReplicaMask all = get_voter_hosts(cluster);
  ReplicaMask absent = accept_random_loss(cluster, all);
  if (cluster.get_world().get_random().draw_chance(0.3))
    absent = accept_random_loss(cluster, all & ~absent);
  // An old disk may bring such a log back at any later time.
  for (ReplicaHost& replica : cluster.get_replicas()) {
    const auto has_stopped = [&cluster, &replica] {
      return cluster.has_unrelated_log(replica) &&
             replica.get_status().state == ReplicaState::kDiverged;
    };
    replica.add_poll_observer([&cluster, &replica, has_stopped] {
      if (!has_stopped()) return;
      cluster.get_world().get_scheduler().schedule_after(1ms, [&replica, has_stopped] {
        if (!has_stopped()) return;
        replica.wipe_disk();
        replica.start();
      });
    });
  }
  for_each_replica(cluster.has_unrelated_logs() ? absent : 0, [&](ReplicaIndex index) {
    ReplicaHost& replica = cluster.get_replica(index);
    replica.start();
    cluster.require("a replica with an unrelated log to stop",
                    [&] { return replica.get_node() && !cluster.has_unrelated_log(replica); });
  });
  cluster.exclude_attempts(0, cluster.get_history().size());
  workload.change_namespace();
  workload.start();
}

// Repairs and connects the replicas of `healthy_hosts`. Each other host loses random links.
void restrict_faults(Cluster& cluster, DiskOperator& disk_operator, HostMask healthy_hosts) {
  Random& random = cluster.get_world().get_random();
  cluster.get_world().trace("only {} are healthy", describe_hosts(healthy_hosts));
  for_each_replica(healthy_hosts & kAllReplicas, [&](ReplicaIndex index) {
    ReplicaHost& replica = cluster.get_replica(index);
    replica.repair_hardware();
    replica.repair_configuration();
    replica.start();
  });
  cluster.get_network().remove_all_rules();
  for (const Host* outsider : cluster.get_hosts()) {
    if ((outsider->get_host_mask() & healthy_hosts) != 0) continue;
    const auto draw_hosts = [&] {
      return random.draw_choice(
          {HostMask{0}, kAllHosts, static_cast<HostMask>(random.draw_bits())});
    };
    cluster.get_network().add_rule({outsider->get_host_mask(), draw_hosts() & kAllHosts});
    cluster.get_network().add_rule({draw_hosts() & kAllHosts, outsider->get_host_mask()});
  }
  disk_operator.set_healthy_replicas(healthy_hosts & kAllReplicas);
}

// Promise: with a connected majority of complete disks, commands commit, whatever the others do.
// A bare majority may need the operator after a reboot, and a further replica replaces the
// operator.
void require_majority_progress(Cluster& cluster, Workload& workload, DiskOperator& disk_operator) {
  World& world = cluster.get_world();
  Random& random = world.get_random();
  std::vector<ReplicaHost*> voters = list_voters(cluster);
  const auto count_complete_voters = [&]() -> uint32_t {
    return voters.size() - std::ranges::count_if(voters, &ReplicaHost::may_be_incomplete);
  };
  const auto has_complete_majority = [&] {
    return count_complete_voters() >= get_quorums(cluster).get_majority();
  };
  // After an accepted loss beside a history gap, a majority may still be fetching its history.
  if (!has_complete_majority()) {
    cluster.heal();
    if (!cluster.require("a complete majority", world.limit_test_rate(has_complete_majority)))
      return;
  }
  const uint32_t complete_count = count_complete_voters();
  const bool has_further_replica = !cluster.get_options().replica.protocol.trust_rebooted_disks &&
                                   std::ranges::any_of(voters, &ReplicaHost::is_rebooted) &&
                                   random.draw_chance(0.4);
  uint32_t healthy_count = get_quorums(cluster).get_majority();
  if (has_further_replica && healthy_count < complete_count) ++healthy_count;
  HostMask healthy_hosts = 0;
  while (count_replicas(healthy_hosts) < healthy_count) {
    ReplicaHost& replica = *random.draw_element(voters);
    if (!replica.may_be_incomplete()) healthy_hosts |= replica.get_host_mask();
  }
  ProxyHost& proxy = random.draw_element(cluster.get_proxies());
  healthy_hosts |= proxy.get_host_mask();
  proxy.repair_configuration();
  proxy.start();
  workload.restrict_proxies(proxy.get_host_mask());
  // After a clean shutdown beside exactly f peers, a replica needs one of those.
  ReplicaMask awaited_peers = 0;
  do {
    restrict_faults(cluster, disk_operator, healthy_hosts);
    const uint64_t end_count = workload.get_acknowledged_count() + 40;
    const auto has_ended = [&] {
      const bool has_committed = workload.get_acknowledged_count() >= end_count;
      awaited_peers = has_committed ? 0 : disk_operator.find_unhealthy_shutdown_peers();
      return has_committed || awaited_peers != 0;
    };
    if (!cluster.require("40 commits", world.limit_test_rate(has_ended))) break;
    healthy_hosts |= std::bit_floor(awaited_peers);
  } while (awaited_peers != 0);
  workload.restrict_proxies(kAllProxies);
}

void require_normal_replicas(Cluster& cluster) {
  // A replica that was cut off is still normal in its old view when the partition ends.
  const auto are_replicas_normal = [&] {
    const std::vector<ReplicaHost*> voters = list_voters(cluster);
    return std::ranges::all_of(voters, [&](const ReplicaHost* voter) {
      const ReplicaStatus status = voter->get_status();
      return voter->is_normal() && status.view == voters.front()->get_status().view &&
             status.disk_state == DiskState::kConfirmed;
    });
  };
  cluster.require("every replica to be normal and confirmed",
                  cluster.get_world().limit_test_rate(are_replicas_normal), 20s);
}

void require_full_recovery(Cluster& cluster, Workload& workload, DiskOperator& disk_operator) {
  cluster.heal();
  disk_operator.set_healthy_replicas(kAllReplicas);
  // A constant offset stays: cluster time must absorb it.
  for (Host* host : cluster.get_hosts()) host->stop_clock_drift();
  for (ReplicaHost& replica : cluster.get_replicas()) {
    replica.get_disk().set_latency(80us, 5us);
    replica.get_disk().set_write_time_per_byte({});
  }
  for (Host* host : cluster.get_hosts()) host->set_scheduling_delays(1us, 20us);
  require_normal_replicas(cluster);
  workload.require_progress(20);
  if (cluster.get_options().replica.protocol.ordering == Ordering::kDeadline &&
      cluster.get_membership().get_voter_count() > 1) {
    const uint64_t target = cluster.count_fast_commits() + 20;
    cluster.require("the fast path", [&] { return cluster.count_fast_commits() >= target; }, 5s);
  }
}

// The phases that need fixed voters.
void run_fault_phases(Cluster& cluster, Workload& workload, FaultInjector& faults,
                      DiskOperator& disk_operator,
                      std::optional<ReadBarrierChecker>& read_barrier_checker) {
  World& world = cluster.get_world();
  Random& random = world.get_random();
  const ReplicaNodeOptions& options = cluster.get_options().replica;
  const bool has_peers = cluster.get_membership().get_voter_count() > 1;
  if (has_peers && random.draw_chance(0.15)) {
    run_with_faults(cluster, faults, random.draw_log_uniform(10, 500));
    accept_random_losses(cluster, workload);
  }
  read_barrier_checker.emplace(cluster);
  run_with_faults(cluster, faults, kCommandsUnderFaults);
  if (!world.get_violation()) require_majority_progress(cluster, workload, disk_operator);
  if (!world.get_violation()) require_full_recovery(cluster, workload, disk_operator);
  if (!world.get_violation() && has_peers && random.draw_chance(0.2)) {
    const bool has_small_logs = options.wal.max_bytes < WalOptions().max_bytes;
    (has_small_logs ? fill_logs_with_uncommitted_entries : change_view_on_slow_links)(cluster,
                                                                                      workload);
  }
  if (!world.get_violation() && has_peers && random.draw_chance(0.1)) {
    reboot_beside_down_replicas(cluster, workload, disk_operator);
  }
  if (!world.get_violation() && has_peers && options.wal.catch_up_bytes > 0 &&
      options.protocol.log_memory_bytes < 256 << 10 && random.draw_chance(0.7)) {
    require_normal_replicas(cluster);
    fail_during_catch_up(cluster, workload);
    run_with_faults(cluster, faults, 50);
    if (!world.get_violation()) require_majority_progress(cluster, workload, disk_operator);
    if (!world.get_violation()) require_full_recovery(cluster, workload, disk_operator);
  }
  if (!world.get_violation() && has_peers && random.draw_chance(0.08)) {
    require_normal_replicas(cluster);
    replace_all_disks(cluster, workload);
  }
  if (!world.get_violation() && random.draw_chance(0.15)) slow_down_all_commits(cluster, workload);
  if (!world.get_violation() && has_peers && random.draw_chance(0.15)) {
    limit_random_links(cluster);
    run_with_faults(cluster, faults, 50);
    // Without other faults and new commands, resends must not keep the queues full.
    cluster.heal();
    for (Host* host : cluster.get_hosts()) host->stop_clock_drift();
    disk_operator.set_healthy_replicas(kAllReplicas);
    workload.stop();
    cluster.wait_for_convergence();
    cluster.remove_link_limits();
    workload.start();
    if (!world.get_violation()) require_full_recovery(cluster, workload, disk_operator);
  }
}

SeedResult finish_run(Cluster& cluster, Workload& workload,
                      std::initializer_list<const FaultInjector*> injectors,
                      const HistoryDamageCounter& damage_counter) {
  World& world = cluster.get_world();
  workload.stop();
  if (cluster.wait_for_convergence()) cluster.verify_history();
  // A repair from peers would hide that the write-ahead log has dropped referenced commands.
  if (std::ranges::none_of(injectors, &FaultInjector::has_damaged_files) &&
      damage_counter.get_count() > 0) {
    world.report_violation("a history segment was damaged, although no fault damaged a file");
  }
  uint64_t fault_count = 0;
  for (const FaultInjector* injector : injectors) fault_count += injector->get_fault_count();
  return {world.get_violation(),
          workload.get_acknowledged_count(),
          std::max<size_t>(cluster.get_view_count(), 1) - 1,
          fault_count,
          world.get_scheduler().get_event_count(),
          world.get_elapsed_time()};
}

// It only hears the announcements of its successor.
void restart_replaced_leader(Cluster& cluster, ReplicaHost& leader) {
  const auto is_suspended = [&] {
    return leader.get_node() && leader.get_node()->get_generations().is_log_replaced();
  };
  if (!cluster.require("the replaced leader to be suspended", is_suspended)) return;
  leader.crash();
  leader.start();
  cluster.require("the replaced leader to start", [&] { return leader.get_node() != nullptr; });
  if (!is_suspended()) cluster.get_world().report_violation("a restart has ended a suspension");
}

// Cuts the voters off, and resumes on three learners. Every reply must survive that preceded the
// last entry that a learner has.
void lose_region(Cluster& cluster, Workload& workload, MembershipOperator& membership_operator) {
  World& world = cluster.get_world();
  const std::vector<Member> learners = cluster.get_membership().learners;
  const std::vector<HostIndex> standby{learners[0].slot, learners[1].slot, learners[2].slot};
  if (!cluster.require("a leader", [&] { return cluster.find_leader() != nullptr; })) return;
  const MonotonicTime replicated_time = world.get_time();
  ReplicaHost& old_leader = *cluster.find_leader();
  const LogIndex last_index = old_leader.get_status().last_index;
  cluster.require("a learner to have the leader's log", [&] {
    return std::ranges::any_of(standby, [&](HostIndex host) {
      return cluster.get_replica(host).get_status().commit_point >= last_index;
    });
  });
  const HostMask standby_hosts = get_mask(standby[0]) | get_mask(standby[1]) | get_mask(standby[2]);
  const RuleId isolation = cluster.get_network().isolate_hosts(standby_hosts);
  workload.require_progress(10);
  workload.stop();
  if (world.get_random().draw_chance(0.3)) interrupt_takeover(cluster, standby);
  if (!membership_operator.force_voters(standby)) world.report_violation("accept-loss was refused");
  world.run_for(world.get_random().draw_log_uniform(10us, 200ms));
  if (!cluster.get_membership().takeover_voters.empty() && world.get_random().draw_chance(0.5)) {
    cluster.get_network().hide_addresses(kAllHosts & ~standby_hosts, standby_hosts);
    cluster.get_network().remove_rule(isolation);
    restart_replaced_leader(cluster, old_leader);
  }
  cluster.heal();
  cluster.wait_for_convergence();
  cluster.erase_replies_after(replicated_time);
  workload.change_namespace();
  workload.start();
  workload.require_progress(20);
}

// Changes the members under faults, and then runs the phases of every other seed on the result.
SeedResult run_membership_changes(World& world, ClusterOptions options, bool has_ordered_ids,
                                  std::optional<uint64_t> reseed) {
  Random& random = world.get_random();
  options.spare_replica_count = kMaxReplicas - options.replica_count;
  // A cluster that was upgraded from release 0.3.0 has yet to enable the newer commands.
  if (random.draw_chance(0.4)) options.versions = {};
  Cluster cluster(world, options);
  configure_machines(cluster, random);
  Workload workload(cluster, draw_workload_options(random, has_ordered_ids));
  MembershipOperator membership_operator(cluster);
  FaultInjector faults(cluster, workload, &membership_operator);
  DiskOperator disk_operator(cluster);
  HistoryDamageCounter damage_counter(cluster);
  if (reseed) random = Random(*reseed);

  cluster.start_all();
  workload.start();
  membership_operator.start();
  ReadBarrierChecker change_barrier_checker(cluster);
  world.run_for(random.draw_log_uniform(1ms, 600ms));
  run_with_faults(cluster, faults, kCommandsUnderFaults);
  membership_operator.stop();
  cluster.heal();
  for (Host* host : cluster.get_hosts()) host->stop_clock_drift();
  workload.require_progress(20);
  workload.stop();
  if (cluster.wait_for_convergence()) cluster.verify_history();
  change_barrier_checker.stop();
  if (world.get_violation()) return finish_run(cluster, workload, {&faults}, damage_counter);

  workload.start();
  workload.require_progress(20);
  if (cluster.get_membership().learners.size() >= 3 && !faults.has_damaged_files() &&
      random.draw_chance(0.4)) {
    lose_region(cluster, workload, membership_operator);
  }
  FaultInjector later_faults(cluster, workload);
  std::optional<ReadBarrierChecker> read_barrier_checker;
  if (!world.get_violation())
    run_fault_phases(cluster, workload, later_faults, disk_operator, read_barrier_checker);
  if (!world.get_violation() && cluster.get_membership().get_voter_count() > 1 &&
      random.draw_chance(0.75)) {
    read_barrier_checker->stop();
    workload.stop();
    if (cluster.wait_for_convergence()) cluster.verify_history();
    random.draw_choice({renew_after_changes, renew_after_changes, accept_loss_during_change,
                        change_beside_absent_voters})(cluster, workload, membership_operator);
  }
  return finish_run(cluster, workload, {&faults, &later_faults}, damage_counter);
}

}  // namespace

SeedResult run_seed(uint64_t seed, TraceLevel trace_level, std::optional<uint64_t> config_seed) {
  World world(config_seed.value_or(seed), trace_level);
  Random& random = world.get_random();
  ClusterOptions options = draw_cluster_options(random);
  if (config_seed.value_or(seed) % 4 == 3) options.replica.dedup.read_reply_cache_bytes = 1 << 10;
  world.trace(
      "seed {}: {} replicas, {} proxies, durability {}, ordering {}, dedup window {}, "
      "catch-up bytes {}",
      seed, options.replica_count, options.proxy_count,
      options.replica.durability == Durability::kDisk ? "disk" : "memory",
      std::array{"auto", "deadline", "leader"}.at(
          static_cast<size_t>(options.replica.protocol.ordering)),
      options.replica.storage.dedup_retention.window_commands, options.replica.wal.catch_up_bytes);
  const bool has_ordered_ids = config_seed.value_or(seed) % 4 == 2;
  if (config_seed.value_or(seed) % 5 == 0) {
    return run_membership_changes(world, options, has_ordered_ids,
                                  config_seed ? std::optional(seed) : std::nullopt);
  }
  Cluster cluster(world, options);
  configure_machines(cluster, random);
  Workload workload(cluster, draw_workload_options(random, has_ordered_ids));
  FaultInjector faults(cluster, workload);
  DiskOperator disk_operator(cluster);
  if (config_seed) random = Random(seed);

  HistoryDamageCounter damage_counter(cluster);
  random.draw_chance(0.3) ? start_without_dedup_window(cluster) : cluster.start_all();
  workload.start();
  if (random.draw_chance(0.9)) workload.require_progress(1);
  std::optional<ReadBarrierChecker> read_barrier_checker;
  run_fault_phases(cluster, workload, faults, disk_operator, read_barrier_checker);
  return finish_run(cluster, workload, {&faults}, damage_counter);
}

}  // namespace cidrel::simulation
