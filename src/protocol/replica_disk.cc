// From a restart to a confirmed disk, and the waits on the way.

#include <fmt/ranges.h>

#include "base/coverage.h"
#include "base/logging.h"
#include "base/replica_names.h"
#include "protocol/replica.h"

namespace cidrel {
namespace {

std::string format_replicas(ReplicaMask replicas) {
  std::vector<std::string> names;
  for_each_replica(replicas,
                   [&](ReplicaIndex replica) { names.push_back(describe_replica(replica)); });
  return fmt::format("{}", fmt::join(names, ", "));
}

// In both directions.
ReplicaMask find_connected_peers(const ReplicaContext& context) {
  return context.peers.select([&](const Peer& peer) {
    return peer.has_answered && peer.is_alive(context.now.monotonic) &&
           contains_replica(peer.heartbeat.reachable_replicas, context.self);
  });
}

// The unregistered peers that are known to exchange heartbeats with fewer replicas than a majority.
// They cannot record an incarnation, so they will send no log.
ReplicaMask find_isolated_peers(const ReplicaContext& context) {
  ReplicaMask isolated_peers = 0;
  for_each_replica(context.peers.get_all(), [&](ReplicaIndex replica) {
    const Heartbeat& heartbeat = context.peers[replica].heartbeat;
    const ReplicaMask receivers =
        get_mask(context.self) | context.peers.select([&](const Peer& peer) {
          return peer.is_alive(context.now.monotonic) &&
                 contains_replica(peer.heartbeat.reachable_replicas, replica);
        });
    if (heartbeat.disk_state == DiskState::kUnregistered &&
        count_replicas(heartbeat.reachable_replicas & receivers) < context.quorums.get_majority()) {
      isolated_peers |= get_mask(replica);
    }
  });
  return isolated_peers;
}

ReplicaMask find_complete_peers(const ReplicaContext& context) {
  return find_connected_peers(context) & context.peers.select([&](const Peer& peer) {
    const DiskState state = peer.heartbeat.disk_state;
    return peer.heartbeat.state != ReplicaState::kDiverged &&
           (state == DiskState::kConfirmed || state == DiskState::kResumedCopy ||
            is_unconfirmed(state));
  });
}

// The peers in a second instance of this replica's view, which a leader has begun from an old disk.
ReplicaMask find_peers_in_reused_view(const ReplicaContext& context) {
  const uint64_t checksum = context.metadata.compute_view_start_checksum();
  if (checksum == 0 || context.metadata.get().last_normal_view != context.get_view()) return 0;
  return context.peers.select([&](const Peer& peer) {
    const Heartbeat& heartbeat = peer.heartbeat;
    return heartbeat.state == ReplicaState::kNormal && heartbeat.view == context.get_view() &&
           heartbeat.view_start_checksum != 0 && heartbeat.view_start_checksum != checksum;
  });
}

}  // namespace

void Replica::finish_restart() {
  if (disk_marks_.is_unverified_copy() && lineage_tracker_.has_peer_awaiting_renewal()) return;
  const DiskMarks::DiskClassification classification = disk_marks_.classify_own_disk();
  if (classification == DiskMarks::DiskClassification::kPending) return;
  if (classification == DiskMarks::DiskClassification::kNeedsRenewal) {
    return renew_log_id(renew_lineage(context_.metadata.get_lineage(), context_.boot_nonce));
  }
  if (classification == DiskMarks::DiskClassification::kOld) {
    CIDREL_PROBE("protocol.old_disk_detected");
    start_recovery("the disk is an old one");
    return;
  }
  if (classification == DiskMarks::DiskClassification::kUnneededCopy) {
    return start_recovery("the data directory is a copy");
  }
  MetadataStore& metadata = context_.metadata;
  const bool is_bootstrap = metadata.get().is_newly_formatted();
  DiskState disk_state = metadata.get().disk_state;
  if (classification == DiskMarks::DiskClassification::kNeededCopy) {
    disk_state = DiskState::kResumedCopy;
    // Every replica has answered, so no peer knows a higher one.
    if (metadata.is_incarnation_superseded())
      metadata.take_new_incarnation(get_epoch(context_.get_view()));
  } else if (is_bootstrap) {
    // If a peer may have an entry, or took part before this process started, the disk may have been
    // rolled back to its formatted state.
    disk_state =
        bootstrap_peers_ == context_.peers.get_all() || context_.options.trust_rebooted_disks
            ? DiskState::kConfirmed
            : DiskState::kUnregistered;
  }
  metadata.set_disk_state(disk_state);
  metadata.persist();
  // The peers have replaced their tokens with the LogId.
  if (disk_state == DiskState::kResumedCopy) metadata.clear_shutdown_record();
  if (disk_state == DiskState::kUnregistered || metadata.has_shutdown_record()) {
    registration_.emplace(context_, ++recovery_count_);
  } else if (is_bootstrap && context_.get_leader() == context_.self) {
    end_role(ReplicaState::kViewChange);
    view_change_.emplace(context_).start_with_own_log();
  } else {
    resume_after_restart();
  }
}

void Replica::poll_registration() {
  if (context_.metadata.is_incarnation_superseded()) {
    return start_recovery("the disk is an old one");
  }
  const bool was_revoking = registration_->is_revoking();
  if (registration_->poll(is_confirmed_by_operator_)) return resume_after_restart();
  needs_heartbeat_round_ |= registration_->is_revoking() != was_revoking;
}

void Replica::resume_after_restart() {
  // The leader and the proxies would apply this replica's indexes and positions to another log.
  if (const ReplicaMask peers = find_peers_in_reused_view(context_)) {
    // The two instances share no entry after the first log of either.
    LogIndex max_shared_index = context_.metadata.get_view_history().starts.back().last_index;
    for_each_replica(peers, [&](ReplicaIndex replica) {
      const Heartbeat& peer = context_.peers[replica].heartbeat;
      max_shared_index =
          std::min(max_shared_index, peer.is_leading ? peer.view_start_index : peer.sync_point);
    });
    if (context_.log.get_commit_point() <= max_shared_index)
      return start_recovery("a leader with an old disk has reused this replica's view");
    context_.raise_commit_view(context_.get_view());
    return discard_abandoned_state();
  }
  if (context_.get_disk_state() == DiskState::kRegistered)
    context_.adopted_view = context_.get_view();
  // A former leader becomes a follower of its own view, and so suspects itself: followers may
  // hold entries that its disk never got.
  resume_from_metadata();
}

Status Replica::confirm_disk(ClockReading now) {
  inputs_.now = now;
  if (learner_) return make_error("a learner does not vote, so its disk needs no confirmation");
  const DiskState disk_state = context_.get_disk_state();
  if (context_.state == ReplicaState::kDiverged)
    return make_error("{} has diverged: {}", describe_replica(context_.self), contradiction_);
  if (context_.execution.is_discarding())
    return make_error("{} is discarding its state; try again", describe_replica(context_.self));
  if (registration_ &&
      (find_replaced_shutdown_peers(context_) & find_connected_peers(context_)) != 0) {
    log_event(LogLevel::kWarning, "shutdown_peer_replaced",
              "the operator confirms that the original of {} will not return",
              format_replicas(find_replaced_shutdown_peers(context_)));
    context_.metadata.clear_shutdown_record();
  }
  if (disk_state == DiskState::kConfirmed) return {};
  if (!is_unconfirmed(disk_state)) {
    return make_error("the disk of {} is {}; only a complete original can be confirmed",
                      describe_replica(context_.self),
                      is_copied_disk(disk_state) ? "a copy"
                      : disk_state == DiskState::kIncomplete
                          ? "empty, incomplete or known to be old"
                          : "newly formatted");
  }
  log_event(LogLevel::kWarning, "disk_confirmed",
            "the operator confirms that the disk was not rolled back");
  is_confirmed_by_operator_ = true;
  if (disk_state == DiskState::kUnregistered) return {};  // The Registration applies it.
  context_.metadata.set_disk_state(DiskState::kConfirmed);
  // Otherwise finish_restart() stores it, unless the peers prove that the disk is old.
  if (is_disk_classified()) context_.metadata.persist();
  needs_heartbeat_round_ = true;
  return {};
}

Status Replica::drop_shutdown_record() {
  if (find_awaited_shutdown_peers() == 0) return {};
  if (!registration_) {
    return make_error("too few replicas have answered {}; repeat the command",
                      describe_replica(context_.self));
  }
  log_event(LogLevel::kWarning, "shutdown_peer_replaced",
            "the operator lets this replica take part without {}",
            format_replicas(find_awaited_shutdown_peers()));
  context_.metadata.clear_shutdown_record();
  return {};
}

void Replica::prepare_shutdown() {
  if (!is_participating()) return;
  context_.log.write_commit_marker();
  // A founder completes its disk as soon as this replica does, and its heartbeat may be older.
  if (lineage_tracker_.has_newly_formatted_peer()) return;
  // With more peers, the replica can register after a reboot. Fewer would prove nothing.
  ShutdownRecord record{.named_peers = find_complete_peers(context_)};
  if (count_replicas(record.named_peers) > context_.quorums.get_fault_limit()) {
    // A delayed heartbeat makes a dead peer appear connected, but its echo is old.
    record.named_peers &= context_.peers.select([&](const Peer& peer) {
      return peer.has_answered_since(context_.now.monotonic - kPeerTimeout);
    });
  }
  if (context_.options.trust_rebooted_disks || context_.get_disk_state() != DiskState::kConfirmed ||
      record.named_peers == 0 ||
      count_replicas(record.named_peers) != context_.quorums.get_fault_limit()) {
    return;
  }
  for_each_replica(record.named_peers, [&](ReplicaIndex replica) {
    record.tokens[replica] = context_.peers[replica].heartbeat.token;
  });
  context_.metadata.set_shutdown_record(record);
}

bool Replica::has_resumed_directory() const {
  return is_participating() || learner_ ||
         (registration_ && context_.metadata.is_disk_state_durable());
}

bool Replica::would_view_change_stall() const {
  const ReplicaMask members =
      get_mask(context_.self) | (find_connected_peers(context_) &
                                 context_.peers.select(std::mem_fn(&Peer::is_participating)));
  const ReplicaMask unconfirmed = members & context_.find_unconfirmed_replicas();
  return unconfirmed != 0 && !context_.quorums.is_view_change_quorum(members, unconfirmed);
}

ReplicaMask Replica::find_awaited_shutdown_peers() const {
  const ReplicaMask named_peers = context_.metadata.get_shutdown_record().named_peers;
  return context_.state != ReplicaState::kRestarting || disk_marks_.is_unverified_copy() ||
                 (named_peers & find_connected_peers(context_)) != 0
             ? 0
             : named_peers;
}

void Replica::report_disk_state(ReplicaStatus& status) const {
  const Quorums& quorums = context_.quorums;
  const bool is_complete = is_participating() || registration_;
  const ReplicaMask isolated_peers = find_isolated_peers(context_);
  ReplicaMask members = find_complete_peers(context_) | (is_complete ? get_mask(context_.self) : 0);
  if (count_replicas(members & ~isolated_peers) >= quorums.get_majority())
    members &= ~isolated_peers;
  const ReplicaMask unconfirmed = context_.find_unconfirmed_replicas();
  status.disk_state = context_.get_disk_state();
  if (status.disk_state == DiskState::kConfirmed)
    status.disk_state = context_.metadata.get_durable_disk_state();
  status.unconfirmed_replicas = unconfirmed & (members | get_mask(context_.self));
  status.awaited_shutdown_peers = find_awaited_shutdown_peers();
  if ((!is_disk_classified() && !disk_marks_.is_unverified_copy()) ||
      context_.state == ReplicaState::kDiverged)
    return;

  const ReplicaMask live_peers = find_connected_peers(context_);
  if (status.awaited_shutdown_peers != 0) {
    status.awaits_disk_confirmation = true;
    status.reason = fmt::format(
        "this replica stopped cleanly while it reached only {}, and takes no part until one of "
        "those answers; start one, with an empty data directory if its disk is lost. If none "
        "can start, see `cidrel confirm-disk --without-shutdown-peers`",
        format_replicas(status.awaited_shutdown_peers));
    return;
  }
  const ReplicaMask named_peers = context_.metadata.get_shutdown_record().named_peers & live_peers;
  if (registration_ && named_peers != 0 &&
      (named_peers & ~find_replaced_shutdown_peers(context_)) == 0) {
    status.awaits_disk_confirmation = true;
    status.reason = fmt::format(
        "this replica stopped cleanly beside {}, for which a replacement answers without the "
        "original disk; start the original. If it will never run again, and this disk was not "
        "rolled "
        "back, run `cidrel confirm-disk` for this replica",
        format_replicas(named_peers));
    return;
  }
  const ReplicaMask unregistered_peers = context_.peers.select(
      [](const Peer& peer) { return peer.heartbeat.disk_state == DiskState::kUnregistered; });
  const bool has_leader =
      !is_complete ? (live_peers & context_.peers.select([](const Peer& peer) {
                       return peer.heartbeat.is_leading && !peer.heartbeat.suspects_leader;
                     })) != 0
                   : context_.state == ReplicaState::kNormal && !leadership_.suspects_leader();
  if (count_replicas(members) < quorums.get_majority() ||
      count_replicas(members & ~unconfirmed) >= quorums.get_majority() ||
      (has_leader && count_replicas(members & ~unregistered_peers) >= quorums.get_majority())) {
    return;
  }
  const ReplicaMask waiting_peers = members & context_.peers.select([&](const Peer& peer) {
    return peer.shutdown_wait_time > context_.now.monotonic - kPeerTimeout;
  });
  if (count_replicas(members & ~waiting_peers) < quorums.get_majority()) {
    status.reason = fmt::format(
        "a majority needs {}, which first needs a replica that it reached at its last stop; its "
        "status names those",
        format_replicas(waiting_peers));
    return;
  }
  const bool has_quorum = quorums.is_view_change_quorum(members, unconfirmed);
  if (has_quorum && (members & ~context_.ambiguous_logs) != 0) return;
  status.awaits_disk_confirmation = true;
  status.reason = fmt::format(
      "{} rebooted or joined the cluster late, and a disk that was rolled back meanwhile would "
      "lack acknowledged writes; {} "
      "replicas with complete disks are connected{}, and one more is needed ({}). If no disk was "
      "rolled back, `cidrel confirm-disk` resumes without it",
      format_replicas(members & unconfirmed), count_replicas(members),
      has_quorum ? ", but their logs allow two orders of the last writes" : "",
      format_replicas(quorums.get_all_replicas() & ~members));
}

}  // namespace cidrel
