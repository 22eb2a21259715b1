// The replica's main loop and its transitions between roles.

#include "protocol/replica.h"

#include "base/coverage.h"
#include "base/logging.h"
#include "base/replica_names.h"
#include "protocol/commit/zone_relay.h"
#include "protocol/election/designated_quorum.h"

namespace cidrel {
namespace {

constexpr Duration kBusyTickInterval = 2ms;
constexpr Duration kBusyHeartbeatInterval = 10ms;
constexpr Duration kUrgentHeartbeatInterval = 4ms;
// A leader that is awaited for this long is asked for a heartbeat.
constexpr Duration kLeaderOverdueDelay = 2ms;

}  // namespace

Replica::Replica(const ReplicaIdentity& identity, const ProtocolOptions& options,
                 RestoredReplica restored, MessageSender& sender, WriteAheadLog& wal,
                 LogPageSource& page_source, StorageClient& execution, ClockReading now)
    : inputs_{now, PeerTable(Quorums(identity.replica_count).get_all_replicas() &
                             ~get_mask(identity.index))},
      loopback_(identity.index, sender),
      context_(identity, options, inputs_, std::move(restored), loopback_, wal, page_source,
               execution),
      lineage_tracker_(context_, inputs_.peers),
      proxies_(context_),
      executor_(context_, proxies_),
      compactor_(context_),
      disk_marks_(context_),
      leadership_(context_),
      divergence_detector_(context_),
      incarnation_recorder_(context_),
      polled_log_id_(context_.get_log_id()),
      generation_(identity.generation),
      epoch_(identity.epoch),
      next_tick_time_(now.monotonic),
      scheduled_tick_time_(now.monotonic) {
  if (identity.index == kLearnerIndex) {
    inputs_.state = ReplicaState::kLearning;
    learner_.emplace(context_, inputs_.peers, identity.is_entering);
    return;
  }
  if (!context_.metadata.get().is_complete()) start_recovery("the disk is empty or incomplete");
  if (identity.is_entering) resume_from_metadata();
  // The disk may have answered for this replica from another machine.
  if (identity.lacks_high_water_mark) context_.peer_tokens.replace_all_tokens();
  if (options.fast_quorum == FastQuorum::kDesignated && !uses_designated_quorum(context_)) {
    log_event(LogLevel::kWarning, "designated_quorum_ignored",
              "new views use the super-quorum: with protocol.fast_quorum = \"designated\", three "
              "replicas could wait forever after a reboot, unless protocol.trust_rebooted_disks "
              "is set");
  }
}

Replica::~Replica() = default;

MonotonicTime Replica::poll(ClockReading now) {
  // The next records describe another log, and a restart must never combine them with the old
  // checkpoint. So the replica waits for its removal, which takes two directory syncs.
  if (context_.execution.is_discarding()) {
    context_.execution.send_requests(now.monotonic);
    return now.monotonic + kBusyTickInterval;
  }
  inputs_.now = now;
  context_.wake_time = kNever;
  divergence_detector_.record_own_progress();
  const bool is_log_disputed = leader_ && commit_witnesses_.is_log_disputed();
  proxies_.set_results_withheld(is_log_disputed || divergence_detector_.find_disputed_index());
  executor_.collect_results(leader_.has_value());
  if (now.monotonic >= next_tick_time_) context_.self == kLearnerIndex ? tick_learner() : tick();
  if (std::exchange(polled_log_id_, get_log_id()) != get_log_id()) [[unlikely]] {
    // A peer may take part in the new log without a Registration or a Recovery.
    context_.peer_tokens.replace_all_tokens();
    if (registration_) registration_.emplace(context_, ++recovery_count_);
    if (zone_relay_) std::exchange(zone_relay_, nullptr)->abandon_groups();
  }
  if (zone_relay_) zone_relay_->submit_groups();
  deliver_own_messages();
  poll_role();
  // The owner stores the next generation before a checkpoint can replace the seal's payload.
  if (find_committed_seal()) return now.monotonic;
  poll_catch_up();
  if (is_participating()) poll_gap();
  if (lineage_tracker_.confirm_renewal(is_role_durable())) needs_heartbeat_round_ = true;
  incarnation_recorder_.poll(leader_ && !commit_witnesses_.is_log_disputed());
  if (context_.state != ReplicaState::kDiverged) {
    executor_.submit_entries(leader_.has_value(),
                             follower_ && leader_timer_.get_waiting_duration() >= kMaxAdaptedDelay);
  }
  context_.execution.send_requests(now.monotonic);
  proxies_.set_can_relay((leader_ || (follower_ && !is_lagging())) &&
                         !leadership_.suspects_leader() &&
                         (!zone_relay_ || zone_relay_->is_usable()));
  proxies_.flush();
  poll_zone_relay();
  compactor_.poll(executor_.get_final_index());
  if (context_.self == kLearnerIndex) return std::min(context_.wake_time, next_tick_time_);

  if (std::exchange(needs_heartbeat_round_, false)) {
    last_heartbeat_time_ = now.monotonic;
    heartbeat_requesters_ = 0;
    send_heartbeats(context_.peers.get_all(), context_.state == ReplicaState::kRestarting);
    if (leader_) leader_->send_sync();
    if (follower_) follower_->send_sync_ack();
  }
  send_heartbeats(std::exchange(heartbeat_requesters_, 0), false);
  return std::min(context_.wake_time, next_tick_time_);
}

void Replica::poll_zone_relay() {
  deliver_own_messages();
  if (!zone_relay_) return;
  zone_relay_->submit_groups();
  zone_relay_->poll();
  if (loopback_.has_messages()) context_.wake_at(context_.now.monotonic);
}

void Replica::deliver_own_messages() {
  loopback_.deliver_messages(
      [this](ByteView message) { handle_message(context_.now, PeerId{context_.self}, message); });
}

void Replica::poll_role() {
  if (registration_) poll_registration();
  if (view_change_) {
    const ViewChange::Progress progress = view_change_->poll();
    if (progress == ViewChange::Progress::kLead) {
      start_leading();
    } else if (progress == ViewChange::Progress::kFollow) {
      resume_from_metadata();
    } else if (progress == ViewChange::Progress::kContradiction) {
      discard_abandoned_state();
    } else if (progress == ViewChange::Progress::kMissingCommit) {
      handle_missing_commit();
    }
  } else if (recovery_) {
    const LogInstaller::Progress progress = recovery_->poll();
    if (progress == LogInstaller::Progress::kStaged) {
      CIDREL_PROBE("protocol.recovered");
      recovery_end_sequence_ = context_.wal.get_last_sequence();
      resume_from_metadata();
    } else if (progress == LogInstaller::Progress::kContradiction) {
      discard_abandoned_state();
    }
  }
  if (leader_) leader_->poll();
  if (follower_) {
    follower_->poll();
    if (follower_->has_contradiction()) start_recovery("the log contradicts the leader's");
  }
}

void Replica::tick() {
  const MonotonicTime now = context_.now.monotonic;
  if (now > scheduled_tick_time_) {
    leadership_.record_own_stall(now - scheduled_tick_time_);
    executor_.record_own_stall(now - scheduled_tick_time_);
  }
  detect_own_pause();

  update_lineage();
  if (!is_disk_classified() && !commit_witnesses_.is_archive_awaited() &&
      lineage_tracker_.describe_bootstrap_conflict().empty()) {
    finish_restart();
  }
  if (is_participating()) {
    if (auto reason = divergence_detector_.find_divergence())
      stop_on_contradiction(*std::move(reason));
  }
  if (const auto reason = leader_ ? commit_witnesses_.find_missing_commit() : std::nullopt) {
    start_recovery(*reason + ", so the voters were started from old disks");
  }
  if (is_participating() && disk_marks_.is_leader_missing_commits()) discard_abandoned_state();
  if (context_.state != ReplicaState::kRestarting) disk_marks_.update();
  if (is_participating() || recovery_) adopt_trimmed_prefixes();
  compactor_.update(executor_.get_final_index());
  context_.admission.update(now,
                            compactor_.get_checkpoint_index() >= context_.log.get_commit_point());
  lag_tracker_.update(leader_.has_value(), executor_.get_final_index());
  update_buffers();
  proxies_.remove_inactive_proxies();
  if (leader_) leader_->tick();
  update_leadership();

  const bool is_urgent = context_.state == ReplicaState::kViewChange ||
                         leadership_.suspects_leader() ||
                         (is_participating() && get_lineage().is_renewal_pending());
  // Proxies skip a replica that is far behind, so no batch arrives to show the load.
  const bool is_busy = is_urgent || now < busy_until_ || proxies_.is_far_behind();
  const Duration heartbeat_interval = is_urgent ? kUrgentHeartbeatInterval
                                      : is_busy ? kBusyHeartbeatInterval
                                                : kIdleHeartbeatInterval;
  if (now >= last_heartbeat_time_ + heartbeat_interval) needs_heartbeat_round_ = true;
  // Further requests would only fill the socket buffer of a stalled leader.
  const Duration waiting_duration = leader_timer_.get_waiting_duration();
  if (now >= scheduled_tick_time_ && is_participating() &&
      waiting_duration >= kLeaderOverdueDelay &&
      waiting_duration <= context_.options.leader_timeout) {
    send_heartbeats(get_mask(context_.get_leader()) & context_.peers.get_all(), true);
  }
  const MonotonicTime next_time =
      is_busy ? now + kBusyTickInterval
              : (needs_heartbeat_round_ ? now : last_heartbeat_time_) + heartbeat_interval;
  scheduled_tick_time_ =
      now < scheduled_tick_time_ ? std::min(scheduled_tick_time_, next_time) : next_time;
  next_tick_time_ = scheduled_tick_time_;
}

void Replica::update_buffers() {
  const bool is_behind = catch_up_.is_active() ? !catch_up_.is_far_behind()
                         : follower_           ? follower_->is_lagging()
                                               : !leader_;
  context_.late_buffer.set_backlog_bytes(is_behind ? context_.options.log_memory_bytes : 0);
  context_.late_buffer.drop_unneeded(context_.now.monotonic);
  context_.fetched_buffer.drop_unneeded(context_.now.monotonic);
  proxies_.set_far_behind((catch_up_.is_far_behind() && !gap_voter_.is_voting()) ||
                          context_.late_buffer.is_backlog_full());
}

void Replica::update_leadership() {
  if (catch_up_.is_active()) leader_timer_.record_waiting();
  const bool was_suspecting = leadership_.suspects_leader();
  const std::optional<View> view = leadership_.update(
      {.is_leading = leader_.has_value(),
       .is_following = follower_.has_value(),
       .view_change_idle_duration =
           view_change_ ? std::optional(view_change_->get_idle_duration()) : std::nullopt,
       .is_lagging = is_lagging(),
       .is_under_load = context_.now.monotonic < busy_until_,
       .needs_new_quorum = leader_ && leader_->needs_new_view(),
       .execution_blocked_duration = executor_.get_stall_duration(),
       .execution = executor_.get_progress()});
  needs_heartbeat_round_ |= leadership_.suspects_leader() != was_suspecting;
  // LogFetcher needs a leader to start a catch-up, and no other replica may reach a majority.
  if (!leader_ && leadership_.suspects_leader()) {
    context_.catch_up_index =
        std::max(context_.catch_up_index, leadership_.find_required_commit_point());
  }
  // The current leader, if any, may yet confirm a disk.
  if (!view || would_view_change_stall()) return;
  if (leader_) leader_->send_sync();
  start_view_change(*view);
}

bool Replica::is_relaying() const { return zone_relay_ && zone_relay_->is_busy(); }

bool Replica::is_participating() const {
  return context_.state == ReplicaState::kNormal || context_.state == ReplicaState::kViewChange;
}

void Replica::detect_own_pause() {
  const MonotonicTime now = context_.now.monotonic;
  if (now > scheduled_tick_time_ + kPeerTimeout) resume_time_ = now;
}

bool Replica::is_lagging() const {
  return (follower_ && follower_->is_lagging()) || catch_up_.is_active() ||
         executor_.get_executed_index() < context_.log.get_base_index();
}

bool Replica::is_in_committing_majority() const {
  return leader_ || (follower_ && !catch_up_.is_active() && !follower_->trails_majority());
}

void Replica::end_role(ReplicaState next_state) {
  CIDREL_ASSERT(
      context_.state != ReplicaState::kDiverged && next_state != ReplicaState::kRestarting,
      "state {} after state {}", static_cast<int>(next_state), static_cast<int>(context_.state));
  catch_up_.handle_role_change(next_state);
  gap_voter_.stop();
  // A further accepted loss has kept the log.
  if (next_state == ReplicaState::kNormal) context_.execution.cancel_discard();
  leader_.reset();
  follower_.reset();
  view_change_.reset();
  recovery_.reset();
  learner_.reset();
  registration_.reset();
  proxies_.reset_view();
  zone_relay_.reset();
  leadership_.record_role_end();
  commit_witnesses_.reset_role();
  inputs_.state = next_state;
  needs_heartbeat_round_ = true;
  next_tick_time_ = context_.now.monotonic;
}

void Replica::start_leading() {
  const Metadata& metadata = context_.metadata.get();
  const ReplicaLog& log = context_.log;
  CIDREL_ASSERT(
      context_.get_leader() == context_.self && metadata.last_normal_view == metadata.view,
      "view {}, last normal view {}", metadata.view, metadata.last_normal_view);
  CIDREL_ASSERT(log.get_sync_point() == log.get_last_index(), "sync point {}, last index {}",
                log.get_sync_point(), log.get_last_index());
  // It must intersect every majority, and a fast commit needs the leader's result.
  const ReplicaMask quorum = metadata.designated_quorum;
  CIDREL_ASSERT(quorum == 0 || (contains_replica(quorum, context_.self) &&
                                count_replicas(quorum) == context_.quorums.get_majority()),
                "designated quorum {:b}", quorum);
  end_role(ReplicaState::kNormal);
  role_start_sequence_ = context_.wal.get_last_sequence();
  leader_.emplace(context_, proxies_, executor_, lag_tracker_);
  commit_witnesses_.compare_learner_commits();
  if (context_.metadata.compute_view_start_checksum() != 0)
    context_.outbox.multicast(context_.peers.get_all(), context_.metadata.get_view_history());
  log_event(LogLevel::kInfo, "leading", "leading view {} from index {}", metadata.view,
            log.get_sync_point());
}

void Replica::resume_from_metadata() {
  const Metadata& metadata = context_.metadata.get();
  CIDREL_ASSERT(metadata.is_complete() && !metadata.is_newly_formatted() &&
                    metadata.disk_state != DiskState::kUnregistered &&
                    !context_.metadata.has_shutdown_record(),
                "view {}, disk state {}", metadata.view, static_cast<int>(metadata.disk_state));
  // The leader of an earlier view may lack committed entries.
  CIDREL_ASSERT(context_.get_commit_view() <= metadata.view, "commit view {}, view {}",
                context_.get_commit_view(), metadata.view);
  if (metadata.view != metadata.last_normal_view) {
    end_role(ReplicaState::kViewChange);
    view_change_.emplace(context_);
    return;
  }
  end_role(ReplicaState::kNormal);
  role_start_sequence_ = context_.wal.get_last_sequence();
  follower_.emplace(context_, proxies_);
  log_event(LogLevel::kInfo, "following", "following view {} from index {}", metadata.view,
            context_.log.get_sync_point());
}

void Replica::join_view_if_later(View view) {
  if (is_participating() && view > context_.get_view()) start_view_change(view);
}

void Replica::start_view_change(View view) {
  log_event(LogLevel::kInfo, "view_change", "changing from view {} to view {}, led by {}",
            context_.get_view(), view, describe_replica(context_.quorums.get_leader(view)));
  ++context_.counters.view_changes;
  context_.metadata.set_view(view);
  resume_from_metadata();
}

void Replica::handle_missing_commit() {
  const KnownCommit commit = context_.proxy_commit;
  // Only the logs for a later view must have the entry. Those for this one may predate its commit.
  if (context_.get_view() <= commit.view)
    return start_view_change(context_.quorums.get_next_view_of(context_.self, context_.get_view()));
  // Any of the disks may be the old one. Without this one, the rest need a further disk, or an
  // accepted loss.
  start_recovery(fmt::format(
      "a proxy or a learner knows that index {} was committed, but the logs of a majority end at "
      "index {}, so one of their disks is an old one",
      commit.index, context_.log.get_last_staged_point().index));
}

void Replica::start_recovery(std::string_view reason) {
  log_event(LogLevel::kWarning, "recovering", "{}; recovering from the other replicas", reason);
  end_role(ReplicaState::kRecovering);
  recovery_.emplace(context_, ++recovery_count_);
  // The next incarnation voids its acknowledgements.
  context_.gap_suffix.abandon_entries();
}

// Adopting a checkpoint skips entries, which the history must then fetch from peers. If every
// replica that holds an entry did so, one disk would have its only copy. So held entries are run.
void Replica::adopt_trimmed_prefixes() {
  if (!leader_) {
    for_each_replica(context_.peers.get_all(), [&](ReplicaIndex replica) {
      const Heartbeat& heartbeat = context_.peers[replica].heartbeat;
      commit_if_held(heartbeat.base_index, heartbeat.base_hash, heartbeat.commit_view);
      if (const auto& anchor = heartbeat.gap_anchor)
        commit_if_held(anchor->index, anchor->hash, anchor->view);
    });
    const CheckpointPoint published = context_.execution.get_summary().checkpoint;
    commit_if_held(published.point.index, published.point.hash, published.view);
  }

  const auto& transferred = context_.execution.get_summary().transferred_checkpoint;
  if (is_executing_committed_entries() ||
      (transferred && is_of_later_generation(transferred->view)))
    return;
  // This ends a leader's role. It cannot wait for a successor, which may need the same checkpoint.
  if (const auto checkpoint = context_.execution.adopt_transferred_checkpoint()) {
    adopt_checkpoint(*checkpoint);
  }
}

bool Replica::is_executing_committed_entries() const {
  return executor_.get_final_index() < context_.log.get_commit_point() &&
         executor_.get_blocked_duration() < context_.options.disk_stall_timeout;
}

void Replica::commit_if_held(LogIndex index, Hash128 hash, View commit_view) {
  ReplicaLog& log = context_.log;
  if (index <= log.get_commit_point() || index > log.get_last_index() ||
      log.get_point(index).hash != hash ||
      get_epoch(commit_view) != get_epoch(context_.get_view()) ||
      is_of_later_generation(commit_view)) {
    return;
  }
  // In this case the role holds nothing that depends on the commit point.
  const bool is_in_view =
      !recovery_ && context_.metadata.get().last_normal_view == context_.get_view();
  if (is_in_view && index <= log.get_sync_point() && commit_view <= context_.get_view()) {
    return log.advance_commit_point(index);
  }
  CIDREL_PROBE("protocol.held_prefix_committed");
  restart_role(commit_view, [&] { log.commit_held_prefix(index); });
}

void Replica::adopt_checkpoint(const CheckpointPoint& checkpoint) {
  CIDREL_PROBE("protocol.checkpoint_adopted");
  log_event(LogLevel::kInfo, "state_transferred", "adopting a checkpoint at index {}",
            checkpoint.point.index);
  catch_up_.cancel();
  context_.late_buffer.abandon_full_backlog(context_.now.monotonic);
  restart_role(checkpoint.view, [&] {
    context_.log.take_rollback_index();
    context_.log.adopt_checkpoint(checkpoint.point);
  });
}

void Replica::poll_catch_up() {
  if (learner_ && has_abandoned_entries()) return;
  std::optional<LogPage> page;
  if (!catch_up_.has_contradiction())
    page = catch_up_.poll((follower_ && follower_->get_fetcher().lacks_many_payloads()) ||
                              (view_change_ && view_change_->lacks_many_payloads()),
                          is_executing_committed_entries());
  if (catch_up_.has_contradiction()) return discard_abandoned_state();
  if (!page) return;
  if (is_of_later_generation(page->range.view)) return catch_up_.cancel();
  const auto append_page = [&] { context_.log.append_page(*std::move(page)); };
  if (page->range.view > context_.get_view() || context_.get_leader() == context_.self) {
    return restart_role(page->range.view, append_page);
  }
  // Only the parts of a role that hold log indexes start over. The failure detector goes on, and a
  // recovery keeps its incarnation.
  context_.raise_commit_view(page->range.view);
  context_.metadata.persist();
  append_page();
  if (follower_) follower_.emplace(context_, proxies_);
  if (view_change_) view_change_.emplace(context_);
  if (recovery_) recovery_->restart_copy();
}

void Replica::poll_gap() {
  gap_voter_.poll(!leader_ && context_.is_streaming && !catch_up_.needs_checkpoint());
  const std::optional<GapAnchor>& anchor = context_.gap_suffix.get_anchor();
  if (!anchor) return;
  if (get_epoch(anchor->view) != get_view_epoch()) return context_.gap_suffix.abandon_entries();
  if (is_gap_suffix_obsolete(context_)) return context_.gap_suffix.clear();
  if (is_gap_filled(context_))
    return restart_role(anchor->view, [&] { join_gap_suffix(context_); });
  // No role asks for the gap while a view change waits for this replica's log.
  context_.catch_up_index =
      std::max(context_.catch_up_index, std::min(anchor->index, catch_up_.find_stored_end()));
}

void Replica::restart_role(View commit_view, const std::function<void()>& change_log) {
  const bool was_recovering = recovery_.has_value();
  if (!learner_) end_role(context_.state);
  context_.raise_commit_view(commit_view);
  // The prefix need not be in the log of an earlier view's leader, so the replica must leave that
  // view before its disk has a sync marker for the prefix.
  if (commit_view > context_.get_view()) context_.metadata.set_view(commit_view);
  context_.metadata.persist();
  context_.log.index_committed_entries(context_.get_commit_view());
  change_log();
  if (was_recovering) {
    recovery_.emplace(context_, ++recovery_count_);
  } else if (!learner_) {
    resume_from_metadata();
  }
}

void Replica::stop_on_contradiction(std::string reason) {
  log_event(LogLevel::kError, "diverged", "{}", reason);
  contradiction_ = std::move(reason);
  end_role(ReplicaState::kDiverged);
}

void Replica::extend_incomplete_log(const LogFragments& fragments, LogIndex readable_index) {
  ReplicaLog& log = context_.log;
  const LogPoint end = log.get_point(log.get_sync_point());
  if (!recovery_ || recovery_->get_installer() || end.index >= readable_index ||
      !fragments.contains(end))
    return;
  log_event(LogLevel::kWarning, "log_salvaged",
            "the peers' records complete the log from index {} through {}", end.index + 1,
            readable_index);
  const auto intern_batch = [&](const OrderKey& key) {
    return context_.pool->intern(key.batch_id, *fragments.payloads.at(key.batch_id));
  };
  for (LogIndex index = end.index + 1; index <= readable_index; ++index) {
    log.append_synced(fragments.get_key(index), intern_batch(fragments.get_key(index)));
  }
  if (readable_index < fragments.get_last_index()) return;
  log.write_sync_marker();
  log.advance_commit_point(fragments.markers.back().commit_point);
  for (const OrderKey& key : fragments.unsynced_keys) {
    if (!fragments.payloads.contains(key.batch_id)) break;
    if (log.can_accept(key)) log.accept(key, intern_batch(key));
  }
  while (log.release_next(ClusterTime::max())) continue;
}

void Replica::discard_abandoned_state() {
  // Only the operator gives up committed entries.
  if (get_epoch(context_.get_commit_view()) >= get_epoch(context_.get_view())) {
    return stop_on_contradiction(fmt::format(
        "the committed entries through index {} are not in the log of view {}, so other replicas "
        "were started from old disks, and this one may have the only copy of acknowledged writes",
        context_.log.get_commit_point(), context_.get_view()));
  }
  // The next log may keep entries whose only intact copy is here, so the history must hold them
  // without the write-ahead log. Until then, each poll finds the contradiction again.
  if (is_executing_committed_entries()) return;
  stage_replacement(context_);
  if (!context_.execution.prepare_discard()) return;
  awaits_discard_guard_ = discard_guard_ && !discard_guard_(describe_abandoned_state());
  if (awaits_discard_guard_) return;
  CIDREL_PROBE("protocol.abandoned_state_discarded");
  log_event(LogLevel::kWarning, "state_discarded",
            "the committed entries through index {} are not known to be in the log of view {}",
            context_.log.get_commit_point(), context_.get_view());
  // A replica that has never been normal in this epoch has voted for nothing in it.
  const bool stays_complete =
      !recovery_ && !learner_ &&
      get_epoch(context_.metadata.get().last_normal_view) < get_epoch(context_.get_view());
  if (stays_complete) {
    end_role(ReplicaState::kViewChange);
  } else if (!learner_) {
    start_recovery("the state has been discarded");
  }
  clear_log_and_state();
  if (stays_complete) resume_from_metadata();
}

void Replica::clear_log_and_state() {
  context_.metadata.set_checkpoint_index({});
  context_.metadata.persist();
  context_.log.clear();
  context_.execution.discard_state();
  context_.clear_commit_view();
  compactor_.update({});
}

Status Replica::transfer_leadership(ClockReading now, std::optional<ReplicaIndex> successor) {
  inputs_.now = now;
  if (!leader_) return make_error("{} is not the leader", describe_replica(context_.self));
  if (successor == context_.self) return {};
  if (would_view_change_stall())
    return make_error("a view change would wait until a rebooted replica's disk is confirmed");
  const ReplicaMask candidates = successor ? get_mask(*successor) : context_.peers.get_all();
  const ReplicaMask followers = context_.peers.select(
      [](const Peer& peer) { return peer.heartbeat.state == ReplicaState::kNormal; });
  const std::optional<ReplicaIndex> chosen = leadership_.choose_successor(candidates & followers);
  if (!chosen) {
    return successor ? make_error("{} is not a follower that is ready to lead",
                                  describe_replica(*successor))
                     : make_error("no follower is ready to lead");
  }
  leader_->send_sync();
  start_view_change(context_.quorums.get_next_view_of(*chosen, context_.get_view()));
  return {};
}

}  // namespace cidrel
