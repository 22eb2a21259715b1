// A leader or a proxy that cannot commit is not ready.

#include "simulation/scenarios/client_load_scenario.h"

namespace cidrel::simulation {
namespace {

class ReadinessScenario : public ClientLoadScenario {
 protected:
  bool is_proxy_ready(uint32_t index) { return cluster_->get_proxy(index).get_status().is_ready; }
};
INSTANTIATE_TEST_SUITE_P(, ReadinessScenario, testing::Values(1, 2),
                         testing::PrintToStringParamName());

TEST_P(ReadinessScenario, ProxyIsNotReadyWithoutAConnectedMajority) {
  options_.replica_count = 5;
  start_cluster();
  for (const ReplicaIndex index : {0, 3}) get_replica(index).crash();
  commit_credits(0, "alice", 1);
  ASSERT_TRUE(is_proxy_ready(0));
  // Proxy 0 still reaches all three replicas.
  const RuleId partition = get_network().partition_hosts(get_replica_mask(1, 4) | get_proxy_mask(1),
                                                         get_replica_mask(2));
  world_.run_for(3s);
  EXPECT_FALSE(is_proxy_ready(0));
  for (const uint32_t proxy_index : {0, 1}) {
    Clients clients = connect_clients(1, proxy_index);
    send_appends(clients, 1);
    ASSERT_EQ(collect_replies(clients).error_count, 1);
  }
  ASSERT_FALSE(is_proxy_ready(1));
  EXPECT_FALSE(is_proxy_ready(0));

  get_network().remove_rule(partition);
  wait_until("ready proxies", [&] { return is_proxy_ready(0) && is_proxy_ready(1); }, 1s);
}

TEST_P(ReadinessScenario, LeaderAndProxiesAreNotReadyWhileOnlyHeartbeatsPass) {
  start_cluster();
  commit_credits(0, "alice", 1);
  const RuleId loss =
      get_network().add_rule({.destinations = get_replica_mask(1, 2),
                              .types = kMessageTypes<Submit, ForwardedBatch, PayloadReply>});
  Clients clients = connect_clients(1);
  send_appends(clients, 1);
  ASSERT_EQ(collect_replies(clients).timeout_count, 1);
  world_.run_for(1s);
  ASSERT_EQ(cluster_->get_view_count(), 1u);
  EXPECT_FALSE(get_replica(0).get_status().reason.empty());
  EXPECT_FALSE(is_proxy_ready(0));
  EXPECT_FALSE(is_proxy_ready(1));

  get_network().remove_rule(loss);
  wait_until(
      "ready nodes",
      [&] {
        return get_replica(0).get_status().reason.empty() && is_proxy_ready(0) && is_proxy_ready(1);
      },
      1s);
}

}  // namespace
}  // namespace cidrel::simulation
