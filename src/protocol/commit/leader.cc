#include "protocol/commit/leader.h"

#include <algorithm>

#include "base/coverage.h"
#include "protocol/election/designated_quorum.h"
#include "protocol/types/generation.h"

namespace cidrel {
namespace {

constexpr Duration kPromptSyncPeriod = 300us;
// A follower that trails the commit point by this long is down or catching up, and cannot vote.
constexpr Duration kLagCheckInterval = 3ms;
// After an active follower has lost a sync, all are active for this long, so that commits go on
// while it repairs the gap (journal/loss-and-lag.md).
constexpr Duration kGapPeriod = 10ms;
constexpr Duration kDesignatedQuorumTimeout = 200ms;
// A heartbeat with an older echo may have waited in the socket buffer of a paused leader.
constexpr Duration kMaxVoterEchoAge = 1s;

}  // namespace

Leader::Leader(ReplicaContext& context, ProxyTable& proxies, const LogExecutor& executor,
               LagTracker& lag_tracker)
    : context_(context),
      proxies_(proxies),
      executor_(executor),
      lag_tracker_(lag_tracker),
      voter_(context, proxies),
      controller_(context.options, context.now.monotonic, context.last_policy,
                  context.metadata.get().designated_quorum),
      view_start_index_(context.log.get_sync_point()),
      acknowledgements_(context.quorums),
      active_quorum_(context),
      sync_sender_(context, active_quorum_, acknowledgements_),
      grouper_(context, proxies),
      best_quorum_time_(context.now.monotonic),
      commit_wait_start_time_(context.now.monotonic) {
  context_.clock.update_reference(context_.now);
  proxies_.set_leader_start({context_.boot_nonce, view_start_index_});
  tick();
  proxies_.queue_reply_to_all();
}

void Leader::handle_submit(const Submit& submit) {
  context_.clock.update_reference(context_.now);
  if (!submit.responder) {
    order_batch(submit);
  } else if (*submit.responder < context_.quorums.get_replica_count()) {
    add_to_group(submit);
  }
}

bool Leader::admit_batch(const Submit& submit) {
  if (proxies_.resend_retained_result({submit.header.incarnation, submit.sequence})) return false;
  if (!has_capacity()) {
    CIDREL_PROBE("protocol.leader_backpressure");
    ++context_.counters.refused_batches;
    return false;
  }
  controller_.record_batch(submit);
  proxies_.record_buffered_batch({submit.header.incarnation, submit.sequence});
  return true;
}

void Leader::add_to_group(const Submit& submit) {
  const BatchId id{submit.header.incarnation, submit.sequence};
  if (grouper_.answer_if_known(id) || !admit_batch(submit)) return;
  active_quorum_.record_responder(*submit.responder);
  grouper_.add_batch(id, *submit.responder, submit.payload);
  if (grouper_.is_open_group_full()) close_group();
}

void Leader::close_group() {
  const BatchPointer group = grouper_.close_group();
  context_.log.accept(restamp(group->id, 0ns), group);
}

void Leader::order_batch(const Submit& submit) {
  const BatchId id{submit.header.incarnation, submit.sequence};
  const BatchPointer batch = context_.pool->intern(id, submit.payload);
  if (batch->key && batch->key->view == context_.get_view()) {
    answer_resent_batch(*batch->key);
    return;
  }
  if (!admit_batch(submit)) return;
  batch->skipped_replicas = submit.skipped_replicas & context_.peers.get_all();

  const ClusterTime now = context_.get_cluster_time();
  OrderKey key{context_.get_view(), submit.deadline.value_or(now), id};
  if (submit.deadline && key.deadline <= now + context_.options.get_max_release_delay() &&
      context_.log.can_accept(key)) {
    context_.counters.arrival_to_deadline.record(key.deadline - now);
  } else if (get_policy().uses_deadlines) {
    // Appending it at once would invalidate every follower's hash. With a deadline that the
    // announcement can meet, they release it in the same order.
    ++context_.counters.late_batches;
    if (submit.deadline > now - kMaxMargin) controller_.record_miss();
    key = restamp(id, announcement_delay_);
    context_.outbox.multicast(context_.peers.get_all() & ~ReplicaMask{batch->skipped_replicas},
                              Restamp{key});
  } else {
    key = restamp(id, 0ns);
  }
  context_.log.accept(key, batch);
}

Status Leader::append_seal(ByteView payload) {
  if (is_sealed()) return make_error("an earlier change has yet to commit");
  if (!has_capacity()) return make_error("the leader's log is full");
  // A replica with a gap acknowledges no seal, and nothing commits after an uncommitted one.
  const ReplicaMask complete_followers = context_.peers.select([&](const Peer& peer) {
    return peer.is_voting(context_.now.monotonic, context_.get_view()) &&
           !peer.heartbeat.gap_anchor;
  });
  if (count_replicas(complete_followers) + 1 < context_.quorums.get_majority())
    return make_error("fewer than a majority of the current voters follow without a gap");
  context_.clock.update_reference(context_.now);
  const BatchId id{kSealIncarnation,
                   compute_checksum(encode_values(context_.boot_nonce, context_.get_view(),
                                                  ++control_batch_count_))};
  const BatchPointer seal = context_.pool->intern(id, payload);
  seal->skipped_replicas = context_.peers.get_all();
  context_.log.accept(restamp(id, 0ns), seal);
  request_prompt_syncs();
  return {};
}

bool Leader::is_sealed() const {
  return seals_generation(context_.log.get_point(context_.log.get_sync_point()).key,
                          context_.get_view());
}

bool Leader::has_capacity() const {
  return context_.wal.has_capacity() &&
         executor_.get_final_index() >= context_.log.get_base_index() &&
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
  if (!probe.needs_sync) return;
  request_prompt_syncs();
  grouper_.answer_uncommitted_batches(probe.header.incarnation);
}

void Leader::handle_sync_ack(ReplicaIndex source, const SyncAck& ack) {
  acknowledgements_.record(source, ack.durable_sync_point);
  active_quorum_.record_acknowledgement(source, ack.durable_sync_point);
  if (ack.has_near_miss) controller_.record_miss();
  if (ack.needs_sync) request_prompt_syncs();
}

void Leader::request_prompt_syncs() {
  sync_sender_.await_sync(context_.peers.get_all());
  prompt_sync_end_time_ = context_.now.monotonic + kPromptSyncPeriod + announcement_delay_;
}

void Leader::poll() {
  context_.clock.update_reference(context_.now);
  active_quorum_.update();
  if (grouper_.has_open_group() && context_.is_due(sync_sender_.get_next_sync_time())) {
    close_group();
  }
  release_batches();
  // Every commit needs this acknowledgement then, and it can share a flush and a packet.
  const bool uses_deadlines = get_policy().uses_deadlines;
  if (!uses_deadlines) voter_.acknowledge_sync_point();

  voter_.poll(executor_.get_executed_index());
  advance_commit_point();
  const bool has_sent_sync = sync_sender_.poll();
  if (has_sent_sync && uses_deadlines) acknowledge_sync_point();
  grouper_.collect_results(executor_.get_executed_index());
  grouper_.send_results();
  // An open group's sync is about to leave, and the acknowledgement can share its packets.
  if (has_sent_sync || !grouper_.has_open_group()) inform_responders();
  grouper_.answer_committed_batches();
}

void Leader::release_batches() {
  ReplicaLog& log = context_.log;
  const MonotonicTime now = context_.now.monotonic;
  const ClusterTime cluster_now = context_.get_cluster_time();
  const bool uses_deadlines = get_policy().uses_deadlines;
  while (lag_tracker_.get_release_time() <= now && !is_sealed() && log.release_next(cluster_now)) {
    const KeyedBatch entry = log.get_keyed_batch(log.get_last_index());
    log.append_synced(entry.key, entry.batch);
    lag_tracker_.record_release(entry.batch->payload->size());
    bool needs_all_followers = now < prompt_sync_end_time_ || is_sealed();
    if (grouper_.record_entry(entry.key.batch_id, log.get_last_index())) {
      last_group_index_ = log.get_last_index();
      sync_sender_.await_sync(active_quorum_.get_active_followers());
      for_each_replica(active_quorum_.get_active_followers(), [&](ReplicaIndex follower) {
        needs_all_followers |= context_.key_request_times[follower] > now - kGapPeriod;
      });
    } else {
      if (uses_deadlines) voter_.vote(log.get_last_index());
      needs_all_followers |= !uses_deadlines || lacks_fast_quorum_;
    }
    if (needs_all_followers) sync_sender_.await_sync(context_.peers.get_all());
  }
  if (const auto deadline = log.get_next_deadline(); deadline && !is_sealed()) {
    context_.wake_at(std::max(now + (*deadline - cluster_now), lag_tracker_.get_release_time()));
  }
}

void Leader::inform_responders() {
  if (reported_sync_point_ >= std::min(voter_.get_durable_sync_point(), last_group_index_)) return;
  reported_sync_point_ = voter_.get_durable_sync_point();
  context_.outbox.multicast(
      active_quorum_.get_ack_destinations()[context_.self] & context_.peers.get_all(),
      SyncAck{context_.get_view(), reported_sync_point_});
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

void Leader::advance_commit_point() {
  if (acknowledgements_[context_.self] < context_.log.get_sync_point()) {
    active_quorum_.record_sync(context_.self, context_.log.get_sync_point());
  }
  handle_sync_ack(context_.self, {.durable_sync_point = voter_.get_durable_sync_point()});
  context_.log.advance_commit_point(acknowledgements_.get_majority_index());
}

bool Leader::is_fast_quorum(ReplicaMask replicas) const {
  return context_.quorums.is_fast_quorum(replicas, context_.metadata.get().designated_quorum);
}

bool Leader::needs_new_view() const {
  return context_.now.monotonic - best_quorum_time_ > kDesignatedQuorumTimeout;
}

void Leader::check_follower_lag() {
  ReplicaMask current_replicas = 0;
  for_each_replica(context_.quorums.get_all_replicas(), [&](ReplicaIndex replica) {
    if (acknowledgements_[replica] >= checked_commit_point_) current_replicas |= get_mask(replica);
  });
  lacks_fast_quorum_ = !is_fast_quorum(current_replicas);
  const LogIndex commit_point = context_.log.get_commit_point();
  if (std::exchange(checked_commit_point_, commit_point) != commit_point ||
      commit_point == context_.log.get_sync_point()) {
    commit_wait_start_time_ = context_.now.monotonic;
  }
  next_lag_check_time_ = context_.now.monotonic + kLagCheckInterval;
}

void Leader::tick() {
  const MonotonicTime now = context_.now.monotonic;
  if (now >= next_lag_check_time_) check_follower_lag();
  if (!has_better_designated_quorum(context_)) best_quorum_time_ = now;
  const ReplicaMask followers = context_.peers.select([&](const Peer& peer) {
    return peer.is_alive(now) && peer.is_participating() && !peer.heartbeat.suspects_leader;
  });
  const ReplicaMask lagging_followers =
      context_.peers.select([](const Peer& peer) { return peer.heartbeat.is_lagging; });
  controller_.update(now,
                     is_fast_quorum((followers & ~lagging_followers) | get_mask(context_.self)),
                     context_.wal.is_flush_awaited() ? context_.wal.get_flush_time() : 0ns);
  const ReplicaMask voters = context_.peers.select([&](const Peer& peer) {
    const std::optional<GapAnchor>& anchor = peer.heartbeat.gap_anchor;
    return (peer.is_voting(now, context_.get_view()) ||
            (anchor && anchor->view == context_.get_view())) &&
           peer.has_answered_since(now - kMaxVoterEchoAge);
  });
  SubmitPolicy policy = get_policy();
  policy.has_majority = count_replicas(voters) + 1 >= context_.quorums.get_majority();
  // A zone relay needs the links between the replicas, which a proxy's own fast commits do not.
  policy.uses_zone_relays &= policy.has_majority;
  proxies_.set_policy(policy);

  std::vector<Duration> delays{0ns};
  for_each_replica(followers, [&](ReplicaIndex replica) {
    // An announcement that arrives after its deadline invalidates the follower's hash too.
    const DelayEstimator& round_trip = context_.peers[replica].round_trip;
    delays.push_back(std::min(round_trip.get_high_quantile() / 2, round_trip.get_median()));
  });
  std::ranges::sort(delays);
  const size_t quorum = std::min<size_t>(delays.size(), context_.quorums.get_fast_quorum());
  announcement_delay_ = std::min(delays[quorum - 1] + get_policy().margin_us * 1us,
                                 context_.options.get_max_release_delay() / 2);
  propose_control_batch();
}

bool Leader::has_executed_control_batches() const {
  const LogIndex index = executor_.get_executed_index();
  return index >= std::max(view_start_index_, context_.log.get_base_index()) &&
         (!last_control_key_ || context_.log.get_point(index).key >= *last_control_key_);
}

// A backlog of clients' batches must not postpone it. At most one control batch is unexecuted, so
// it may exceed max_uncommitted_bytes.
void Leader::propose_control_batch() {
  const MonotonicTime now = context_.now.monotonic;
  if (now < next_control_time_ || context_.metadata.get_lineage().is_renewal_pending() ||
      !has_executed_control_batches() || !context_.wal.has_capacity()) {
    return;
  }
  const ReplicaMask supporters = context_.peers.select([&](const Peer& peer) {
    return peer.is_alive(now) && peer.heartbeat.control_fingerprint == context_.control_fingerprint;
  });
  if (count_replicas(supporters) < context_.quorums.get_fault_limit()) return;
  next_control_time_ = now + 1s;
  if (const std::optional<Bytes>& payload = context_.execution.get_summary().control_payload) {
    // The leader acts as a proxy with an incarnation of its own for each view.
    const BatchId id{compute_checksum(encode_values(context_.boot_nonce, context_.get_view())),
                     ++control_batch_count_};
    last_control_key_ = restamp(id, 0ns);
    context_.log.accept(*last_control_key_, context_.pool->intern(id, *payload));
    request_prompt_syncs();
  }
}

}  // namespace cidrel
