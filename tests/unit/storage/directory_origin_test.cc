#include "replica/directory_origin.h"

#include <gtest/gtest.h>

#include "disk/file_util.h"
#include "protocol/log/wal_replay.h"
#include "support/simulated_file_system.h"

namespace cidrel {
namespace {

TEST(DirectoryOriginTest, FilesOfACopyAreDurableBeforeTheReplicaUsesThem) {
  simulation::Scheduler scheduler;
  simulation::SimulatedFileSystem file_system(scheduler);
  const std::array paths{"/data/settings", "/data/wal/segment", "/data/checkpoint/state",
                         "/data/history/1.segment"};
  for (const char* path : paths) {
    ASSERT_TRUE(file_system.create_directories(get_parent_path(path)));
  }
  for (const char* path : paths) {
    const auto file = file_system.open_file(path, OpenMode::kCreate, Caching::kBuffered);
    ASSERT_TRUE((*file)->write_at(0, "content"));
  }

  const RestoredReplica restored{.lineage = LogLineage{.id = make_log_id(1)}};
  ASSERT_EQ(DirectoryOrigin::open(file_system, "/data", "test", {}, restored, 1)->get_trust(),
            DiskTrust::kCopied);
  file_system.lose_power(/*keep_probability=*/0);
  file_system.restart();
  for (const char* path : paths) {
    const Result<Bytes> content = read_whole_file(file_system, path);
    EXPECT_TRUE(content && *content == "content") << path;
  }
}

class RebootDetectionTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(machine_.create_directories("/data/wal"));
    ASSERT_TRUE(start_replica(machine_, 10));
    ASSERT_FALSE(start_replica(machine_, 20));
  }

  // Returns whether the start counts as a reboot.
  bool start_replica(FileSystem& machine, uint64_t last_sequence, bool takes_part = true) {
    const RestoredReplica restored{.lineage = LogLineage{}};
    DirectoryOrigin origin =
        *DirectoryOrigin::open(machine, "/data", "test", {last_sequence}, restored, ++boot_nonce_);
    EXPECT_EQ(origin.get_trust(), DiskTrust::kOriginal);
    origin.set_high_water_mark({last_sequence}, takes_part);
    return origin.was_mark_missing();
  }

  simulation::Scheduler scheduler_;
  simulation::SimulatedFileSystem machine_{scheduler_};
  uint64_t boot_nonce_ = 0;
};

// The mark of the first machine cannot expose a rollback of what the second has written.
TEST_F(RebootDetectionTest, DeviceThatReturnsFromAnotherMachineCountsAsRebooted) {
  simulation::SimulatedFileSystem other_machine(scheduler_);
  other_machine.restore_image(machine_.copy_image());
  other_machine.restart();
  ASSERT_TRUE(start_replica(other_machine, 20));
  machine_.restore_image(other_machine.copy_image());
  machine_.restart();
  EXPECT_TRUE(start_replica(machine_, 30, /*takes_part=*/false));
  EXPECT_TRUE(start_replica(machine_, 30));
  EXPECT_FALSE(start_replica(machine_, 40));
}

class StoredTrustTest : public testing::Test {
 protected:
  // A directory that has a log and no `identity.origin` is a copy.
  void SetUp() override {
    ASSERT_TRUE(file_system_.create_directories("/data/wal"));
    ASSERT_EQ(open_after_reboot(100, 1), DiskTrust::kCopied);
  }

  DiskTrust open_directory(uint64_t last_sequence, uint32_t incarnation) {
    RestoredReplica restored{.lineage = LogLineage{.id = make_log_id(1)}};
    restored.metadata.disk_state =
        last_sequence > 0 ? DiskState::kConfirmed : DiskState::kIncomplete;
    restored.metadata.incarnations.values[0] = incarnation;
    origin_ = *DirectoryOrigin::open(file_system_, "/data", "test", {last_sequence}, restored, 1);
    return origin_.get_trust();
  }

  DiskTrust open_after_reboot(uint64_t last_sequence, uint32_t incarnation) {
    origin_ = {};
    file_system_.lose_power(/*keep_probability=*/1);
    file_system_.restart();
    return open_directory(last_sequence, incarnation);
  }

  simulation::Scheduler scheduler_;
  simulation::SimulatedFileSystem file_system_{scheduler_};
  DirectoryOrigin origin_;
};

TEST_F(StoredTrustTest, EndsWithTheFirstRecordOfANewLog) {
  EXPECT_EQ(open_after_reboot(0, 0), DiskTrust::kCopied);
  origin_.set_high_water_mark({1}, /*is_participating=*/true);
  EXPECT_EQ(open_directory(1, 2), DiskTrust::kOriginal);
  EXPECT_EQ(open_directory(100, 2), DiskTrust::kOriginal);
}

TEST_F(StoredTrustTest, HoldsForATruncatedLogUntilItsNextRecord) {
  EXPECT_EQ(open_after_reboot(50, 1), DiskTrust::kCopied);
  EXPECT_EQ(open_after_reboot(50, 1), DiskTrust::kCopied);
  origin_.set_high_water_mark({51}, /*is_participating=*/true);
  EXPECT_EQ(open_directory(51, 1), DiskTrust::kOriginal);
}

TEST_F(StoredTrustTest, HoldsForALogThatReturnsAfterAReboot) {
  EXPECT_EQ(open_after_reboot(0, 0), DiskTrust::kCopied);
  EXPECT_EQ(open_directory(100, 1), DiskTrust::kCopied);
}

TEST_F(StoredTrustTest, HoldsForALogThatReturnsAfterAShorterOne) {
  EXPECT_EQ(open_after_reboot(50, 1), DiskTrust::kCopied);
  origin_.set_high_water_mark({51}, /*is_participating=*/false);
  EXPECT_EQ(open_after_reboot(100, 1), DiskTrust::kCopied);
}

TEST_F(StoredTrustTest, HoldsForALogThatReturnsWithoutAReboot) {
  EXPECT_EQ(open_directory(0, 0), DiskTrust::kRolledBack);
  EXPECT_EQ(open_directory(100, 1), DiskTrust::kRolledBack);
}

}  // namespace
}  // namespace cidrel
