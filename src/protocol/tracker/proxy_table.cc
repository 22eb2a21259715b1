#include "protocol/tracker/proxy_table.h"

#include "base/coverage.h"
#include "protocol/types/batch_group.h"

namespace cidrel {
namespace {

constexpr Duration kSessionTimeout = 10s;
constexpr Duration kSessionSweepInterval = 1s;
// A proxy reports no commit until it has the evidence, so after this time the hash is unknown.
constexpr Duration kHashReadTimeout = 200ms;
constexpr size_t kManyProxiesCount = 128;
// A Reply is sent early beyond these sizes, so that one lost datagram costs little.
constexpr size_t kMaxQueuedResultBytes = 4096;
constexpr size_t kMaxQueuedVotes = 48;

std::optional<uint64_t> find_log_hash(const ReplicaLog& log, LogIndex index) {
  if (index < log.get_base_index() || index > log.get_sync_point()) return std::nullopt;
  return log.get_point(index).hash.low;
}

uint16_t get_leader_delivery_ms(const ReplicaContext& context) {
  if (context.get_leader() == context.self) return 0;
  const Duration time =
      context.peers[context.get_leader()].get_delivery_time(context.now.monotonic);
  return time == 0ns ? UINT16_MAX
                     : static_cast<uint16_t>(std::min<int64_t>(time / 1ms, UINT16_MAX));
}

}  // namespace

ProxyTable::ProxyTable(ReplicaContext& context) : context_(context) {
  context_.late_buffer.set_pending_test([this](BatchId id) {
    const auto session = sessions_.find(id.proxy_incarnation);
    return session != sessions_.end() && id.sequence >= session->second->first_pending_sequence;
  });
}

void ProxyTable::record_message(const ProxyHeader& header, std::optional<PeerId> source) {
  std::unique_ptr<Session>& session = sessions_[header.incarnation];
  if (!session) {
    session = std::make_unique<Session>();
    session->reply.proxy_incarnation = header.incarnation;
  }
  session->last_receive_time = context_.now.monotonic;
  session->first_pending_sequence =
      std::max(session->first_pending_sequence, header.first_pending_sequence);
  drop_delivered_results(header.incarnation, {&header.first_pending_sequence, 1});
  if (header.sent >= session->newest_sent) {
    session->newest_sent = header.sent;
    session->relay.reset();
    if (header.relay && *header.relay < context_.quorums.get_replica_count() &&
        *header.relay != context_.self) {
      session->relay = *header.relay;
    }
  }
  if (source) {
    session->address = source;
    // A resent batch repeats its first header.
    if (!session->timestamp || header.sent > session->timestamp->sent) {
      session->timestamp = {header.sent, context_.now.monotonic};
    }
  }
}

void ProxyTable::set_log_query(uint64_t incarnation, std::optional<LogQuery> query) {
  const auto found = sessions_.find(incarnation);
  if (found != sessions_.end()) found->second->log_query = query;
}

void ProxyTable::relay_reply(uint64_t incarnation, ByteView message) {
  const auto found = sessions_.find(incarnation);
  if (found == sessions_.end() || !found->second->address) return;
  CIDREL_PROBE("protocol.reply_relayed");
  context_.outbox.send_encoded(*found->second->address, message);
}

ProxyTable::Session* ProxyTable::find_and_queue(uint64_t incarnation) {
  const auto found = sessions_.find(incarnation);
  if (found == sessions_.end()) return nullptr;
  Session* session = found->second.get();
  queue_session(*session);
  return session;
}

void ProxyTable::queue_session(Session& session) {
  if (!std::exchange(session.is_queued, true)) queued_sessions_.push_back(&session);
}

void ProxyTable::record_buffered_batch(BatchId batch_id) {
  const auto found = sessions_.find(batch_id.proxy_incarnation);
  if (found != sessions_.end()) found->second->buffered_sequences.insert(batch_id.sequence);
}

bool ProxyTable::is_buffered(BatchId batch_id) const {
  const auto found = sessions_.find(batch_id.proxy_incarnation);
  return found != sessions_.end() && found->second->buffered_sequences.contains(batch_id.sequence);
}

bool ProxyTable::advance_relayed_sequence(BatchId batch_id) {
  uint64_t& sequence = sessions_.at(batch_id.proxy_incarnation)->relayed_sequence;
  return std::exchange(sequence, std::max(sequence, batch_id.sequence)) < batch_id.sequence;
}

void ProxyTable::forget_buffered_batch(BatchId batch_id) {
  const auto found = sessions_.find(batch_id.proxy_incarnation);
  if (found != sessions_.end()) found->second->buffered_sequences.erase(batch_id.sequence);
}

void ProxyTable::queue_reply(uint64_t incarnation) { find_and_queue(incarnation); }

void ProxyTable::queue_reply_to_all() {
  for (const auto& [incarnation, session] : sessions_) queue_session(*session);
}

void ProxyTable::queue_vote(BatchId batch_id, Hash128 log_hash) {
  Session* session = find_and_queue(batch_id.proxy_incarnation);
  if (session == nullptr) return;
  if (session->reply.votes.size() >= kMaxQueuedVotes) send_reply(*session);
  session->reply.votes.push_back(
      {batch_id.sequence, context_.metadata.compute_vote_hash(log_hash)});
}

void ProxyTable::queue_result(LogIndex index, const ReplicaLog::Entry& entry) {
  if (!sessions_.contains(entry.key.batch_id.proxy_incarnation)) return;
  const bool is_oversized =
      entry.results.size() > kMaxResultBytes && is_batch_group(entry.get_payload());
  const Bytes reduced_results = is_oversized ? omit_large_results(entry.results) : Bytes();
  queue_batch_result(
      entry.key.batch_id.proxy_incarnation,
      {entry.key.batch_id.sequence, index, context_.metadata.compute_vote_hash(entry.hash),
       is_oversized ? reduced_results : entry.results, context_.metadata.get().designated_quorum,
       entry.hash.low});
  if (is_oversized) flush();
}

void ProxyTable::queue_grouped_result(BatchId batch_id, LogIndex index, ByteView results) {
  queue_batch_result(batch_id.proxy_incarnation, {batch_id.sequence, index, std::nullopt, results});
}

bool ProxyTable::resend_retained_result(BatchId batch_id) {
  const BatchResult* result = resent_results_.find_result(batch_id);
  if (result == nullptr) result = retained_results_.find_result(batch_id);
  if (result == nullptr || result->index > context_.log.get_commit_point()) return false;
  CIDREL_PROBE("protocol.retained_result_resent");
  if (const Session* session = find_and_queue(batch_id.proxy_incarnation)) {
    send_result_alone(*session, *result);
  }
  resent_results_.insert_result(batch_id, *result, context_.now.monotonic,
                                context_.options.max_uncommitted_bytes);
  return true;
}

void ProxyTable::drop_delivered_results(uint64_t incarnation,
                                        std::span<const uint64_t> pending_sequences) {
  retained_results_.drop_delivered_results(incarnation, pending_sequences);
  resent_results_.drop_delivered_results(incarnation, pending_sequences);
}

void ProxyTable::queue_batch_result(uint64_t incarnation, const BatchResult& result) {
  Session* session = find_and_queue(incarnation);
  if (session == nullptr) return;
  // The proxy resends only a batch that is no longer buffered, and must recover a withheld result.
  if (are_results_withheld_) return forget_buffered_batch({incarnation, result.sequence});
  const size_t size = result.results.size() + sizeof(BatchResult);
  if (size > kMaxSharedResultBytes) {
    send_result_alone(*session, result);
    const BatchId id{incarnation, result.sequence};
    (retained_results_.find_result(id) == nullptr ? retained_results_ : resent_results_)
        .insert_result(id, result, context_.now.monotonic, context_.options.max_uncommitted_bytes);
  } else {
    if (session->result_bytes + size > kMaxQueuedResultBytes) send_reply(*session);
    session->result_bytes += size;
    session->reply.results.push_back(result);
  }
  session->buffered_sequences.erase(result.sequence);
}

// Without timestamps, indexes and marks, the copies are nearly always the same message, so their
// fragments add up at the proxy. Otherwise all of them would have to arrive in one attempt.
void ProxyTable::send_result_alone(const Session& session, const BatchResult& result) {
  CIDREL_PROBE("protocol.result_sent_alone");
  Reply reply{.proxy_incarnation = session.reply.proxy_incarnation, .results = {result}};
  transmit_reply(session, reply);
}

void ProxyTable::flush() {
  finish_hash_reads();
  for (Session* session : queued_sessions_) {
    session->is_queued = false;
    send_reply(*session);
  }
  queued_sessions_.clear();
  start_hash_read();
}

std::optional<LogEvidence> ProxyTable::find_log_evidence(Session& session) {
  const std::optional<LogQuery>& query = session.log_query;
  if (!query || query->view >= context_.get_view()) return std::nullopt;
  LogEvidence evidence{*query, context_.metadata.get_view_history().find_extent(query->view),
                       find_log_hash(context_.log, query->index)};
  if (query->index == LogIndex() || query->index >= context_.log.get_base_index()) return evidence;
  std::shared_ptr<HashRead>& read = session.hash_read;
  if (!read || (read->index != query->index && read->state == HashRead::State::kFinished)) {
    read = hash_reads_.emplace_back(std::make_shared<HashRead>(HashRead{
        session.reply.proxy_incarnation, query->index, context_.now.monotonic + kHashReadTimeout}));
  }
  if (read->state != HashRead::State::kFinished) return std::nullopt;
  evidence.log_hash = read->hash;
  return evidence;
}

void ProxyTable::finish_hash_reads() {
  for (; !hash_reads_.empty(); hash_reads_.pop_front()) {
    HashRead& read = *hash_reads_.front();
    if (read.state != HashRead::State::kFinished && context_.now.monotonic < read.deadline) return;
    read.state = HashRead::State::kFinished;
    queue_reply(read.incarnation);
  }
}

void ProxyTable::start_hash_read() {
  if (hash_reads_.empty()) return;
  const std::shared_ptr<HashRead>& read = hash_reads_.front();
  context_.wake_at(read->deadline);
  // On a stalled disk, the reads that have timed out are still pending.
  if (read->state != HashRead::State::kQueued ||
      context_.page_source.count_pending_reads(context_.self) >= kMaxPageReadsPerReplica) {
    return;
  }
  read->state = HashRead::State::kRunning;
  context_.page_source.read_page(context_.self, {read->index, read->index},
                                 [read](const Result<LogPage>& page) {
                                   read->state = HashRead::State::kFinished;
                                   if (!page || page->range.last.index != read->index) return;
                                   CIDREL_PROBE("protocol.log_hash_read_from_disk");
                                   read->hash = page->range.last.hash.low;
                                 });
}

void ProxyTable::send_reply(Session& session) {
  Reply& reply = session.reply;
  reply.durable_sync_point = durable_sync_point_;
  // The proxy applies it to this view's results. A follower's own commit point may come from a page
  // or a checkpoint of a later view, so it reports only what it has learned within this one.
  reply.commit_point = leader_start_ ? context_.log.get_commit_point() : known_commit_point_;
  reply.commit_position = context_.execution.get_commit_position();
  reply.disk_mark = {context_.metadata.get_incarnation(), context_.wal.get_flushed_sequence()};
  reply.is_far_behind = is_far_behind_;
  reply.leader_delivery_ms = get_leader_delivery_ms(context_);
  reply.first_buffered_sequence.reset();
  if (!session.buffered_sequences.empty())
    reply.first_buffered_sequence = *session.buffered_sequences.begin();
  reply.newest_sent = session.newest_sent;
  reply.policy = policy_;
  reply.commit_hash.reset();
  reply.log_evidence.reset();
  if (leader_start_) {
    reply.commit_hash = find_log_hash(context_.log, reply.commit_point);
    reply.log_evidence = find_log_evidence(session);
  }
  if (session.timestamp) {
    reply.echo = session.timestamp->make_echo(context_.now.monotonic, context_.get_cluster_time());
  }
  transmit_reply(session, reply);
  reply.votes.clear();
  reply.results.clear();
  session.result_bytes = 0;
}

void ProxyTable::transmit_reply(const Session& session, Reply& reply) {
  reply.replica = static_cast<uint8_t>(context_.self);
  // No proxy may choose a log_id that can still change.
  reply.state = context_.metadata.get_lineage().is_renewal_pending() ? ReplicaState::kRestarting
                                                                     : context_.state;
  reply.view = context_.get_view();
  reply.can_relay = can_relay_;
  reply.has_many_proxies = sessions_.size() > kManyProxiesCount;
  reply.has_space = context_.execution.has_space();
  reply.oldest_position = context_.execution.get_summary().oldest_position;
  reply.leader_start = leader_start_;
  if (reply.state != ReplicaState::kNormal && reply.state != ReplicaState::kViewChange)
    reply.disk_mark = {};
  if (session.address && !reply.has_space && context_.execution.accepts_shrinking_writes())
    context_.outbox.send(*session.address, ShrinkPermit{reply.proxy_incarnation});
  if (session.address) context_.outbox.send(*session.address, reply);
  if (session.relay && policy_) {
    const Bytes encoded(context_.outbox.encode(reply));
    context_.outbox.send(PeerId{*session.relay}, Relayed{encoded});
  }
}

void ProxyTable::reset_view() {
  for (const auto& [incarnation, session] : sessions_) {
    session->reply.votes.clear();
    session->reply.results.clear();
    session->result_bytes = 0;
    session->buffered_sequences.clear();
    session->hash_read.reset();
  }
  hash_reads_.clear();
  durable_sync_point_ = known_commit_point_ = {};
  retained_results_.drop_results_before(kNever);
  resent_results_.drop_results_before(kNever);
  is_far_behind_ = can_relay_ = false;
  policy_.reset();
  leader_start_.reset();
}

void ProxyTable::remove_inactive_proxies() {
  retained_results_.drop_results_before(context_.now.monotonic - kSessionTimeout);
  resent_results_.drop_results_before(context_.now.monotonic - kSessionTimeout);
  if (context_.now.monotonic < next_sweep_time_) return;
  next_sweep_time_ = context_.now.monotonic + kSessionSweepInterval;
  absl::erase_if(sessions_, [&](const auto& item) {
    const Session& session = *item.second;
    return !session.is_queued &&
           context_.now.monotonic - session.last_receive_time > kSessionTimeout;
  });
}

}  // namespace cidrel
