#include "simulation/lasting_faults.h"

#include <algorithm>

#include "check/resp.h"
#include "simulation/voters.h"

namespace cidrel::simulation {

void change_view_on_slow_links(Cluster& cluster, Workload& workload) {
  World& world = cluster.get_world();
  workload.stop();
  const Duration delay = world.get_random().draw_log_uniform(50ms, 1500ms);
  const MessageTypeMask types = world.get_random().draw_choice(
      {kAllMessageTypes, kAllMessageTypes & ~kMessageTypes<Heartbeat>});
  cluster.get_network().add_rule(
      {.types = types, .action = LinkRule::Action::kDelay, .delay = delay});
  world.run_for(world.get_random().draw_choice({0, 1, 4}) * delay);
  // The silence before the first delayed message may have begun a view change.
  View view;
  for (const ReplicaHost& replica : cluster.get_replicas()) {
    view = std::max(view, replica.get_status().view);
  }
  const Quorums quorums = get_quorums(cluster);
  list_voters(cluster)[quorums.get_leader(view)]->crash();
  const auto has_new_majority = [&] {
    const ReplicaHost* successor = cluster.find_leader();
    if (!successor || successor->get_status().view <= view) return false;
    return std::ranges::count_if(cluster.get_replicas(), [&](const ReplicaHost& replica) {
             return replica.is_normal() &&
                    replica.get_status().view == successor->get_status().view;
           }) >= quorums.get_majority();
  };
  cluster.require("a view change on slow links", world.limit_test_rate(has_new_majority),
                  5s + 60 * delay);
  cluster.heal();
  workload.start();
  workload.require_progress(20);
}

void fill_logs_with_uncommitted_entries(Cluster& cluster, Workload& workload) {
  Random& random = cluster.get_world().get_random();
  Network& network = cluster.get_network();
  network.partition_hosts(kAllReplicas, kAllReplicas);
  network.add_rule({.types = kMessageTypes<Submit>, .probability = random.draw_choice({0.0, 0.3})});
  cluster.get_world().run_for(2s);
  const uint32_t fault_limit = get_quorums(cluster).get_fault_limit();
  std::vector<ReplicaHost*> voters = list_voters(cluster);
  for (uint64_t count = random.draw_between(0, fault_limit); count > 0; --count) {
    random.draw_element(voters)->crash();
  }
  network.remove_all_rules();
  workload.require_progress(20);
  cluster.heal();
}

void fail_during_catch_up(Cluster& cluster, Workload& workload) {
  World& world = cluster.get_world();
  Random& random = world.get_random();
  const uint32_t fault_limit = get_quorums(cluster).get_fault_limit();
  std::vector<ReplicaHost*> voters = list_voters(cluster);
  const auto crash_replicas_except = [&](ReplicaMask spared) {
    ReplicaMask crashed = 0;
    while (count_replicas(crashed) < fault_limit) {
      crashed |= random.draw_element(voters)->get_host_mask() & ~spared;
    }
    for_each_replica(crashed, [&](ReplicaIndex index) { cluster.get_replica(index).crash(); });
    return crashed;
  };
  const ReplicaMask lagging_replicas = crash_replicas_except(0);
  workload.require_progress(300);
  // After the longest run of this phase. A task that is under way must not stay slow beyond it.
  const MonotonicTime end_time = world.get_time() + 600ms;
  for (ReplicaHost& replica : cluster.get_replicas()) {
    if (!contains_replica(lagging_replicas, replica.get_index()))
      replica.get_disk().set_read_time_per_byte(random.draw_log_uniform(1us, 10us), end_time);
  }
  for_each_replica(lagging_replicas,
                   [&](ReplicaIndex index) { cluster.get_replica(index).start(); });
  world.run_for(random.draw_log_uniform(100us, 20ms));
  crash_replicas_except(lagging_replicas);
  world.wait_until(
      [&] {
        return std::ranges::any_of(cluster.get_replicas(), [](const ReplicaHost& replica) {
          return replica.get_node() &&
                 replica.get_node()->get_replica().get_gap_suffix().get_anchor();
        });
      },
      500ms);
  world.run_for(random.draw_log_uniform(100us, 30ms));
  for (ReplicaHost& replica : cluster.get_replicas()) replica.get_disk().set_read_time_per_byte({});
  cluster.start_all();
}

void slow_down_all_commits(Cluster& cluster, Workload& workload) {
  Random& random = cluster.get_world().get_random();
  const RuleId rule =
      cluster.get_network().add_rule({.sources = kAllProxies,
                                      .action = LinkRule::Action::kDelay,
                                      .delay = random.draw_log_uniform(30ms, 90ms)});
  cluster.get_world().run_for(1s);
  // Unlike the workload, these clients do not wait for replies, so they overload a small window.
  ProxyHost& proxy = random.draw_element(cluster.get_proxies());
  std::vector<const Attempt*> attempts;
  // A proxy refuses nothing unless many pipelines keep growing.
  std::vector<std::shared_ptr<Connection>> connections(20);
  for (auto& connection : connections) connection = cluster.open_connection(proxy);
  for (size_t index = 0; index < 400; ++index) {
    attempts.push_back(&cluster.send_command(
        proxy, *connections[index % connections.size()],
        check::encode_command(
            {"LOG.APPEND", fmt::format("multiplexed-{}", index), std::string(100, 'x')})));
    attempts.push_back(&cluster.send_command(
        proxy, check::encode_command(
                   {"LOG.APPEND", fmt::format("open-loop-{}", index), std::string(500, 'x')})));
    cluster.get_world().run_for(2500us);
  }
  cluster.get_network().remove_rule(rule);
  cluster.require("the replies to the open loop", cluster.get_world().limit_test_rate([&] {
    return std::ranges::all_of(attempts, &Attempt::is_finished);
  }));
  for (const auto& connection : connections) proxy.close_connection(*connection);
  workload.require_progress(100);
}

void limit_random_links(Cluster& cluster) {
  Random& random = cluster.get_world().get_random();
  const LinkLimits limits{.megabits_per_second = random.draw_log_uniform(10, 1000),
                          .queue_bytes = random.draw_log_uniform(16 << 10, 1 << 20),
                          .loss_probability = random.draw_choice({0.0, 0.0, 0.01})};
  const bool is_inbound = random.draw_chance(0.5);
  const double probability = random.draw_choice({0.3, 0.7, 1.0});
  for (const Host* host : cluster.get_hosts()) {
    if (!random.draw_chance(probability)) continue;
    is_inbound ? cluster.limit_link(kAllHosts, host->get_host_mask(), limits)
               : cluster.limit_link(host->get_host_mask(), kAllHosts, limits);
  }
}

void reboot_beside_down_replicas(Cluster& cluster, Workload& workload,
                                 DiskOperator& disk_operator) {
  World& world = cluster.get_world();
  Random& random = world.get_random();
  disk_operator.set_healthy_replicas(0);
  std::vector<ReplicaHost*> running = list_voters(cluster);
  while (running.size() > get_quorums(cluster).get_majority()) {
    ReplicaHost* replica = random.draw_element(running);
    // A file that only a start reads may still be damaged, which is one of the f failures.
    const auto damaged = std::ranges::find_if(running, [](ReplicaHost* voter) {
      return voter->may_be_incomplete() && voter->has_flipped_bits();
    });
    if (damaged != running.end()) replica = *damaged;
    replica->crash();
    std::erase(running, replica);
  }
  for (uint64_t count = random.draw_between(1, 2); count > 0; --count) {
    world.run_for(kPeerTimeout + 20ms);
    ReplicaHost& target = *random.draw_element(running);
    target.stop_cleanly();
    target.lose_power();
    target.start();
    // Tokens and the clean-shutdown record survive the crash of any process.
    while (random.draw_chance(0.4)) {
      world.run_for(random.draw_chance(0.5) ? random.draw_log_uniform(100us, 300ms)
                                            : random.draw_log_uniform(270ms, 330ms));
      ReplicaHost& replica = *random.draw_element(running);
      replica.crash();
      replica.start();
    }
    cluster.require("a planned reboot to end without an operator",
                    [&] { return target.is_normal() && !target.is_rebooted(); });
    workload.require_progress(20);
  }
  cluster.heal();
}

}  // namespace cidrel::simulation
