// The replica's status and metrics.

#include "base/replica_names.h"
#include "protocol/replica.h"

namespace cidrel {

bool Replica::is_backlogged_leader() const {
  return leader_ && (is_lagging() || !lag_tracker_.is_current() ||
                     lag_tracker_.estimate_own_backlog() > kMaxTakeoverBacklog);
}

Result<Hash128> Replica::get_log_hash(LogIndex index) const {
  const ReplicaLog& log = context_.log;
  if (index >= log.get_base_index() && index <= log.get_last_index())
    return log.get_point(index).hash;
  return make_error("the log of {} has changed, and lacks index {}; repeat the command",
                    describe_replica(context_.self), index);
}

ReplicaStatus Replica::get_status() const {
  const Metadata& metadata = context_.metadata.get();
  ReplicaStatus status{.state = context_.state,
                       .is_leader = leader_.has_value(),
                       .view = metadata.view,
                       .last_normal_view = metadata.last_normal_view,
                       .incarnation = context_.metadata.get_incarnation(),
                       .last_index = context_.log.get_last_index(),
                       .sync_point = context_.log.get_sync_point(),
                       .commit_point = context_.log.get_commit_point(),
                       .executed_index = executor_.get_executed_index(),
                       .commit_position = context_.execution.get_commit_position(),
                       .lag_commands = lag_tracker_.count_lag_commands(),
                       .view_change_count = context_.counters.view_changes,
                       .lineage = context_.metadata.get_lineage()};
  if (const std::optional<GapAnchor>& anchor = context_.gap_suffix.get_anchor()) {
    status.gap_view = anchor->view;
    status.gap_anchor_index = anchor->index;
    status.gap_last_index = context_.gap_suffix.get_last_index();
  }
  status.missing_archived_position = commit_witnesses_.find_missing_archived_position();
  // A disk without a write-ahead log of its own has never been normal, yet its checkpoint belongs
  // to an epoch. `accept-loss` ranks it there.
  const uint64_t commit_epoch = get_epoch(context_.get_commit_view());
  if (recovery_ && status.commit_point.value > 0 &&
      commit_epoch > get_epoch(status.last_normal_view))
    status.last_normal_view = View{commit_epoch << kEpochShift};
  // A log that was last normal before the view of a committed entry lacks it, whatever its length.
  if ((recovery_ || learner_) && status.commit_point.value > 0) {
    const View entry_view = context_.log.get_point(status.commit_point).key.view;
    status.last_normal_view = std::max(status.last_normal_view, entry_view);
    // The entry proves a majority in its epoch, even if damage has left an earlier lineage.
    status.lineage.is_established |= status.lineage.id != LogId{} && get_epoch(entry_view) > 0 &&
                                     get_epoch(entry_view) == get_epoch(status.view);
  }
  if (id_loss_survey_ && !id_loss_survey_->is_complete()) {
    status.reason =
        "id-loss-plan shows an unfinished accept-loss of an earlier release, so every replica must "
        "report whether it has discarded request IDs; start all of them, on an empty directory if "
        "a disk is lost";
  } else if (context_.execution.is_preparing_discard() &&
             context_.state != ReplicaState::kDiverged) {
    status.reason =
        "the history is being copied out of the write-ahead log, which an accepted loss has "
        "replaced, and the new log's checkpoint is being fetched; this needs free disk space and a "
        "replica of the new log";
  } else if (awaits_discard_guard_ && has_abandoned_entries() &&
             context_.state != ReplicaState::kDiverged) {
    status.reason =
        "the writes that an accepted loss has given up are being copied to the directory "
        "abandoned; this needs free disk space and a replica of the new log";
  } else if (learner_) {
    if (!learner_->is_current()) {
      status.reason = fmt::format(
          "{} commands behind; not known to have executed what the voters had stored 1 s ago",
          status.lag_commands);
    }
  } else if (recovery_) {
    status.reason = recovery_->describe_progress();
  } else if (registration_) {
    status.reason =
        is_unconfirmed(metadata.disk_state)
            ? fmt::format(
                  "the machine has rebooted, so {} other replicas with complete disks must "
                  "record a new incarnation",
                  context_.quorums.get_majority())
            : "announcing the restart to the other replicas";
  } else if (context_.state == ReplicaState::kRestarting) {
    status.reason = lineage_tracker_.describe_bootstrap_conflict();
    if (status.reason.empty()) status.reason = disk_marks_.describe_wait();
    // To the operator, and to `accept-loss`, it is not a complete disk.
    if (disk_marks_.is_unverified_copy()) status.state = ReplicaState::kRecovering;
  } else if (context_.state == ReplicaState::kDiverged) {
    status.reason =
        contradiction_ + "; stop the replica, move its data directory away and start it again";
  } else if (metadata.is_resumed_copy()) {
    status.state = ReplicaState::kRecovering;
    status.reason = disk_marks_.describe_wait();
  } else if (context_.wal.get_durable_sequence() < recovery_end_sequence_) {
    status.is_recovery_durable = false;
    status.reason = "the log has been copied from the other replicas, and is not yet durable";
  } else if ((view_change_ && !catch_up_.is_active()) || leadership_.suspects_leader()) {
    const ReplicaMask peers = context_.peers.select([&](const Peer& peer) {
      return peer.is_alive(context_.now.monotonic) && peer.is_participating();
    });
    status.reason = fmt::format(
        "view {} has no working leader; a view change needs {} replicas with complete disks, and "
        "{} are connected",
        metadata.view, context_.quorums.get_majority(), count_replicas(peers) + 1);
  } else if (status.lineage.is_renewal_pending()) {
    status.reason = "a majority has yet to store the new log_id";
  } else if (!context_.wal.has_capacity() && !leadership_.can_lead()) {
    status.reason = "the write-ahead log is full or stalled, and accepts no new batch";
  } else if (catch_up_.is_active()) {
    status.reason =
        fmt::format("{} commands behind; fetching {} from the other replicas", status.lag_commands,
                    catch_up_.needs_checkpoint() ? "a checkpoint" : "the log");
  } else if (const auto index = divergence_detector_.find_disputed_index()) {
    status.reason = fmt::format(
        "another replica may have a different position or state hash at index {}; no command is "
        "answered until {} replicas agree, so start all of them",
        *index, context_.quorums.get_majority());
  } else if (leader_ && leader_->get_commit_wait() > kCommitStallTimeout) {
    status.reason = fmt::format(
        "no majority has stored log entry {} within {} s; check the followers and their links",
        context_.log.get_commit_point() + 1, leader_->get_commit_wait() / 1s);
  } else if (is_backlogged_leader()) {
    status.reason = fmt::format("{} commands behind; the leader has executed {} of {} log entries",
                                status.lag_commands, status.executed_index, status.sync_point);
  } else if (!leader_ && !lag_tracker_.is_current()) {
    status.reason = fmt::format(
        "{} commands behind; not known to have stored and executed what was committed 1 s ago",
        status.lag_commands);
  } else if (is_unconfirmed(context_.metadata.get_durable_disk_state())) {
    status.reason = "the machine has rebooted; the disk is confirmed once it has the leader's log";
  }
  status.disk_state = metadata.disk_state;
  if (context_.self != kLearnerIndex) report_disk_state(status);
  return status;
}

void Replica::report_metrics(MetricSink& sink) const {
  const ReplicaCounters& counters = context_.counters;
  const ReplicaLog& log = context_.log;
  const auto add_index = [&](const MetricName& name, LogIndex index) {
    sink.add_gauge(name, static_cast<double>(index.value));
  };
  sink.add_gauge({"replica_is_leader", "1 on the leader."}, leader_ ? 1 : 0);
  // A replica that is cut off, in either direction, keeps its state.
  const bool is_connected =
      !leadership_.suspects_leader() &&
      (leader_ ||
       contains_replica(context_.peers[context_.get_leader()].heartbeat.reachable_replicas,
                        context_.self));
  sink.add_gauge({"replica_is_normal", "1 while the replica votes under a leader that it reaches."},
                 context_.state == ReplicaState::kNormal && is_connected ? 1 : 0);
  const ReplicaMask electors = context_.peers.select([&](const Peer& peer) {
    return &peer != &context_.peers[context_.get_leader()] &&
           peer.is_alive(context_.now.monotonic) && peer.is_participating() &&
           contains_replica(peer.heartbeat.reachable_replicas, context_.self);
  });
  sink.add_gauge(
      {"replica_can_replace_leader", "1 on a follower that reaches a majority without the leader."},
      !leader_ && context_.state == ReplicaState::kNormal &&
              count_replicas(electors) + 1 >= context_.quorums.get_majority()
          ? 1
          : 0);
  sink.add_gauge({"configured_replicas", "The number of replicas in the cluster."},
                 context_.quorums.get_replica_count());
  sink.add_gauge({"replica_is_learner", "1 on a member that does not vote."}, learner_ ? 1 : 0);
  sink.add_gauge({"replica_generation", "The number of changes of the members or the versions."},
                 generation_);
  sink.add_gauge({"replica_is_diverged", "1 if the state hash differs from a majority's."},
                 context_.state == ReplicaState::kDiverged ? 1 : 0);
  sink.add_gauge({"replica_view", "The current view."},
                 static_cast<double>(context_.get_view().value));
  sink.add_gauge({"replica_commit_position", "Position of the newest committed write."},
                 static_cast<double>(context_.execution.get_commit_position().value));
  sink.add_gauge({"replica_lag_commands", "Committed writes that the replica has yet to execute."},
                 static_cast<double>(lag_tracker_.count_lag_commands()));
  sink.add_gauge(
      {"replica_is_behind", "1 while the replica is over a second behind the leader."},
      (learner_ ? !learner_->is_current()
                : catch_up_.is_active() || !lag_tracker_.is_current() || is_backlogged_leader())
          ? 1
          : 0);
  sink.add_counter({"replica_catch_up_bytes_total", "Log fetched from the other replicas' disks."},
                   counters.streamed_bytes);
  sink.add_duration_counter(
      {"replica_throttled_seconds_total",
       "Time for which the leader slowed the log, since no follower could take over."},
      lag_tracker_.get_throttled_duration());
  add_index({"replica_last_index", "Index of the newest batch in the log."}, log.get_last_index());
  add_index({"replica_sync_point", "Newest batch known to be in the leader's log."},
            log.get_sync_point());
  add_index({"replica_commit_point", "Newest batch known to be committed."},
            log.get_commit_point());
  add_index({"replica_executed_index", "Newest executed batch."}, executor_.get_executed_index());
  sink.add_gauge({"replica_log_memory_bytes", "Memory of the batches in the log."},
                 static_cast<double>(log.count_bytes_after(log.get_base_index())));
  sink.add_gauge({"replica_proxies", "Proxies heard from recently."},
                 static_cast<double>(proxies_.get_proxy_count()));
  sink.add_gauge({"clock_offset_seconds", "Cluster time minus the node's clock."},
                 convert_to_seconds(context_.clock.get_offset(context_.now)));
  sink.add_gauge({"replica_leader_timeout_seconds", "The failure detector's current timeout."},
                 convert_to_seconds(leader_timer_.get_timeout()));
  sink.add_gauge({"replica_service_delay_seconds", "Expected commit time if this replica led."},
                 convert_to_seconds(leadership_.get_own_delays().service_delay));
  sink.add_counter({"replica_batches_total", "Batches received from proxies, resends included."},
                   counters.received_batches);
  sink.add_counter({"replica_late_batches_total", "Batches that could not keep their deadline."},
                   counters.late_batches);
  sink.add_counter({"replica_refused_batches_total", "Batches that the leader had no room for."},
                   counters.refused_batches);
  sink.add_counter({"replica_relayed_batches_total", "Batches that the zone relay has accepted."},
                   counters.relayed_batches);
  sink.add_counter({"replica_relayed_groups_total", "Groups that the zone relay has submitted."},
                   counters.relayed_groups);
  sink.add_counter({"replica_repaired_entries_total", "Entries that a sync added or reordered."},
                   counters.repaired_entries);
  sink.add_counter({"replica_fetched_payloads_total", "Payloads fetched from another replica."},
                   counters.fetched_payloads);
  sink.add_counter({"replica_rolled_back_entries_total", "Executed batches that were undone."},
                   counters.rolled_back_entries);
  sink.add_counter({"replica_view_changes_total", "View changes started or joined."},
                   counters.view_changes);
  sink.add_counter({"replica_invalid_messages_total", "Malformed or misdirected messages."},
                   counters.invalid_messages);
  sink.add_histogram({"replica_early_buffer_seconds", "From a batch's arrival to its deadline."},
                     counters.arrival_to_deadline);
  sink.add_histogram({"replica_payload_wait_seconds", "Waits of the next entry for its payload."},
                     counters.payload_wait);
  sink.add_histogram({"replica_vote_wait_seconds", "From a batch's release to its durable vote."},
                     counters.release_to_vote);
}

}  // namespace cidrel
