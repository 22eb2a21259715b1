#include "protocol/log_compactor.h"

#include "base/coverage.h"

namespace cidrel {
namespace {

constexpr int kMaxTrimmedEntriesPerPoll = 64;
constexpr uint64_t kMaxRetiredEntriesPerPoll = 16;
// The newest final entries keep their results, for a proxy whose reply was lost.
constexpr uint64_t kUnretiredEntryCount = 128;

}  // namespace

void LogCompactor::update(LogIndex final_index) {
  // A transferred checkpoint counts only once the log has adopted it.
  const LogIndex index = context_.execution.get_summary().checkpoint.point.index;
  checkpoint_index_ = index <= final_index ? index : std::min(checkpoint_index_, final_index);
  oldest_peer_checkpoint_ = checkpoint_index_;
  for_each_replica(context_.peers.get_all(), [&](ReplicaIndex replica) {
    oldest_peer_checkpoint_ =
        std::min(oldest_peer_checkpoint_, context_.peers[replica].heartbeat.checkpoint_index);
  });

  update_transferring_peers();

  if (pending_release_) {
    if (context_.wal.get_flushed_sequence() < pending_release_->metadata_sequence) return;
    context_.wal.release_before(pending_release_->floor);
    pending_release_.reset();
  }
  // The records after a gap may be the last copies, until a leader can replace them.
  if (context_.state == ReplicaState::kRecovering &&
      context_.peers.select([](const Peer& peer) { return peer.heartbeat.is_leading; }) == 0)
    return;
  // An unverified disk must not be written to: that would hide that it is an old one.
  if (context_.state != ReplicaState::kRestarting && index == checkpoint_index_) {
    release_wal(checkpoint_index_ != context_.metadata.get().checkpoint_index);
  }
}

void LogCompactor::update_transferring_peers() {
  const ReplicaLog& log = context_.log;
  const ReplicaMask previous_peers = std::exchange(transferring_peers_, 0);
  if (context_.get_leader() != context_.self) return;
  for_each_replica(context_.peers.get_all(), [&](ReplicaIndex replica) {
    const Peer& peer = context_.peers[replica];
    if (!peer.is_alive(context_.now.monotonic) || peer.heartbeat.state == ReplicaState::kDiverged) {
      return;
    }
    const LogIndex index = std::min(peer.heartbeat.sync_point, log.get_sync_point());
    if (index < log.get_base_index() ||
        (contains_replica(previous_peers, replica) &&
         log.count_bytes_after(index) > context_.options.log_memory_bytes / 2)) {
      transferring_peers_ |= get_mask(replica);
    }
  });
}

void LogCompactor::release_wal(bool has_new_checkpoint) {
  const bool is_full = !context_.wal.has_capacity();
  if (!has_new_checkpoint && !is_full) return;
  if (is_full && checkpoint_index_ < context_.log.get_commit_point()) {
    context_.execution.request_checkpoint();
  }
  const WalSequence floor =
      context_.log.raise_wal_floor(std::max(checkpoint_index_, context_.log.get_base_index()));
  if (!has_new_checkpoint && floor <= released_floor_ + 1) return;

  // The newest metadata record must survive the release.
  CIDREL_PROBE("protocol.wal_released");
  context_.metadata.modify().checkpoint_index = checkpoint_index_;
  pending_release_ = {context_.metadata.persist(), floor};
  released_floor_ = floor;
}

void LogCompactor::poll(LogIndex final_index) {
  ReplicaLog& log = context_.log;
  if (log.get_retired_index() + kUnretiredEntryCount < final_index) {
    const LogIndex target = final_index - kUnretiredEntryCount;
    log.retire_through(std::min(target, log.get_retired_index() + kMaxRetiredEntriesPerPoll));
    if (log.get_retired_index() < target) context_.wake_at(context_.now.monotonic);
  }
  const uint64_t max_bytes =
      context_.options.log_memory_bytes +
      (transferring_peers_ != 0 ? context_.options.catch_up_memory_bytes : 0);
  for (int count = 0; log.get_base_index() < checkpoint_index_; ++count) {
    if (log.get_base_index() >= oldest_peer_checkpoint_ &&
        log.count_bytes_after(log.get_base_index()) <= max_bytes) {
      return;
    }
    if (count == kMaxTrimmedEntriesPerPoll) {
      context_.wake_at(context_.now.monotonic);
      return;
    }
    log.trim_first_entry();
  }
}

}  // namespace cidrel
