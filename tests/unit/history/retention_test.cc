#include <gmock/gmock.h>

#include "unit/history/history_harness.h"

namespace cidrel {
namespace {

class RetentionTest : public testing::Test, protected HistoryHarness {
 protected:
  RetentionTest() : HistoryHarness(5) { options.retention_bytes = 40 << 10; }

  bool wait_for_trim(ReplicaIndex index, uint64_t position) {
    return wait_until([&] { return get_first_local_position(index) > position; });
  }
};

TEST_F(RetentionTest, ArchiveAloneDeletesNothing) {
  options.retention_bytes = 0;
  enable_archive();
  start_cluster(1000);
  run_for(200ms);
  EXPECT_EQ(get_first_local_position(0), 1);
  const HistorySource archive = *open_history_archive(archive_disk, {"/archive"}, "cluster");
  EXPECT_EQ(*verify_history(archive), (PositionRange{{1}, {1000}}));
}

TEST_F(RetentionTest, TrimBoundsDiskAndNamesOldestPosition) {
  start_cluster(2000);
  run_for(100ms);
  EXPECT_GE(replicas[0].disk.get_used_bytes(), options.retention_bytes);
  EXPECT_LE(replicas[0].disk.get_used_bytes(), options.retention_bytes + 2 * options.segment_bytes);
  ASSERT_TRUE(open_replica(0));
  const HistoryPage page = *get_source(0)({Position{1}});
  ASSERT_TRUE(page.is_trimmed);
  EXPECT_TRUE(get_source(0)({page.oldest_position - 1})->is_trimmed);
  EXPECT_TRUE(check_entries(get_source(0), {page.oldest_position, {2000}}));
}

TEST_F(RetentionTest, FiveReplicasUploadAboutOnceAndServeTrimmedEntries) {
  enable_archive();
  start_cluster(2000);
  for (ReplicaIndex index = 0; index < 5; ++index) {
    ASSERT_TRUE(wait_for_trim(index, 1000));
    EXPECT_TRUE(check_entries(get_source(index), {{1}, {2000}}));
  }
  uint64_t raw_bytes = 0;
  for (uint64_t position = 1; position <= 2000; ++position) {
    raw_bytes += make_command(position).size() + 14;
  }
  EXPECT_LT(archive_disk.get_used_bytes(), raw_bytes * 5 / 4);
}

TEST_F(RetentionTest, AnotherReplicaTakesOverUploads) {
  enable_archive();
  start_cluster(500);
  run_for(10ms);
  stop_replica(0);
  stop_replica(1);
  for (ReplicaIndex index = 2; index < 5; ++index) ASSERT_TRUE(commit_checkpoint(index, 2000));
  ASSERT_TRUE(wait_for_trim(4, 1000));
  EXPECT_TRUE(check_entries(get_source(4), {{1}, {2000}}));
}

TEST_F(RetentionTest, OutageDelaysOnlyTrimming) {
  enable_archive();
  archive_disk.crash_process();
  start_cluster(2000);
  run_for(200ms);
  EXPECT_TRUE(replicas[0].status && replicas[0].history->has_capacity());
  EXPECT_EQ(get_first_local_position(0), 1);
  archive_disk.restart();
  ASSERT_TRUE(wait_for_trim(0, 1000));
  archive_disk.wipe();
  EXPECT_FALSE(get_source(0)({Position{1}}));
}

TEST_F(RetentionTest, UnmountedArchiveDirectoryStopsUploadsAndTrimming) {
  options.archive.directory = "/archive";
  simulation::SimulatedFileSystem& disk = replicas[0].disk;
  ASSERT_TRUE(open_replica(1) && open_replica(2));  // They confirm that an archive is new.
  ASSERT_TRUE(open_replica(0) && commit_checkpoint(0, 1000) && wait_for_trim(0, 500));
  run_for(200ms);
  ASSERT_TRUE(remove_recursively(disk, "/archive/cluster") && disk.sync_directory("/archive"));
  ASSERT_TRUE(open_replica(0) && commit_checkpoint(0, 3000));
  run_for(200ms);
  EXPECT_THAT(*disk.list_directory("/archive"), testing::IsEmpty());
  EXPECT_LE(get_first_local_position(0), 1001);
  EXPECT_THAT(get_source(0)({Position{1}}).get_error().message,
              testing::HasSubstr("mount log.archive_dir"));

  ASSERT_TRUE(disk.create_directories("/archive/cluster"));
  run_for(200ms);
  EXPECT_LE(get_first_local_position(0), 1001);
  EXPECT_THAT(get_source(0)({Position{1}}).get_error().message,
              testing::HasSubstr("position 1 is missing from the archive"));
  options.archive.abandoned_location = "/archive/cluster";
  EXPECT_TRUE(open_replica(0) && wait_for_trim(0, 2000));
  const PositionRange range = *get_history_range(get_source(0));
  EXPECT_LE(range.first.value, 1001);
  EXPECT_TRUE(check_entries(get_source(0), range));
  options.archive.abandoned_location = "";

  for (const char* directory : {"", "/new-archive"}) {
    options.archive.directory = directory;
    const Status status = open_replica(0);
    ASSERT_FALSE(status);
    EXPECT_THAT(status.get_error().message,
                testing::HasSubstr(R"(log.abandoned_archive = "/archive/cluster")"));
  }
  options.archive.abandoned_location = "/archive/cluster";
  EXPECT_TRUE(open_replica(0) && commit_checkpoint(0, 5000) && wait_for_trim(0, 4000));
}

TEST_F(RetentionTest, LostObjectsAreUploadedAgainBeforeTrim) {
  options.retention_bytes = 0;
  enable_archive();
  ASSERT_TRUE(open_replica(0) && commit_checkpoint(0, 2000));
  run_for(200ms);
  const std::vector<std::string> paths = list_segments(archive_disk);
  ASSERT_TRUE(archive_disk.remove_file(paths[0]) && archive_disk.remove_file(paths[5]));
  options.retention_bytes = 40 << 10;
  ASSERT_TRUE(open_replica(0) && wait_for_trim(0, 1000));
  EXPECT_TRUE(check_entries(get_source(0), {{1}, {2000}}));
}

TEST_F(RetentionTest, ScrubUploadsALostObjectAgain) {
  options.retention_bytes = 0;
  options.scrub_interval = 100ms;
  enable_archive();
  ASSERT_TRUE(open_replica(0) && commit_checkpoint(0, 1000));
  run_for(200ms);
  ASSERT_TRUE(archive_disk.remove_file(list_segments(archive_disk)[5]));
  run_for(400ms);
  EXPECT_TRUE(
      check_entries(*open_history_archive(archive_disk, {"/archive"}, "cluster"), {{1}, {1000}}));
}

TEST_F(RetentionTest, EmptiedArchiveGetsNoSecondFork) {
  enable_archive();
  replicas[0].log.id = 7;
  ASSERT_TRUE(open_replica(0) && commit_checkpoint(0, 1000) && wait_for_trim(0, 500));
  run_for(200ms);
  for (const std::string& path : archive_disk.list_files())
    ASSERT_TRUE(archive_disk.remove_file(path));
  ASSERT_TRUE(commit_checkpoint(0, 2000));
  run_for(200ms);
  EXPECT_THAT(archive_disk.list_files(), testing::IsEmpty());
}

TEST_F(RetentionTest, RepeatedUpgradeArchivesApartFromTheFirst) {
  enable_archive();
  for (const ReplicaIndex index : {0, 1}) {
    replicas[index].log = {.id = 8 + index, .replaced_ids = {7}};
    replicas[index].branches = {{{{1}, index + 1, index + 1}}};
    ASSERT_TRUE(open_replica(index) && commit_checkpoint(index, 1000, index) &&
                wait_for_trim(index, 500));
    EXPECT_TRUE(check_entries(get_source(index), {{1}, {1000}}, index));
  }
}

TEST_F(RetentionTest, ArchiveReplacesTheBoundsThatEveryReplicaHasLost) {
  enable_archive();
  start_cluster(1000);
  run_for(300ms);
  for (ReplicaIndex index = 0; index < 5; ++index) {
    ASSERT_GT(get_first_local_position(index), 500);
    ASSERT_TRUE(replicas[index].disk.remove_file("/history/bounds") && open_replica(index));
  }
  ASSERT_TRUE(commit_checkpoint(0, 2000) && wait_for_trim(0, 1200));
  EXPECT_TRUE(check_entries(get_source(0), {{1}, {2000}}));
}

TEST_F(RetentionTest, EntriesFromBeforeTheArchiveStayTrimmedOnAReplacedDisk) {
  start_cluster(1000);
  run_for(100ms);
  enable_archive();
  for (ReplicaIndex index = 0; index < 5; ++index)
    ASSERT_TRUE(open_replica(index) && commit_checkpoint(index, 2000));
  for (ReplicaIndex index = 0; index < 5; ++index) ASSERT_TRUE(wait_for_trim(index, 1200));
  stop_replica(4);
  replicas[4].disk.wipe();
  ASSERT_TRUE(open_replica(4) && wait_for_trim(4, 1200));
  ASSERT_TRUE(wait_until([&] { return replicas[4].history->get_missing_count() == 0; }));
  const PositionRange range = *get_history_range(get_source(4));
  EXPECT_THAT(range.first.value, testing::AllOf(testing::Gt(1), testing::Lt(1000)));
  EXPECT_TRUE(check_entries(get_source(4), range));
}

TEST_F(RetentionTest, DamagedUploadIsReplacedBeforeTrim) {
  options.retention_bytes = 0;
  enable_archive();
  ASSERT_TRUE(open_replica(0) && commit_checkpoint(0, 2000));
  run_for(200ms);
  stop_replica(0);
  archive_disk.flip_bit(list_segments(archive_disk)[2], 999);
  options.retention_bytes = 40 << 10;
  ASSERT_TRUE(open_replica(1) && commit_checkpoint(1, 7) && commit_checkpoint(1, 2000));
  ASSERT_TRUE(wait_for_trim(1, 1000));
  EXPECT_TRUE(check_entries(get_source(1), {{1}, {2000}}));
}

TEST_F(RetentionTest, ArchiveOfAnotherLogIsNeitherTrustedNorOverwritten) {
  enable_archive();
  ASSERT_TRUE(open_replica(1) && commit_checkpoint(1, 1000, /*log_id=*/1));
  run_for(200ms);
  const simulation::DiskImage image = archive_disk.copy_image();
  ASSERT_TRUE(open_replica(0) && commit_checkpoint(0, 2000));
  run_for(200ms);
  EXPECT_EQ(get_first_local_position(0), 1);
  EXPECT_EQ(archive_disk.copy_image().files, image.files);
}

TEST_F(RetentionTest, DamagedSegmentIsRepairedFromArchive) {
  options.retention_bytes = 0;
  options.scrub_interval = 5ms;
  enable_archive();
  ASSERT_TRUE(open_replica(0) && commit_checkpoint(0, 500));
  run_for(100ms);
  replicas[0].disk.flip_bit(list_segments(replicas[0].disk)[1], 999);
  ASSERT_TRUE(
      wait_until([&] { return check_entries(get_source(0, false), {{1}, {500}}).is_ok(); }));
}

// The crash hits segment writes, uploads and trims, on the replica's disk or on the archive's.
TEST(RetentionCrashTest, PowerLossAtEveryOperationLosesNothing) {
  for (const bool is_archive_crash : {false, true}) {
    for (uint64_t operation_count = 0;; ++operation_count) {
      SCOPED_TRACE(operation_count);
      HistoryHarness harness(1, operation_count);
      harness.options.retention_bytes = 20 << 10;
      harness.enable_archive();
      HistoryHarness::Replica& replica = harness.replicas[0];
      auto& failing_disk = is_archive_crash ? harness.archive_disk : replica.disk;
      ASSERT_TRUE(harness.open_replica(0));
      failing_disk.crash_after(operation_count);
      for (uint64_t last = 150; last <= 600 && !failing_disk.is_crashed(); last += 150) {
        harness.commit_checkpoint(0, last);
        harness.append_through(0, last + 100);
        harness.run_for(20ms);
      }
      if (!failing_disk.is_crashed()) {
        EXPECT_GT(operation_count, 30);
        break;
      }
      replica.disk.lose_power();
      harness.archive_disk.lose_power();
      harness.archive_disk.restart();
      ASSERT_TRUE(harness.open_replica(0));
      ASSERT_TRUE(check_entries(harness.get_source(0), {{1}, replica.checkpoint_position}));
      ASSERT_TRUE(harness.commit_checkpoint(0, 800));
      ASSERT_TRUE(harness.wait_until([&] { return harness.get_first_local_position(0) > 400; }));
      ASSERT_TRUE(check_entries(harness.get_source(0), {{1}, {800}}));
    }
  }
}

}  // namespace
}  // namespace cidrel
