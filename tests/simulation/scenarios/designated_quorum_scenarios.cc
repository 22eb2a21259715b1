// The fast path with a designated quorum.

#include "simulation/scenarios/scenario.h"

namespace cidrel::simulation {
namespace {

// Replicas 3 and 4 have the slower disks, so the designated quorum is replicas 0, 1 and 2.
class DesignatedQuorumScenario : public Scenario {
 protected:
  void SetUp() override {
    options_.replica.protocol.ordering = Ordering::kDeadline;
    options_.replica.protocol.fast_quorum = FastQuorum::kDesignated;
    options_.replica.protocol.leader_timeout = 200ms;
    start_cluster();
    get_network().add_observer([this](HostIndex, HostMask destinations, const Message& message) {
      if (std::holds_alternative<Submit>(message)) submit_destinations_ = destinations;
    });
    for (const ReplicaIndex index : {3, 4}) get_replica(index).get_disk().set_latency(600us, 5us);
    commit_credits(0, "bob", 50);
    wait_for_leader_after(View{0});
    world_.run_for(300ms);
    commit_credits(0, "bob", 50);
    ASSERT_EQ(submit_destinations_, get_replica_mask(0, 1, 2));
    world_.run_for(20ms);
  }

  // Returns how many of `count` credits to alice commit on the fast path.
  uint64_t count_fast_credits(int count) {
    const uint64_t previous_count = cluster_->count_fast_commits();
    commit_credits(0, "alice", count);
    return cluster_->count_fast_commits() - previous_count;
  }
  RuleId drop_syncs() {
    return get_network().add_rule(
        {.sources = get_replica_mask(0), .types = kMessageTypes<Sync, SupplyRequest>});
  }

  HostMask submit_destinations_ = 0;  // Of the newest batch.
};
INSTANTIATE_TEST_SUITE_P(, DesignatedQuorumScenario, testing::Values(1, 2),
                         testing::PrintToStringParamName());

TEST_P(DesignatedQuorumScenario, OneRestartedMemberPreservesFastCommits) {
  drop_syncs();
  ASSERT_EQ(count_fast_credits(5), 5u);
  for (const ReplicaIndex index : {0, 1, 2, 3, 4}) get_replica(index).crash();
  for (const ReplicaIndex index : {2, 3, 4}) get_replica(index).start();
  EXPECT_EQ(call_command(1, {"LEDGER.BALANCE", "alice"}).balance, 5);
  EXPECT_GT(count_probe_hits("protocol.rebuilt_from_designated_quorum"), 0u);
}

TEST_P(DesignatedQuorumScenario, FourVotesWithoutOneMemberCommitNothing) {
  const RuleId loss =
      get_network().add_rule({.destinations = get_replica_mask(2), .types = kMessageTypes<Submit>});
  // This commit is overdue, so the next batch goes to all replicas.
  commit_credits(0, "alice", 1);
  world_.run_for(2ms);
  drop_syncs();
  const Attempt& attempt = send_command(0, {"LEDGER.CREDIT", "x", "alice", "10"});
  world_.run_for(20ms);
  for (const ReplicaIndex index : {1, 3, 4}) {
    ASSERT_EQ(get_replica(index).get_status().last_index, get_replica(0).get_status().last_index);
  }
  EXPECT_FALSE(attempt.is_finished);

  cluster_->get_proxy(0).crash();
  for (const ReplicaIndex index : {0, 1}) get_replica(index).crash();
  get_network().remove_rule(loss);
  EXPECT_EQ(call_command(1, {"LEDGER.BALANCE", "alice"}).balance, 1);
}

TEST_P(DesignatedQuorumScenario, FastPathReturnsAfterTwoMembersDie) {
  start_load_without_log_reads();
  const uint64_t view_count = cluster_->get_view_count();
  for (const ReplicaIndex index : {1, 2}) get_replica(index).crash();
  EXPECT_LT(workload_->measure_longest_gap(1s), 30ms);
  workload_->stop();
  EXPECT_GT(count_fast_credits(20), 15u);
  EXPECT_EQ(cluster_->get_view_count(), view_count + 1);
}

}  // namespace
}  // namespace cidrel::simulation
