// How the replica routes each message to its current role, and the heartbeats that it exchanges.

#include "protocol/commit/zone_relay.h"
#include "protocol/replica.h"
#include "protocol/types/leader_payload.h"

namespace cidrel {
namespace {

// The replica ticks and sends heartbeats more often for this long after a batch.
constexpr Duration kBusyPeriod = 100ms;
// A leader that is silent to the follower too is stalled, not cut off from the proxy. Relayed
// copies would only fill its socket buffer, and double its backlog.
constexpr Duration kMaxRelaySilence = kIdleHeartbeatInterval * 3 / 2;
// A longer sample is that of a paused process.
constexpr Duration kMaxRoundTrip = 10s;

uint32_t find_highest_count(const PeerTable& peers, uint32_t Heartbeat::* field) {
  uint32_t count = 0;
  for_each_replica(peers.get_all(), [&](ReplicaIndex replica) {
    count = std::max(count, peers[replica].heartbeat.*field);
  });
  return count;
}

// A silent peer's last heartbeat counts too, since it may have executed entries without the IDs.
void require_highest_id_loss_count(const ReplicaContext& context,
                                   const std::optional<IdLossSurvey>& survey) {
  const uint32_t count =
      std::max({survey ? survey->get_highest_count() : 0,
                find_highest_count(context.peers, &Heartbeat::id_loss_count),
                find_highest_count(context.peers, &Heartbeat::peer_id_loss_count)});
  std::vector<ReplicaIndex> sources;
  for_each_replica(context.peers.get_all(), [&](ReplicaIndex replica) {
    if (count > 0 && context.peers[replica].heartbeat.id_loss_count == count)
      sources.push_back(replica);
  });
  context.execution.require_id_loss_count(count, sources);
}

}  // namespace

void Replica::handle_message(ClockReading now, PeerId source, ByteView message) {
  if (context_.execution.is_discarding()) return;
  inputs_.now = now;
  current_message_ = message;
  LogId log_id;
  std::optional<Message> decoded = decode_message(message, &log_id);
  if (decoded && (source.value >= kMaxReplicas || learner_) && log_id == context_.get_log_id())
    handle_comparison_message(source, *decoded);
  if (decoded && handle_learner_message(source, *decoded)) return;
  if (id_loss_survey_ && decoded) [[unlikely]] {
    const auto* heartbeat = std::get_if<Heartbeat>(&*decoded);
    if (heartbeat != nullptr && source.value < kMaxReplicas)
      id_loss_survey_->record_count(source.value, heartbeat->id_loss_count);
    // To the protocol this is message loss. A vote could let a replica that still has the request
    // IDs answer a retry, which the silent peer would later execute.
    if (!id_loss_survey_->is_complete()) return;
    require_highest_id_loss_count(context_, id_loss_survey_);
    if (!has_id_loss_survey()) id_loss_survey_.reset();
  }
  const bool is_same_log = log_id == context_.get_log_id();
  const auto dispatch = [&]<typename Content>(Content& content) {
    if constexpr (std::is_same_v<Content, Reply>) {
      if (zone_relay_ && is_same_log) zone_relay_->handle_reply(source.value, content);
    } else if constexpr (requires { this->handle_from_proxy(source, content); }) {
      if (is_same_log) {
        handle_from_proxy(source, content);
      } else {
        // The reply tells the proxy of this log.
        proxies_.record_message(content.header, source);
        proxies_.queue_reply(content.header.incarnation);
      }
    } else if constexpr (requires { this->handle_from_replica(source.value, content); }) {
      if (source.value >= kMaxReplicas ||
          !contains_replica(context_.peers.get_all(), source.value)) {
        return false;
      }
      if (is_same_log || std::holds_alternative<Heartbeat>(*decoded)) {
        handle_from_replica(source.value, content);
      }
    }
    return true;
  };
  if (!decoded || !std::visit(dispatch, *decoded)) ++context_.counters.invalid_messages;
  if (is_participating() && context_.metadata.is_incarnation_superseded()) {
    start_recovery("another replica knows a later incarnation of this one");
  }
}

void Replica::record_proxy_message(std::optional<PeerId> source, const ProxyHeader& header) {
  proxies_.record_message(header, source);
  if (!source || header.relay != context_.self || !follower_) return;
  const ReplicaIndex leader = context_.get_leader();
  if (context_.peers[leader].last_receive_time > context_.now.monotonic - kMaxRelaySilence) {
    context_.outbox.send(PeerId{leader}, Relayed{current_message_});
  }
}

void Replica::handle_from_proxy(std::optional<PeerId> source, const Submit& submit) {
  // Only a zone relay may submit a group. A follower has checked any message that it passes on.
  bool is_permitted = !is_batch_group(submit.payload) || !source || source->value < kMaxReplicas;
  for_each_batch(submit.payload, [&](ByteView payload) {
    is_permitted =
        is_permitted && !is_leader_payload(payload) && context_.execution.accepts_payload(payload);
  });
  if (!is_permitted) [[unlikely]] {
    ++context_.counters.invalid_messages;
    return;
  }
  record_proxy_message(source, submit.header);
  ++context_.counters.received_batches;
  record_waiting_batch();
  if (submit.is_for_zone_relay) {
    if (!source || (!leader_ && !follower_)) return;
    if (!zone_relay_) {
      const uint64_t incarnation = compute_checksum(encode_values(
          kBatchGroupMarker, context_.boot_nonce, context_.get_view(), ++zone_relay_count_));
      zone_relay_ = std::make_unique<ZoneRelay>(context_, proxies_, loopback_, incarnation);
    }
    zone_relay_->handle_submit(submit);
  } else if (leader_) {
    leader_->handle_submit(submit);
  } else if (submit.responder) {
    return;  // No sync will name this batch, only its group.
  } else if (follower_) {
    follower_->handle_submit(submit);
  } else if (context_.state != ReplicaState::kDiverged) {
    context_.late_buffer.add(
        context_.pool->intern({submit.header.incarnation, submit.sequence}, submit.payload),
        context_.now.monotonic);
  }
}

void Replica::handle_from_proxy(std::optional<PeerId> source, const Probe& probe) {
  record_proxy_message(source, probe.header);
  if (context_.self < probe.recorded_marks.size())
    disk_marks_.record_proxy_mark(probe.recorded_marks[context_.self]);
  if (!leader_) context_.proxy_commit.merge(probe.known_commit);
  proxies_.set_log_query(probe.header.incarnation, probe.log_query);
  proxies_.drop_delivered_results(probe.header.incarnation, probe.pending_sequences);
  proxies_.queue_reply(probe.header.incarnation);
  if (probe.needs_sync) record_waiting_batch();
  if (leader_) leader_->handle_probe(probe);
}

void Replica::record_waiting_batch() {
  const MonotonicTime now = context_.now.monotonic;
  if (now >= std::exchange(busy_until_, now + kBusyPeriod)) next_tick_time_ = now;
  leader_timer_.record_waiting();
}

void Replica::handle_from_replica(ReplicaIndex, const Relayed& relayed) {
  const std::optional<Message> inner = decode_message(relayed.message);
  if (!inner) return;
  if (const auto* reply = std::get_if<Reply>(&*inner)) {
    proxies_.relay_reply(reply->proxy_incarnation, relayed.message);
  } else if (const auto* sync = std::get_if<Sync>(&*inner)) {
    const ReplicaIndex leader = context_.quorums.get_leader(sync->view);
    if (leader != context_.self) handle_from_replica(leader, *sync);
    if (follower_) follower_->record_supplied_sync();
  } else if (const auto* submit = std::get_if<Submit>(&*inner); submit && leader_) {
    handle_from_proxy(std::nullopt, *submit);
  } else if (const auto* probe = std::get_if<Probe>(&*inner); probe && leader_) {
    handle_from_proxy(std::nullopt, *probe);
  }
}

void Replica::handle_from_replica(ReplicaIndex, const ZoneCopy& copy) {
  const ReplicaMask peers = context_.peers.get_all();
  LogId log_id;
  const std::optional<Message> inner = decode_message(copy.message, &log_id);
  if (!inner || log_id != get_log_id() || copy.origin >= kMaxReplicas ||
      !contains_replica(peers, copy.origin))
    return;
  context_.outbox.multicast(copy.neighbors & peers, ZoneCopy{copy.origin, 0, copy.message});
  current_message_ = copy.message;
  if (const auto* submit = std::get_if<Submit>(&*inner)) {
    handle_from_proxy(PeerId{copy.origin}, *submit);
  } else if (const auto* probe = std::get_if<Probe>(&*inner)) {
    handle_from_proxy(PeerId{copy.origin}, *probe);
  }
}

void Replica::handle_from_replica(ReplicaIndex source, const Heartbeat& heartbeat) {
  if (is_participating() && echoes_unsent_heartbeat(heartbeat)) [[unlikely]] {
    start_recovery("this process was resumed from a snapshot, and has forgotten later votes");
  }
  const Heartbeat& previous = context_.peers[source].heartbeat;
  // A late duplicate would make a dead peer appear alive.
  if (heartbeat.boot_nonce == previous.boot_nonce &&
      std::tie(heartbeat.sent, heartbeat.sequence) <= std::tie(previous.sent, previous.sequence)) {
    return;
  }
  // A process that this one does not reach, such as that of a replaced machine, must not displace
  // one that it does. A restarted process answers the requested heartbeat at once.
  const MonotonicTime echo_limit = context_.now.monotonic - kPeerTimeout;
  if (heartbeat.boot_nonce != previous.boot_nonce &&
      context_.peers[source].has_answered_since(echo_limit) &&
      (heartbeat.echoed_boot_nonce != context_.boot_nonce || !heartbeat.echo ||
       heartbeat.echo->sent <= echo_limit)) {
    heartbeat_requesters_ |= get_mask(source);
    return;
  }
  if (is_newly_formatted() && heartbeat.echoed_boot_nonce == context_.boot_nonce &&
      heartbeat.knew_receiver_before_bootstrap && heartbeat.view == View{} &&
      heartbeat.last_index <= context_.log.get_last_index()) {
    bootstrap_peers_ |= get_mask(source);
  }
  if (lineage_tracker_.record_heartbeat(source, heartbeat)) {
    next_tick_time_ = context_.now.monotonic;
    heartbeat_requesters_ |= get_mask(source);
  }
  const bool is_same_log = heartbeat.lineage.id == context_.get_log_id();
  apply_heartbeat(source, is_same_log ? heartbeat : lineage_tracker_.redact_heartbeat(heartbeat));
}

// A resumed snapshot's clock either continues, or jumps over the time for which the original ran.
bool Replica::echoes_unsent_heartbeat(const Heartbeat& heartbeat) const {
  if (heartbeat.echoed_boot_nonce != context_.boot_nonce || !heartbeat.echo) return false;
  const MonotonicTime sent = heartbeat.echo->sent;
  return sent > last_send_time_ ||
         (sent > silent_interval_.first && sent < silent_interval_.second);
}

void Replica::apply_heartbeat(ReplicaIndex source, const Heartbeat& heartbeat) {
  Peer& peer = inputs_.peers[source];
  const bool is_same_process =
      peer.last_receive_time && heartbeat.boot_nonce == peer.heartbeat.boot_nonce;
  const MonotonicTime now = context_.now.monotonic;
  const bool has_state_changed = !is_same_process || !peer.is_alive(now) || !peer.has_answered ||
                                 heartbeat.suspects_leader || peer.heartbeat.suspects_leader ||
                                 heartbeat.state != peer.heartbeat.state;
  if (has_state_changed) next_tick_time_ = now;
  if (heartbeat.needs_heartbeat || !is_same_process) heartbeat_requesters_ |= get_mask(source);
  if (is_same_process) peer.update_loss_share(heartbeat.sequence);
  peer.was_known_before_bootstrap = context_.metadata.get().is_newly_formatted() ||
                                    (is_same_process && peer.was_known_before_bootstrap);
  if (!is_same_process) peer.first_receive_time = now;
  if (heartbeat.echo && (!peer.heartbeat.echo || heartbeat.echo->sent != peer.heartbeat.echo->sent))
    peer.last_echo_time = now;
  peer.heartbeat = heartbeat;
  if (!peer.last_receive_time || peer.is_participating()) peer.revocation_cutoff_time = now;
  peer.last_receive_time = now;
  peer.has_answered = heartbeat.echoed_boot_nonce == context_.boot_nonce;

  if (heartbeat.revoked_token == context_.peer_tokens.get_token(source) && heartbeat.echo &&
      peer.is_current_revocation(heartbeat.echo->sent, now)) {
    context_.peer_tokens.replace_token(source);
  }
  context_.metadata.merge_incarnations(heartbeat.incarnations);
  disk_marks_.record_peer_mark(source, heartbeat.own_mark);
  for_each_replica(context_.peers.get_all(), [&](ReplicaIndex replica) {
    disk_marks_.record_peer_mark(replica, heartbeat.recorded_marks[replica]);
  });
  divergence_detector_.compare_heartbeat(source, heartbeat);
  require_highest_id_loss_count(context_, id_loss_survey_);
  if (peer.is_participating() && !context_.metadata.is_incarnation_superseded()) {
    join_view_if_later(heartbeat.view);
  }
  const bool is_from_leader =
      source == context_.get_leader() && heartbeat.view == context_.get_view();
  if (is_from_leader && peer.is_participating()) leader_timer_.record_message();
  if (is_from_leader && heartbeat.is_leading) inputs_.last_policy = heartbeat.policy;
  // Proxies repeat their reports, unless they refuse this leader's log.
  if (is_from_leader && heartbeat.is_leading) context_.proxy_commit = {};
  if (leader_ && (peer.is_participating() || heartbeat.state == ReplicaState::kRecovering) &&
      heartbeat.view == context_.get_view() &&
      heartbeat.view_start_checksum != context_.metadata.compute_view_start_checksum()) {
    context_.outbox.send(PeerId{source}, context_.metadata.get_view_history());
  }
  // An echo from before a pause would count it as a round trip, and delay the next view change.
  detect_own_pause();
  if (peer.has_answered && heartbeat.echo && heartbeat.echo->sent >= resume_time_) {
    const Duration round_trip = std::min(heartbeat.echo->get_round_trip(now), kMaxRoundTrip);
    peer.round_trip.add_sample(round_trip);
    peer.standing_round_trip.add_sample(now, std::max<Duration>(round_trip, 1us));
    if (is_from_leader && heartbeat.is_leading) {
      context_.clock.add_leader_echo(context_.now, *heartbeat.echo);
    }
  }
}

void Replica::send_heartbeats(ReplicaMask destinations, bool needs_answer) {
  if (destinations == 0) return;
  const MonotonicTime now = context_.now.monotonic;
  destinations &= ~context_.peers.select([&](const Peer& peer) {
    return now < peer.last_send_time + peer.get_heartbeat_spacing(now);
  });
  if (now > last_send_time_ + kPeerTimeout) silent_interval_ = {last_send_time_, now};
  last_send_time_ = std::max(last_send_time_, now);
  const Metadata& metadata = context_.metadata.get();
  const LogIndex final_index = executor_.get_final_index();
  Heartbeat heartbeat{.control_fingerprint = context_.control_fingerprint,
                      .boot_nonce = context_.boot_nonce,
                      .sent = now,
                      .state = context_.state,
                      .view = metadata.view,
                      .last_normal_view = metadata.last_normal_view,
                      .lineage = context_.metadata.get_lineage(),
                      .disk_state = context_.get_disk_state(),
                      .is_leading = leader_.has_value(),
                      .suspects_leader = leadership_.suspects_leader(),
                      .can_lead = is_participating() && leadership_.can_lead(),
                      .is_lagging = is_lagging(),
                      .is_far_behind = proxies_.is_far_behind(),
                      .needs_heartbeat = needs_answer,
                      .reachable_replicas = context_.peers.select(
                          [&](const Peer& peer) { return peer.is_alive(now); }),
                      .base_index = context_.log.get_base_index(),
                      .base_hash = context_.log.get_point(context_.log.get_base_index()).hash,
                      .commit_view = context_.get_commit_view(),
                      .checkpoint_index = compactor_.get_checkpoint_index(),
                      .stored_index = context_.log.get_stored_index(),
                      .commit_position = context_.execution.get_position_at(final_index),
                      .execution = executor_.get_progress(),
                      .sync_point = context_.log.get_sync_point(),
                      .last_index = context_.log.get_last_index(),
                      .view_start_index = leader_ ? leader_->get_view_start_index() : LogIndex{},
                      .policy = leader_ ? leader_->get_policy() : SubmitPolicy{},
                      .delays = leadership_.get_own_delays(),
                      .incarnations = context_.metadata.get_public_incarnations(),
                      .id_loss_count = context_.execution.get_id_loss_count(),
                      .own_mark = disk_marks_.get_own_mark(),
                      .is_role_durable = is_role_durable(),
                      .recorded_marks = metadata.peer_marks,
                      .view_start_checksum = context_.metadata.compute_view_start_checksum()};
  for_each_replica(context_.peers.get_all(), [&](ReplicaIndex replica) {
    heartbeat.round_trips_us[replica] = context_.peers[replica].round_trip.get_low_quantile() / 1us;
  });
  heartbeat.gap_anchor = context_.gap_suffix.get_anchor();
  heartbeat.peer_id_loss_count = find_highest_count(context_.peers, &Heartbeat::id_loss_count);
  for_each_replica(destinations, [&](ReplicaIndex replica) {
    const Peer& peer = context_.peers[replica];
    heartbeat.sequence = ++inputs_.peers[replica].sent_heartbeat_count;
    inputs_.peers[replica].last_send_time = now;
    heartbeat.digest = divergence_detector_.choose_heartbeat_digest(heartbeat.sequence);
    heartbeat.echoed_boot_nonce = peer.heartbeat.boot_nonce;
    heartbeat.comparison_point = lineage_tracker_.find_comparison_point(replica);
    heartbeat.knew_receiver_before_bootstrap = peer.was_known_before_bootstrap;
    heartbeat.loss_percent = static_cast<uint8_t>(100 * peer.loss_share);
    heartbeat.relayed_witnesses = disk_marks_.find_witnesses_for(replica);
    heartbeat.token = context_.peer_tokens.get_token(replica);
    if (registration_ && registration_->is_revoking())
      heartbeat.revoked_token = context_.metadata.get_shutdown_record().tokens[replica];
    heartbeat.echo.reset();
    if (peer.last_receive_time) {
      heartbeat.echo = ReceivedTimestamp{peer.heartbeat.sent, *peer.last_receive_time}.make_echo(
          now, context_.get_cluster_time());
    }
    context_.outbox.send(PeerId{replica}, heartbeat);
  });
  if (const ReplicaMask awaited_peers = find_awaited_shutdown_peers();
      awaited_peers != 0 || (registration_ && context_.metadata.has_shutdown_record()))
      [[unlikely]] {
    context_.outbox.multicast(destinations, ShutdownWait{awaited_peers});
  }
}

void Replica::handle_from_replica(ReplicaIndex source, const ShutdownWait& wait) {
  // An empty mask only says that the sender has a ShutdownRecord. Its time counts for a
  // Registration, but is too old for the status, which reports waits within kPeerTimeout.
  inputs_.peers[source].shutdown_wait_time =
      context_.now.monotonic - (wait.awaited_peers == 0 ? kPeerTimeout : Duration{});
}

void Replica::handle_from_replica(ReplicaIndex source, const Sync& sync) {
  context_.metadata.merge_incarnations(sync.incarnations);
  if (sync.view != context_.get_view() || context_.metadata.is_incarnation_superseded()) return;
  if (view_change_) view_change_->handle_sync(source, sync);
  if (source != context_.get_leader()) return;
  leader_timer_.record_message();
  if (follower_) follower_->handle_sync(sync);
  gap_voter_.handle_sync(sync);
  if (recovery_ && recovery_->get_installer()) recovery_->get_installer()->handle_sync(sync);
}

void Replica::handle_from_replica(ReplicaIndex source, const SyncAck& ack) {
  if (ack.view != context_.get_view()) return;
  if (leader_) leader_->handle_sync_ack(source, ack);
  if (follower_) follower_->handle_sync_ack(source, ack);
}

void Replica::handle_from_replica(ReplicaIndex source, const GroupResults& results) {
  if (follower_ && results.view == context_.get_view() && source == context_.get_leader()) {
    follower_->handle_group_results(results);
  }
}

void Replica::handle_from_replica(ReplicaIndex, const SupplyRequest& request) {
  // The syncs would keep a follower that is cut off from the leader from suspecting it too.
  if (!leadership_.suspects_leader()) answer_supply_request(context_, request);
}

void Replica::handle_from_replica(ReplicaIndex source, const Restamp& restamp) {
  if (follower_ && source == context_.get_leader() && restamp.key.view == context_.get_view()) {
    follower_->handle_restamp(restamp);
  }
}

void Replica::handle_from_replica(ReplicaIndex source, const KeyRequest& request) {
  // Only the leader's log defines a view, and only the candidate may read the others'.
  if (leader_ || (view_change_ && source == context_.get_leader())) {
    answer_key_request(context_, source, request);
  }
}

void Replica::handle_from_replica(ReplicaIndex source, const PayloadRequest& request) {
  answer_payload_request(context_, source, request);
}

void Replica::handle_from_replica(ReplicaIndex, const PayloadReply& reply) {
  if (leader_ || reply.payload.size() > kMaxPayloadBytes) return;
  ++context_.counters.fetched_payloads;
  context_.fetched_buffer.add(context_.pool->intern(reply.batch_id, reply.payload),
                              context_.now.monotonic);
  if (!reply.is_last) return;
  if (follower_) follower_->get_fetcher().record_last_payload_reply();
  if (view_change_) view_change_->record_last_payload_reply();
  gap_voter_.record_last_payload_reply();
  if (recovery_ && recovery_->get_installer()) {
    recovery_->get_installer()->get_fetcher().record_last_payload_reply();
  }
}

void Replica::handle_from_replica(ReplicaIndex, const ForwardedBatch& forwarded) {
  if (leader_ || context_.state == ReplicaState::kDiverged ||
      forwarded.payload.size() > kMaxPayloadBytes)
    return;
  ++context_.counters.received_batches;
  record_waiting_batch();
  BatchPointer batch = context_.pool->intern(forwarded.batch_id, forwarded.payload);
  batch->skipped_replicas = static_cast<uint8_t>(get_mask(context_.self));
  context_.late_buffer.add(std::move(batch), context_.now.monotonic);
}

void Replica::handle_from_replica(ReplicaIndex source, const ViewChangeLog& log) {
  context_.metadata.merge_incarnations(log.incarnations);
  if (context_.metadata.is_incarnation_superseded()) return;
  join_view_if_later(log.view);
  if (view_change_ && log.view == context_.get_view()) view_change_->handle_log(source, log);
}

void Replica::handle_from_replica(ReplicaIndex source, const ViewHistory& history) {
  if (source != context_.get_leader() || history.get_last_view() != context_.get_view()) return;
  if (follower_) {
    context_.metadata.set_view_history(history);
    context_.metadata.persist();
  } else {
    context_.offered_view_history = history;
  }
}

void Replica::handle_from_replica(ReplicaIndex source, const RecoveryRequest& request) {
  if (is_disk_classified()) incarnation_recorder_.handle_request(source, request);
}

void Replica::handle_from_replica(ReplicaIndex source, const RecoveryReply& reply) {
  if (recovery_) recovery_->handle_reply(source, reply);
  if (registration_) registration_->handle_reply(source, reply);
}

}  // namespace cidrel
