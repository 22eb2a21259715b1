#pragma once

#include <functional>
#include <queue>
#include <utility>
#include <vector>

#include "base/random.h"
#include "base/time.h"

namespace cidrel::simulation {

// Virtual time and the event queue of one simulation. Events with equal times run in the order in
// which they were scheduled. It must outlive every simulated component.
class Scheduler {
 public:
  using Event = std::function<void()>;

  explicit Scheduler(uint64_t seed = 1) : random_(seed) {}

  Random& get_random() { return random_; }
  MonotonicTime get_time() const { return now_; }
  // The reading of a node whose clock has no error.
  ClockReading read_clock() const { return {now_, kLocalEpoch + now_.time_since_epoch()}; }
  uint64_t get_event_count() const { return event_count_; }

  // A `time` in the past means now.
  void schedule_at(MonotonicTime time, Event event);
  void schedule_after(Duration delay, Event event) { schedule_at(now_ + delay, std::move(event)); }

  // Runs the earliest event. Returns false if there is none at or before `limit`.
  bool run_next(MonotonicTime limit = kNever);
  void run_for(Duration duration);
  void run_until_idle();
  // Tests `condition` before each event. Returns false if it is still false after `timeout`.
  bool run_until(const std::function<bool()>& condition, Duration timeout = 60s);

  // A blocking call returns at once and records its duration here. The simulated TaskRunner
  // delays the completion of its task by the sum.
  void add_blocking_time(Duration duration) { blocking_time_ += duration; }
  Duration get_blocking_time() const { return blocking_time_; }
  Duration take_blocking_time() { return std::exchange(blocking_time_, Duration{}); }

 private:
  static constexpr LocalTime kLocalEpoch{1'800'000'000s};

  struct QueueEntry {
    MonotonicTime time;
    uint64_t sequence;
    size_t slot_index;
    auto operator<=>(const QueueEntry&) const = default;
  };

  Random random_;
  MonotonicTime now_{1000s};
  Duration blocking_time_{};
  uint64_t next_sequence_ = 0;
  uint64_t event_count_ = 0;
  std::priority_queue<QueueEntry, std::vector<QueueEntry>, std::greater<>> queue_;
  std::vector<Event> slots_;
  std::vector<size_t> free_slot_indexes_;
};

}  // namespace cidrel::simulation
