#pragma once

#include <sys/types.h>

#include <cstdint>
#include <optional>
#include <string>

namespace cidrel {

struct ProcessUsage {
  double cpu_seconds = 0;
  uint64_t resident_bytes = 0;
};
// Returns nothing if the process has ended.
std::optional<ProcessUsage> read_process_usage(pid_t pid);

struct MemorySpace {
  uint64_t available_bytes = UINT64_MAX;
  uint64_t total_bytes = UINT64_MAX;
};

// The functions below read /proc and /sys under `root_directory`. They cover the process's control
// groups, of version 1 and 2, and their ancestors.

// Returns the memory that this process could still use: the lesser of the machine's and the control
// groups' headroom.
MemorySpace measure_process_memory_space(const std::string& root_directory = "");

// Returns the lowest CPU quota in whole cores, at least 1, or SIZE_MAX if there is none.
size_t read_cpu_quota_cores(const std::string& root_directory = "");

}  // namespace cidrel
