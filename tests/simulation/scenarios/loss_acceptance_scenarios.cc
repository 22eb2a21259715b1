// The operator's acceptance of a loss.

#include "history/segment/segment_catalog.h"
#include "simulation/scenarios/abandoned_writes.h"
#include "simulation/scenarios/scenario.h"

namespace cidrel::simulation {
namespace {

class LossScenario : public Scenario {
 protected:
  // Replicas 0, 1 and 2 commit `abandoned_count` credits by themselves. Then replica 0 stops, the
  // other two lose their disks, and the operator resumes from the logs of replicas 3 and 4.
  void abandon_credits(int abandoned_count) {
    start_cluster();
    commit_credits(0, "kept", 10);
    wait_for_convergence();
    EXPECT_FALSE(cluster_->accept_loss());

    const size_t first_index = cluster_->get_history().size();
    const RuleId partition = get_network().isolate_hosts(get_replica_mask(3, 4));
    commit_credits(0, "lost", abandoned_count);
    world_.run_for(20ms);
    ASSERT_EQ(get_replica(0).get_status().commit_position, Position{10} + abandoned_count);
    cluster_->exclude_attempts(first_index, cluster_->get_history().size());
    get_replica(0).crash();
    for (const ReplicaIndex index : {1, 2}) {
      get_replica(index).wipe_disk();
      get_replica(index).start();
    }
    get_network().remove_rule(partition);
    world_.run_for(1s);
    ASSERT_EQ(cluster_->find_leader(), nullptr);
    accept_loss();
  }

  // A proxy closes its connections when it learns of the new log.
  void accept_loss() {
    const std::string log_id = cluster_->get_proxy(0).get_status().log_id;
    ASSERT_TRUE(cluster_->accept_loss());
    wait_until("a new log_id on every proxy", [&] {
      return std::ranges::none_of(cluster_->get_proxies(), [&](const ProxyHost& proxy) {
        return proxy.get_status().log_id == log_id;
      });
    });
  }

  void expect_abandoned_replica_to_rejoin(int new_count) {
    commit_credits(1, "new", new_count);
    get_replica(0).start();
    wait_for_convergence();
    EXPECT_GT(count_probe_hits("protocol.abandoned_state_discarded"), 0u);
    move_leadership_to(0);
    EXPECT_EQ(call_command(0, {"LEDGER.BALANCE", "kept"}).balance, 10);
    EXPECT_EQ(call_command(0, {"LEDGER.BALANCE", "lost"}).balance, 0);
    EXPECT_EQ(call_command(0, {"LEDGER.BALANCE", "new"}).balance, new_count);
  }
};
INSTANTIATE_TEST_SUITE_P(, LossScenario, testing::Values(1, 2, 3),
                         testing::PrintToStringParamName());

TEST_P(LossScenario, ReplicaWithAShortAbandonedLogRejoins) {
  abandon_credits(3);
  expect_abandoned_replica_to_rejoin(5);
}

TEST_P(LossScenario, ReplicaWithAnAbandonedCheckpointPastTheNewLogRejoins) {
  abandon_credits(400);
  expect_abandoned_replica_to_rejoin(5);
}

TEST_P(LossScenario, ReplicaWithAnAbandonedCheckpointBeforeTheTrimmedLogRejoins) {
  abandon_credits(200);
  expect_abandoned_replica_to_rejoin(800);
}

TEST_P(LossScenario, PendingBatchIsNotResentIntoTheNewLog) {
  verifies_history_ = false;
  start_cluster();
  commit_credits(0, "kept", 10);
  wait_for_convergence();
  for (const ReplicaIndex index : {0, 1, 2}) get_replica(index).wipe_disk();
  const RuleId rule = get_network().add_rule({.types = kMessageTypes<Submit>});
  send_command(0, {"LEDGER.CREDIT", "pending", "kept", "100"});
  cluster_->start_all();
  world_.run_for(1s);
  ASSERT_GT(get_network().get_match_count(rule), 0u);
  accept_loss();
  get_network().remove_rule(rule);
  world_.run_for(1s);
  EXPECT_EQ(call_command(0, {"LEDGER.BALANCE", "kept"}).balance, 10);
}

// The processes on the replaced machines go on sending, and receive nothing.
TEST_P(LossScenario, HeartbeatsOfReplacedMachinesStopNoReplica) {
  start_cluster();
  commit_credits(0, "kept", 10);
  std::map<std::pair<HostIndex, HostMask>, Heartbeat> heartbeats;
  auto is_recording = std::make_shared<bool>(true);
  get_network().add_observer(
      [&, is_recording](HostIndex source, HostMask destinations, const Message& message) {
        const auto* heartbeat = std::get_if<Heartbeat>(&message);
        if (*is_recording && heartbeat && source <= 2)
          heartbeats[{source, destinations}] = *heartbeat;
      });
  world_.run_for(200ms);
  *is_recording = false;
  for (const ReplicaIndex index : {0, 1, 2}) get_replica(index).wipe_disk();
  cluster_->start_all();
  world_.run_for(1s);
  accept_loss();
  world_.run_for(11s);
  for (int round = 0; round < 100; ++round) {
    for (auto& [link, heartbeat] : heartbeats) {
      heartbeat.is_leading = false;  // The invariants know one process for each replica.
      Bytes buffer;
      const ByteView message = encode_message(heartbeat, heartbeat.lineage.id, buffer);
      for_each_replica(link.second & get_replica_mask(3, 4), [&](ReplicaIndex survivor) {
        get_replica(link.first).inject_message(PeerId{survivor}, message);
      });
    }
    commit_credits(0, "kept", 1);
    world_.run_for(10ms);
  }
}

TEST_P(LossScenario, ResumesFromAReplicaWhoseLogInMemoryBeginsAfterItsCheckpoint) {
  options_.replica_count = 3;
  start_cluster();
  commit_credits(0, "kept", 400);
  ReplicaNodeOptions options = options_.replica;
  options.storage.checkpoint_interval_bytes = 64 << 20;
  get_replica(2).override_options(options);
  get_replica(2).wipe_disk();
  get_replica(2).start();
  wait_for_convergence();
  commit_credits(0, "kept", 800);
  wait_for_convergence();
  for (const ReplicaIndex index : {0, 1}) get_replica(index).wipe_disk();
  cluster_->start_all();
  world_.run_for(1s);
  accept_loss();
  EXPECT_EQ(call_command(0, {"LEDGER.BALANCE", "kept"}).balance, 1200);
}

TEST_P(LossScenario, EmptyDiskVotesBeforeItFetchesTheHistoryAfterAnAcceptedLoss) {
  const auto does_transfer_wait_for_history = [&] {
    ReplicaHost& replica = get_replica(4);
    replica.wipe_disk();
    replica.start();
    bool has_waited = false;
    wait_until("the recovery", [&] {
      has_waited |= replica.get_node()->get_application().describe_transfer().ends_with(
          "and the log before it");
      return replica.is_normal();
    });
    wait_for_convergence();
    return has_waited;
  };
  start_cluster();
  commit_credits(0, "kept", 800);
  EXPECT_FALSE(does_transfer_wait_for_history());
  for (const ReplicaIndex index : {0, 1, 2}) get_replica(index).wipe_disk();
  cluster_->start_all();
  world_.run_for(1s);
  accept_loss();
  commit_credits(0, "kept", 800);
  wait_for_convergence();
  EXPECT_FALSE(does_transfer_wait_for_history());
}

TEST_P(LossScenario, AbsentReplicaCompletesAMajorityOfTheNewLog) {
  abandon_credits(3);
  commit_credits(1, "new", 5);
  for (const ReplicaIndex index : {1, 2}) get_replica(index).crash();
  get_replica(0).start();
  EXPECT_EQ(call_command(0, {"LEDGER.BALANCE", "new"}).balance, 5);
}

TEST_WITH_BOTH_DISK_POLICIES(LossScenario,
                             PowerLossWhileDiscardingAnAbandonedCheckpointLeavesTheDiskComplete,
                             testing::Values(1, 2, 3)) {
  abandon_credits(400);
  commit_credits(1, "new", 5);
  ReplicaHost& replica = get_replica(0);
  replica.start();
  wait_until("the discard", [&] { return count_probe_hits("storage.state_discarded") > 0; });
  replica.get_disk().lose_power(0);
  replica.lose_power();
  replica.start();
  ASSERT_EQ(count_probe_hits("protocol.replay_inconsistent"), 1u);

  // No recovery can end without these two.
  for (const ReplicaIndex index : {1, 2}) get_replica(index).crash();
  expect_wait_and_confirm_disks();
  EXPECT_EQ(call_command(0, {"LEDGER.BALANCE", "new"}).balance, 5);
}

TEST_P(LossScenario, DiscardKeepsReferencedAndRecentEntriesAsOrphans) {
  HistoryOptions& history = options_.replica.history;
  history.retention_bytes = history.min_retention_for_references;
  history.max_log_amplification = 1000;
  abandon_credits(400);
  ReplicaHost& replica = get_replica(0);
  ASSERT_THAT(replica.get_disk().list_files(), testing::Contains(testing::EndsWith(".references")));
  replica.start();
  wait_until("the discard", [&] { return count_probe_hits("storage.state_discarded") > 0; });
  world_.run_for(200ms);
  std::map<Position, Position> last_positions;
  for (const std::string& path : replica.get_disk().list_files()) {
    const size_t offset = path.rfind('/') + 1;
    // Both logs have the first 10 positions. An orphan with only those goes once they are stored.
    const auto stored = parse_segment_name(path.substr(offset));
    if (stored && stored->last <= Position{10}) last_positions.emplace(stored->first, stored->last);
    if (!path.ends_with(kOrphanSuffix)) continue;
    const auto range = parse_segment_name(path.substr(offset, path.rfind('.') - offset));
    if (range) last_positions[range->first] = range->last;
  }
  Position next_position{1};
  while (last_positions.contains(next_position)) next_position = last_positions[next_position] + 1;
  EXPECT_GE(next_position, Position{410});
}

TEST_P(LossScenario, DamagedCheckpointIsNotReplacedBeforeItsDiscard) {
  HistoryOptions& history = options_.replica.history;
  history.retention_bytes = history.min_retention_for_references;
  history.max_log_amplification = 1000;
  abandon_credits(400);
  commit_credits(1, "new", 500);
  ReplicaHost& replica = get_replica(0);
  replica.get_disk().restart();
  const auto manifest = read_manifest(replica.get_disk(), "/data/checkpoint");
  for (const CheckpointFile& file : manifest->list_files())
    replica.flip_bit("/data/checkpoint/" + file.name, 8 * 33);
  replica.start();
  // The discard waits for these events, while the storage thread goes on.
  replica.delay_storage_queue(ReplicaHost::kEvents, 2s);
  wait_until("the discard", [&] { return count_probe_hits("storage.state_discarded") > 0; });
  wait_for_convergence();
}

TEST_P(LossScenario, AbandonedWritesTakeTheSpaceOfTheStagedCheckpoint) {
  options_.replica.storage.disk_reserve_bytes = 1;
  abandon_credits(400);
  commit_credits(1, "new", 1500);
  ReplicaHost& replica = get_replica(0);
  SimulatedFileSystem& disk = replica.get_disk();
  const auto has_staged_files = [&] {
    return std::ranges::any_of(disk.list_files(), [](const std::string& path) {
      return path.find("/staging/transfer/") != std::string::npos;
    });
  };
  replica.start();
  wait_until("the download", [&] {
    return replica.get_node()->get_application().describe_transfer().starts_with("fetching");
  });
  // The download ends before the replica begins to save its writes, which take about 45 KiB.
  replica.delay_storage_queue(ReplicaHost::kEvents, 1s);
  world_.run_for(500ms);
  ASSERT_EQ(read_abandoned_files(replica), "");
  ASSERT_TRUE(has_staged_files());
  // Any other space that becomes free is taken away.
  uint64_t capacity = UINT64_MAX;
  for (int step = 0; step < 3000 && has_staged_files(); ++step) {
    capacity = std::min(capacity, disk.get_used_bytes() + (16 << 10));
    disk.set_capacity(capacity);
    world_.run_for(1ms);
  }
  ASSERT_FALSE(has_staged_files());
  EXPECT_EQ(count_probe_hits("storage.state_discarded"), 0u);
  wait_until("the discard", [&] { return count_probe_hits("storage.state_discarded") > 0; });
  EXPECT_THAT(read_abandoned_files(replica), testing::HasSubstr(R"({"position":410,)"));
}

TEST_P(LossScenario, AbandonedWritesAfterADamagedLogRecordAreSaved) {
  options_.replica.history.segment_bytes = 2048;
  options_.replica.history.always_compress = true;
  options_.replica.storage.checkpoint_interval_bytes = 1 << 20;
  abandon_credits(200);
  ReplicaHost& replica = get_replica(0);
  replica.get_disk().restart();
  const std::string request_id = "credit-25";
  for (const std::string& path : replica.get_disk().list_files()) {
    const size_t offset = replica.get_disk().get_content(path).find(request_id);
    if (path.starts_with("/data/wal/") && offset != std::string::npos)
      replica.flip_bit(path, 8 * offset);
  }
  replica.start();
  wait_until("the discard", [&] { return count_probe_hits("storage.state_discarded") > 0; });
  const std::string writes = read_abandoned_files(replica);
  EXPECT_THAT(writes, testing::HasSubstr("omitted_indexes"));
  // Only an orphan has the first of these, and only the write-ahead log has the second.
  EXPECT_THAT(writes, testing::HasSubstr(fmt::format(R"("{}")", request_id)));
  EXPECT_THAT(writes,
              testing::ContainsRegex(R"("index":[0-9]+,"command":\["LEDGER.CREDIT","credit-209")"));
}

TEST_P(LossScenario, CrashDuringADiscardReportsNoDamage) {
  HistoryOptions& history = options_.replica.history;
  history.retention_bytes = history.min_retention_for_references;
  history.max_log_amplification = 1000;
  history.scrub_interval = 5ms;
  abandon_credits(400);
  commit_credits(1, "new", 5);
  ReplicaHost& replica = get_replica(0);
  ASSERT_THAT(replica.get_disk().list_files(), testing::Contains(testing::EndsWith(".references")));
  replica.start();
  wait_until("the preparation of the discard", [&] {
    return replica.get_status().reason.starts_with("the history is being copied");
  });
  replica.delay_storage_queue(ReplicaHost::kEvents, 2s);
  world_.run_for(1s);
  // The write-ahead log records the discard, while the checkpoint and the history remain.
  replica.delay_storage_queue(ReplicaHost::kRequests, 20s);
  wait_until("the discard",
             [&] { return count_probe_hits("protocol.abandoned_state_discarded") > 0; });
  world_.run_for(20ms);
  replica.crash();
  ASSERT_EQ(count_probe_hits("history.damage_found"), 0u);
  replica.repair_hardware();
  // The isolation delays the second discard until the segments have been checked.
  get_network().isolate_hosts(get_replica_mask(0));
  replica.start();
  world_.run_for(500ms);
  EXPECT_EQ(count_probe_hits("history.damage_found"), 0u);
}

TEST_P(LossScenario, FlushedCommandsSurvivePowerLossOnAllWithMemoryDurability) {
  options_.replica.durability = Durability::kMemory;
  start_cluster();
  commit_credits(0, "kept", 200);
  world_.run_for(100ms);
  for (ReplicaHost& replica : cluster_->get_replicas()) replica.lose_power();
  cluster_->start_all();
  world_.run_for(1s);
  ASSERT_EQ(cluster_->find_leader(), nullptr);
  accept_loss();
  EXPECT_EQ(call_command(0, {"LEDGER.BALANCE", "kept"}).balance, 200);
}

// The source gets the command only after the operator has given up on it, and service has resumed.
TEST_P(LossScenario, S22_LateAcceptanceDoesNotReplaceAServingMajority) {
  start_cluster();
  commit_credits(0, "kept", 10);
  LossPlan plan{.view = Quorums(5).get_next_view_of(4, View{uint64_t{1} << kEpochShift}),
                .lineage = {.id = make_log_id(1)}};
  plan.lineage.add_replaced_log(get_replica(4).get_status().lineage.id);
  cluster_->mark_log_unrelated(plan.lineage.id);
  EXPECT_FALSE(get_replica(4).accept_loss(plan));
  const RuleId partition = get_network().isolate_hosts(get_replica_mask(4));
  commit_credits(0, "kept", 20);
  world_.run_for(1s);  // Now it cannot tell that the others serve.
  ASSERT_TRUE(get_replica(4).accept_loss(plan));
  world_.run_for(10ms);
  get_network().remove_rule(partition);
  // The command may yet reach the others.
  world_.run_for(1s);
  EXPECT_NE(get_replica(4).get_status().state, ReplicaState::kDiverged);

  wait_until("replica 4 to stop",
             [&] { return get_replica(4).get_status().state == ReplicaState::kDiverged; });
  EXPECT_EQ(call_command(0, {"LEDGER.BALANCE", "kept"}).balance, 30);
  get_replica(4).wipe_disk();
}

TEST_P(LossScenario, OldDisksOfAMajorityDoNotReviveAnAbandonedLog) {
  start_cluster();
  commit_credits(0, "kept", 10);
  wait_for_convergence();
  std::vector<DiskImage> images;
  for (const ReplicaIndex index : {0, 1, 2}) {
    images.push_back(get_replica(index).get_disk().copy_image());
    get_replica(index).wipe_disk();
  }
  cluster_->start_all();
  world_.run_for(1s);
  ASSERT_TRUE(cluster_->accept_loss());
  wait_for_convergence();
  commit_credits(0, "kept", 5);
  wait_for_convergence();

  for (const ReplicaIndex index : {0, 1, 2}) get_replica(index).restore_disk(images[index]);
  for (const ReplicaIndex index : {0, 1, 2}) {
    // The replicas of the new log answer first.
    const RuleId rule = get_network().add_rule({get_replica_mask(0, 1, 2), get_mask(index)});
    get_replica(index).start();
    world_.run_for(100ms);
    get_network().remove_rule(rule);
  }
  world_.run_for(1s);
  for (const ReplicaIndex index : {0, 1, 2}) EXPECT_FALSE(get_replica(index).is_normal());
  ASSERT_TRUE(cluster_->accept_loss());
  wait_for_convergence();
  EXPECT_EQ(call_command(0, {"LEDGER.BALANCE", "kept"}).balance, 15);
}

}  // namespace
}  // namespace cidrel::simulation
