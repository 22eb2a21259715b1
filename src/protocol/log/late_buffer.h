#pragma once

#include <algorithm>
#include <deque>
#include <functional>

#include "protocol/log/batch_pool.h"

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
    drop_oldest(now, has_capacity() ? kMaxDropsPerAdd : kMaxDropsWithoutCapacity);
  }

  // `is_pending` tells whether a batch's proxy may still resend it.
  void set_pending_test(std::function<bool(BatchId)> is_pending) {
    is_pending_ = std::move(is_pending);
  }

  // A replica that is behind keeps this many bytes of any age, so that it need only fetch what it
  // has missed. 0 ends that.
  void set_backlog_bytes(uint64_t backlog_bytes) {
    backlog_bytes_ = backlog_bytes;
    is_backlog_full_ = backlog_bytes > 0 && bytes_ > backlog_bytes / 8 * (is_backlog_full_ ? 4 : 7);
  }
  // Further batches would displace the ones that are needed first.
  bool is_backlog_full() const { return is_backlog_full_; }

  // After a state transfer that outlasted the backlog, the checkpoint covers most of it.
  void abandon_full_backlog(MonotonicTime now) {
    if (is_backlog_full_) backlog_start_time_ = now;
  }

  // Call every few milliseconds.
  void drop_unneeded(MonotonicTime now) {
    drop_oldest(now, has_capacity() ? kMaxDropsPerTick : kMaxDropsWithoutCapacity);
  }

 private:
  static constexpr Duration kMinAge = 500ms;
  // A leader with a long queue orders a batch late, and fetches from it would lengthen that queue.
  static constexpr Duration kMaxLeaderDelay = 10s;
  // One batch that is never synced retains all later ones for kMinAge. Freeing each takes about
  // 2 us of cache misses, and one loop iteration may add hundreds, so an addition frees only a few.
  static constexpr size_t kMaxDropsPerAdd = 2;
  static constexpr size_t kMaxDropsPerTick = 256;
  static constexpr size_t kMaxDropsWithoutCapacity = 1024;
  static constexpr size_t kMaxReorderDistance = 4096;

  bool has_capacity() const { return bytes_ <= std::max(max_bytes_, backlog_bytes_); }

  void drop_oldest(MonotonicTime now, size_t max_count) {
    for (size_t count = 0; count < max_count && !batches_.empty(); ++count) {
      const auto& [batch, arrival] = batches_.front();
      const bool is_backlog = bytes_ <= backlog_bytes_;
      const bool is_expected =
          now - arrival < kMinAge || ((is_backlog || now - arrival < kMaxLeaderDelay) &&
                                      arrival >= backlog_start_time_ && !is_first_overtaken());
      if (has_capacity() && !batch->was_synced && is_expected) return;
      // The leader has lost its copy, and the proxy's resend may go to the leader alone. At the
      // back, the batch retains no other.
      if (has_capacity() && !batch->was_synced && now - arrival < kMaxLeaderDelay && is_pending_ &&
          is_pending_(batch->id)) {
        batches_.push_back(std::move(batches_.front()));
      } else {
        batch->is_in_late_buffer = false;
        bytes_ -= batch->get_memory_bytes();
      }
      batches_.pop_front();
    }
  }

  // The leader has ordered a much later arrival, so it has probably lost the first.
  bool is_first_overtaken() const {
    return batches_[std::min(kMaxReorderDistance, batches_.size() - 1)].first->was_synced;
  }

  uint64_t max_bytes_;
  std::function<bool(BatchId)> is_pending_;
  uint64_t backlog_bytes_ = 0;
  MonotonicTime backlog_start_time_;
  bool is_backlog_full_ = false;
  uint64_t bytes_ = 0;
  std::deque<std::pair<BatchPointer, MonotonicTime>> batches_;
};

}  // namespace cidrel
