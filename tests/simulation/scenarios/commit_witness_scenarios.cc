// The archive or a running proxy exposes a rollback of several disks.

#include "protocol/membership/membership_change.h"
#include "simulation/membership_operator.h"
#include "simulation/scenarios/rebooted_disk_scenario.h"

namespace cidrel::simulation {
namespace {

class CommitWitnessScenario : public RebootedDiskScenario {
 protected:
  void start_and_take_snapshots() {
    verifies_history_ = false;
    options_.replica_count = 3;
    options_.proxy.request_timeout = 500ms;
    options_.replica.history.archive_delay = 20ms;
    start_cluster_with_credits();
    for (ReplicaHost& replica : cluster_->get_replicas())
      images_.push_back(replica.get_disk().copy_image());
  }

  void commit_archived_debit() {
    ASSERT_EQ(call_command(0, {"LEDGER.DEBIT", "first", "bob", "40"}).status, "ok");
    commit_credits(0, "filler", 300);
    world_.run_for(2s);
  }

  void roll_back_disks(Indexes indexes) {
    cluster_->set_forked_replicas(kAllReplicas);
    for (const ReplicaIndex index : indexes) get_replica(index).crash();
    for (const ReplicaIndex index : indexes) roll_back_disk(index, images_[index]);
  }

  // Ends with an accepted loss, which must then be possible.
  void expect_service_to_stop() {
    world_.run_for(4s);
    for (const uint32_t proxy_index : {1, 2}) {
      const std::string id = fmt::format("second-{}", proxy_index);
      EXPECT_THAT(
          call_command(proxy_index, {"LEDGER.DEBIT", id, "bob", "40"}).status,
          testing::AnyOf(testing::StartsWith("-TIMEOUT"), testing::StartsWith("-OVERLOADED")));
    }
    cluster_->reset_invariants();
    cluster_->set_forked_replicas(0);
    EXPECT_TRUE(cluster_->accept_loss());
  }

  void roll_back_before_member_change() {
    start_and_take_snapshots();
    const Membership founders = cluster_->get_membership();
    membership_operator_.emplace(*cluster_);
    for (int count = 0; count < 2; ++count) {
      const Membership next = *plan_version_change(cluster_->get_membership(), founders.versions);
      wait_until("a seal", [&] { return membership_operator_->propose_change(next); });
      wait_for_leader_after(next.first_view);
      wait_for_convergence();
    }
    ASSERT_EQ(call_command(0, {"LEDGER.DEBIT", "first", "bob", "40"}).status, "ok");
    cluster_->set_forked_replicas(kAllReplicas);
    for (ReplicaHost& replica : cluster_->get_replicas()) replica.lose_power();
    for (const uint32_t index : {1, 2}) cluster_->get_proxy(index).crash();
    world_.run_for(10ms);
    for (ReplicaHost& replica : cluster_->get_replicas())
      replica.restore_disk(images_[replica.get_index()]);
    cluster_->set_membership(founders);
  }

  std::vector<DiskImage> images_;
  std::optional<MembershipOperator> membership_operator_;
};
INSTANTIATE_TEST_SUITE_P(, CommitWitnessScenario, testing::Values(1, 2),
                         testing::PrintToStringParamName());

TEST_P(CommitWitnessScenario, ArchiveStopsALaggingVoterThatHasNotRebooted) {
  options_.has_archive = true;
  start_and_take_snapshots();
  // Each seed leaves out another voter.
  const auto lagging = static_cast<ReplicaIndex>(GetParam());
  const ReplicaIndex other = 3 - lagging;
  crash_replicas({lagging});
  commit_archived_debit();
  roll_back_disks({0, other});
  start_replicas({0, 1, 2});
  expect_service_to_stop();
}

TEST_P(CommitWitnessScenario, ArchiveStopsALeaderThatWasCutOffDuringTheWrites) {
  options_.has_archive = true;
  start_and_take_snapshots();
  const RuleId isolation = get_network().isolate_hosts(get_replica_mask(0));
  commit_archived_debit();
  roll_back_disks({1, 2});
  get_network().remove_rule(isolation);
  start_replicas({1, 2});
  expect_service_to_stop();
}

TEST_P(CommitWitnessScenario, ArchiveStopsVotersThatRestartedWhileUnconfirmed) {
  options_.has_archive = true;
  start_and_take_snapshots();
  commit_archived_debit();
  roll_back_disks({0, 1, 2});
  start_replicas({0, 1});
  world_.run_for(2s);
  for (const ReplicaIndex index : {0, 1}) get_replica(index).stop_cleanly();
  start_replicas({0, 1, 2});
  expect_service_to_stop();
}

TEST_P(CommitWitnessScenario, LateArchiveStopsAVoterThatJoinedTheServingMajority) {
  options_.has_archive = true;
  start_and_take_snapshots();
  commit_archived_debit();
  roll_back_disks({0, 1, 2});
  cluster_->set_archive_mounted(kAllReplicas, false);
  start_replicas({0, 2});
  expect_wait_and_confirm_disks();
  wait_for_leader_after(View{});
  start_replicas({1});
  wait_for_disk_state(1, DiskState::kConfirmed);
  move_leadership_to(0);
  cluster_->set_archive_mounted(kAllReplicas, true);
  expect_service_to_stop();
}

TEST_P(CommitWitnessScenario, SuccessorServesNothingBeforeItsNextReadOfALateArchive) {
  options_.has_archive = true;
  start_and_take_snapshots();
  commit_archived_debit();
  roll_back_disks({0, 1, 2});
  cluster_->set_archive_mounted(kAllReplicas, false);
  start_replicas({0, 1, 2});
  const ReplicaHost& leader = wait_for_leader_after(View{});
  world_.run_for(2s);
  cluster_->set_archive_mounted(leader.get_host_mask(), true);
  wait_until("the leader to find the rollback",
             [&] { return leader.get_status().state == ReplicaState::kRecovering; });
  // The others have retried at about the same time, and in vain.
  cluster_->set_archive_mounted(kAllReplicas, true);
  EXPECT_NE(call_command(1, {"LEDGER.DEBIT", "early", "bob", "40"}).status, "ok");
  expect_service_to_stop();
}

TEST_P(CommitWitnessScenario, ProxyOfALaterGenerationStopsRolledBackVoters) {
  roll_back_before_member_change();
  cluster_->start_all();
  expect_service_to_stop();
}

TEST_P(CommitWitnessScenario, LateProxyOfALaterGenerationReportsTheLoss) {
  roll_back_before_member_change();
  const RuleId isolation = get_network().isolate_hosts(get_proxy_mask(0));
  cluster_->start_all();
  commit_credits(1, "carol", 1);
  get_network().remove_rule(isolation);
  world_.run_for(5s);
  EXPECT_THAT(world_.get_log_refusal().value_or(""), testing::HasSubstr("generation 2"));
  cluster_->get_proxy(0).crash();
}

}  // namespace
}  // namespace cidrel::simulation
