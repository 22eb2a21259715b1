#include <gmock/gmock.h>

#include "base/hash.h"
#include "base/task_context.h"
#include "unit/wal/wal_harness.h"
#include "wal/memory_tail.h"
#include "wal/wal_manifest.h"

namespace cidrel {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

// A flush of one small record takes one block, and a segment has 8 blocks.
class WalTest : public testing::Test, protected WalHarness {
 protected:
  void write_log(size_t record_count, Durability durability = Durability::kDisk) {
    ASSERT_TRUE(open_log(durability));
    flush_records(record_count, 100);
  }

  std::vector<uint64_t> reopen_and_list_gaps(Durability durability = Durability::kDisk) {
    disk.crash_process();
    EXPECT_TRUE(open_log(durability));
    expect_no_wrong_record();
    return replay.gaps;
  }

  void overwrite_block(uint64_t segment, size_t block_index, ByteView block) {
    simulation::DiskImage image = disk.copy_image();
    image.files[get_segment_path(segment)].replace(block_index * 4096, 4096, block);
    restore_disk(image);
  }

  void restore_disk(const simulation::DiskImage& image) {
    disk.crash_process();
    wal.reset();
    disk.restore_image(image);
  }
};

TEST_F(WalTest, StoresLargestRecordAcrossSegments) {
  options.max_bytes = 8 << 20;
  write_log(1);
  flush_records(1, kMaxWalRecordBytes);
  flush_records(1, 0);
  EXPECT_THAT(reopen_and_list_gaps(), IsEmpty());
  EXPECT_EQ(replay.records, appended);
}

TEST_F(WalTest, FlipInAnySectorOfLastWriteIsGap) {
  write_log(3);
  const simulation::DiskImage image = disk.copy_image();
  for (uint64_t bit_index = 0; bit_index < 4096 * 8; bit_index += 61) {
    restore_disk(image);
    disk.flip_bit(get_segment_path(1), 2 * 4096 * 8 + bit_index);
    ASSERT_THAT(reopen_and_list_gaps(), ElementsAre(2)) << bit_index;
  }
}

TEST_F(WalTest, FlipInFreeSpaceOrManifestIsNoGap) {
  write_log(3);
  disk.flip_bit(get_segment_path(1), 3 * 4096 * 8);
  disk.flip_bit("/wal/manifest", 100);
  EXPECT_THAT(reopen_and_list_gaps(), IsEmpty());
  EXPECT_EQ(replay.records, appended);
}

TEST_F(WalTest, ZeroedLastWriteIsGap) {
  write_log(3);
  overwrite_block(1, 2, Bytes(4096, '\0'));
  EXPECT_THAT(reopen_and_list_gaps(), ElementsAre(2));
}

TEST_F(WalTest, LostWriteIsGapIfLaterWriteSawItDurable) {
  write_log(5);
  overwrite_block(1, 2, disk.get_content(get_segment_path(1)).substr(7 * 4096));
  EXPECT_THAT(reopen_and_list_gaps(), ElementsAre(2));
  EXPECT_EQ(replay.records.size(), 4);
  EXPECT_THAT(reopen_and_list_gaps(), ElementsAre(2));
}

TEST_F(WalTest, MissingSegmentIsGapUnlessItIsSpare) {
  write_log(20);
  ASSERT_TRUE(run_for(5ms));
  const simulation::DiskImage image = disk.copy_image();
  const std::vector<std::vector<uint64_t>> expected_gaps{{0}, {8}, {16}, {}};
  for (uint64_t segment = 1; segment <= expected_gaps.size(); ++segment) {
    simulation::DiskImage damaged = image;
    ASSERT_EQ(damaged.files.erase(get_segment_path(segment)), 1);
    restore_disk(damaged);
    EXPECT_EQ(reopen_and_list_gaps(), expected_gaps[segment - 1]);
  }
}

TEST_F(WalTest, MissingManifestIsGapAfterAllRecords) {
  write_log(10);
  ASSERT_TRUE(disk.remove_file("/wal/manifest"));
  RecordedReplay inspected;
  ASSERT_TRUE(inspect_wal(disk, "/wal", inspected));
  EXPECT_THAT(inspected.gaps, ElementsAre(10));
  EXPECT_THAT(reopen_and_list_gaps(), ElementsAre(10));
}

TEST_F(WalTest, GapStaysUntilLaterRecordIsReleased) {
  write_log(20);
  disk.flip_bit(get_segment_path(1), 7 * 4096 * 8);
  for (const uint64_t sequence : {9, 10}) {
    ASSERT_THAT(reopen_and_list_gaps(), ElementsAre(7));
    release_before(sequence);
    ASSERT_TRUE(run_for(5ms));
  }
  EXPECT_THAT(reopen_and_list_gaps(), IsEmpty());
}

TEST_F(WalTest, LogWithoutPrefillLosesNothingWhenTheDiskFillsSuddenly) {
  options.prefills_segments = false;
  ASSERT_TRUE(open_log());
  disk.set_capacity(disk.get_used_bytes());
  flush_records(16, 100);
  append_record(20'000);
  ASSERT_TRUE(run_for(300ms));
  EXPECT_EQ(acknowledged_sequence, 16);
  EXPECT_FALSE(wal->has_capacity());
  // The released segment makes room.
  release_before(16);
  ASSERT_TRUE(run_for(300ms));
  EXPECT_EQ(acknowledged_sequence, 17);
  disk.lose_power();
  ASSERT_TRUE(open_log());
  expect_complete_replay();
}

TEST_F(WalTest, ZeroedEndOfSegmentWithoutPrefillIsGap) {
  options.prefills_segments = false;
  write_log(19);
  ASSERT_EQ(disk.get_content(get_segment_path(3)).substr(4 * 4096), Bytes(4 * 4096, '\0'));
  const simulation::DiskImage image = disk.copy_image();
  EXPECT_THAT(reopen_and_list_gaps(), IsEmpty());
  restore_disk(image);
  for (const size_t block_index : {2, 3}) overwrite_block(3, block_index, Bytes(4096, '\0'));
  EXPECT_THAT(reopen_and_list_gaps(), ElementsAre(18));
}

TEST_F(WalTest, RefusesUnknownVersion) {
  write_log(1);
  ASSERT_TRUE(write_wal_manifest(disk, "/wal/manifest", {.version = 5}));
  EXPECT_THAT(open_log().get_error().message, HasSubstr("format version 5"));
}

TEST_F(WalTest, FailedFlushIsFatalAndNeverAcknowledged) {
  write_log(2);
  ASSERT_TRUE(run_for(5ms));
  disk.fail_next_sync();
  append_record(100);
  ASSERT_TRUE(poll_log());
  append_record(100);
  EXPECT_FALSE(run_for(5ms));
  scheduler.run_for(5ms);
  EXPECT_FALSE(poll_log());
  EXPECT_FALSE(wal->close());
  EXPECT_EQ(wal->get_durable_sequence().value, 2);
  EXPECT_THAT(reopen_and_list_gaps(), IsEmpty());
}

TEST_F(WalTest, SizeLimitAndFullDiskEndCapacityUntilRelease) {
  for (const uint64_t disk_bytes : {uint64_t{1} << 30, uint64_t{200} << 10}) {
    restore_disk({});
    disk.set_capacity(disk_bytes);
    write_log(0);
    while (run_for(1ms) && wal->has_capacity()) flush_records(1, 100);
    ASSERT_TRUE(run_for(10ms));
    EXPECT_FALSE(wal->has_capacity());
    EXPECT_GT(wal->get_retained_bytes(), std::min(disk_bytes, options.max_bytes) / 2);
    flush_records(6, 100);  // The reserve.
    EXPECT_LE(disk.get_used_bytes(), options.max_bytes + 4096);
    release_before(acknowledged_sequence);
    ASSERT_TRUE(run_for(250ms));
    EXPECT_TRUE(wal->has_capacity());
    EXPECT_LE(wal->get_retained_bytes(), options.segment_bytes + 4096);
  }
}

TEST_F(WalTest, SpareSegmentsLeaveFreeSpace) {
  disk.set_capacity(400 << 10);
  min_free_bytes = 200 << 10;
  write_log(0);
  while (run_for(1ms) && wal->has_capacity()) flush_records(1, 100);
  EXPECT_THAT(disk.get_used_bytes(),
              testing::AllOf(testing::Gt(160 << 10), testing::Le(200 << 10)));
}

TEST_F(WalTest, DamagedSegmentIsNotRecycled) {
  write_log(20);
  overwrite_block(1, 5, Bytes(4096, '\0'));
  ASSERT_THAT(reopen_and_list_gaps(), ElementsAre(5));
  release_before(20);
  ASSERT_TRUE(run_for(5ms));
  for (int count = 0; count < 60; ++count) {
    flush_records(1, 100);
    // Reopening would erase the damage before the tail reaches it.
    RecordedReplay inspected;
    ASSERT_TRUE(inspect_wal(disk, "/wal", inspected));
    ASSERT_THAT(inspected.gaps, IsEmpty());
  }
}

TEST_F(WalTest, MemoryModeSurvivesKillWithoutFlush) {
  write_log(1, Durability::kMemory);
  append_record(100);
  EXPECT_EQ(wal->get_durable_sequence().value, 2);
  EXPECT_EQ(wal->get_flushed_sequence().value, 1);
  EXPECT_THAT(reopen_and_list_gaps(Durability::kDisk), IsEmpty());
  disk.lose_power(0);
  EXPECT_THAT(reopen_and_list_gaps(), IsEmpty());
  EXPECT_EQ(replay.records, appended);
}

TEST_F(WalTest, InspectionReadsTheMemoryTailOrReportsAGap) {
  write_log(1, Durability::kMemory);
  append_record(100);
  RecordedReplay with_tail;
  EXPECT_FALSE(inspect_wal(disk, "/wal", with_tail, "replica")->is_memory_tail_lost);
  EXPECT_EQ(with_tail.records, appended);
  EXPECT_THAT(with_tail.gaps, IsEmpty());

  disk.erase_shared_memory("cidrel-wal-");
  RecordedReplay without_tail;
  EXPECT_TRUE(inspect_wal(disk, "/wal", without_tail, "replica")->is_memory_tail_lost);
  EXPECT_THAT(without_tail.gaps, ElementsAre(1));
}

TEST_F(WalTest, LogInAnotherDirectoryLeavesMemoryTail) {
  write_log(1, Durability::kMemory);
  append_record(100);
  directory = "/other";
  EXPECT_THAT(reopen_and_list_gaps(Durability::kMemory), IsEmpty());
  directory = "/wal";
  EXPECT_THAT(reopen_and_list_gaps(), IsEmpty());
  EXPECT_EQ(replay.records, appended);
}

TEST_F(WalTest, RestoresMemoryTailOfEarlierRelease) {
  write_log(1, Durability::kMemory);
  disk.erase_shared_memory("cidrel-wal-");
  const std::string name = fmt::format("cidrel-wal-{:016x}", compute_checksum("replica"));
  const uint64_t token = (*read_wal_manifest(disk, "/wal/manifest"))->tail_token;
  MemoryTail::create(disk, name, 4096, token, {1})->append({2}, "unflushed", {});
  appended[2] = "unflushed";
  directory = "/other";
  EXPECT_THAT(reopen_and_list_gaps(), IsEmpty());
  directory = "/wal";
  const simulation::DiskImage image = disk.copy_image();
  for (const bool may_be_copy : {true, false}) {
    restore_disk(image);
    if (!may_be_copy) previous_directory = directory;
    EXPECT_THAT(reopen_and_list_gaps(), IsEmpty());
    EXPECT_EQ(replay.records, appended);
    EXPECT_EQ(disk.map_shared_memory(name, std::nullopt).is_ok(), may_be_copy);
  }
}

TEST_F(WalTest, MemoryModeWithholdsRecordsThatOverflowTail) {
  write_log(0, Durability::kMemory);
  append_record(100);
  append_record(options.buffer_bytes);
  append_record(100);
  EXPECT_EQ(wal->get_durable_sequence().value, 1);
  EXPECT_FALSE(wal->has_capacity());
  ASSERT_TRUE(run_for(20ms));
  EXPECT_EQ(wal->get_durable_sequence().value, 3);
}

TEST_F(WalTest, MemoryModeReportsPowerLossAsLastingGap) {
  write_log(2, Durability::kMemory);
  disk.lose_power();
  EXPECT_THAT(reopen_and_list_gaps(Durability::kMemory), ElementsAre(2));
  flush_records(1, 100);
  EXPECT_THAT(reopen_and_list_gaps(), ElementsAre(2));
  EXPECT_EQ(replay.records, appended);
}

TEST_F(WalTest, MemoryModeSurvivesPowerLossAfterCleanShutdownOnly) {
  write_log(0, Durability::kMemory);
  append_record(100);
  ASSERT_TRUE(wal->close());
  disk.lose_power(0);
  EXPECT_THAT(reopen_and_list_gaps(Durability::kMemory), IsEmpty());
  EXPECT_EQ(replay.records, appended);
  disk.lose_power(0);
  EXPECT_THAT(reopen_and_list_gaps(Durability::kMemory), ElementsAre(1));
}

TEST_F(WalTest, FlushesMakeAMergeYield) {
  const auto runner = runners.create_runner("merge", TaskPriority::kMerge);
  const auto time_merge = [&] {
    const TaskContext context(*runner, TaskPriority::kMerge);
    const auto file = *disk.open_file("/merged", OpenMode::kCreate, Caching::kBuffered);
    scheduler.take_blocking_time();
    for (int count = 0; count < 100; ++count) EXPECT_TRUE(file->write_at(0, "block"));
    return scheduler.take_blocking_time();
  };
  const Duration idle_time = time_merge();
  write_log(3, Durability::kDisk);
  EXPECT_GT(time_merge(), 10 * idle_time);
}

TEST_F(WalTest, MemoryTailDoesNotMatchOldCopyOfDirectory) {
  for (const bool is_copy_from_same_run : {true, false}) {
    restore_disk({});
    write_log(2, Durability::kMemory);
    const simulation::DiskImage image = disk.copy_image();
    if (is_copy_from_same_run) {
      flush_records(1, 100);
    } else {
      ASSERT_THAT(reopen_and_list_gaps(Durability::kMemory), IsEmpty());
    }
    append_record(100);
    restore_disk(image);
    EXPECT_THAT(reopen_and_list_gaps(Durability::kMemory), ElementsAre(2));
  }
}

}  // namespace
}  // namespace cidrel
