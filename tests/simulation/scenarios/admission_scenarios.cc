// Loads that a proxy must delay but not refuse, and overloads that must end with their cause.

#include <functional>

#include "simulation/scenarios/client_load_scenario.h"

namespace cidrel::simulation {
namespace {

class AdmissionScenario : public ClientLoadScenario {
 protected:
  static constexpr size_t kSmallPayloadBytes = 100;

  // Each client sends 200 small writes a second, without waiting for replies.
  void run_light_load(Clients& clients, Duration duration) {
    run_periodically(duration, 5ms, [&] { send_appends(clients, kSmallPayloadBytes); });
  }
  // The conditions change while each of 30 multiplexed connections sends a write every `interval`.
  int count_errors_after_change(const std::function<void()>& change_conditions,
                                size_t payload_bytes = kSmallPayloadBytes, Duration interval = 20ms,
                                Duration duration = 5s) {
    start_cluster();
    Clients clients = connect_clients(30);
    const auto send_writes = [&] { send_appends(clients, payload_bytes); };
    run_periodically(1s, interval, send_writes);
    change_conditions();
    run_periodically(duration, interval, send_writes);
    return collect_replies(clients).error_count;
  }
  // Commits take 64 ms, and a small window lets a small burst overload the proxy.
  void start_cluster_on_long_path() {
    options_.replica.protocol.max_in_flight_bytes = 64 << 10;
    start_cluster();
    get_network().add_rule({.sources = get_proxy_mask(0),
                            .action = LinkRule::Action::kDelay,
                            .delay = 32ms,
                            .is_bidirectional = true});
    world_.run_for(2s);
  }
  void limit_proxy_links(uint64_t megabits_per_second) {
    for (const uint32_t proxy_index : {0, 1}) {
      limit_link(get_proxy_mask(proxy_index), kAllReplicas,
                 {.megabits_per_second = megabits_per_second, .queue_bytes = 380'000});
    }
  }
  // As from a pool, each write of 1 KB has a connection of its own, which a timeout of 1 s closes.
  Clients run_pooled_writes(int writes_per_second, Duration duration) {
    Clients clients;
    run_periodically(duration, Duration(1s) / writes_per_second, [&] {
      Clients new_clients = connect_clients(1);
      send_appends(new_clients, 1000);
      clients.push_back(new_clients.front());
      world_.get_scheduler().schedule_after(
          1s, [client = clients.back()] { client.proxy->close_connection(*client.connection); });
    });
    return clients;
  }
  Duration measure_pipeline(Arguments arguments) {
    Clients clients = connect_clients(1);
    const MonotonicTime start_time = world_.get_time();
    send_commands(clients, arguments, 500);
    EXPECT_EQ(collect_replies(clients).error_count, 0);
    return world_.get_time() - start_time;
  }
  // Sends a write every 5 ms, each on a new connection.
  Clients run_single_writes(Duration duration) {
    Clients clients;
    run_periodically(duration, 5ms, [&] {
      Clients new_clients = connect_clients(1);
      send_appends(new_clients, 1);
      clients.push_back(new_clients.front());
    });
    return clients;
  }
  // The leader crashes `crash_delay` after the first commit that follows an outage of 2 s.
  ReplyCounts fail_over_after_outage(Duration crash_delay) {
    const RuleId isolation = get_network().isolate_hosts(get_proxy_mask(0));
    Clients clients = run_single_writes(2s);
    get_network().remove_rule(isolation);
    wait_until("a quorum", [&] { return cluster_->get_proxy(0).get_status().is_ready; });
    commit_credits(0, "alice", 1);
    EXPECT_GT(collect_replies(clients).overloaded_count, 0);
    world_.run_for(crash_delay);
    ReplicaHost& leader = *cluster_->find_leader();
    leader.crash();
    // No command can wait the 1 s that permits a refusal.
    clients = run_single_writes(500ms);
    const ReplyCounts counts = collect_replies(clients);
    leader.start();
    wait_for_convergence();
    return counts;
  }
};
INSTANTIATE_TEST_SUITE_P(, AdmissionScenario, testing::Values(1, 2),
                         testing::PrintToStringParamName());

TEST_P(AdmissionScenario, OverloadEndsWithItsBurstOnALongPath) {
  start_cluster_on_long_path();
  Clients clients = connect_clients(1);
  run_light_load(clients, 3s);
  ASSERT_EQ(collect_replies(clients).error_count, 0);

  Clients burst_clients = connect_clients(64);
  for (int step = 0; step < 40; ++step) {
    send_appends(burst_clients, 4096);
    run_light_load(clients, 50ms);
  }
  run_light_load(clients, 5s);
  clients.front().attempts.clear();
  run_light_load(clients, 3s);
  EXPECT_EQ(collect_replies(clients).error_count, 0);
  EXPECT_GT(collect_replies(burst_clients).overloaded_count, 0);
}

TEST_P(AdmissionScenario, BurstOfRequestReplyClientsOnALongPathGetsNothingRefused) {
  start_cluster_on_long_path();
  Clients clients = connect_clients(1);
  run_light_load(clients, 3s);
  Clients burst_clients = connect_clients(64);
  run_periodically(2s, 5ms, [&] {
    send_appends(clients, kSmallPayloadBytes);
    send_appends_if_idle(burst_clients, 4096);
  });
  run_light_load(clients, 8s);
  EXPECT_EQ(collect_replies(clients).error_count, 0);
  EXPECT_EQ(collect_replies(burst_clients).error_count, 0);
}

// Each client repeats a refused command at once, so there is always another one to refuse.
TEST_P(AdmissionScenario, RefusalsOfRequestReplyClientsEndWithTheOpenLoopLoad) {
  start_cluster_on_long_path();
  Clients burst_clients = connect_clients(64);
  Clients clients = connect_clients(64);
  const auto send_requests = [&] { send_appends_if_idle(clients, 4096); };
  for (int step = 0; step < 30; ++step) {
    send_appends(burst_clients, 4096);
    run_periodically(50ms, 25ms, send_requests);
  }
  run_periodically(4s, 25ms, send_requests);
  ASSERT_GT(collect_replies(burst_clients).overloaded_count, 0);
  for (Client& client : clients) client.attempts.clear();
  run_periodically(2s, 25ms, send_requests);
  EXPECT_EQ(collect_replies(clients).error_count, 0);
}

TEST_P(AdmissionScenario, OverloadByAPoolIsRefusedBeforeItsClientsTimeOut) {
  start_cluster();
  limit_link(get_proxy_mask(0), kAllReplicas, {.megabits_per_second = 8, .queue_bytes = 100'000});
  run_pooled_writes(1300, 3s);
  Clients clients = run_pooled_writes(1300, 3s);
  const ReplyCounts counts = collect_replies(clients);
  EXPECT_GT(std::ssize(clients) - counts.error_count, 600);
  EXPECT_EQ(counts.error_count, counts.overloaded_count);
}

TEST_P(AdmissionScenario, DelayAndJitterGetNoPoolRefused) {
  start_cluster();
  run_pooled_writes(500, 500ms);
  get_network().set_conditions({.delay = 40ms, .jitter = 20ms});
  Clients clients = run_pooled_writes(500, 5s);
  EXPECT_EQ(collect_replies(clients).error_count, 0);
}

TEST_P(AdmissionScenario, AddedDelayGetsNoLightLoadRefused) {
  start_cluster();
  Clients clients = connect_clients(3);
  run_light_load(clients, 3s);
  ASSERT_EQ(collect_replies(clients).error_count, 0);

  get_network().add_rule({.action = LinkRule::Action::kDelay, .delay = 150ms});
  run_light_load(clients, 5s);
  EXPECT_EQ(collect_replies(clients).error_count, 0);
}

TEST_P(AdmissionScenario, AddedDelayGetsNoMultiplexedConnectionsRefused) {
  EXPECT_EQ(count_errors_after_change([&] { get_network().set_conditions({.delay = 150ms}); }), 0);
}

TEST_P(AdmissionScenario, JitterGetsNoMultiplexedConnectionsRefused) {
  EXPECT_EQ(count_errors_after_change([&] { get_network().set_conditions({.jitter = 20ms}); }), 0);
}

// A resend is much faster than the wait for a message that is so late.
TEST_P(AdmissionScenario, RareDelaySpikesDoNotPostponeResends) {
  start_cluster();
  get_network().add_rule({.sources = get_proxy_mask(0),
                          .action = LinkRule::Action::kDelay,
                          .probability = 0.05,
                          .delay = 300ms,
                          .is_bidirectional = true});
  Clients clients = connect_clients(1);
  run_light_load(clients, 3s);
  ASSERT_EQ(collect_replies(clients).error_count, 0);
  const MonotonicTime start_time = world_.get_time();
  commit_credits(0, "alice", 200);
  EXPECT_LT(world_.get_time() - start_time, 500ms);
}

TEST_P(AdmissionScenario, DatagramLossGetsNoMultiplexedConnectionsRefused) {
  const auto add_loss = [&] {
    get_network().set_conditions({.delay = 10ms});
    limit_link(kAllHosts, kAllReplicas, {.loss_probability = 0.05});
    limit_link(kAllReplicas, kAllProxies, {.loss_probability = 0.05});
  };
  EXPECT_EQ(count_errors_after_change(add_loss, 1000, 50ms), 0);
}

TEST_P(AdmissionScenario, DatagramLossGetsNoLightLoadWithLargeWritesRefused) {
  start_cluster();
  get_network().set_conditions({.delay = 10ms});
  limit_link(kAllHosts, kAllReplicas, {.loss_probability = 0.05});
  limit_link(kAllReplicas, kAllProxies, {.loss_probability = 0.05});
  std::vector<Clients> clients(20);
  for (Clients& client : clients) client = connect_clients(1);
  for (size_t index = 0; index < 1000; ++index) {
    send_appends(clients[index % clients.size()], index % 7 == 0 ? 64 << 10 : kSmallPayloadBytes);
    world_.run_for(10ms);
  }
  int error_count = 0;
  for (Clients& client : clients) error_count += collect_replies(client).error_count;
  EXPECT_EQ(error_count, 0);
}

TEST_P(AdmissionScenario, SlowFlushesGetNoMultiplexedConnectionsRefused) {
  options_.replica.durability = Durability::kDisk;
  const auto slow_down_flushes = [&] {
    for (ReplicaHost& replica : cluster_->get_replicas())
      replica.get_disk().set_latency(200ms, 0ns);
  };
  EXPECT_EQ(count_errors_after_change(slow_down_flushes, 1000, 50ms, 12s), 0);
}

TEST_P(AdmissionScenario, StreamedImportIsServed) {
  constexpr int kWriteCount = 12000;
  start_cluster();
  limit_proxy_links(50);
  Clients clients = connect_clients(1);
  run_periodically(kWriteCount / 25 * 5ms, 5ms, [&] { send_appends(clients, 1000, 25); });
  EXPECT_EQ(collect_replies(clients).error_count, 0);
}

// Backpressure pauses these only after seconds.
TEST_P(AdmissionScenario, ImportsJustAboveTheCapacityAreServed) {
  start_cluster();
  limit_proxy_links(20);
  Clients clients = connect_clients(4);
  run_periodically(3s, 10ms, [&] { send_appends(clients, 1000, 3); });
  EXPECT_EQ(collect_replies(clients).error_count, 0);
}

// The commands that the proxy reads at once need more than the request timeout.
TEST_P(AdmissionScenario, BulkClientsThatAdvanceSlowlyAreServed) {
  options_.proxy.request_timeout = 2s;
  options_.replica.protocol.max_in_flight_bytes = 128 << 10;
  start_cluster();
  limit_proxy_links(30);
  Clients clients = connect_clients(4);
  send_appends(clients, 64 << 10, 20);
  EXPECT_EQ(collect_replies(clients).error_count, 0);
}

// The first window takes all that the proxy reads, and the link needs over 5 s for it.
TEST_P(AdmissionScenario, SlowImportDoesNotTimeOutInFlight) {
  start_cluster();
  limit_link(get_proxy_mask(0), kAllReplicas, {.megabits_per_second = 2, .queue_bytes = 30'000});
  Clients clients = connect_clients(1);
  send_appends(clients, 1000, 1500);
  EXPECT_EQ(collect_replies(clients).error_count, 0);
}

TEST_P(AdmissionScenario, DrainAnswersASlowImportWithinTheRequestTimeout) {
  start_cluster();
  limit_link(get_proxy_mask(0), kAllReplicas, {.megabits_per_second = 2, .queue_bytes = 30'000});
  Clients clients = connect_clients(1);
  send_appends(clients, 1000, 1000);
  world_.run_for(100ms);
  ProxyHost& proxy = cluster_->get_proxy(0);
  proxy.start_draining();
  world_.run_for(options_.proxy.request_timeout);
  EXPECT_TRUE(clients.front().connection->pending_attempts.empty());
  proxy.crash();
  proxy.start();
}

TEST_P(AdmissionScenario, PacketLossGetsNoPipelinedReadsRefused) {
  start_cluster();
  // The account's name makes each reply have about 140 bytes.
  const std::string account(128, 'a');
  commit_credits(0, account, 1);
  ASSERT_EQ(call_command(0, {"LEDGER.HOLD", "h", account, "1"}).status, "ok");
  get_network().add_rule(
      {.destinations = get_proxy_mask(0), .action = LinkRule::Action::kDelay, .delay = 20ms});
  Clients clients = connect_clients(40);
  const auto read_holds = [&] {
    world_.run_for(1500ms);
    send_commands(clients, {"LEDGER.GETHOLD", "h"}, 1000);
    return collect_replies(clients);
  };
  ASSERT_EQ(read_holds().error_count, 0);

  limit_link(kAllReplicas, get_proxy_mask(0), {.loss_probability = 0.05});
  // A window that losses keep reducing makes each round slower than the last.
  for (int round = 0; round < 10; ++round) EXPECT_EQ(read_holds().error_count, 0);
}

// The link needs about 1 s for all replies, and the request timeout is 5 s.
TEST_P(AdmissionScenario, LargeRepliesArriveThroughALimitedLink) {
  start_cluster();
  open_due_holds();
  LimitedLink& link = limit_link(kAllHosts, get_proxy_mask(0), {});
  Clients clients = connect_clients(20);
  const auto read_due_holds = [&] {
    send_commands(clients, {"LEDGER.DUEHOLDS", "10", "1000"});
    return collect_replies(clients);
  };
  ASSERT_EQ(read_due_holds().error_count, 0);

  link.set_limits({.megabits_per_second = 40, .queue_bytes = 60'000});
  EXPECT_EQ(read_due_holds().error_count, 0);
}

TEST_P(AdmissionScenario, FailoverJustAfterAnOutageRefusesNoCommand) {
  options_.network.delay = 20ms;
  options_.replica_count = 5;
  start_cluster();
  ASSERT_EQ(fail_over_after_outage(2s).error_count, 0);
  const int overloaded_count = fail_over_after_outage(0s).overloaded_count;
  EXPECT_EQ(overloaded_count, 0);
}

// The view change takes several round trips, and so over the second that permits a refusal on a
// short path.
TEST_P(AdmissionScenario, FailoverOnALongPathRefusesNoCommand) {
  start_cluster();
  get_network().set_conditions({.delay = 200ms});
  Clients clients = connect_clients(1);
  run_light_load(clients, 3s);
  cluster_->find_leader()->crash();
  run_light_load(clients, 4s);
  EXPECT_EQ(collect_replies(clients).error_count, 0);
}

TEST_P(AdmissionScenario, PipelinedLogReadsWithoutAQuorumFailWithinOneRequestTimeout) {
  start_cluster();
  commit_credits(0, "alice", 1);
  for (const ReplicaIndex index : {1, 2}) get_replica(index).crash();
  Clients clients = connect_clients(1);
  const MonotonicTime start_time = world_.get_time();
  send_commands(clients, {"LOG.READ", "1", "1"}, 12);
  EXPECT_EQ(collect_replies(clients).error_count, 12);
  EXPECT_LT(world_.get_time() - start_time, options_.proxy.request_timeout + 100ms);
}

TEST_P(AdmissionScenario, PipelineOfSmallListReadsTakesFewCommits) {
  options_.network = {.delay = 5ms, .jitter = 0ns};
  start_cluster();
  commit_credits(0, "alice", 1);
  const MonotonicTime start_time = world_.get_time();
  commit_credits(0, "shop", 1);
  const Duration max_duration = 3 * (world_.get_time() - start_time);
  ASSERT_LT(measure_pipeline({"LEDGER.GETACCOUNT", "alice"}), max_duration);

  const Duration balances_duration = measure_pipeline({"LEDGER.BALANCES", "alice", "shop"});
  EXPECT_LT(balances_duration, max_duration);
  const Duration due_holds_duration = measure_pipeline({"LEDGER.DUEHOLDS", "0", "1"});
  EXPECT_LT(due_holds_duration, max_duration);
}

// A batch holds only three of these reads, and each overtaken batch costs another round trip.
TEST_P(AdmissionScenario, KnownIssueReorderingSlowsAPipelineOfSmallListReads) {
  options_.network.delay = 5ms;
  // Deadlines would restore the order.
  options_.replica.protocol.ordering = Ordering::kLeader;
  start_cluster();
  commit_credits(0, "alice", 1);
  const MonotonicTime start_time = world_.get_time();
  commit_credits(0, "shop", 1);
  const Duration max_duration = 3 * (world_.get_time() - start_time);
  ASSERT_LT(measure_pipeline({"LEDGER.GETACCOUNT", "alice"}), max_duration);
  const Duration duration = measure_pipeline({"LEDGER.DUEHOLDS", "0", "1"});
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(duration, max_duration), "max_duration");
}

}  // namespace
}  // namespace cidrel::simulation
