#pragma once

#include <sys/types.h>

#include <cstdint>

#include "base/time.h"
#include "os/descriptor.h"

namespace cidrel {

// Totals since the start of a thread.
struct ThreadUsage {
  Duration cpu_time{};
  Duration run_queue_time{};  // Runnable without a core. 0 if the kernel does not measure it.
  int64_t block_count = 0;    // Voluntary context switches.
  int64_t page_fault_count = 0;
};

// Returns ThreadUsage::run_queue_time of any `thread` of this process, or 0 if it has ended.
Duration read_run_queue_time(pid_t thread);

// Returns the total time since the boot for which the usable cores (threads.h) have been idle.
Duration read_idle_time();

// Reads the usage of the thread that constructs and calls it.
class ThreadUsageReader {
 public:
  ThreadUsageReader();
  ThreadUsage read_usage() const;

 private:
  Descriptor scheduler_statistics_;
};

}  // namespace cidrel
