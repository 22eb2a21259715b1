#pragma once

#include <mutex>

namespace cidrel {

// A mutex that a waiting thread gets before the releasing thread can take it again. With
// std::mutex, a thread that locks in a loop starves one that first has to wake.
class HandoffMutex {
 public:
  void lock() {
    const std::lock_guard turn(waiter_mutex_);
    owner_mutex_.lock();
  }
  bool try_lock() { return owner_mutex_.try_lock(); }
  void unlock() { owner_mutex_.unlock(); }

 private:
  std::mutex waiter_mutex_;
  std::mutex owner_mutex_;
};

}  // namespace cidrel
