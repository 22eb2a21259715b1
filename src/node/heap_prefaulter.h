#pragma once

#include <cstdint>
#include <memory>

#include "base/task_runner.h"

namespace cidrel {

// Makes the heaps grow in large steps and keep freed memory. Call it before any thread starts.
void configure_malloc();
// Each thread's heap keeps its peak, which a memory limit below 16 GiB has no room for. Then this
// makes the heaps return freed memory.
void fit_malloc_to_limit(uint64_t limit_bytes);

// Keeps page faults of a growing heap off the event loop. The main heap grows in large steps, and a
// background thread touches each step before the loop's allocations reach it. Freed memory stays in
// the heap, so a steady load causes no faults at all. One instance per process.
class HeapPrefaulter {
 public:
  explicit HeapPrefaulter(TaskRunnerFactory& runner_factory);

  // Call in each iteration of the main thread. It makes no system call.
  void poll();

 private:
  std::unique_ptr<TaskRunner> runner_;
  char* heap_end_;
};

}  // namespace cidrel
