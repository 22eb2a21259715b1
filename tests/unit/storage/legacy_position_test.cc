#include <gtest/gtest.h>

#include "unit/storage/storage_harness.h"

namespace cidrel::testing_support {
namespace {

// The parameters are the version of the first batch, and `dedup.retention_commands`.
class LegacyPositionTest : public testing::TestWithParam<std::tuple<uint8_t, uint64_t>>,
                           protected StorageHarness {};

TEST_P(LegacyPositionTest, NeedsAComparisonOnlyIfDiscardedIdsMayHaveExpired) {
  const auto [version, window] = GetParam();
  const bool needs_comparison = version == 3 && window != 0;
  ASSERT_TRUE(open_storage());
  if (window != 0) {
    ASSERT_TRUE(commit_payload(std::make_shared<const Bytes>(
        encode_values(BatchHeader{version, BatchKind::kControl}, DedupRetention{window, window}))));
  }
  order_key.batch_id = {1, 1};
  ASSERT_TRUE(commit_payload(build_payload(commands, {"LOG.APPEND a x"}, {.version = version})));
  const LogIndex first_write_index = executed_index;
  commit_line("LOG.APPEND b x");
  EXPECT_EQ(storage->get_position_conflict_index(),
            needs_comparison ? first_write_index : LogIndex());

  write_checkpoint();
  ASSERT_TRUE(open_storage());
  run_for(50ms);
  ASSERT_EQ(executed_index, first_write_index + 1);
  EXPECT_EQ(storage->get_position_conflict_index(), needs_comparison ? executed_index : LogIndex());
}

INSTANTIATE_TEST_SUITE_P(, LegacyPositionTest,
                         testing::Combine(testing::Values(uint8_t{3}, kBatchFormatVersion),
                                          testing::Values(uint64_t{0}, uint64_t{1000})));

}  // namespace
}  // namespace cidrel::testing_support
