#include "disk/posix_file_system.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <sys/wait.h>

#include <csignal>
#include <future>

#include "base/hash.h"
#include "disk/file_util.h"
#include "disk/spare_file_pool.h"
#include "net/event_loop.h"
#include "support/temporary_directory.h"

namespace cidrel {
namespace {

using testing::ElementsAre;

// The parameter is the parent directory. tmpfs has no direct I/O on older kernels.
class PosixFileSystemTest : public testing::TestWithParam<std::string> {
 protected:
  std::string get_path(std::string_view name) { return join_path(directory_.get_path(), name); }

  TemporaryDirectory directory_{GetParam()};
  std::unique_ptr<FileSystem> file_system_ = create_posix_file_system();
};

INSTANTIATE_TEST_SUITE_P(DiskAndTmpfs, PosixFileSystemTest,
                         testing::Values(std::filesystem::temp_directory_path(), "/dev/shm"));

TEST_P(PosixFileSystemTest, ReplacesAndReadsFileOfUnalignedSize) {
  ASSERT_TRUE(file_system_->create_directories(get_path("a/b")));
  for (const size_t size : {300001, 0, 4096, 5}) {
    ASSERT_TRUE(replace_file_atomically(*file_system_, get_path("a/b/file"), Bytes(size, 'x')));
    EXPECT_EQ(*read_whole_file(*file_system_, get_path("a/b/file")), Bytes(size, 'x'));
  }
  EXPECT_THAT(*file_system_->list_directory(get_path("a/b")), ElementsAre("file"));
  ASSERT_TRUE(remove_recursively(*file_system_, get_path("a")));
  EXPECT_EQ(file_system_->list_directory(get_path("a")).get_error().error_number, ENOENT);
}

TEST_P(PosixFileSystemTest, SymbolicLinkCountsAsAnotherName) {
  ASSERT_TRUE(replace_file_atomically(*file_system_, get_path("target"), "x"));
  std::filesystem::create_symlink(get_path("target"), get_path("link"));
  for (const std::string_view name : {"target", "link"}) {
    const auto file = *file_system_->open_file(get_path(name), OpenMode::kRead, Caching::kBuffered);
    EXPECT_EQ(file->has_more_links_than(1), name == "link");
  }
}

TEST_P(PosixFileSystemTest, FileWithAnotherLinkIsNotRecycled) {
  ASSERT_TRUE(replace_file_atomically(*file_system_, get_path("target"), "x"));
  std::filesystem::create_hard_link(get_path("target"), get_path("hard"));
  std::filesystem::create_symlink(get_path("target"), get_path("symbolic"));
  SpareFilePool pool(*file_system_, directory_.get_path());
  pool.set_capacity(100);
  ASSERT_TRUE(pool.recycle_file(get_path("hard")));
  ASSERT_TRUE(pool.recycle_file(get_path("symbolic")));
  EXPECT_THAT(*file_system_->list_directory(directory_.get_path()), ElementsAre("target"));
  EXPECT_EQ(*read_whole_file(*file_system_, get_path("target")), "x");
}

TEST(DiskQuotaTest, LowestLimitBoundsTheSpace) {
  const auto compute_space = [](const dqblk& quota) {
    const DiskSpace space = limit_space_to_quota({50'000, 100'000}, quota);
    return std::pair<int, int>(space.available_bytes, space.total_bytes);
  };
  EXPECT_EQ(compute_space({.dqb_curspace = 240}), std::pair(50'000, 100'000));
  EXPECT_EQ(compute_space({.dqb_bhardlimit = 1000}), std::pair(50'000, 100'000));
  EXPECT_EQ(compute_space({.dqb_bhardlimit = 10, .dqb_curspace = 240}), std::pair(10'000, 10'240));
  EXPECT_EQ(compute_space({.dqb_bhardlimit = 10, .dqb_bsoftlimit = 1, .dqb_curspace = 2000}),
            std::pair(0, 1024));
  EXPECT_EQ(limit_space_to_quota({}, {.dqb_ihardlimit = 100, .dqb_curinodes = 60}).available_inodes,
            40u);
}

TEST_P(PosixFileSystemTest, GradualRemovalShortensOpenFile) {
  const auto file = *file_system_->open_file(get_path("f"), OpenMode::kCreate, Caching::kBuffered);
  ASSERT_TRUE(file->resize(uint64_t{100} << 20));
  ASSERT_TRUE(remove_file_gradually(*file_system_, get_path("f")));
  EXPECT_LE(*file->get_size(), uint64_t{16} << 20);
  EXPECT_THAT(*file_system_->list_directory(directory_.get_path()), testing::IsEmpty());
  EXPECT_TRUE(remove_file_gradually(*file_system_, get_path("f")));
}

TEST_P(PosixFileSystemTest, GradualRemovalLeavesLinkedContentIntact) {
  constexpr uint64_t kSize = uint64_t{100} << 20;
  ASSERT_TRUE(replace_file_atomically(*file_system_, get_path("f"), ""));
  std::filesystem::resize_file(get_path("f"), kSize);
  std::filesystem::create_hard_link(get_path("f"), get_path("copy"));
  std::filesystem::create_symlink(get_path("copy"), get_path("symlink"));
  ASSERT_TRUE(remove_file_gradually(*file_system_, get_path("f")));
  ASSERT_TRUE(remove_file_gradually(*file_system_, get_path("symlink")));
  EXPECT_THAT(*file_system_->list_directory(directory_.get_path()), ElementsAre("copy"));
  EXPECT_EQ(std::filesystem::file_size(get_path("copy")), kSize);
}

TEST_P(PosixFileSystemTest, WaitForOrphanedWritesLastsUntilTheFileIsReleased) {
  EXPECT_TRUE(wait_for_orphaned_writes(get_path("missing")));
  ASSERT_TRUE(file_system_->create_directories(get_path("lost+found")));
  ASSERT_TRUE(replace_file_atomically(*file_system_, get_path("f"), "content"));
  auto file = *file_system_->open_file(get_path("f"), OpenMode::kUpdate, Caching::kDirect);
  auto result = std::async(std::launch::async, wait_for_orphaned_writes, directory_.get_path());
  EXPECT_EQ(result.wait_for(50ms), std::future_status::timeout);
  file.reset();
  EXPECT_TRUE(result.get());
}

TEST_P(PosixFileSystemTest, WriteOfKilledProcessDoesNotOverwriteItsSuccessor) {
  constexpr size_t kWriteCount = 8;
  constexpr size_t kWriteBytes = 256 << 10;
  constexpr size_t kLastOffset = kWriteCount * kWriteBytes - kIoAlignment;
  const AlignedBuffer old_content(kWriteBytes);
  const AlignedBuffer new_content(kIoAlignment);
  std::ranges::fill(old_content.get_bytes(), 'o');
  std::ranges::fill(new_content.get_bytes(), 'n');
  const auto open_file = [&] {
    return *file_system_->open_file(get_path("f"), OpenMode::kUpdate, Caching::kDirect);
  };
  file_system_ =
      create_posix_file_system(DescriptorWatcher{[](int) { return Status(); }, [](int) {}});
  ASSERT_TRUE(
      replace_file_atomically(*file_system_, get_path("f"), Bytes(kWriteCount * kWriteBytes, 'x')));
  for (int round = 0; round < 20; ++round) {
    const pid_t child = ::fork();
    ASSERT_GE(child, 0);
    if (child == 0) {
      const auto file = open_file();
      const auto queue = file_system_->create_write_queue(kWriteCount, [] {});
      for (size_t index = 0; index < kWriteCount; ++index) {
        queue->submit(*file, index * kWriteBytes, view_bytes(old_content.get_bytes()), index);
      }
      std::ignore = std::raise(SIGKILL);
    }
    ASSERT_EQ(::waitpid(child, nullptr, 0), child);
    ASSERT_TRUE(wait_for_orphaned_writes(directory_.get_path()));
    const auto file = open_file();
    ASSERT_TRUE(file->write_at(kLastOffset, view_bytes(new_content.get_bytes())));
    ASSERT_TRUE(file->sync());
    ASSERT_EQ(*read_file_range(*file, kLastOffset, 1), "n");
  }
}

TEST_P(PosixFileSystemTest, WriteQueuesWakeOwnerForEachCompletion) {
  for (const bool allows_uring : {false, true}) {
    const auto loop = *EventLoop::create(PollMode::kOff);
    const DescriptorWatcher watcher{
        [&](int descriptor) { return loop->add_descriptor(descriptor, EPOLLIN, [](uint32_t) {}); },
        [&](int descriptor) { loop->remove_descriptor(descriptor); }};
    file_system_ = create_posix_file_system(allows_uring ? std::optional(watcher) : std::nullopt);
    const auto file = *file_system_->open_file(get_path("f"), OpenMode::kCreate, Caching::kDirect);
    const auto read_only =
        *file_system_->open_file(get_path("f"), OpenMode::kRead, Caching::kDirect);
    const AlignedBuffer buffer(kIoAlignment);
    std::ranges::fill(buffer.get_bytes(), 'q');
    const auto queue = file_system_->create_write_queue(2, [&] { loop->wake(); });
    uint64_t round_count = 0;
    int outstanding_count = 0;
    // The loop sleeps without a timeout, so a lost notification hangs the test.
    loop->run([&] {
      for (; const auto completion = queue->take_completion(); --outstanding_count) {
        EXPECT_EQ(completion->status.is_ok(), completion->tag == 0);
      }
      if (outstanding_count == 0 && round_count == 20) {
        loop->stop();
      } else if (outstanding_count == 0) {
        queue->submit(*file, round_count++ * kIoAlignment, view_bytes(buffer.get_bytes()), 0);
        queue->submit(*read_only, 0, view_bytes(buffer.get_bytes()), 1);
        outstanding_count = 2;
      }
      return kNever;
    });
    EXPECT_EQ(*read_whole_file(*file_system_, get_path("f")), Bytes(20 * kIoAlignment, 'q'));
  }
}

TEST_P(PosixFileSystemTest, SharedMemoryOutlivesItsMapping) {
  const std::string name = fmt::format("cidrel-test-{:x}", compute_checksum(directory_.get_path()));
  (*file_system_->map_shared_memory(name, 8192))->get_bytes()[8191] = 'z';
  EXPECT_EQ((*file_system_->map_shared_memory(name, std::nullopt))->get_bytes().back(), 'z');
  EXPECT_EQ((*file_system_->map_shared_memory(name, 8192))->get_bytes().back(), '\0');
  ASSERT_TRUE(file_system_->remove_shared_memory(name));
  EXPECT_EQ(file_system_->map_shared_memory(name, std::nullopt).get_error().error_number, ENOENT);
}

TEST_P(PosixFileSystemTest, DirectoryLockIsExclusive) {
  auto lock = *lock_directory(get_path("data"));
  EXPECT_THAT(lock_directory(get_path("data")).get_error().message, testing::HasSubstr("in use"));
  lock.reset();
  EXPECT_TRUE(lock_directory(get_path("data")));
}

}  // namespace
}  // namespace cidrel
