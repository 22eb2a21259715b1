#include "os/descriptor.h"

#include <fcntl.h>
#include <sys/resource.h>

#include <algorithm>

namespace cidrel {

uint64_t raise_open_file_limit() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  const rlimit raised_limit{limit.rlim_max, limit.rlim_max};
  return setrlimit(RLIMIT_NOFILE, &raised_limit) == 0 ? limit.rlim_max : limit.rlim_cur;
}

void expand_descriptor_table(uint64_t open_file_limit) {
  constexpr uint64_t kMaxEntryCount = uint64_t{1} << 18;  // 2 MiB of kernel memory.
  const auto last_descriptor = static_cast<int>(std::min(open_file_limit, kMaxEntryCount) - 1);
  const Descriptor duplicate(fcntl(STDERR_FILENO, F_DUPFD_CLOEXEC, last_descriptor));
}

}  // namespace cidrel
