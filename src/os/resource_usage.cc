#include "os/resource_usage.h"

#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <ctime>
#include <fstream>
#include <vector>

namespace cidrel {
namespace {

// Returns the number after `label` in a text file of the kernel, or its first word without a label.
std::optional<uint64_t> read_kernel_value(const std::string& path, std::string_view label = {}) {
  std::ifstream input(path);
  for (std::string word; !label.empty() && input >> word && word != label;) {
  }
  uint64_t value = 0;
  return input >> value ? std::optional(value) : std::nullopt;
}

struct ControlGroup {
  std::string directory;
  bool is_version_1 = false;
};

// Returns the process's groups that may have `controller`, and their ancestors. Some may not exist:
// a container without a namespace for them has its own group mounted in place of the root.
std::vector<ControlGroup> list_control_groups(const std::string& root_directory,
                                              const std::string& controller) {
  std::vector<ControlGroup> groups;
  std::ifstream membership(root_directory + "/proc/self/cgroup");
  // A line is "HIERARCHY:CONTROLLER,CONTROLLER:PATH". That of version 2 names no controller.
  for (std::string hierarchy, controllers, path; std::getline(membership, hierarchy, ':') &&
                                                 std::getline(membership, controllers, ':') &&
                                                 std::getline(membership, path);) {
    const bool is_version_1 = !controllers.empty();
    if (is_version_1 && ("," + controllers + ",").find("," + controller + ",") == std::string::npos)
      continue;
    if (!path.ends_with('/')) path += '/';
    while (path.starts_with('/')) {
      path.resize(path.rfind('/'));
      groups.push_back({fmt::format("{}/sys/fs/cgroup/{}{}", root_directory,
                                    is_version_1 ? controller : "", path),
                        is_version_1});
    }
  }
  return groups;
}

}  // namespace

std::optional<ProcessUsage> read_process_usage(pid_t pid) {
  clockid_t clock = 0;
  timespec time{};
  uint64_t virtual_pages = 0;
  uint64_t resident_pages = 0;
  std::ifstream memory(fmt::format("/proc/{}/statm", pid));
  if (!(memory >> virtual_pages >> resident_pages) || ::clock_getcpuclockid(pid, &clock) != 0 ||
      ::clock_gettime(clock, &time) != 0) {
    return std::nullopt;
  }
  return ProcessUsage{static_cast<double>(time.tv_sec) + 1e-9 * static_cast<double>(time.tv_nsec),
                      resident_pages * ::getpagesize()};
}

MemorySpace measure_process_memory_space(const std::string& root_directory) {
  MemorySpace space;
  const auto total_kib = read_kernel_value(root_directory + "/proc/meminfo", "MemTotal:");
  const auto available_kib = read_kernel_value(root_directory + "/proc/meminfo", "MemAvailable:");
  if (total_kib && available_kib) space = {*available_kib << 10, *total_kib << 10};

  const uint64_t machine_bytes = space.total_bytes;
  for (const auto& [directory, is_version_1] : list_control_groups(root_directory, "memory")) {
    const auto read_limit = [&](const char* name) {
      return read_kernel_value(directory + name).value_or(UINT64_MAX);
    };
    // Above memory.high, the kernel stalls each allocation that it cannot reclaim memory for.
    const uint64_t limit = is_version_1
                               ? read_limit("/memory.limit_in_bytes")
                               : std::min(read_limit("/memory.max"), read_limit("/memory.high"));
    if (limit >= machine_bytes) continue;
    // The page cache is reclaimable, so it does not count.
    const std::string path = directory + "/memory.stat";
    const uint64_t used =
        read_kernel_value(path, is_version_1 ? "total_rss" : "anon").value_or(0) +
        read_kernel_value(path, is_version_1 ? "total_shmem" : "shmem").value_or(0);
    space = {std::min(space.available_bytes, limit - std::min(limit, used)),
             std::min(space.total_bytes, limit)};
  }
  return space;
}

size_t read_cpu_quota_cores(const std::string& root_directory) {
  size_t core_count = SIZE_MAX;
  for (const auto& [directory, is_version_1] : list_control_groups(root_directory, "cpu")) {
    // A group without a quota has -1 in version 1, and "max" in version 2.
    int64_t quota_us = 0;
    int64_t period_us = 0;
    if (is_version_1) {
      std::ifstream(directory + "/cpu.cfs_quota_us") >> quota_us;
      std::ifstream(directory + "/cpu.cfs_period_us") >> period_us;
    } else {
      std::ifstream(directory + "/cpu.max") >> quota_us >> period_us;
    }
    if (quota_us > 0 && period_us > 0) {
      core_count = std::clamp<size_t>(quota_us / period_us, 1, core_count);
    }
  }
  return core_count;
}

}  // namespace cidrel
