#pragma once

#include <deque>
#include <vector>

#include "protocol/sync/fetch_window.h"
#include "protocol/types/retry_timer.h"

namespace cidrel {

void answer_payload_request(ReplicaContext& context, ReplicaIndex source,
                            const PayloadRequest& request);

// Requests the missing payloads of a queue of keys. A window of them is in flight, each with its
// own timer, so a loss delays neither the requests nor the answers for the keys behind it.
class PayloadFetcher {
 public:
  explicit PayloadFetcher(ReplicaContext& context) : context_(context) {}

  // Call while the payload of `keys.front()` is missing. Between calls, `keys` may only lose keys
  // at the front and gain keys at the back. First attempts go to `other_holders`, if there are any,
  // after `grace_period`.
  void request_missing(const std::deque<OrderKey>& keys, ReplicaIndex source,
                       ReplicaMask other_holders = 0, Duration grace_period = {});
  // Call when the queue is empty.
  void release_batches() {
    while (!slots_.empty()) pop_slot();
  }
  // Extrapolates from the first keys of the queue. It is 0 unless most of those are missing.
  uint64_t estimate_missing_bytes(uint64_t key_count) const {
    return 2 * missing_slot_numbers_.size() > slots_.size() && fetched_count_ >= kMinSampleCount
               ? key_count * mean_payload_bytes_
               : 0;
  }
  void record_last_reply() { next_sweep_time_ = {}; }

 private:
  static constexpr uint64_t kMinSampleCount = 64;  // For `mean_payload_bytes_` to settle.

  // One for each of the first keys of the queue.
  struct Slot {
    OrderKey key;
    BatchPointer batch;  // Held here because the late buffer may drop it during a long wait.
    RetryTimer timer;
    ReplicaIndex holder = 0;
    uint64_t request_number = 0;  // Counts the requested keys, from 1. It is 0 before a request.
    MonotonicTime request_time;   // Of the newest attempt.
    uint32_t repeat_count = 0;    // Of all attempts but the first.
    bool is_overtaken = false;
  };
  struct HolderProgress {
    uint64_t request_number = 0;  // The highest that has been answered.
    MonotonicTime arrival_time;
    Duration latency{};                    // Of that answer.
    MonotonicTime reordered_arrival_time;  // Of an answer that a later one had overtaken.
  };

  Slot& get_slot(uint64_t number) { return slots_[number - first_slot_number_]; }
  MonotonicTime get_sweep_time() const { return std::max(next_sweep_time_, earliest_sweep_time_); }
  size_t get_keys_per_burst() const;
  size_t get_max_window() const;
  size_t get_window() const { return std::min(get_max_window(), congestion_window_); }
  void pop_slot();
  void record_arrival(const Slot& slot);
  Duration get_timeout(ReplicaIndex holder) const;
  // Whether the slot's holder has echoed a later heartbeat, and its answers have paused for a
  // timeout.
  bool is_answer_lost(const Slot& slot) const;
  // Whether the slot's holder has answered neither its request nor a later message.
  bool may_be_queued(const Slot& slot) const {
    return slot.request_number > progress_[slot.holder].request_number && !is_answer_lost(slot);
  }
  bool try_hold_batch(Slot& slot);
  void remove_arrived_payloads();
  void add_slots(const std::deque<OrderKey>& keys, MonotonicTime due_time);
  void send_due_requests(ReplicaMask other_holders);

  ReplicaContext& context_;
  ReplicaIndex source_ = 0;
  ReplicaIndex last_holder_ = 0;
  std::deque<Slot> slots_;
  uint64_t first_slot_number_ = 0;
  std::vector<uint64_t> missing_slot_numbers_;
  uint64_t request_count_ = 0;
  PerReplica<HolderProgress> progress_{};
  uint64_t held_bytes_ = 0;
  uint64_t mean_payload_bytes_ = 1024;
  uint64_t fetched_count_ = 0;
  // In keys. Each arrival adds one, and each loss after kMaxRandomLossRepeats takes one away. So
  // random loss leaves it large, and a full queue does not.
  size_t congestion_window_ = SIZE_MAX / 2;
  FetchWindow fetch_window_;
  MonotonicTime next_sweep_time_;
  MonotonicTime earliest_sweep_time_;
};

}  // namespace cidrel
