#include "os/resource_usage.h"

#include <gtest/gtest.h>

#include "os/text_file.h"
#include "support/temporary_directory.h"

namespace cidrel {
namespace {

class ControlGroupTest : public testing::Test {
 protected:
  ControlGroupTest() { write_file("proc/meminfo", "MemTotal: 1000 kB\nMemAvailable: 500 kB\n"); }

  void write_file(const std::string& path, std::string_view text) {
    ASSERT_TRUE(write_text_file(root_.get_path() + "/" + path, text, 0600));
  }

  // Returns the available and the total bytes.
  std::pair<int, int> measure_memory() const {
    const MemorySpace space = measure_process_memory_space(root_.get_path());
    return {space.available_bytes, space.total_bytes};
  }

  size_t read_quota_cores() const { return read_cpu_quota_cores(root_.get_path()); }

  TemporaryDirectory root_;
};

TEST_F(ControlGroupTest, Version2LimitsOfAnAncestorApply) {
  write_file("proc/self/cgroup", "0::/slice/service\n");
  write_file("sys/fs/cgroup/slice/service/memory.max", "max\n");
  write_file("sys/fs/cgroup/slice/service/cpu.max", "max 100000\n");
  EXPECT_EQ(measure_memory(), std::pair(512'000, 1'024'000));
  EXPECT_EQ(read_quota_cores(), SIZE_MAX);

  write_file("sys/fs/cgroup/slice/memory.max", "9000\n");
  write_file("sys/fs/cgroup/slice/memory.stat", "anon 1000\nfile 5000\nshmem 200\n");
  write_file("sys/fs/cgroup/slice/cpu.max", "250000 100000\n");
  EXPECT_EQ(measure_memory(), std::pair(7800, 9000));
  EXPECT_EQ(read_quota_cores(), 2);

  write_file("sys/fs/cgroup/slice/memory.high", "1100\n");
  write_file("sys/fs/cgroup/slice/service/cpu.max", "50000 100000\n");
  EXPECT_EQ(measure_memory(), std::pair(0, 1100));
  EXPECT_EQ(read_quota_cores(), 1);
}

TEST_F(ControlGroupTest, Version1GroupMayBeMountedInPlaceOfTheRoot) {
  write_file("proc/self/cgroup",
             "4:memory:/docker/a\n3:cpuset:/b\n2:cpu,cpuacct:/docker/a\n0::/\n");
  write_file("sys/fs/cgroup/memory/memory.limit_in_bytes", "9223372036854771712\n");
  write_file("sys/fs/cgroup/cpu/cpu.cfs_quota_us", "-1\n");
  for (const std::string directory : {"sys/fs/cgroup/cpu", "sys/fs/cgroup/cpu/b"}) {
    write_file(directory + "/cpu.cfs_period_us", "100000\n");
  }
  write_file("sys/fs/cgroup/cpu/b/cpu.cfs_quota_us", "100000\n");
  EXPECT_EQ(measure_memory(), std::pair(512'000, 1'024'000));
  EXPECT_EQ(read_quota_cores(), SIZE_MAX);

  write_file("sys/fs/cgroup/memory/memory.limit_in_bytes", "9000\n");
  write_file("sys/fs/cgroup/memory/memory.stat",
             "rss 1\ntotal_cache 5000\ntotal_rss 1000\ntotal_rss_huge 7\ntotal_shmem 200\n");
  write_file("sys/fs/cgroup/cpu/cpu.cfs_quota_us", "400000\n");
  EXPECT_EQ(measure_memory(), std::pair(7800, 9000));
  EXPECT_EQ(read_quota_cores(), 4);
}

}  // namespace
}  // namespace cidrel
