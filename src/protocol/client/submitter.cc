#include "protocol/client/submitter.h"

#include <algorithm>

#include "base/assert.h"
#include "base/coverage.h"
#include "base/logging.h"
#include "protocol/types/batch_group.h"

namespace cidrel {
namespace {

constexpr Duration kBusyProbeInterval = 10ms;
// While grouped batches commit in time, no commit depends on the other replicas' replies.
constexpr Duration kUnusedReplicaProbeInterval = 45ms;
constexpr Duration kSearchProbeInterval = 50ms;
constexpr Duration kBusyPeriod = 100ms;
constexpr Duration kLeaderTimeout = 1s;
constexpr Duration kSyncRequestInterval = 100us;
constexpr size_t kMaxListedSequences = 16;  // In a Probe.
// A stalled cluster must not be flooded when it resumes.
constexpr int kMaxResendsPerRound = 4;
constexpr Duration kResendRoundInterval = 250us;
// 25 MB/s. Four large batches a round would overflow the socket buffer of a replica that is slow.
constexpr Duration kResendPausePerByte = 40ns;
// 100 MB/s, for the results that a resend makes the leader send again.
constexpr Duration kResendPausePerResultByte = 10ns;
constexpr int64_t kMinLargeResultBytes = 8 << 10;
// Followers fetch what they lack from the leader, so only lost votes call for another copy.
constexpr Duration kVoteTimeout = 40ms;
// 250 KB/s. If commits wait for a follower that catches up, more would take its bandwidth.
constexpr Duration kVoteTimeoutPerByte = 4us;
// After an overdue commit, batches go to the replicas outside a designated quorum for this long.
constexpr Duration kOverduePeriod = 10ms;
// A queue this long may be that of the leader's link, so a batch that nearly fills a datagram then
// goes to all replicas. The spacing keeps such batches few (journal/commit-path.md).
constexpr Duration kCongestedQueueingDelay = 1ms;
constexpr size_t kMaxCongestedForwardedBytes = 1024;
constexpr size_t kMaxSpareNodeCount = 32;
constexpr size_t kMaxSpareNodeBytes = 16 << 10;

}  // namespace

Submitter::Submitter(uint32_t replica_count, uint64_t incarnation, const ProtocolOptions& options,
                     MessageSender& sender, CommitListener& listener, ClockReading now)
    : quorums_(replica_count),
      incarnation_(incarnation),
      options_(options),
      outbox_(sender),
      listener_(listener),
      monitor_(quorums_, options.leader_timeout),
      now_(now),
      last_submit_time_(now.monotonic - kBusyPeriod),
      last_probe_time_(now.monotonic - kIdleProbeInterval) {}

bool Submitter::has_leader() const {
  return leader_receive_time_ &&
         monitor_.is_current(now_.monotonic, get_leader(), *leader_receive_time_);
}

SubmitLoad Submitter::get_load() const {
  return {has_leader(),
          pending_bytes_,
          pending_.size(),
          monitor_.get_queueing_delay(grouping_replica_.value_or(get_leader())),
          last_submit_time_,
          monitor_.get_min_round_trip(get_leader()),
          reordering_.get_window(now_.monotonic, get_round_trip())};
}

uint64_t Submitter::submit(ClockReading now, ByteView payload, ReadReplySize read_replies) {
  CIDREL_ASSERT(payload.size() <= kMaxPayloadBytes, "payload size {}", payload.size());
  now_ = now;
  last_submit_time_ = now.monotonic;
  PendingBatch& batch = add_batch(++last_sequence_);
  batch.payload = payload;
  batch.submit_time = now.monotonic;
  batch.follows_slow_commit = was_last_commit_slow_;
  batch.window_bytes = std::max(payload.size(), read_replies.expected_bytes);
  // A batch whose results its group omits must execute again, and its reads may not be repeatable.
  batch.has_large_results = read_replies.max_bytes >= kMaxResultBytes / kMaxGroupMembers;
  pending_bytes_ += batch.window_bytes;
  stamp_and_send(last_sequence_, batch);
  return last_sequence_;
}

void Submitter::abandon(uint64_t sequence) {
  if (const auto found = pending_.find(sequence); found != pending_.end()) erase_batch(found);
}

Submitter::PendingBatch& Submitter::add_batch(uint64_t sequence) {
  if (spare_nodes_.empty()) return pending_.try_emplace(pending_.end(), sequence)->second;
  PendingMap::node_type node = std::move(spare_nodes_.back());
  spare_nodes_.pop_back();
  node.key() = sequence;
  PendingBatch& batch = node.mapped();
  batch = {.payload = std::move(batch.payload), .tracker = std::move(batch.tracker)};
  batch.tracker.clear();
  return pending_.insert(pending_.end(), std::move(node))->second;
}

Submitter::PendingMap::iterator Submitter::erase_batch(PendingMap::iterator batch) {
  const PendingBatch& content = batch->second;
  pending_bytes_ -= content.window_bytes;
  if (content.awaits_resend) lost_bytes_ -= content.window_bytes;
  if (std::exchange(awaits_window_, false)) next_resend_time_ = now_.monotonic;
  if (spare_nodes_.size() == kMaxSpareNodeCount ||
      content.payload.capacity() + content.tracker.get_results().capacity() > kMaxSpareNodeBytes) {
    return pending_.erase(batch);
  }
  spare_nodes_.push_back(pending_.extract(batch++));
  return batch;
}

void Submitter::stamp_and_send(uint64_t sequence, PendingBatch& batch) {
  batch.stamp_time = now_.monotonic;
  batch.first_pending_sequence = pending_.begin()->first;
  batch.deadline.reset();
  batch.responder.reset();
  batch.zone_relay.reset();
  batch.skipped_replicas = 0;
  release_delay_ = 0ns;
  const bool may_join_group = !relay_ && !is_batch_group(batch.payload);
  if (policy_.uses_zone_relays && zone_relay_ && may_join_group && !batch.has_large_results &&
      batch.payload.size() <= kMaxForwardedBytes) {
    batch.zone_relay = zone_relay_;
  } else if (policy_.uses_deadlines && !relay_ && monitor_.get_clock().is_synchronized()) {
    release_delay_ = options_.fixed_release_delay > 0ns
                         ? options_.fixed_release_delay
                         : std::min(monitor_.estimate_quorum_delay(now_.monotonic, get_leader(),
                                                                   policy_.designated_quorum) +
                                        policy_.margin_us * 1us,
                                    options_.get_max_release_delay() / 2);
    release_delay_histogram_.record(release_delay_);
    batch.deadline = monitor_.get_clock().get_time(now_) + release_delay_;
    if (sequence * options_.injected_late_percent % 100 < options_.injected_late_percent) {
      *batch.deadline -= release_delay_ + 200us;
    }
    if (contains_replica(policy_.designated_quorum, get_leader()) &&
        now_.monotonic > last_overdue_time_ + kOverduePeriod) {
      batch.skipped_replicas =
          quorums_.get_all_replicas() & ~ReplicaMask{policy_.designated_quorum};
    }
  } else if (policy_.uses_forwarding && may_join_group &&
             batch.payload.size() <= get_max_forwarded_bytes()) {
    batch.responder = responder_;
  }
  grouping_replica_ =
      batch.responder ? get_leader() : std::optional<ReplicaIndex>(batch.zone_relay);
  send_batch(sequence, batch,
             grouping_replica_
                 ? get_mask(*grouping_replica_)
                 : quorums_.get_all_replicas() & ~ReplicaMask{batch.skipped_replicas});
  const MonotonicTime result_time = now_.monotonic + get_resend_timeout();
  batch.probe_time = result_time + (grouping_replica_ ? commit_latency_.get_median() : 0ns);
  // The destination's answers to other batches can show a loss before the commit is overdue.
  batch.timer.reset(batch.zone_relay || batch.responder == get_leader() ? result_time
                                                                        : batch.probe_time);
  next_resend_time_ = std::min(next_resend_time_, batch.timer.get_due_time());
}

size_t Submitter::get_max_forwarded_bytes() const {
  return monitor_.get_queueing_delay(get_leader()) < kCongestedQueueingDelay
             ? kMaxForwardedBytes
             : kMaxCongestedForwardedBytes;
}

void Submitter::send_batch(uint64_t sequence, PendingBatch& batch, ReplicaMask destinations) {
  batch.send_time = now_.monotonic;
  if (std::exchange(batch.awaits_resend, false)) lost_bytes_ -= batch.window_bytes;
  if (!batch.zone_relay)
    destinations &= ~monitor_.get_far_behind_replicas() | get_mask(get_leader());
  if (relay_) destinations |= get_mask(*relay_);
  const ProxyHeader header{incarnation_, batch.stamp_time, relay_, batch.first_pending_sequence};
  outbox_.multicast(destinations, Submit{header, sequence, batch.deadline, batch.skipped_replicas,
                                         batch.responder, batch.follows_slow_commit, batch.payload,
                                         batch.zone_relay.has_value()});
}

// When the leader's result is overdue.
Duration Submitter::get_resend_timeout() const {
  return release_delay_ +
         compute_first_timeout(monitor_.get_round_trip(get_leader()) * (relay_ ? 2 : 1));
}

// A second probe within one round trip would add only packets, at a time when they are scarce.
Duration Submitter::get_probe_spacing(Duration minimum) const {
  return std::max(minimum, monitor_.get_round_trip(get_leader()));
}

void Submitter::handle_message(ClockReading now, PeerId source, ByteView message) {
  now_ = now;
  LogId log_id;
  std::optional<Message> decoded = decode_message(message, &log_id);
  if (Reply* reply = decoded ? std::get_if<Reply>(&*decoded) : nullptr)
    return handle_reply(now, source, *reply, log_id);
  const auto* permit = decoded ? std::get_if<ShrinkPermit>(&*decoded) : nullptr;
  if (permit && permit->proxy_incarnation == incarnation_ && log_id == get_log_id() &&
      source.value < quorums_.get_replica_count()) {
    monitor_.record_shrink_permit(now.monotonic, source.value);
  }
}

void Submitter::handle_reply(ClockReading now, PeerId source, Reply& reply, LogId log_id) {
  now_ = now;
  if (source.value >= quorums_.get_replica_count() ||
      reply.replica >= quorums_.get_replica_count() || reply.proxy_incarnation != incarnation_) {
    return;
  }
  if (log_selector_.record_reply(quorums_, reply, log_id)) enter_log();
  if (log_id != get_log_id()) {
    if (get_log_id() != LogId{}) reply.state = ReplicaState::kRecovering;
    reply.policy.reset();
    return monitor_.record_reply(now, reply, source.value == reply.replica);
  }
  disk_marks_[reply.replica] = std::max(disk_marks_[reply.replica], reply.disk_mark);
  if (!rollback_detector_.has_loss() && !rollback_detector_.verify_view(quorums_, reply))
    return refuse_log();
  const bool is_normal = reply.state == ReplicaState::kNormal;
  if (is_normal && reply.view < view_ && reply.policy) return;  // A deposed leader.
  monitor_.record_reply(now, reply, source.value == reply.replica);
  monitor_.record_commit_position(now.monotonic, reply, known_position_);
  if (!is_normal || reply.view < view_ || rollback_detector_.has_loss()) return;
  const bool was_view_verified = rollback_detector_.is_verified(reply.view);
  if (reply.leader_start &&
      !rollback_detector_.verify_leader(reply.view, *reply.leader_start, reply.log_evidence)) {
    return refuse_log();
  }

  const bool is_new_view = reply.view > view_;
  const bool is_view_verified = rollback_detector_.is_verified(reply.view);
  if (is_view_verified) known_position_ = std::max(known_position_, reply.commit_position);
  if (reply.policy && reply.replica == quorums_.get_leader(reply.view)) {
    policy_ = *reply.policy;
    if (is_view_verified) leader_receive_time_ = now.monotonic;
    if (relay_ && source.value != reply.replica) record_relayed_reply(source.value, reply);
    record_answer(reply);
  } else if (reply.can_relay && reply.replica != quorums_.get_leader(reply.view)) {
    record_answer(reply);
  }
  if (!reply.has_space || !has_space_) has_space_ = monitor_.has_space(now.monotonic);
  if (is_new_view) enter_view(reply.view);
  if (reply.leader_start && !is_view_verified && !std::exchange(has_requested_evidence_, true)) {
    CIDREL_PROBE("protocol.log_evidence_requested");
    send_probe(get_mask(get_leader()), false);
  }
  reply_delay_ = reply.echo ? monitor_.get_clock().get_time(now) - reply.echo->replied : 0ns;
  record_evidence(reply, was_view_verified);
}

void Submitter::refuse_log() {
  leader_receive_time_.reset();
  log_event(LogLevel::kError, "commits_lost", "{}", describe_unavailability());
}

void Submitter::enter_log() {
  // Their clients chose these commands by what they had read from the previous log.
  pending_.clear();
  pending_bytes_ = lost_bytes_ = 0;
  outbox_.set_log_id(get_log_id());
  known_position_ = {};
  disk_marks_ = {};
  rollback_detector_ = {};
  leader_receive_time_.reset();
  enter_view({});
  // The leader may have answered before the majority was complete.
  send_probe(quorums_.get_all_replicas(), false);
}

void Submitter::enter_generation(ClockReading now, uint32_t replica_count) {
  now_ = now;
  quorums_ = Quorums(replica_count);
  monitor_.replace_replicas(quorums_);
  log_selector_.forget_replicas();
  rollback_detector_.enter_view(view_);
  disk_marks_ = {};
  policy_.designated_quorum = 0;
  relay_.reset();
  zone_relay_ = responder_ = get_leader();
  grouping_replica_.reset();
  suspicion_times_ = {};
  answers_ = {};
  overdue_probe_timer_.reset();
  send_probe(quorums_.get_all_replicas(), false);
}

void Submitter::enter_view(View view) {
  view_ = view;
  rollback_detector_.enter_view(view);
  has_requested_evidence_ = false;
  sync_points_ = {};
  commit_point_ = {};
  commit_wait_start_time_.reset();
  relay_.reset();
  // The followers may not have started the view yet.
  zone_relay_ = responder_ = get_leader();
  for (auto& [sequence, batch] : pending_) {
    CIDREL_PROBE("protocol.batch_resent_in_new_view");
    batch.tracker.clear();
    stamp_and_send(sequence, batch);
  }
}

void Submitter::record_evidence(const Reply& reply, bool was_view_verified) {
  bool has_advanced = reply.durable_sync_point > sync_points_[reply.replica];
  if (has_advanced) sync_points_[reply.replica] = reply.durable_sync_point;
  if (reply.commit_point > commit_point_) {
    commit_point_ = reply.commit_point;
    commit_wait_start_time_.reset();
    has_advanced = true;
  }
  if (!commit_wait_start_time_ && sync_points_[get_leader()] > commit_point_)
    commit_wait_start_time_ = now_.monotonic;
  rollback_detector_.record_commit(view_, commit_point_);
  if (reply.commit_hash)
    rollback_detector_.record_entry(view_, reply.commit_point, reply.commit_hash);

  // Votes come first, so that a result and its vote in one reply are classified together.
  for (const Vote& vote : reply.votes) {
    const auto batch = pending_.find(vote.sequence);
    if (batch == pending_.end()) continue;
    batch->second.tracker.add_vote(reply.replica, vote.hash);
    commit_if_decided(batch);
  }
  for (const BatchResult& result : reply.results) {
    const auto found = pending_.find(result.sequence);
    if (found == pending_.end()) continue;
    PendingBatch& batch = found->second;
    if (result.commit_path && result.results.empty()) [[unlikely]] {
      if (!std::exchange(batch.has_large_results, true)) stamp_and_send(result.sequence, batch);
      continue;
    }
    if (!batch.tracker.has_result()) {
      result_histogram_.record(now_.monotonic - batch.submit_time);
      batch.timer.reset(now_.monotonic + commit_latency_.get_high_quantile() + 200us);
      next_resend_time_ = std::min(next_resend_time_, batch.timer.get_due_time());
    }
    batch.tracker.add_result(result);
    commit_if_decided(found);
  }
  if (has_advanced || was_view_verified != rollback_detector_.is_verified(view_)) {
    for (auto batch = pending_.begin(); batch != pending_.end();) batch = commit_if_decided(batch);
  }
}

Submitter::PendingMap::iterator Submitter::commit_if_decided(PendingMap::iterator batch) {
  // A follower may report a view before its leader does.
  if (!rollback_detector_.is_verified(view_)) return std::next(batch);
  const CommitTracker& tracker = batch->second.tracker;
  std::optional<CommitPath> path = tracker.decide(quorums_, sync_points_);
  if (!path && tracker.is_covered_by(commit_point_)) path = CommitPath::kSlow;
  if (!path) {
    needs_sync_ |= tracker.has_mismatch();
    return std::next(batch);
  }
  rollback_detector_.record_commit(view_, tracker.get_index());
  rollback_detector_.record_entry(view_, tracker.get_index(), tracker.get_log_hash());
  const Duration latency = now_.monotonic - batch->second.submit_time;
  if (overdue_probe_timer_.get_attempt_count() > 0 && batch == pending_.begin()) {
    const MonotonicTime next_probe_time = now_.monotonic + get_probe_spacing(kResendRoundInterval);
    overdue_probe_timer_.reset(next_probe_time);
    next_resend_time_ = std::min(next_resend_time_, next_probe_time);
  }
  commit_latency_.add_sample(std::min<Duration>(latency, options_.get_max_release_delay()));
  last_commit_time_ = now_.monotonic;
  was_last_commit_slow_ = batch->second.deadline && path == CommitPath::kSlow;
  last_commit_ = {tracker.get_index(), tracker.get_log_hash()};
  listener_.handle_commit(batch->first, tracker.get_results(), *path);
  return erase_batch(batch);
}

MonotonicTime Submitter::poll(ClockReading now) {
  now_ = now;
  if (pending_.empty()) {
    next_resend_time_ = kNever;
    needs_sync_ = false;
  }
  if (now.monotonic >= next_resend_time_) resend_overdue_batches();
  const Duration sync_request_interval = get_probe_spacing(kSyncRequestInterval);
  if (needs_sync_ && now.monotonic >= last_sync_request_time_ + sync_request_interval) {
    send_probe(get_mask(get_leader()), true);
  }

  const bool is_busy =
      is_position_watched_ || !pending_.empty() || now.monotonic < last_submit_time_ + kBusyPeriod;
  const Duration interval = is_busy        ? kBusyProbeInterval
                            : has_leader() ? idle_probe_interval_
                                           : kSearchProbeInterval;
  if (now.monotonic >= last_probe_time_ + interval) send_probes(!is_busy && has_leader());
  return std::min({last_probe_time_ + interval, next_resend_time_,
                   needs_sync_ ? last_sync_request_time_ + sync_request_interval : kNever});
}

// Either `reply` has been overtaken, or a batch that an earlier answer has shown to be missing.
void Submitter::measure_reordering(const Reply& reply) {
  const Answer& answer = answers_[reply.replica];
  MonotonicTime send_time = reply.newest_sent;
  if (!reply.results.empty() && reply.results.front().sequence < answer.first_buffered_sequence) {
    const auto batch = pending_.find(reply.results.front().sequence);
    if (batch != pending_.end() && !batch->second.tracker.has_result() &&
        batch->second.zone_relay.value_or(get_leader()) == reply.replica) {
      send_time = std::min(send_time, batch->second.send_time);
    }
  }
  if (send_time < answer.send_time)
    reordering_.add_sample(now_.monotonic, answer.send_time - send_time);
}

void Submitter::record_answer(const Reply& reply) {
  measure_reordering(reply);
  const Answer answer{reply.newest_sent, reply.first_buffered_sequence.value_or(UINT64_MAX)};
  if (answer <= answers_[reply.replica]) return;
  answers_[reply.replica] = answer;
  if (std::exchange(awaits_answer_, false)) next_resend_time_ = now_.monotonic;
}

// Another relay puts a second copy of each batch in the log, which a stalled cluster cannot afford.
// So a relay has failed only if the leader answers twice, a timeout apart, while it does not.
bool Submitter::detect_zone_relay_failure(ReplicaIndex zone_relay) {
  const MonotonicTime relay_time = answers_[zone_relay].send_time;
  const MonotonicTime leader_time = answers_[get_leader()].send_time;
  std::optional<MonotonicTime>& suspicion_time = suspicion_times_[zone_relay];
  if (suspicion_time <= relay_time) suspicion_time.reset();
  if (!suspicion_time && leader_time > relay_time) suspicion_time = now_.monotonic;
  // The leader answers a probe at once, but a relay answers a batch only after its commit.
  const Duration timeout = get_resend_timeout() + commit_latency_.get_median();
  if (!suspicion_time || leader_time < *suspicion_time + timeout) return false;
  CIDREL_PROBE("protocol.zone_relay_failed");
  monitor_.record_missing_answer(now_.monotonic, zone_relay, kNever);
  choose_routes();
  return true;
}

void Submitter::choose_routes() {
  responder_ = monitor_.choose_responder(now_.monotonic, get_leader());
  zone_relay_ = monitor_.choose_zone_relay(now_.monotonic, get_leader());
}

bool Submitter::is_batch_lost(uint64_t sequence, const PendingBatch& batch) const {
  const Answer& answer = answers_[batch.zone_relay.value_or(get_leader())];
  return batch.send_time + reordering_.get_window(now_.monotonic, get_round_trip()) <
             answer.send_time &&
         sequence < answer.first_buffered_sequence;
}

// A follower that has not answered may only be lagging, which says nothing about the link.
void Submitter::report_losses() {
  for (auto& [sequence, batch] : pending_) {
    if (batch.awaits_resend || batch.timer.get_due_time() > now_.monotonic ||
        batch.tracker.has_result() || !is_batch_lost(sequence, batch) ||
        batch.responder.value_or(get_leader()) != get_leader()) {
      continue;
    }
    batch.awaits_resend = true;
    lost_bytes_ += batch.window_bytes;
    listener_.handle_loss(sequence, batch.send_time);
  }
}

void Submitter::schedule_next_resend(PendingBatch& batch) {
  const MonotonicTime now = now_.monotonic;
  ++resend_count_;
  const auto result_bytes = static_cast<int64_t>(batch.window_bytes - batch.payload.size());
  resend_pause_end_ = std::max(resend_pause_end_, now) +
                      std::ssize(batch.payload) * kResendPausePerByte +
                      result_bytes * kResendPausePerResultByte;
  if (result_bytes < kMinLargeResultBytes)
    return batch.timer.record_attempt(now, get_resend_timeout() - release_delay_);
  // A short queue passes only a part of each copy of the results. The next resend needs evidence
  // that this copy has left all queues, so a backoff would only leave the link idle.
  const Duration timeout = compute_first_timeout(monitor_.get_min_round_trip(get_leader()));
  batch.timer.record_attempt(now, timeout, /*max_doubling_count=*/0);
  overdue_probe_timer_.reset();
}

// A timeout alone never resends a payload: it cannot tell a loss from a slow replica, and copies
// would slow that replica further. It sends a probe, whose answer tells the two apart.
void Submitter::resend_overdue_batches() {
  const MonotonicTime now = now_.monotonic;
  next_resend_time_ = kNever;
  report_losses();
  int resend_count = 0;
  ReplicaMask probed_replicas = 0;
  for (auto& [sequence, batch] : pending_) {
    if (batch.timer.get_due_time() > now) {
      next_resend_time_ = std::min(next_resend_time_, batch.timer.get_due_time());
      continue;
    }
    if (resend_count == kMaxResendsPerRound || resend_pause_end_ > now + kResendRoundInterval) {
      next_resend_time_ = std::max(now + kResendRoundInterval, resend_pause_end_);
      break;
    }
    const bool has_result = batch.tracker.has_result();
    // Commits that are merely slow must not make every batch travel again, which would keep them
    // slow. Followers fetch a missing payload from the leader. The timeout grows with the batch's
    // age, since the leader's answer says nothing about the queues in front of the followers.
    const bool lacks_votes =
        sequence == pending_.begin()->first &&
        now - batch.send_time > release_delay_ + kVoteTimeout +
                                    (batch.send_time - batch.stamp_time) +
                                    std::ssize(batch.payload) * kVoteTimeoutPerByte;
    const bool is_lost = is_batch_lost(sequence, batch);
    const bool needs_new_route =
        batch.zone_relay &&
        (is_lost ? relay_.has_value() : detect_zone_relay_failure(*batch.zone_relay));
    // A first resend cannot sustain a congestion, and the others may wait for the oldest batch.
    const bool fits_window = !batch.awaits_resend || batch.timer.get_attempt_count() == 0 ||
                             sequence == pending_.begin()->first ||
                             pending_bytes_ - lost_bytes_ < listener_.get_window_bytes();
    awaits_window_ |= is_lost && !fits_window;
    if (needs_new_route || (is_lost && fits_window && (!has_result || lacks_votes))) {
      // Large copies for the followers could displace the leader's from the proxy's link each time.
      const bool needs_only_leader = !has_result && (batch.timer.get_attempt_count() == 0 ||
                                                     batch.payload.size() > kMaxForwardedBytes);
      if (batch.responder.value_or(get_leader()) != get_leader()) {
        CIDREL_PROBE("protocol.responder_bypassed");
        monitor_.record_missing_answer(now, *batch.responder, now - get_resend_timeout());
        responder_ = monitor_.choose_responder(now, get_leader());
        batch.responder = get_leader();
      }
      if (needs_new_route) {
        stamp_and_send(sequence, batch);
      } else if (needs_only_leader || batch.responder || batch.zone_relay) {
        send_batch(sequence, batch, get_mask(batch.zone_relay.value_or(get_leader())));
      } else {
        send_batch(sequence, batch, quorums_.get_all_replicas());
      }
      ++resend_count;
      schedule_next_resend(batch);
      next_resend_time_ = std::min(next_resend_time_, batch.timer.get_due_time());
    } else if (!has_result && now < batch.probe_time) {
      awaits_answer_ = true;
      next_resend_time_ = std::min(next_resend_time_, batch.probe_time);
    } else {
      // With a result, a vote, a sync or an acknowledgement is missing.
      probed_replicas |= has_result ? quorums_.get_all_replicas()
                                    : get_mask(batch.zone_relay.value_or(get_leader()));
      awaits_answer_ |= !has_result;
    }
  }
  if (probed_replicas == 0) return;
  if (now >= overdue_probe_timer_.get_due_time()) {
    // A second probe also tells the followers that the leader is expected to speak.
    if (overdue_probe_timer_.get_attempt_count() > 0) probed_replicas = quorums_.get_all_replicas();
    last_overdue_time_ = now;
    send_probe(probed_replicas, probed_replicas == quorums_.get_all_replicas());
    overdue_probe_timer_.record_attempt(now, get_resend_timeout() - release_delay_);
  }
  next_resend_time_ = std::min(next_resend_time_, overdue_probe_timer_.get_due_time());
}

void Submitter::send_probes(bool is_idle) {
  const MonotonicTime now = now_.monotonic;
  update_relay();
  has_space_ = monitor_.has_space(now);
  choose_routes();
  Duration silence = (now - last_probe_time_) / 2;
  if (grouping_replica_ && !relay_ && !is_position_watched_ &&
      overdue_probe_timer_.get_attempt_count() == 0)
    silence = std::max(silence, kUnusedReplicaProbeInterval);
  ReplicaMask destinations = monitor_.get_replicas_to_probe(now, silence);
  idle_probe_interval_ = kIdleProbeInterval;
  if (const ReplicaMask crowded = is_idle && !relay_ ? monitor_.get_crowded_replicas() : 0) {
    const uint32_t count = quorums_.get_replica_count();
    destinations &= ~crowded | get_mask((incarnation_ + ++idle_probe_count_) % count);
    idle_probe_interval_ = std::min<Duration>(kProbeRotationPeriod / count, kLeaderTimeout / 2);
  }
  last_probe_time_ = now;
  monitor_.record_probe(now, destinations);
  rollback_detector_.record_probe(now);
  relay_probe_time_ = relay_probe_time_.value_or(now);
  send_probe(destinations, false, /*includes_marks=*/true);
}

void Submitter::send_probe(ReplicaMask destinations, bool needs_sync, bool includes_marks) {
  if (needs_sync) {
    needs_sync_ = false;
    last_sync_request_time_ = now_.monotonic;
  }
  if (relay_) destinations |= get_mask(*relay_);
  Probe probe{{incarnation_, now_.monotonic, relay_}, needs_sync};
  // The replicas have resumed without this evidence, so it would only make intact disks look old.
  const bool is_log_refused = rollback_detector_.has_loss();
  if (!is_log_refused) probe.known_commit = rollback_detector_.get_commit();
  probe.log_query = rollback_detector_.get_query();
  for (const auto& [sequence, batch] : pending_) {
    if (probe.pending_sequences.size() == kMaxListedSequences) break;
    probe.pending_sequences.push_back(sequence);
  }
  if (pending_.size() < kMaxListedSequences) probe.pending_sequences.push_back(last_sequence_ + 1);
  if (includes_marks && !is_log_refused)
    probe.recorded_marks.assign(disk_marks_.begin(),
                                disk_marks_.begin() + quorums_.get_replica_count());
  outbox_.multicast(destinations, probe);
}

// The search may have moved on since the message that this reply answers.
void Submitter::record_relayed_reply(ReplicaIndex relay, const Reply& reply) {
  relay_ = relay;
  relay_probe_time_.reset();
  relay_timeout_ = std::clamp(2 * (now_.monotonic - reply.newest_sent), 0ns, 2 * kLeaderTimeout);
}

void Submitter::update_relay() {
  const MonotonicTime now = now_.monotonic;
  const bool is_leader_reachable = monitor_.is_reachable(now, get_leader());
  // On a slow link, each lost datagram costs several round trips.
  if (is_leader_reachable && !monitor_.is_distant(now, get_leader())) {
    relay_.reset();
    return;
  }
  const auto is_useful = [&](ReplicaIndex relay) {
    return !is_leader_reachable || !monitor_.is_distant(now, relay);
  };
  // The follower in use may be cut off from the leader too.
  if (relay_ && is_useful(*relay_) &&
      (leader_receive_time_ >= last_probe_time_ - monitor_.get_round_trip(*relay_) ||
       now - relay_probe_time_.value_or(now) < relay_timeout_)) {
    return;
  }
  relay_probe_time_.reset();
  relay_timeout_ = 0ns;
  const ReplicaIndex previous = relay_.value_or(get_leader());
  relay_.reset();
  for (uint32_t step = 1; step <= quorums_.get_replica_count() && !relay_; ++step) {
    const ReplicaIndex replica = (previous + step) % quorums_.get_replica_count();
    if (replica != get_leader() && contains_replica(monitor_.get_normal_replicas(now), replica) &&
        monitor_.is_reachable(now, replica) && is_useful(replica)) {
      relay_ = replica;
    }
  }
}

bool Submitter::are_commits_stalled() const {
  return commit_wait_start_time_ &&
         std::max(commit_wait_start_time_, last_commit_time_) <
             now_.monotonic - std::max(kCommitStallTimeout, options_.leader_timeout);
}

bool Submitter::has_quorum() const {
  if (!has_leader() || are_commits_stalled()) return false;
  if (policy_.has_majority) return true;
  ReplicaMask voters = monitor_.get_normal_replicas(now_.monotonic);
  // Fast commits need no link between the replicas, until the followers suspect the leader.
  if (last_commit_time_ < now_.monotonic - std::max(kLeaderTimeout, options_.leader_timeout))
    voters &= monitor_.get_replicas_with_leader_link();
  return count_replicas(voters) >= quorums_.get_majority();
}

std::string Submitter::describe_unavailability() const {
  if (const std::string& loss = rollback_detector_.get_loss_description(); !loss.empty())
    return loss + "; this proxy refuses their log until it is restarted";
  if (log_selector_.is_replaced_log_served(quorums_)) {
    return fmt::format(
        "a majority serves a log that log_id {:?} has replaced; this proxy refuses that until it "
        "is restarted",
        format_log_id(get_log_id()));
  }
  const char* const leader_state =
      !has_leader()           ? "no leader answers"
      : !policy_.has_majority ? "a leader answers, but no majority follows it"
      : are_commits_stalled() ? "a leader answers, but its log does not commit"
                              : "a leader answers";
  return fmt::format("{}; {}", leader_state, monitor_.describe_replicas(now_.monotonic));
}

std::vector<ReplicaIndex> Submitter::list_read_sources() const {
  if (rollback_detector_.has_loss()) return {};
  return monitor_.list_read_sources(now_.monotonic, get_leader());
}

void Submitter::report_metrics(MetricSink& sink) const {
  sink.add_gauge({"proxy_has_quorum", "1 while a leader and a majority answer."},
                 has_quorum() ? 1 : 0);
  sink.add_gauge({"proxy_uses_deadlines", "1 while batches carry deadlines."},
                 policy_.uses_deadlines ? 1 : 0);
  sink.add_gauge({"proxy_uses_forwarding", "1 while small batches go to the leader alone."},
                 policy_.uses_forwarding ? 1 : 0);
  sink.add_gauge({"proxy_zone_relay", "Index of the replica that relays small batches, or -1."},
                 policy_.uses_zone_relays && zone_relay_ ? *zone_relay_ : -1.0);
  sink.add_gauge({"proxy_responder", "Index of the replica that answers forwarded batches."},
                 responder_);
  sink.add_gauge({"proxy_uses_relay", "1 while the leader is reached through a follower."},
                 relay_ ? 1 : 0);
  sink.add_gauge({"proxy_in_flight_batches", "Batches submitted and not yet committed."},
                 static_cast<double>(pending_.size()));
  sink.add_gauge({"clock_offset_seconds", "Cluster time minus the node's clock."},
                 convert_to_seconds(monitor_.get_clock().get_offset(now_)));
  sink.add_counter({"proxy_batches_total", "Batches submitted."}, last_sequence_);
  sink.add_counter({"proxy_resent_batches_total", "Batches sent again after a timeout."},
                   resend_count_);
  sink.add_histogram({"proxy_hold_seconds", "From sending a batch to its deadline."},
                     release_delay_histogram_);
  sink.add_histogram({"proxy_result_seconds", "From sending a batch to the leader's result."},
                     result_histogram_);
}

}  // namespace cidrel
