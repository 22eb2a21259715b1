#include "protocol/leader.h"

#include <algorithm>
#include <span>

#include "base/coverage.h"

namespace cidrel {
namespace {

constexpr Duration kPromptSyncPeriod = 300us;
// A follower that trails the commit point by this long is down or catching up, and cannot vote.
constexpr Duration kLagCheckInterval = 3ms;
// Load lengthens round trips, and must not end forwarding by that alone.
constexpr int kForwardingHysteresis = 3;

}  // namespace

Leader::Leader(ReplicaContext& context, ProxyTable& proxies, const LogExecutor& executor)
    : context_(context),
      proxies_(proxies),
      executor_(executor),
      voter_(context, proxies),
      controller_(context.options, context.now.monotonic, context.last_policy),
      view_start_index_(context.log.get_sync_point()),
      sync_sender_(context, acknowledged_indexes_),
      answered_index_(view_start_index_) {
  tick();
  proxies_.queue_reply_to_all();
}

void Leader::handle_submit(const Submit& submit) {
  context_.clock.absorb_backward_jump(context_.now);
  const BatchId id{submit.header.incarnation, submit.sequence};
  const BatchPointer batch = context_.pool->intern(id, submit.payload);
  if (batch->key && batch->key->view == context_.get_view()) {
    answer_resent_batch(*batch->key);
    return;
  }
  if (!has_capacity()) {
    CIDREL_PROBE("protocol.leader_backpressure");
    ++context_.counters.refused_batches;
    return;
  }
  controller_.note_batch(context_.now.monotonic, submit);
  proxies_.note_held_batch(id);
  batch->is_forwarded = submit.needs_forwarding;

  const ClusterTime now = context_.get_cluster_time();
  OrderKey key{context_.get_view(), submit.deadline.value_or(now), id};
  if (submit.deadline && key.deadline <= now + context_.options.get_max_hold() &&
      context_.log.can_accept(key)) {
    context_.counters.arrival_to_deadline.record(key.deadline - now);
  } else if (get_policy().uses_deadlines) {
    // Appending it at once would invalidate every follower's hash. With a deadline that the
    // announcement can meet, they release it in the same order.
    ++context_.counters.late_batches;
    if (submit.deadline > now - kMaxMargin) controller_.note_miss();
    key = restamp(id, announcement_delay_);
    context_.outbox.multicast(context_.peers.get_all(), Restamp{key});
  } else {
    key = restamp(id, 0ns);
  }
  context_.log.accept(key, batch);
}

bool Leader::has_capacity() const {
  return context_.wal.has_capacity() &&
         context_.log.count_bytes_after(executor_.get_final_index()) <
             context_.options.max_uncommitted_bytes;
}

OrderKey Leader::restamp(BatchId batch_id, Duration delay) const {
  OrderKey key{context_.get_view(), context_.get_cluster_time() + delay, batch_id};
  const OrderKey last_key = context_.log.get_point(context_.log.get_last_index()).key;
  if (key <= last_key) key.deadline = last_key.deadline + 1ns;
  return key;
}

void Leader::answer_resent_batch(const OrderKey& key) {
  const std::optional<LogIndex> index = context_.log.find_index(key);
  if (!index) return;  // It is still in the early buffer.
  CIDREL_PROBE("protocol.result_resent");
  if (*index <= executor_.get_executed_index()) {
    proxies_.queue_result(*index, context_.log.get_entry(*index));
    proxies_.queue_reply(key.batch_id.proxy_incarnation);
  }
  voter_.repeat_vote(*index);
  request_prompt_syncs();
}

void Leader::handle_probe(const Probe& probe) {
  if (probe.needs_sync) request_prompt_syncs();
}

void Leader::handle_sync_ack(ReplicaIndex source, const SyncAck& ack) {
  acknowledged_indexes_[source] = std::max(acknowledged_indexes_[source], ack.durable_sync_point);
  if (ack.has_near_miss) controller_.note_miss();
  if (ack.needs_sync) request_prompt_syncs();
}

void Leader::request_prompt_syncs() {
  sync_sender_.request_prompt_syncs(kPromptSyncPeriod + announcement_delay_);
}

void Leader::poll() {
  context_.clock.absorb_backward_jump(context_.now);
  ReplicaLog& log = context_.log;
  const MonotonicTime now = context_.now.monotonic;
  const ClusterTime cluster_now = context_.get_cluster_time();
  const bool uses_deadlines = get_policy().uses_deadlines;
  while (log.release_next(cluster_now)) {
    const KeyedBatch entry = log.get_keyed_batch(log.get_last_index());
    log.append_synced(entry.key, entry.batch);
    if (uses_deadlines) voter_.vote(log.get_last_index());
  }
  // Every commit needs this acknowledgement then, and it can share a flush and a packet.
  if (!uses_deadlines) voter_.acknowledge_sync_point();
  if (const auto deadline = log.get_next_deadline())
    context_.wake_at(now + (*deadline - cluster_now));

  voter_.poll(executor_.get_executed_index());
  advance_commit_point();
  answer_forwarded_batches();
  if (sync_sender_.poll(get_policy(), !uses_deadlines || lacks_fast_quorum_) && uses_deadlines) {
    acknowledge_sync_point();
  }
}

void Leader::send_sync() {
  sync_sender_.send_to_all();
  acknowledge_sync_point();
}

void Leader::acknowledge_sync_point() {
  voter_.acknowledge_sync_point();
  // It may be durable at once.
  context_.wake_at(context_.now.monotonic);
}

void Leader::answer_forwarded_batches() {
  ReplicaLog& log = context_.log;
  answered_index_ = std::max(answered_index_, log.get_base_index());
  while (answered_index_ < std::min(log.get_commit_point(), executor_.get_executed_index())) {
    const ReplicaLog::Entry& entry = log.get_entry(++answered_index_);
    if (!entry.is_forwarded) continue;
    CIDREL_PROBE("protocol.forwarded_batch_committed");
    proxies_.queue_reply(entry.key.batch_id.proxy_incarnation);
  }
}

void Leader::advance_commit_point() {
  acknowledged_indexes_[context_.self] = voter_.get_durable_sync_point();
  PerReplica<LogIndex> indexes = acknowledged_indexes_;
  const auto majority_index = indexes.begin() + context_.quorums.get_fault_limit();
  std::nth_element(indexes.begin(), majority_index, indexes.end(), std::greater<>());
  context_.log.advance_commit_point(*majority_index);
}

void Leader::check_follower_distance(ReplicaMask followers) {
  const Duration limit =
      context_.options.forwarding_round_trip * (are_followers_near_ ? kForwardingHysteresis : 1);
  const ReplicaMask near_followers = context_.peers.select([&](const Peer& peer) {
    const Duration round_trip = peer.round_trip.get_low_quantile();
    return round_trip > 0ns && round_trip < limit;
  });
  are_followers_near_ = limit > 0ns && (followers & ~near_followers) == 0 &&
                        count_replicas(followers) >= context_.quorums.get_fault_limit();
}

void Leader::check_follower_lag() {
  const auto current_count = std::ranges::count_if(
      std::span(acknowledged_indexes_).first(context_.quorums.get_replica_count()),
      [&](LogIndex index) { return index >= checked_commit_point_; });
  lacks_fast_quorum_ = current_count < context_.quorums.get_fast_quorum();
  checked_commit_point_ = context_.log.get_commit_point();
  next_lag_check_time_ = context_.now.monotonic + kLagCheckInterval;
}

void Leader::tick() {
  const MonotonicTime now = context_.now.monotonic;
  if (now >= next_lag_check_time_) check_follower_lag();
  const ReplicaMask followers = context_.peers.select([&](const Peer& peer) {
    return peer.is_alive(now) && peer.is_participating() && !peer.heartbeat.suspects_leader;
  });
  check_follower_distance(followers);
  const uint32_t lagging_count =
      count_replicas(followers & context_.peers.select(
                                     [](const Peer& peer) { return peer.heartbeat.is_lagging; }));
  const uint32_t current_count = count_replicas(followers) + 1 - lagging_count;
  controller_.update(now, {current_count >= context_.quorums.get_fast_quorum(), lagging_count,
                           are_followers_near_, context_.wal.is_flush_awaited()});
  proxies_.set_policy(get_policy());

  std::vector<Duration> delays{0ns};
  for_each_replica(followers, [&](ReplicaIndex replica) {
    delays.push_back(context_.peers[replica].round_trip.get_median() / 2);
  });
  std::ranges::sort(delays);
  const size_t quorum = std::min<size_t>(delays.size(), context_.quorums.get_fast_quorum());
  announcement_delay_ = std::min(delays[quorum - 1] + get_policy().margin_us * 1us,
                                 context_.options.get_max_hold() / 2);

  if (now < next_control_time_ || executor_.get_executed_index() < context_.log.get_sync_point() ||
      !has_capacity()) {
    return;
  }
  const ReplicaMask supporters = context_.peers.select([&](const Peer& peer) {
    return peer.is_alive(now) && peer.heartbeat.control_fingerprint == context_.control_fingerprint;
  });
  if (count_replicas(supporters) < context_.quorums.get_fault_limit()) return;
  std::optional<Bytes> payload;
  context_.execution.try_call([&](Application& application) {
    next_control_time_ = now + 1s;
    payload = application.propose_control_payload();
  });
  if (payload) {
    // The leader acts as a proxy with an incarnation of its own for each view.
    const BatchId id{compute_checksum(encode_values(context_.boot_nonce, context_.get_view())),
                     ++control_batch_count_};
    context_.log.accept(restamp(id, 0ns), context_.pool->intern(id, *payload));
    request_prompt_syncs();
  }
}

}  // namespace cidrel
