// Known issues in which a proxy refuses, delays or accepts commands for a wrong reason. Each test
// first runs its load without the trigger.

#include <algorithm>
#include <iterator>

#include "simulation/scenarios/client_load_scenario.h"

namespace cidrel::simulation {
namespace {

class OpenFlowControlScenario : public ClientLoadScenario {};
INSTANTIATE_TEST_SUITE_P(, OpenFlowControlScenario, testing::Values(1, 2),
                         testing::PrintToStringParamName());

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
