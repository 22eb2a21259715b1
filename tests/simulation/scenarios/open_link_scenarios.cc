// Known issues of links with a limited rate, a short queue or random loss. Each test first runs its
// load without the trigger.

#include "simulation/scenarios/client_load_scenario.h"

namespace cidrel::simulation {
namespace {

class OpenLinkScenario : public ClientLoadScenario {};
INSTANTIATE_TEST_SUITE_P(, OpenLinkScenario, testing::Values(1, 2),
                         testing::PrintToStringParamName());

// The link needs about 1 s for all replies, and the request timeout is 5 s.
TEST_P(OpenLinkScenario, KnownIssueLargeRepliesTimeOutOnALimitedLink) {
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
  const int timeout_count = read_due_holds().timeout_count;
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(timeout_count, 0), "timeout_count");
}

TEST_P(OpenLinkScenario, KnownIssueStreamedImportIsRefused) {
  constexpr int kWriteCount = 12000;
  start_cluster();
  for (const uint32_t proxy_index : {0, 1}) {
    limit_link(get_proxy_mask(proxy_index), kAllReplicas,
               {.megabits_per_second = 50, .queue_bytes = 380'000});
  }
  Clients clients = connect_clients(1, 1);
  send_appends(clients, 1000, kWriteCount);
  ASSERT_EQ(collect_replies(clients).error_count, 0);
  world_.run_for(2s);

  clients = connect_clients(1);
  run_periodically(kWriteCount / 25 * 5ms, 5ms, [&] { send_appends(clients, 1000, 25); });
  const int overloaded_count = collect_replies(clients).overloaded_count;
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(overloaded_count, 0), "overloaded_count");
}

TEST_P(OpenLinkScenario, KnownIssuePacketLossGetsPipelinedReadsRefused) {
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
  int overloaded_count = 0;
  // Each round is slower than the last, and refusals begin with about the third.
  for (int round = 0; round < 10 && overloaded_count == 0; ++round) {
    overloaded_count = read_holds().overloaded_count;
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(overloaded_count, 0), "overloaded_count");
}

}  // namespace
}  // namespace cidrel::simulation
