#include "protocol/recovery/lineage_tracker.h"

#include "protocol/types/generation.h"
#include "protocol/types/log_description.h"

namespace cidrel {
namespace {

// An accept-loss reaches the replicas one after the other.
constexpr Duration kAcceptanceTimeout = 10s;

// The greatest of the renewals of one log prevails.
auto get_renewal_rank(const LogLineage& lineage) {
  return std::tuple(!lineage.is_renewal_pending(),
                    lineage.renewal_point ? lineage.renewal_point->view : View{},
                    ~lineage.id.value);
}

}  // namespace

LineageTracker::LineageTracker(ReplicaContext& context, PeerTable& peers)
    : context_(context), peers_(peers) {
  context.outbox.set_log_id(context.get_log_id());
  const Metadata& metadata = context.metadata.get();
  confirm_renewal(false);
  // The original of this disk may have gone on to vote under the pending ID.
  if (const LogLineage& own = context.metadata.get_lineage();
      own.is_renewal_pending() && context.disk_trust == DiskTrust::kCopied) {
    join_log(renew_lineage(own, context.boot_nonce));
  }
  if (!metadata.is_newly_formatted()) return;
  // A restore has made the state's hash that of the log's first entry.
  join_log({.id = make_log_id(context.boot_nonce),
            .origin_hash = context.log.get_point(context.log.get_base_index()).hash.low});
}

bool LineageTracker::record_heartbeat(ReplicaIndex source, const Heartbeat& heartbeat) {
  const bool has_changed = peer_logs_[source].lineage.id != heartbeat.lineage.id;
  peer_logs_[source] = {
      heartbeat.lineage,         heartbeat.disk_state == DiskState::kNewlyFormatted,
      heartbeat.state,           heartbeat.view,
      heartbeat.base_index,      heartbeat.last_index,
      heartbeat.comparison_point};
  const LogLineage& own = context_.metadata.get_lineage();
  const bool is_same_log = heartbeat.lineage.id == own.id;
  peers_[source].lacks_log =
      heartbeat.state == ReplicaState::kDiverged || heartbeat.state == ReplicaState::kRecovering ||
      (!is_same_log && heartbeat.lineage.get_stable_id() != own.get_stable_id());
  peers_[source].has_missed_generation =
      heartbeat.state == ReplicaState::kRecovering && heartbeat.last_index != LogIndex{} &&
      heartbeat.lineage.get_stable_id() == own.get_stable_id() &&
      get_epoch(heartbeat.commit_view) == get_epoch(context_.get_view()) &&
      get_generation(heartbeat.commit_view) < get_generation(context_.get_view());
  // A follower installs a view only after its leader's heartbeat, so it stores this first.
  if (own.is_renewal_pending() && is_same_log &&
      get_renewal_rank(heartbeat.lineage) > get_renewal_rank(own)) {
    store_lineage(heartbeat.lineage);
  }
  return has_changed;
}

bool LineageTracker::has_newly_formatted_peer() const {
  bool has_peer = false;
  for_each_replica(context_.peers.get_all(), [&](ReplicaIndex replica) {
    has_peer |= peer_logs_[replica].is_newly_formatted &&
                context_.peers[replica].is_alive(context_.now.monotonic);
  });
  return has_peer;
}

Heartbeat LineageTracker::redact_heartbeat(const Heartbeat& heartbeat) const {
  // A replica without a log takes no part, and reports how many complete disks it reaches.
  const bool has_log = context_.get_log_id() != LogId{};
  return {.control_fingerprint = heartbeat.control_fingerprint,
          .boot_nonce = heartbeat.boot_nonce,
          .sent = heartbeat.sent,
          .state = has_log ? ReplicaState::kRecovering : heartbeat.state,
          .disk_state = has_log ? DiskState::kIncomplete : heartbeat.disk_state,
          .needs_heartbeat = heartbeat.needs_heartbeat,
          .reachable_replicas = heartbeat.reachable_replicas,
          .echoed_boot_nonce = heartbeat.echoed_boot_nonce,
          .echo = heartbeat.echo,
          .token = heartbeat.token,
          .revoked_token = heartbeat.revoked_token};
}

std::optional<LogPoint> LineageTracker::find_comparison_point(ReplicaIndex peer) const {
  const PeerLog& peer_log = peer_logs_[peer];
  const LogLineage& own = context_.metadata.get_lineage();
  const ReplicaLog& log = context_.log;
  if (peer_log.lineage.id == own.id || !own.replaces_log(peer_log.lineage.get_stable_id()) ||
      peer_log.last_index < log.get_base_index() || peer_log.last_index > log.get_commit_point()) {
    return std::nullopt;
  }
  return log.get_point(peer_log.last_index);
}

ReplicaMask LineageTracker::get_identified_peers() const {
  // Founding counts every answer, so it must also heed those of peers that have fallen silent.
  const bool is_bootstrap = context_.metadata.get().is_newly_formatted();
  ReplicaMask peers = context_.peers.select([&](const Peer& peer) {
    // The process on a replaced machine goes on sending, but no longer receives.
    const MonotonicTime now = context_.now.monotonic;
    return is_bootstrap ? peer.has_answered
                        : peer.is_alive(now) && peer.has_answered_since(now - kAcceptanceTimeout);
  });
  for_each_replica(peers, [&](ReplicaIndex replica) {
    if (peer_logs_[replica].lineage.id == LogId{}) peers &= ~get_mask(replica);
  });
  return peers;
}

bool LineageTracker::update_bootstrap_id(const std::optional<MajorityLog>& majority) {
  const LogLineage& own = context_.metadata.get_lineage();
  std::pair best(true, own.id);
  const LogLineage* best_lineage = &own;
  for_each_replica(get_identified_peers(), [&](ReplicaIndex replica) {
    const PeerLog& peer = peer_logs_[replica];
    if (peer.lineage.origin_hash == own.origin_hash && get_epoch(peer.view) == 0 &&
        peer.state != ReplicaState::kDiverged &&
        (!majority || peer.lineage.id == majority->lineage.id) &&
        std::pair(peer.is_newly_formatted, peer.lineage.id) < best) {
      best = {peer.is_newly_formatted, peer.lineage.id};
      best_lineage = &peer.lineage;
    }
  });
  if (best.second == own.id) return false;
  join_log(*best_lineage);
  return true;
}

uint32_t LineageTracker::count_participants(LogId id) const {
  const auto is_participating = [](ReplicaState state) {
    return state == ReplicaState::kNormal || state == ReplicaState::kViewChange;
  };
  uint32_t count = context_.get_log_id() == id && is_participating(context_.state);
  for_each_replica(get_identified_peers(), [&](ReplicaIndex replica) {
    count += peer_logs_[replica].lineage.id == id && is_participating(peer_logs_[replica].state);
  });
  return count;
}

bool LineageTracker::can_log_serve() const {
  if (context_.get_log_id() == LogId{}) return false;
  // The echo tells a current heartbeat from a delayed one.
  const ReplicaMask peers = context_.peers.select([&](const Peer& peer) {
    return peer.is_participating() && !is_copied_disk(peer.heartbeat.disk_state) &&
           peer.has_answered_since(context_.now.monotonic - kPeerTimeout);
  });
  const ReplicaMask installed_peers = peers & context_.peers.select([&](const Peer& peer) {
    return get_epoch(peer.heartbeat.last_normal_view) == get_epoch(context_.get_view());
  });
  const bool is_normal = context_.state == ReplicaState::kNormal;
  const bool is_participating = is_normal || context_.state == ReplicaState::kViewChange;
  const bool is_complete = is_participating && !context_.metadata.get().is_resumed_copy();
  return context_.quorums.is_view_change_quorum(peers | (is_complete ? get_mask(context_.self) : 0),
                                                context_.find_unconfirmed_replicas()) &&
         (is_normal || installed_peers != 0);
}

void LineageTracker::update_establishment() {
  const LogLineage& own = context_.metadata.get_lineage();
  if (own.is_established || own.id == LogId{} || get_epoch(context_.get_view()) == 0) return;
  LogLineage lineage = own;
  lineage.is_established = count_participants(own.id) >= context_.quorums.get_majority() ||
                           std::ranges::any_of(peer_logs_, [&](const PeerLog& peer) {
                             return peer.lineage.id == own.id && peer.lineage.is_established;
                           });
  if (lineage.is_established) store_lineage(std::move(lineage));
}

void LineageTracker::store_lineage(LogLineage lineage) {
  context_.metadata.set_lineage(std::move(lineage));
  if (context_.state != ReplicaState::kRestarting) context_.metadata.persist();
}

std::optional<LineageTracker::MajorityLog> LineageTracker::find_majority_log() const {
  const LogId own_id = context_.get_log_id();
  const auto is_served = [&](LogId id) {
    return count_participants(id) >= context_.quorums.get_majority();
  };
  const uint64_t own_epoch = get_epoch(context_.get_view());
  // Only an accepted loss gives up entries. A renewal in the same epoch does not.
  const auto discards_own_log = [&](const LogLineage& lineage, View view) {
    return lineage.replaces_log(context_.metadata.get_lineage().get_stable_id()) &&
           (!lineage.is_renewed || get_epoch(view) > own_epoch);
  };
  std::optional<MajorityLog> majority;
  for_each_replica(get_identified_peers(), [&](ReplicaIndex replica) {
    const PeerLog& peer = peer_logs_[replica];
    // A pending renewal serves nothing, and its replicas may yet join this replica's log.
    if (peer.lineage.id == own_id || peer.lineage.is_renewal_pending()) return;
    const bool is_successor =
        peer.lineage.is_established && discards_own_log(peer.lineage, peer.view);
    const std::pair rank(is_served(peer.lineage.id), peer.view);
    if ((rank.first || is_successor) &&
        (!majority || rank > std::pair(is_served(majority->lineage.id), majority->view))) {
      majority = {.lineage = peer.lineage, .view = peer.view};
    }
  });
  const LogLineage& own = context_.metadata.get_lineage();
  if (!majority || (own.replaces_log(majority->lineage.id) &&
                    ((own.is_established && !own.is_renewed) ||
                     join_time_ > context_.now.monotonic - kAcceptanceTimeout))) {
    return std::nullopt;
  }

  const bool is_empty = own_epoch == 0 && context_.log.get_last_index() == LogIndex{};
  const bool may_leave =
      own_id == LogId{} || is_empty || discards_own_log(majority->lineage, majority->view);
  const RenewalPoint* point = majority->lineage.find_renewal_point(own.get_stable_id());
  if (!may_leave && point != nullptr && own_epoch == get_epoch(majority->view)) {
    const Coverage coverage = check_coverage(majority->lineage, *point);
    if (coverage == Coverage::kPending) return std::nullopt;
    if (coverage == Coverage::kUnproven)
      majority->conflict = describe_unrenewed_writes(majority->lineage);
  } else if (!may_leave || own_epoch > get_epoch(majority->view)) {
    majority->conflict = fmt::format(
        "this replica holds {}, but a majority serves log_id {:?}, "
        "which comes from another format, restore, upgrade, copy or accept-loss",
        describe_stored_log(own_id, context_.log.get_last_index(),
                            context_.execution.get_commit_position()),
        format_log_id(majority->lineage.id));
  }
  return majority;
}

LineageTracker::Coverage LineageTracker::check_coverage(const LogLineage& renewal,
                                                        const RenewalPoint& point) const {
  const LogPoint last = context_.log.get_point(context_.log.get_last_index());
  if (point.covers_log(last)) return Coverage::kProven;
  if (last.index >= point.index) return Coverage::kUnproven;
  std::optional<LogPoint> peer_point;
  bool may_peer_answer = false;
  for_each_replica(get_identified_peers(), [&](ReplicaIndex replica) {
    const PeerLog& peer = peer_logs_[replica];
    if (peer.lineage.id != renewal.id || peer.state == ReplicaState::kDiverged) return;
    may_peer_answer |= peer.base_index <= last.index;
    if (peer.comparison_point && peer.comparison_point->index == last.index)
      peer_point = peer.comparison_point;
  });
  if (peer_point) return *peer_point == last ? Coverage::kProven : Coverage::kUnproven;
  return may_peer_answer ? Coverage::kPending : Coverage::kUnproven;
}

bool LineageTracker::may_hold_unrenewed_writes(const LogLineage& renewal) const {
  const std::optional<RenewalPoint>& point = renewal.renewal_point;
  if (!point) return false;
  const ReplicaLog& log = context_.log;
  // This disk takes part in the renewal, so its views may be those of other proposals.
  if (context_.metadata.get_lineage().is_renewal_pending()) {
    return get_epoch(context_.get_commit_view()) == get_epoch(point->view) &&
           log.get_commit_point() > point->index;
  }
  return renewal.is_past_renewal(
      std::max(context_.metadata.get().last_normal_view, context_.get_commit_view()),
      log.get_commit_point());
}

std::string LineageTracker::describe_unrenewed_writes(const LogLineage& renewal) const {
  return fmt::format(
      "this replica holds {}, but others resumed as log_id {:?} from older copies, which are not "
      "known to have all its entries, so it may have the only copy of acknowledged writes",
      describe_stored_log(context_.metadata.get_lineage().get_stable_id(),
                          context_.log.get_last_index(), context_.execution.get_commit_position()),
      format_log_id(renewal.id));
}

std::optional<LineageTracker::MajorityLog> LineageTracker::find_renewed_log() const {
  const LogLineage& own = context_.metadata.get_lineage();
  const Metadata& metadata = context_.metadata.get();
  const LogId stable_id = own.get_stable_id();
  if (stable_id == LogId{} || metadata.is_newly_formatted()) return std::nullopt;
  const bool is_served = count_participants(stable_id) >= context_.quorums.get_majority();
  const PeerLog* best = nullptr;
  for_each_replica(get_identified_peers(), [&](ReplicaIndex replica) {
    const PeerLog& peer = peer_logs_[replica];
    if (peer.lineage.id == own.id || peer.state == ReplicaState::kDiverged ||
        get_epoch(peer.view) != get_epoch(metadata.view) ||
        (is_served ? peer.lineage.id : peer.lineage.get_predecessor_id()) != stable_id) {
      return;
    }
    // No view change reads an incomplete disk, so it must be compared with the renewal point.
    if (context_.state == ReplicaState::kRecovering && !is_served && !peer.lineage.renewal_point)
      return;
    if (best == nullptr || get_renewal_rank(peer.lineage) > get_renewal_rank(best->lineage))
      best = &peer;
  });
  if (best == nullptr || (own.is_renewal_pending() && !is_served &&
                          get_renewal_rank(own) > get_renewal_rank(best->lineage))) {
    return std::nullopt;
  }
  MajorityLog renewed{.lineage = best->lineage, .view = best->view};
  const std::optional<RenewalPoint>& point = best->lineage.renewal_point;
  renewed.needs_recovery = is_served ? metadata.is_resumed_copy()
                                     : !own.is_renewal_pending() && point && point->is_from_copies;
  if (is_served) return renewed;
  // The stored commit point trails the replies, and copies may lack a write that only this disk
  // has. The entries of an earlier epoch are compared by hash before any use.
  const bool needs_proof = point && point->is_from_copies &&
                           get_epoch(metadata.last_normal_view) == get_epoch(point->view);
  const Coverage coverage = needs_proof ? check_coverage(best->lineage, *point) : Coverage::kProven;
  if (coverage == Coverage::kUnproven || may_hold_unrenewed_writes(best->lineage)) {
    renewed.conflict = describe_unrenewed_writes(best->lineage);
  } else if (coverage == Coverage::kPending) {
    return std::nullopt;
  }
  return renewed;
}

bool LineageTracker::has_peer_awaiting_renewal() const {
  const LogLineage& own = context_.metadata.get_lineage();
  bool has_peer = false;
  for_each_replica(get_identified_peers(), [&](ReplicaIndex replica) {
    const PeerLog& peer = peer_logs_[replica];
    has_peer |= peer.lineage.id != own.id && peer.state != ReplicaState::kDiverged &&
                peer.state != ReplicaState::kRecovering &&
                peer.lineage.get_stable_id() == own.get_predecessor_id();
  });
  return has_peer;
}

bool LineageTracker::confirm_renewal(bool is_role_durable) {
  const LogLineage& own = context_.metadata.get_lineage();
  if (!own.is_renewal_pending() || !own.renewal_point) return false;
  const View view = own.renewal_point->view;
  const ReplicaMask peers = context_.peers.select([&](const Peer& peer) {
    return peer.heartbeat.last_normal_view == view && peer.heartbeat.is_role_durable;
  });
  const bool is_installed = is_role_durable && context_.metadata.get().last_normal_view == view;
  LogLineage lineage = own;
  lineage.renewal_point->is_confirmed =
      count_replicas(peers) + is_installed >= context_.quorums.get_majority();
  lineage.confirm_renewal_by_key(context_.log.get_point(context_.log.get_last_index()).key);
  if (lineage.is_renewal_pending()) return false;
  store_lineage(std::move(lineage));
  return true;
}

void LineageTracker::join_log(const LogLineage& lineage) {
  join_time_ = context_.now.monotonic;
  // Earlier copies of the peers' disks may resume, and would never reach the recorded marks.
  const LogLineage& own = context_.metadata.get_lineage();
  const bool is_copy = context_.get_disk_state() == DiskState::kCopied;
  const bool may_be_upgrade =
      (own.is_derived || own.is_renewal_pending()) &&
      !(lineage.renewal_point && lineage.renewal_point->is_from_copies && own.is_derived);
  if (lineage.is_renewed && (is_copy || !may_be_upgrade)) context_.metadata.clear_peer_marks();
  context_.metadata.set_lineage(lineage);
  context_.outbox.set_log_id(lineage.id);
  context_.proxy_commit = {};
  for_each_replica(context_.peers.get_all(), [&](ReplicaIndex replica) {
    Peer& peer = peers_[replica];
    peer.heartbeat = redact_heartbeat(peer.heartbeat);
    // The redacted answer lacked the peer's record of this disk.
    peer.has_answered = false;
  });
}

// The disk marks of another log cannot expose a disk that was formatted by mistake.
std::string LineageTracker::describe_bootstrap_conflict() const {
  const LogLineage& own = context_.metadata.get_lineage();
  std::string conflict;
  if (!context_.metadata.get().is_newly_formatted()) return conflict;
  for_each_replica(get_identified_peers(), [&](ReplicaIndex replica) {
    const PeerLog& peer = peer_logs_[replica];
    if (peer.lineage.id == own.id || peer.state == ReplicaState::kDiverged) return;
    conflict = fmt::format(
        "a new cluster starts once all replicas have one log_id, and replica {} {}", replica,
        peer.lineage.origin_hash == own.origin_hash
            ? "has another"
            : "was not restored from the same source and position as this one");
  });
  return conflict;
}

}  // namespace cidrel
