// Changes of the members and the versions. Replicas 0 to 2 found the cluster.

#include "protocol/membership/membership_change.h"
#include "simulation/scenarios/membership_scenario.h"

namespace cidrel::simulation {
namespace {

INSTANTIATE_TEST_SUITE_P(, MembershipScenario, testing::Values(1, 2, 3),
                         testing::PrintToStringParamName());

TEST_P(MembershipScenario, VotersGrowShrinkAndMoveWithShortGaps) {
  start_with_learners(4);
  const LogId log_id = get_replica(0).get_status().lineage.id;
  start_load_without_log_reads();
  for (const std::vector<HostIndex>& voters : std::vector<std::vector<HostIndex>>{
           {0, 1, 2, 3, 4}, {6, 5, 4, 3, 2, 1, 0}, {1, 2, 3}, {4, 5, 6}}) {
    const Membership next = *operator_->plan_voters(voters);
    wait_until("the leader to accept the seal", [&] { return operator_->propose_change(next); });
    EXPECT_LT(workload_->measure_longest_gap(200ms), 50ms);
    EXPECT_TRUE(operator_->is_settled());
    EXPECT_EQ(cluster_->get_membership().list_voter_slots(), voters);
  }
  for (const HostIndex host : {0, 1, 2, 3}) get_replica(host).crash();
  workload_->require_progress(100);
  EXPECT_EQ(get_replica(4).get_status().lineage.id, log_id);
}

TEST_P(MembershipScenario, LearnersCompleteNoQuorum) {
  options_.proxy.request_timeout = 500ms;
  start_with_learners(3);
  get_replica(1).crash();
  get_replica(2).crash();
  EXPECT_THAT(call_command(0, {"LEDGER.CREDIT", "id", "account", "1"}).status,
              testing::StartsWith("-TIMEOUT"));
  EXPECT_EQ(get_replica(3).get_status().commit_position, Position{3});
}

TEST_P(MembershipScenario, LearnerIsNotReadyWhileItsOnlySourceHasNoWorkingLeader) {
  start_with_learners(1);
  const auto is_learner_ready = [&] { return get_replica(3).get_status().reason.empty(); };
  for (const HostIndex source : {0, 1, 2}) {
    wait_until("the learner to be ready", is_learner_ready);
    get_network().isolate_hosts(get_replica_mask(source, 3));
    world_.run_for(3s);
    EXPECT_FALSE(is_learner_ready()) << "source " << source;
    cluster_->heal();
    wait_for_convergence();
  }
}

TEST_P(MembershipScenario, SealThatOnlyItsLeaderHoldsChangesNothing) {
  start_with_learners(3);
  const uint32_t generation = get_generation_of(0);
  const View view = get_replica(0).get_status().view;
  get_network().partition_hosts(get_replica_mask(0), get_replica_mask(1, 2));
  ASSERT_TRUE(operator_->propose_change(*operator_->plan_voters({3, 4, 5})));
  commit_credits(0, "account", 3);
  EXPECT_NE(wait_for_leader_after(view).get_index(), 0);
  cluster_->heal();
  wait_for_convergence();
  EXPECT_EQ(cluster_->get_membership().get_generation(), generation);
}

TEST_P(MembershipScenario, NextLeaderFinishesASealAndDropsWhatFollowsIt) {
  options_.replica.protocol.ordering = Ordering::kDeadline;
  start_with_learners(3);
  start_load_without_log_reads();
  get_network().add_rule({.destinations = get_replica_mask(0), .types = kMessageTypes<SyncAck>});
  const Membership next = *operator_->plan_voters({3, 4, 5});
  ASSERT_TRUE(operator_->propose_change(next));
  world_.run_for(10ms);
  get_replica(0).crash();
  EXPECT_GE(wait_for_leader_after(next.first_view).get_index(), 3);
  EXPECT_GT(count_probe_hits("membership.rebuilt_log_cut_at_seal"), 0);
  workload_->require_progress(50);
}

TEST_P(MembershipScenario, EmptyPendingVoterEntersFromARestartingVoterWithoutACheckpoint) {
  options_.replica.storage.checkpoint_interval_bytes = 1 << 20;
  options_.replica_count = 3;
  options_.spare_replica_count = 1;
  start_cluster();
  operator_.emplace(*cluster_);
  commit_credits(0, "account", 3);
  const RuleId rule = get_network().add_rule(
      {.destinations = get_replica_mask(3), .types = kMessageTypes<LearnerReply>});
  commit_change(*operator_->plan_addition(get_replica(3)));
  wait_for_state(3, ReplicaState::kLearning);
  commit_change(*operator_->plan_voters({0, 1, 3}));
  commit_credits(0, "account", 3);
  ASSERT_EQ(get_replica(3).get_status().last_index, LogIndex{});
  get_replica(2).crash();
  get_replica(1).wipe_disk();
  get_replica(0).crash();
  for (const HostIndex host : {0, 1}) get_replica(host).start();
  world_.run_for(1s);
  get_network().remove_rule(rule);
  wait_until("a leader", [&] { return cluster_->find_leader() != nullptr; });
  EXPECT_EQ(call_command(0, {"LEDGER.BALANCE", "account"}).balance, 6);
}

// Replica 2 commits with replica 3 in the next generation, and then returns to the previous one.
class ForgetfulVoterScenario : public MembershipScenario {
 protected:
  void commit_without_replica_4() {
    start_with_learners(2);
    ASSERT_TRUE(get_replica(2).issue_tokens());
    image_ = get_replica(2).get_disk().copy_image();
    // Disk marks would expose the loss by themselves.
    get_network().partition_hosts(get_replica_mask(4), get_replica_mask(2, 3) | kAllProxies);
    commit_change(*operator_->plan_voters({2, 3, 4}));
    wait_for_state(4, ReplicaState::kViewChange);
    get_network().isolate_hosts(get_replica_mask(0, 1));
    commit_credits(0, "account", 3);
    get_replica(3).crash();
    for (ProxyHost& proxy : cluster_->get_proxies()) proxy.crash();
    get_replica(2).crash();
    get_network().remove_all_rules();
  }

  void expect_wait_for_replica_3(DiskState disk_state) {
    get_replica(2).start();
    world_.run_for(2s);
    EXPECT_EQ(get_generation_of(2), get_generation_of(4));
    EXPECT_EQ(get_replica(2).get_status().disk_state, disk_state);
    EXPECT_EQ(cluster_->find_leader(), nullptr);
  }

  DiskImage image_;
};

INSTANTIATE_TEST_SUITE_P(, ForgetfulVoterScenario, testing::Values(1, 2, 3),
                         testing::PrintToStringParamName());

TEST_P(ForgetfulVoterScenario, AnotherDiskEntersIncomplete) {
  commit_without_replica_4();
  get_replica(2).wipe_disk();
  expect_wait_for_replica_3(DiskState::kIncomplete);
}

TEST_P(ForgetfulVoterScenario, CopiedDiskEntersIncomplete) {
  commit_without_replica_4();
  get_replica(2).restore_disk(image_, RestoreEvidence::kInodeNumbers);
  expect_wait_for_replica_3(DiskState::kIncomplete);
}

TEST_P(ForgetfulVoterScenario, AnotherBootEntersUnconfirmed) {
  commit_without_replica_4();
  get_replica(2).lose_power();
  get_replica(2).restore_disk(image_);
  expect_wait_for_replica_3(DiskState::kUnregistered);
}

TEST_P(MembershipScenario, PowerLossOfAllMembersDuringAChangeNeedsNoOperator) {
  start_with_learners(3);
  const Membership next = *operator_->plan_voters({3, 4, 5});
  ASSERT_TRUE(operator_->propose_change(next));
  wait_until("the seal to commit",
             [&] { return cluster_->get_membership().find_voter_index("r3").has_value(); });
  for (ReplicaHost& replica : cluster_->get_replicas()) replica.lose_power();
  cluster_->start_all();
  wait_for_leader_after(next.first_view);
  EXPECT_EQ(call_command(0, {"LEDGER.BALANCE", "account"}).balance, 3);
}

TEST_P(MembershipScenario, VoterThatLostItsListOfMembersWaitsForIt) {
  start_with_learners(1);
  commit_change(*operator_->plan_voters({3, 1, 0}));
  commit_credits(0, "account", 3);
  get_replica(1).delete_file("/data/membership");
  get_replica(1).start();
  wait_for_convergence();
  EXPECT_EQ(get_replica(1).get_status().incarnation, 0);
}

TEST_P(MembershipScenario, DirectoryOfARemovedMemberDoesNotJoinUnderTheSameName) {
  start_with_learners(1);
  const uint64_t first_id = cluster_->get_membership().learners[0].get_id();
  get_replica(3).crash();
  commit_change(*plan_learner_removal(cluster_->get_membership(), "r3"));
  commit_change(*operator_->plan_addition(get_replica(3)));
  EXPECT_GT(cluster_->get_membership().learners[0].get_id(), first_id);
  commit_credits(0, "account", 3);
  const auto loss_count = get_replica(3).get_loss_count();
  get_replica(3).start();
  wait_for_convergence();
  EXPECT_EQ(get_replica(3).get_loss_count(), loss_count + 1);  // It has exited, and been emptied.
  EXPECT_EQ(get_replica(3).get_status().commit_position, Position{6});
}

TEST_P(MembershipScenario, RemovedFounderDoesNotKeepAProxyFromTheVoters) {
  start_with_learners(3);
  commit_change(*operator_->plan_voters({3, 4, 5}));
  wait_for_convergence();
  for (const HostIndex host : {0, 1, 2}) {
    get_replica(host).crash();
    commit_change(*plan_learner_removal(cluster_->get_membership(), get_host_name(host)));
  }
  get_network().partition_hosts(get_replica_mask(0), get_replica_mask(3, 4, 5));
  get_replica(0).wipe_disk();
  // Only some starts get no answer from the members, and assume generation 0.
  while (!get_replica(0).get_node()) {
    get_replica(0).crash();
    get_replica(0).start();
  }
  cluster_->get_proxy(0).crash();
  cluster_->get_proxy(0).start();
  world_.run_for(5s);
  const uint32_t generation = cluster_->get_membership().get_generation();
  EXPECT_EQ(cluster_->get_proxy(0).get_membership().get_generation(), generation);
  EXPECT_EQ(call_command(0, {"LEDGER.BALANCE", "account"}).balance, 3);
}

TEST_P(MembershipScenario, EmptyLearnerIgnoresTheLogIdOfAVoterThatWasFormattedAgain) {
  start_with_learners(1);
  get_replica(3).wipe_disk();
  get_network().isolate_hosts(get_replica_mask(0, 3));
  // Only a start that assumes generation 0 draws an ID.
  do {
    get_replica(0).format_disk();
    get_replica(0).start();
    world_.run_for(10ms);
  } while (get_replica(0).get_status().lineage.id == LogId{});
  get_replica(0).force_membership(cluster_->get_membership());
  get_replica(3).start();
  world_.run_for(300ms);
  EXPECT_EQ(get_replica(3).get_status().lineage.id, LogId{});
  cluster_->heal();
  wait_for_convergence();
}

TEST_P(MembershipScenario, BinaryThatLacksTheVersionStopsAndKeepsItsData) {
  start_with_learners(0);
  ASSERT_TRUE(get_replica(2).issue_tokens());
  const Versions newer{2, 1};
  for (const HostIndex host : {0, 1}) {
    get_replica(host).set_supported_versions(newer);
    get_replica(host).stop_cleanly();
    get_replica(host).start();
    wait_for_convergence();
  }
  EXPECT_EQ(cluster_->get_membership().versions, Versions{});
  if (cluster_->find_leader()->get_index() == 2) move_leadership_to(0);
  commit_change(*plan_version_change(cluster_->get_membership(), newer));
  commit_credits(0, "account", 3);
  EXPECT_EQ(get_generation_of(2), 0);
  get_replica(2).set_supported_versions(newer);
  wait_for_convergence();
  EXPECT_EQ(get_replica(2).get_status().incarnation, 0);
}

TEST_P(MembershipScenario, NewClusterStartsAtTheNewestVersionsButAFormattedDiskRaisesNone) {
  options_.versions = {2, 1};
  start_with_learners(0);
  EXPECT_EQ(cluster_->get_proxy(0).get_membership().versions, options_.versions);
  world_.run_for(300ms);
  get_replica(2).set_supported_versions({3, 1});
  get_replica(2).format_disk();
  get_replica(2).start();
  wait_for_convergence();
  EXPECT_EQ(cluster_->get_membership().versions, options_.versions);
}

TEST_P(MembershipScenario, StandbyRegionTakesOverAndTheOldOneReturnsAsLearners) {
  start_with_learners(3);
  get_network().isolate_hosts(get_replica_mask(0, 1, 2) | get_proxy_mask(0));
  const size_t first_lost_attempt = cluster_->get_history().size();
  commit_credits(0, "account", 2);
  cluster_->exclude_attempts(first_lost_attempt, cluster_->get_history().size());

  ASSERT_TRUE(operator_->force_voters({3, 4, 5}));
  const LogId log_id = wait_for_leader_after(make_first_view(1, 0)).get_status().lineage.id;
  wait_until("a proxy to follow", [&] {
    const ProxyStatus status = cluster_->get_proxy(1).get_status();
    return status.is_ready && status.log_id == format_log_id(log_id);
  });
  EXPECT_EQ(call_command(1, {"LEDGER.CREDIT", "standby", "account", "10"}).balance, 13);
  cluster_->heal();
  wait_for_convergence();
  EXPECT_EQ(get_replica(0).get_status().state, ReplicaState::kLearning);
  EXPECT_EQ(call_command(0, {"LEDGER.BALANCE", "account"}).balance, 13);
}

}  // namespace
}  // namespace cidrel::simulation
