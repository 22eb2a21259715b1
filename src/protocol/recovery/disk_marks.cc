#include "protocol/recovery/disk_marks.h"

#include "base/coverage.h"

namespace cidrel {
namespace {

constexpr Duration kPersistInterval = 100ms;
constexpr Duration kLateAnswerTimeout = 2 * kIdleHeartbeatInterval;
constexpr Duration kProbeTimeout = kIdleProbeInterval + 25ms;

ReplicaMask get_answered_peers(const ReplicaContext& context) {
  return context.peers.select([](const Peer& peer) { return peer.has_answered; });
}

}  // namespace

DiskMarks::DiskMarks(ReplicaContext& context)
    : context_(context),
      start_mark_{context.metadata.get_incarnation(), context.wal.get_last_sequence()},
      probe_deadline_(context.now.monotonic + kProbeTimeout) {}

void DiskMarks::record_peer_mark(ReplicaIndex peer, DiskMark mark) {
  const DiskMark recorded = context_.metadata.get().peer_marks[peer];
  if (mark <= recorded) return;
  context_.metadata.raise_peer_mark(peer, mark);
  // The first mark after the bootstrap record exposes a disk that is formatted again by mistake.
  if (recorded <= DiskMark{0, WalSequence{1}}) next_persist_time_ = {};
}

void DiskMarks::update() {
  const WalSequence last_sequence = context_.wal.get_last_sequence();
  if (last_sequence != last_periodic_sequence_) last_significant_sequence_ = last_sequence;
  if (context_.metadata.get().is_complete()) {
    own_mark_ = {context_.metadata.get_incarnation(),
                 std::min(context_.wal.get_flushed_sequence(), last_significant_sequence_)};
  }
  if (!context_.wal.has_capacity() || context_.now.monotonic < next_persist_time_) return;
  context_.metadata.persist();
  context_.log.write_commit_marker();
  if (context_.wal.get_last_sequence() == last_sequence) return;
  next_persist_time_ = context_.now.monotonic + kPersistInterval;
  last_periodic_sequence_ = context_.wal.get_last_sequence();
}

DiskMarks::DiskClassification DiskMarks::classify_own_disk() {
  // Otherwise a further restart would take an old disk for a newer one.
  CIDREL_ASSERT(context_.wal.get_last_sequence() == start_mark_.sequence, "record {} after {}",
                context_.wal.get_last_sequence(), start_mark_.sequence);
  const ReplicaMask answered = get_answered_peers(context_);
  const bool is_new = context_.metadata.get().is_newly_formatted();
  const ReplicaMask ahead = context_.peers.select([&](const Peer& peer) {
    // A new disk of the first leader is also old if that leader has already synced entries.
    // A restored disk begins with one.
    const Heartbeat& heartbeat = peer.heartbeat;
    // Snapshots are never simultaneous, and a renewal reads the later one too. An incomplete disk
    // may be a damaged snapshot.
    if (is_unverified_copy() &&
        (is_copied_disk(heartbeat.disk_state) || heartbeat.disk_state == DiskState::kIncomplete)) {
      return false;
    }
    return heartbeat.recorded_marks[context_.self] > start_mark_ ||
           (is_new && context_.self == 0 && heartbeat.view == View{} &&
            heartbeat.sync_point > context_.log.get_sync_point());
  });
  // Proxies may outlive a restore of all disks from snapshots, and a copy relies on no mark.
  const bool is_proxy_ahead = proxy_mark_ > start_mark_ && !is_unverified_copy();
  // A later snapshot also knows the incarnations that followed this one.
  const bool is_superseded = context_.metadata.is_incarnation_superseded() && !is_unverified_copy();
  if (ahead != 0 || is_proxy_ahead || is_superseded ||
      context_.disk_trust == DiskTrust::kRolledBack) {
    return DiskClassification::kOld;
  }
  if (is_unverified_copy()) return classify_copy();

  if (answered != context_.peers.get_all()) {
    if (count_replicas(get_witnesses()) < context_.quorums.get_fault_limit())
      return DiskClassification::kPending;
    // The first f peers to answer may be the ones that have missed the newest writes.
    answer_deadline_ = std::min(answer_deadline_, context_.now.monotonic + kLateAnswerTimeout);
    if (context_.now.monotonic < answer_deadline_) return DiskClassification::kPending;
  }
  // The peers may have been rolled back too.
  if (context_.may_be_rolled_back && context_.now.monotonic < probe_deadline_)
    return DiskClassification::kPending;
  return context_.metadata.get_lineage().is_derived ? DiskClassification::kNeedsRenewal
                                                    : DiskClassification::kCurrent;
}

// Disks that were formatted by mistake must not confirm each other, so a new disk needs either
// every peer, or peers that have already run. A recovering peer may have forgotten the mark.
ReplicaMask DiskMarks::get_witnesses() const {
  const bool is_new = context_.metadata.get().is_newly_formatted();
  const ReplicaMask direct_witnesses = context_.peers.select([&](const Peer& peer) {
    return peer.has_answered &&
           (is_new ? peer.is_participating() : peer.heartbeat.state != ReplicaState::kRecovering);
  });
  ReplicaMask witnesses = direct_witnesses;
  for_each_replica(is_new ? 0 : direct_witnesses, [&](ReplicaIndex replica) {
    witnesses |= context_.peers[replica].heartbeat.relayed_witnesses & context_.peers.get_all();
  });
  if (witnesses != direct_witnesses) CIDREL_PROBE("protocol.disk_witness_relayed");
  return witnesses;
}

ReplicaMask DiskMarks::find_witnesses_for(ReplicaIndex restarted_peer) const {
  const Peer& restarted = context_.peers[restarted_peer];
  if (restarted.heartbeat.state != ReplicaState::kRestarting) return 0;
  return ~get_mask(restarted_peer) & context_.peers.select([&](const Peer& peer) {
    return peer.has_answered_since(restarted.first_receive_time) &&
           peer.heartbeat.state != ReplicaState::kRecovering;
  });
}

ReplicaMask DiskMarks::get_live_peers() const {
  return context_.peers.select(
      [&](const Peer& peer) { return peer.has_answered && peer.is_alive(context_.now.monotonic); });
}

// A copy recovers like a damaged disk. But after a move of most disks, no majority is left to
// recover from. Then all copies resume, and the next view change reads every log; see
// copied_logs.h. The copies may be snapshots, whose positions were used before, so the best one
// renews the LogId.
DiskMarks::DiskClassification DiskMarks::classify_copy() const {
  const ReplicaMask answered = get_live_peers();
  const auto own_rank =
      std::tuple(context_.metadata.get().last_normal_view, context_.log.get_sync_point(),
                 context_.log.get_last_index(), context_.self);
  uint32_t participant_count = 0;
  uint32_t disk_count = 0;
  uint32_t original_count = 0;
  uint32_t better_copy_count = 0;
  for_each_replica(answered, [&](ReplicaIndex replica) {
    const Peer& peer = context_.peers[replica];
    const Heartbeat& heartbeat = peer.heartbeat;
    disk_count += peer.has_missed_generation;
    if (!peer.is_participating() && heartbeat.state != ReplicaState::kRestarting) return;
    ++disk_count;
    participant_count += peer.is_participating() && !is_copied_disk(heartbeat.disk_state);
    original_count += !is_copied_disk(heartbeat.disk_state);
    better_copy_count += is_copied_disk(heartbeat.disk_state) && !peer.is_participating() &&
                         std::tuple(heartbeat.last_normal_view, heartbeat.sync_point,
                                    heartbeat.last_index, replica) > own_rank;
  });
  const uint32_t majority = context_.quorums.get_majority();
  if (participant_count >= majority) return DiskClassification::kUnneededCopy;
  if (answered != context_.peers.get_all() || original_count >= majority ||
      disk_count < std::min(majority, count_replicas(answered))) {
    return DiskClassification::kPending;
  }
  if (!context_.metadata.get_lineage().is_renewal_pending()) {
    return better_copy_count == 0 ? DiskClassification::kNeedsRenewal
                                  : DiskClassification::kPending;
  }
  CIDREL_PROBE("protocol.copied_disk_resumed");
  return DiskClassification::kNeededCopy;
}

bool DiskMarks::is_leader_missing_commits() {
  const View view = context_.get_view();
  const Peer& leader = context_.peers[context_.get_leader()];
  const Heartbeat& heartbeat = leader.heartbeat;
  // The echo proves that the heartbeat was sent after the observation.
  if (!leader.has_answered || !heartbeat.echo || heartbeat.echo->sent <= observation_.time ||
      !heartbeat.is_leading || heartbeat.view != view ||
      // A leader that cannot serve may have been deposed, and then rightly lacks later commits.
      heartbeat.suspects_leader || get_epoch(context_.get_commit_view()) != get_epoch(view)) {
    return false;
  }
  const CommitObservation previous =
      std::exchange(observation_, {context_.now.monotonic, view, context_.log.get_commit_point()});
  return previous.view == view && heartbeat.last_index < previous.commit_point;
}

std::string DiskMarks::describe_wait() const {
  const uint32_t answer_count = count_replicas(get_answered_peers(context_));
  if (is_unverified_copy()) {
    return fmt::format(
        "the data directory is a copy, and may lack acknowledged writes; it needs {} other "
        "replicas with their original disks, or all {} with theirs or copies; {} have answered. If "
        "the other disks are lost for good, `cidrel accept-loss` resumes from the best remaining "
        "log",
        context_.quorums.get_majority(), count_replicas(context_.peers.get_all()), answer_count);
  }
  if (context_.metadata.get().is_resumed_copy()) {
    return "the data directory is a copy, and may lack acknowledged writes; a view change must "
           "read the logs of all replicas. If other disks are lost for good, or a replica logs "
           "copies_ambiguous, `cidrel accept-loss` resumes from the best remaining log";
  }
  if (context_.metadata.get().is_newly_formatted()) {
    return fmt::format("a new cluster starts once all {} other replicas answer; {} have",
                       count_replicas(context_.peers.get_all()), answer_count);
  }
  const uint32_t witness_count = count_replicas(get_witnesses());
  if (witness_count >= context_.quorums.get_fault_limit())
    return "waiting briefly for further nodes to confirm that this disk is not an old copy";
  return fmt::format(
      "{} other replicas must confirm that this disk is not an old copy; {} have answered with "
      "complete disks of this log, and {} without",
      context_.quorums.get_fault_limit(), witness_count, answer_count - witness_count);
}

}  // namespace cidrel
