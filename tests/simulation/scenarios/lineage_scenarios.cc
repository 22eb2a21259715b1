// Changes of the members that meet a renewal, an accepted loss, another log or an absent voter.

#include <gtest/gtest-spi.h>

#include "config/release.h"
#include "protocol/membership/membership_change.h"
#include "simulation/scenarios/abandoned_writes.h"
#include "simulation/scenarios/membership_scenario.h"

namespace cidrel::simulation {
namespace {

using testing::HasSubstr;

class LineageScenario : public MembershipScenario {
 protected:
  void take_snapshots() {
    wait_for_convergence();
    snapshot_membership_ = cluster_->get_membership();
    for (const HostIndex host : {0, 1, 2})
      snapshots_[host] = get_replica(host).get_disk().copy_image();
  }

  // Starts replicas 0 to 2 from the snapshots. Each proxy keeps running.
  void resume_from_snapshots() {
    verifies_history_ = false;
    for (const HostIndex host : {0, 1, 2})
      get_replica(host).restore_disk(snapshots_[host], RestoreEvidence::kInodeNumbers);
    cluster_->abandon_served_logs();
    cluster_->set_membership(snapshot_membership_);
    for (const HostIndex host : {0, 1, 2}) get_replica(host).start();
    wait_for_new_log();
  }

  void wait_for_new_log() {
    const std::string previous_id = cluster_->get_proxy(0).get_status().log_id;
    wait_until("proxy 0 to follow another log", [&] {
      const ProxyStatus status = cluster_->get_proxy(0).get_status();
      return status.is_ready && status.log_id != previous_id;
    });
  }

  // The balance of "account" is `balance` before a further credit.
  void expect_undisturbed_voters(int64_t balance) {
    const std::string log_id = cluster_->get_proxy(0).get_status().log_id;
    const uint32_t generation = get_generation_of(0);
    world_.run_for(3s);
    EXPECT_EQ(get_generation_of(0), generation);
    EXPECT_EQ(cluster_->get_proxy(0).get_status().log_id, log_id);
    EXPECT_EQ(call_command(0, {"LEDGER.CREDIT", "last", "account", "1"}).balance, balance + 1);
  }

  // The rollback leaves no evidence, so the log keeps its ID. Only the stopped learner has the
  // seal, which follows `view_change_count` view changes that the snapshots lack.
  void roll_back_voters_before_a_seal(int view_change_count = 0) {
    options_.replica.protocol.trust_rebooted_disks = true;
    verifies_history_ = false;
    start_with_learners(1);
    take_snapshots();
    for (int count = 0; count < view_change_count; ++count) {
      move_leadership_to((cluster_->find_leader()->get_index() + 1) % 3);
      wait_for_convergence();
    }
    commit_version_change();
    wait_for_convergence();
    for (Host* host : cluster_->get_hosts()) host->crash();
    for (const HostIndex host : {0, 1, 2}) get_replica(host).restore_disk(snapshots_[host]);
    cluster_->abandon_served_logs();
    cluster_->set_membership(snapshot_membership_);
    for (const HostIndex host : {0, 1, 2}) get_replica(host).start();
    cluster_->get_proxy(0).start();
  }

  // The learner returns with its seal before any voter learns of a new write's commit. Returns the
  // number of followers that have adopted the seal.
  int64_t offer_seal_after_first_commit() {
    wait_until("a leader", [&] { return cluster_->find_leader() != nullptr; });
    const HostIndex leader = cluster_->find_leader()->get_index();
    get_network().add_rule(
        {.destinations = get_replica_mask(leader), .types = kMessageTypes<SyncAck>});
    commit_credits(0, "account", 1);
    wait_until("the write on every voter", [&] {
      return std::ranges::all_of(std::array<HostIndex, 3>{0, 1, 2}, [&](HostIndex host) {
        return get_replica(host).get_status().sync_point ==
               get_replica(leader).get_status().last_index;
      });
    });
    get_network().add_rule({get_replica_mask(0, 1, 2), get_replica_mask(0, 1, 2)});
    get_replica(3).start();
    world_.run_for(2s);
    return std::ranges::count_if(std::array<HostIndex, 3>{0, 1, 2}, [&](HostIndex host) {
      return host != leader && get_generation_of(host) > snapshot_membership_.get_generation();
    });
  }

  void expect_stopped_replica(HostIndex host, std::string_view reason) {
    EXPECT_EQ(get_replica(host).get_status().state, ReplicaState::kDiverged);
    EXPECT_THAT(get_replica(host).get_status().reason, HasSubstr(reason));
  }

  void commit_version_change() {
    commit_change(*plan_version_change(cluster_->get_membership(), Versions{}));
  }

  void advance_view(View view) {
    ReplicaHost& host = get_replica(1);
    Bytes buffer;
    host.get_node()->handle_message(
        host.read_clock(), PeerId{0},
        encode_message(ViewChangeLog{.view = view}, host.get_status().lineage.id, buffer));
    wait_for_leader_after(view - 1);
  }

  void replace_disks(std::initializer_list<HostIndex> hosts) {
    for (const HostIndex host : hosts) get_replica(host).wipe_disk();
    for (const HostIndex host : hosts) get_replica(host).start();
    world_.run_for(1s);
  }

  Membership snapshot_membership_;
  PerReplica<DiskImage> snapshots_;
};

INSTANTIATE_TEST_SUITE_P(, LineageScenario, testing::Values(1, 2, 3),
                         testing::PrintToStringParamName());

TEST_P(LineageScenario, LearnerOfAnAbandonedGenerationStopsAndTheRenewedLogServes) {
  start_with_learners(1);
  take_snapshots();
  commit_version_change();
  commit_credits(0, "account", 2);
  wait_for_convergence();
  get_replica(3).crash();
  resume_from_snapshots();
  get_replica(3).start();
  expect_undisturbed_voters(3);
  expect_stopped_replica(3, "from older copies");
  EXPECT_EQ(get_replica(3).get_status().commit_position, Position{5});
}

TEST_P(LineageScenario, SnapshotsResumeBesideARunningLearnerOfALaterGeneration) {
  start_with_learners(1);
  take_snapshots();
  commit_version_change();
  wait_for_convergence();
  for (const HostIndex host : {0, 1, 2}) get_replica(host).crash();
  world_.run_for(2s);
  resume_from_snapshots();
  expect_undisturbed_voters(3);
}

TEST_P(LineageScenario, OriginalDiskOfAnAbandonedGenerationStops) {
  start_with_learners(0);
  take_snapshots();
  commit_version_change();
  commit_credits(0, "account", 2);
  wait_for_convergence();
  const DiskImage original = get_replica(2).get_disk().copy_image();
  resume_from_snapshots();
  wait_for_convergence();
  get_replica(2).restore_disk(original);
  get_replica(2).start();
  expect_undisturbed_voters(3);
  expect_stopped_replica(2, "from older copies");
}

TEST_P(LineageScenario, StandbyOfAReplacedLogDoesNotTakeOverAgain) {
  start_with_learners(3);
  take_snapshots();
  commit_change(*operator_->plan_voters({3, 4, 5}));
  commit_credits(0, "account", 2);
  for (const HostIndex host : {3, 4, 5}) get_replica(host).crash();
  resume_from_snapshots();
  commit_credits(0, "account", 10);
  cluster_->start_all();
  expect_undisturbed_voters(13);
  for (const HostIndex host : {3, 4, 5}) expect_stopped_replica(host, "from older copies");
}

TEST_P(LineageScenario, RenewalDoesNotStopAServingMajority) {
  start_with_learners(3);
  take_snapshots();
  commit_change(*operator_->plan_voters({3, 4, 5}));
  wait_for_convergence();
  get_network().isolate_hosts(get_replica_mask(3, 4, 5) | get_proxy_mask(1));
  resume_from_snapshots();
  commit_credits(0, "account", 10);
  cluster_->mark_log_unrelated(get_replica(0).get_status().lineage.id);
  get_network().remove_all_rules();
  world_.run_for(3s);
  EXPECT_EQ(call_command(1, {"LEDGER.CREDIT", "last", "account", "1"}).balance, 4);
  // The renewal stops instead, and keeps its writes.
  for (const HostIndex host : {0, 1, 2}) {
    expect_stopped_replica(host, "a majority still serves");
    EXPECT_EQ(get_replica(host).get_status().commit_position, Position{13});
  }
  // A proxy returns to the replaced log only after a restart.
  for (const HostIndex host : {0, 1, 2}) get_replica(host).crash();
  EXPECT_THAT(call_command(0, {"LEDGER.BALANCE", "account"}).status, HasSubstr("-TIMEOUT"));
  cluster_->get_proxy(0).crash();
  cluster_->get_proxy(0).start();
  EXPECT_EQ(call_command(0, {"LEDGER.BALANCE", "account"}).balance, 4);
}

TEST_P(LineageScenario, ShortOutageDoesNotYieldToAMistakenRestore) {
  start_with_learners(3);
  take_snapshots();
  commit_change(*operator_->plan_voters({3, 4, 5}));
  commit_credits(1, "account", 2);
  world_.run_for(1s);
  const RuleId isolation =
      get_network().isolate_hosts(get_replica_mask(3, 4, 5) | get_proxy_mask(1));
  resume_from_snapshots();
  get_network().remove_rule(isolation);
  get_replica(3).crash();
  get_replica(4).crash();
  world_.run_for(2s);
  cluster_->start_all();
  world_.run_for(1s);
  EXPECT_EQ(call_command(1, {"LEDGER.BALANCE", "account"}).balance, 5);
}

TEST_P(LineageScenario, RenewalOfAReplacedLogStopsBesideTheServingSuccessor) {
  start_with_learners(3);
  take_snapshots();
  for (const HostIndex host : {0, 1, 2}) get_replica(host).crash();
  get_network().isolate_hosts(get_replica_mask(0, 1, 2) | get_proxy_mask(0));
  ASSERT_TRUE(operator_->force_voters({3, 4, 5}));
  world_.run_for(2s);
  commit_credits(1, "account", 10);
  resume_from_snapshots();
  cluster_->mark_log_unrelated(get_replica(0).get_status().lineage.id);
  world_.run_for(1s);
  get_network().remove_all_rules();
  world_.run_for(5s);
  for (const HostIndex host : {0, 1, 2}) expect_stopped_replica(host, "accept-loss has replaced");
  EXPECT_EQ(call_command(0, {"LEDGER.BALANCE", "account"}).balance, 13);
}

TEST_P(LineageScenario, LostSuccessorThatReturnsStopsBesideTheServingRenewal) {
  start_with_learners(3);
  take_snapshots();
  for (const HostIndex host : {0, 1, 2}) get_replica(host).crash();
  ASSERT_TRUE(operator_->force_voters({3, 4, 5}));
  wait_for_new_log();
  for (const HostIndex host : {3, 4, 5}) get_replica(host).crash();
  resume_from_snapshots();
  commit_credits(0, "account", 10);
  cluster_->start_all();
  expect_undisturbed_voters(13);
  for (const HostIndex host : {3, 4, 5}) expect_stopped_replica(host, "resumed from copies");
}

class TwoLossesScenario : public LineageScenario {
 protected:
  // The standby takes over, and the first region accepts a loss without knowing of that.
  void accept_losses_in_both_regions() {
    verifies_history_ = false;
    start_with_learners(3);
    const Membership original = cluster_->get_membership();
    for (const HostIndex host : {0, 1, 2}) get_replica(host).crash();
    get_network().isolate_hosts(get_replica_mask(0, 1, 2) | get_proxy_mask(0));
    ASSERT_TRUE(operator_->force_voters({3, 4, 5}));
    world_.run_for(2s);
    commit_credits(1, "account", 10);
    cluster_->set_membership(original);
    get_replica(0).start();
    replace_disks({1, 2});
    ASSERT_TRUE(cluster_->accept_loss());
    cluster_->mark_log_unrelated(get_replica(0).get_status().lineage.id);
    world_.run_for(2s);
  }

  uint32_t count_stopped_replicas(std::initializer_list<HostIndex> hosts) {
    return std::ranges::count_if(hosts, [&](HostIndex host) {
      return get_replica(host).get_status().state == ReplicaState::kDiverged;
    });
  }
};

INSTANTIATE_TEST_SUITE_P(, TwoLossesScenario, testing::Values(1, 2, 3),
                         testing::PrintToStringParamName());

TEST_P(TwoLossesScenario, LogThatReturnsStopsBesideTheServingOne) {
  accept_losses_in_both_regions();
  for (const HostIndex host : {3, 4, 5}) get_replica(host).crash();
  get_network().remove_all_rules();
  cluster_->start_all();
  expect_undisturbed_voters(3);
  for (const HostIndex host : {3, 4, 5}) expect_stopped_replica(host, "another accept-loss");
}

TEST_P(TwoLossesScenario, ExactlyOneOfTwoServingLogsStops) {
  accept_losses_in_both_regions();
  get_network().remove_all_rules();
  world_.run_for(4s);
  const auto count_in_regions = [&] {
    return std::vector{count_stopped_replicas({0, 1, 2}), count_stopped_replicas({3, 4, 5})};
  };
  EXPECT_THAT(count_in_regions(), testing::UnorderedElementsAre(0, testing::Ge(2)));
  world_.run_for(10s);
  EXPECT_THAT(count_in_regions(), testing::UnorderedElementsAre(0, 3));
}

TEST_P(LineageScenario, LeaderRestartsAHighViewCounter) {
  verifies_history_ = false;
  options_.versions.cluster = kMaxClusterVersion;
  start_with_learners(1);
  for (const uint32_t generation : {2, 3}) {
    // The second seal must also commit and be entered without one voter.
    if (generation == 3) get_replica(2).crash();
    advance_view(make_first_view(0, generation) - 100);
    wait_for_leader_after(make_first_view(0, generation));
    commit_credits(0, "account", 1);
  }
  get_replica(2).start();
  wait_for_convergence();
  for (const HostIndex host : {0, 1, 2, 3})
    EXPECT_EQ(get_replica(host).get_membership().get_generation(), 3);
  EXPECT_EQ(count_probe_hits("membership.entered_incomplete"), 0u);
  EXPECT_EQ(call_command(0, {"LEDGER.BALANCE", "account"}).balance, 5);
}

// Before cluster version 3.
TEST_P(LineageScenario, KnownIssueViewCounterOverflowsIntoTheGeneration) {
  verifies_history_ = false;
  start_with_learners(0);
  advance_view(make_first_view(0, 1) - 1);
  wait_for_convergence();
  move_leadership_to(2);
  EXPECT_NONFATAL_FAILURE(
      EXPECT_EQ(get_generation_of(2), get_replica(2).get_membership().get_generation()),
      "get_generation_of");
}

TEST_P(LineageScenario, LearnerFollowsARenewalAndAChangeThatItHasMissed) {
  start_with_learners(1);
  take_snapshots();
  get_replica(3).crash();
  resume_from_snapshots();
  commit_version_change();
  commit_credits(0, "account", 2);
  get_replica(3).start();
  wait_for_convergence();
}

TEST_P(LineageScenario, EmptyDiskLeavesAnAbandonedGenerationForTheServingOne) {
  start_with_learners(1);
  take_snapshots();
  commit_version_change();
  const Membership abandoned = cluster_->get_membership();
  get_replica(3).crash();
  resume_from_snapshots();
  cluster_->set_membership(abandoned);
  get_replica(3).wipe_disk();
  get_replica(3).start();
  cluster_->set_membership(snapshot_membership_);
  EXPECT_EQ(get_replica(3).get_membership().get_generation(), abandoned.get_generation());
  wait_for_convergence();
}

TEST_P(LineageScenario, EmptyLearnerDropsTheEpochOfAnotherLog) {
  start_with_learners(1);
  const Membership own = cluster_->get_membership();
  Membership foreign = own;
  foreign.epoch = 1;
  cluster_->set_membership(foreign);
  // No discovery corrects it while it is empty.
  get_replica(3).wipe_disk();
  get_replica(2).pause_for(2s);
  get_replica(3).start();
  cluster_->set_membership(own);
  wait_for_convergence();
  EXPECT_EQ(get_replica(3).get_membership().epoch, 0);
}

TEST_P(LineageScenario, DiskOfAnUnrelatedLogWithALaterEpochStops) {
  verifies_history_ = false;
  start_with_learners(0);
  replace_disks({1, 2});
  ASSERT_TRUE(cluster_->accept_loss());
  wait_for_convergence();
  commit_version_change();
  wait_for_convergence();
  const DiskImage earlier = get_replica(2).get_disk().copy_image();
  for (ReplicaHost& replica : cluster_->get_replicas()) replica.format_disk();
  cluster_->abandon_served_logs();
  cluster_->set_membership(make_founders(3));
  cluster_->start_all();
  wait_for_new_log();
  commit_credits(0, "account", 1);
  get_replica(2).restore_disk(earlier);
  get_replica(2).start();
  expect_undisturbed_voters(1);
  expect_stopped_replica(2, "another format");
}

TEST_P(LineageScenario, SealThatTheCommittedEntriesContradictIsNotAdopted) {
  roll_back_voters_before_a_seal();
  commit_credits(0, "account", 5);
  // A follower learns of a commit after the client does.
  wait_until("the commit on every voter", [&] {
    return std::ranges::all_of(std::array<HostIndex, 3>{0, 1, 2}, [&](HostIndex host) {
      const ReplicaStatus status = get_replica(host).get_status();
      return status.commit_point == cluster_->find_leader()->get_status().last_index;
    });
  });
  get_replica(3).start();
  world_.run_for(2s);
  for (const HostIndex host : {0, 1, 2}) {
    EXPECT_EQ(get_generation_of(host), snapshot_membership_.get_generation());
    expect_stopped_replica(host, "old disks");
  }
}

TEST_P(LineageScenario, FollowersThatKnowNoCommitRefuseASealOfAnEarlierView) {
  roll_back_voters_before_a_seal();
  EXPECT_EQ(offer_seal_after_first_commit(), 0);
}

TEST_P(LineageScenario, FollowersThatKnowNoCommitRefuseASealOfTheirView) {
  roll_back_voters_before_a_seal(1);
  EXPECT_EQ(offer_seal_after_first_commit(), 0);
}

TEST_P(LineageScenario, ServingVotersRefuseASealUntilTheirConflictingEntryCommits) {
  roll_back_voters_before_a_seal();
  wait_until("a leader", [&] { return cluster_->find_leader() != nullptr; });
  const RuleId announcement_rule = get_network().add_rule(
      {.sources = get_replica_mask(3), .drops_calls = true, .is_bidirectional = true});
  get_replica(3).start();
  // Only the proxy learns of the commit.
  const RuleId acknowledgement_rule = get_network().add_rule(
      {.destinations = get_replica_mask(cluster_->find_leader()->get_index()),
       .types = kMessageTypes<SyncAck>,
       .action = LinkRule::Action::kHoldUntilRemoval});
  commit_credits(0, "account", 1);
  get_network().remove_rule(announcement_rule);
  world_.run_for(1s);
  get_network().remove_rule(acknowledgement_rule);
  world_.run_for(2s);
  for (const HostIndex host : {0, 1, 2})
    EXPECT_EQ(get_generation_of(host), snapshot_membership_.get_generation());
}

// See journal/bugs/seal_recognized_without_hash.md.
TEST_P(LineageScenario, KnownIssueFollowersThatKnowNoCommitAdoptASealOfALaterView) {
  roll_back_voters_before_a_seal(6);
  const int64_t adopter_count = offer_seal_after_first_commit();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(adopter_count, 0), "adopter_count");
}

TEST_P(LineageScenario, KnownIssueLeaderThatIsCutOffAfterItsFirstCommitAdoptsASeal) {
  roll_back_voters_before_a_seal();
  wait_until("a leader", [&] { return cluster_->find_leader() != nullptr; });
  const HostIndex leader = cluster_->find_leader()->get_index();
  EXPECT_EQ(offer_seal_after_first_commit(), 0);
  const bool is_adopted = get_generation_of(leader) > snapshot_membership_.get_generation();
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_adopted), "is_adopted");
}

class RevivedLogScenario : public LineageScenario {
 protected:
  // Replicas 1 and 2 serve the log that replica 0 has replaced, and are cut off from it.
  void revive_replaced_log() {
    options_.replica.protocol.trust_rebooted_disks = true;
    verifies_history_ = false;
    start_with_learners(0);
    world_.run_for(300ms);
    const DiskImage original = get_replica(1).get_disk().copy_image();
    for (const HostIndex host : {1, 2}) get_replica(host).crash();
    cluster_->get_proxy(1).crash();
    replace_disks({1});
    ASSERT_TRUE(cluster_->accept_loss());
    wait_for_new_log();
    commit_credits(0, "account", 10);
    successor_id_ = get_replica(0).get_status().lineage.id;
    world_.run_for(1s);

    get_network().isolate_hosts(get_replica_mask(0) | get_proxy_mask(0) | get_proxy_mask(2));
    get_replica(1).restore_disk(original);
    cluster_->reset_invariants();
    cluster_->mark_log_unrelated(get_replica(0).get_status().lineage.replaced_ids.front());
    cluster_->start_all();
    commit_credits(1, "account", 2);
    get_network().remove_all_rules();
  }

  void expect_successor_log() {
    const auto has_joined = [&] {
      return get_replica(1).get_status().lineage.id == successor_id_ &&
             get_replica(2).get_status().lineage.id == successor_id_;
    };
    wait_until("the replaced log to stop", has_joined, 2s);
  }

  LogId successor_id_;
};

INSTANTIATE_TEST_SUITE_P(, RevivedLogScenario, testing::Values(1, 2, 3),
                         testing::PrintToStringParamName());

TEST_P(RevivedLogScenario, MajorityStopsAtAHeartbeatOfItsSuccessor) {
  revive_replaced_log();
  get_network().add_rule({.types = 0, .drops_calls = true});  // Only heartbeats pass.
  expect_successor_log();
}

TEST_P(RevivedLogScenario, ProxyOfTheSuccessorRefusesTheReplacedLog) {
  revive_replaced_log();
  get_replica(0).crash();
  EXPECT_THAT(call_command(0, {"LEDGER.BALANCE", "account"}).status, HasSubstr("-TIMEOUT"));
  EXPECT_EQ(cluster_->get_proxy(0).get_status().log_id, format_log_id(successor_id_));
  EXPECT_THAT(cluster_->get_proxy(0).get_status().reason, HasSubstr("has replaced"));
}

TEST_P(RevivedLogScenario, MajorityAsksASuccessorThatSendsItNothing) {
  revive_replaced_log();
  get_network().drop_datagrams(get_replica_mask(0), get_replica_mask(1, 2));
  expect_successor_log();
}

TEST_P(LineageScenario, RemovedOldVotersExitAtTheirFirstContactAndStayStopped) {
  verifies_history_ = false;
  start_with_learners(3);
  const RuleId isolation =
      get_network().isolate_hosts(get_replica_mask(0, 1, 2) | get_proxy_mask(0));
  ASSERT_TRUE(operator_->force_voters({3, 4, 5}));
  wait_until("the new voters to serve",
             [&] { return cluster_->get_membership().epoch == 1 && operator_->is_settled(); });
  for (const char* name : {"r0", "r1", "r2"})
    commit_change(*plan_learner_removal(cluster_->get_membership(), name));
  // The new voters have no address for a removed member.
  get_network().drop_datagrams(get_replica_mask(3, 4, 5), get_replica_mask(0, 1, 2));
  get_network().remove_rule(isolation);
  world_.run_for(2s);
  for (const HostIndex host : {0, 1, 2}) {
    EXPECT_EQ(get_replica(host).get_node(), nullptr);
    get_replica(host).get_disk().restart();
    const auto stored = read_membership(get_replica(host).get_disk(), "/data");
    EXPECT_EQ(stored->value().find_member(get_host_name(host)), nullptr);
  }
  wait_until("proxy 0 to follow", [&] {
    return cluster_->get_proxy(0).get_status().log_id ==
           format_log_id(get_replica(3).get_status().lineage.id);
  });
}

class AbandonedWriteScenario : public LineageScenario {
 protected:
  std::string read_abandoned_writes(HostIndex host) {
    return read_abandoned_files(get_replica(host));
  }

  // Proxy 0 and the old voters go on without the standby.
  void cut_off_voters() {
    verifies_history_ = false;
    start_with_learners(3);
    get_network().isolate_hosts(get_replica_mask(0, 1, 2) | get_proxy_mask(0));
    ASSERT_TRUE(operator_->force_voters({3, 4, 5}));
  }
};

INSTANTIATE_TEST_SUITE_P(, AbandonedWriteScenario, testing::Values(1, 2, 3),
                         testing::PrintToStringParamName());

TEST_P(AbandonedWriteScenario, OldVotersSaveExactlyTheWritesThatTheNewLogLacks) {
  cut_off_voters();
  EXPECT_EQ(call_command(0, {"LEDGER.DEBIT", "old", "account", "3"}).position, 4);
  wait_until("proxy 1 to follow", [&] { return cluster_->get_proxy(1).get_status().is_ready; });
  world_.run_for(2s);
  commit_credits(1, "account", 5);
  cluster_->heal();
  wait_for_convergence();
  for (const HostIndex host : {0, 1, 2}) {
    EXPECT_THAT(read_abandoned_writes(host),
                testing::MatchesRegex(R"(\{"position":4,"time_us":[0-9]+,"command":)"
                                      R"(\["LEDGER.DEBIT","old","account","3"],)"
                                      R"("reply":\[4,"ok",0,0]})"
                                      "\n"));
  }
  EXPECT_EQ(read_abandoned_writes(3), "");
}

TEST_P(AbandonedWriteScenario, OldVotersSaveAWriteWhoseCommitTheyHaveNotStored) {
  cut_off_voters();
  world_.run_for(300ms);
  EXPECT_EQ(call_command(0, {"LEDGER.DEBIT", "old", "account", "3"}).status, "ok");
  for (const HostIndex host : {0, 1, 2}) get_replica(host).crash();
  cluster_->heal();
  wait_for_convergence();
  EXPECT_THAT(read_abandoned_writes(0) + read_abandoned_writes(1) + read_abandoned_writes(2),
              HasSubstr(R"("command":["LEDGER.DEBIT","old","account","3"])"));
}

TEST_P(AbandonedWriteScenario, OldVoterKeepsItsStateWhileItCannotSaveIt) {
  cut_off_voters();
  commit_credits(0, "account", 2);
  world_.run_for(300ms);
  get_network().remove_all_rules();
  wait_until("replica 0 to store the new generation",
             [&] { return get_replica(0).get_status().state == ReplicaState::kLearning; });
  for (int step = 0; step < 3000; ++step) {
    get_replica(0).limit_free_space(0);
    world_.run_for(1ms);
  }
  EXPECT_EQ(get_replica(0).get_status().commit_position, Position{5});
  cluster_->heal();
  wait_for_convergence();
  EXPECT_THAT(read_abandoned_writes(0), HasSubstr(R"("position":5)"));
}

TEST_P(AbandonedWriteScenario, OldVoterSavesTheCommittedWritesThatItCannotExecute) {
  options_.replica.wal.max_bytes = 1 << 20;
  cut_off_voters();
  commit_credits(0, "account", 300);
  world_.run_for(300ms);
  get_replica(2).crash();
  get_replica(2).start();
  // Execution waits for the request ID filters. The earlier entries then leave the log's memory.
  for (const char* name : {"dedup-read", "dedup-memory"})
    get_replica(2).get_runner_factory().suspend_runners(name, world_.get_time() + 5s);
  commit_credits(0, "blocked", 400);
  world_.run_for(300ms);
  ASSERT_LT(get_replica(2).get_status().executed_index,
            get_replica(2).get_node()->get_replica().get_log().get_base_index());
  get_network().remove_all_rules();
  wait_for_convergence();
  const std::string writes = read_abandoned_writes(2);
  for (int credit = 4; credit <= 703; ++credit)
    ASSERT_TRUE(writes.find(fmt::format("\"credit-{}\"", credit)) != writes.npos) << credit;
}

class TrimmedWriteScenario : public AbandonedWriteScenario {
 protected:
  // The old voters keep the first of the credits 4 to 1003 only in the archive.
  void abandon_trimmed_credits() {
    options_.has_archive = true;
    options_.replica.history.retention_bytes = 1;
    verifies_history_ = false;
    start_with_learners(3);
    for (const HostIndex host : {3, 4, 5}) get_replica(host).crash();
    commit_credits(0, "account", 1000);
    wait_until("a trimmed history",
               [&] { return get_replica(0).collect_metrics().at("history_first_position") > 100; });
    get_network().isolate_hosts(get_replica_mask(0, 1, 2) | get_proxy_mask(0));
    cluster_->start_all();
    ASSERT_TRUE(operator_->force_voters({3, 4, 5}));
  }

  std::string read_writes_after_return() {
    get_network().remove_all_rules();
    wait_until("replica 0 to drop its state",
               [&] { return get_replica(0).get_status().commit_position < Position{1000}; });
    return read_abandoned_writes(0);
  }
};

INSTANTIATE_TEST_SUITE_P(, TrimmedWriteScenario, testing::Values(1, 2),
                         testing::PrintToStringParamName());

TEST_P(TrimmedWriteScenario, OldVoterSavesThemFromTheArchive) {
  abandon_trimmed_credits();
  const std::string writes = read_writes_after_return();
  EXPECT_EQ(std::ranges::count(writes, '\n'), 1000);
  EXPECT_TRUE(writes.starts_with(R"({"position":4,)"));
}

TEST_P(TrimmedWriteScenario, OldVoterNamesThePositionsThatItCannotRead) {
  abandon_trimmed_credits();
  cluster_->set_archive_mounted(get_replica_mask(0), false);
  EXPECT_TRUE(read_writes_after_return().starts_with(R"({"omitted_positions":[4,)"));
}

TEST_P(AbandonedWriteScenario, OldVoterComparesEntriesWithASourceThatLacksTheBranchesMethod) {
  cut_off_voters();
  commit_credits(0, "account", 2);
  wait_until("proxy 1 to follow", [&] { return cluster_->get_proxy(1).get_status().is_ready; });
  world_.run_for(2s);
  commit_credits(1, "account", 1);
  for (const HostIndex host : {3, 4, 5}) {
    cluster_->get_rpc_servers().get_server(host).register_method(
        "history.branches",
        [](ByteView) -> Result<Bytes> { return make_error("this node has no method"); });
  }
  cluster_->heal();
  wait_for_convergence();
  EXPECT_THAT(read_abandoned_writes(0),
              testing::MatchesRegex("\\{\"position\":4,[^\n]*\n\\{\"position\":5,[^\n]*\n"));
}

TEST_P(LineageScenario, ReplicaWithoutALeaderInstallsNoCheckpointBeforeItHasSavedItsWrites) {
  verifies_history_ = false;
  options_.replica.wal.catch_up_bytes = 0;
  start_with_learners(0);
  get_replica(1).crash();
  EXPECT_EQ(call_command(0, {"LEDGER.DEBIT", "old", "account", "3"}).status, "ok");
  world_.run_for(300ms);
  get_replica(2).stop_cleanly();
  replace_disks({0});
  get_replica(1).start();
  world_.run_for(1s);
  ASSERT_TRUE(cluster_->accept_loss());
  wait_for_new_log();
  commit_credits(0, "account", 1000);
  world_.run_for(300ms);
  const ReplicaIndex leader = cluster_->find_leader()->get_index();
  const RuleId cut = get_network().drop_datagrams(get_replica_mask(leader), get_replica_mask(2));
  get_replica(2).start();
  world_.run_for(3s);
  get_network().remove_rule(cut);
  wait_for_convergence();
  EXPECT_THAT(read_abandoned_files(get_replica(2)), HasSubstr(R"(["LEDGER.DEBIT","old",)"));
}

TEST_P(LineageScenario, UnfinishedTakeoverDeposesNobody) {
  start_with_learners(3);
  const Membership current = cluster_->get_membership();
  get_network().isolate_hosts(get_replica_mask(3, 4, 5));
  commit_credits(0, "account", 2);
  for (const HostIndex host : {0, 1, 2}) get_replica(host).crash();
  get_network().remove_all_rules();
  const Membership forced =
      *plan_forced_voters(current, {"r3", "r4", "r5"}, current.get_generation() + 1, 1);
  for (const HostIndex host : {3, 4, 5}) ASSERT_TRUE(get_replica(host).force_membership(forced));
  wait_for_state(3, ReplicaState::kRecovering);
  cluster_->set_membership(current);
  cluster_->start_all();
  wait_for_convergence();
  EXPECT_EQ(call_command(0, {"LEDGER.BALANCE", "account"}).balance, 5);
}

TEST_P(LineageScenario, ReplicaThatAloneAcceptedATakeoverReturnsToTheServingLog) {
  verifies_history_ = false;
  start_with_learners(3);
  const Membership current = cluster_->get_membership();
  const Membership forced =
      *plan_forced_voters(current, {"r3", "r4", "r5"}, current.get_generation() + 1, 1);
  const LossPlan plan{
      .view = Quorums(3).get_next_view_of(0, make_first_view(1, forced.get_generation())),
      .lineage = {.id = make_log_id(1), .replaced_ids = {get_replica(0).get_status().lineage.id}}};
  cluster_->mark_log_unrelated(plan.lineage.id);
  ASSERT_TRUE(get_replica(3).force_membership(forced, plan));
  world_.run_for(12s);
  expect_undisturbed_voters(3);
  EXPECT_EQ(get_replica(3).get_status().state, ReplicaState::kLearning);
  get_replica(3).lose_power();
  get_replica(3).start();
  wait_until("replica 3 to have the last credit",
             [&] { return get_replica(3).get_status().commit_position == Position{4}; });
  EXPECT_EQ(get_replica(3).get_status().lineage.id, get_replica(0).get_status().lineage.id);
}

// After its takeover, the standby moves: it reaches the old voters, which no longer reach it.
class MovedSuccessorScenario : public LineageScenario {
 protected:
  void take_over_and_move() {
    verifies_history_ = false;
    options_.versions.cluster = kTakeoverVotersClusterVersion;
    start_with_learners(3);
    get_network().isolate_hosts(get_replica_mask(0, 1, 2) | get_proxy_mask(0));
    ASSERT_TRUE(operator_->force_voters({3, 4, 5}));
    world_.run_for(2s);
    get_network().remove_all_rules();
    get_network().hide_addresses(get_replica_mask(0, 1, 2) | get_proxy_mask(0),
                                 get_replica_mask(3, 4, 5) | get_proxy_mask(1));
    world_.run_for(3s);
  }

  void expect_stopped_voters() {
    for (const HostIndex host : {0, 1, 2}) expect_stopped_replica(host, "accept-loss has replaced");
  }

  void restart_voters() {
    for (const HostIndex host : {0, 1, 2}) get_replica(host).lose_power();
    for (const HostIndex host : {0, 1, 2}) get_replica(host).start();
  }
};

INSTANTIATE_TEST_SUITE_P(, MovedSuccessorScenario, testing::Values(1, 2),
                         testing::PrintToStringParamName());

TEST_P(MovedSuccessorScenario, OldVotersStayStoppedAfterARestartWithoutAnAnnouncement) {
  take_over_and_move();
  expect_stopped_voters();
  get_network().isolate_hosts(get_replica_mask(0, 1, 2) | get_proxy_mask(0));
  restart_voters();
  EXPECT_THAT(call_command(0, {"LEDGER.CREDIT", "late", "account", "1"}).status,
              testing::StartsWith("-"));
  expect_stopped_voters();
}

TEST_P(MovedSuccessorScenario, OldVotersJoinOnceTheyReachTheSuccessor) {
  take_over_and_move();
  restart_voters();
  get_network().remove_all_rules();
  wait_for_convergence();
  commit_change(*operator_->plan_voters({0, 1, 2}));
  EXPECT_EQ(call_command(1, {"LEDGER.BALANCE", "account"}).balance, 3);
  for (const HostIndex host : {0, 1, 2}) {
    EXPECT_THAT(get_replica(host).get_disk().list_files(),
                testing::Not(testing::Contains(HasSubstr(kSuccessorFileName))));
  }
}

// Replicas 3 and 4 accept a takeover, and do not meet. The previous voters then resume.
class FailedTakeoverScenario : public LineageScenario {
 protected:
  void resume_after_failed_takeover(uint32_t attempt_count = 1) {
    verifies_history_ = false;
    start_with_learners(3);
    const Membership current = cluster_->get_membership();
    for (const HostIndex host : {3, 4, 5}) get_network().isolate_hosts(get_replica_mask(host));
    Membership forced = current;
    LossPlan plan{.lineage = {.id = get_replica(0).get_status().lineage.id}};
    for (uint32_t attempt = 1; attempt <= attempt_count; ++attempt) {
      forced =
          *plan_forced_voters(forced, {"r3", "r4", "r5"}, forced.get_generation() + 1, attempt);
      plan.view = Quorums(3).get_next_view_of(0, make_first_view(attempt, forced.get_generation()));
      plan.lineage.replaced_ids.insert(plan.lineage.replaced_ids.begin(), plan.lineage.id);
      plan.lineage.id = make_log_id(attempt << 3);
      cluster_->mark_log_unrelated(plan.lineage.id);
      for (const HostIndex host : {3, 4})
        ASSERT_TRUE(get_replica(host).force_membership(forced, plan));
    }
    cluster_->set_membership(current);
    world_.run_for(5s);
    commit_credits(0, "account", 2);
  }

  void expect_undone_takeover() {
    world_.run_for(12s);
    expect_undisturbed_voters(5);
    for (const HostIndex host : {3, 4, 5}) {
      wait_until("the standby to have the last credit",
                 [&] { return get_replica(host).get_status().commit_position == Position{6}; });
    }
  }
};

INSTANTIATE_TEST_SUITE_P(, FailedTakeoverScenario, testing::Values(1, 2),
                         testing::PrintToStringParamName());

TEST_P(FailedTakeoverScenario, RestartOfTheAcceptorsDeposesNobody) {
  resume_after_failed_takeover();
  for (const HostIndex host : {3, 4, 5}) get_replica(host).crash();
  get_network().remove_all_rules();
  cluster_->start_all();
  expect_undone_takeover();
}

TEST_P(FailedTakeoverScenario, ReconnectionOfTheAcceptorsDeposesNobody) {
  resume_after_failed_takeover();
  get_network().remove_all_rules();
  expect_undone_takeover();
}

TEST_P(FailedTakeoverScenario, TakeoverThatHasFailedThreeTimesIsUndone) {
  resume_after_failed_takeover(3);
  get_network().remove_all_rules();
  expect_undone_takeover();
}

TEST_P(FailedTakeoverScenario, SourceOfTwoFailedTakeoversDoesNotOutrankALongerLog) {
  resume_after_failed_takeover(2);
  world_.run_for(1s);
  const LogHashSource read_log_hash = [](ReplicaIndex, LogIndex) { return Hash128(); };
  const Result<LossPlan> plan = plan_loss_acceptance(
      {get_replica(3).get_status(), get_replica(1).get_status(), std::nullopt}, 1, read_log_hash);
  ASSERT_TRUE(plan) << plan.get_error().message;
  EXPECT_EQ(Quorums(3).get_leader(plan->view), 1);
  EXPECT_EQ(plan->commit_point, get_replica(1).get_status().commit_point);
}

// See journal/bugs/repeated_takeover_fails_twice.md.
TEST_P(FailedTakeoverScenario, KnownIssueSourceOfAFailedTakeoverOutranksUnconfirmedEntries) {
  resume_after_failed_takeover();
  world_.run_for(1s);
  const ReplicaStatus source = get_replica(3).get_status();
  ReplicaStatus longer = get_replica(1).get_status();
  ASSERT_GT(longer.sync_point, source.last_index);
  longer.commit_point = source.commit_point;  // As after a crash.
  const Result<LossPlan> plan = plan_loss_acceptance(
      {source, longer, std::nullopt}, 1, [](ReplicaIndex, LogIndex) { return Hash128(); });
  ASSERT_TRUE(plan) << plan.get_error().message;
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(Quorums(3).get_leader(plan->view), 1), "get_leader");
}

TEST_P(FailedTakeoverScenario, SeventeenthAttemptNamesTheLogThatHasServed) {
  resume_after_failed_takeover(kMaxReplacedLogs);
  const Result<LossPlan> plan =
      plan_loss_acceptance({get_replica(3).get_status(), get_replica(4).get_status(), std::nullopt},
                           1, [](ReplicaIndex, LogIndex) { return Hash128(); });
  ASSERT_TRUE(plan) << plan.get_error().message;
  for (const HostIndex host : {0, 3})
    EXPECT_TRUE(plan->lineage.replaces_log(get_replica(host).get_status().lineage.id));
}

TEST_P(FailedTakeoverScenario, AcceptorsWaitForPreviousVotersThatStartWithThem) {
  resume_after_failed_takeover();
  for (ReplicaHost& replica : cluster_->get_replicas()) replica.lose_power();
  get_network().remove_all_rules();
  cluster_->start_all();
  world_.run_for(2s);
  expect_undone_takeover();
}

TEST_P(FailedTakeoverScenario, AcceptorsWaitBesideAVoterOfTheRenewedLog) {
  resume_after_failed_takeover();
  for (const HostIndex host : {0, 1, 2}) get_replica(host).stop_cleanly();
  for (const HostIndex host : {0, 1, 2})
    snapshots_[host] = get_replica(host).get_disk().copy_image();
  snapshot_membership_ = cluster_->get_membership();
  resume_from_snapshots();
  for (const HostIndex host : {1, 2}) get_replica(host).crash();
  world_.run_for(1s);
  get_network().remove_all_rules();
  world_.run_for(3s);
  for (const HostIndex host : {3, 4})
    EXPECT_FALSE(get_replica(host).get_status().lineage.is_established);
  for (const HostIndex host : {3, 4}) get_replica(host).wipe_disk();
  cluster_->start_all();
  expect_undisturbed_voters(5);
}

TEST_P(FailedTakeoverScenario, AcceptorsFinishItWhileThePreviousVotersAreDown) {
  resume_after_failed_takeover();
  for (const HostIndex host : {0, 1, 2}) get_replica(host).crash();
  cluster_->abandon_served_logs();
  get_network().remove_all_rules();
  wait_for_new_log();
}

TEST_P(LineageScenario, UncommittedWriteOfAFailedLossDoesNotRaiseTheRankOfItsSource) {
  verifies_history_ = false;
  start_with_learners(0);
  get_replica(0).crash();
  commit_credits(0, "account", 2);
  world_.run_for(300ms);
  const ReplicaStatus longer = get_replica(1).get_status();
  for (const HostIndex host : {1, 2}) get_replica(host).wipe_disk();
  get_network().add_rule({.sources = get_replica_mask(0, 1, 2),
                          .destinations = get_replica_mask(0, 1, 2),
                          .drops_calls = true});
  cluster_->start_all();
  world_.run_for(1s);
  LossPlan failed{.lineage = {.id = longer.lineage.id}};
  for (const uint64_t epoch : {1, 2}) {
    failed.view = Quorums(3).get_next_view_of(0, make_first_view(epoch, 0));
    failed.lineage.add_replaced_log(std::exchange(failed.lineage.id, make_log_id(epoch << 3)));
    cluster_->mark_log_unrelated(failed.lineage.id);
    for (const HostIndex host : {0, 1, 2}) ASSERT_TRUE(get_replica(host).accept_loss(failed));
    world_.run_for(100ms);
  }
  const LogIndex last_index = get_replica(0).get_status().last_index;
  cluster_->get_proxy(0).crash();
  cluster_->get_proxy(0).start();
  wait_until("an uncommitted entry", [&] {
    send_command(0, {"LEDGER.CREDIT", "uncommitted", "account", "1"});
    world_.run_for(200ms);
    return get_replica(0).get_status().last_index > last_index;
  });

  const Result<LossPlan> plan =
      plan_loss_acceptance({get_replica(0).get_status(), longer, std::nullopt}, 1,
                           [](ReplicaIndex replica, LogIndex) { return Hash128{.low = replica}; });
  ASSERT_TRUE(plan) << plan.get_error().message;
  EXPECT_EQ(Quorums(3).get_leader(plan->view), 1);
}

// See journal/bugs/repeated_takeover_fails_twice.md.
TEST_P(LineageScenario, KnownIssueEmptySourceOfAFailedLossOutranksAnEarlierSource) {
  verifies_history_ = false;
  start_with_learners(0);
  for (const HostIndex host : {1, 2}) get_replica(host).wipe_disk();
  get_network().isolate_hosts(get_replica_mask(0));
  cluster_->start_all();
  world_.run_for(1s);
  ASSERT_TRUE(cluster_->accept_loss());
  world_.run_for(1s);
  get_network().isolate_hosts(get_replica_mask(1));
  world_.run_for(1s);
  ASSERT_TRUE(cluster_->accept_loss(/*unreachable=*/get_mask(0)));
  world_.run_for(1s);

  const Result<LossPlan> plan = plan_loss_acceptance(
      {get_replica(0).get_status(), get_replica(1).get_status(), get_replica(2).get_status()}, 1,
      [](ReplicaIndex, LogIndex) { return Hash128(); });
  ASSERT_TRUE(plan) << plan.get_error().message;
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(Quorums(3).get_leader(plan->view), 0), "get_leader");
}

TEST_P(LineageScenario, ReplicaThatRefusesATakeoverChangesNothing) {
  start_with_learners(2);
  const Membership current = cluster_->get_membership();
  const Membership forced =
      *plan_forced_voters(current, {"r0", "r3", "r4"}, current.get_generation() + 1, 1);
  LossPlan plan{.view = make_first_view(1, forced.get_generation()), .lineage = {make_log_id(1)}};
  EXPECT_FALSE(get_replica(3).force_membership(forced, plan));  // It replaces another log.
  plan.lineage.add_replaced_log(get_replica(0).get_status().lineage.id);
  EXPECT_FALSE(get_replica(0).force_membership(forced, plan));  // Its majority serves.
  expect_undisturbed_voters(3);
  EXPECT_EQ(get_generation_of(3), current.get_generation());
}

TEST_P(LineageScenario, AcceptedLossVoidsAPendingSeal) {
  start_with_learners(0);
  get_network().isolate_hosts(get_replica_mask(1, 2));
  ASSERT_TRUE(operator_->propose_change(*plan_version_change(cluster_->get_membership(), {})));
  world_.run_for(10ms);
  replace_disks({1, 2});
  get_network().remove_all_rules();
  world_.run_for(1s);
  ASSERT_TRUE(cluster_->accept_loss());
  wait_for_convergence();
  EXPECT_EQ(get_generation_of(0), 0);
  commit_credits(0, "account", 1);
}

class AbsentVoterScenario : public LineageScenario {
 protected:
  // Replica 2 must then serve with replica 0 alone.
  void commit_changes_without_replica_2(int change_count) {
    world_.run_for(300ms);
    get_replica(2).crash();
    for (int index = 0; index < change_count; ++index) commit_version_change();
    commit_credits(0, "account", 2);
    get_replica(1).crash();
  }

  void expect_disk_state(DiskState disk_state) {
    get_replica(2).start();
    world_.run_for(3s);
    EXPECT_EQ(get_generation_of(2), get_generation_of(0));
    EXPECT_EQ(get_replica(2).get_status().disk_state, disk_state);
    EXPECT_EQ(cluster_->get_proxy(0).get_status().is_ready, disk_state == DiskState::kConfirmed);
  }
};

INSTANTIATE_TEST_SUITE_P(, AbsentVoterScenario, testing::Values(1, 2, 3),
                         testing::PrintToStringParamName());

TEST_P(AbsentVoterScenario, IntactDiskKeepsItsVote) {
  start_with_learners(0);
  commit_changes_without_replica_2(2);
  expect_disk_state(DiskState::kConfirmed);
}

TEST_P(AbsentVoterScenario, ReplacedDiskKeepsItsVoteDespiteTheTokensOfItsPredecessor) {
  start_with_learners(1);
  replace_disks({2});
  wait_for_convergence();
  commit_changes_without_replica_2(1);
  expect_disk_state(DiskState::kConfirmed);
}

TEST_P(AbsentVoterScenario, RebootedDiskEntersUnconfirmed) {
  start_with_learners(0);
  commit_changes_without_replica_2(1);
  get_replica(2).lose_power();
  expect_disk_state(DiskState::kUnregistered);
}

TEST_P(AbsentVoterScenario, CopiedDiskEntersIncomplete) {
  start_with_learners(0);
  commit_changes_without_replica_2(1);
  get_replica(2).restore_disk(get_replica(2).get_disk().copy_image(),
                              RestoreEvidence::kInodeNumbers);
  expect_disk_state(DiskState::kIncomplete);
}

TEST_P(AbsentVoterScenario, MovedClusterResumesAlthoughOneCopyMissedAChange) {
  start_with_learners(0);
  commit_changes_without_replica_2(1);
  for (ReplicaHost& replica : cluster_->get_replicas()) {
    replica.crash();
    replica.restore_disk(replica.get_disk().copy_image(), RestoreEvidence::kInodeNumbers);
  }
  cluster_->start_all();
  wait_for_new_log();
  EXPECT_EQ(call_command(0, {"LEDGER.BALANCE", "account"}).balance, 5);
}

TEST_P(AbsentVoterScenario, VoterWithAnEmptyLogEntersBesideARestartedOneWithoutACheckpoint) {
  options_.replica_count = 3;
  options_.replica.storage.checkpoint_interval_bytes = 1 << 20;
  start_cluster();
  operator_.emplace(*cluster_);
  commit_changes_without_replica_2(1);
  get_replica(1).wipe_disk();
  get_replica(0).crash();
  cluster_->start_all();
  wait_for_convergence();
  EXPECT_EQ(call_command(0, {"LEDGER.BALANCE", "account"}).balance, 2);
}

TEST_P(AbsentVoterScenario, RecoveryDoesNotEndWithASeal) {
  start_with_learners(0);
  get_replica(2).wipe_disk();
  get_network().add_rule({.types = kMessageTypes<SyncAck>});
  ASSERT_TRUE(operator_->propose_change(*plan_version_change(cluster_->get_membership(), {})));
  world_.run_for(5ms);
  get_replica(2).start();
  world_.run_for(300ms);
  ASSERT_EQ(get_generation_of(0), 0);
  EXPECT_EQ(get_replica(2).get_status().disk_state, DiskState::kIncomplete);
}

TEST_P(LineageScenario, VotersWithFullDisksEnterTheNextGeneration) {
  start_with_learners(0);
  for (const HostIndex host : {1, 2}) get_replica(host).limit_free_space(0);
  commit_version_change();
  EXPECT_EQ(call_command(0, {"LEDGER.BALANCE", "account"}).balance, 3);
}

}  // namespace
}  // namespace cidrel::simulation
