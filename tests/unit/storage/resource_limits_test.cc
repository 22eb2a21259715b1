#include <gmock/gmock.h>

#include "support/metric_table.h"
#include "unit/storage/storage_harness.h"

namespace cidrel::testing_support {
namespace {

using testing::HasSubstr;

class ResourceLimitsTest : public testing::Test, public StorageHarness {};

TEST_F(ResourceLimitsTest, FreeBlocksOfOtherSizesCountAsUsedMemory) {
  options.storage.state_memory_bytes = 100 << 10;
  ASSERT_TRUE(open_storage());
  // The remaining accounts and the table's buckets take 73 KiB. The gaps between those accounts are
  // too small for each later round.
  for (size_t name_bytes = 16; name_bytes <= 128; name_bytes += 16) {
    ASSERT_TRUE(name_bytes > 64 || storage->has_space()) << name_bytes;
    for (const std::string_view operation : {"CREDIT", "DEBIT"}) {
      for (int number = 0; number < 100; number += operation == "CREDIT" ? 1 : 2) {
        commit_line(
            fmt::format("LEDGER.{0} {0}-{1}-{2} {1:0{2}} 1", operation, number, name_bytes));
      }
    }
    run_for(20ms);
  }
  EXPECT_FALSE(storage->has_space());

  // A table that is loaded from a checkpoint has the same records, and no free blocks.
  const StateSummary summary = storage->get_committed_summary();
  write_checkpoint();
  ASSERT_TRUE(open_storage());
  ASSERT_TRUE(storage->get_committed_summary() == summary);
  run_for(20ms);
  EXPECT_LT(collect_metric_table(*storage).at("state_memory_bytes"),
            options.storage.state_memory_bytes);
  EXPECT_TRUE(storage->has_space());
}

TEST_F(ResourceLimitsTest, RefusesWritesBeforeAFilterIsFull) {
  options.dedup.filter_shard_capacity_bits = 7;  // The last tier's 16 shards hold 2,048 records.
  ASSERT_TRUE(open_storage());
  const auto append_through = [this](uint64_t position) {
    while (storage->get_commit_position().value < position) {
      commit_line(fmt::format("LOG.APPEND id-{} {:200}", storage->get_commit_position(), "x"));
    }
    write_checkpoint();
  };
  append_through(50);
  EXPECT_TRUE(storage->has_space());
  append_through(3500);
  EXPECT_FALSE(storage->has_space());
  EXPECT_THAT(storage->describe_shortage(), HasSubstr("index's capacity has 0 request IDs"));
}

TEST_F(ResourceLimitsTest, LackOfDescriptorsOnlyDelaysCheckpoints) {
  replica_count = 1;
  ASSERT_TRUE(open_storage());
  extend_log(200);
  ASSERT_TRUE(replay_log());
  file_system.set_open_error(EMFILE);
  extend_log(1000);
  EXPECT_FALSE(replay_log());
  ASSERT_TRUE(fatal_status) << fatal_status.get_error().message;

  file_system.set_open_error(0);
  ASSERT_TRUE(replay_log());
  write_checkpoint();
  ASSERT_TRUE(open_storage());
  EXPECT_TRUE(matches_reference());
}

TEST_F(ResourceLimitsTest, MemoryBoundStartsCheckpointsBeforeTheInterval) {
  options.storage.checkpoint_interval_bytes = 64 << 20;
  options.storage.checkpoint_memory_bytes = 32 << 10;
  ASSERT_TRUE(open_storage());
  extend_log(500);
  ASSERT_TRUE(replay_log());
  run_for(50ms);
  EXPECT_GT(storage->get_checkpoint().point.index, LogIndex{400});
}

}  // namespace
}  // namespace cidrel::testing_support
