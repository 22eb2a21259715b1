#pragma once

#include <functional>
#include <utility>

#include "base/time.h"

namespace cidrel {

// For its lifetime, a call to a peer on this thread fails early with ETIMEDOUT once `is_cancelled`
// returns true. A call that is answered within kCheckInterval is never cancelled.
class CallCancellation {
 public:
  static constexpr Duration kCheckInterval = 100ms;

  explicit CallCancellation(std::function<bool()> is_cancelled)
      : is_cancelled_(std::move(is_cancelled)), outer_(std::exchange(get_slot(), this)) {}
  CallCancellation(const CallCancellation&) = delete;
  CallCancellation& operator=(const CallCancellation&) = delete;
  ~CallCancellation() { get_slot() = outer_; }

  // Asks the innermost object of the calling thread, if there is one.
  static bool is_call_cancelled() { return get_slot() != nullptr && get_slot()->is_cancelled_(); }

 private:
  static const CallCancellation*& get_slot() {
    static thread_local const CallCancellation* cancellation = nullptr;
    return cancellation;
  }

  const std::function<bool()> is_cancelled_;
  const CallCancellation* const outer_;
};

}  // namespace cidrel
