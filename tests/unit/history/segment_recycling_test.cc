#include <gtest/gtest.h>

#include <filesystem>

#include "base/task_context.h"
#include "disk/posix_file_system.h"
#include "history/segment/segment_catalog.h"
#include "support/temporary_directory.h"

namespace cidrel {
namespace {

constexpr uint64_t kMaxSpareBytes = 1 << 20;

// Runs a function at the first pause of a task.
struct InterruptingRunner : TaskRunner {
  void submit(std::function<void()> /*work*/, std::function<void()> /*completion*/) override {}
  bool pause_for(Duration /*duration*/) override {
    if (interruption) std::exchange(interruption, {})();
    return true;
  }

  std::function<void()> interruption;
};

class SegmentRecyclingTest : public testing::Test {
 protected:
  // Each block holds one entry, whose command is `command`.
  PositionRange write_segment(uint64_t first, int block_count, ByteView command,
                              const std::string& reused_path = {}) {
    auto writer =
        *SegmentWriter::create(*file_system, catalog.get_directory(), {first}, reused_path);
    for (int count = 0; count < block_count; ++count) {
      EXPECT_TRUE(writer.append_block(encode_values(HistoryEntry{.command = command}), 1));
    }
    const SegmentInfo segment = *writer.finish();
    EXPECT_TRUE(catalog.add_segment(segment));
    return segment.range;
  }

  TemporaryDirectory directory;
  std::unique_ptr<FileSystem> file_system = create_posix_file_system();
  SegmentCatalog catalog{*file_system, directory.get_path(), "cluster"};
};

TEST_F(SegmentRecyclingTest, AShorterSegmentOverwritesTheTrimmedFile) {
  write_segment(1, 1000, "old");
  ASSERT_TRUE(catalog.trim_before({1001}, kMaxSpareBytes));
  const std::string spare_path = catalog.take_spare_path(kMaxSpareBytes);
  ASSERT_TRUE(std::filesystem::exists(spare_path));
  const PositionRange range = write_segment(1001, 2, "new", spare_path);
  EXPECT_FALSE(std::filesystem::exists(spare_path));
  EXPECT_TRUE(catalog.verify_segment(range));
  const Bytes entry = encode_values(HistoryEntry{.command = "new"});
  EXPECT_EQ(catalog.read({range.first})->entries, entry + entry);
}

TEST_F(SegmentRecyclingTest, FullAndPartialSegmentsEachGetAFileOfTheirSize) {
  const uint64_t full_bytes =
      std::filesystem::file_size(catalog.get_path(write_segment(1, 1000, "old")));
  const uint64_t partial_bytes =
      std::filesystem::file_size(catalog.get_path(write_segment(1001, 300, "old")));
  ASSERT_TRUE(catalog.trim_before({1301}, kMaxSpareBytes));
  for (const uint64_t file_bytes : {partial_bytes, full_bytes}) {
    EXPECT_EQ(std::filesystem::file_size(catalog.take_spare_path(file_bytes)), file_bytes);
  }
}

TEST_F(SegmentRecyclingTest, AFileWithAHardLinkIsNotReused) {
  const std::string path = catalog.get_path(write_segment(1, 10, "old"));
  std::filesystem::create_hard_link(path, path + ".link");
  ASSERT_TRUE(catalog.trim_before({11}, kMaxSpareBytes));
  EXPECT_EQ(catalog.take_spare_path(kMaxSpareBytes), "");
  EXPECT_TRUE(verify_block_file(*file_system, path + ".link"));
}

TEST_F(SegmentRecyclingTest, AFileWithAReaderIsNotReused) {
  const PositionRange range = write_segment(1, 10, "old");
  InterruptingRunner runner;
  runner.interruption = [&] { EXPECT_TRUE(catalog.trim_before({11}, kMaxSpareBytes)); };
  const TaskContext context(runner, TaskPriority::kScrub);
  EXPECT_TRUE(catalog.verify_segment(range));
  EXPECT_EQ(catalog.get_summary().segment_count, 0);
  EXPECT_EQ(catalog.take_spare_path(kMaxSpareBytes), "");
}

}  // namespace
}  // namespace cidrel
