#include "protocol/sync/payload_fetcher.h"

#include <algorithm>
#include <ranges>

#include "base/coverage.h"

namespace cidrel {
namespace {

constexpr size_t kExpectedBytesPerAnswer = 32 << 10;
constexpr size_t kMaxBytesPerAnswer = 128 << 10;

constexpr size_t kMinKeysPerBurst = 2;
constexpr size_t kMaxKeysPerBurst = 1024;
// The window starts small, because the sizes of the payloads are unknown at first.
constexpr size_t kInitialWindow = 2 * kMaxKeysPerDatagram;
// 100 MB/s: the time that a burst may take on top of the round trip.
constexpr Duration kTransferTimePerByte = 10ns;
// A measured latency includes any pause of either process, which says nothing about the next one.
constexpr Duration kMaxReorderingDelay = 200ms;
constexpr Duration kEchoCheckInterval = 4ms;
// A smaller answer arrives whole or not at all, so a full queue wastes none of the link's time.
constexpr size_t kMaxUnfragmentedBytes = 1200;
// At 20% random loss, 99 of 100 payloads of 128 KiB arrive within this many repeats.
constexpr uint32_t kMaxRandomLossRepeats = 5;
constexpr size_t kMaxNewSlotsPerCall = 2048;
constexpr size_t kMaxProbedKeys = 4;
constexpr uint32_t kMaxAttemptsAtOtherHolder = 4;
constexpr Duration kMaxOtherHolderSilence = kIdleHeartbeatInterval * 3 / 2;

}  // namespace

void answer_payload_request(ReplicaContext& context, ReplicaIndex source,
                            const PayloadRequest& request) {
  std::vector<PayloadReply> replies;
  size_t total_bytes = 0;
  for (const OrderKey& key : request.keys) {
    const std::optional<ByteView> payload = context.log.find_payload(key);
    if (!payload) continue;
    replies.push_back({key.batch_id, false, *payload});
    total_bytes += payload->size() + sizeof(PayloadReply);
    if (total_bytes >= kMaxBytesPerAnswer) break;
  }
  if (!replies.empty()) replies.back().is_last = true;
  for (const PayloadReply& reply : replies) context.outbox.send(PeerId{source}, reply);
}

void PayloadFetcher::request_missing(const std::deque<OrderKey>& keys, ReplicaIndex source,
                                     ReplicaMask other_holders, Duration grace_period) {
  while (!slots_.empty() && slots_.front().key != keys.front()) {
    if (!slots_.front().batch) record_arrival(slots_.front());
    pop_slot();
  }
  const auto first_kept = std::ranges::lower_bound(missing_slot_numbers_, first_slot_number_);
  fetched_count_ += first_kept - missing_slot_numbers_.begin();
  missing_slot_numbers_.erase(missing_slot_numbers_.begin(), first_kept);
  if (std::exchange(source_, source) != source && !slots_.empty()) {
    for (const uint64_t number : missing_slot_numbers_) get_slot(number).timer.reset();
    next_sweep_time_ = {};
  }

  const bool is_sweep_due = get_sweep_time() <= context_.now.monotonic;
  if (is_sweep_due) {
    fetch_window_ = choose_fetch_window(context_, other_holders == 0 ? source : last_holder_);
    earliest_sweep_time_ = context_.now.monotonic + fetch_window_.get_interval();
    remove_arrived_payloads();
  }
  add_slots(keys, context_.now.monotonic + grace_period);
  if (is_sweep_due) send_due_requests(other_holders);
  // The first slot may have been outside the window at the last sweep.
  next_sweep_time_ = std::min(next_sweep_time_, slots_.front().timer.get_due_time());
  context_.wake_at(get_sweep_time());
}

size_t PayloadFetcher::get_keys_per_burst() const {
  return std::clamp<size_t>(fetch_window_.burst_bytes / mean_payload_bytes_, kMinKeysPerBurst,
                            kMaxKeysPerBurst);
}

size_t PayloadFetcher::get_max_window() const {
  return std::min(fetch_window_.burst_count * get_keys_per_burst(),
                  kInitialWindow + fetched_count_);
}

Duration PayloadFetcher::get_timeout(ReplicaIndex holder) const {
  const size_t key_count =
      std::min({missing_slot_numbers_.size(), get_window(), get_keys_per_burst()});
  return context_.peers[holder].get_retry_timeout() +
         static_cast<int64_t>(key_count * mean_payload_bytes_) * kTransferTimePerByte;
}

bool PayloadFetcher::is_answer_lost(const Slot& slot) const {
  return slot.request_number > 0 &&
         context_.peers[slot.holder].has_answered_since(slot.request_time) &&
         context_.now.monotonic >=
             std::max(slot.request_time, progress_[slot.holder].arrival_time) +
                 get_timeout(slot.holder);
}

void PayloadFetcher::pop_slot() {
  if (slots_.front().batch) held_bytes_ -= slots_.front().batch->get_memory_bytes();
  slots_.pop_front();
  ++first_slot_number_;
}

void PayloadFetcher::record_arrival(const Slot& slot) {
  if (slot.request_number == 0) return;
  ++congestion_window_;
  HolderProgress& progress = progress_[slot.holder];
  progress.request_number = std::max(progress.request_number, slot.request_number);
  progress.arrival_time = context_.now.monotonic;
  progress.latency = context_.now.monotonic - slot.request_time;
  if (slot.is_overtaken) progress.reordered_arrival_time = context_.now.monotonic;
}

bool PayloadFetcher::try_hold_batch(Slot& slot) {
  slot.batch = context_.pool->find(slot.key.batch_id);
  if (!slot.batch) return false;
  record_arrival(slot);
  held_bytes_ += slot.batch->get_memory_bytes();
  mean_payload_bytes_ = (7 * mean_payload_bytes_ + slot.batch->payload->size()) / 8 + 1;
  return true;
}

void PayloadFetcher::remove_arrived_payloads() {
  const size_t arrived_count = std::erase_if(
      missing_slot_numbers_, [&](uint64_t number) { return try_hold_batch(get_slot(number)); });
  fetched_count_ += arrived_count;
  if (arrived_count == 0) return;
  for (const uint64_t number : missing_slot_numbers_) get_slot(number).timer.cancel_backoff();
}

void PayloadFetcher::add_slots(const std::deque<OrderKey>& keys, MonotonicTime due_time) {
  const size_t end = std::min(keys.size(), slots_.size() + kMaxNewSlotsPerCall);
  while (slots_.size() < end && missing_slot_numbers_.size() < get_window() &&
         held_bytes_ < context_.options.max_uncommitted_bytes / 2) {
    Slot& slot = slots_.emplace_back(Slot{.key = keys[slots_.size()]});
    if (try_hold_batch(slot)) continue;
    slot.timer.reset(due_time);
    missing_slot_numbers_.push_back(first_slot_number_ + slots_.size() - 1);
    next_sweep_time_ = std::min(next_sweep_time_, due_time);
  }
}

void PayloadFetcher::send_due_requests(ReplicaMask other_holders) {
  const MonotonicTime now = context_.now.monotonic;
  const size_t count = std::min(missing_slot_numbers_.size(), get_window());
  size_t remaining_count = std::min(count, get_keys_per_burst());
  const size_t keys_per_request =
      std::clamp<size_t>(kExpectedBytesPerAnswer / mean_payload_bytes_, 1, kMaxKeysPerDatagram);

  // The source is usually the leader, whose link every commit needs.
  if (other_holders == 0) {
    last_holder_ = source_;
  } else {
    do last_holder_ = (last_holder_ + 1) % kMaxReplicas;
    while (!contains_replica(other_holders, last_holder_));
  }
  PerReplica<PayloadRequest> requests;
  // Under heavy loss, the last few payloads of a long gap would take as many rounds as all others.
  // So their repeated requests are sent twice.
  const bool is_tail =
      fetched_count_ > kMaxKeysPerBurst &&
      missing_slot_numbers_.size() * mean_payload_bytes_ <= kExpectedBytesPerAnswer;
  ReplicaMask repeated_holders = 0;
  const auto send_request = [&](ReplicaIndex holder) {
    if (requests[holder].keys.empty()) return;
    if (holder != source_) CIDREL_PROBE("protocol.payload_requested_from_follower");
    context_.outbox.send(PeerId{holder}, requests[holder]);
    if (is_tail && contains_replica(repeated_holders, holder))
      context_.outbox.send(PeerId{holder}, requests[holder]);
    requests[holder].keys.clear();
  };

  // A timeout cannot tell a loss from a busy holder, and duplicates would keep that holder busy. So
  // of several requests it repeats only the last keys, whose answer shows that the others are lost.
  const auto window = missing_slot_numbers_ | std::views::take(count);
  PerReplica<size_t> unrepeatable_counts{};
  for (const uint64_t number : window) {
    unrepeatable_counts[get_slot(number).holder] += may_be_queued(get_slot(number));
  }
  for (size_t& queued_count : unrepeatable_counts) {
    queued_count = queued_count > std::max(keys_per_request, kMaxProbedKeys)
                       ? queued_count - kMaxProbedKeys
                       : 0;
  }
  next_sweep_time_ = kNever;
  for (const uint64_t number : window) {
    Slot& slot = get_slot(number);
    const bool is_queued = may_be_queued(slot);
    ReplicaIndex holder = slot.request_number > 0 ? source_ : last_holder_;
    // The source's answer would not show whether the requests to another holder are lost.
    if (is_queued && contains_replica(other_holders, slot.holder) &&
        slot.timer.get_attempt_count() < kMaxAttemptsAtOtherHolder &&
        context_.peers[slot.holder].last_receive_time > now - kMaxOtherHolderSilence) {
      holder = slot.holder;
    }
    const Duration timeout = get_timeout(holder);
    const HolderProgress& progress = progress_[slot.holder];
    MonotonicTime postponed_time;
    if (is_queued) {
      const bool is_repeatable = unrepeatable_counts[slot.holder] == 0;
      unrepeatable_counts[slot.holder] -= !is_repeatable;
      postponed_time = (is_repeatable ? progress.arrival_time : now) + timeout;
      const MonotonicTime echo_check_time = now + kEchoCheckInterval;
      next_sweep_time_ = std::min(next_sweep_time_, echo_check_time);
      if (!may_repeat_request(context_.peers[holder], now, slot.request_time, slot.repeat_count))
        postponed_time = std::max(postponed_time, echo_check_time);
    } else if (slot.request_number > 0) {
      // A later request has been answered, so this one is lost unless answers are being reordered.
      // A queue at the holder widens the gap between two reordered requests.
      if (!std::exchange(slot.is_overtaken, true)) {
        const Duration queueing_delay =
            progress.latency - context_.peers[slot.holder].round_trip.get_low_quantile();
        slot.timer.reset(now +
                         std::max(timeout / 4, std::min(2 * queueing_delay, kMaxReorderingDelay)));
      }
      if (progress.request_number < slot.request_number + count) {
        postponed_time = progress.reordered_arrival_time + timeout;
      }
    }
    if (slot.timer.get_due_time() <= now && now < postponed_time) slot.timer.reset(postponed_time);
    const bool is_due = slot.timer.get_due_time() <= now ||
                        (slot.request_number > progress.request_number && !is_queued);
    if (is_due && slot.repeat_count >= kMaxRandomLossRepeats && !is_queued && remaining_count > 0 &&
        mean_payload_bytes_ > kMaxUnfragmentedBytes) {
      congestion_window_ = std::max<size_t>(std::min(congestion_window_, count) - 1, 1);
      if (number > window[congestion_window_ - 1]) break;
    }
    if (is_due && remaining_count > 0) {
      --remaining_count;
      if (slot.request_number > 0) {
        repeated_holders |= get_mask(holder);
        ++slot.repeat_count;
      }
      if (!is_queued) {
        slot.holder = holder;
        slot.request_number = ++request_count_;
        slot.is_overtaken = false;
      }
      slot.request_time = now;
      slot.timer.record_attempt(now, timeout);
      requests[holder].keys.push_back(slot.key);
      if (requests[holder].keys.size() == keys_per_request) send_request(holder);
    }
    next_sweep_time_ = std::min(next_sweep_time_, slot.timer.get_due_time());
  }
  for_each_replica(context_.peers.get_all(), send_request);
}

}  // namespace cidrel
