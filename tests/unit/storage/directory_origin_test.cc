#include "replica/directory_origin.h"

#include <gtest/gtest.h>

#include "disk/file_util.h"
#include "protocol/wal_replay.h"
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

}  // namespace
}  // namespace cidrel
