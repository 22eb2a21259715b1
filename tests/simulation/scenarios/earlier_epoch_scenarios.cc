// A replica that has missed an accepted loss is the only one that reaches a majority.

#include "simulation/scenarios/scenario.h"

namespace cidrel::simulation {
namespace {

class EarlierEpochScenario : public Scenario {
 protected:
  // Replica 2 commits `abandoned_count` credits that the accepted loss gives up.
  void expect_returning_replica_to_lead(int abandoned_count, int later_count) {
    verifies_history_ = false;
    start_cluster();
    commit_credits(0, "alice", 10);
    wait_for_convergence();
    const RuleId partition = get_network().isolate_hosts(get_replica_mask(3, 4));
    commit_credits(0, "alice", abandoned_count);
    world_.run_for(200ms);
    get_replica(2).crash();
    for (const ReplicaIndex index : {0, 1}) get_replica(index).wipe_disk();
    for (const ReplicaIndex index : {0, 1}) get_replica(index).start();
    get_network().remove_rule(partition);
    world_.run_for(1s);
    ASSERT_TRUE(cluster_->accept_loss());
    world_.run_for(1s);
    commit_credits(0, "alice", later_count);
    move_leadership_to(4);
    world_.run_for(200ms);

    get_network().partition_hosts(get_replica_mask(0), get_replica_mask(1));
    for (const ReplicaIndex index : {3, 4}) get_replica(index).crash();
    get_replica(2).start();
    wait_until("replica 2 to lead", [&] { return get_replica(2).get_status().is_leader; });
    world_.run_for(1s);
    EXPECT_EQ(call_command(0, {"LEDGER.BALANCE", "alice"}).balance, 10 + later_count);
  }
};
INSTANTIATE_TEST_SUITE_P(, EarlierEpochScenario, testing::Values(1, 2, 3),
                         testing::PrintToStringParamName());

TEST_P(EarlierEpochScenario, LeadsWithAKeptPrefix) { expect_returning_replica_to_lead(0, 5); }

TEST_P(EarlierEpochScenario, LeadsAfterDiscardingAbandonedEntries) {
  expect_returning_replica_to_lead(3, 5);
}

TEST_P(EarlierEpochScenario, LeadsAfterFetchingATrimmedLog) {
  expect_returning_replica_to_lead(3, 1000);
}

}  // namespace
}  // namespace cidrel::simulation
