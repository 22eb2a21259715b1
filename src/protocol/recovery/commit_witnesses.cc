#include "protocol/recovery/commit_witnesses.h"

#include <utility>

#include "protocol/types/generation.h"

namespace cidrel {

ArchiveRequest CommitWitnesses::poll_archive_request() {
  const ReplicaMask live_peers = context_.peers.select(
      [&](const Peer& peer) { return peer.is_alive(context_.now.monotonic); });
  const ReplicaMask confirmed_peers = live_peers & context_.peers.select([](const Peer& peer) {
    return peer.heartbeat.disk_state == DiskState::kConfirmed;
  });
  const uint32_t majority = context_.quorums.get_majority();
  const bool is_confirmed = context_.get_disk_state() == DiskState::kConfirmed;
  has_taken_part_ |= is_confirmed && context_.state != ReplicaState::kRestarting;
  if (!has_taken_part_) {
    const ReplicaMask serving_peers = confirmed_peers & context_.peers.select([](const Peer& peer) {
      return peer.heartbeat.state == ReplicaState::kNormal;
    });
    if (count_replicas(serving_peers) >= majority) {
      lacks_confirmed_majority_ = false;
      return ArchiveRequest::kDismiss;
    }
  }
  const bool lacked_confirmed_majority = std::exchange(
      lacks_confirmed_majority_,
      count_replicas(confirmed_peers) + (is_confirmed ? 1 : 0) < majority &&
          (context_.find_unconfirmed_replicas() & (live_peers | get_mask(context_.self))) != 0);
  return has_peer_begun_recovery() || (lacks_confirmed_majority_ && !lacked_confirmed_majority)
             ? ArchiveRequest::kCompare
             : ArchiveRequest::kNone;
}

// A running peer gives up its log once it has found evidence of a rollback.
bool CommitWitnesses::has_peer_begun_recovery() {
  bool has_begun = false;
  for_each_replica(context_.peers.get_all(), [&](ReplicaIndex replica) {
    const Peer& peer = context_.peers[replica];
    uint64_t& nonce = participant_nonces_[replica];
    if (peer.is_participating()) nonce = peer.heartbeat.boot_nonce;
    if (peer.heartbeat.state == ReplicaState::kRecovering && nonce != 0)
      has_begun |= std::exchange(nonce, 0) == peer.heartbeat.boot_nonce;
  });
  return has_begun;
}

Position CommitWitnesses::find_missing_archived_position() const {
  const Position position = archive_.unmatched_position;
  if (archive_.log_id != context_.get_log_id() || position == Position()) return {};
  if (archive_.has_other_entry) return position;
  const ReplicaLog& log = context_.log;
  const StorageClient& execution = context_.execution;
  const LogIndex final_index = execution.get_final_index();
  if (final_index != log.get_commit_point() || context_.gap_suffix.get_anchor() ||
      execution.get_position_at(final_index) != execution.get_commit_position()) {
    return {};
  }
  Position max_position = execution.get_commit_position();
  for (LogIndex index = final_index + 1; index <= log.get_last_index() && max_position < position;
       ++index) {
    max_position =
        max_position + execution.count_max_writes(*log.get_keyed_batch(index).batch->payload);
  }
  return max_position < position ? position : Position();
}

void CommitWitnesses::record_learner_commit(MemberSlot learner, const LearnerCommit& commit) {
  LearnerEvidence& evidence = learners_.at(learner);
  if (evidence.log_id != context_.get_log_id() || evidence.commit.point != commit.point)
    evidence = {.log_id = context_.get_log_id()};
  evidence.commit = commit;
  // A follower compares it too, so that it has the outcome if it leads next.
  if (context_.state == ReplicaState::kNormal) contradicts_log(evidence);
}

void CommitWitnesses::compare_learner_commits() {
  for (LearnerEvidence& evidence : learners_) {
    if (!learner_conflict_ && evidence.log_id == context_.get_log_id() && contradicts_log(evidence))
      learner_conflict_ = {context_.now.monotonic, evidence.commit.point.index};
  }
}

bool CommitWitnesses::contradicts_log(LearnerEvidence& evidence) const {
  const ReplicaLog& log = context_.log;
  const LogPoint& point = evidence.commit.point;
  if (point.index > log.get_last_index()) return true;
  if (point.index >= log.get_base_index()) return log.get_point(point.index).hash != point.hash;
  // A learner that lags compares the hash itself, with the next page, and diverges if it differs.
  if (!evidence.commit.has_diverged) return false;
  if (!evidence.has_other_stored_entry) {
    evidence.has_other_stored_entry = std::make_shared<bool>(false);
    context_.page_source.read_page(
        context_.self, {point.index, point.index, kMaxLogPageBytes},
        [point, differs = evidence.has_other_stored_entry](const Result<LogPage>& page) {
          *differs =
              page && page->range.last.index == point.index && page->range.last.hash != point.hash;
        });
  }
  return *evidence.has_other_stored_entry;
}

std::optional<std::string> CommitWitnesses::find_missing_commit() {
  if (learner_conflict_ && has_led_since(learner_conflict_->time)) {
    return fmt::format("a learner has committed an entry at index {} that the log of view {} lacks",
                       learner_conflict_->index, context_.get_view());
  }
  const Position position = archive_.unmatched_position;
  if (archive_.log_id != context_.get_log_id() || position == Position()) return std::nullopt;
  if (!archive_observation_)
    archive_observation_ = {context_.now.monotonic, context_.log.get_last_index()};
  const LogIndex final_index = context_.execution.get_final_index();
  const Position final_position = context_.execution.get_commit_position();
  const bool is_shorter = final_index >= archive_observation_->index &&
                          context_.execution.get_position_at(final_index) == final_position &&
                          final_position < position && has_led_since(archive_observation_->time);
  if (!is_shorter && !archive_.has_other_entry) return std::nullopt;
  return fmt::format("the archive has a write at position {} that the log of view {} lacks",
                     position, context_.get_view());
}

void CommitWitnesses::reset_role() {
  learner_conflict_.reset();
  archive_observation_.reset();
}

bool CommitWitnesses::has_led_since(MonotonicTime time) const {
  const ReplicaMask followers = context_.peers.select([&](const Peer& peer) {
    return peer.has_answered_since(time) && peer.is_participating() &&
           peer.heartbeat.view == context_.get_view();
  });
  return count_replicas(followers) + 1 >= context_.quorums.get_majority();
}

void report_learner_commit(ReplicaContext& context) {
  const LogPoint point = context.log.get_point(context.log.get_commit_point());
  // An accepted loss or a renewal may have given up the entries from before it.
  const LogLineage& lineage = context.metadata.get_lineage();
  if (point.index == LogIndex{} || get_epoch(point.key.view) != get_epoch(context.get_view()) ||
      lineage.is_renewal_pending() ||
      (lineage.renewal_point && point.key.view < lineage.renewal_point->view)) {
    return;
  }
  // Learner::handle_reply() marks the leader as lagging.
  const ReplicaMask holding_leaders = context.peers.select([&](const Peer& peer) {
    return peer.is_alive(context.now.monotonic) && peer.heartbeat.is_lagging &&
           peer.heartbeat.stored_index >= point.index;
  });
  if (holding_leaders != 0) return;
  context.outbox.multicast(
      context.peers.get_all(),
      LearnerCommit{point, context.get_commit_view(), context.state == ReplicaState::kDiverged});
}

}  // namespace cidrel
