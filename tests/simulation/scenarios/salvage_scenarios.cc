// Damaged files on more replicas than the cluster tolerates, or on its last disk.

#include "history/jobs/history_repair.h"
#include "node/fault_injector.h"
#include "simulation/scenarios/scenario.h"

namespace cidrel::simulation {
namespace {

class RepairScenario : public Scenario {
 protected:
  void commit_and_stop(int credit_count) {
    start_cluster();
    commit_credits(0, "account", credit_count);
    wait_for_convergence();
    world_.run_for(100ms);
    for (ReplicaHost& replica : cluster_->get_replicas()) replica.stop_cleanly();
  }

  // The state files and the deduplication runs of a stopped replica's checkpoint.
  std::vector<std::string> list_checkpoint_files(ReplicaIndex index) {
    SimulatedFileSystem& disk = get_replica(index).get_disk();
    disk.restart();
    std::vector<std::string> paths;
    for (const CheckpointFile& file : read_manifest(disk, "/data/checkpoint")->list_files()) {
      paths.push_back("/data/checkpoint/" + file.name);
    }
    return paths;
  }

  void flip_random_bit(ReplicaIndex index, const std::string& path) {
    const uint64_t bit_count = 8 * get_replica(index).get_disk().get_content(path).size();
    get_replica(index).flip_bit(path, world_.get_random().draw_below(bit_count));
  }

  // A sector header may split the request ID, so this takes the first whole one from `number` on.
  int damage_logged_credit(ReplicaIndex index, int number) {
    const SimulatedFileSystem& disk = get_replica(index).get_disk();
    for (const int candidate : {number, number + 1, number + 2}) {
      for (const std::string& path : disk.list_files()) {
        const size_t offset = disk.get_content(path).find(fmt::format("credit-{}", candidate));
        if (!path.starts_with("/data/wal/") || offset == Bytes::npos) continue;
        get_replica(index).flip_bit(path, 8 * offset);
        return candidate;
      }
    }
    throw std::runtime_error("the write-ahead log lacks the credit");
  }

  void resume_from_last_disk(ReplicaIndex survivor) {
    for (ReplicaHost& replica : cluster_->get_replicas()) {
      if (replica.get_index() != survivor) replica.wipe_disk();
    }
    start_and_accept_loss();
  }

  void start_and_accept_loss() {
    // The second start must find everything that the first one did.
    for (int start_count = 0; start_count < 2; ++start_count) {
      for (ReplicaHost& replica : cluster_->get_replicas()) replica.crash();
      cluster_->start_all();
      world_.run_for(1s);
    }
    ASSERT_EQ(cluster_->find_leader(), nullptr);
    ASSERT_TRUE(cluster_->accept_loss());
    wait_for_convergence();
  }

  // All replicas are down afterwards. Replica 1 has the entry in its write-ahead log only.
  void damage_only_executed_copy(int credit_count_of_replica_2 = 0) {
    options_.replica_count = 3;
    options_.replica.wal.catch_up_bytes = 0;
    start_cluster();
    ReplicaHost& leader = get_replica(0);
    ReplicaHost& follower = get_replica(1);
    if (credit_count_of_replica_2 > 0) {
      commit_credits(0, "account", credit_count_of_replica_2);
      wait_for_convergence();
    }
    get_replica(2).crash();
    commit_credits(0, "account", 400 - credit_count_of_replica_2);

    // The entry fills a history segment and causes a checkpoint. It is not archived.
    if (options_.has_archive) cluster_->set_archive_mounted(get_replica_mask(0), false);
    const Bytes data(2 * options_.replica.storage.checkpoint_interval_bytes, 'x');
    wait_for_reply(send_command(0, {"LOG.APPEND", "last-copy", data}));
    const LogIndex entry_index = leader.get_status().last_index;
    wait_until("the commit", [&] { return leader.get_status().commit_point >= entry_index; });
    ASSERT_LT(follower.get_status().commit_point, entry_index);
    follower.crash();
    world_.run_for(200ms);
    std::vector<std::string> paths = leader.get_disk().list_files();
    std::erase_if(paths, [](const std::string& path) {
      return !path.starts_with("/data/history/00000000000000000401-");
    });
    ASSERT_EQ(paths.size(), 1u);
    leader.truncate_file(paths.front(), 0);
    if (options_.has_archive) cluster_->set_archive_mounted(get_replica_mask(0), true);
  }

  // Replica 1 receives no commit, but answers calls, so its peers become ready without the gap.
  void commit_credits_without_replica_1() {
    const RuleId rule = get_network().add_rule(
        {.destinations = get_replica_mask(1), .types = kAllMessageTypes & ~kMessageTypes<Probe>});
    cluster_->start_all();
    commit_credits(0, "account", 1000);
    get_replica(1).crash();
    get_network().remove_rule(rule);
  }

  void expect_complete_history_after_catch_up() {
    wait_until("the follower's catch-up", [&] {
      return get_replica(1).get_status().executed_index >= get_replica(0).get_status().last_index;
    });
    world_.run_for(1s);
    const bool has_entry = std::ranges::any_of(cluster_->get_replicas(), [](ReplicaHost& replica) {
      return replica.get_node()->get_history().get_missing_count() == 0;
    });
    EXPECT_TRUE(has_entry);
  }

  // Replica 1 is unreachable, and may have position 401.
  void expect_commits_without_a_reported_loss() {
    get_replica(0).start();
    get_replica(2).start();
    wait_until("a transfer", [&] { return count_probe_hits("storage.transfer_adopted") > 0; }, 60s);
    commit_credits(0, "account", 1000);
    world_.run_for(2 * kPeerCallTimeout);
    const auto gap = get_replica(0).get_node()->get_history().find_first_gap();
    ASSERT_TRUE(gap && gap->last == Position{401});
    for (const ReplicaIndex index : {0, 2}) {
      History& history = get_replica(index).get_node()->get_history();
      EXPECT_EQ(history.find_first_gap(), gap);
      EXPECT_EQ(history.get_missing_count(), gap->get_count());
      EXPECT_EQ(history.get_lost_count(), 0u);
      EXPECT_FALSE(history.is_lost({401}));
      EXPECT_EQ(history.get_oldest_position(), Position{1});
    }
  }

  void wait_for_complete_histories() {
    wait_for_convergence();
    wait_until("complete histories", [&] {
      return std::ranges::all_of(cluster_->get_replicas(), [](ReplicaHost& replica) {
        return replica.get_node()->get_history().get_missing_count() == 0;
      });
    });
  }

  // Every retry gets its original reply.
  void expect_credits(int count) {
    ASSERT_EQ(call_command(0, {"LEDGER.BALANCE", "account"}).balance, count);
    for (int number = 1; number <= count; ++number) {
      const std::string id = fmt::format("credit-{}", number);
      ASSERT_EQ(call_command(0, {"LEDGER.CREDIT", id, "account", "1"}).position, number);
    }
  }
};
INSTANTIATE_TEST_SUITE_P(, RepairScenario, testing::Values(1, 2, 3),
                         testing::PrintToStringParamName());

TEST_P(RepairScenario, S24DifferentCheckpointFileIsDamagedOnEveryReplica) {
  commit_and_stop(400);
  for (ReplicaIndex index = 0; index < 4; ++index) {
    const std::vector<std::string> paths = list_checkpoint_files(index);
    flip_random_bit(index, paths[index % paths.size()]);
  }
  flip_random_bit(4, "/data/checkpoint/manifest");
  cluster_->start_all();
  expect_credits(400);
}

// A repair from the peers starts before the rebuild, and its calls time out after it.
TEST_P(RepairScenario, RebuiltRunStaysIntactAfterAnEarlierRepairFails) {
  options_.replica_count = 3;
  commit_and_stop(400);
  ReplicaHost& subject = get_replica(2);
  const std::string run_path = list_checkpoint_files(2).back();
  ASSERT_THAT(run_path, testing::HasSubstr("/dedup-"));
  subject.flip_bit(run_path, 8 * 33);
  get_network().isolate_hosts(subject.get_host_mask());
  cluster_->start_all();
  wait_until("a rebuild", [&] { return count_probe_hits("storage.run_salvaged") > 0; });
  world_.run_for(kPeerCallTimeout + 2s);
  for (int sample_index = 0; sample_index < 10; ++sample_index) {
    ASSERT_EQ(subject.collect_metrics().at("scrub_damaged_files"), 0);
    world_.run_for(100ms);
  }
}

// See journal/bugs/seed_40297.md.
TEST_P(RepairScenario, TransferKeepsTheLastCopyOfAnEntry) {
  ASSERT_NO_FATAL_FAILURE(damage_only_executed_copy());
  ReplicaHost& follower = get_replica(1);
  const LogIndex entry_index = get_replica(0).get_status().last_index;

  // The follower answers calls, but learns of no commit until its peers have many checkpoints.
  const RuleId rule = get_network().add_rule({.destinations = follower.get_host_mask(),
                                              .types = kAllMessageTypes & ~kMessageTypes<Probe>});
  cluster_->start_all();
  commit_credits(0, "account", 1000);
  ASSERT_GE(follower.get_status().last_index, entry_index);
  get_network().remove_rule(rule);
  expect_complete_history_after_catch_up();
}

// Replica 0 loses its record of the follower's indexes, and trims its log.
TEST_P(RepairScenario, LastCopyOfAnEntrySurvivesARestartAndATrimmedLog) {
  options_.replica.wal.max_bytes = 1 << 20;
  ASSERT_NO_FATAL_FAILURE(damage_only_executed_copy());
  commit_credits_without_replica_1();
  get_replica(0).crash();
  get_replica(0).start();
  commit_credits(0, "account", 2000);
  get_replica(1).start();
  expect_complete_history_after_catch_up();
  EXPECT_GT(get_replica(1).collect_metrics().at("transfers_total"), 0);
}

// Replica 0 answers the calls of the transfer, but without its heartbeats its log is not read.
TEST_P(RepairScenario, TransferSkipsNoEntryUntilEveryPeerHasRefusedTheLog) {
  ASSERT_NO_FATAL_FAILURE(damage_only_executed_copy());
  commit_credits_without_replica_1();
  for (int restart_count = 0; cluster_->find_leader() != &get_replica(2); ++restart_count) {
    ASSERT_LT(restart_count, 10);
    get_replica(0).crash();
    get_replica(0).start();
    commit_credits(0, "account", 1);
  }
  const RuleId rule = get_network().add_rule({.sources = get_replica_mask(0),
                                              .destinations = get_replica_mask(1),
                                              .types = kMessageTypes<Heartbeat>});
  const uint64_t request_count = count_probe_hits("protocol.state_transfer_requested");
  get_replica(1).start();
  world_.run_for(3s);
  ASSERT_GT(count_probe_hits("protocol.state_transfer_requested"), request_count);
  get_network().remove_rule(rule);
  expect_complete_history_after_catch_up();
}

// Replica 1 answers calls, but none of its heartbeats arrive.
TEST_P(RepairScenario, TransferAcrossAGapNeedsNoHeartbeatsOfAMinority) {
  ASSERT_NO_FATAL_FAILURE(damage_only_executed_copy());
  const RuleId rule =
      get_network().add_rule({.sources = get_replica_mask(1), .types = kMessageTypes<Heartbeat>});
  commit_credits_without_replica_1();
  get_network().remove_rule(rule);
  get_replica(1).start();
  expect_complete_history_after_catch_up();
}

// Replica 1 receives datagrams and answers calls, but none of its datagrams arrive.
TEST_P(RepairScenario, MajorityCommitsAcrossAGapWhileTheLastCopySendsNoDatagram) {
  ASSERT_NO_FATAL_FAILURE(damage_only_executed_copy(399));
  const RuleId rule = get_network().drop_datagrams(get_replica_mask(1), kAllHosts);
  cluster_->start_all();
  commit_credits(0, "account", 10);
  get_network().remove_rule(rule);
  expect_complete_history_after_catch_up();
}

TEST_P(RepairScenario, MajorityCommitsAcrossAGapWhileTheLastCopyIsDown) {
  ASSERT_NO_FATAL_FAILURE(damage_only_executed_copy());
  expect_commits_without_a_reported_loss();
  get_replica(1).start();
  wait_for_complete_histories();
}

// Calls to replica 1 time out, instead of being refused.
TEST_P(RepairScenario, MajorityCommitsAcrossAGapWhileTheLastCopyIsPartitioned) {
  ASSERT_NO_FATAL_FAILURE(damage_only_executed_copy());
  const std::array rules{
      get_network().add_rule({.sources = get_replica_mask(1), .drops_calls = true}),
      get_network().add_rule({.destinations = get_replica_mask(1), .drops_calls = true})};
  get_replica(1).start();
  expect_commits_without_a_reported_loss();
  for (const RuleId rule : rules) get_network().remove_rule(rule);
  wait_for_complete_histories();
}

// Replica 1 has the only intact copy, above its commit point.
TEST_P(RepairScenario, TransferKeepsTheLastCopyOfAnEntryAfterADiskReplacement) {
  ASSERT_NO_FATAL_FAILURE(damage_only_executed_copy());
  commit_credits_without_replica_1();
  get_replica(0).crash();
  get_replica(0).wipe_disk();
  cluster_->start_all();
  commit_credits(0, "account", 1);
  expect_complete_history_after_catch_up();
}

TEST_P(RepairScenario, TransferKeepsTheLastCopyOfAnEntryAfterAFullDisk) {
  ASSERT_NO_FATAL_FAILURE(damage_only_executed_copy());
  commit_credits_without_replica_1();
  get_replica(0).limit_free_space(0);
  world_.run_for(1s);
  get_replica(0).limit_free_space(std::nullopt);
  get_replica(1).start();
  expect_complete_history_after_catch_up();
}

// Only the archive has the positions after 401, and their deduplication records have expired.
TEST_P(RepairScenario, ArchiveProvesTheLastCopyOfAnEntry) {
  options_.has_archive = true;
  options_.replica.history.retention_bytes = 2 * options_.replica.history.segment_bytes;
  options_.replica.storage.dedup_retention = {.window_commands = 1000,
                                              .max_batch_age_commands = 1000};
  ASSERT_NO_FATAL_FAILURE(damage_only_executed_copy());
  // Release 0.3.0 gave up an entry that a peer had only logged. These handlers cause the same trim.
  RpcRegistry& server = cluster_->get_rpc_servers().get_server(1);
  server.register_method(kHistoryReadMethod, [](ByteView) -> Result<Bytes> {
    return make_system_error(ENOENT, "the position is missing");
  });
  server.register_method(kHistoryAbsenceMethod,
                         [](ByteView) -> Result<Bytes> { return encode_values(kMaxPosition); });
  for (const ReplicaIndex index : {0, 2}) get_replica(index).start();
  commit_credits(0, "account", 5000);
  const auto has_entry = [&](ReplicaIndex index, uint64_t position, bool is_archive_allowed) {
    const Result<HistoryPage> page =
        get_replica(index).get_node()->get_history().read({.from = {position},
                                                           .max_count = 1,
                                                           .is_archive_allowed = is_archive_allowed,
                                                           .can_wait = false});
    return page && page->entry_count == 1;
  };
  ASSERT_FALSE(has_entry(0, 402, false) || has_entry(2, 402, false));
  get_replica(1).start();
  commit_credits(0, "account", 5000);
  EXPECT_GT(count_probe_hits("history.uncommitted_entries_saved"), 0u);
  EXPECT_GT(count_probe_hits("history.uncommitted_entries_adopted"), 0u);
  wait_until("the upload of position 401", [&] { return has_entry(0, 401, true); });
}

// Each power loss comes one disk operation later than the previous one, counted from the start.
TEST_P(RepairScenario, TransferKeepsTheLastCopyOfAnEntryAcrossPowerLosses) {
  ASSERT_NO_FATAL_FAILURE(damage_only_executed_copy());
  commit_credits_without_replica_1();
  ReplicaHost& follower = get_replica(1);
  bool has_interrupted_save = false;
  for (uint64_t operation_count = 0; count_probe_hits("history.uncommitted_entries_adopted") == 0;
       ++operation_count) {
    ASSERT_LT(operation_count, 1000u);
    follower.start();
    follower.arm_crash(operation_count, /*is_power_loss=*/true);
    wait_until("a power loss or the adoption", [&, start_count = follower.get_start_count()] {
      // A transfer resumes after a restart, so the counts alone can miss this state.
      if (count_probe_hits("history.uncommitted_entries_saved") > 0 &&
          !std::exchange(has_interrupted_save, true)) {
        follower.arm_crash(0, /*is_power_loss=*/true);
      }
      return follower.get_start_count() > start_count ||
             count_probe_hits("history.uncommitted_entries_adopted") > 0;
    });
  }
  follower.repair_hardware();
  EXPECT_GT(count_probe_hits("history.uncommitted_entries_saved"), 1u);
  expect_complete_history_after_catch_up();
}

TEST_P(RepairScenario, EveryCheckpointFileIsMissingOnEveryReplica) {
  commit_and_stop(400);
  for (ReplicaHost& replica : cluster_->get_replicas()) {
    for (const std::string& path : replica.get_disk().list_files()) {
      if (path.starts_with("/data/checkpoint/")) replica.delete_file(path);
    }
  }
  cluster_->start_all();
  expect_credits(400);
}

TEST_P(RepairScenario, CheckpointsWithADedupWindowAreRebuiltUnderLoad) {
  options_.replica.storage.dedup_retention = {.window_commands = 5000,
                                              .max_batch_age_commands = 5000};
  start_cluster();
  start_load();
  workload_->require_progress(1000);
  for (ReplicaHost& replica : cluster_->get_replicas()) {
    replica.crash();
    replica.delete_file(list_checkpoint_files(replica.get_index()).front());
  }
  cluster_->start_all();
  workload_->require_progress(200);
  EXPECT_GT(count_probe_hits("storage.checkpoint_rebuilt"), 0u);
}

TEST_P(RepairScenario, UnexecutedEntriesAreNotDiscardedForACheckpointWithADamagedHistory) {
  options_.replica_count = 3;
  commit_and_stop(200);
  cluster_->start_all();
  wait_for_convergence();
  ReplicaHost& leader = *cluster_->find_leader();
  for (ReplicaHost& replica : cluster_->get_replicas()) {
    if (&replica != &leader) replica.delay_storage_queue(ReplicaHost::kRequests, 1h);
  }
  commit_credits(0, "account", 300);
  world_.run_for(100ms);
  for (ReplicaHost& replica : cluster_->get_replicas()) {
    replica.crash();
    replica.repair_hardware();
    if (&replica == &leader) continue;
    for (const std::string& path : list_checkpoint_files(replica.get_index()))
      replica.delete_file(path);
  }
  const std::vector<std::string> paths = leader.get_disk().list_files();
  // A segment's name begins with its last position.
  leader.flip_bit(*std::ranges::lower_bound(paths, fmt::format("/data/history/{:020}", 350)), 200);
  cluster_->start_all();
  expect_credits(500);
  EXPECT_GT(count_probe_hits("history.damage_found"), 0u);
}

// Replica 1 is elected between the transfer of a replacement checkpoint and its adoption. Replica 2
// cannot take over, because it needs that checkpoint and the history before it from replica 1.
TEST_P(RepairScenario, LeaderAdoptsTheReplacementOfItsDamagedCheckpoint) {
  options_.replica_count = 3;
  options_.replica.wal.catch_up_bytes = 0;
  options_.replica.protocol.log_memory_bytes = 16 << 10;
  options_.replica.protocol.disk_stall_timeout = 3s;
  start_cluster();
  get_replica(2).crash();
  commit_credits(0, "account", 600);
  ReplicaHost& subject = get_replica(1);
  subject.delay_storage_queue(ReplicaHost::kRequests, 1h);
  commit_credits(0, "account", 300);
  world_.run_for(100ms);
  subject.crash();
  subject.repair_hardware();
  for (const std::string& path : list_checkpoint_files(1)) subject.delete_file(path);
  subject.start();
  wait_until("a transfer", [&] { return subject.collect_metrics().at("transfers_total") > 0; });
  const RuleId cut = get_network().add_rule({.sources = get_replica_mask(0), .drops_calls = true});
  get_replica(2).start();
  wait_until("replica 1 to lead", [&] { return cluster_->find_leader() == &subject; });
  ASSERT_EQ(count_probe_hits("protocol.checkpoint_adopted"), 0u);
  commit_credits(0, "account", 1);
  expect_credits(901);
  get_network().remove_rule(cut);
}

TEST_P(RepairScenario, S25LastDiskHasADamagedDedupRun) {
  commit_and_stop(400);
  flip_random_bit(1, list_checkpoint_files(1).back());
  resume_from_last_disk(1);
  expect_credits(400);
}

TEST_P(RepairScenario, LastDiskHasADamagedStateFileAndManifest) {
  commit_and_stop(400);
  flip_random_bit(1, list_checkpoint_files(1).front());
  flip_random_bit(1, "/data/checkpoint/manifest");
  resume_from_last_disk(1);
  expect_credits(400);
}

TEST_P(RepairScenario, LastDiskHasDamageThatOnlyTheScrubberFinds) {
  commit_and_stop(400);
  // The metadata block, which precedes the trailer, is not needed to load a state file.
  const std::string path = list_checkpoint_files(1).front();
  get_replica(1).flip_bit(path, 8 * (get_replica(1).get_disk().get_content(path).size() - 53));
  resume_from_last_disk(1);
  expect_credits(400);
}

TEST_P(RepairScenario, S25LastDiskHasADamagedLogRecord) {
  options_.replica.storage.checkpoint_interval_bytes = 1 << 20;
  commit_and_stop(100);
  const auto survivor = static_cast<ReplicaIndex>(GetParam() - 1);
  const int kept_count = damage_logged_credit(survivor, 91) - 1;
  cluster_->exclude_attempts(kept_count, 100);
  resume_from_last_disk(survivor);
  expect_credits(kept_count);
}

TEST_P(RepairScenario, DifferentLogRecordIsDamagedOnEveryReplica) {
  options_.replica.storage.checkpoint_interval_bytes = 1 << 20;
  commit_and_stop(100);
  for (int index = 0; index < 5; ++index) damage_logged_credit(index, 20 + 10 * index);
  start_and_accept_loss();
  expect_credits(100);
}

}  // namespace
}  // namespace cidrel::simulation
