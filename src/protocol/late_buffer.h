#pragma once

#include <deque>

#include "protocol/batch_pool.h"

namespace cidrel {

// Keeps batches that are not in the log alive, so that a sync can add them without a fetch. The
// oldest are dropped first; dropping one is always safe.
class LateBuffer {
 public:
  explicit LateBuffer(uint64_t max_bytes) : max_bytes_(max_bytes) {}

  void add(BatchPointer batch, MonotonicTime now) {
    batch->was_synced = false;
    if (std::exchange(batch->is_in_late_buffer, true)) return;
    bytes_ += batch->get_memory_bytes();
    batches_.emplace_back(std::move(batch), now);
    drop_unneeded(now, true);
  }

  // A replica that is behind keeps batches longer, or it would have to fetch them all.
  void drop_unneeded(MonotonicTime now, bool is_behind) {
    while (!batches_.empty()) {
      const auto& [batch, arrival] = batches_.front();
      if (!batch->was_synced && bytes_ <= max_bytes_ &&
          now - arrival < (is_behind ? kMaxAgeWhileBehind : kMaxAge))
        return;
      batch->is_in_late_buffer = false;
      bytes_ -= batch->get_memory_bytes();
      batches_.pop_front();
    }
  }

 private:
  static constexpr Duration kMaxAge = 500ms;
  static constexpr Duration kMaxAgeWhileBehind = 2s;

  uint64_t max_bytes_;
  uint64_t bytes_ = 0;
  std::deque<std::pair<BatchPointer, MonotonicTime>> batches_;
};

}  // namespace cidrel
