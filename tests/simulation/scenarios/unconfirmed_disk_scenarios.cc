// The registration and confirmation of rebooted disks, and the waits that they cause.

#include <gtest/gtest-spi.h>

#include "simulation/scenarios/rebooted_disk_scenario.h"

namespace cidrel::simulation {
namespace {

class UnconfirmedDiskScenario : public RebootedDiskScenario {
 protected:
  // Commits a credit of 10 to alice on replicas 0 to 2, and takes it from the disk of replica 2.
  void roll_back_commit_and_stop() {
    start_cluster_with_credits();
    crash_replicas({3, 4});
    const DiskImage image = get_replica(2).get_disk().copy_image();
    ASSERT_EQ(call_command(0, {"LEDGER.CREDIT", "x", "alice", "10"}).status, "ok");
    crash_replicas({0, 1, 2});
    roll_back_disk(2, image);
  }

  // Replica 0 holds a credit to alice that the wrongly confirmed majority lacks, and has a later
  // view than they. The majority commits `credit_count` credits to carol before it returns.
  void expect_no_silent_loss_beside_later_holder(int credit_count) {
    verifies_history_ = false;
    options_.replica_count = 3;
    start_cluster_with_credits();
    crash_replicas({2});
    const DiskImage image = get_replica(1).get_disk().copy_image();
    for (const ReplicaIndex leader : {1, 0, 1, 0}) move_leadership_to(leader);
    const View holder_view = get_replica(0).get_status().view;
    ASSERT_EQ(call_command(0, {"LEDGER.CREDIT", "x", "alice", "10"}).status, "ok");
    world_.run_for(1s);
    crash_replicas({0, 1});
    roll_back_disk(1, image);
    start_replicas({1, 2});
    expect_wait_and_confirm_disks();
    ASSERT_LT(wait_for_leader_after(View{}).get_status().view, holder_view);
    commit_credits(1, "carol", credit_count);
    world_.run_for(1s);

    cluster_->set_forked_replicas(kAllReplicas);
    start_replicas({0});
    world_.run_for(3s);
    const bool has_stopped = std::ranges::any_of(cluster_->get_replicas(), [](const auto& replica) {
      return replica.get_status().state == ReplicaState::kDiverged;
    });
    EXPECT_EQ(call_command(1, {"LEDGER.BALANCE", "carol"}).balance, credit_count);
    EXPECT_TRUE(has_stopped || call_command(1, {"LEDGER.BALANCE", "alice"}).balance == 10);
    if (has_stopped) get_replica(0).wipe_disk();
    cluster_->reset_invariants();
    cluster_->set_forked_replicas(0);
  }

  // The credits to bob remain, and the later one to alice is an expected failure.
  void expect_known_loss_of_credit() {
    world_.run_for(1s);
    EXPECT_EQ(call_command(2, {"LEDGER.BALANCE", "bob"}).balance, 40);
    const int64_t balance = call_command(2, {"LEDGER.BALANCE", "alice"}).balance;
    EXPECT_NONFATAL_FAILURE(EXPECT_EQ(balance, 10), "balance");
  }

  // Returns that of the next sync.
  ReplicaMask wait_for_designated_quorum() {
    const auto quorum = std::make_shared<std::optional<ReplicaMask>>();
    get_network().add_observer([quorum](HostIndex, HostMask, const Message& message) {
      if (const auto* sync = std::get_if<Sync>(&message)) *quorum = sync->designated_quorum;
    });
    wait_until("a sync", [&] { return quorum->has_value(); });
    return quorum->value_or(0);
  }

  // Returns the rule that keeps the disk unconfirmed.
  RuleId reboot_without_syncs(ReplicaIndex index) {
    const RuleId rule = get_network().add_rule(
        {.destinations = get_replica_mask(index), .types = kMessageTypes<Sync, Relayed>});
    reboot_replicas({index});
    wait_for_disk_state(index, DiskState::kRegistered);
    return rule;
  }

  // Commits a credit of 1 to alice that is unsynced on every follower, and absent from `outsiders`.
  // Then all replicas lose power, and the disk of `voter` loses the credit.
  void roll_back_fast_commit(ReplicaIndex voter, HostMask outsiders) {
    const DiskImage image = get_replica(voter).get_disk().copy_image();
    get_network().add_rule({kAllReplicas, kAllReplicas});
    get_network().add_rule({kAllProxies, outsiders});
    const uint64_t fast_commit_count = cluster_->count_fast_commits();
    commit_credits(0, "alice", 1);
    ASSERT_GT(cluster_->count_fast_commits(), fast_commit_count);
    for (ReplicaHost& replica : cluster_->get_replicas()) replica.lose_power();
    roll_back_disk(voter, image);
    get_network().remove_all_rules();
  }

  // Replicas 1 and 2 hold one unsynced entry, and replicas 3 and 4 another. All four then reboot.
  const Attempt& expect_wait_for_ambiguous_logs() {
    start_cluster_with_credits();
    get_network().add_rule({get_proxy_mask(0), get_replica_mask(0, 1, 2)});
    get_network().add_rule({get_proxy_mask(1), get_replica_mask(0, 3, 4)});
    send_command(0, {"LEDGER.CREDIT", "x", "dave", "1"});
    send_command(1, {"LEDGER.CREDIT", "y", "dave", "1"});
    world_.run_for(2ms);
    for (const uint32_t index : {0, 1}) cluster_->get_proxy(index).crash();
    get_replica(0).lose_power();
    reboot_replicas({1, 2, 3, 4});
    const Attempt& write = expect_wait({});
    EXPECT_TRUE(std::ranges::any_of(cluster_->get_replicas(), [](const ReplicaHost& replica) {
      const ReplicaStatus status = replica.get_status();
      return status.awaits_disk_confirmation && status.reason.find("two orders") != Bytes::npos;
    }));
    return write;
  }
};
INSTANTIATE_TEST_SUITE_P(, UnconfirmedDiskScenario, testing::Values(1, 2, 3),
                         testing::PrintToStringParamName());

TEST_P(UnconfirmedDiskScenario, RolledBackDiskWaitsForAHolderOfItsCommit) {
  roll_back_commit_and_stop();
  start_replicas({2, 3, 4});
  const Attempt& write = expect_wait({2, 3, 4});
  EXPECT_EQ(get_disk_state(2), DiskState::kUnregistered);
  EXPECT_EQ(get_replica(3).get_status().unconfirmed_replicas, get_replica_mask(2));
  start_replicas({0});
  expect_resumption(write, 10);
}

TEST_P(UnconfirmedDiskScenario, TrustedDiskResumesWithoutItsCommit) {
  verifies_history_ = false;
  options_.replica.protocol.trust_rebooted_disks = true;
  roll_back_commit_and_stop();
  start_replicas({2, 3, 4});
  EXPECT_EQ(call_command(2, {"LEDGER.BALANCE", "bob"}).balance, 40);
  EXPECT_EQ(call_command(2, {"LEDGER.BALANCE", "alice"}).balance, 0);
  EXPECT_EQ(get_replica(2).get_status().incarnation, 0u);
}

TEST_P(UnconfirmedDiskScenario, KnownIssueConfirmationOfARolledBackDiskLosesItsCommit) {
  verifies_history_ = false;
  roll_back_commit_and_stop();
  start_replicas({2, 3, 4});
  expect_wait({2, 3, 4});
  ASSERT_TRUE(get_replica(2).confirm_disk());
  expect_known_loss_of_credit();
}

TEST_P(UnconfirmedDiskScenario, KnownIssueRollbackOfTwoDisksLosesTheirCommit) {
  verifies_history_ = false;
  start_cluster_with_credits();
  crash_replicas({3, 4});
  const std::array images{get_replica(1).get_disk().copy_image(),
                          get_replica(2).get_disk().copy_image()};
  ASSERT_EQ(call_command(0, {"LEDGER.CREDIT", "x", "alice", "10"}).status, "ok");
  crash_replicas({0, 1, 2});
  for (const ReplicaIndex index : {1, 2}) roll_back_disk(index, images[index - 1]);
  start_replicas({1, 2, 3, 4});
  expect_known_loss_of_credit();
}

TEST_P(UnconfirmedDiskScenario, KnownIssuePowerLossTakesTheNewestWritesOfMemoryDurability) {
  verifies_history_ = false;
  options_.replica.durability = Durability::kMemory;
  start_cluster_with_credits();
  for (ReplicaHost& replica : cluster_->get_replicas())
    replica.get_disk().stall_until(world_.get_time() + 100ms);
  ASSERT_EQ(call_command(0, {"LEDGER.CREDIT", "x", "alice", "10"}).status, "ok");
  reboot_replicas({0, 1, 2, 3, 4});
  world_.run_for(2s);
  ASSERT_TRUE(cluster_->accept_loss());
  world_.run_for(2s);
  expect_known_loss_of_credit();
}

TEST_P(UnconfirmedDiskScenario, HolderOfALostWriteDoesNotResumeInAReusedView) {
  verifies_history_ = false;
  options_.replica_count = 3;
  start_cluster_with_credits();
  crash_replicas({2});
  const DiskImage image = get_replica(1).get_disk().copy_image();
  move_leadership_to(1);
  const View view = get_replica(1).get_status().view;
  ASSERT_EQ(call_command(0, {"LEDGER.CREDIT", "x", "alice", "10"}).status, "ok");
  world_.run_for(1s);
  crash_replicas({0, 1});
  roll_back_disk(1, image);
  start_replicas({1, 2});
  expect_wait_and_confirm_disks();
  ASSERT_EQ(wait_for_leader_after(View{}).get_status().view, view);
  world_.run_for(1s);

  cluster_->set_forked_replicas(get_replica_mask(0));
  start_replicas({0});
  wait_until("the holder's restart",
             [&] { return get_replica(0).get_status().state != ReplicaState::kRestarting; });
  EXPECT_EQ(get_replica(0).get_status().state, ReplicaState::kDiverged);
  world_.run_for(1s);
  EXPECT_THAT(get_replica(0).get_status().reason, testing::HasSubstr("old disks"));
  for (const uint32_t proxy_index : {0, 1, 2}) commit_credits(proxy_index, "bob", 1);
  get_replica(0).wipe_disk();
  cluster_->set_forked_replicas(0);
  start_replicas({0});
}

TEST_P(UnconfirmedDiskScenario, HolderInALaterViewLosesNoWriteToAnIdleMajority) {
  expect_no_silent_loss_beside_later_holder(0);
}

TEST_P(UnconfirmedDiskScenario, HolderInALaterViewReplacesNoWriteOfTheMajority) {
  expect_no_silent_loss_beside_later_holder(10);
}

// The holder stops as soon as it follows, as a leader does that hands over during its shutdown.
TEST_P(UnconfirmedDiskScenario, HolderThatHadJustEnteredAReusedViewDoesNotResumeInIt) {
  verifies_history_ = false;
  options_.replica_count = 3;
  start_cluster_with_credits();
  crash_replicas({2});
  const DiskImage image = get_replica(1).get_disk().copy_image();
  ASSERT_EQ(call_command(0, {"LEDGER.CREDIT", "x", "alice", "10"}).status, "ok");
  world_.run_for(150ms);  // The holder writes a commit marker.
  // A holder that waits for the view history gets a resent one.
  const RuleId rule = get_network().add_rule({.types = kMessageTypes<ViewHistory>});
  const auto is_following = [&] { return get_replica(0).get_status().last_normal_view > View{}; };
  ASSERT_TRUE(get_replica(0).transfer_leadership(1));
  for (int step = 0; step < 1000 && !is_following(); ++step) world_.run_for(10us);
  if (!is_following()) get_network().remove_rule(rule);
  wait_until("the holder's new view", is_following, 10ms);
  const View view = get_replica(0).get_status().view;
  get_network().isolate_hosts(get_replica_mask(0));
  world_.run_for(10ms);
  crash_replicas({0, 1});
  get_network().remove_all_rules();
  roll_back_disk(1, image);
  start_replicas({1, 2});
  expect_wait_and_confirm_disks();
  ASSERT_EQ(wait_for_leader_after(View{}).get_status().view, view);
  world_.run_for(1s);

  cluster_->set_forked_replicas(get_replica_mask(0));
  start_replicas({0});
  world_.run_for(1s);
  EXPECT_THAT(get_replica(0).get_status().reason, testing::HasSubstr("old disks"));
  for (const uint32_t proxy_index : {0, 1, 2}) commit_credits(proxy_index, "bob", 1);
  get_replica(0).wipe_disk();
  cluster_->set_forked_replicas(0);
  start_replicas({0});
}

TEST_P(UnconfirmedDiskScenario, DiskStaysUnconfirmedAcrossProcessRestarts) {
  roll_back_commit_and_stop();
  start_replicas({3, 4});
  for (const Duration duration : {1ms, 200ms, 1000ms}) {
    start_replicas({2});
    world_.run_for(duration);
    get_replica(2).stop_cleanly();
  }
  start_replicas({2});
  const Attempt& write = expect_wait({2, 3, 4});
  start_replicas({1});
  expect_resumption(write, 10);
}

TEST_P(UnconfirmedDiskScenario, FourUnconfirmedLogsKeepTheCommitOfARolledBackDisk) {
  roll_back_commit_and_stop();
  reboot_replicas({2, 3, 4});
  const Attempt& write = expect_wait({2, 3, 4});
  reboot_replicas({1});
  expect_resumption(write, 10);
  EXPECT_GT(count_probe_hits("protocol.rebuilt_from_unconfirmed_logs"), 0u);
}

TEST_P(UnconfirmedDiskScenario, UnregisteredReplicaSendsNoVoteAndNoLog) {
  start_cluster_with_credits();
  const RuleId rule = get_network().add_rule(
      {.sources = get_replica_mask(3, 4), .types = kMessageTypes<RecoveryReply>});
  get_replica(2).lose_power();
  const RuleId vote_rule = get_network().add_rule(
      {.sources = get_replica_mask(2),
       .types = kMessageTypes<Reply, SyncAck, ViewChangeLog>,
       .action = LinkRule::Action::kDelay,
       .predicate = [](const Message& message) {
         const auto* reply = std::get_if<Reply>(&message);
         return !reply || !reply->votes.empty() || reply->durable_sync_point > LogIndex{};
       }});
  start_replicas({2});
  world_.run_for(1s);
  commit_credits(0, "bob", 5);
  move_leadership_to(1);
  commit_credits(0, "bob", 5);
  EXPECT_EQ(get_network().get_match_count(vote_rule), 0u);
  get_network().remove_rule(rule);
  wait_for_disk_state(2, DiskState::kConfirmed);
  EXPECT_EQ(get_replica(2).get_status().incarnation, 1u);
  commit_credits(0, "bob", 5);
  EXPECT_GT(get_network().get_match_count(vote_rule), 0u);
}

TEST_P(UnconfirmedDiskScenario, PowerLossDuringARegistrationLeavesTheDiskComplete) {
  start_cluster_with_credits();
  const RuleId rule = get_network().add_rule(
      {.types = kMessageTypes<RecoveryReply>, .action = LinkRule::Action::kHoldUntilRemoval});
  reboot_replicas({2});
  world_.run_for(1s);
  ReplicaHost& replica = get_replica(2);
  replica.get_disk().stall_until(world_.get_time() + 1s);
  get_network().remove_rule(rule);
  world_.run_for(200ms);
  ASSERT_EQ(replica.get_status().incarnation, 1u);
  replica.get_disk().lose_power(0);
  replica.repair_hardware();
  reboot_replicas({2});
  ASSERT_EQ(replica.get_status().incarnation, 0u);
  wait_for_disk_state(2, DiskState::kConfirmed);
  EXPECT_EQ(count_probe_hits("protocol.recovered"), 0u);
}

// Without a reboot, a restarted candidate would go on with its view.
TEST_P(UnconfirmedDiskScenario, RebootedCandidateLeadsOnlyAHigherView) {
  options_.replica.protocol.leader_timeout = 30s;
  start_cluster_with_credits();
  get_replica(1).lose_power();
  ASSERT_TRUE(get_replica(0).transfer_leadership(1));
  world_.run_for(10ms);
  ASSERT_EQ(get_replica(4).get_status().view, View{1});
  // Its resignation would end the view before the logs arrive.
  const RuleId rule = get_network().add_rule(
      {.types = kMessageTypes<Heartbeat>, .predicate = [](const Message& message) {
         return std::get<Heartbeat>(message).suspects_leader;
       }});
  start_replicas({1});
  wait_for_disk_state(1, DiskState::kRegistered);
  EXPECT_EQ(get_replica(1).get_status().view, View{1});
  world_.run_for(1s);
  EXPECT_EQ(cluster_->find_leader(), nullptr);
  get_network().remove_rule(rule);
  EXPECT_GT(wait_for_leader_after(View{}).get_status().view, View{1});
}

TEST_P(UnconfirmedDiskScenario, FastCommitSurvivesInTwoOfFourUnconfirmedLogs) {
  start_cluster_with_credits();
  roll_back_fast_commit(3, get_replica_mask(4));
  start_replicas({1, 2, 3, 4});
  EXPECT_EQ(call_command(2, {"LEDGER.BALANCE", "alice"}).balance, 1);
  EXPECT_GT(count_probe_hits("protocol.rebuilt_from_unconfirmed_logs"), 0u);
}

TEST_P(UnconfirmedDiskScenario, DesignatedFastCommitSurvivesInOneOfFourUnconfirmedLogs) {
  options_.replica.protocol.fast_quorum = FastQuorum::kDesignated;
  start_cluster_with_credits();
  wait_for_leader_after(View{});
  const ReplicaMask quorum = wait_for_designated_quorum();
  ASSERT_EQ(cluster_->find_leader()->get_index(), 0u);
  ASSERT_NE(quorum, 0u);
  commit_credits(0, "bob", 50);
  world_.run_for(1s);
  roll_back_fast_commit(std::countr_zero(quorum & ~get_mask(0)), kAllReplicas & ~quorum);
  start_replicas({1, 2, 3, 4});
  EXPECT_EQ(call_command(2, {"LEDGER.BALANCE", "alice"}).balance, 1);
  EXPECT_GT(count_probe_hits("protocol.rebuilt_from_unconfirmed_logs"), 0u);
}

TEST_P(UnconfirmedDiskScenario, ThreeReplicasUseTheSuperQuorumFromTheirNextView) {
  options_.replica_count = 3;
  options_.replica.protocol.fast_quorum = FastQuorum::kDesignated;
  const ReplicaNodeOptions distrusting_options = options_.replica;
  options_.replica.protocol.trust_rebooted_disks = true;
  start_cluster_with_credits();
  move_leadership_to(1);
  wait_for_convergence();
  ASSERT_NE(wait_for_designated_quorum(), 0u);
  const View view = get_replica(1).get_status().view;
  for (ReplicaHost& replica : cluster_->get_replicas())
    replica.override_options(distrusting_options);
  cluster_->start_all();
  wait_for_leader_after(view);
  EXPECT_EQ(wait_for_designated_quorum(), 0u);
  const size_t view_count = cluster_->get_view_count();
  world_.run_for(3s);
  EXPECT_EQ(cluster_->get_view_count(), view_count);
}

TEST_P(UnconfirmedDiskScenario, AmbiguousLogsWaitForTheFifth) {
  const Attempt& write = expect_wait_for_ambiguous_logs();
  start_replicas({0});
  expect_resumption(write);
}

TEST_P(UnconfirmedDiskScenario, OperatorEndsTheWaitOfAmbiguousLogs) {
  const Attempt& write = expect_wait_for_ambiguous_logs();
  for (const ReplicaIndex index : {1, 2, 3, 4}) ASSERT_TRUE(get_replica(index).confirm_disk());
  expect_resumption(write);
}

TEST_P(UnconfirmedDiskScenario, SyncFromBeforeTheRegistrationConfirmsNoDisk) {
  start_cluster_with_credits();
  const RuleId rule =
      get_network().add_rule({.destinations = get_replica_mask(2),
                              .types = kMessageTypes<Sync>,
                              .predicate = [](const Message& message) {
                                return std::get<Sync>(message).incarnations.values[2] > 0;
                              }});
  const RuleId delay_rule = get_network().add_rule({.destinations = get_replica_mask(2),
                                                    .types = kMessageTypes<Sync>,
                                                    .action = LinkRule::Action::kHoldUntilRemoval});
  reboot_replicas({2});
  wait_until("a follower", [&] { return get_replica(2).is_normal(); });
  ASSERT_GT(get_network().get_match_count(delay_rule), 0u);
  get_network().remove_rule(delay_rule);
  world_.run_for(1s);
  EXPECT_EQ(get_disk_state(2), DiskState::kRegistered);
  get_network().remove_rule(rule);
  wait_for_disk_state(2, DiskState::kConfirmed);
}

TEST_P(UnconfirmedDiskScenario, FirstLogOfAViewConfirmsNoFollower) {
  options_.replica.protocol.log_memory_bytes = 1 << 20;
  start_cluster_with_credits();
  get_replica(2).lose_power();
  move_leadership_to(1);
  commit_credits(0, "bob", 1);
  const RuleId rule = get_network().add_rule({.destinations = get_replica_mask(2),
                                              .types = kMessageTypes<PayloadReply, ForwardedBatch>,
                                              .drops_calls = true});
  world_.run_for(100ms);
  start_replicas({2});
  world_.run_for(1s);
  ASSERT_EQ(get_replica(2).get_status().last_normal_view, View{1});
  EXPECT_EQ(get_disk_state(2), DiskState::kRegistered);
  get_network().remove_rule(rule);
  wait_for_disk_state(2, DiskState::kConfirmed);
}

TEST_P(UnconfirmedDiskScenario, OperatorConfirmsAThirdReplicaThatLostPower) {
  start_cluster_with_credits();
  crash_replicas({3, 4});
  reboot_replicas({2});
  const Attempt& write = expect_wait({0, 1, 2});
  for (const ReplicaIndex index : {0, 2, 2}) ASSERT_TRUE(get_replica(index).confirm_disk());
  EXPECT_EQ(get_disk_state(2), DiskState::kUnregistered);
  wait_for_disk_state(2, DiskState::kConfirmed);
  get_replica(2).crash();
  start_replicas({2});
  expect_resumption(write);
}

TEST_P(UnconfirmedDiskScenario, ConfirmationDoesNotOverruleThePeersMarks) {
  roll_back_commit_and_stop();
  start_replicas({0, 1, 3});
  commit_credits(0, "bob", 1);
  const DiskImage image = get_replica(3).get_disk().copy_image();
  commit_credits(0, "bob", 1);
  world_.run_for(1s);
  roll_back_disk(3, image);
  start_replicas({3});
  ASSERT_TRUE(get_replica(3).confirm_disk());
  wait_for_disk_state(3, DiskState::kIncomplete);
  EXPECT_FALSE(get_replica(3).confirm_disk());
}

TEST_P(UnconfirmedDiskScenario, TwoFailuresDuringARebootCauseAWait) {
  start_cluster_with_credits();
  get_replica(2).stop_cleanly();
  crash_replicas({3, 4});
  reboot_replicas({2});
  const Attempt& write = expect_wait({0, 1, 2});
  start_replicas({4});
  expect_resumption(write);
}

TEST_P(UnconfirmedDiskScenario, RegisteredReplicaWaitsIfTheLeaderAndAFollowerFail) {
  start_cluster_with_credits();
  const RuleId rule = reboot_without_syncs(2);
  crash_replicas({0, 1});
  get_network().remove_rule(rule);
  get_replica(2).crash();
  start_replicas({2});
  const Attempt& write = expect_wait({2, 3, 4});
  EXPECT_EQ(get_disk_state(2), DiskState::kRegistered);
  ASSERT_TRUE(get_replica(2).confirm_disk());
  expect_resumption(write);
}

TEST_P(UnconfirmedDiskScenario, CandidateNeedsAFourthLogBesideAnUnconfirmedOne) {
  start_cluster_with_credits();
  const RuleId sync_rule = reboot_without_syncs(2);
  const RuleId log_rule = get_network().add_rule({.sources = get_replica_mask(1),
                                                  .types = kMessageTypes<ViewChangeLog>,
                                                  .is_bidirectional = true});
  get_replica(0).crash();
  get_network().remove_rule(sync_rule);
  world_.run_for(10s);
  ASSERT_GT(get_replica(3).get_status().view, View{1});
  EXPECT_EQ(cluster_->get_view_count(), 1u);
  get_network().remove_rule(log_rule);
  commit_credits(0, "bob", 1);
}

TEST_P(UnconfirmedDiskScenario, LeaderKeepsItsViewUntilARegisteredReplicaIsConfirmed) {
  start_cluster_with_credits();
  const RuleId rule = reboot_without_syncs(2);
  crash_replicas({3, 4});
  EXPECT_FALSE(get_replica(0).transfer_leadership(1));
  const RuleId cut_rule = get_network().isolate_hosts(get_replica_mask(0));
  const Attempt& write = send_command(0, {"LEDGER.CREDIT", "x", "alice", "1"});
  world_.run_for(1s);
  get_network().remove_rule(cut_rule);
  world_.run_for(1s);
  get_network().remove_rule(rule);
  expect_resumption(write, 1);
  EXPECT_EQ(get_disk_state(2), DiskState::kConfirmed);
}

TEST_P(UnconfirmedDiskScenario, ReplicaThatReturnsRebootedDoesNotReplaceAThirdFailure) {
  start_cluster_with_credits();
  crash_replicas({3, 4});
  commit_credits(0, "alice", 1);
  crash_replicas({2});
  reboot_replicas({3});
  const Attempt& write = expect_wait({0, 1, 3});
  reboot_replicas({4});
  expect_resumption(write, 1);
}

TEST_P(UnconfirmedDiskScenario, RebootBesideTwoLostDisksNeedsTheOperator) {
  start_cluster_with_credits();
  for (const ReplicaIndex index : {3, 4}) get_replica(index).wipe_disk();
  reboot_replicas({2, 3, 4});
  const Attempt& write = expect_wait({0, 1, 2, 3, 4});
  EXPECT_FALSE(get_replica(3).confirm_disk());
  ASSERT_TRUE(get_replica(2).confirm_disk());
  expect_resumption(write);
}

TEST_P(UnconfirmedDiskScenario, KnownIssueRebootBesideTwoLostDisksStopsCommits) {
  start_cluster_with_credits();
  for (const ReplicaIndex index : {3, 4}) get_replica(index).wipe_disk();
  reboot_replicas({2, 3, 4});
  const Attempt& write = send_command(2, {"LEDGER.CREDIT", "waiting", "carol", "1"});
  world_.run_for(1s);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(write.is_finished), "is_finished");
  ASSERT_TRUE(get_replica(2).confirm_disk());
}

TEST_P(UnconfirmedDiskScenario, RebootBesideTwoCopiesNeedsTheOperator) {
  start_cluster_with_credits();
  crash_replicas({3, 4});
  for (const ReplicaIndex index : {3, 4}) {
    ReplicaHost& replica = get_replica(index);
    replica.restore_disk(replica.get_disk().copy_image(), RestoreEvidence::kInodeNumbers);
  }
  reboot_replicas({2, 3, 4});
  const Attempt& write = expect_wait({0, 1, 2, 3, 4});
  EXPECT_FALSE(get_replica(3).confirm_disk());
  ASSERT_TRUE(get_replica(2).confirm_disk());
  expect_resumption(write);
}

TEST_P(UnconfirmedDiskScenario, RolledBackDiskBesideTwoLostDisksAllowsAnAcceptedLoss) {
  verifies_history_ = false;
  roll_back_commit_and_stop();
  for (const ReplicaIndex index : {0, 1}) get_replica(index).wipe_disk();
  cluster_->start_all();
  expect_wait({2, 3, 4});
  const LogId log_id = get_replica(2).get_status().lineage.id;
  ASSERT_TRUE(cluster_->accept_loss());
  wait_for_convergence();
  EXPECT_NE(get_replica(2).get_status().lineage.id, log_id);
  EXPECT_EQ(call_command(0, {"LEDGER.BALANCE", "bob"}).balance, 40);
}

TEST_P(UnconfirmedDiskScenario, RollbackToTheFormattedDiskCausesAWait) {
  cluster_.emplace(world_, options_);
  const DiskImage image = get_replica(2).get_disk().copy_image();
  // Replicas 3 and 4 learn no mark of replica 2.
  get_network().add_rule({.destinations = get_replica_mask(3, 4),
                          .types = kMessageTypes<Heartbeat>,
                          .predicate = [](const Message& message) {
                            return std::get<Heartbeat>(message).recorded_marks[2] != DiskMark{};
                          }});
  get_network().add_rule({.sources = get_replica_mask(2),
                          .destinations = get_replica_mask(3, 4),
                          .types = kMessageTypes<Heartbeat>,
                          .predicate = [](const Message& message) {
                            return std::get<Heartbeat>(message).own_mark != DiskMark{};
                          }});
  // They need its answer to found the cluster, so it must get its mark after them.
  const RuleId delay_rule = get_network().add_rule(
      {.sources = get_replica_mask(0, 1), .destinations = get_replica_mask(2)});
  cluster_->start_all();
  wait_until("replicas 3 and 4 to found the cluster",
             [&] { return get_replica(3).is_normal() && get_replica(4).is_normal(); });
  get_network().remove_rule(delay_rule);
  world_.run_for(1s);
  ASSERT_TRUE(get_replica(3).is_normal() && get_replica(4).is_normal());
  crash_replicas({3, 4});
  get_network().remove_all_rules();
  commit_credits(0, "alice", 1);
  crash_replicas({0, 1, 2});
  roll_back_disk(2, image);
  start_replicas({2, 3, 4});
  expect_wait({2, 3, 4});
  start_replicas({0});
  EXPECT_EQ(call_command(0, {"LEDGER.BALANCE", "alice"}).balance, 1);
}

TEST_P(UnconfirmedDiskScenario, TwoOfThreeReplicasWaitAfterAPowerLoss) {
  options_.replica_count = 3;
  start_cluster_with_credits();
  crash_replicas({2});
  reboot_replicas({1});
  const Attempt& write = expect_wait({0, 1});
  reboot_replicas({2});
  expect_resumption(write);
}

TEST_P(UnconfirmedDiskScenario, FourOfSevenReplicasWaitAfterAPowerLoss) {
  options_.replica_count = 7;
  start_cluster_with_credits();
  crash_replicas({4, 5, 6});
  reboot_replicas({0, 1, 2, 3});
  const Attempt& write = expect_wait({0, 1, 2, 3});
  reboot_replicas({6});
  expect_resumption(write);
}

// Replicas 4 and 5 receive the heartbeats of four peers, but only three record their incarnations.
TEST_P(UnconfirmedDiskScenario, OneWayPeerThatCannotRegisterDoesNotHideTheWait) {
  options_.replica_count = 7;
  start_cluster_with_credits();
  crash_replicas({4, 5, 6});
  reboot_replicas({0, 1, 2, 3});
  get_network().add_rule({get_replica_mask(4), get_replica_mask(3)});
  get_network().add_rule({get_replica_mask(5), get_replica_mask(0)});
  get_network().partition_hosts(get_replica_mask(4), get_replica_mask(5));
  reboot_replicas({4, 5});
  expect_wait({0, 1, 2, 3});
  EXPECT_EQ(get_disk_state(3), DiskState::kRegistered);
  EXPECT_EQ(get_disk_state(4), DiskState::kUnregistered);
}

TEST_P(UnconfirmedDiskScenario, SingleReplicaNeedsNoConfirmation) {
  options_.replica_count = 1;
  start_cluster_with_credits();
  reboot_replicas({0});
  EXPECT_EQ(get_disk_state(0), DiskState::kConfirmed);
  commit_credits(0, "bob", 1);
}

}  // namespace
}  // namespace cidrel::simulation
