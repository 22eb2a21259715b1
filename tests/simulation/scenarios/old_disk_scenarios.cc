// Old and moved disks that the reachable peers' records cannot expose.

#include <gtest/gtest-spi.h>

#include "simulation/scenarios/scenario.h"

namespace cidrel::simulation {
namespace {

constexpr int kRecordedViewCount = kMaxViewStarts;

class OldDiskScenario : public Scenario {
 protected:
  // Takes `images_`, commits X on replicas 0 to 2 only, and stops all replicas.
  void commit_after_copying_disks() {
    start_cluster();
    if (drops_replies_of_replica_2_) {
      reply_rule_ =
          get_network().add_rule({.sources = get_replica_mask(2), .types = kMessageTypes<Reply>});
    }
    first_image_ = get_replica(2).get_disk().copy_image();
    commit_credits(0, "bob", 3);
    wait_for_convergence();
    first_log_id_ = get_replica(0).get_status().lineage.id;
    for (const ReplicaIndex index : {3, 4}) get_replica(index).crash();
    world_.run_for(300ms);
    for (ReplicaHost& replica : cluster_->get_replicas()) {
      images_[replica.get_index()] = replica.get_disk().copy_image();
    }
    for (int count = extra_view_change_count_; count > 0; --count) move_leadership_to(count % 2);
    commit_view_ = get_replica(1).get_status().view;
    ASSERT_EQ(call_command(0, {"LEDGER.CREDIT", "x", "alice", "10"}).status, "ok");
    for (ReplicaHost& replica : cluster_->get_replicas()) replica.crash();
  }

  void roll_back_disk_that_no_proxy_hears() {
    drops_replies_of_replica_2_ = true;
    commit_after_copying_disks();
    get_network().remove_rule(reply_rule_);
    get_replica(2).restore_disk(images_[2]);
    cluster_->reset_invariants();
  }

  // Returns the rule that drops the messages of proxy 0.
  RuleId start_without_proxy_0() {
    roll_back_disk_that_no_proxy_hears();
    for (const uint32_t index : {1, 2}) cluster_->get_proxy(index).crash();
    cluster_->get_proxy(1).start();
    const RuleId rule = get_network().add_rule({.sources = get_proxy_mask(0)});
    for (const ReplicaIndex index : {2, 3, 4}) get_replica(index).start();
    return rule;
  }

  void resume_without_proxy_0(int credit_count) {
    verifies_history_ = false;
    const RuleId rule = start_without_proxy_0();
    wait_for_leader_after(View{});
    commit_credits(1, "bob", credit_count);
    get_network().remove_rule(rule);
  }

  // Rotates the leadership among replicas 2 to 4, with `credit_count` writes in each view.
  void commit_in_new_views(int view_count, int credit_count) {
    for (; view_count > 0; --view_count) {
      wait_until("a leader", [&] { return cluster_->find_leader() != nullptr; });
      move_leadership_to(2 + (cluster_->find_leader()->get_index() + 2) % 3);
      commit_credits(1, "bob", credit_count);
    }
  }

  // Afterwards, replicas 2 to 4 have no earlier entry in memory.
  void trim_logs_and_restart() {
    const uint64_t release_count = count_probe_hits("protocol.wal_released");
    for (int count = 0; count_probe_hits("protocol.wal_released") < release_count + 9; ++count) {
      ASSERT_LT(count, 10'000);
      commit_credits(1, "bob", 1);
    }
    for (const ReplicaIndex index : {2, 3, 4}) get_replica(index).crash();
    for (const ReplicaIndex index : {2, 3, 4}) get_replica(index).start();
    commit_credits(1, "bob", 1);
  }

  bool is_log_refused_by_proxy_0() {
    const Bytes reply = wait_for_reply(send_command(0, {"REQUEST.GET", "x"})).reply;
    return reply.starts_with("-TIMEOUT") && reply.find("old disks") != Bytes::npos;
  }

  // Replicas 3 and 4 miss X and the leader's syncs, but receive the later batches of proxy 1.
  // Returns the rule that isolates proxy 0.
  RuleId start_with_other_unsynced_entries() {
    start_cluster();
    commit_credits(0, "bob", 20);
    commit_credits(1, "bob", 20);
    wait_for_convergence();
    const DiskImage image = get_replica(2).get_disk().copy_image();
    get_network().add_rule({kAllReplicas | get_proxy_mask(0), get_replica_mask(3, 4)});
    EXPECT_EQ(call_command(0, {"LEDGER.CREDIT", "x", "alice", "10"}).status, "ok");
    get_network().isolate_hosts(get_proxy_mask(0));
    commit_credits(1, "bob", 5);
    for (ReplicaHost& replica : cluster_->get_replicas()) replica.crash();
    for (const uint32_t index : {1, 2}) cluster_->get_proxy(index).crash();
    world_.run_for(100ms);
    get_replica(2).restore_disk(image);
    cluster_->reset_invariants();
    get_network().remove_all_rules();
    const RuleId rule = get_network().isolate_hosts(get_proxy_mask(0));
    for (const ReplicaIndex index : {2, 3, 4}) get_replica(index).start();
    return rule;
  }

  RuleId resume_with_other_unsynced_entries() {
    verifies_history_ = false;
    const RuleId rule = start_with_other_unsynced_entries();
    wait_for_leader_after(View{});
    return rule;
  }

  bool are_trimmed_unsynced_entries_refused() {
    const RuleId rule = resume_with_other_unsynced_entries();
    cluster_->get_proxy(1).start();
    trim_logs_and_restart();
    get_network().remove_rule(rule);
    return is_log_refused_by_proxy_0();
  }

  // No proxy that knows of X reaches the replicas until `proxy_rule` is removed.
  void expect_wait_for_replica_0(RuleId proxy_rule) {
    world_.run_for(5s);
    ASSERT_EQ(cluster_->find_leader(), nullptr);
    for (const ReplicaIndex index : {2, 3, 4}) {
      EXPECT_TRUE(get_replica(index).get_status().awaits_disk_confirmation);
    }
    get_replica(0).start();
    cluster_->get_proxy(1).start();
    EXPECT_EQ(call_command(1, {"LEDGER.BALANCE", "alice"}).balance, 10);
    get_network().remove_rule(proxy_rule);
    EXPECT_EQ(call_command(0, {"LEDGER.BALANCE", "alice"}).balance, 10);
  }

  // Rolls back all disks, and commits other writes in the view of X. Returns the rule that isolates
  // proxy 0.
  RuleId resume_in_commit_view(bool is_next_leader_down) {
    verifies_history_ = false;
    extra_view_change_count_ = 3;
    commit_after_copying_disks();
    for (ReplicaHost& replica : cluster_->get_replicas())
      replica.restore_disk(images_[replica.get_index()]);
    cluster_->reset_invariants();
    for (const uint32_t index : {1, 2}) cluster_->get_proxy(index).crash();
    const RuleId rule = get_network().isolate_hosts(get_proxy_mask(0));
    cluster_->start_all();
    for (View view = wait_for_leader_after(View{}).get_status().view; view < commit_view_;) {
      view = view + 1;
      if (is_next_leader_down && view == commit_view_)
        get_replica((view.value + 1) % options_.replica_count).crash();
      move_leadership_to(view.value % options_.replica_count);
    }
    commit_credits(1, "bob", 10);
    EXPECT_EQ(cluster_->find_leader()->get_status().view, commit_view_);
    return rule;
  }

  void move_disk(ReplicaHost& replica) {
    replica.restore_disk(replica.get_disk().copy_image(), RestoreEvidence::kInodeNumbers);
  }

  void expect_refusal_without_replica_0(std::initializer_list<ReplicaIndex> started_indexes) {
    const Attempt& read = send_command(1, {"LEDGER.BALANCE", "alice"});
    // The doubt must outlast a reboot.
    for (int round = 0; round < 2; ++round) {
      for (const ReplicaIndex index : started_indexes) {
        if (round > 0) get_replica(index).lose_power();
        get_replica(index).start();
      }
      world_.run_for(1s);
      ASSERT_FALSE(read.is_finished);
      EXPECT_EQ(get_replica(2).get_status().state, ReplicaState::kRecovering);
      EXPECT_THAT(get_replica(2).get_status().reason, testing::HasSubstr("accept-loss"));
    }
    get_replica(0).start();
    expect_wait_and_confirm_disks();  // Of replicas 3 and 4.
    EXPECT_EQ(parse_reply(wait_for_reply(read)).balance, 10);
  }

  bool drops_replies_of_replica_2_ = false;
  RuleId reply_rule_ = 0;
  int extra_view_change_count_ = 0;  // Between `images_` and X.
  DiskImage first_image_;            // Of replica 2.
  PerReplica<DiskImage> images_;
  LogId first_log_id_;
  View commit_view_;  // Of X.
};
INSTANTIATE_TEST_SUITE_P(, OldDiskScenario, testing::Values(1, 2, 3),
                         testing::PrintToStringParamName());

// A majority resumes with a disk that was rolled back, and only a proxy can tell.
class TrustedOldDiskScenario : public OldDiskScenario {
 protected:
  void SetUp() override { options_.replica.protocol.trust_rebooted_disks = true; }
};
INSTANTIATE_TEST_SUITE_P(, TrustedOldDiskScenario, testing::Values(1, 2, 3),
                         testing::PrintToStringParamName());

TEST_WITH_BOTH_DISK_POLICIES(OldDiskScenario, S26_CopiedDirectory, testing::Values(1, 2, 3)) {
  commit_after_copying_disks();
  get_replica(2).restore_disk(images_[2], RestoreEvidence::kInodeNumbers);
  expect_refusal_without_replica_0({2, 3, 4});
}

TEST_WITH_BOTH_DISK_POLICIES(OldDiskScenario, S26_DeviceRolledBackInPlace,
                             testing::Values(1, 2, 3)) {
  commit_after_copying_disks();
  get_replica(2).restore_disk(images_[2], RestoreEvidence::kHighWaterMark);
  expect_refusal_without_replica_0({2, 3, 4});
}

TEST_WITH_BOTH_DISK_POLICIES(OldDiskScenario, SecondRollbackToANewerSnapshotIsDetected,
                             testing::Values(1, 2, 3)) {
  commit_after_copying_disks();
  get_replica(2).restore_disk(first_image_, RestoreEvidence::kHighWaterMark);
  get_replica(2).start();
  world_.run_for(100ms);
  get_replica(2).restore_disk(images_[2], RestoreEvidence::kHighWaterMark);
  expect_refusal_without_replica_0({2, 3, 4});
}

TEST_P(OldDiskScenario, SlowerPeerExposesARollbackAcrossAReboot) {
  commit_after_copying_disks();
  for (const ReplicaIndex index : {0, 1, 2}) get_replica(index).start();
  commit_credits(0, "bob", 1);
  world_.run_for(300ms);
  get_replica(1).crash();
  get_replica(2).restore_disk(images_[2]);
  get_network().add_rule(
      {.sources = get_replica_mask(0), .action = LinkRule::Action::kDelay, .delay = 20ms});
  get_network().partition_hosts(get_replica_mask(0), get_replica_mask(3, 4));
  // A proxy would expose the disk too.
  get_network().add_rule({.types = kMessageTypes<Probe>});
  for (const ReplicaIndex index : {2, 3, 4}) get_replica(index).start();
  world_.run_for(1s);
  EXPECT_EQ(get_replica(2).get_status().state, ReplicaState::kRecovering);
}

TEST_WITH_BOTH_DISK_POLICIES(OldDiskScenario, ProxyExposesARollbackAcrossAReboot,
                             testing::Values(1, 2, 3)) {
  commit_after_copying_disks();
  get_replica(2).restore_disk(images_[2]);
  world_.run_for(2s);
  expect_refusal_without_replica_0({2, 3, 4});
}

// The proxies still count on their leader, and so probe least often.
TEST_P(OldDiskScenario, ProxyExposesARollbackOfAllDisks) {
  verifies_history_ = false;
  commit_after_copying_disks();
  for (ReplicaHost& replica : cluster_->get_replicas())
    replica.restore_disk(images_[replica.get_index()]);
  world_.run_for(120ms);
  cluster_->start_all();
  world_.run_for(2s);
  ASSERT_EQ(cluster_->find_leader(), nullptr);
  ASSERT_TRUE(cluster_->accept_loss());
  wait_for_convergence();
  EXPECT_EQ(call_command(0, {"LEDGER.BALANCE", "bob"}).balance, 3);
}

TEST_WITH_BOTH_DISK_POLICIES(OldDiskScenario, ViewChangeWaitsForTheHolderOfAProxysCommit,
                             testing::Values(1, 2, 3)) {
  roll_back_disk_that_no_proxy_hears();
  const Attempt& read = send_command(0, {"LEDGER.BALANCE", "alice"});
  for (const ReplicaIndex index : {2, 3, 4}) get_replica(index).start();
  world_.run_for(2s);
  ASSERT_FALSE(read.is_finished);
  get_replica(0).start();
  EXPECT_EQ(parse_reply(wait_for_reply(read)).balance, 10);
}

TEST_WITH_BOTH_DISK_POLICIES(OldDiskScenario, AcceptedLossOverridesAProxysCommit,
                             testing::Values(1, 2, 3)) {
  verifies_history_ = false;
  roll_back_disk_that_no_proxy_hears();
  for (const ReplicaIndex index : {2, 3, 4}) get_replica(index).start();
  world_.run_for(2s);
  ASSERT_TRUE(cluster_->accept_loss());
  world_.run_for(1s);
  EXPECT_EQ(call_command(0, {"LEDGER.BALANCE", "bob"}).balance, 3);
}

TEST_WITH_BOTH_DISK_POLICIES(OldDiskScenario, ProxysCommitCountsInAViewThatTheDisksHaveForgotten,
                             testing::Values(1, 2, 3)) {
  extra_view_change_count_ = 3;
  roll_back_disk_that_no_proxy_hears();
  for (const ReplicaIndex index : {2, 3, 4}) get_replica(index).start();
  world_.run_for(2s);
  ASSERT_EQ(cluster_->find_leader(), nullptr);
  get_replica(0).start();
  EXPECT_EQ(call_command(0, {"LEDGER.BALANCE", "alice"}).balance, 10);
}

TEST_P(TrustedOldDiskScenario, ViewThatBeganWithoutAProxysCommitIsRefusedByThatProxy) {
  // The log grows beyond the index of X.
  resume_without_proxy_0(10);
  EXPECT_THAT(wait_for_reply(send_command(0, {"REQUEST.GET", "x"})).reply,
              testing::AllOf(testing::StartsWith("-TIMEOUT"), testing::HasSubstr("old disks")));
}

TEST_P(TrustedOldDiskScenario, RefusingProxyDoesNotDisturbALaterReboot) {
  resume_without_proxy_0(0);
  world_.run_for(1s);
  ReplicaHost& leader = *cluster_->find_leader();
  const View view = leader.get_status().view;
  leader.lose_power();
  leader.start();
  wait_for_leader_after(view);
  EXPECT_EQ(call_command(1, {"LEDGER.BALANCE", "bob"}).balance, 3);
}

TEST_P(TrustedOldDiskScenario, LateProxyRefusesAMajorityInALowerView) {
  extra_view_change_count_ = 3;
  resume_without_proxy_0(10);
  world_.run_for(kIdleProbeInterval + 10ms);
  for (const ReplicaIndex index : {4, 3, 2}) move_leadership_to(index);
  EXPECT_THAT(wait_for_reply(send_command(0, {"REQUEST.GET", "x"})).reply,
              testing::AllOf(testing::StartsWith("-TIMEOUT"), testing::HasSubstr("old disks")));
}

// The views catch up before the next probe of proxy 0.
TEST_P(TrustedOldDiskScenario, LateProxyInAHigherViewRefusesARollback) {
  extra_view_change_count_ = 3;
  resume_without_proxy_0(10);
  for (const ReplicaIndex index : {4, 3, 2}) move_leadership_to(index);
  EXPECT_TRUE(is_log_refused_by_proxy_0());
}

TEST_P(TrustedOldDiskScenario, LateProxyRefusesARollbackAfterCheckpointsAndRestarts) {
  resume_without_proxy_0(10);
  const RuleId rule = get_network().isolate_hosts(get_proxy_mask(0));
  commit_in_new_views(kRecordedViewCount / 2, 20);
  trim_logs_and_restart();
  get_network().remove_rule(rule);
  EXPECT_TRUE(is_log_refused_by_proxy_0());
}

TEST_P(TrustedOldDiskScenario, LateProxyRefusesATrimmedLogThatHasSkippedItsView) {
  extra_view_change_count_ = 3;
  resume_without_proxy_0(10);
  const RuleId rule = get_network().isolate_hosts(get_proxy_mask(0));
  commit_in_new_views(4, 1);
  trim_logs_and_restart();
  get_network().remove_rule(rule);
  EXPECT_TRUE(is_log_refused_by_proxy_0());
}

TEST_P(OldDiskScenario, LateProxyRefusesALogThatHasReusedItsView) {
  const RuleId rule = resume_in_commit_view(/*is_next_leader_down=*/false);
  commit_in_new_views(2, 1);
  for (const ReplicaIndex index : {0, 1}) get_replica(index).crash();
  trim_logs_and_restart();
  get_network().remove_rule(rule);
  EXPECT_TRUE(is_log_refused_by_proxy_0());
}

TEST_P(OldDiskScenario, LeaderThatMissedAReusedViewLearnsOfItFromItsVoters) {
  const RuleId rule = resume_in_commit_view(/*is_next_leader_down=*/true);
  const ReplicaIndex candidate = (commit_view_.value + 1) % options_.replica_count;
  // Only the candidate reaches a majority.
  const auto voters = kAllReplicas & ~get_replica_mask(candidate);
  const RuleId voter_rule = get_network().add_rule({voters, voters});
  ReplicaHost& leader = *cluster_->find_leader();
  leader.crash();
  get_replica(candidate).start();
  ASSERT_EQ(wait_for_leader_after(commit_view_).get_index(), candidate);
  get_network().remove_rule(voter_rule);
  leader.start();
  commit_credits(1, "bob", 10);
  for (const ReplicaIndex index : {0, 1}) get_replica(index).crash();
  trim_logs_and_restart();
  get_network().remove_rule(rule);
  EXPECT_TRUE(is_log_refused_by_proxy_0());
}

TEST_P(OldDiskScenario, LateProxyAcceptsAnIntactLogAfterAnyNumberOfViews) {
  start_cluster();
  int balance = 0;
  for (const int view_count : {1, 2, kRecordedViewCount, kRecordedViewCount + 1}) {
    for (const int credit_count : {0, 5}) {
      commit_credits(0, "alice", 1);
      const RuleId rule = get_network().isolate_hosts(get_proxy_mask(0));
      commit_in_new_views(view_count, credit_count);
      get_network().remove_rule(rule);
      world_.run_for(2 * kIdleProbeInterval);
      EXPECT_EQ(call_command(0, {"LEDGER.BALANCE", "alice"}).balance, ++balance);
    }
  }
}

TEST_P(OldDiskScenario, RollbackThatNoProxyExposesCausesAWait) {
  expect_wait_for_replica_0(start_without_proxy_0());
}

TEST_P(OldDiskScenario, RollbackBesideOtherUnsyncedEntriesCausesAWait) {
  expect_wait_for_replica_0(start_with_other_unsynced_entries());
}

TEST_P(TrustedOldDiskScenario, LateProxyRefusesARollbackBeforeTheViewHistory) {
  resume_without_proxy_0(10);
  const RuleId rule = get_network().isolate_hosts(get_proxy_mask(0));
  commit_in_new_views(kRecordedViewCount, 1);
  trim_logs_and_restart();
  get_network().remove_rule(rule);
  EXPECT_TRUE(is_log_refused_by_proxy_0());
}

TEST_P(TrustedOldDiskScenario, LateProxyRefusesOtherUnsyncedEntriesOfItsView) {
  const RuleId rule = resume_with_other_unsynced_entries();
  get_network().remove_rule(rule);
  EXPECT_TRUE(is_log_refused_by_proxy_0());
}

TEST_P(TrustedOldDiskScenario, LateProxyRefusesOtherUnsyncedEntriesOnTheLeadersDisk) {
  EXPECT_TRUE(are_trimmed_unsynced_entries_refused());
}

// See journal/bugs/proxy_in_higher_view_accepts_rollback.md.
TEST_P(TrustedOldDiskScenario, KnownIssueRecycledUnsyncedEntriesHideARollback) {
  options_.replica.history.retention_bytes = 1;
  options_.replica.wal.catch_up_bytes = 0;
  const bool is_refused = are_trimmed_unsynced_entries_refused();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_refused), "is_refused");
}

TEST_P(OldDiskScenario, LateProxyAcceptsAnIntactLogThatHasLeftMemory) {
  start_cluster();
  for (const ReplicaIndex index : {0, 1}) get_replica(index).crash();
  int balance = 0;
  for (const bool are_reads_stalled : {false, true}) {
    commit_credits(0, "alice", 1);
    const RuleId rule = get_network().isolate_hosts(get_proxy_mask(0));
    commit_credits(1, "bob", 1);
    trim_logs_and_restart();
    const MonotonicTime start_time = world_.get_time();
    if (are_reads_stalled)
      cluster_->find_leader()->get_disk().set_read_time_per_byte(1s, start_time + 3s);
    const uint64_t read_count = count_probe_hits("protocol.log_hash_read_from_disk");
    get_network().remove_rule(rule);
    EXPECT_EQ(call_command(0, {"LEDGER.BALANCE", "alice"}).balance, ++balance);
    EXPECT_LT(world_.get_time() - start_time, 2s);
    if (!are_reads_stalled) {
      EXPECT_GT(count_probe_hits("protocol.log_hash_read_from_disk"), read_count);
    }
  }
}

TEST_P(OldDiskScenario, ProxysCommitHoldsUpNoViewChangeWithoutAReboot) {
  start_cluster();
  Bytes buffer;
  const Probe probe{.header = {.incarnation = 1}, .known_commit = {.index = {1000}}};
  for (ReplicaIndex index = 1; index < options_.replica_count; ++index) {
    cluster_->get_proxy(0).inject_message(
        PeerId{index}, encode_message(probe, get_replica(0).get_status().lineage.id, buffer));
  }
  get_replica(0).crash();
  commit_credits(0, "bob", 1);
  EXPECT_EQ(cluster_->get_view_count(), 2u);
}

// See journal/bugs/proxy_key_stops_restarting_replicas.md.
TEST_P(OldDiskScenario, KnownIssueFalseMarksOfAProxyStopRestartingReplicas) {
  verifies_history_ = false;
  start_cluster();
  commit_credits(0, "bob", 3);
  wait_for_convergence();
  Probe probe{.header = {.incarnation = 1}};
  probe.recorded_marks.assign(options_.replica_count, DiskMark{1000, WalSequence{1}});
  Bytes buffer;
  const ByteView message = encode_message(probe, get_replica(0).get_status().lineage.id, buffer);
  for (ReplicaHost& replica : cluster_->get_replicas()) replica.crash();
  cluster_->start_all();
  for (int round = 0; round < 1000; ++round) {
    for (ReplicaIndex index = 0; index < options_.replica_count; ++index)
      cluster_->get_proxy(0).inject_message(PeerId{index}, message);
    world_.run_for(100us);
  }
  world_.run_for(2s);
  const bool has_leader = cluster_->find_leader() != nullptr;
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(has_leader), "has_leader");
  if (!has_leader) {
    ASSERT_TRUE(cluster_->accept_loss());
  }
}

// Replicas 3 and 4 know nothing of the accepted loss, and would confirm the original disk.
TEST_P(OldDiskScenario, OriginalDoesNotReviveAReplacedLogAtThePathOfItsReplacement) {
  start_cluster();
  commit_credits(0, "bob", 3);
  wait_for_convergence();
  for (ReplicaHost& replica : cluster_->get_replicas()) replica.crash();
  const DiskImage original_image = get_replica(2).get_disk().copy_image();
  get_replica(2).restore_disk({}, RestoreEvidence::kHighWaterMark);
  for (const ReplicaIndex index : {0, 1, 2}) get_replica(index).start();
  world_.run_for(1s);
  ASSERT_TRUE(cluster_->accept_loss());
  world_.run_for(1s);
  ASSERT_EQ(call_command(0, {"LEDGER.CREDIT", "x", "alice", "10"}).status, "ok");
  for (const ReplicaIndex index : {0, 1}) get_replica(index).crash();
  get_replica(2).restore_disk(original_image, RestoreEvidence::kHighWaterMark);
  for (const ReplicaIndex index : {2, 3, 4}) get_replica(index).start();
  world_.run_for(2s);
  EXPECT_EQ(cluster_->find_leader(), nullptr);
  cluster_->start_all();
  wait_for_convergence();
  EXPECT_EQ(call_command(1, {"LEDGER.BALANCE", "alice"}).balance, 10);
}

TEST_P(OldDiskScenario, StatusCountsNoEmptyDiskAsAConfirmation) {
  options_.replica_count = 3;
  start_cluster();
  commit_credits(0, "bob", 3);
  for (ReplicaHost& replica : cluster_->get_replicas()) replica.crash();
  get_replica(1).wipe_disk();
  for (const ReplicaIndex index : {0, 1}) get_replica(index).start();
  world_.run_for(1s);
  EXPECT_THAT(get_replica(0).get_status().reason,
              testing::HasSubstr("0 have answered with complete disks of this log, and 1 without"));
}

// A follower can pass the leader's syncs to a process that has been replaced.
TEST_P(OldDiskScenario, SupersededProcessAcknowledgesNoSync) {
  start_cluster();
  commit_credits(0, "bob", 3);
  Sync sync{.view = get_replica(0).get_status().view, .first_index = {1}};
  sync.incarnations.values[4] = 1;
  Bytes buffer;
  get_replica(0).inject_message(
      PeerId{4}, encode_message(sync, get_replica(0).get_status().lineage.id, buffer));
  wait_until("a recovery", [&] { return count_probe_hits("protocol.recovered") == 1; });
}

TEST_WITH_BOTH_DISK_POLICIES(OldDiskScenario, CopyOfOnlyTheWriteAheadLogIsDetected,
                             testing::Values(1, 2, 3)) {
  commit_after_copying_disks();
  std::erase_if(images_[2].inode_numbers,
                [](const auto& file) { return file.first.starts_with("/data/wal/"); });
  get_replica(2).restore_disk(images_[2]);
  expect_refusal_without_replica_0({2, 3, 4});
}

TEST_WITH_BOTH_DISK_POLICIES(OldDiskScenario, CopyWithoutItsOriginFileIsDetected,
                             testing::Values(1, 2, 3)) {
  commit_after_copying_disks();
  images_[2].files.erase("/data/identity.origin");
  get_replica(2).restore_disk(images_[2], RestoreEvidence::kInodeNumbers);
  expect_refusal_without_replica_0({2, 3, 4});
}

// The leader's old copy has the highest sync point, and lacks the second fast commit.
TEST_P(OldDiskScenario, OldCopyDoesNotOutvoteAFastCommit) {
  options_.replica_count = 3;
  options_.replica.protocol.leader_timeout = 30s;
  start_cluster();
  commit_credits(0, "bob", 20);
  wait_for_convergence();
  get_network().add_rule({get_replica_mask(0), kAllReplicas});
  commit_credits(0, "alice", 1);
  world_.run_for(15ms);
  const DiskImage old_image = get_replica(0).get_disk().copy_image();
  commit_credits(0, "alice", 1);
  get_replica(0).restore_disk(old_image, RestoreEvidence::kInodeNumbers);
  move_disk(get_replica(1));
  get_replica(2).crash();
  cluster_->heal();
  wait_for_convergence();
  EXPECT_EQ(call_command(1, {"LEDGER.BALANCE", "alice"}).balance, 2);
}

// Either write may have committed, if the copies of two other voters are old.
TEST_P(OldDiskScenario, ContradictoryCopiesNeedAnAcceptedLoss) {
  start_cluster();
  commit_credits(0, "bob", 20);
  commit_credits(1, "bob", 20);
  wait_for_convergence();
  get_network().add_rule({get_proxy_mask(0), get_replica_mask(0, 1, 2)});
  get_network().add_rule({get_proxy_mask(1), get_replica_mask(0, 3, 4)});
  send_command(0, {"LEDGER.CREDIT", "x", "alice", "1"});
  send_command(1, {"LEDGER.CREDIT", "y", "alice", "1"});
  world_.run_for(2ms);
  for (ReplicaHost& replica : cluster_->get_replicas()) move_disk(replica);
  cluster_->heal();
  world_.run_for(2s);
  ASSERT_EQ(cluster_->find_leader(), nullptr);
  EXPECT_THAT(get_replica(0).get_status().reason, testing::HasSubstr("copies_ambiguous"));
  ASSERT_TRUE(cluster_->accept_loss());
  wait_for_convergence();
  EXPECT_EQ(call_command(1, {"LEDGER.BALANCE", "bob"}).balance, 40);
}

TEST_WITH_BOTH_DISK_POLICIES(OldDiskScenario, TwoCopiesDoNotConfirmEachOther,
                             testing::Values(1, 2, 3)) {
  commit_after_copying_disks();
  for (const ReplicaIndex index : {1, 2}) {
    get_replica(index).restore_disk(images_[index], RestoreEvidence::kInodeNumbers);
  }
  expect_refusal_without_replica_0({1, 2, 3, 4});
}

// Only replicas 0 and 1 have X, and their logs would be the last to reach a candidate.
TEST_P(OldDiskScenario, MovedClusterResumesFromTheBestLogWithANewLogId) {
  commit_after_copying_disks();
  get_replica(2).restore_disk(images_[2]);
  for (ReplicaHost& replica : cluster_->get_replicas()) move_disk(replica);
  cluster_->start_all();
  for (const ReplicaIndex index : {0, 1}) {
    get_replica(index).get_disk().stall_until(world_.get_time() + 1s);
  }
  // A proxy closes its connections when the log_id changes.
  wait_for_convergence();
  EXPECT_EQ(call_command(1, {"LEDGER.BALANCE", "alice"}).balance, 10);
  EXPECT_EQ(count_probe_hits("protocol.copied_disk_resumed"), 5u);
  EXPECT_NE(get_replica(0).get_status().lineage.id, first_log_id_);
}

TEST_P(OldDiskScenario, CopyBesideTwoEmptyDisksNeedsAnAcceptedLoss) {
  verifies_history_ = false;
  commit_after_copying_disks();
  for (const ReplicaIndex index : {0, 1}) get_replica(index).wipe_disk();
  move_disk(get_replica(2));
  cluster_->start_all();
  world_.run_for(2s);
  ASSERT_EQ(cluster_->find_leader(), nullptr);
  ASSERT_TRUE(cluster_->accept_loss());
  wait_for_convergence();
  EXPECT_EQ(call_command(1, {"LEDGER.BALANCE", "alice"}).balance, 10);
}

}  // namespace
}  // namespace cidrel::simulation
