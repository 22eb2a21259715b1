#include "replica/memory_budget.h"

#include <gmock/gmock.h>

namespace cidrel {
namespace {

constexpr uint64_t kGibibyte = uint64_t{1} << 30;

TEST(MemoryBudgetTest, ControlGroupAndSettingGiveTheSameBoundsWithinTheLimit) {
  for (uint64_t limit = kGibibyte / 2; limit <= 64 * kGibibyte; limit *= 2) {
    SCOPED_TRACE(limit);
    ReplicaNodeOptions options;
    ReplicaNodeOptions configured{.storage = {.memory_limit_bytes = limit}};
    const MemoryBudget budget = *apply_memory_budget(limit, options);
    EXPECT_EQ(apply_memory_budget(128 * kGibibyte, configured)->buffer_bytes, budget.buffer_bytes);
    EXPECT_EQ(configured.storage.state_memory_bytes, options.storage.state_memory_bytes);

    const ProtocolOptions& protocol = options.protocol;
    const StorageOptions& storage = options.storage;
    EXPECT_LT(2 * protocol.log_memory_bytes + protocol.max_uncommitted_bytes +
                  options.wal.buffer_bytes +
                  storage.checkpoint_memory_bytes * storage.max_pending_checkpoints +
                  budget.huge_block_cache_bytes + storage.state_memory_bytes,
              limit);
    EXPECT_GE(storage.state_memory_bytes, limit >= kGibibyte ? limit * 2 / 5 : limit / 8);
  }
}

TEST(MemoryBudgetTest, LargeMachineKeepsTheDefaults) {
  ReplicaNodeOptions options;
  ASSERT_TRUE(apply_memory_budget(32 * kGibibyte, options));
  EXPECT_EQ(options.protocol.log_memory_bytes, ProtocolOptions().log_memory_bytes);
  EXPECT_EQ(options.storage.checkpoint_memory_bytes, StorageOptions().checkpoint_memory_bytes);
  EXPECT_EQ(options.dedup.table_record_count, DedupOptions().table_record_count);
}

TEST(MemoryBudgetTest, LogThatAStartLoadsFitsTheLimit) {
  for (uint64_t limit = kGibibyte / 2; limit <= 64 * kGibibyte; limit *= 2) {
    ReplicaNodeOptions options;
    ASSERT_TRUE(apply_memory_budget(limit, options));
    EXPECT_LT(options.wal.max_bytes + options.storage.state_memory_bytes, limit) << limit;
  }
}

TEST(MemoryBudgetTest, KeepsABoundThatTheOperatorSet) {
  ReplicaNodeOptions options{.protocol = {.max_uncommitted_bytes = kGibibyte}};
  ASSERT_TRUE(apply_memory_budget(4 * kGibibyte, options));
  EXPECT_EQ(options.protocol.max_uncommitted_bytes, kGibibyte);
}

TEST(MemoryBudgetTest, RefusesALimitThatNoReplicaCanMeet) {
  ReplicaNodeOptions options{.storage = {.memory_limit_bytes = 1000}};
  const Result<MemoryBudget> budget = apply_memory_budget(kGibibyte, options);
  ASSERT_FALSE(budget);
  EXPECT_THAT(budget.get_error().message, testing::HasSubstr("storage.memory_limit_bytes is 1000"));
}

}  // namespace
}  // namespace cidrel
