#include "disk/flush_priority.h"

#include <algorithm>
#include <thread>
#include <utility>

#include "clock/software_clock.h"

namespace cidrel {
namespace {

constexpr int kSlowFactor = 3;
constexpr int kAverageSampleCount = 256;
constexpr int kTimePerSuspendedTime = 4;
constexpr Duration kMaxBudget = 50ms;

}  // namespace

void FlushPriority::record_flush(MonotonicTime start_time, MonotonicTime end_time) {
  const Duration duration = end_time - start_time;
  if (usual_duration_ == 0ns) usual_duration_ = duration;
  usual_duration_ +=
      (std::min(duration, 2 * usual_duration_) - usual_duration_) / kAverageSampleCount;
  const Duration elapsed = end_time - std::exchange(last_flush_time_, end_time);
  budget_ = std::min(budget_ + elapsed / kTimePerSuspendedTime, kMaxBudget);
  if (duration <= kSlowFactor * usual_duration_) return;
  // The suspension outlasts the next flush, if that is as slow.
  const MonotonicTime begin = std::max(suspension_end_.load(), end_time);
  const Duration extension = std::clamp(end_time + 2 * duration - begin, 0ns, budget_);
  budget_ -= extension;
  suspension_end_ = begin + extension;
}

void FlushPriority::wait_while_suspended() const {
  for (Duration rest; (rest = get_suspension_end() - read_monotonic_time()) > 0ns;) {
    std::this_thread::sleep_for(rest);
  }
}

}  // namespace cidrel
