#include "protocol/disk_marks.h"

namespace cidrel {
namespace {

constexpr Duration kPersistInterval = 100ms;

ReplicaMask get_answered_peers(const ReplicaContext& context) {
  return context.peers.select([](const Peer& peer) { return peer.has_answered; });
}

}  // namespace

DiskMarks::DiskMarks(ReplicaContext& context)
    : context_(context),
      start_mark_{context.metadata.get_incarnation(), context.wal.get_last_sequence()} {}

void DiskMarks::record_peer_mark(ReplicaIndex peer, DiskMark mark) {
  const DiskMark recorded = context_.metadata.get().peer_marks[peer];
  if (mark <= recorded) return;
  context_.metadata.modify().peer_marks[peer] = mark;
  // The first mark after the founding record exposes a disk that is formatted again by mistake.
  if (recorded <= DiskMark{0, WalSequence{1}}) next_persist_time_ = {};
}

void DiskMarks::update() {
  const WalSequence last_sequence = context_.wal.get_last_sequence();
  if (last_sequence != last_periodic_sequence_) last_significant_sequence_ = last_sequence;
  if (context_.metadata.get().is_complete) {
    own_mark_ = {context_.metadata.get_incarnation(),
                 std::min(context_.wal.get_flushed_sequence(), last_significant_sequence_)};
  }
  if (context_.metadata.is_dirty() && context_.wal.has_capacity() &&
      context_.now.monotonic >= next_persist_time_) {
    next_persist_time_ = context_.now.monotonic + kPersistInterval;
    last_periodic_sequence_ = context_.metadata.persist();
  }
}

DiskMarks::Verdict DiskMarks::classify_own_disk() const {
  const ReplicaMask answered = get_answered_peers(context_);
  const bool is_new = context_.metadata.get().is_newly_formatted;
  const ReplicaMask ahead = context_.peers.select([&](const Peer& peer) {
    // A new disk of the first leader is also old if that leader has already synced entries.
    const Heartbeat& heartbeat = peer.heartbeat;
    return heartbeat.recorded_marks[context_.self] > start_mark_ ||
           (is_new && context_.self == 0 && heartbeat.view == View{} &&
            heartbeat.sync_point.value > 0);
  });
  if (ahead != 0 || context_.metadata.is_incarnation_superseded()) return Verdict::kOld;

  // Disks that were formatted by mistake must not confirm each other, so a new disk needs either
  // every peer, or peers that have already run. A recovering peer may have forgotten the mark.
  const ReplicaMask witnesses = answered & context_.peers.select([&](const Peer& peer) {
    return is_new ? peer.is_participating() : peer.heartbeat.state != ReplicaState::kRecovering;
  });
  return answered == context_.peers.get_all() ||
                 count_replicas(witnesses) >= context_.quorums.get_fault_limit()
             ? Verdict::kCurrent
             : Verdict::kPending;
}

std::string DiskMarks::describe_wait() const {
  const uint32_t answer_count = count_replicas(get_answered_peers(context_));
  if (context_.metadata.get().is_newly_formatted) {
    return fmt::format("a new cluster starts once all {} other replicas answer; {} have",
                       count_replicas(context_.peers.get_all()), answer_count);
  }
  return fmt::format(
      "{} other replicas must confirm that this disk is not an old copy; {} have answered",
      context_.quorums.get_fault_limit(), answer_count);
}

}  // namespace cidrel
