#include "protocol/sync/gap_voter.h"

#include "base/coverage.h"
#include "base/logging.h"
#include "protocol/sync/log_installer.h"
#include "protocol/types/generation.h"

namespace cidrel {
namespace {

// A busy replica sends three heartbeats in this time.
constexpr Duration kVoterTimeout = 30ms;
constexpr Duration kGapAckResendInterval = 2ms;

}  // namespace

void GapVoter::handle_sync(const Sync& sync) {
  if (sync.commit_point > leader_commit_point_ || leader_last_index_ <= leader_commit_point_)
    commit_time_ = context_.now.monotonic;
  leader_commit_point_ = std::max(leader_commit_point_, sync.commit_point);
  leader_last_index_ = std::max(leader_last_index_, sync.last_index);
  designated_quorum_ = sync.designated_quorum;
  if (!fetcher_) return;
  fetcher_->extend_target(sync.last_index);
  fetcher_->handle_sync(sync);
}

void GapVoter::record_last_payload_reply() {
  if (fetcher_) fetcher_->record_last_payload_reply();
}

void GapVoter::stop() {
  fetcher_.reset();
  pending_indexes_.clear();
  leader_commit_point_ = leader_last_index_ = durable_index_ = reported_index_ = {};
}

bool GapVoter::is_needed() {
  const MonotonicTime now = context_.now.monotonic;
  const Metadata& metadata = context_.metadata.get();
  const Heartbeat& leader = context_.peers[context_.get_leader()].heartbeat;
  if (leader_last_index_ <= leader_commit_point_ || !leader.is_leading ||
      leader.view != metadata.view || metadata.disk_state != DiskState::kConfirmed ||
      get_epoch(metadata.last_normal_view) != get_epoch(metadata.view) ||
      context_.metadata.get_lineage().is_renewal_pending() || !is_view_start_known(context_)) {
    return false;
  }
  // A later anchor would drop entries of which this replica may hold one of the last copies.
  if (const auto& anchor = context_.gap_suffix.get_anchor())
    return anchor->view == metadata.view &&
           context_.gap_suffix.get_last_index() >= leader.base_index;
  const ReplicaMask voters = context_.peers.select([&](const Peer& peer) {
    return peer.is_voting(now, metadata.view) && peer.heartbeat.sync_point >= leader.stored_index &&
           peer.last_receive_time > now - kVoterTimeout;
  });
  // Only the leader's final index has a known position, without which no transfer could skip a gap
  // in the history before the anchor. No reply precedes the leader's execution anyway.
  const LogIndex final_index = leader.execution.final_index;
  const bool has_anchor_position =
      final_index >= leader.base_index && final_index > context_.log.get_last_index() &&
      (final_index >= leader_commit_point_ ||
       leader.execution.unexecuted_bytes <= context_.options.log_memory_bytes / 8);
  return leader.stored_index > context_.log.get_last_index() && has_anchor_position &&
         count_replicas(voters | get_mask(context_.get_leader())) <
             context_.quorums.get_majority() &&
         context_.is_due(commit_time_ + kVoterTimeout / 3);
}

void GapVoter::start_fetcher() {
  const Heartbeat& leader = context_.peers[context_.get_leader()].heartbeat;
  const GapSuffix& suffix = context_.gap_suffix;
  anchor_ = suffix.get_anchor().value_or(GapAnchor{.view = context_.get_view(),
                                                   .index = leader.execution.final_index,
                                                   .view_start_index = leader.view_start_index,
                                                   .designated_quorum = designated_quorum_,
                                                   .min_position = leader.commit_position});
  const LogIndex last_index = std::max(anchor_.index, suffix.get_last_index());
  fetcher_.emplace(context_, context_.get_leader(), last_index + 1);
  gap_start_index_ = context_.log.get_commit_point();
  fetcher_->keep_fetching_beside_stream();
  fetcher_->extend_target(leader_last_index_);
  if (suffix.get_anchor()) record_pending_index(context_.wal.get_last_sequence());
}

// A seal is not acknowledged. Once it commits, the replicas that lack it drop their uncommitted
// entries, which may be those of the gap.
void GapVoter::record_pending_index(WalSequence sequence) {
  const GapSuffix& suffix = context_.gap_suffix;
  const bool ends_with_seal = seals_generation(suffix.get_entries().back().key, anchor_.view);
  pending_indexes_.emplace_back(sequence, suffix.get_last_index() - (ends_with_seal ? 1 : 0));
}

void GapVoter::poll(bool may_start) {
  GapSuffix& suffix = context_.gap_suffix;
  const uint64_t streamed_bytes = context_.counters.streamed_bytes;
  if (!suffix.get_anchor()) {
    streamed_bytes_at_rewrite_ = streamed_bytes;
  } else if (context_.wal.is_at_size_limit() &&
             streamed_bytes - streamed_bytes_at_rewrite_ > 2 * suffix.get_memory_bytes()) {
    CIDREL_PROBE("protocol.gap_suffix_rewritten");
    streamed_bytes_at_rewrite_ = streamed_bytes;
    suffix.rewrite_records();
  }

  if (suffix.get_anchor() && context_.metadata.get().is_resumed_copy()) report_unfillable_gap();
  if (!fetcher_ && may_start && is_needed()) start_fetcher();
  if (!fetcher_) return;
  // The leader has trimmed the next entry, so a majority commits without this replica.
  if (fetcher_->get_next_index() <= context_.peers[context_.get_leader()].heartbeat.base_index)
    return stop();
  if (suffix.get_memory_bytes() < get_memory_limit() ||
      suffix.get_last_index() < anchor_.view_start_index) {
    store_entries();
    fetcher_->poll();
  }
  send_acknowledgement();
}

// While the log is streamed, this memory holds nothing else. Its last quarter is granted as the gap
// closes, so that a long fetch slows the commits and does not stop them.
uint64_t GapVoter::get_memory_limit() const {
  const uint64_t max_bytes =
      context_.options.log_memory_bytes + context_.options.max_uncommitted_bytes;
  const LogIndex commit_point = std::max(context_.log.get_commit_point(), gap_start_index_);
  if (commit_point >= anchor_.index) return max_bytes;
  const double missing_share = static_cast<double>(anchor_.index - commit_point) /
                               static_cast<double>(anchor_.index - gap_start_index_);
  return max_bytes - static_cast<uint64_t>(static_cast<double>(max_bytes) * missing_share / 4);
}

// Only the operator gives up the suffix, which may hold acknowledged writes.
void GapVoter::report_unfillable_gap() {
  const LogIndex anchor_index = context_.gap_suffix.get_anchor()->index;
  const ReplicaMask lacking_peers = context_.peers.select([&](const Peer& peer) {
    return peer.is_alive(context_.now.monotonic) &&
           (peer.lacks_log ||
            (peer.is_participating() && peer.heartbeat.last_index < anchor_index));
  });
  if (lacking_peers != context_.peers.get_all() || context_.log.get_last_index() >= anchor_index ||
      std::exchange(has_reported_gap_, true)) {
    return;
  }
  log_event(LogLevel::kError, "copies_ambiguous",
            "this copy holds entries after index {}, which may have been acknowledged, but no "
            "copy has the log through that index",
            anchor_index);
}

void GapVoter::store_entries() {
  GapSuffix& suffix = context_.gap_suffix;
  if (!fetcher_->get_previous_hash()) return;
  std::vector<KeyedBatch> entries = fetcher_->pop_entries(
      suffix.get_anchor() ? suffix.get_entries().back().key : OrderKey{}, leader_last_index_);
  if (entries.empty()) return;
  if (!suffix.get_anchor()) {
    CIDREL_PROBE("protocol.gap_vote_started");
    log_event(LogLevel::kInfo, "gap_vote_started",
              "acknowledging the entries after index {}, while the log ends at index {}",
              anchor_.index, context_.log.get_commit_point());
    anchor_.hash = *fetcher_->get_previous_hash();
  }
  record_pending_index(suffix.append_entries(anchor_, std::move(entries)));
  context_.wake_at(context_.now.monotonic);
}

void GapVoter::send_acknowledgement() {
  for (; !pending_indexes_.empty() &&
         pending_indexes_.front().first <= context_.wal.get_durable_sequence();
       pending_indexes_.pop_front()) {
    durable_index_ = pending_indexes_.front().second;
  }
  // A replica counts in a view only once it has the view's whole first log.
  if (durable_index_ < anchor_.view_start_index || durable_index_ <= leader_commit_point_ ||
      (durable_index_ == reported_index_ &&
       !context_.is_due(last_ack_time_ + kGapAckResendInterval))) {
    return;
  }
  reported_index_ = durable_index_;
  last_ack_time_ = context_.now.monotonic;
  context_.outbox.multicast(context_.peers.select([&](const Peer& peer) {
    return peer.is_voting(context_.now.monotonic, anchor_.view);
  }) | get_mask(context_.get_leader()),
                            SyncAck{anchor_.view, durable_index_});
}

bool is_gap_filled(const ReplicaContext& context) {
  return context.log.get_commit_point() >= context.gap_suffix.get_anchor()->index;
}

bool is_gap_suffix_obsolete(const ReplicaContext& context) {
  const View view = context.gap_suffix.get_anchor()->view;
  return context.metadata.get().last_normal_view > view;
}

void join_gap_suffix(ReplicaContext& context) {
  CIDREL_PROBE("protocol.gap_suffix_joined");
  GapSuffix& suffix = context.gap_suffix;
  ReplicaLog& log = context.log;
  const GapAnchor anchor = *suffix.get_anchor();
  // If the suffix does not continue the log, that is longer or has a later view's committed
  // entries.
  const auto for_each_entry_after = [&](LogIndex index, const auto& function) {
    if (!suffix.continues(log.get_point(index))) return;
    for (size_t offset = index - anchor.index; offset < suffix.get_entries().size(); ++offset) {
      function(suffix.get_entries()[offset]);
    }
  };
  if (context.metadata.get().last_normal_view == anchor.view) {
    for_each_entry_after(log.get_sync_point(), [&](const KeyedBatch& entry) {
      log.append_synced(entry.key, entry.batch);
    });
    log.write_sync_marker();
  } else if (suffix.get_last_index() >= anchor.view_start_index) {
    log.discard_staged();
    for_each_entry_after(log.get_commit_point(),
                         [&](const KeyedBatch& entry) { log.stage(entry.key, entry.batch); });
    context.metadata.install_acknowledged_view(anchor.view, anchor.designated_quorum);
    log.install_staged(context.metadata.get());
    store_offered_view_start(context);
  }
  suffix.clear();
}

}  // namespace cidrel
