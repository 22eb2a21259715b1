#include "protocol/log_membership.h"

namespace cidrel {

LogMembership::LogMembership(ReplicaContext& context) : context_(context) {
  context.outbox.set_log_id(context.get_log_id());
  const Metadata& metadata = context.metadata.get();
  if (!metadata.is_newly_formatted || !metadata.is_complete) return;
  // A restore has made the state's hash that of the log's first entry.
  join_log({.id = make_log_id(context.boot_nonce),
            .origin_hash = context.log.get_point(context.log.get_base_index()).hash.low});
}

bool LogMembership::note_heartbeat(ReplicaIndex source, const Heartbeat& heartbeat) {
  const bool has_changed = peer_logs_[source].lineage.id != heartbeat.lineage.id;
  peer_logs_[source] = {heartbeat.lineage, heartbeat.is_newly_formatted, heartbeat.state,
                        heartbeat.view};
  return has_changed;
}

Heartbeat LogMembership::redact_heartbeat(const Heartbeat& heartbeat) const {
  // A replica without a log takes no part, and reports how many complete disks it reaches.
  const bool has_log = context_.get_log_id() != LogId{};
  return {.control_fingerprint = heartbeat.control_fingerprint,
          .boot_nonce = heartbeat.boot_nonce,
          .sent = heartbeat.sent,
          .state = has_log ? ReplicaState::kRecovering : heartbeat.state,
          .needs_heartbeat = heartbeat.needs_heartbeat,
          .echoed_boot_nonce = heartbeat.echoed_boot_nonce,
          .echo = heartbeat.echo};
}

ReplicaMask LogMembership::get_identified_peers() const {
  // Founding counts every answer, so it must also heed those of peers that have fallen silent.
  const bool is_founding = context_.metadata.get().is_newly_formatted;
  ReplicaMask peers = context_.peers.select([&](const Peer& peer) {
    return peer.has_answered && (is_founding || peer.is_alive(context_.now.monotonic));
  });
  for_each_replica(peers, [&](ReplicaIndex replica) {
    if (peer_logs_[replica].lineage.id == LogId{}) peers &= ~get_mask(replica);
  });
  return peers;
}

bool LogMembership::update_founding_id(const std::optional<MajorityLog>& majority) {
  const LogLineage& own = context_.metadata.get_lineage();
  std::pair best(true, own.id);
  for_each_replica(get_identified_peers(), [&](ReplicaIndex replica) {
    const PeerLog& peer = peer_logs_[replica];
    if (peer.lineage.origin_hash == own.origin_hash && get_epoch(peer.view) == 0 &&
        peer.state != ReplicaState::kDiverged && (!majority || peer.lineage == majority->lineage)) {
      best = std::min(best, {peer.is_newly_formatted, peer.lineage.id});
    }
  });
  if (best.second == own.id) return false;
  join_log({.id = best.second, .origin_hash = own.origin_hash});
  return true;
}

std::optional<LogMembership::MajorityLog> LogMembership::find_majority_log() const {
  ReplicaMask foreign_peers = 0;
  for_each_replica(get_identified_peers(), [&](ReplicaIndex replica) {
    const PeerLog& peer = peer_logs_[replica];
    if (peer.lineage.id != context_.get_log_id() &&
        (peer.state == ReplicaState::kNormal || peer.state == ReplicaState::kViewChange)) {
      foreign_peers |= get_mask(replica);
    }
  });
  std::optional<MajorityLog> majority;
  for_each_replica(foreign_peers, [&](ReplicaIndex replica) {
    const PeerLog& peer = peer_logs_[replica];
    uint32_t member_count = 0;
    for_each_replica(foreign_peers, [&](ReplicaIndex other) {
      member_count += peer_logs_[other].lineage.id == peer.lineage.id;
    });
    if (member_count >= context_.quorums.get_majority() &&
        (!majority || peer.view > majority->view)) {
      majority = {.lineage = peer.lineage, .view = peer.view};
    }
  });
  if (!majority) return std::nullopt;

  const LogId own_id = context_.get_log_id();
  const uint64_t own_epoch = get_epoch(context_.get_view());
  const bool is_empty = own_epoch == 0 && context_.log.get_last_index() == LogIndex{};
  const bool may_leave = own_id == LogId{} || is_empty || majority->lineage.replaces_log(own_id);
  if (!may_leave || own_epoch > get_epoch(majority->view)) {
    majority->conflict = fmt::format(
        "this replica holds log_id {:?} through position {}, but a majority serves log_id {:?}, "
        "which comes from another format, restore or accept-loss",
        format_log_id(own_id), context_.execution.get_commit_position(),
        format_log_id(majority->lineage.id));
  }
  return majority;
}

void LogMembership::join_log(const LogLineage& lineage) {
  context_.metadata.set_lineage(lineage);
  context_.outbox.set_log_id(lineage.id);
  for_each_replica(context_.peers.get_all(), [&](ReplicaIndex replica) {
    Peer& peer = context_.peers[replica];
    peer.heartbeat = redact_heartbeat(peer.heartbeat);
    // The redacted answer lacked the peer's record of this disk.
    peer.has_answered = false;
  });
}

// The disk marks of another log cannot expose a disk that is old or was formatted by mistake.
std::string LogMembership::describe_restart_conflict() const {
  const LogLineage& own = context_.metadata.get_lineage();
  std::string conflict;
  for_each_replica(get_identified_peers(), [&](ReplicaIndex replica) {
    const PeerLog& peer = peer_logs_[replica];
    if (peer.lineage.id == own.id || peer.state == ReplicaState::kDiverged) return;
    if (context_.metadata.get().is_newly_formatted) {
      conflict = fmt::format(
          "a new cluster starts once all replicas have one log_id, and replica {} {}", replica,
          peer.lineage.origin_hash == own.origin_hash
              ? "has another"
              : "was not restored from the same source and position as this one");
    } else if (peer.lineage.replaces_log(own.id)) {
      conflict = fmt::format(
          "an accept-loss on replica {} has replaced this replica's log_id {:?} by {:?}, which no "
          "majority serves yet. Start its other replicas, or stop replica {} to ignore it",
          replica, format_log_id(own.id), format_log_id(peer.lineage.id), replica);
    }
  });
  return conflict;
}

}  // namespace cidrel
