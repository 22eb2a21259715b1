#pragma once

#include <atomic>

#include "base/time.h"

namespace cidrel {

// Suspends bulk I/O while durable writes take several times as long as usual, so that a disk that
// has slowed down spends its remaining bandwidth on the writes that commits wait for. Bulk I/O is
// suspended for at most a quarter of the time. See journal/disk-roofline.md.
class FlushPriority {
 public:
  // For one thread.
  void record_flush(MonotonicTime start_time, MonotonicTime end_time);
  // Thread-safe.
  MonotonicTime get_suspension_end() const { return suspension_end_; }
  // Thread-safe. Call it before bulk I/O.
  void wait_while_suspended() const;

 private:
  std::atomic<MonotonicTime> suspension_end_{};
  Duration usual_duration_{};
  Duration budget_{};
  MonotonicTime last_flush_time_{};
};

}  // namespace cidrel
