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

PollPolicy::PollPolicy(PollMode mode, PoolMember* pool_member)
    : mode_(mode), pool_member_(pool_member) {
  const bool has_few_cores = count_available_cores() < kMinCoresForPolling;
  if (mode == PollMode::kOff || (mode != PollMode::kOn && has_few_cores)) {
    backoff_end_time_ = kNever;
  }
}

Duration PollPolicy::compute_sleep_duration(MonotonicTime now, MonotonicTime wake_time) const {
  const Duration idle_duration = now - last_activity_time_;
  const bool can_poll = has_spare_cores(now) && (!is_pooled() || reservation_);
  if (wake_time <= now || (can_poll && idle_duration < kPollDuration)) return 0ns;
  if (wake_time == kNever) return Duration::max();
  const Duration lead = can_poll && idle_duration < kRecentActivity ? kTimerLead : 0ns;
  return std::max(wake_time - now - lead, 0ns);
}

void PollPolicy::prepare_to_sleep(MonotonicTime now) {
  last_yield_end_time_ = kNever;
  // A pool's members need more time than the shared cores have, so they sleep on their own cores.
  if ((is_pooled() || has_spare_cores(now)) && now - last_activity_time_ <= kReservationIdleTimeout)
    return;
  if (is_pooled() && reservation_) pool_member_->withdraw_report();
  reservation_.reset();
}

// A saturated thread never waits, and needs a core most of all.
void PollPolicy::record_activity(MonotonicTime now) {
  last_activity_time_ = now;
  if (mode_ != PollMode::kShared && now >= next_reservation_time_ &&
      (has_spare_cores(now) || (is_pooled() && reservation_)))
    update_reservation(now);
}

bool PollPolicy::update_reservation(MonotonicTime now) {
  // The members of a pool move at the same time, or a core would have both of two that swap.
  next_reservation_time_ =
      now - now.time_since_epoch() % kReservationRetryInterval + kReservationRetryInterval;
  if (!is_pooled()) {
    if (reservation_) return false;
    reservation_ = CoreReservation::try_acquire();
    return true;
  }
  const std::optional<int> core = pool_member_->choose_core(now);
  if (reservation_ && core && reservation_->renew(*core)) return false;
  reservation_.reset();
  if (core) reservation_ = CoreReservation::join_pool(*core);
  return true;
}

MonotonicTime PollPolicy::yield_core(MonotonicTime now) {
  if (!reservation_ || is_pooled() || now >= next_yield_time_) {
    sched_yield();
    next_yield_time_ = now + kReservedYieldInterval;
  }
  const MonotonicTime end_time = read_monotonic_time();
  // If another thread has reserved the pooled core, the member moves instead of backing off.
  const bool has_moved = is_pooled() && reservation_ && end_time - now > kLostPooledCoreThreshold &&
                         update_reservation(end_time);
  if (!has_moved) record_yield(now, end_time);
  return end_time;
}

void PollPolicy::record_yield(MonotonicTime start_time, MonotonicTime end_time) {
  if (mode_ == PollMode::kOn) return;
  const Duration sample_duration = reservation_ ? kReservedSampleDuration : kSampleDuration;
  const Duration duration = end_time - start_time;
  polled_time_ += duration;
  if (duration > (is_pooled() ? kLostPooledCoreThreshold : kLostCoreThreshold))
    lost_time_ += duration;
  // Under a backlog the other members work as long as this one. Sleeping would then only crowd them
  // on the few shared cores.
  const Duration work_time =
      start_time - std::min(std::exchange(last_yield_end_time_, end_time), start_time);
  if (is_pooled())
    lost_time_ = std::max(lost_time_ - work_time * int64_t{kMaxMembersPerPooledCore}, 0ns);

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
