// Interrupted and repeated recoveries of a replica that has lost its disk.

#include "node/fault_injector.h"
#include "simulation/scenarios/scenario.h"

namespace cidrel::simulation {
namespace {

class RecoveryScenario : public Scenario {
 protected:
  ReplicaHost& get_subject() { return get_replica(3); }

  void wipe_and_start() {
    get_subject().wipe_disk();
    get_subject().start();
  }
  void wait_for_recovery() {
    wait_until("replica 3 to recover", [&] { return get_subject().is_normal(); });
  }

  // Replica 3 takes incarnation 1, which nobody hears of, restarts while its peers can store
  // nothing, and loses its disk again. Returns the rule that holds its messages.
  RuleId hold_messages_of_aborted_recoveries() {
    start_cluster();
    commit_credits(0, "alice", 3);
    const RuleId strays = get_network().add_rule(
        {.sources = get_replica_mask(3),
         .types = kMessageTypes<Heartbeat, RecoveryRequest>,
         .action = LinkRule::Action::kHoldUntilRemoval,
         .predicate = [this](const Message&) {
           return get_subject().get_loss_count() == 1 &&
                  get_subject().get_status().incarnation + 1 >= get_subject().get_start_count();
         }});
    wipe_and_start();
    world_.run_for(300ms);
    EXPECT_EQ(get_subject().get_status().incarnation, 1u);
    get_subject().crash();
    for (const ReplicaIndex index : {0, 1, 2, 4})
      get_replica(index).get_disk().stall_until(world_.get_time() + 1h);
    get_subject().start();
    world_.run_for(100ms);
    get_subject().wipe_disk();
    for (ReplicaHost& replica : cluster_->get_replicas()) {
      replica.get_disk().lose_power(0);
      replica.lose_power();
      replica.repair_hardware();
    }
    world_.run_for(1ms);
    cluster_->start_all();
    return strays;
  }
};
INSTANTIATE_TEST_SUITE_P(, RecoveryScenario, testing::Values(1, 2, 3),
                         testing::PrintToStringParamName());

TEST_P(RecoveryScenario, CopiesEntriesThatOnlyAProxyKnowsToBeCommitted) {
  start_cluster();
  get_network().add_rule({.types = kMessageTypes<SyncAck>});
  commit_credits(0, "alice", 3);
  const ReplicaStatus leader = get_replica(0).get_status();
  ASSERT_LT(leader.commit_point, leader.last_index);
  wipe_and_start();
  wait_for_recovery();
  EXPECT_EQ(get_subject().get_status().last_index, leader.last_index);
}

// A call that starts during the partition ends only with its timeout, long after the partition.
TEST_P(RecoveryScenario, TransferResumesAfterAFullDiskAndACallTimeout) {
  start_cluster();
  commit_credits(0, "alice", 200);
  wait_for_convergence();
  wipe_and_start();
  wait_until("a transfer request",
             [&] { return count_probe_hits("protocol.state_transfer_requested") > 0; });
  get_subject().limit_free_space(0);
  world_.run_for(50ms);
  const RuleId partition = get_network().isolate_hosts(get_subject().get_host_mask());
  world_.run_for(20ms);
  get_network().remove_rule(partition);
  get_subject().repair_hardware();
  ASSERT_EQ(get_subject().collect_metrics().at("transfers_total"), 0);

  wait_until(
      "replica 3 to recover", [&] { return get_subject().is_normal(); }, kPeerCallTimeout + 1s);
  EXPECT_GE(get_subject().collect_metrics().at("transfers_total"), 1);
}

TEST_P(RecoveryScenario, OldDiskIsDetectedByReplicasThatWereReplacedWhileItWasDown) {
  start_cluster();
  commit_credits(0, "alice", 3);
  const DiskImage image = get_replica(1).get_disk().copy_image();
  commit_credits(0, "alice", 3);
  world_.run_for(500ms);
  get_replica(1).restore_disk(image);
  for (const ReplicaIndex index : {2, 3}) {
    get_replica(index).wipe_disk();
    get_replica(index).start();
    wait_until("the recovery", [&] { return get_replica(index).is_normal(); });
  }
  get_network().partition_hosts(get_replica_mask(1), get_replica_mask(0, 4));
  get_replica(1).start();
  world_.run_for(100ms);
  EXPECT_EQ(count_probe_hits("protocol.old_disk_detected"), 1u);
}

TEST_P(RecoveryScenario, RestartBeforeCatchingUpRecoversAgain) {
  start_cluster();
  commit_credits(0, "alice", 3);
  const RuleId rule = get_network().add_rule({.types = kMessageTypes<PayloadReply>});
  wipe_and_start();
  world_.run_for(300ms);
  ASSERT_GT(get_network().get_match_count(rule), 0u);
  get_subject().crash();
  get_subject().start();
  world_.run_for(300ms);
  EXPECT_EQ(get_subject().get_status().state, ReplicaState::kRecovering);
}

TEST_P(RecoveryScenario, RepliesToAnEarlierRecoveryAreIgnored) {
  start_cluster();
  const RuleId strays = get_network().add_rule(
      {.types = kMessageTypes<RecoveryReply>,
       .action = LinkRule::Action::kHoldUntilRemoval,
       .predicate = [this](const Message&) { return get_subject().get_start_count() == 2; }});
  wipe_and_start();
  wait_until("the replies", [&] { return get_network().get_match_count(strays) >= 4; });
  get_subject().crash();
  get_subject().start();
  wait_for_recovery();
  commit_credits(0, "alice", 3);

  const RuleId fresh_replies = get_network().add_rule({.types = kMessageTypes<RecoveryReply>});
  wipe_and_start();
  wait_until("fresh replies", [&] { return get_network().get_match_count(fresh_replies) > 0; });
  const uint64_t incarnation = get_subject().get_status().incarnation;
  get_network().remove_rule(strays);
  world_.run_for(100ms);
  EXPECT_EQ(get_subject().get_status().state, ReplicaState::kRecovering);
  // The stray replies would complete only the first of the two rounds, which takes an incarnation.
  EXPECT_EQ(get_subject().get_status().incarnation, incarnation);
}

TEST_WITH_BOTH_DISK_POLICIES(RecoveryScenario, IncarnationOfAnAbortedRecoveryRestartsTheRecovery,
                             testing::Values(1, 2, 3)) {
  const RuleId strays = hold_messages_of_aborted_recoveries();
  const RuleId replies = get_network().add_rule(
      {.destinations = get_replica_mask(3), .types = kMessageTypes<RecoveryReply>});
  wait_until("the replies", [&] { return get_network().get_match_count(replies) >= 4; });
  ASSERT_EQ(get_subject().get_status().incarnation, 0u);
  get_network().remove_rule(strays);
  world_.run_for(100ms);
  get_network().remove_rule(replies);
  wait_for_recovery();
  EXPECT_EQ(get_subject().get_status().incarnation, 2u);
  EXPECT_EQ(count_probe_hits("protocol.recovery_incarnation_superseded"), 1u);
}

TEST_WITH_BOTH_DISK_POLICIES(RecoveryScenario, StrayMessagesOfAbortedRecoveriesLeaveTheDiskComplete,
                             testing::Values(1, 2, 3)) {
  const RuleId strays = hold_messages_of_aborted_recoveries();
  wait_until("a complete disk", [&] { return !get_subject().may_be_incomplete(); });
  for (const ReplicaIndex index : {1, 2}) get_replica(index).wipe_disk();
  ASSERT_GT(get_network().get_match_count(strays), 0u);
  get_network().remove_rule(strays);
  world_.run_for(500ms);
  EXPECT_TRUE(get_subject().is_normal());
  commit_credits(0, "alice", 3);
}

// The restart's check misses an old disk only if further replicas have old disks too.
TEST_P(RecoveryScenario, NormalReplicaRecoversOnceAPeerKnowsALaterIncarnation) {
  start_cluster();
  commit_credits(0, "alice", 3);
  Bytes buffer;
  const RecoveryRequest request{.incarnations = {{0, 0, 0, 5}}};
  get_replica(3).inject_message(
      PeerId{0}, encode_message(request, get_replica(0).get_status().lineage.id, buffer));
  wait_until("incarnation 6", [&] { return get_subject().get_status().incarnation == 6; });
}

}  // namespace
}  // namespace cidrel::simulation
