#include "os/thread_usage.h"

#include <fcntl.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <fstream>
#include <sstream>
#include <string>

#include "os/threads.h"

namespace cidrel {
namespace {

Duration convert_to_duration(const timeval& time) { return time.tv_sec * 1s + time.tv_usec * 1us; }

// The second field of the file, in nanoseconds.
Duration read_run_queue_field(const Descriptor& scheduler_statistics) {
  std::array<char, 64> text{};
  const ssize_t size = pread(scheduler_statistics.get(), text.data(), text.size(), 0);
  char* end = text.data() + std::max<ssize_t>(size, 0);
  const char* separator = std::find(text.data(), end, ' ');
  int64_t nanoseconds = 0;
  if (separator != end) std::from_chars(separator + 1, end, nanoseconds);
  return Duration(nanoseconds);
}

}  // namespace

Duration read_run_queue_time(pid_t thread) {
  const std::string path = "/proc/self/task/" + std::to_string(thread) + "/schedstat";
  return read_run_queue_field(Descriptor(open(path.c_str(), O_RDONLY | O_CLOEXEC)));
}

// See proc_stat(5).
Duration read_idle_time() {
  std::ifstream file("/proc/stat");
  std::string line;
  std::getline(file, line);  // The sum of all cores.
  int64_t tick_count = 0;
  while (std::getline(file, line) && line.starts_with("cpu")) {
    std::istringstream fields(line.substr(3));
    int core = 0;
    int64_t busy_ticks = 0;
    int64_t idle_ticks = 0;
    int64_t io_wait_ticks = 0;
    fields >> core >> busy_ticks >> busy_ticks >> busy_ticks >> idle_ticks >> io_wait_ticks;
    if (std::ranges::binary_search(list_usable_cores(), core))
      tick_count += idle_ticks + io_wait_ticks;
  }
  return tick_count * (Duration(1s) / sysconf(_SC_CLK_TCK));
}

ThreadUsageReader::ThreadUsageReader()
    : scheduler_statistics_(open("/proc/thread-self/schedstat", O_RDONLY | O_CLOEXEC)) {}

ThreadUsage ThreadUsageReader::read_usage() const {
  rusage usage{};
  getrusage(RUSAGE_THREAD, &usage);
  return {.cpu_time = convert_to_duration(usage.ru_utime) + convert_to_duration(usage.ru_stime),
          .run_queue_time = read_run_queue_field(scheduler_statistics_),
          .block_count = usage.ru_nvcsw,
          .page_fault_count = usage.ru_minflt + usage.ru_majflt};
}

}  // namespace cidrel
