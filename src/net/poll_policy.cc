#include "net/poll_policy.h"

#include <sched.h>

#include <algorithm>

#include "clock/software_clock.h"
#include "os/threads.h"

namespace cidrel {
namespace {

// A thread polls for this long after its last activity.
constexpr Duration kPollDuration = 1ms;
// A thread that was active within kRecentActivity wakes kTimerLead early and polls for the rest,
// because a timer fires 30 to 50 us late.
constexpr Duration kRecentActivity = 100ms;
constexpr Duration kTimerLead = 60us;

// An attempt and a yield take about 1 us. One that takes longer than this lost the core.
constexpr Duration kLostCoreThreshold = 10us;
// The other threads of a pooled core yield when they have no work, well within a time slice.
constexpr Duration kLostPooledCoreThreshold = 1ms;
// On a core of its own a thread yields only for kernel workers, and a yield delays the next
// attempt.
constexpr Duration kReservedYieldInterval = 20us;
constexpr Duration kSampleDuration = 8ms;
// On a reserved core, a short loss is the hypervisor's doing or an interrupt, and sleeping is no
// cure.
constexpr Duration kReservedSampleDuration = 200ms;
constexpr Duration kReservationRetryInterval = 50ms;
constexpr Duration kReservationIdleTimeout = 1s;
constexpr Duration kMinBackoff = 10ms;
constexpr Duration kMaxBackoff = 2s;
constexpr uint32_t kMinCoresForPolling = 3;

}  // namespace

PollPolicy::PollPolicy(PollMode mode, std::optional<CorePool> pool) : mode_(mode), pool_(pool) {
  const bool has_few_cores = count_available_cores() < kMinCoresForPolling;
  if (mode == PollMode::kOff || (mode != PollMode::kOn && has_few_cores)) {
    backoff_end_time_ = kNever;
  }
}

Duration PollPolicy::compute_sleep_duration(MonotonicTime now, MonotonicTime wake_time) const {
  const Duration idle_duration = now - last_activity_time_;
  const bool can_poll = has_spare_cores(now) && (!pool_ || reservation_);
  if (wake_time <= now || (can_poll && idle_duration < kPollDuration)) return 0ns;
  if (wake_time == kNever) return Duration::max();
  const Duration lead = can_poll && idle_duration < kRecentActivity ? kTimerLead : 0ns;
  return std::max(wake_time - now - lead, 0ns);
}

void PollPolicy::prepare_to_sleep(MonotonicTime now) {
  last_yield_end_time_ = kNever;
  // A pool's members need more time than the shared cores have, so they sleep on their own cores.
  if ((!pool_ && !has_spare_cores(now)) || now - last_activity_time_ > kReservationIdleTimeout)
    reservation_.reset();
}

// A saturated thread never waits, and needs a core most of all.
void PollPolicy::record_activity(MonotonicTime now) {
  last_activity_time_ = now;
  if (mode_ != PollMode::kShared && now >= next_reservation_time_ &&
      (has_spare_cores(now) || (pool_ && reservation_)))
    update_reservation(now);
}

bool PollPolicy::update_reservation(MonotonicTime now) {
  next_reservation_time_ = now + kReservationRetryInterval;
  if (reservation_ && (!pool_ || reservation_->renew(*pool_))) return false;
  reservation_.reset();
  reservation_ = pool_ ? CoreReservation::join_pool(*pool_) : CoreReservation::try_acquire();
  return true;
}

MonotonicTime PollPolicy::yield_core(MonotonicTime now) {
  if (!reservation_ || pool_ || now >= next_yield_time_) {
    sched_yield();
    next_yield_time_ = now + kReservedYieldInterval;
  }
  const MonotonicTime end_time = read_monotonic_time();
  // If another thread has reserved the pooled core, the member moves instead of backing off.
  const bool has_moved = pool_ && reservation_ && end_time - now > kLostPooledCoreThreshold &&
                         update_reservation(end_time);
  if (!has_moved) record_yield(now, end_time);
  return end_time;
}

void PollPolicy::record_yield(MonotonicTime start_time, MonotonicTime end_time) {
  if (mode_ == PollMode::kOn) return;
  const Duration sample_duration = reservation_ ? kReservedSampleDuration : kSampleDuration;
  const Duration duration = end_time - start_time;
  polled_time_ += duration;
  if (duration > (pool_ ? kLostPooledCoreThreshold : kLostCoreThreshold)) lost_time_ += duration;
  // Under a backlog the other members work as long as this one. Sleeping would then only crowd them
  // on the few shared cores.
  const Duration work_time =
      start_time - std::min(std::exchange(last_yield_end_time_, end_time), start_time);
  if (pool_) lost_time_ = std::max(lost_time_ - work_time * int64_t{kMaxMembersPerPooledCore}, 0ns);

  if (lost_time_ > sample_duration / 4) {
    backoff_duration_ = std::clamp(backoff_duration_ * 2, kMinBackoff, kMaxBackoff);
    backoff_end_time_ = end_time + backoff_duration_;
    ++backoff_count_;
  } else if (polled_time_ >= sample_duration) {
    backoff_duration_ -= backoff_duration_ / 8;
  } else {
    return;
  }
  polled_time_ = lost_time_ = 0ns;
}

}  // namespace cidrel
