#include "net/interrupt_core_poller.h"

#include <sched.h>

#include "clock/software_clock.h"
#include "net/core_reservation.h"
#include "os/threads.h"

namespace cidrel {
namespace {

constexpr size_t kMinCoreCount = 16;
constexpr Duration kIdleSampleDuration = 200ms;
constexpr Duration kBusySampleDuration = 20ms;
constexpr Duration kMaxMarkInterval = 1ms;

}  // namespace

InterruptCorePoller::InterruptCorePoller(TaskRunnerFactory& runner_factory) {
  if (count_available_cores() < kMinCoreCount) return;
  runner_ = runner_factory.create_runner("interrupt-core", TaskPriority::kLatencySensitive);
  runner_->submit([this, runner = runner_.get()] { poll_while_busy(*runner); }, {});
}

void InterruptCorePoller::poll_while_busy(TaskRunner& runner) const {
  uint64_t previous_count = 0;
  const auto was_busy_for = [&](Duration duration) {
    const uint64_t count = mark_count_.load(std::memory_order_relaxed);
    return count - std::exchange(previous_count, count) >=
           static_cast<uint64_t>(duration / kMaxMarkInterval);
  };
  while (runner.pause_for(kIdleSampleDuration)) {
    if (!was_busy_for(kIdleSampleDuration)) continue;
    const auto reservation = CoreReservation::try_acquire_interrupt_core();
    if (!reservation) continue;
    do {
      const MonotonicTime end_time = read_monotonic_time() + kBusySampleDuration;
      while (read_monotonic_time() < end_time) sched_yield();
    } while (was_busy_for(kBusySampleDuration));
  }
}

}  // namespace cidrel
