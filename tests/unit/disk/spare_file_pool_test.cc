#include "disk/spare_file_pool.h"

#include <gmock/gmock.h>

#include "support/simulated_file_system.h"

namespace cidrel {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class SpareFilePoolTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(disk_.create_directories("/files"));
    pool_.set_capacity(10'000);
  }

  void recycle_new_file(size_t size) {
    ASSERT_TRUE(replace_file_atomically(disk_, "/files/old", Bytes(size, 'x')));
    ASSERT_TRUE(pool_.recycle_file("/files/old"));
  }

  simulation::Scheduler scheduler_;
  simulation::SimulatedFileSystem disk_{scheduler_};
  SpareFilePool pool_{disk_, "/files"};
};

TEST_F(SpareFilePoolTest, ReturnsTheLargestFileThatNeedsLittleTruncation) {
  for (const size_t size : {500, 900, 901}) recycle_new_file(size);
  EXPECT_EQ(disk_.get_content(pool_.take_path(800)).size(), 900);
  EXPECT_EQ(disk_.get_content(pool_.take_path(800)).size(), 500);
  EXPECT_EQ(pool_.take_path(800), "");
  EXPECT_EQ(pool_.get_byte_count(), 901);
}

TEST_F(SpareFilePoolTest, RemovesTheOldestFilesBeyondTheCapacity) {
  for (const size_t size : {5000, 6000, 10'001}) recycle_new_file(size);
  ASSERT_TRUE(pool_.remove_surplus());
  EXPECT_EQ(disk_.get_used_bytes(), 6000);
  EXPECT_FALSE(pool_.has_surplus());
  pool_.set_capacity(0);
  EXPECT_TRUE(pool_.has_surplus());
  ASSERT_TRUE(pool_.remove_surplus());
  EXPECT_THAT(disk_.list_files(), IsEmpty());
}

TEST_F(SpareFilePoolTest, AdoptsOnlySpareFilesAndNeverReusesTheirNames) {
  for (const std::string name : {"spare-1.tmp", "spare-1", "state-1.tmp", "manifest"}) {
    ASSERT_TRUE(replace_file_atomically(disk_, "/files/new", Bytes(100, 'x')));
    ASSERT_TRUE(disk_.rename_file("/files/new", "/files/" + name));
    EXPECT_EQ(pool_.adopt_file(name), name == "spare-1.tmp");
  }
  recycle_new_file(200);
  EXPECT_EQ(disk_.get_content(pool_.take_path(200)).size(), 200);
  EXPECT_EQ(disk_.get_content(pool_.take_path(200)).size(), 100);
}

TEST_F(SpareFilePoolTest, BoundsTheFileCount) {
  for (size_t count = 0; count <= SpareFilePool::kMaxFileCount; ++count) recycle_new_file(1);
  ASSERT_TRUE(pool_.remove_surplus());
  EXPECT_EQ(disk_.list_files().size(), SpareFilePool::kMaxFileCount);
}

TEST_F(SpareFilePoolTest, PowerLossLeavesOnlyATemporaryName) {
  recycle_new_file(100);
  disk_.lose_power(0);
  EXPECT_THAT(disk_.list_files(), ElementsAre(testing::EndsWith(std::string(kTemporarySuffix))));
}

}  // namespace
}  // namespace cidrel
