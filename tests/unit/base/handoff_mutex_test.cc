#include "base/handoff_mutex.h"

#include <fmt/format.h>
#include <gtest/gtest.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>
#include <fstream>
#include <thread>

namespace cidrel {
namespace {

bool is_waiting_on_futex(pid_t thread) {
  int call_number = -1;
  std::ifstream(fmt::format("/proc/self/task/{}/syscall", thread)) >> call_number;
  return call_number == SYS_futex;
}

TEST(HandoffMutexTest, WaiterGoesBeforeTheThreadThatLocksAgain) {
  for (int attempt = 0; attempt < 20; ++attempt) {
    HandoffMutex mutex;
    std::atomic<pid_t> waiter_id = 0;
    bool has_waiter_run = false;
    std::unique_lock lock(mutex);
    std::thread waiter([&] {
      waiter_id = gettid();
      const std::lock_guard waiter_lock(mutex);
      has_waiter_run = true;
    });
    while (waiter_id == 0 || !is_waiting_on_futex(waiter_id)) std::this_thread::yield();
    lock.unlock();
    lock.lock();
    EXPECT_TRUE(has_waiter_run);
    lock.unlock();
    waiter.join();
  }
}

}  // namespace
}  // namespace cidrel
