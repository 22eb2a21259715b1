#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "base/time.h"

namespace cidrel {

// Estimates the time until an amount of work reaches 0, from its rate in the last 5 to 10 s.
class CompletionEstimator {
 public:
  // An amount that has grown restarts the estimate.
  void record_amount(MonotonicTime now, uint64_t remaining_amount);
  // Returns nothing in the first second, and while the amount does not shrink.
  std::optional<Duration> estimate_remaining_time() const;

 private:
  struct Sample {
    MonotonicTime time;
    uint64_t amount = 0;
  };

  Sample oldest_;
  Sample middle_;
  Sample newest_;
};

// Returns a suffix such as ", about 2 min left", or an empty string without `remaining_time`.
std::string format_remaining_time(std::optional<Duration> remaining_time);

}  // namespace cidrel
