// A cluster takes a new log_id without an operator, after an upgrade or a copy of most disks.

#include <set>

#include "simulation/scenarios/scenario.h"

namespace cidrel::simulation {
namespace {

class RenewalScenario : public Scenario {
 protected:
  static void move_disk(ReplicaHost& replica) {
    replica.crash();
    replica.restore_disk(replica.get_disk().copy_image(), RestoreEvidence::kInodeNumbers);
  }

  // Leaves all replicas stopped, with a lineage like the one derived for release 0.1.0.
  void crash_with_derived_lineage() {
    for (ReplicaHost& replica : cluster_->get_replicas()) {
      const_cast<LogLineage&>(replica.get_node()->get_replica().get_lineage()).is_derived = true;
    }
    // Under load, each replica stores its metadata every 100 ms.
    world_.run_for(150ms);
    for (ReplicaHost& replica : cluster_->get_replicas()) replica.crash();
  }

  void wait_for_new_log_id() {
    wait_until("a leader whose log_id every proxy has", [&] {
      const ReplicaHost* leader = cluster_->find_leader();
      return leader && std::ranges::all_of(cluster_->get_proxies(), [&](const ProxyHost& proxy) {
               return proxy.get_status().log_id == format_log_id(leader->get_status().lineage.id);
             });
    });
    EXPECT_TRUE(log_ids_.insert(cluster_->find_leader()->get_status().lineage.id).second);
  }

  void wait_for_complete_disks() {
    wait_until("complete disks", [&] {
      return std::ranges::all_of(cluster_->get_replicas(), [](ReplicaHost& replica) {
        return replica.is_normal() && !replica.may_be_incomplete();
      });
    });
  }

  // Starts all replicas, and restarts random ones in the middle of the renewal.
  void start_with_crashes() {
    cluster_->start_all();
    for (uint64_t count = world_.get_random().draw_below(6); count > 0; --count) {
      world_.run_for(world_.get_random().draw_log_uniform(50us, 10ms));
      world_.get_random().draw_element(cluster_->get_replicas()).crash();
      cluster_->start_all();
    }
  }

  void take_snapshots() {
    start_cluster();
    wait_for_new_log_id();
    commit_credits(0, "alice", 3);
    wait_for_convergence();
    for (ReplicaHost& replica : cluster_->get_replicas()) {
      snapshots_[replica.get_index()] = replica.get_disk().copy_image();
    }
  }

  // Returns whether a disk of replica 0 stops, which has a write that all snapshots lack.
  bool is_write_kept_after_staggered_snapshots(int later_batch_count, RestoreEvidence evidence) {
    return is_disk_refused(restore_staggered_snapshots(later_batch_count), evidence);
  }

  // Returns a disk of replica 0 that has a write that all snapshots lack. With `commit_delay`, its
  // stored commit point covers that write.
  DiskImage restore_staggered_snapshots(int later_batch_count, Duration commit_delay = {}) {
    take_snapshots();
    // Replicas 3 and 4 miss a credit, and append later batches from its index on.
    const RuleId isolation = get_network().isolate_hosts(get_replica_mask(3, 4));
    commit_credits(0, "alice", 1);
    if (commit_delay > 0ns) world_.run_for(commit_delay);
    DiskImage original_image = get_replica(0).get_disk().copy_image();
    get_network().remove_rule(isolation);
    get_network().isolate_hosts(get_replica_mask(0, 1, 2));
    cluster_->get_proxy(0).crash();
    for (int index = 0; index < later_batch_count; ++index) {
      send_command(1, {"LEDGER.CREDIT", fmt::format("later-{}", index), "bob", "1"});
      world_.run_for(10ms);
    }
    for (const ReplicaIndex index : {3, 4}) {
      snapshots_[index] = get_replica(index).get_disk().copy_image();
    }
    get_network().remove_all_rules();
    resume_from_snapshots();
    EXPECT_EQ(call_command(1, {"LEDGER.BALANCE", "alice"}).balance, 3);
    return original_image;
  }

  void move_all_disks() {
    for (ReplicaHost& replica : cluster_->get_replicas()) move_disk(replica);
    cluster_->start_all();
    wait_for_complete_disks();
    wait_for_new_log_id();
  }

  // Makes every replica drop the log through `index` from memory.
  void trim_logs_through(LogIndex index) {
    commit_credits(1, "carol", 600);
    wait_until("trimmed logs", [&] {
      return std::ranges::all_of(cluster_->get_replicas(), [&](ReplicaHost& replica) {
        return replica.get_node()->get_replica().get_log().get_base_index() > index;
      });
    });
  }

  // Restores all disks from snapshots that end with three entries of which no replica has stored
  // the commit. Returns a disk of replica 0 that has only the first of those.
  DiskImage restore_snapshots_with_uncommitted_entries() {
    options_.replica.protocol.leader_timeout = 30s;
    take_snapshots();
    world_.run_for(300ms);
    get_network().add_rule({.types = kMessageTypes<SyncAck>});
    DiskImage shorter_image;
    for (int index = 0; index < 3; ++index) {
      send_command(index, {"LEDGER.CREDIT", fmt::format("later-{}", index), "bob", "1"});
      world_.run_for(20ms);
      if (index == 0) shorter_image = get_replica(0).get_disk().copy_image();
    }
    for (ReplicaHost& replica : cluster_->get_replicas()) {
      snapshots_[replica.get_index()] = replica.get_disk().copy_image();
    }
    get_network().remove_all_rules();
    resume_from_snapshots();
    return shorter_image;
  }

  // Returns whether replica 0 stops with `image` as its disk. Otherwise it has recovered.
  bool is_disk_refused(const DiskImage& image, RestoreEvidence evidence) {
    ReplicaHost& original = get_replica(0);
    original.restore_disk(image, evidence);
    original.start();
    const auto is_diverged = [&] { return original.get_status().state == ReplicaState::kDiverged; };
    wait_until("replica 0 to stop or to recover", [&] {
      return is_diverged() ||
             original.get_status().lineage.id == get_replica(1).get_status().lineage.id;
    });
    if (!is_diverged()) wait_for_convergence();
    if (!is_diverged()) return false;
    EXPECT_THAT(original.get_status().reason, testing::HasSubstr("from older copies"));
    original.wipe_disk();
    return true;
  }

  // Restores all disks from snapshots that lack 5 credits. Returns the last disk of replica 0.
  DiskImage restore_snapshots() {
    take_snapshots();
    commit_credits(0, "alice", 5);
    world_.run_for(300ms);
    DiskImage abandoned_image = get_replica(0).get_disk().copy_image();
    resume_from_snapshots();
    return abandoned_image;
  }

  void resume_from_snapshots() {
    verifies_history_ = false;
    for (ReplicaHost& replica : cluster_->get_replicas()) {
      replica.restore_disk(snapshots_[replica.get_index()], RestoreEvidence::kInodeNumbers);
    }
    cluster_->abandon_served_logs();
    cluster_->start_all();
    wait_for_new_log_id();
    wait_for_convergence();
  }

  std::set<LogId> log_ids_;
  PerReplica<DiskImage> snapshots_;
};
INSTANTIATE_TEST_SUITE_P(, RenewalScenario, testing::Values(1, 2, 3, 34, 40, 66),
                         testing::PrintToStringParamName());

TEST_P(RenewalScenario, MovesAfterCrashesUnderLoadLoseNothing) {
  options_.replica_count = GetParam() % 2 == 0 ? 3 : 5;
  options_.has_archive = true;
  start_cluster();
  wait_for_new_log_id();
  start_load();
  for (int round = 0; round < 6; ++round) {
    // Up to f replicas keep running, possibly with the leader.
    const uint32_t count = options_.replica_count;
    const uint64_t moved_count = count - world_.get_random().draw_below(count / 2 + 1);
    const uint64_t first_index = world_.get_random().draw_below(count);
    for (uint64_t offset = 0; offset < moved_count; ++offset) {
      move_disk(get_replica((first_index + offset) % count));
    }
    start_with_crashes();
    wait_for_complete_disks();
    wait_for_new_log_id();
    ASSERT_TRUE(workload_->require_progress(100, 5s));
  }
  EXPECT_GT(cluster_->count_fast_commits(), 0u);
}

TEST_P(RenewalScenario, UpgradeNeedsOnlyAMajority) {
  start_cluster();
  wait_for_new_log_id();
  start_load_without_log_reads(3);
  crash_with_derived_lineage();
  const auto late_index = static_cast<ReplicaIndex>((GetParam() - 1) % 5);
  get_replica((late_index + 1) % 5).wipe_disk();
  for (const ReplicaIndex offset : {1, 2, 3, 4}) get_replica((late_index + offset) % 5).start();
  wait_for_new_log_id();
  ASSERT_TRUE(workload_->require_progress(100, 5s));
  get_replica(late_index).start();
  wait_for_complete_disks();
  EXPECT_EQ(count_probe_hits("protocol.recovered"), 1u);
}

// Alone, the replica cannot know whether an accepted loss has replaced its entries.
TEST_P(RenewalScenario, UnconfirmedUpgradeUploadsNothing) {
  options_.has_archive = true;
  start_cluster();
  wait_for_new_log_id();
  start_load_without_log_reads(3);
  crash_with_derived_lineage();
  get_replica(0).start();
  world_.run_for(2s);
  EXPECT_EQ(get_replica(0).collect_metrics().at("history_uploaded_bytes_total"), 0);
  cluster_->start_all();
  wait_for_new_log_id();
  ASSERT_TRUE(workload_->require_progress(100, 5s));
}

TEST_P(RenewalScenario, CrashesDuringAnUpgradeLoseNothing) {
  options_.replica_count = GetParam() % 4 == 1 ? 3 : 5;
  start_cluster();
  wait_for_new_log_id();
  start_load_without_log_reads(3);
  crash_with_derived_lineage();
  start_with_crashes();
  wait_for_complete_disks();
  wait_for_new_log_id();
  ASSERT_TRUE(workload_->require_progress(100, 5s));
}

TEST_P(RenewalScenario, ReplicaRestartsJustAfterItHasLeftItsOwnPendingLogId) {
  start_cluster();
  wait_for_new_log_id();
  start_load_without_log_reads(3);
  crash_with_derived_lineage();
  workload_->stop();
  // No view change completes, so each ID stays pending.
  const RuleId rule = get_network().add_rule({.types = kMessageTypes<ViewChangeLog>});
  const auto get_pending_id = [&](ReplicaIndex index) {
    const LogLineage lineage = get_replica(index).get_status().lineage;
    return lineage.is_renewal_pending() ? lineage.id : LogId{};
  };
  // Two groups draw an ID each, and have time to store it.
  std::vector<LogId> pending_ids;
  for (const auto& group : {std::array{0, 1, 2}, std::array{2, 3, 4}}) {
    const DiskImage shared_disk = get_replica(2).get_disk().copy_image();
    for (const ReplicaIndex index : group) get_replica(index).start();
    world_.run_for(1s);
    pending_ids.push_back(get_pending_id(group[1]));
    for (const ReplicaIndex index : group) get_replica(index).crash();
    get_replica(2).restore_disk(shared_disk);
  }
  ASSERT_NE(pending_ids[0], pending_ids[1]);
  cluster_->start_all();
  wait_until("one pending ID", [&] { return get_pending_id(1) == get_pending_id(3); });
  world_.run_for(2ms);
  for (ReplicaHost& replica : cluster_->get_replicas()) replica.crash();
  get_network().remove_rule(rule);
  cluster_->start_all();
  wait_for_new_log_id();
  wait_for_complete_disks();
}

TEST_P(RenewalScenario, EachRestoreOfTheSameSnapshotsGetsAnotherLogId) {
  restore_snapshots();
  commit_credits(0, "alice", 2);
  resume_from_snapshots();
  EXPECT_EQ(call_command(1, {"LEDGER.BALANCE", "alice"}).balance, 3);
}

TEST_P(RenewalScenario, DiskWithWritesAfterTheSnapshotsStopsAndKeepsThem) {
  const DiskImage abandoned_image = restore_snapshots();
  commit_credits(0, "alice", 20);
  get_replica(0).restore_disk(abandoned_image);
  get_replica(0).start();
  wait_until("replica 0 to stop",
             [&] { return get_replica(0).get_status().state == ReplicaState::kDiverged; });
  EXPECT_GE(get_replica(0).get_status().commit_point, LogIndex{8});
  EXPECT_EQ(call_command(1, {"LEDGER.BALANCE", "alice"}).balance, 23);
  get_replica(0).wipe_disk();
}

TEST_P(RenewalScenario, DiskWhoseCommitPointTrailsItsAcknowledgedWritesStopsAndKeepsThem) {
  take_snapshots();
  commit_credits(0, "alice", 1);
  // The fast quorum need not include this replica.
  world_.run_for(2ms);
  const DiskImage abandoned_image = get_replica(1).get_disk().copy_image();
  resume_from_snapshots();
  get_replica(1).restore_disk(abandoned_image);
  get_replica(1).start();
  wait_until("replica 1 to stop",
             [&] { return get_replica(1).get_status().state == ReplicaState::kDiverged; });
  EXPECT_LT(get_replica(1).get_status().commit_point, get_replica(1).get_status().last_index);
  get_replica(1).wipe_disk();
}

TEST_P(RenewalScenario, DiskKeepsAWriteThatSnapshotsOfEqualLengthLack) {
  EXPECT_TRUE(is_write_kept_after_staggered_snapshots(1, RestoreEvidence::kInodeNumbers));
}

TEST_P(RenewalScenario, OriginalKeepsAWriteThatLongerSnapshotsLack) {
  EXPECT_TRUE(is_write_kept_after_staggered_snapshots(2, RestoreEvidence::kNone));
}

TEST_P(RenewalScenario, CopyKeepsAWriteThatLongerSnapshotsLack) {
  EXPECT_TRUE(is_write_kept_after_staggered_snapshots(2, RestoreEvidence::kInodeNumbers));
}

TEST_P(RenewalScenario, OriginalAtThePathOfItsCopyKeepsAWriteThatLongerSnapshotsLack) {
  const DiskImage original_image = restore_staggered_snapshots(2);
  commit_credits(1, "bob", 20);
  const uint64_t rollback_count = count_probe_hits("replica.high_water_mark_ahead");
  EXPECT_TRUE(is_disk_refused(original_image, RestoreEvidence::kHighWaterMark));
  EXPECT_GT(count_probe_hits("replica.high_water_mark_ahead"), rollback_count);
}

TEST_P(RenewalScenario, OriginalKeepsAWriteThatLongerSnapshotsLackAfterASecondRenewal) {
  const DiskImage original_image = restore_staggered_snapshots(2);
  move_all_disks();
  EXPECT_TRUE(is_disk_refused(original_image, RestoreEvidence::kNone));
}

TEST_P(RenewalScenario, OriginalKeepsAWriteThatSnapshotsOfEqualLengthLackAfterASecondRenewal) {
  const DiskImage original_image = restore_staggered_snapshots(1);
  move_all_disks();
  EXPECT_TRUE(is_disk_refused(original_image, RestoreEvidence::kNone));
}

TEST_P(RenewalScenario, OriginalKeepsACommittedWriteAfterTheRenewedLogIsTrimmed) {
  const DiskImage original_image = restore_staggered_snapshots(2, 150ms);
  trim_logs_through({20});
  EXPECT_TRUE(is_disk_refused(original_image, RestoreEvidence::kNone));
}

// It is there from the start, but no view change reads the log of a disk that is rolled back.
TEST_P(RenewalScenario, IncompleteDiskKeepsAWriteThatTheSnapshotsLack) {
  take_snapshots();
  world_.run_for(300ms);
  for (ReplicaHost& replica : cluster_->get_replicas()) {
    snapshots_[replica.get_index()] = replica.get_disk().copy_image();
  }
  // Replica 0 learns neither the commit of the next write nor the later marks of its peers.
  get_network().add_rule({kAllReplicas, get_replica_mask(0)});
  commit_credits(0, "alice", 1);
  const DiskImage newer_image = get_replica(0).get_disk().copy_image();
  get_network().remove_all_rules();
  commit_credits(0, "alice", 5);
  verifies_history_ = false;
  get_replica(0).restore_disk(newer_image, RestoreEvidence::kHighWaterMark);
  for (const ReplicaIndex index : {1, 2, 3, 4}) {
    get_replica(index).restore_disk(snapshots_[index], RestoreEvidence::kInodeNumbers);
  }
  cluster_->abandon_served_logs();
  cluster_->start_all();
  wait_for_new_log_id();
  wait_until("replica 0 to stop",
             [&] { return get_replica(0).get_status().state == ReplicaState::kDiverged; });
  get_replica(0).wipe_disk();
}

TEST_P(RenewalScenario, DamagedLaterSnapshotLeavesTheOtherSnapshotsComplete) {
  take_snapshots();
  commit_credits(0, "alice", 300);
  world_.run_for(300ms);
  for (const char* path : {"/data/checkpoint/manifest", "/data/manifest-copy"})
    get_replica(4).delete_file(path);
  snapshots_[4] = get_replica(4).get_disk().copy_image();
  verifies_history_ = false;
  for (ReplicaHost& replica : cluster_->get_replicas())
    replica.restore_disk(snapshots_[replica.get_index()], RestoreEvidence::kInodeNumbers);
  cluster_->abandon_served_logs();
  cluster_->set_forked_replicas(get_replica_mask(4));
  cluster_->start_all();
  wait_for_new_log_id();
  EXPECT_EQ(call_command(0, {"LEDGER.BALANCE", "alice"}).balance, 3);
  get_replica(4).wipe_disk();
  cluster_->set_forked_replicas(0);
}

TEST_P(RenewalScenario, SnapshotFromBeforeARebootResumesWithLaterOnes) {
  options_.replica_count = 3;
  take_snapshots();
  get_replica(0).lose_power();
  get_replica(0).start();
  wait_for_convergence();
  world_.run_for(300ms);
  for (const ReplicaIndex index : {1, 2})
    snapshots_[index] = get_replica(index).get_disk().copy_image();
  resume_from_snapshots();
  EXPECT_EQ(call_command(0, {"LEDGER.BALANCE", "alice"}).balance, 3);
}

TEST_P(RenewalScenario, OlderSnapshotRecoversAfterTheRenewedLogIsTrimmed) {
  take_snapshots();
  const DiskImage older_image = snapshots_[0];
  commit_credits(0, "alice", 5);
  world_.run_for(300ms);
  move_all_disks();
  trim_logs_through({20});
  EXPECT_FALSE(is_disk_refused(older_image, RestoreEvidence::kInodeNumbers));
}

TEST_P(RenewalScenario, ShorterDiskWithUncommittedEntriesRecoversIfAPeerHasItsHash) {
  const DiskImage shorter_image = restore_snapshots_with_uncommitted_entries();
  EXPECT_FALSE(is_disk_refused(shorter_image, RestoreEvidence::kNone));
}

TEST_P(RenewalScenario, ShorterDiskWithUncommittedEntriesStopsIfNoPeerHasItsHash) {
  const DiskImage shorter_image = restore_snapshots_with_uncommitted_entries();
  trim_logs_through({20});
  EXPECT_TRUE(is_disk_refused(shorter_image, RestoreEvidence::kInodeNumbers));
}

TEST_P(RenewalScenario, SnapshotThatTheRenewalHasReadRecoversAfterTheLogIsTrimmed) {
  const DiskImage shorter_image = restore_snapshots_with_uncommitted_entries();
  snapshots_[0] = shorter_image;
  resume_from_snapshots();
  trim_logs_through({20});
  EXPECT_FALSE(is_disk_refused(shorter_image, RestoreEvidence::kInodeNumbers));
}

// Its copy has voted since, and the peers' marks of that copy need not be ahead.
TEST_P(RenewalScenario, OriginalOfAResumedCopyRecovers) {
  take_snapshots();
  get_replica(1).crash();
  get_replica(1).start();
  for (int count = 0; count < 30; ++count) {
    world_.run_for(10ms);
    get_replica(1).crash();
    get_replica(1).start();
  }
  const DiskImage original_image = get_replica(1).get_disk().copy_image();
  resume_from_snapshots();
  commit_credits(0, "alice", 1);
  get_replica(1).restore_disk(original_image);
  get_replica(1).start();
  wait_for_convergence();
  EXPECT_GT(get_replica(1).get_status().incarnation, 0u);
}

TEST_P(RenewalScenario, MarksOfAReturningOriginalDoNotMakeTheCopiesOld) {
  take_snapshots();
  for (int count = 0; count < 40; ++count) {
    for (const ReplicaIndex index : {2, 3, 4}) {
      get_replica(index).crash();
      get_replica(index).start();
      world_.run_for(50ms);
    }
  }
  const DiskImage original_image = get_replica(1).get_disk().copy_image();
  resume_from_snapshots();
  get_replica(1).restore_disk(original_image);
  get_replica(1).start();
  wait_for_convergence();
  world_.run_for(300ms);
  for (ReplicaHost& replica : cluster_->get_replicas()) replica.crash();
  cluster_->start_all();
  wait_for_convergence();
  EXPECT_EQ(get_replica(2).get_status().incarnation, 0u);
}

TEST_P(RenewalScenario, DiskFromBeforeTwoRenewalsRecoversUnlessItHasLaterWrites) {
  const DiskImage abandoned_image = restore_snapshots();
  commit_credits(0, "alice", 20);
  for (ReplicaHost& replica : cluster_->get_replicas()) move_disk(replica);
  cluster_->start_all();
  wait_for_complete_disks();
  get_replica(0).restore_disk(snapshots_[0], RestoreEvidence::kInodeNumbers);
  get_replica(0).start();
  wait_for_convergence();
  get_replica(0).restore_disk(abandoned_image);
  get_replica(0).start();
  wait_until("replica 0 to stop",
             [&] { return get_replica(0).get_status().state == ReplicaState::kDiverged; });
  get_replica(0).wipe_disk();
}

TEST_P(RenewalScenario, AncestorWithALaterKeyAtTheSameIndexIsNotContinued) {
  const LogPoint end{.index = {5}, .key = {.view = {1}}, .hash = {1}};
  LogLineage lineage = renew_lineage({.id = {1}}, GetParam());
  lineage.renewal_point = {.view = {3}, .index = end.index, .is_confirmed = true, .hash = end.hash};
  lineage = renew_lineage(lineage, GetParam());
  const RenewalPoint* point = lineage.find_renewal_point({1});
  ASSERT_NE(point, nullptr);
  EXPECT_TRUE(point->covers_log(end));
  EXPECT_FALSE(point->covers_log({.index = end.index, .key = {.view = {2}}, .hash = {2}}));
  EXPECT_FALSE(point->covers_log({.index = end.index, .key = end.key, .hash = {2}}));
}

TEST_P(RenewalScenario, StaggeredSnapshotsResumeFromTheNewest) {
  take_snapshots();
  for (ReplicaHost& replica : cluster_->get_replicas()) {
    commit_credits(0, "alice", 10);
    world_.run_for(300ms);
    snapshots_[replica.get_index()] = replica.get_disk().copy_image();
  }
  resume_from_snapshots();
  for (ReplicaHost& replica : cluster_->get_replicas()) replica.crash();
  cluster_->start_all();
  EXPECT_EQ(call_command(1, {"LEDGER.BALANCE", "alice"}).balance, 53);
}

TEST_P(RenewalScenario, UpgradeDoesNotWaitForAReplicaWithoutAMajority) {
  start_cluster();
  wait_for_new_log_id();
  start_load_without_log_reads(3);
  crash_with_derived_lineage();
  // Replica 0 is heard by all, but hears too few to confirm its disk.
  get_network().add_rule({get_replica_mask(3, 4), get_replica_mask(0)});
  get_network().add_rule({get_replica_mask(0), get_replica_mask(3, 4)});
  get_network().isolate_hosts(get_replica_mask(1));
  cluster_->start_all();
  wait_until("a leader", [&] { return cluster_->find_leader() != nullptr; });
}

// Replicas 0 and 1 propose one log_id, and replicas 1 and 2 another. Neither leader is heard.
TEST_WITH_BOTH_DISK_POLICIES(RenewalScenario, MajorityFinishesARenewalAfterCompetingLeaders,
                             testing::Values(1, 2, 3, 34, 40, 66)) {
  options_.replica_count = 3;
  start_cluster();
  wait_for_new_log_id();
  start_load_without_log_reads(3);
  crash_with_derived_lineage();
  const DiskImage derived_image = get_replica(1).get_disk().copy_image();
  get_network().add_rule({.predicate = [](const Message& message) {
    const auto* heartbeat = std::get_if<Heartbeat>(&message);
    return heartbeat != nullptr && heartbeat->lineage.renewal_point;
  }});
  for (const ReplicaIndex index : {0, 2}) {
    // Only the outer replica collects logs.
    const RuleId rule =
        get_network().add_rule({kAllReplicas, get_mask(1), kMessageTypes<ViewChangeLog>});
    get_replica(1).restore_disk(derived_image);
    for (const ReplicaIndex started : {index, ReplicaIndex{1}}) get_replica(started).start();
    expect_wait_and_confirm_disks();
    wait_until("a leader", [&] { return get_replica(index).get_status().is_leader; });
    world_.run_for(2ms);
    get_replica(index).crash();
    get_network().remove_rule(rule);
  }
  get_replica(1).wipe_disk();
  get_network().remove_all_rules();
  cluster_->abandon_served_logs();
  for (const ReplicaIndex index : {0, 2}) get_replica(index).start();
  wait_for_new_log_id();
  ASSERT_TRUE(workload_->require_progress(100, 5s));
}

TEST_P(RenewalScenario, ArchiveContinuesAfterMoreIdleMovesThanALineageLists) {
  options_.has_archive = true;
  options_.replica.history.retention_bytes = 1;
  start_cluster();
  commit_credits(0, "alice", 400);
  for (size_t round = 0; round < kMaxReplacedLogs + 2; ++round) {
    world_.run_for(300ms);
    for (ReplicaHost& replica : cluster_->get_replicas()) move_disk(replica);
    cluster_->start_all();
    wait_for_new_log_id();
    wait_for_complete_disks();
  }
  wait_for_convergence();
  ASSERT_GT(get_replica(0).collect_metrics().at("history_first_position"), 1);
  commit_credits(0, "alice", 200);
}

}  // namespace
}  // namespace cidrel::simulation
