// A proxy submits a batch by itself if a zone relay could not commit or answer it.

#include <algorithm>
#include <iterator>

#include "simulation/scenarios/client_load_scenario.h"

namespace cidrel::simulation {
namespace {

class ZoneRelayBypassScenario : public ClientLoadScenario {
 protected:
  ZoneRelayBypassScenario() {
    options_.replica.protocol.ordering = Ordering::kDeadline;
    options_.replica.protocol.forwarding_datagram_rate = 0;
    options_.network = {.delay = 10us, .zone_delay = 500us};
  }

  // The clients are those of both proxies.
  Clients connect_to_both_proxies(int count_per_proxy) {
    Clients clients = connect_clients(count_per_proxy);
    std::ranges::copy(connect_clients(count_per_proxy, 1), std::back_inserter(clients));
    return clients;
  }
};
INSTANTIATE_TEST_SUITE_P(, ZoneRelayBypassScenario, testing::Values(1, 2),
                         testing::PrintToStringParamName());

TEST_P(ZoneRelayBypassScenario, PipelinedReadsGetTheirLargeReplies) {
  verifies_history_ = false;  // The replies have about 50 MB.
  start_cluster();
  open_due_holds();
  world_.run_for(1s);
  Clients clients = connect_to_both_proxies(30);
  const auto run_pipelines = [&](ByteView hold_count) {
    for (int round = 0; round < 3; ++round) {
      send_commands(clients, {"LEDGER.DUEHOLDS", "10", hold_count});
      send_appends(clients, 1);
    }
    return collect_replies(clients);
  };
  ASSERT_EQ(run_pipelines("10").error_count, 0);

  EXPECT_EQ(run_pipelines("1000").timeout_count, 0);
  EXPECT_EQ(cluster_->get_view_count(), 1u);
}

TEST_P(ZoneRelayBypassScenario, FastCommitsContinueWhileTheLeaderReachesNoFollower) {
  options_.replica.protocol.leader_timeout = 30s;
  options_.replica.protocol.fixed_release_delay = 5ms;
  start_cluster();
  Clients clients = connect_to_both_proxies(1);
  const auto count_errors_under_load = [&](Duration duration) {
    run_periodically(duration, 20ms, [&] { send_appends_if_idle(clients, 1); });
    return collect_replies(clients).error_count;
  };
  ASSERT_EQ(count_errors_under_load(1s), 0);
  ASSERT_GT(count_probe_hits("protocol.relayed_group_committed"), 0u);

  get_network().drop_datagrams(get_replica_mask(0), get_replica_mask(1, 2));
  EXPECT_EQ(count_errors_under_load(7s), 0);
  EXPECT_EQ(cluster_->get_view_count(), 1u);
}

}  // namespace
}  // namespace cidrel::simulation
