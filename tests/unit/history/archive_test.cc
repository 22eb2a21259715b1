#include <gmock/gmock.h>

#include "support/metric_table.h"
#include "unit/history/history_harness.h"

namespace cidrel {
namespace {

class ArchiveTest : public testing::Test, protected HistoryHarness {
 protected:
  ArchiveTest() : HistoryHarness(7) {}

  // Polls a hundred times less often than run_for().
  void run_idle_for(Duration duration) {
    for (const MonotonicTime end = scheduler.get_time() + duration; scheduler.get_time() < end;) {
      run_for(100us);
      scheduler.run_for(10ms);
    }
  }

  double get_unarchived_count(ReplicaIndex index) {
    return collect_metric_table(*replicas[index].history).at("history_unarchived_entries");
  }
};

TEST_F(ArchiveTest, UnfinishedSegmentIsArchivedWithin60SecondsWhileAMinorityIsDown) {
  options = {};
  enable_archive();
  for (ReplicaIndex index = 3; index < 7; ++index) ASSERT_TRUE(open_replica(index));
  for (const uint64_t last : {100, 101, 300}) {
    for (ReplicaIndex index = 3; index < 7; ++index) append_through(index, last);
    EXPECT_GT(get_unarchived_count(6), 0);
    run_idle_for(60s);
    const HistorySource archive = *open_history_archive(archive_disk, {"/archive"}, "cluster");
    EXPECT_TRUE(check_entries(archive, {{1}, {last}}));
    EXPECT_EQ(get_unarchived_count(6), 0);
  }
  EXPECT_THAT(list_segments(archive_disk), testing::SizeIs(3));
  EXPECT_THAT(list_segments(replicas[3].disk), testing::IsEmpty());
}

TEST_F(ArchiveTest, ReplacedDiskDoesNotTakeAnUnmountedDirectoryForANewArchive) {
  options.retention_bytes = 40 << 10;
  options.archive.directory = "/archive";
  for (Replica& replica : replicas)
    ASSERT_TRUE(replica.disk.create_directories("/archive/cluster"));
  start_cluster(1000);
  run_for(500ms);
  ASSERT_TRUE(wait_until([&] { return get_first_local_position(0) > 300; }));
  stop_replica(1);
  replicas[1].disk.wipe();
  ASSERT_TRUE(open_replica(1) && commit_checkpoint(1, 2000));
  run_for(500ms);
  EXPECT_FALSE(replicas[1].disk.list_directory("/archive"));
  EXPECT_LE(get_first_local_position(1), 1001);
  const Result<HistoryPage> page = get_source(1)({Position{1}});
  ASSERT_FALSE(page);
  EXPECT_THAT(page.get_error().message, testing::HasSubstr("mount log.archive_dir"));
}

}  // namespace
}  // namespace cidrel
