// Known issues in which a proxy refuses, delays or accepts commands for a wrong reason. Each test
// first runs its load without the trigger.

#include <algorithm>
#include <iterator>

#include "simulation/scenarios/client_load_scenario.h"

namespace cidrel::simulation {
namespace {

class OpenFlowControlScenario : public ClientLoadScenario {
 protected:
  static constexpr size_t kSmallPayloadBytes = 100;

  // Each client sends 200 small writes a second, without waiting for replies.
  void run_light_load(Clients& clients, Duration duration) {
    run_periodically(duration, 5ms, [&] { send_appends(clients, kSmallPayloadBytes); });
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
INSTANTIATE_TEST_SUITE_P(, OpenFlowControlScenario, testing::Values(1, 2),
                         testing::PrintToStringParamName());

TEST_P(OpenFlowControlScenario, KnownIssueOverloadOutlastsItsBurstOnALongPath) {
  // A small window lets a small burst overload the proxy.
  options_.replica.protocol.max_in_flight_bytes = 64 << 10;
  start_cluster();
  get_network().add_rule({.sources = get_proxy_mask(0),
                          .action = LinkRule::Action::kDelay,
                          .delay = 32ms,
                          .is_bidirectional = true});
  world_.run_for(2s);
  Clients clients = connect_clients(1);
  run_light_load(clients, 3s);
  ASSERT_EQ(collect_replies(clients).error_count, 0);

  Clients burst_clients = connect_clients(64);
  run_periodically(2s, 5ms, [&] {
    send_appends(clients, kSmallPayloadBytes);
    send_appends_if_idle(burst_clients, 4096);
  });
  run_light_load(clients, 5s);
  clients.front().attempts.clear();
  run_light_load(clients, 3s);
  const int overloaded_count = collect_replies(clients).overloaded_count;
  ASSERT_GT(collect_replies(burst_clients).overloaded_count, 0);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(overloaded_count, 0), "overloaded_count");
}

TEST_P(OpenFlowControlScenario, KnownIssueAddedDelayGetsALightLoadRefused) {
  start_cluster();
  Clients clients = connect_clients(3);
  run_light_load(clients, 3s);
  ASSERT_EQ(collect_replies(clients).error_count, 0);

  get_network().add_rule({.action = LinkRule::Action::kDelay, .delay = 150ms});
  run_light_load(clients, 5s);
  const int overloaded_count = collect_replies(clients).overloaded_count;
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(overloaded_count, 0), "overloaded_count");
}

TEST_P(OpenFlowControlScenario, KnownIssueFailoverJustAfterAnOutageRefusesCommands) {
  options_.network.delay = 20ms;
  options_.replica_count = 5;
  start_cluster();
  ASSERT_EQ(fail_over_after_outage(2s).error_count, 0);
  const int overloaded_count = fail_over_after_outage(0s).overloaded_count;
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(overloaded_count, 0), "overloaded_count");
}

TEST_P(OpenFlowControlScenario, KnownIssuePipelineOfSmallListReadsTakesManyCommits) {
  options_.network.delay = 5ms;
  start_cluster();
  commit_credits(0, "alice", 1);
  const MonotonicTime start_time = world_.get_time();
  commit_credits(0, "shop", 1);
  const Duration max_duration = 3 * (world_.get_time() - start_time);
  ASSERT_LT(measure_pipeline({"LEDGER.GETACCOUNT", "alice"}), max_duration);

  const Duration balances_duration = measure_pipeline({"LEDGER.BALANCES", "alice", "shop"});
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(balances_duration, max_duration), "balances_duration");
  const Duration due_holds_duration = measure_pipeline({"LEDGER.DUEHOLDS", "0", "1"});
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(due_holds_duration, max_duration), "due_holds_duration");
}

TEST_P(OpenFlowControlScenario, KnownIssueZoneRelaysLoseLargeRepliesOfPipelinedReads) {
  options_.replica.protocol.ordering = Ordering::kDeadline;
  options_.replica.protocol.forwarding_datagram_rate = 0;
  options_.network = {.delay = 10us, .zone_delay = 500us};
  verifies_history_ = false;  // The replies have about 50 MB.
  start_cluster();
  open_due_holds();
  world_.run_for(1s);
  Clients clients = connect_clients(30);
  std::ranges::copy(connect_clients(30, 1), std::back_inserter(clients));
  const auto run_pipelines = [&](ByteView hold_count) {
    for (int round = 0; round < 3; ++round) {
      send_commands(clients, {"LEDGER.DUEHOLDS", "10", hold_count});
      send_appends(clients, 1);
    }
    return collect_replies(clients);
  };
  ASSERT_EQ(run_pipelines("10").error_count, 0);

  const int timeout_count = run_pipelines("1000").timeout_count;
  ASSERT_EQ(cluster_->get_view_count(), 1u);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(timeout_count, 0), "timeout_count");
}

}  // namespace
}  // namespace cidrel::simulation
