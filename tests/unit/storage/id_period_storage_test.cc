#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include <set>

#include "dedup/run.h"
#include "storage/offline_storage.h"
#include "support/metric_table.h"
#include "unit/storage/exchange_cluster.h"

namespace cidrel::testing_support {
namespace {

// The log has time-ordered request IDs with outliers, most of which are retired.
class IdPeriodStorageTest : public testing::Test, public ExchangeCluster {
 protected:
  static constexpr uint64_t kWriteCount = 600;

  static std::string format_write(uint64_t position) {
    return fmt::format("LOG.APPEND {:08x}-0000-7000-8000-{:012x} x",
                       (1 << 24) + (position % 7 == 0 ? 1000 : 0) + position / 2, position);
  }

  void SetUp() override {
    LedgerExecutor& reference = peers[0].reference;
    const auto append_payload = [&](const SharedBytes& payload) {
      peers[0].log.emplace_back(payload, reference.execute_payload(payload));
    };
    if (window_commands_ > 0) {
      local.options.storage.dedup_retention = {window_commands_, window_commands_};
      append_payload(std::make_shared<const Bytes>(
          *reference.executor.propose_retention(local.options.storage.dedup_retention)));
    }
    for (uint64_t position = 1; position <= kWriteCount; ++position) {
      append_payload(reference.build_batch({format_write(position)}));
      if (const auto payload = reference.executor.propose_period_end())
        append_payload(std::make_shared<const Bytes>(*payload));
      if (position % 8 == 0) reference.commit_and_seal();
    }
    extend_log(0);
    checkpoint_peers();
  }

  CheckpointPin get_manifest() { return local.storage->get_checkpoint_store().pin_published(); }

  // The local replica has no peer, so it repairs from its history.
  void execute_log_alone() {
    local.replica_count = 1;
    ASSERT_TRUE(local.open_storage());
    ASSERT_TRUE(local.replay_log());
    for (int round = 0; round < 3; ++round) local.write_checkpoint();
  }

  std::shared_ptr<const cidrel::Run> open_ordered_run() {
    for (const CheckpointFile& file : get_manifest()->dedup_files) {
      auto run = *cidrel::Run::open(local.file_system, "/data/checkpoint", file);
      if (run->get_summary().classify_records(get_manifest()->id_periods) == RetiredRecords::kAll)
        return run;
    }
    return nullptr;
  }

  void damage_file(const CheckpointFile& file, uint64_t offset) {
    local.file_system.flip_bit("/data/checkpoint/" + file.name, 8 * offset);
    ASSERT_FALSE(load_checkpoint(local.file_system, "/data/checkpoint", std::nullopt, UINT64_MAX));
    ASSERT_TRUE(local.open_storage());
    local.run_for(5s);
    EXPECT_EQ(local.storage->describe_damage(), "");
  }

  static std::set<Bytes> read_all_records(StorageHarness& harness) {
    std::set<Bytes> records;
    const CheckpointPin manifest = harness.storage->get_checkpoint_store().pin_published();
    for (const CheckpointFile& file : manifest->dedup_files) {
      const RunResult run = cidrel::Run::open(harness.file_system, "/data/checkpoint", file);
      for (RecordCursor cursor(*run, kChunkBytes); *cursor.advance();) {
        const auto& [key, record] = cursor.get_entry();
        records.insert(encode_values(key, record.position, record.id_time));
      }
    }
    return records;
  }

  void expect_peers_records() {
    local.run_for(500ms);
    EXPECT_EQ(get_manifest()->id_periods, peers[0].reference.executor.get_periods().get_executed());
    EXPECT_EQ(read_all_records(local), read_all_records(peers[1]));
    EXPECT_GT(collect_metric_table(*local.storage).at("dedup_retired_records"), kWriteCount / 2);
    local.executed_index = local.storage->get_committed_summary().point.index;
    for (uint64_t position = 1; position <= kWriteCount; ++position)
      ASSERT_EQ(local.commit_line(format_write(position)), fmt::format("{} ok", position));
  }

  uint64_t window_commands_ = 0;
};

TEST_F(IdPeriodStorageTest, RestartKeepsRetiredIds) {
  execute_log_alone();
  ASSERT_TRUE(local.open_storage());
  expect_peers_records();
}

TEST_F(IdPeriodStorageTest, StateTransferKeepsRetiredIds) {
  ASSERT_TRUE(transfer_state());
  expect_peers_records();
}

TEST_F(IdPeriodStorageTest, HistoryRepairsABlockOfARetiredRun) {
  execute_log_alone();
  const auto run = open_ordered_run();
  ASSERT_NE(run, nullptr);
  damage_file(run->get_file(), run->get_summary().record_blocks[0].offset + 20);
  expect_peers_records();
}

TEST_F(IdPeriodStorageTest, HistoryRepairsTheMetadataOfARetiredRun) {
  execute_log_alone();
  const auto run = open_ordered_run();
  ASSERT_NE(run, nullptr);
  const RunBlock& last_block = run->get_summary().record_blocks.back();
  damage_file(run->get_file(), last_block.offset + last_block.size + 30);
  expect_peers_records();
}

class RetentionPeriodStorageTest : public IdPeriodStorageTest {
 protected:
  RetentionPeriodStorageTest() {
    window_commands_ = 10 * kWriteCount;
    local.options.history.retention_bytes = 1;
  }
};

TEST_F(RetentionPeriodStorageTest, KnownIssueRebuiltRunOfRetiredIdsKeepsItsFilter) {
  execute_log_alone();
  // The peers supply records, but neither a checkpoint nor their history.
  is_history_served = false;
  local.replica_count = 3;
  for (const ReplicaIndex index : {1, 2}) {
    for (const std::string_view method :
         {PinCheckpointRequest::kMethod, ReadCheckpointFileRequest::kMethod}) {
      local.servers.get_server(index).register_method(
          method, [](ByteView) -> Result<Bytes> { return make_error("no checkpoint"); });
    }
  }
  const auto count_retired_records = [&] {
    return collect_metric_table(*local.storage).at("dedup_retired_records");
  };
  const double initial_count = count_retired_records();
  const auto run = open_ordered_run();
  ASSERT_NE(run, nullptr);
  const RunBlock& last_block = run->get_summary().record_blocks.back();
  damage_file(run->get_file(), last_block.offset + last_block.size + 30);
  EXPECT_NONFATAL_FAILURE(EXPECT_GE(count_retired_records(), initial_count), "initial_count");
}

TEST_F(IdPeriodStorageTest, RebuiltCheckpointHasTheSameTimes) {
  execute_log_alone();
  const Manifest manifest = *get_manifest();
  const Result<Manifest> rebuilt = rebuild_checkpoint(
      {local.file_system, local.ledger, "/rebuild", local.own_cluster_id,
       Bytes(StorageHarness::kRequestIdKey), 1, local.options.storage, local.options.dedup,
       local.options.history},
      [&](const HistoryReadRequest& request) { return local.storage->get_history().read(request); },
      manifest, local.storage->get_checkpoint_store());
  ASSERT_TRUE(rebuilt);
  ASSERT_TRUE(write_manifest(local.file_system, "/data/checkpoint", *rebuilt));
  ASSERT_TRUE(local.open_storage());
  expect_peers_records();
}

}  // namespace
}  // namespace cidrel::testing_support
