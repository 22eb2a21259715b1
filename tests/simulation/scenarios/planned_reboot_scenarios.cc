// The tokens by which a replica that has stopped cleanly proves that its disk is current.

#include <gtest/gtest-spi.h>

#include "simulation/scenarios/rebooted_disk_scenario.h"

namespace cidrel::simulation {
namespace {

class PlannedRebootScenario : public RebootedDiskScenario {
 protected:
  // Returns the disk of replica 2, whose record names replicas 0 and 1.
  DiskImage stop_third_replica() {
    start_cluster_with_credits();
    crash_replicas({3, 4});
    get_replica(2).stop_cleanly();
    return get_replica(2).get_disk().copy_image();
  }

  // The same, after a recovery of replica 2. Returns the rule that holds its requests to replica 1.
  RuleId stop_third_replica_with_delayed_requests() {
    start_cluster_with_credits();
    const RuleId rule = get_network().add_rule({.sources = get_replica_mask(2),
                                                .destinations = get_replica_mask(1),
                                                .types = kMessageTypes<RecoveryRequest>,
                                                .action = LinkRule::Action::kHoldUntilRemoval});
    get_replica(2).wipe_disk();
    start_replicas({2});
    wait_for_convergence();
    crash_replicas({3, 4});
    get_replica(2).stop_cleanly();
    return rule;
  }

  // Replica 2 takes part in a commit, and sends no mark that would expose the rollback.
  void expect_wait_after_rollback(const DiskImage& image) {
    const RuleId rule =
        get_network().add_rule({.sources = get_replica_mask(2),
                                .types = kMessageTypes<Heartbeat>,
                                .predicate = [](const Message& message) {
                                  return std::get<Heartbeat>(message).own_mark != DiskMark{};
                                }});
    commit_credits(0, "alice", 1);
    roll_back_disk(2, image);
    get_network().remove_rule(rule);
    start_replicas({2});
    const Attempt& write = expect_wait({0, 1, 2});
    EXPECT_EQ(get_disk_state(2), DiskState::kUnregistered);
    start_replicas({3});
    expect_resumption(write, 1);
  }
};
INSTANTIATE_TEST_SUITE_P(, PlannedRebootScenario, testing::Values(1, 2, 3),
                         testing::PrintToStringParamName());

TEST_P(PlannedRebootScenario, RollingRebootOfABareMajorityNeedsNoOperator) {
  start_cluster_with_credits();
  crash_replicas({3, 4});
  for (const ReplicaIndex index : {2, 1, 0, 0}) {
    get_replica(index).stop_cleanly();
    world_.run_for(1s);
    reboot_replicas({index});
    commit_credits(0, "alice", 1);
  }
  EXPECT_EQ(count_probe_hits("protocol.disk_confirmed_by_tokens"), 4u);
}

TEST_P(PlannedRebootScenario, KnownIssueStallDuringACleanStopLeavesNoRecord) {
  start_cluster_with_credits();
  crash_replicas({3, 4});
  get_replica(1).pause_for(kPeerTimeout + 2 * kIdleHeartbeatInterval);
  world_.run_for(kPeerTimeout + kIdleHeartbeatInterval);
  get_replica(2).stop_cleanly();
  world_.run_for(1s);
  reboot_replicas({2});
  world_.run_for(2s);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(get_disk_state(2), DiskState::kConfirmed), "get_disk_state");
  const Attempt& write = expect_wait({0, 1, 2});
  start_replicas({3});
  expect_resumption(write);
}

TEST_P(PlannedRebootScenario, SecondOfThreeReplicasRebootsWithoutAnOperator) {
  options_.replica_count = 3;
  start_cluster_with_credits();
  crash_replicas({2});
  get_replica(0).stop_cleanly();
  reboot_replicas({0});
  commit_credits(0, "alice", 1);
}

TEST_P(PlannedRebootScenario, TokensSurviveACrashOfTheirProcess) {
  stop_third_replica();
  crash_replicas({0, 1});
  start_replicas({0, 1});
  reboot_replicas({2});
  commit_credits(0, "alice", 1);
}

TEST_P(PlannedRebootScenario, DelayedRequestBeforeTheRestartKeepsTheToken) {
  const RuleId rule = stop_third_replica_with_delayed_requests();
  get_network().remove_rule(rule);
  world_.run_for(10ms);
  reboot_replicas({2});
  commit_credits(0, "alice", 1);
}

TEST_P(PlannedRebootScenario, DelayedRequestAfterTheRestartKeepsTheToken) {
  const RuleId rule = stop_third_replica_with_delayed_requests();
  crash_replicas({0});
  reboot_replicas({2});
  start_replicas({0});
  world_.run_for(5ms);
  get_network().remove_rule(rule);
  commit_credits(0, "alice", 1);
}

TEST_P(PlannedRebootScenario, DelayedHeartbeatOfADeadReplicaDoesNotPreventTheRecord) {
  start_cluster_with_credits();
  const RuleId rule = get_network().add_rule({.sources = get_replica_mask(4),
                                              .types = kMessageTypes<Heartbeat>,
                                              .action = LinkRule::Action::kHoldUntilRemoval});
  world_.run_for(2 * kIdleHeartbeatInterval);
  crash_replicas({3, 4});
  get_network().remove_rule(rule);
  world_.run_for(1ms);
  get_replica(2).stop_cleanly();
  reboot_replicas({2});
  commit_credits(0, "alice", 1);
}

TEST_P(PlannedRebootScenario, RecordSurvivesCrashesAndCleanStops) {
  stop_third_replica();
  const RuleId rule = get_network().isolate_hosts(get_replica_mask(2));
  reboot_replicas({2});
  world_.run_for(1s);
  reboot_replicas({2});
  world_.run_for(1s);
  get_replica(2).stop_cleanly();
  get_network().remove_rule(rule);
  start_replicas({2});
  commit_credits(0, "alice", 1);
}

TEST_P(PlannedRebootScenario, RebootOfANamedPeerVoidsTheRecord) {
  stop_third_replica();
  reboot_replicas({1, 2});
  ASSERT_TRUE(get_replica(1).confirm_disk());
  const Attempt& write = expect_wait({0, 1, 2});
  EXPECT_EQ(get_disk_state(2), DiskState::kUnregistered);
  ASSERT_TRUE(get_replica(2).confirm_disk());
  expect_resumption(write);
}

TEST_P(PlannedRebootScenario, OneOfTwoNamedPeersConfirmsNoDisk) {
  stop_third_replica();
  crash_replicas({1});
  start_replicas({3});
  reboot_replicas({2});
  const Attempt& write = expect_wait({0, 2, 3});
  start_replicas({4});
  expect_resumption(write);
  wait_for_disk_state(2, DiskState::kConfirmed);
  EXPECT_EQ(count_probe_hits("protocol.disk_confirmed_by_tokens"), 0u);
}

TEST_P(PlannedRebootScenario, RecordIsVoidAfterTheReboot) {
  const DiskImage image = stop_third_replica();
  reboot_replicas({2});
  expect_wait_after_rollback(image);
}

TEST_P(PlannedRebootScenario, RecordIsVoidAfterARestartWithoutAReboot) {
  const DiskImage image = stop_third_replica();
  start_replicas({2});
  expect_wait_after_rollback(image);
}

TEST_P(PlannedRebootScenario, RegistrationAndRecoveryReplaceTheToken) {
  start_cluster_with_credits();
  const auto tokens = std::make_shared<std::set<uint64_t>>();
  get_network().add_observer(
      [tokens](HostIndex source, HostMask destinations, const Message& message) {
        const auto* heartbeat = std::get_if<Heartbeat>(&message);
        if (heartbeat && source == 0 && destinations == get_replica_mask(2))
          tokens->insert(heartbeat->token);
      });
  reboot_replicas({2});
  world_.run_for(1s);
  const size_t token_count = tokens->size();
  EXPECT_GT(token_count, 1u);
  get_replica(2).wipe_disk();
  start_replicas({2});
  world_.run_for(1s);
  EXPECT_GT(tokens->size(), token_count);
}

TEST_P(PlannedRebootScenario, ReplicaWaitsForANamedPeerDespiteAConfirmation) {
  stop_third_replica();
  crash_replicas({0, 1});
  start_replicas({2, 3, 4});
  world_.run_for(1s);
  get_replica(2).stop_cleanly();
  reboot_replicas({2});
  ASSERT_TRUE(get_replica(2).confirm_disk());
  const Attempt& write = expect_wait({2});
  EXPECT_EQ(get_replica(2).get_status().awaited_shutdown_peers, get_replica_mask(0, 1));
  get_replica(1).restore_disk({}, RestoreEvidence::kHighWaterMark);
  start_replicas({1});
  expect_resumption(write);
}

// The original of replica 1 may still have the token, and would confirm a rollback to the record.
TEST_P(PlannedRebootScenario, EmptyPeerOnAnotherMachineVoidsNoRecordWithoutTheOperator) {
  stop_third_replica();
  crash_replicas({0, 1});
  get_replica(1).wipe_disk();
  reboot_replicas({1});
  start_replicas({2, 3, 4});
  const Attempt& write = expect_wait({2});
  EXPECT_THAT(get_replica(2).get_status().reason, testing::HasSubstr("start the original"));
  ASSERT_TRUE(get_replica(2).confirm_disk());
  expect_resumption(write);
}

TEST_P(PlannedRebootScenario, AcceptedLossNeedsANamedPeer) {
  stop_third_replica();
  crash_replicas({0, 1});
  reboot_replicas({2, 3, 4});
  world_.run_for(1s);
  EXPECT_FALSE(cluster_->accept_loss());
  for (const ReplicaIndex index : {0, 1}) get_replica(index).wipe_disk();
  start_replicas({1});
  world_.run_for(1s);
  ASSERT_TRUE(cluster_->accept_loss());
  world_.run_for(1s);
  EXPECT_EQ(call_command(0, {"LEDGER.BALANCE", "bob"}).balance, 40);
}

TEST_P(PlannedRebootScenario, ReplicaWithARecordRecordsNoNewIncarnation) {
  stop_third_replica();
  crash_replicas({1});
  const RuleId rule = get_network().partition_hosts(get_replica_mask(0), get_replica_mask(2));
  start_replicas({2, 3});
  reboot_replicas({4});
  world_.run_for(2s);
  EXPECT_EQ(get_replica(4).get_status().incarnation, 1u);
  EXPECT_EQ(get_disk_state(4), DiskState::kUnregistered);
  get_network().remove_rule(rule);
  wait_for_disk_state(4, DiskState::kConfirmed);
}

TEST_P(PlannedRebootScenario, ConfirmationWaitsUntilARestartingPeerHasRecordedItsIncarnation) {
  options_.replica_count = 3;
  start_cluster_with_credits();
  crash_replicas({2});
  reboot_replicas({0, 1});
  world_.run_for(1s);
  const RuleId rule =
      get_network().add_rule({.sources = get_replica_mask(0),
                              .types = kMessageTypes<RecoveryRequest>,
                              .predicate = [](const Message& message) {
                                return std::get<RecoveryRequest>(message).has_new_incarnation;
                              }});
  ASSERT_TRUE(get_replica(0).confirm_disk());
  world_.run_for(1s);
  EXPECT_EQ(get_disk_state(0), DiskState::kUnregistered);
  get_network().remove_rule(rule);
  wait_for_disk_state(0, DiskState::kConfirmed);
}

TEST_P(PlannedRebootScenario, ConfirmationDoesNotWaitForAPeerThatReachesOneOfItsShutdownPeers) {
  stop_third_replica();
  crash_replicas({0});
  reboot_replicas({2, 4});
  world_.run_for(1s);
  EXPECT_TRUE(get_replica(4).get_status().awaits_disk_confirmation);
  ASSERT_TRUE(get_replica(4).confirm_disk());
  wait_for_disk_state(4, DiskState::kConfirmed);
}

TEST_P(PlannedRebootScenario, ReplicaWithAFullDiskAndNoReserveStartsAfterItsReboot) {
  stop_third_replica();
  get_replica(2).delete_file("/data/membership.reserve");
  get_replica(2).limit_free_space(0);
  reboot_replicas({2});
  wait_until("replica 2 to follow", [&] { return get_replica(2).is_normal(); });
  EXPECT_THAT(get_replica(2).get_disk().list_files(),
              testing::Contains("/data/membership.rebooted"));
}

}  // namespace
}  // namespace cidrel::simulation
