#include "protocol/sync/log_fetcher.h"

#include <algorithm>

#include "base/coverage.h"
#include "protocol/types/batch_group.h"

namespace cidrel {
namespace {

constexpr uint64_t kMaxKeysPerRequest = 4096;
// For each burst of FetchWindow: the gaps that one round of requests asks for, and how far it looks
// ahead. A gap that takes several rounds then does not stop the requests behind it.
constexpr uint64_t kRequestsPerBurst = 16;
constexpr uint64_t kQueuedKeysPerBurst = 4 * kMaxKeysPerRequest;
constexpr uint64_t kMaxQueuedKeys = FetchWindow::kMaxBurstCount * kQueuedKeysPerBurst;
constexpr uint64_t kMaxRepeatedKeys = 8 * kMaxKeysPerDatagram;
constexpr Duration kMinLag = 50ms;
// The ordering thread compresses this much in about 1 ms.
constexpr uint64_t kMaxPoppedBytes = 512 << 10;
// For the forwarded payloads that go with the answer to a small gap.
constexpr size_t kMaxPayloadBytesPerAnswer = 16 << 10;

// A forwarded payload travels with its key, so it has probably been lost with it.
void send_forwarded_payloads(ReplicaContext& context, ReplicaIndex destination,
                             LogIndex first_index, LogIndex end_index) {
  size_t total_bytes = 0;
  for (LogIndex index = first_index; index < end_index && index <= context.log.get_sync_point();
       ++index) {
    const ReplicaLog::Entry& entry = context.log.get_entry(index);
    total_bytes += entry.get_payload().size();
    if (!contains_replica(entry.skipped_replicas, destination) ||
        total_bytes > kMaxPayloadBytesPerAnswer)
      return;
    context.outbox.send(PeerId{destination},
                        ForwardedBatch{entry.key.batch_id, entry.get_payload()});
  }
}

}  // namespace

Sync make_sync(ReplicaContext& context, LogIndex first_index, uint64_t max_count) {
  const ReplicaLog& log = context.log;
  const LogPoint last = log.get_point(log.get_last_index());
  Sync sync{.view = context.get_view(),
            .first_index = first_index,
            .previous_hash = log.get_point(first_index - 1).hash,
            .commit_point = log.get_commit_point(),
            .last_index = last.index,
            .last_hash = last.hash,
            .sent = context.get_cluster_time(),
            .designated_quorum = context.metadata.get().designated_quorum,
            .incarnations = context.metadata.get().incarnations};
  const uint64_t count = std::min(max_count, last.index + 1 - first_index);
  sync.keys.reserve(count);
  for (uint64_t offset = 0; offset < count; ++offset) {
    sync.keys.push_back(log.get_keyed_batch(first_index + offset).key);
  }
  return sync;
}

void answer_key_request(ReplicaContext& context, ReplicaIndex source, const KeyRequest& request) {
  if (request.view != context.get_view() || request.first_index <= context.log.get_base_index() ||
      request.first_index > context.log.get_last_index() + 1) {
    return;
  }
  context.key_request_times[source] = context.now.monotonic;
  const LogIndex end_index =
      std::min(request.first_index + std::min<uint64_t>(request.max_count, kMaxKeysPerRequest),
               context.log.get_last_index() + 1);
  if (context.state == ReplicaState::kNormal &&
      end_index - request.first_index <= kMaxKeysPerDatagram) {
    send_forwarded_payloads(context, source, request.first_index, end_index);
  }
  LogIndex index = request.first_index;
  do {
    const uint64_t count = std::min(end_index - index, kMaxKeysPerDatagram);
    context.outbox.send(PeerId{source}, make_sync(context, index, count));
    index = index + count;
  } while (index < end_index);
}

LogFetcher::LogFetcher(ReplicaContext& context, ReplicaIndex source, LogIndex first_index)
    : context_(context), source_(source), next_index_(first_index), payload_fetcher_(context) {}

void LogFetcher::handle_sync(const Sync& sync) {
  if (!sync.keys.empty() && sync.first_index <= awaited_index_) {
    timer_.cancel_backoff();
    if (awaited_index_ < sync.first_index + sync.keys.size()) finish_round();
  }
  if (!previous_hash_ && sync.first_index == next_index_) previous_hash_ = sync.previous_hash;
  if (sync.first_index >= next_index_ + kMaxQueuedKeys) return;
  if (sync.first_index > get_first_missing_index()) {
    if (!sync.keys.empty() && detached_key_count_ < kMaxQueuedKeys) {
      std::vector<OrderKey>& keys = detached_ranges_[sync.first_index];
      if (keys.size() >= sync.keys.size()) return;
      detached_key_count_ += sync.keys.size() - keys.size();
      keys = sync.keys;
    }
    return;
  }
  if (!previous_hash_) return;
  append_keys(sync.first_index, sync.keys);
  while (!detached_ranges_.empty() &&
         detached_ranges_.begin()->first <= get_first_missing_index()) {
    CIDREL_PROBE("protocol.key_gap_filled");
    const auto range = detached_ranges_.extract(detached_ranges_.begin());
    detached_key_count_ -= range.mapped().size();
    append_keys(range.key(), range.mapped());
  }
}

void LogFetcher::append_keys(LogIndex first_index, const std::vector<OrderKey>& keys) {
  const uint64_t known_count = get_first_missing_index() - first_index;
  if (known_count >= keys.size()) return;
  keys_.insert(keys_.end(), keys.begin() + static_cast<ptrdiff_t>(known_count), keys.end());
}

void LogFetcher::finish_round() {
  awaited_index_.reset();
  timer_.reset();
}

void LogFetcher::poll() {
  const Peer& peer = context_.peers[source_];
  // In another view, the source may have restarted with the disk of an abandoned log.
  if (next_index_ <= peer.heartbeat.base_index && peer.heartbeat.view == context_.get_view()) {
    context_.catch_up_index = peer.heartbeat.base_index;
  }
  update_lag();
  if (awaited_index_ && previous_hash_ && awaited_index_ < get_first_missing_index())
    finish_round();
  const bool needs_keys = !previous_hash_ || get_first_missing_index() <= target_index_;
  // The stream's next page would replace whatever is fetched here.
  if (!needs_keys || (yields_to_stream_ && context_.is_streaming)) return;
  const uint64_t burst_count = choose_fetch_window(context_, source_).burst_count;
  if (keys_.size() + burst_count * kMaxKeysPerRequest <= burst_count * kQueuedKeysPerBurst &&
      context_.is_due(timer_.get_due_time())) {
    const uint32_t attempt_count = timer_.get_attempt_count();
    // The arrival of an echo causes a poll.
    if (attempt_count == 0 ||
        may_repeat_request(peer, context_.now.monotonic, request_time_, attempt_count - 1)) {
      request_missing_keys(burst_count);
      request_time_ = context_.now.monotonic;
      timer_.record_attempt(request_time_, peer.get_retry_timeout());
      context_.wake_at(timer_.get_due_time());
    }
  }
}

void LogFetcher::request_missing_keys(uint64_t burst_count) {
  LogIndex index = get_first_missing_index();
  // A long answer may still be queued at a busy source. Its last keys show whether it is lost.
  if (awaited_index_ > index + kMaxRepeatedKeys) {
    return context_.outbox.send(
        PeerId{source_}, KeyRequest{context_.get_view(), *awaited_index_ + 1 - kMaxKeysPerDatagram,
                                    kMaxKeysPerDatagram});
  }
  const LogIndex end_index = next_index_ + burst_count * kQueuedKeysPerBurst;
  uint64_t remaining_key_count = burst_count * kMaxKeysPerRequest;
  uint64_t request_count = 0;
  const auto can_request = [&] {
    return request_count == 0 ||
           (request_count < burst_count * kRequestsPerBurst && remaining_key_count > 0 &&
            index < end_index && index <= target_index_);
  };
  const auto request_until = [&](LogIndex gap_end) {
    while (index < gap_end && can_request()) {
      const uint64_t count = std::min({gap_end - index, kMaxKeysPerRequest, remaining_key_count});
      context_.outbox.send(PeerId{source_},
                           KeyRequest{context_.get_view(), index, static_cast<uint32_t>(count)});
      awaited_index_ = std::min(index + count - 1, std::max(target_index_, index - 1));
      index = index + count;
      remaining_key_count -= count;
      ++request_count;
    }
  };
  for (const auto& [first_index, keys] : detached_ranges_) {
    if (!can_request()) return;
    request_until(std::min(first_index, end_index));
    index = std::max(index, first_index + keys.size());
  }
  // The answer ends with the source's log, so it does not reveal a new target that it leaves open.
  request_until(end_index);
}

void LogFetcher::update_lag() {
  const MonotonicTime now = context_.now.monotonic;
  const DelayEstimator& round_trip = context_.peers[source_].round_trip;
  const Duration limit = kMinLag + 4 * (round_trip.get_median() - round_trip.get_queueing_delay());
  const bool is_slow = lag_sample_ && now - lag_sample_->second > limit;
  if (!lag_sample_ || next_index_ > lag_sample_->first) {
    lag_sample_.reset();
    if (next_index_ <= target_index_) lag_sample_ = {target_index_, now};
    was_last_sample_slow_ = is_slow && lag_sample_;
  }
  // A follower whose socket has a long queue does not even know the source's newest index.
  is_lagging_ =
      (is_slow && lag_sample_) || was_last_sample_slow_ || round_trip.get_queueing_delay() > limit;
}

bool LogFetcher::lacks_many_payloads() const {
  const LogIndex stored_index = context_.peers[source_].heartbeat.stored_index;
  return is_lagging_ && payload_wait_start_ && stored_index > next_index_ &&
         payload_fetcher_.estimate_missing_bytes(stored_index - next_index_) >
             context_.options.log_memory_bytes / 4;
}

// A sync can overtake the proxy's own copy of a batch, the further the longer the queues are. A
// needless fetch would lengthen them again (journal/long-run.md).
Duration LogFetcher::get_grace_period() const {
  constexpr Duration kMinGracePeriod = 60us;
  constexpr int kQueueingDelayFactor = 8;
  if (context_.last_policy.uses_forwarding && was_last_batch_forwarded_) return 0us;
  if (is_lagging_ || context_.state != ReplicaState::kNormal) return kMinGracePeriod;
  const Duration queueing_delay = context_.peers[source_].round_trip.get_queueing_delay();
  return std::min(kMinGracePeriod + kQueueingDelayFactor * queueing_delay, kMinLag / 2);
}

ReplicaMask LogFetcher::find_other_holders() const {
  if (!is_lagging_) return 0;
  const ReplicaMask holders = ~get_mask(source_) & context_.peers.select([&](const Peer& peer) {
    return peer.is_voting(context_.now.monotonic, context_.get_view()) &&
           !peer.heartbeat.is_lagging && peer.heartbeat.base_index < next_index_ &&
           peer.heartbeat.sync_point >= next_index_;
  });
  // A single other follower is in every commit's majority too, so it shares the load.
  return count_replicas(holders) == 1 ? holders | get_mask(source_) : holders;
}

std::optional<OrderKey> LogFetcher::pop_key() {
  if (keys_.empty()) return std::nullopt;
  const OrderKey key = keys_.front();
  keys_.pop_front();
  ++next_index_;
  return key;
}

std::optional<KeyedBatch> LogFetcher::pop_entry() {
  if (keys_.empty()) {
    payload_fetcher_.release_batches();
    return std::nullopt;
  }
  BatchPointer batch = context_.pool->find(keys_.front().batch_id);
  if (!(batch && batch->key) && !context_.admission.can_store_ordered_entry()) return std::nullopt;
  if (batch) {
    if (const auto start = std::exchange(payload_wait_start_, std::nullopt)) {
      context_.counters.payload_wait.record(context_.now.monotonic - *start);
    }
    was_last_batch_forwarded_ = is_batch_group(*batch->payload);
    return KeyedBatch{*pop_key(), std::move(batch)};
  }
  payload_wait_start_ = payload_wait_start_.value_or(context_.now.monotonic);
  payload_fetcher_.request_missing(keys_, source_, find_other_holders(), get_grace_period());
  return std::nullopt;
}

std::vector<KeyedBatch> LogFetcher::pop_entries(OrderKey previous_key, LogIndex last_index) {
  std::vector<KeyedBatch> entries;
  for (uint64_t byte_count = 0; byte_count < kMaxPoppedBytes && next_index_ <= last_index &&
                                !keys_.empty() && keys_.front() > previous_key;) {
    std::optional<KeyedBatch> entry = pop_entry();
    if (!entry) break;
    byte_count += entry->batch->get_memory_bytes();
    previous_key = entry->key;
    entries.push_back(*std::move(entry));
  }
  return entries;
}

}  // namespace cidrel
