#include <gmock/gmock.h>

#include "dedup/run.h"
#include "storage/transfer/peer_run_records.h"
#include "unit/storage/exchange_cluster.h"

namespace cidrel::testing_support {
namespace {

class PeerRepairTest : public testing::Test, public ExchangeCluster {
 protected:
  static CheckpointPin get_manifest(StorageHarness& harness) {
    return harness.storage->get_checkpoint_store().pin_published();
  }

  // Damages the record block at `percent` of the key range, in the largest run.
  static void damage_run(StorageHarness& harness, size_t percent) {
    const CheckpointFile file = std::ranges::max(get_manifest(harness)->dedup_files, {},
                                                 [](const auto& run) { return run.digest.size; });
    const RunResult run = Run::open(harness.file_system, "/data/checkpoint", file);
    ASSERT_TRUE(run);
    const BlockIndex& blocks = (*run)->get_summary().record_blocks;
    ASSERT_GE(blocks.size(), 10);
    const RunBlock& block = blocks[blocks.size() * percent / 100];
    harness.file_system.flip_bit("/data/checkpoint/" + file.name,
                                 8 * (block.offset + block.size / 2));
  }

  void write_checkpoints_and_trim_history() {
    local.options.storage.checkpoint_interval_bytes += 1000;
    local.options.history.retention_bytes = 1;
    ASSERT_TRUE(local.open_storage());
    extend_log(600);
    ASSERT_TRUE(local.replay_log());
    local.write_checkpoint();
    checkpoint_peers();
    run_for(200ms);
  }

  // Returns whether the peers have supplied all records.
  bool fetch_all_records(std::vector<ReplicaIndex> sources, std::vector<RunRecord>& records) {
    const Position position = get_manifest(local)->summary.position;
    return fetch_run_records(local.peers, sources, {position, {{1}, position}, 0, UINT32_MAX},
                             records);
  }

  bool is_checkpoint_intact() {
    return load_checkpoint(local.file_system, "/data/checkpoint", std::nullopt, UINT64_MAX).is_ok();
  }
};

TEST_F(PeerRepairTest, DamagedRunsOfPeersSupplyTheLostRecords) {
  write_checkpoints_and_trim_history();
  damage_run(local, 10);
  damage_run(get_peer(1), 50);
  damage_run(get_peer(2), 90);
  ASSERT_FALSE(is_checkpoint_intact());
  ASSERT_TRUE(local.open_storage());
  // The peers do not run, so they cannot repair their own files first.
  local.run_for(5s);
  EXPECT_EQ(local.storage->describe_damage(), "");
  EXPECT_TRUE(is_checkpoint_intact());
}

// The parameter is whether the peer restarts after an accepted loss has discarded its state.
class ReplacedCheckpointTest : public PeerRepairTest, public testing::WithParamInterface<bool> {
 protected:
  void SetUp() override {
    write_checkpoints_and_trim_history();
    disconnect_peer(2);
    get_peer(1).storage->discard_state();
    get_peer(1).executed_index = {};
    get_peer(1).run_for(200ms);
    ASSERT_TRUE(!GetParam() || get_peer(1).open_storage());
  }
};

INSTANTIATE_TEST_SUITE_P(, ReplacedCheckpointTest, testing::Bool());

TEST_P(ReplacedCheckpointTest, SuppliesTheLostRecordsUntilItsReplacementIsPublished) {
  const size_t file_count = get_peer(1).list_checkpoint_files("dedup-").size();
  damage_run(local, 10);
  ASSERT_TRUE(local.open_storage());
  run_for(5s);
  EXPECT_EQ(local.storage->describe_damage(), "");
  EXPECT_TRUE(is_checkpoint_intact());

  EXPECT_EQ(get_peer(1).list_checkpoint_files("dedup-").size(), file_count);
  get_peer(1).commit_line("LOG.APPEND id x");
  get_peer(1).write_checkpoint();
  get_peer(1).run_for(200ms);
  EXPECT_EQ(get_peer(1).list_checkpoint_files("dedup-").size(), 1);
  EXPECT_EQ(get_peer(1).list_checkpoint_files("manifest").size(), 1);
}

TEST_P(ReplacedCheckpointTest, YieldsToAnExhaustedDisk) {
  simulation::SimulatedFileSystem& disk = get_peer(1).file_system;
  ASSERT_FALSE(get_peer(1).list_checkpoint_files("dedup-").empty());
  disk.set_capacity(disk.get_used_bytes());
  get_peer(1).run_for(200ms);
  EXPECT_THAT(get_peer(1).list_checkpoint_files(), testing::IsEmpty());
}

TEST_F(PeerRepairTest, DamagedBlockOfAPeerHidesOnlyItsOwnRecords) {
  write_checkpoints_and_trim_history();
  std::vector<RunRecord> all_records;
  ASSERT_TRUE(fetch_all_records({1}, all_records));
  damage_run(get_peer(1), 50);
  damage_run(get_peer(2), 90);

  std::vector<RunRecord> records;
  EXPECT_FALSE(fetch_all_records({1}, records));
  EXPECT_GT(records.size(), all_records.size() * 3 / 4);
  EXPECT_LT(records.size(), all_records.size());

  records.clear();
  EXPECT_TRUE(fetch_all_records({1, 2}, records));
  for (auto* list : {&records, &all_records}) std::ranges::sort(*list, {}, &RunRecord::position);
  EXPECT_EQ(encode_values(records), encode_values(all_records));
}

TEST_F(PeerRepairTest, CheckpointWithDiscardedIdsSuppliesNoRecordsToAnEarlierOne) {
  write_checkpoints_and_trim_history();
  Manifest manifest = *get_manifest(local);
  manifest.id_loss_count = 1;
  local.close_storage();
  ASSERT_TRUE(write_manifest(local.file_system, "/data/checkpoint", manifest));
  ASSERT_TRUE(local.open_storage());

  for (int round = 0; round < 2; ++round) {
    const Position position = get_manifest(local)->summary.position;
    ReadRunRecordsRequest request{position, {{1}, position}, 0, UINT32_MAX};
    EXPECT_FALSE(read_run_records(local.storage->get_checkpoint_store(), request));
    request.id_loss_count = 1;
    EXPECT_TRUE(read_run_records(local.storage->get_checkpoint_store(), request));
    local.commit_line(fmt::format("LOG.APPEND later-{} x", round));
    local.write_checkpoint();
  }
}

// The parameter is the deduplication window.
class EarlierIdLossTest : public PeerRepairTest, public testing::WithParamInterface<uint64_t> {
 protected:
  void SetUp() override {
    ASSERT_TRUE(local.open_storage());
    const BatchHeader header{.kind = BatchKind::kControl};
    if (GetParam() != 0) {
      local.commit_payload(
          std::make_shared<const Bytes>(encode_values(header, DedupRetention{GetParam(), 50})));
    }
    // With a window, this reuses expired IDs and unpins others.
    for (int number = 0; number < 400; ++number) {
      local.commit_line(fmt::format("LEDGER.CREDIT credit-{} a 1", number % 250));
      local.commit_line(fmt::format("LEDGER.HOLD hold-{} a 1", number));
      local.commit_line(fmt::format("LEDGER.RELEASE release-{} hold-{}", number, number / 2));
    }
    local.write_checkpoint();
  }

  uint32_t reopen_with_version_4(const Manifest& manifest) {
    local.close_storage();
    Bytes encoded = encode_values(uint32_t{4}, manifest);
    encoded.resize(encoded.size() - encode_values(manifest.may_have_uncounted_id_loss,
                                                  manifest.id_loss_position, manifest.id_periods)
                                        .size());
    EXPECT_TRUE(write_metadata_file(local.file_system, "/data/checkpoint/manifest", kManifestFormat,
                                    encoded));
    EXPECT_TRUE(local.open_storage());
    EXPECT_FALSE(read_manifest(local.file_system, "/data/checkpoint")->may_have_uncounted_id_loss);
    return local.storage->get_id_loss_count();
  }
};

TEST_P(EarlierIdLossTest, CompleteRunsKeepTheCountAtZero) {
  const Manifest manifest = *get_manifest(local);
  EXPECT_EQ(reopen_with_version_4(manifest), 0);
}

TEST_P(EarlierIdLossTest, MissingRecordsRaiseOnlyACountOfZero) {
  Manifest manifest = *get_manifest(local);
  std::erase_if(manifest.dedup_files, [&](const CheckpointFile& file) {
    return (*Run::open(local.file_system, "/data/checkpoint", file))->get_summary().last_position ==
           manifest.summary.position;
  });
  EXPECT_EQ(reopen_with_version_4(manifest), 1);
  manifest.id_loss_count = 2;
  EXPECT_EQ(reopen_with_version_4(manifest), 2);
}

INSTANTIATE_TEST_SUITE_P(Windows, EarlierIdLossTest, testing::Values(0, 500));

TEST_F(PeerRepairTest, StateWithDiscardedIdsExecutesNothingUntilItIsReplaced) {
  write_checkpoints_and_trim_history();
  Manifest manifest = *get_manifest(get_peer(2));
  manifest.id_loss_count = 1;
  get_peer(2).close_storage();
  ASSERT_TRUE(write_manifest(get_peer(2).file_system, "/data/checkpoint", manifest));
  ASSERT_TRUE(get_peer(2).open_storage());

  // Without `sources`, the count comes from a peer that is unreachable.
  local.storage->require_id_loss_count(1, {});
  extend_log(1);
  EXPECT_FALSE(local.replay_log());
  EXPECT_NE(local.storage->describe_damage(), "");

  local.storage->require_id_loss_count(1, {2});
  run_for(5s);
  if (local.storage->get_transferred_checkpoint()) {
    ASSERT_TRUE(adopt_checkpoint());
  }
  EXPECT_EQ(local.storage->get_id_loss_count(), 1);
  EXPECT_EQ(local.storage->describe_damage(), "");
  EXPECT_TRUE(local.replay_log());
}

TEST_F(PeerRepairTest, DamageFoundByTheLoadAfterATransferIsRepaired) {
  extend_log(600);
  checkpoint_peers();
  for (int poll_count = 0; !local.storage->get_transferred_checkpoint(); ++poll_count) {
    ASSERT_LT(poll_count, 20'000);
    local.storage->request_state_transfer(get_last_index(), {1});
    run_for(1ms);
  }
  local.file_system.flip_bit("/data/checkpoint/" + get_manifest(local)->state_files.front().name,
                             300);
  ASSERT_TRUE(adopt_checkpoint());
  run_for(1s);
  ASSERT_TRUE(local.fatal_status);
  expect_correct_state();
}

TEST_F(PeerRepairTest, FailingSourceMakesALaggingOneTakeACheckpoint) {
  extend_log(600);
  checkpoint_peers();
  extend_log(1);
  get_peer(1).write_checkpoint();
  ASSERT_LT(get_manifest(get_peer(2))->get_index(), get_last_index());
  local.servers.get_server(1).register_method(
      ReadCheckpointFileRequest::kMethod,
      [](ByteView) -> Result<Bytes> { return make_system_error(EBADMSG, "the file is damaged"); });
  ASSERT_TRUE(transfer_state(5s));
  expect_correct_state();
}

}  // namespace
}  // namespace cidrel::testing_support
