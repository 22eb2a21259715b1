#include "protocol/commit/log_compactor.h"

#include "base/coverage.h"
#include "protocol/tracker/proxy_table.h"

namespace cidrel {
namespace {

constexpr int kMaxTrimmedEntriesPerPoll = 64;
constexpr uint64_t kMaxRetiredEntriesPerPoll = 16;
// The newest final entries keep their results, for a proxy whose reply was lost.
constexpr uint64_t kUnretiredEntryCount = 128;
// Committed entries get an index record once they have this size or this age.
constexpr uint64_t kIndexIntervalBytes = 128 << 10;
constexpr Duration kIndexInterval = 20ms;

}  // namespace

void LogCompactor::update(LogIndex final_index) {
  // A transferred checkpoint counts only once the log has adopted it.
  const LogIndex index = context_.execution.get_summary().checkpoint.point.index;
  checkpoint_index_ = index <= final_index ? index : std::min(checkpoint_index_, final_index);
  oldest_peer_checkpoint_ = checkpoint_index_;
  LogIndex first_peer_index{UINT64_MAX};
  for_each_replica(context_.peers.get_all(), [&](ReplicaIndex replica) {
    const Heartbeat& heartbeat = context_.peers[replica].heartbeat;
    oldest_peer_checkpoint_ = std::min(oldest_peer_checkpoint_, heartbeat.checkpoint_index);
    // A peer whose disk reads slowly fetches the entries again for their execution.
    first_peer_index = std::min(
        first_peer_index, std::min(heartbeat.stored_index, heartbeat.execution.final_index) + 1);
  });
  // An empty disk would fetch these entries from memory, in place of the checkpoint.
  oldest_peer_checkpoint_ =
      std::max(oldest_peer_checkpoint_,
               std::min(checkpoint_index_, context_.execution.get_summary().foreign_end_index));
  context_.wal.retain_for_peers(first_peer_index);
  // No checkpoint can release the log while the state loads, and the replica must keep voting.
  context_.wal.extend_size_limit(context_.execution.is_blocked() &&
                                 context_.execution.get_executed_index() == checkpoint_index_);

  if (pending_release_) {
    if (context_.wal.get_flushed_sequence() < pending_release_->metadata_sequence) return;
    context_.wal.release_before(pending_release_->floor);
    pending_release_.reset();
  }
  // The records after a gap may be the last copies, until a leader can replace them.
  if (context_.state == ReplicaState::kRecovering &&
      context_.peers.select([](const Peer& peer) { return peer.heartbeat.is_leading; }) == 0)
    return;
  // Likewise on a learner, whose log does not grow without a source.
  if (context_.state == ReplicaState::kLearning && context_.peers.select([&](const Peer& peer) {
        return peer.is_alive(context_.now.monotonic);
      }) == 0)
    return;
  // An unverified disk must not be written to: that would hide that it is an old one.
  if (context_.state != ReplicaState::kRestarting && index == checkpoint_index_) {
    release_wal(checkpoint_index_ != context_.metadata.get().checkpoint_index, final_index);
  }
}

void LogCompactor::index_entries() {
  ReplicaLog& log = context_.log;
  if (log.get_indexed_index() == log.get_commit_point() ||
      context_.state == ReplicaState::kRestarting) {
    return;
  }
  index_due_time_ = std::min(index_due_time_, context_.now.monotonic + kIndexInterval);
  const uint64_t unindexed_bytes = log.count_committed_bytes_after(log.get_indexed_index());
  if (unindexed_bytes >= std::min(kIndexIntervalBytes, context_.options.log_memory_bytes / 4) ||
      context_.is_due(index_due_time_)) {
    log.index_committed_entries(context_.get_commit_view());
    index_due_time_ = kNever;
  }
}

void LogCompactor::release_wal(bool has_new_checkpoint, LogIndex final_index) {
  const bool is_full = !context_.wal.has_capacity();
  if (!has_new_checkpoint && !is_full) return;
  // While execution is far behind, a further checkpoint would release little and delay it more.
  if (is_full && checkpoint_index_ < context_.log.get_commit_point() &&
      final_index >= context_.log.get_base_index()) {
    context_.execution.request_checkpoint();
  }
  context_.log.index_committed_entries(context_.get_commit_view());
  const WalSequence floor =
      context_.log.raise_wal_floor(checkpoint_index_, context_.gap_suffix.get_first_sequence());
  if (!has_new_checkpoint && floor <= released_floor_ + 1) return;

  // The newest metadata record must survive the release.
  CIDREL_PROBE("protocol.wal_released");
  context_.metadata.set_checkpoint_index(checkpoint_index_);
  pending_release_ = {context_.metadata.persist(), floor};
  released_floor_ = floor;
}

// Keeps the results of the unretired final entries within half of `max_uncommitted_bytes`. The
// proxy table has its own copies of large results.
void LogCompactor::retire_large_results(LogIndex final_index) {
  ReplicaLog& log = context_.log;
  const uint64_t max_bytes = std::max<uint64_t>(
      kMaxSharedResultBytes, context_.options.max_uncommitted_bytes / 2 / kUnretiredEntryCount);
  const LogIndex last_index = std::min(final_index, log.get_commit_point());
  for (LogIndex index = std::max(last_checked_index_, log.get_retired_index()) + 1;
       index <= last_index; ++index) {
    if (log.get_entry(index).results.size() > max_bytes) log.retire_through(index);
  }
  last_checked_index_ = last_index;
}

void LogCompactor::poll(LogIndex final_index) {
  ReplicaLog& log = context_.log;
  retire_large_results(final_index);
  if (log.get_retired_index() + kUnretiredEntryCount < final_index) {
    const LogIndex target = final_index - kUnretiredEntryCount;
    log.retire_through(std::min(target, log.get_retired_index() + kMaxRetiredEntriesPerPoll));
    if (log.get_retired_index() < target) context_.wake_at(context_.now.monotonic);
  }
  index_entries();
  // The leader needs an entry until it has sent its results.
  const LogIndex trim_limit =
      context_.get_leader() == context_.self
          ? std::min(log.get_stored_index(), std::max(log.get_retired_index(), checkpoint_index_))
          : log.get_stored_index();
  for (int count = 0; log.get_base_index() < trim_limit; ++count) {
    if (log.get_base_index() >= oldest_peer_checkpoint_ &&
        log.count_committed_bytes_after(log.get_base_index()) <=
            context_.options.log_memory_bytes) {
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
