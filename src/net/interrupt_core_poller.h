#pragma once

#include <atomic>
#include <memory>

#include "base/task_runner.h"

namespace cidrel {

// Keeps the core that completes disk requests out of its idle state, and other threads off it,
// while the owner is busy. A durable write needs that core at least twice, and in a virtual machine
// each wake-up costs 30 us or more. See journal/disk-roofline.md.
//
// One process of a host polls, on the last core, where a disk with one queue has its interrupt.
// On a host with fewer than 16 cores none does.
class InterruptCorePoller {
 public:
  explicit InterruptCorePoller(TaskRunnerFactory& runner_factory);

  // For the owner's thread. Polling lasts while there are about 1,000 calls a second or more.
  void mark_busy() {
    mark_count_.store(mark_count_.load(std::memory_order_relaxed) + 1, std::memory_order_relaxed);
  }

 private:
  void poll_while_busy(TaskRunner& runner) const;

  std::atomic<uint64_t> mark_count_ = 0;
  std::unique_ptr<TaskRunner> runner_;
};

}  // namespace cidrel
