#include <gmock/gmock.h>

#include "base/coverage.h"
#include "dedup/run.h"
#include "history/history_tools.h"
#include "support/metric_table.h"
#include "unit/storage/storage_harness.h"

namespace cidrel::testing_support {
namespace {

using testing::HasSubstr;

class StorageEngineTest : public testing::Test, public StorageHarness {
 protected:
  void SetUp() override { ASSERT_TRUE(open_storage()); }
  void commit_checkpointed_log(size_t batch_count) {
    extend_log(batch_count);
    ASSERT_TRUE(replay_log());
    write_checkpoint();
    ASSERT_EQ(storage->get_checkpoint().point.index.value, log.size());
  }
};

TEST_F(StorageEngineTest, RestartsFromTheCheckpointAndKeepsOnlyItsFiles) {
  commit_checkpointed_log(1500);
  const Manifest manifest = *storage->get_checkpoint_store().pin_published();
  EXPECT_LT(manifest.state_files.size(), 8);
  // Merges that have finished since may have left one more file of each kind.
  EXPECT_LE(list_checkpoint_files("state").size(), manifest.state_files.size() + 1);

  file_system.lose_power();
  ASSERT_TRUE(open_storage());
  EXPECT_TRUE(matches_reference());
  EXPECT_EQ(list_checkpoint_files().size() - list_checkpoint_files("spare-").size(),
            manifest.list_files().size() + 1);
  extend_log(300);
  EXPECT_TRUE(replay_log());
}

TEST_F(StorageEngineTest, SpeculativeEntriesNeverReachACheckpoint) {
  extend_log(100);
  ASSERT_TRUE(replay_log());
  const SharedBytes payload = build_payload(commands, {"LEDGER.CREDIT speculative a 5"});
  while (!storage->execute({executed_index + 1}, payload, nullptr)) run_for(1ms);
  write_checkpoint();
  ASSERT_TRUE(open_storage());
  EXPECT_TRUE(matches_reference());
  EXPECT_EQ(commit_line("REQUEST.GET speculative"), "null");
}

TEST_F(StorageEngineTest, ReadsAloneAdvanceTheCheckpoint) {
  for (int count = 0; count < 200; ++count) commit_line("LOG.TAIL");
  run_for(50ms);
  EXPECT_GT(storage->get_checkpoint().point.index.value, 100);
  EXPECT_THAT(list_checkpoint_files("state"), testing::IsEmpty());
}

TEST_F(StorageEngineTest, DigestsDependOnTheLogAlone) {
  commit_checkpointed_log(100);
  extend_log(200);
  ASSERT_TRUE(replay_log());
  const StateDigest digest = storage->get_newest_digest();
  ASSERT_GT(digest.index.value, 200);

  close_storage();
  file_system.wipe();
  ASSERT_TRUE(open_storage());
  ASSERT_TRUE(replay_log());
  EXPECT_EQ(storage->get_newest_digest(), digest);
}

TEST_F(StorageEngineTest, AnyDamagedFileIsRebuiltFromTheHistory) {
  commit_checkpointed_log(300);
  ASSERT_TRUE(open_storage());
  close_storage();
  extend_log(100);
  const simulation::DiskImage image = file_system.copy_image();
  for (const std::string& path : list_checkpoint_files()) {
    for (const bool is_truncated : {false, true}) {
      SCOPED_TRACE(path);
      close_storage();
      file_system.restore_image(image);
      const uint64_t bit_index = scheduler.get_random().draw_below(8 * image.files.at(path).size());
      is_truncated ? file_system.truncate_file(path, bit_index / 8)
                   : file_system.flip_bit(path, bit_index);
      ASSERT_TRUE(open_storage());
      EXPECT_EQ(executed_index, LogIndex{300});
      EXPECT_TRUE(replay_log() && matches_reference());
    }
  }
}

TEST_F(StorageEngineTest, UpgradeRecordsTheWindowThatARebuildNeeds) {
  options.storage.dedup_retention.window_commands = 5000;
  ASSERT_TRUE(open_storage());
  commit_payload(std::make_shared<const Bytes>(storage->propose_control_payload().value()));
  const std::string reply = commit_line("LEDGER.CREDIT id a 5");
  write_checkpoint();
  Manifest manifest = *storage->get_checkpoint_store().pin_published();
  close_storage();
  manifest.dedup_window.clear();
  ASSERT_TRUE(write_manifest(file_system, "/data/checkpoint", manifest));
  ASSERT_TRUE(write_manifest(file_system, "/data", manifest, kManifestCopyName));
  replica_count = 1;
  ASSERT_TRUE(open_storage());
  file_system.flip_bit("/data/checkpoint/" + manifest.state_files.front().name, 100);
  ASSERT_TRUE(open_storage());
  run_for(1s);
  ASSERT_EQ(storage->describe_damage(), "");
  EXPECT_EQ(commit_line("LEDGER.CREDIT id a 5"), reply);
}

TEST_F(StorageEngineTest, PowerLossAtAnyOperationOfARebuildLosesNothing) {
  commit_checkpointed_log(60);
  const std::string name = storage->get_checkpoint_store().pin_published()->state_files[0].name;
  close_storage();
  file_system.flip_bit("/data/checkpoint/" + name, 100);
  const simulation::DiskImage image = file_system.copy_image();
  extend_log(20);
  replica_count = 1;
  for (uint64_t operation_count = 0;; ++operation_count) {
    close_storage();
    file_system.restore_image(image);
    ASSERT_TRUE(open_storage());
    file_system.crash_after(operation_count);
    run_for(100ms);
    if (!file_system.is_crashed()) break;
    file_system.lose_power();
    ASSERT_TRUE(open_storage());
    ASSERT_EQ(executed_index, LogIndex{60});
    ASSERT_TRUE(replay_log() && matches_reference()) << operation_count;
  }
  EXPECT_TRUE(storage->is_state_loaded());
}

TEST_F(StorageEngineTest, MissingRunInsideTheRangeOfAnotherIsRebuilt) {
  commit_checkpointed_log(50);
  CheckpointStore& store = storage->get_checkpoint_store();
  Manifest manifest = *store.pin_published();
  RunWriter writer = *RunWriter::create(file_system, store.get_directory(), "sparse", 4096, {});
  ASSERT_TRUE(writer.append({{1, 0}, {Position{1}}}));
  ASSERT_TRUE(writer.append({{2, 0}, {manifest.summary.position}}));
  manifest.dedup_files = {(*writer.finish(0))->get_file(), {"missing"}};

  const KeyHasher hasher(kRequestIdKey);
  const RepairedRun repaired =
      *repair_run({store, commands, hasher, options.dedup, peers, PeerList(0, 1)},
                  std::bind_front(&History::read, &storage->get_history()), "/data/checkpoint",
                  manifest, manifest.dedup_files.back());
  const auto run = *cidrel::Run::open(file_system, store.get_directory(), repaired.file);
  EXPECT_EQ(run->get_summary().record_count, manifest.summary.position.value);
}

TEST_F(StorageEngineTest, RunsThatAreRebuiltBetweenMergesKeepEveryRequestId) {
  replica_count = 1;
  commit_checkpointed_log(200);
  for (int round = 0; round < 60; ++round) {
    const Manifest manifest = *storage->get_checkpoint_store().pin_published();
    std::set<Position> positions;
    for (const CheckpointFile& file : manifest.dedup_files) {
      RecordCursor cursor(*cidrel::Run::open(file_system, "/data/checkpoint", file), 4096);
      while (*cursor.advance()) positions.insert(cursor.get_entry().record.position);
    }
    ASSERT_EQ(positions.size(), manifest.summary.position.value) << round;

    close_storage();
    for (const CheckpointFile& file : manifest.dedup_files) {
      if (scheduler.get_random().draw_chance(0.3))
        file_system.truncate_file("/data/checkpoint/" + file.name, 10);
    }
    ASSERT_TRUE(open_storage());
    commit_checkpointed_log(scheduler.get_random().draw_log_uniform(1, 60));
  }
}

TEST_F(StorageEngineTest, FilesWithoutAManifestStayUntilTheNextCheckpoint) {
  commit_checkpointed_log(100);
  close_storage();
  const std::vector<std::string> paths = list_checkpoint_files("state-");
  file_system.flip_bit("/data/checkpoint/manifest", 100);
  file_system.flip_bit("/data/manifest-copy", 100);
  ASSERT_TRUE(open_storage());
  run_for(100ms);
  EXPECT_EQ(list_checkpoint_files("state-"), paths);
  ASSERT_TRUE(replay_log());
  write_checkpoint();
  EXPECT_THAT(list_checkpoint_files("state-"), testing::Not(testing::Contains(paths[0])));
}

TEST_F(StorageEngineTest, SoleReplicaKeepsACheckpointWithoutAnIntactManifest) {
  commit_checkpointed_log(100);
  close_storage();
  file_system.flip_bit("/data/checkpoint/manifest", 100);
  file_system.flip_bit("/data/manifest-copy", 100);
  const auto files = file_system.copy_image().files;
  replica_count = 1;
  EXPECT_THAT(open_storage().get_error().message, HasSubstr("no peer to recover from"));
  EXPECT_EQ(file_system.copy_image().files, files);
}

TEST_F(StorageEngineTest, FailedPublicationLeavesACopyOfTheManifest) {
  commit_checkpointed_log(10);
  close_storage();
  CheckpointStore store(file_system, "/data/checkpoint", 1, "/data");
  const CheckpointPin manifest = store.pin_manifest(*store.read_stored_manifest());
  file_system.fail_next_write(/*skip_count=*/1);
  EXPECT_THAT(store.publish(manifest, store.get_generation()).get_error().message,
              HasSubstr("/data/checkpoint/manifest"));
  EXPECT_TRUE(read_manifest(file_system, "/data", "manifest-copy"));
  store.abandon_publication();
  const uint64_t capacity = file_system.get_available_bytes();
  file_system.set_capacity(0);
  EXPECT_FALSE(store.publish(manifest, store.get_generation()));
  store.abandon_publication();
  file_system.set_capacity(capacity);
  file_system.flip_bit("/data/checkpoint/manifest", 100);
  replica_count = 1;
  EXPECT_TRUE(open_storage());
}

TEST_F(StorageEngineTest, RefusesAnotherRequestIdKey) {
  commit_checkpointed_log(10);
  EXPECT_THAT(open_storage("fedcba9876543210").get_error().message,
              HasSubstr("another request ID key"));
  ASSERT_TRUE(open_storage());
  EXPECT_TRUE(matches_reference());
}

TEST_F(StorageEngineTest, ReusesRetiredFilesAndFreesThemBeforeTheDiskIsLow) {
  options.storage.disk_reserve_bytes = 1 << 20;
  ASSERT_TRUE(open_storage());
  const uint64_t old_reuse_count = get_probe_hit_counts().at("disk.spare_file_reused");
  commit_checkpointed_log(1500);
  const auto metrics = collect_metric_table(*storage);
  EXPECT_GT(get_probe_hit_counts().at("disk.spare_file_reused") - old_reuse_count,
            metrics.at("checkpoints_total"));
  EXPECT_GT(metrics.at("checkpoint_spare_bytes"), 0);
  EXPECT_LE(metrics.at("checkpoint_spare_bytes"),
            sum_file_sizes(storage->get_checkpoint_store().pin_published()->list_files()));

  file_system.set_capacity(file_system.get_used_bytes() + 4 * options.storage.disk_reserve_bytes);
  run_for(200ms);
  EXPECT_THAT(list_checkpoint_files("spare"), testing::IsEmpty());
  ASSERT_TRUE(open_storage());
  EXPECT_TRUE(matches_reference());
}

TEST_F(StorageEngineTest, FullDiskBlocksExecutionUntilSpaceReturns) {
  commit_checkpointed_log(100);
  file_system.set_capacity(file_system.get_used_bytes());
  extend_log(1000);
  EXPECT_FALSE(replay_log());
  EXPECT_FALSE(storage->has_space());
  ASSERT_TRUE(fatal_status);

  file_system.set_capacity(uint64_t{1} << 30);
  ASSERT_TRUE(replay_log());
  write_checkpoint();
  EXPECT_TRUE(storage->has_space());
  ASSERT_TRUE(open_storage());
  EXPECT_TRUE(matches_reference());
}

TEST_F(StorageEngineTest, StalledFilterUpdatesBlockExecutionAndBoundMemory) {
  const auto get_recent_bytes = [this] {
    return collect_metric_table(*storage).at(R"(dedup_memory_bytes{part="recent"})");
  };
  commit_checkpointed_log(200);
  const double usual_bytes = get_recent_bytes();
  runner_factory.suspend_runners("dedup-filter", scheduler.get_time() + 10s);
  extend_log(1500);
  EXPECT_FALSE(replay_log());
  EXPECT_LT(get_recent_bytes(), 5 * usual_bytes);
  run_for(10s);
  EXPECT_TRUE(replay_log());
  EXPECT_TRUE(matches_reference());
}

TEST_F(StorageEngineTest, StateIsNotLoadedUntilTheFiltersAreBuilt) {
  commit_checkpointed_log(200);
  ASSERT_TRUE(open_storage());
  runner_factory.suspend_runners("dedup-read", scheduler.get_time() + 2s);
  run_for(1s);
  EXPECT_FALSE(storage->is_state_loaded());
  run_for(2s);
  EXPECT_TRUE(storage->is_state_loaded());
}

TEST_F(StorageEngineTest, WarnsAndThenRefusesBeforeMemoryRunsOut) {
  const auto set_available_memory = [this](uint64_t bytes) {
    memory = {.available_bytes = bytes, .total_bytes = 1600};
    run_for(20ms);
  };
  set_available_memory(399);
  EXPECT_TRUE(storage->has_space());
  EXPECT_THAT(storage->describe_shortage(), HasSubstr("memory has 399 bytes available"));
  set_available_memory(99);
  EXPECT_FALSE(storage->has_space());
  set_available_memory(101);
  EXPECT_FALSE(storage->has_space());
  set_available_memory(800);
  EXPECT_TRUE(storage->has_space());
  EXPECT_EQ(storage->describe_shortage(), "");
}

TEST_F(StorageEngineTest, FailedSyncIsFatal) {
  file_system.fail_next_sync();
  extend_log(500);
  replay_log();
  EXPECT_FALSE(fatal_status);
}

TEST_F(StorageEngineTest, DiscardedStateNeverReturns) {
  extend_log(300);
  ASSERT_TRUE(replay_log());
  storage->discard_state();
  executed_index = {};
  run_for(50ms);
  EXPECT_EQ(commit_line("LEDGER.BALANCE merchant"), "0 ok 0 0");
  file_system.lose_power();
  ASSERT_TRUE(open_storage());
  EXPECT_EQ(storage->get_committed_summary(), StateSummary());
  commit_line("LEDGER.BALANCE merchant");
  write_checkpoint();
  EXPECT_THAT(list_checkpoint_files("state"), testing::IsEmpty());
}

TEST(StorageCrashTest, PowerLossAtAnyOperationKeepsTheReportedCheckpointAndItsHistory) {
  for (uint64_t seed = 1; seed <= 12; ++seed) {
    SCOPED_TRACE(seed);
    StorageHarness harness(seed);
    if (seed % 2 == 0) {
      const auto payload =
          std::make_shared<const Bytes>(*harness.reference.executor.propose_retention({200, 10}));
      harness.log.emplace_back(payload, harness.reference.execute_payload(payload));
    }
    harness.extend_log(1500);
    LogIndex reported_index;
    int crash_count = 0;
    for (;; ++crash_count) {
      ASSERT_TRUE(harness.open_storage());
      ASSERT_GE(harness.executed_index, reported_index);
      harness.file_system.crash_after(harness.scheduler.get_random().draw_below(250));
      if (harness.replay_log() && !harness.file_system.is_crashed()) break;
      ASSERT_TRUE(harness.file_system.is_crashed());
      reported_index = harness.storage->get_checkpoint().point.index;
      harness.file_system.lose_power();
    }
    harness.file_system.cancel_armed_faults();
    EXPECT_GT(crash_count, 3);
    EXPECT_TRUE(harness.matches_reference());
    const Result<PositionRange> range =
        verify_history(std::bind_front(&History::read, &harness.storage->get_history()));
    ASSERT_TRUE(range) << range.get_error().message;
    EXPECT_EQ(*range, (PositionRange{{1}, harness.reference.get_tail()}));
  }
}

}  // namespace
}  // namespace cidrel::testing_support
