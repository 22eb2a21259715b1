#include <gmock/gmock.h>

#include "support/metric_table.h"
#include "unit/storage/exchange_cluster.h"

namespace cidrel::testing_support {
namespace {

class ScrubberTest : public testing::Test, public ExchangeCluster {
 protected:
  // With `has_equal_files`, the local files are copies of the first peer's. Otherwise the local
  // checkpoints are at other indexes, so no peer has the oldest files.
  void prepare_checkpoint(bool has_equal_files) {
    if (!has_equal_files) {
      local.options.storage.checkpoint_interval_bytes += 1000;
      ASSERT_TRUE(local.open_storage());
    }
    extend_log(600);
    checkpoint_peers();
    ASSERT_TRUE(has_equal_files ? transfer_state() : local.replay_log());
    // A further checkpoint drops the files that merges have replaced since the last one.
    local.write_checkpoint();
    for (bool has_replaced_files = !has_equal_files; has_replaced_files;) {
      extend_log(1);
      ASSERT_TRUE(local.replay_log());
      local.write_checkpoint();
      has_replaced_files =
          local.storage->get_checkpoint_store().pin_published()->state_files.size() >
          static_cast<size_t>(collect_metric_table(*local.storage).at("state_files"));
    }
    manifest_ = *local.storage->get_checkpoint_store().pin_published();
  }
  void damage_file(std::string_view name) {
    local.file_system.flip_bit(join_path("/data/checkpoint", name), 300);
    ASSERT_FALSE(is_checkpoint_intact());
  }
  bool is_checkpoint_intact() {
    return load_checkpoint(local.file_system, "/data/checkpoint", std::nullopt, UINT64_MAX).is_ok();
  }

  // A leader never calls take_transferred_checkpoint().
  void expect_replacement_under_load(bool is_follower) {
    const uint64_t adoption_count = get_hit_count("storage.transfer_adopted");
    for (int step = 0; step < 1000; ++step) {
      if (step % 10 == 0) extend_log(1);
      run_for(1ms);
      if (is_follower) adopt_checkpoint();
      if (local.executed_index == get_last_index()) continue;
      const auto& [payload, expected] = local.log[local.executed_index.value];
      if (const auto replies = local.commit_payload(payload, 0ms)) {
        ASSERT_EQ(*replies, expected);
      }
    }
    EXPECT_GT(get_hit_count("storage.transfer_adopted"), adoption_count);
    expect_correct_state();
  }

  Manifest manifest_;
};

TEST_F(ScrubberTest, RepairsEachKindOfFileFromPeer) {
  prepare_checkpoint(true);
  for (const std::string& name :
       {manifest_.state_files.front().name, manifest_.dedup_files.front().name,
        std::string(kManifestFileName)}) {
    damage_file(name);
    run_for(500ms);
    EXPECT_TRUE(is_checkpoint_intact()) << name;
  }
  ASSERT_TRUE(
      local.file_system.remove_file("/data/checkpoint/" + manifest_.dedup_files.front().name));
  run_for(500ms);
  EXPECT_TRUE(is_checkpoint_intact());
  EXPECT_EQ(local.storage->get_checkpoint_store().pin_published()->list_files(),
            manifest_.list_files());
  expect_correct_state();
}

TEST_F(ScrubberTest, ReplacesCheckpointOfIdleReplicaWhenNoPeerHasTheFile) {
  prepare_checkpoint(false);
  const uint64_t replacement_count = get_hit_count("storage.checkpoint_replaced_in_place");
  damage_file(manifest_.dedup_files.front().name);
  run_for(1s);
  EXPECT_TRUE(is_checkpoint_intact());
  EXPECT_EQ(get_hit_count("storage.checkpoint_replaced_in_place"), replacement_count + 1);
  expect_correct_state();
  EXPECT_THAT(
      local.list_checkpoint_files(),
      testing::Not(testing::Contains("/data/checkpoint/" + manifest_.dedup_files.front().name)));
}

TEST_F(ScrubberTest, ReplacesCheckpointOfLeaderUnderLoad) {
  prepare_checkpoint(false);
  damage_file(manifest_.state_files.front().name);
  expect_replacement_under_load(false);
}

TEST_F(ScrubberTest, AnnouncesThePauseOfAReplacementUntilTheDamageIsRepaired) {
  prepare_checkpoint(false);
  const uint64_t pause_count = get_hit_count("scrubber.execution_paused");
  EXPECT_FALSE(local.storage->needs_execution_pause());
  damage_file(manifest_.state_files.front().name);
  for (int step = 0; step < 1000 && !local.storage->needs_execution_pause(); ++step) run_for(1ms);
  EXPECT_TRUE(local.storage->needs_execution_pause());
  EXPECT_EQ(get_hit_count("scrubber.execution_paused"), pause_count);
  expect_replacement_under_load(false);
  EXPECT_FALSE(local.storage->needs_execution_pause());
}

TEST_F(ScrubberTest, ReplacesCheckpointOfFollowerThatWaitsForDamagedRuns) {
  prepare_checkpoint(false);
  for (const CheckpointFile& file : manifest_.dedup_files) damage_file(file.name);
  expect_replacement_under_load(true);
}

TEST_F(ScrubberTest, ReplacesStateWhenMergedRunIsDamagedBeforeItsCheckpoint) {
  prepare_checkpoint(false);
  std::vector<std::string> paths;
  for (int attempt = 0; attempt < 500 && paths.empty(); ++attempt) {
    extend_log(5);
    ASSERT_TRUE(local.replay_log());
    run_for(30ms);
    paths = local.list_checkpoint_files("dedup-");
    const CheckpointPin published = local.storage->get_checkpoint_store().pin_published();
    for (const CheckpointFile& file : published->dedup_files) {
      std::erase(paths, join_path("/data/checkpoint", file.name));
    }
  }
  ASSERT_FALSE(paths.empty());
  for (const std::string& path : paths) {
    for (size_t offset = 0; offset < local.file_system.get_content(path).size(); offset += 50) {
      local.file_system.flip_bit(path, 8 * offset);
    }
  }
  expect_replacement_under_load(true);
}

TEST_F(ScrubberTest, RewritesTheStateFromMemoryWhilePeersAreUnreachable) {
  prepare_checkpoint(false);
  disconnect_peer(1);
  disconnect_peer(2);
  damage_file(manifest_.state_files.front().name);
  run_for(500ms);
  extend_log(50);
  EXPECT_TRUE(local.replay_log());
  EXPECT_TRUE(is_checkpoint_intact());
  connect_peer(2);
  run_for(1s);
  EXPECT_TRUE(is_checkpoint_intact());
  expect_correct_state();
}

TEST_F(ScrubberTest, VerifiesAFileThatAPeerReportsAsInvalid) {
  local.options.storage.transfer.scrub_interval = 1h;
  prepare_checkpoint(false);
  const CheckpointFile& file = manifest_.dedup_files.front();
  damage_file(file.name);
  CheckpointStore store(local.file_system, "/copy", 1);
  const DownloadEnvironment environment{local.options.storage.transfer, store, local.peers,
                                        "/copy"};
  ASSERT_FALSE(
      FileDownload(environment, 0, make_staged_file(environment, file.digest)).download_all());
  run_for(1s);
  EXPECT_TRUE(is_checkpoint_intact());
}

TEST_F(ScrubberTest, RebuildsDamagedRunsWithoutPeers) {
  local.replica_count = 1;
  prepare_checkpoint(false);
  for (const CheckpointFile& file : manifest_.dedup_files) damage_file(file.name);
  extend_log(1000);
  EXPECT_TRUE(local.replay_log());
  run_for(1s);
  EXPECT_TRUE(is_checkpoint_intact());
}

}  // namespace
}  // namespace cidrel::testing_support
