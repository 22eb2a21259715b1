#pragma once

#include <cstdint>

#include "base/time.h"
#include "net/core_reservation.h"
#include "net/network_options.h"
#include "net/pool_member.h"

namespace cidrel {

// Decides whether one thread polls or sleeps while it waits (journal/polling.md).
//
// Polling saves a wake-up of about 20 us, but only on an otherwise idle core. So a polling thread
// yields between attempts, and measures how much of the time other threads took its core. When
// that share is high it sleeps instead, for a period that doubles while the contention lasts.
// With PollMode::kAuto or kOn, a thread that keeps polling also reserves a core.
class PollPolicy {
 public:
  // With `pool_member`, which must outlive this object, the thread polls only on a pooled core.
  explicit PollPolicy(PollMode mode, PoolMember* pool_member = nullptr);

  // Call it on the polling thread.
  void record_activity(MonotonicTime now);
  // Accounts for the time between two waits.
  void record_work(Duration duration) {
    if (pool_member_ != nullptr) pool_member_->record_work(duration);
  }
  // Returns how long to sleep before `wake_time`, or 0 to poll, or Duration::max() without limit.
  Duration compute_sleep_duration(MonotonicTime now, MonotonicTime wake_time) const;
  // Call it on the polling thread before it sleeps. After a long idle time it releases the core.
  void prepare_to_sleep(MonotonicTime now);
  // Call it between two polling attempts. Returns the time afterwards.
  MonotonicTime yield_core(MonotonicTime now);
  // Accounts for one attempt and its yield. yield_core() calls it.
  void record_yield(MonotonicTime start_time, MonotonicTime end_time);

  bool has_spare_cores(MonotonicTime now) const { return now >= backoff_end_time_; }
  MonotonicTime get_backoff_end_time() const { return backoff_end_time_; }
  bool has_reserved_core() const { return reservation_ != nullptr; }
  uint64_t get_backoff_count() const { return backoff_count_; }

 private:
  // Returns false if the thread keeps its core.
  bool update_reservation(MonotonicTime now);
  bool is_pooled() const { return pool_member_ != nullptr; }

  PollMode mode_;
  PoolMember* pool_member_;
  MonotonicTime last_activity_time_{};
  MonotonicTime backoff_end_time_{};
  Duration backoff_duration_{};
  Duration polled_time_{};
  Duration lost_time_{};
  uint64_t backoff_count_ = 0;
  std::unique_ptr<CoreReservation> reservation_;
  MonotonicTime next_reservation_time_;
  MonotonicTime next_yield_time_;
  MonotonicTime last_yield_end_time_ = kNever;  // kNever after a sleep.
};

}  // namespace cidrel
