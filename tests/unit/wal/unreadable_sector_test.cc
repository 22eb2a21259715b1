// A sector that fails every read until it is written.

#include <gtest/gtest-spi.h>

#include "unit/wal/wal_harness.h"
#include "wal/segmented_log.h"

namespace cidrel {
namespace {

class UnreadableSectorTest : public testing::Test, protected WalHarness {
 protected:
  void SetUp() override { ASSERT_TRUE(open_log()); }
};

TEST_F(UnreadableSectorTest, FreeSpaceDoesNotPreventTheStart) {
  flush_records(2, 100);
  const uint64_t last_offset = options.segment_bytes - 1;
  for (const auto& [segment, offset] : std::initializer_list<std::pair<uint64_t, uint64_t>>{
           {1, last_offset}, {2, 0}, {2, last_offset}}) {
    disk.make_unreadable(get_segment_path(segment), offset);
    const Status status = open_log();
    ASSERT_TRUE(status) << status.get_error().message;
    expect_complete_replay();
  }
  flush_records(30, 100);
  ASSERT_TRUE(open_log());
  expect_complete_replay();
}

// Nothing else shows whether that block has an acknowledged record.
TEST_F(UnreadableSectorTest, KnownIssueFirstFreeBlockPreventsTheStart) {
  flush_records(2, 100);
  disk.make_unreadable(get_segment_path(1), 2 * kWalBlockBytes);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(open_log()), "Actual: false");
}

TEST_F(UnreadableSectorTest, RecordStillPreventsTheStart) {
  flush_records(2, 100);
  disk.make_unreadable(get_segment_path(1), 0);
  EXPECT_FALSE(open_log());
}

TEST_F(UnreadableSectorTest, SearchPassesAnUnreadableBlock) {
  flush_records(20, 100);
  wal.reset();
  const auto log = *SegmentedLog::open(disk, directory);
  const uint64_t blocks_per_segment = options.segment_bytes / kWalBlockBytes;
  log->attach_writer(blocks_per_segment, 3 * blocks_per_segment);
  disk.make_unreadable(get_segment_path(2), 0);
  const auto header = log->find_last_header();
  EXPECT_TRUE(header && *header);
}

}  // namespace
}  // namespace cidrel
