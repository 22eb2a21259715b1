// Links that are cut between some nodes only, or in one direction.

#include "simulation/scenarios/scenario.h"

namespace cidrel::simulation {
namespace {

class PartialCutScenario : public Scenario {
 protected:
  const ReplicaLog& get_log(ReplicaIndex index) {
    return get_replica(index).get_node()->get_replica().get_log();
  }
  Duration measure_commit_latency(uint32_t proxy_index) {
    const MonotonicTime start_time = world_.get_time();
    commit_credits(proxy_index, "probe", 1);
    return world_.get_time() - start_time;
  }
  // Replica 2 and proxy 2 still reach every node.
  void partition_two_zones() {
    get_network().partition_hosts(get_replica_mask(0, 3) | get_proxy_mask(0),
                                  get_replica_mask(1, 4) | get_proxy_mask(1));
  }
};

INSTANTIATE_TEST_SUITE_P(, PartialCutScenario, testing::Values(1, 2, 3),
                         testing::PrintToStringParamName());

TEST_P(PartialCutScenario, OnlyCandidateCatchesUpWithoutALeader) {
  start_cluster();
  move_leadership_to(3);
  commit_credits(0, "early", 10);
  wait_for_convergence();
  const LogIndex last_index = get_log(2).get_last_index();
  get_replica(2).crash();
  commit_credits(0, "missed", 1600);
  world_.run_for(500ms);
  ASSERT_GT(get_log(0).get_base_index(), last_index);
  partition_two_zones();
  get_replica(3).crash();
  get_replica(4).crash();
  world_.run_for(10ms);
  get_replica(2).start();
  EXPECT_LT(measure_commit_latency(2), 2s);
}

TEST_P(PartialCutScenario, PeersThatReceiveNothingDoNotDelayAStateTransfer) {
  options_.replica.wal.catch_up_bytes = 0;
  options_.replica.history.retention_bytes = 1;
  verifies_history_ = false;  // The check reads the log from position 1.
  start_cluster();
  commit_credits(0, "early", 100);
  wait_for_convergence();
  get_replica(4).crash();
  commit_credits(0, "missed", 3000);
  world_.run_for(3s);
  get_network().add_rule({.destinations = get_replica_mask(1, 2), .drops_calls = true});
  world_.run_for(500ms);
  get_replica(4).start();
  EXPECT_LT(measure_commit_latency(0), 2s);
  EXPECT_GT(count_probe_hits("protocol.checkpoint_adopted"), 0);
}

TEST_P(PartialCutScenario, StateTransferUsesAOneWayPeerIfNoOtherAcceptsCalls) {
  start_cluster();
  commit_credits(0, "missed", 3000);
  get_replica(4).crash();
  get_replica(4).wipe_disk();
  world_.run_for(3s);
  get_network().add_rule({.sources = get_replica_mask(4),
                          .destinations = get_replica_mask(0, 1, 2),
                          .types = 0,
                          .drops_calls = true});
  // A rule with a predicate does not affect calls.
  get_network().add_rule({.sources = get_replica_mask(4),
                          .destinations = get_replica_mask(3),
                          .predicate = [](const Message&) { return true; }});
  const auto adoption_count = count_probe_hits("protocol.checkpoint_adopted");
  get_replica(4).start();
  world_.run_for(30s);
  EXPECT_GT(count_probe_hits("protocol.checkpoint_adopted"), adoption_count);
}

TEST_P(PartialCutScenario, PeerThatReceivesNothingDoesNotDisqualifyTheOnlyCandidate) {
  options_.replica.protocol.log_memory_bytes = 64 << 20;
  start_cluster();
  move_leadership_to(3);
  commit_credits(0, "early", 10);
  wait_for_convergence();
  const LogIndex last_index = get_log(2).get_last_index();
  get_replica(2).crash();
  commit_credits(0, "missed", 1600);
  world_.run_for(1s);
  get_replica(4).crash();
  get_replica(4).start();
  world_.run_for(1s);
  ASSERT_GT(get_log(4).get_base_index(), last_index);
  ASSERT_LT(get_log(0).get_base_index(), last_index);
  get_network().add_rule({.destinations = get_replica_mask(4)});
  partition_two_zones();
  get_replica(3).crash();
  world_.run_for(10ms);
  get_replica(2).start();
  EXPECT_LT(measure_commit_latency(2), 2s);
}

TEST_P(PartialCutScenario, RelayingProxyHasAQuorumWhileItsLeaderHasAMajority) {
  start_cluster();
  wait_for_convergence();
  partition_two_zones();
  world_.run_for(1s);
  move_leadership_to(3);
  world_.run_for(3s);
  commit_credits(1, "alice", 1);
  EXPECT_TRUE(cluster_->get_proxy(1).get_status().is_ready);
  EXPECT_EQ(wait_for_reply(send_command(1, {"LOG.READ", "2", "1", "BLOCK", "200"})).reply,
            "*0\r\n");
  // Replicas 2 and 3 remain, and proxy 1 still reaches the leader through the relay.
  for (const ReplicaIndex index : {0, 1, 4}) get_replica(index).crash();
  world_.run_for(1s);
  EXPECT_FALSE(cluster_->get_proxy(1).get_status().is_ready);
}

}  // namespace
}  // namespace cidrel::simulation
