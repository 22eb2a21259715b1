#include "protocol/sync/catch_up.h"

#include "base/coverage.h"
#include "base/logging.h"
#include "protocol/tracker/lag_tracker.h"

namespace cidrel {
namespace {

// A slow disk takes less to write a segment.
constexpr Duration kMaxPageInterval = 500ms;
// Pages do not help a replica whose link is congested, so LogFetcher must get most of the time.
constexpr Duration kMinRequestInterval = 1s;
// The proxies and the leader learn within this time that a replica accepts batches again.
constexpr Duration kSubscriptionDelay = 4 * kIdleHeartbeatInterval;
// After this time without progress, a transfer also calls the peers that receive no heartbeats.
constexpr Duration kTransferStallTimeout = 2s;

}  // namespace

void request_state_transfer(ReplicaContext& context, LogIndex minimum_index,
                            ReplicaMask unresponsive_sources, bool allows_history_gap,
                            bool excludes_one_way_peers) {
  if (!context.is_due(context.next_transfer_request_time)) return;
  context.next_transfer_request_time = context.now.monotonic + 10ms;
  ReplicaMask candidates = context.peers.select([&](const Peer& peer) {
    return peer.is_alive(context.now.monotonic) && peer.is_participating() &&
           get_epoch(peer.heartbeat.last_normal_view) == get_epoch(context.get_view()) &&
           peer.heartbeat.stored_index >= minimum_index;
  });
  // A transfer calls each of its sources in turn, so a low rank would not avoid the timeouts.
  const ReplicaMask two_way_peers =
      candidates & ~context.peers.find_one_way_peers(candidates, context.self);
  if (excludes_one_way_peers && (two_way_peers & ~unresponsive_sources) != 0)
    candidates = two_way_peers;
  // The leader is busiest, and the others would have to take a checkpoint first.
  const ReplicaMask preferred =
      ~get_mask(context.get_leader()) & context.peers.select([&](const Peer& peer) {
        return peer.heartbeat.checkpoint_index >= minimum_index && !peer.heartbeat.is_lagging;
      });
  std::vector<ReplicaIndex> sources;
  const ReplicaMask responsive = candidates & ~unresponsive_sources;
  for (const ReplicaMask group :
       {responsive & preferred, responsive & ~preferred, candidates & ~responsive}) {
    for_each_replica(group, [&](ReplicaIndex replica) { sources.push_back(replica); });
  }
  if (sources.empty()) return;
  CIDREL_PROBE("protocol.state_transfer_requested");
  // The GapSuffix may hold the last copy of a later write, and cannot be executed to save it.
  const std::optional<GapAnchor>& anchor = context.gap_suffix.get_anchor();
  const Position max_gap_position = anchor ? anchor->min_position : Position{UINT64_MAX};
  const Position last_held_position =
      anchor && allows_history_gap && anchor->min_position != Position()
          ? anchor->min_position + context.gap_suffix.sum_write_counts([&](ByteView payload) {
              return context.execution.count_max_writes(payload);
            })
          : Position{UINT64_MAX};
  context.execution.request_state_transfer(
      minimum_index, sources, allows_history_gap ? max_gap_position : Position(),
      context.log.get_commit_point() == LogIndex{}, last_held_position);
}

void stage_replacement(ReplicaContext& context) {
  if (context.execution.get_commit_position() == Position()) return;
  const ReplicaMask candidates = context.peers.select([&](const Peer& peer) {
    return peer.is_alive(context.now.monotonic) && peer.is_participating() &&
           get_epoch(peer.heartbeat.last_normal_view) == get_epoch(context.get_view());
  });
  // The next accepted loss must not find less than this replica holds of the new log.
  LogIndex minimum_index;
  for_each_replica(candidates, [&](ReplicaIndex replica) {
    minimum_index = std::max(minimum_index, context.peers[replica].heartbeat.stored_index);
  });
  if (candidates == 0 || minimum_index > context.log.get_commit_point())
    minimum_index = context.log.get_commit_point();
  std::vector<ReplicaIndex> sources;
  for_each_replica(candidates, [&](ReplicaIndex replica) {
    if (context.peers[replica].heartbeat.stored_index >= minimum_index) sources.push_back(replica);
  });
  context.execution.stage_replacement(minimum_index, sources);
}

LogIndex CatchUp::find_stored_end() const {
  LogIndex end_index = context_.catch_up_index;
  for_each_replica(context_.peers.get_all(), [&](ReplicaIndex replica) {
    const Peer& peer = context_.peers[replica];
    if (peer.is_alive(context_.now.monotonic) &&
        get_epoch(peer.heartbeat.commit_view) == get_epoch(context_.get_view())) {
      end_index = std::max(end_index, peer.heartbeat.stored_index);
    }
  });
  return end_index;
}

// A stream trails the end of the log by its own latency, so under load it would never reach it.
LogIndex CatchUp::choose_end_index(bool is_required) {
  const LogIndex stored_end = find_stored_end();
  if (is_required) {
    subscription_time_ = kNever;
  } else if (context_.log.get_commit_point() +
                 stream_->estimate_entry_count(context_.options.log_memory_bytes / 2) >
             stored_end) {
    subscription_time_ = std::min(subscription_time_, context_.now.monotonic);
  }
  if (subscription_time_ > context_.now.monotonic - kSubscriptionDelay) end_index_ = stored_end;
  return end_index_;
}

void CatchUp::track_transfer_progress() {
  const MonotonicTime now = context_.now.monotonic;
  const uint64_t byte_count = context_.execution.get_transferred_bytes();
  const bool has_advanced = std::exchange(transferred_bytes_, byte_count) != byte_count;
  if (has_advanced || !stream_) transfer_progress_time_ = now;
  if (!needs_checkpoint_ || (has_advanced && now < one_way_exclusion_end_time_)) {
    one_way_exclusion_end_time_ = now + kTransferStallTimeout;
  }
}

std::optional<LogPage> CatchUp::poll(bool is_requested, bool is_executing_committed_entries) {
  track_transfer_progress();
  const LogIndex commit_point = context_.log.get_commit_point();
  const bool is_learner = context_.state == ReplicaState::kLearning;  // Its stream never ends.
  const bool is_required = is_learner || commit_point < context_.catch_up_index;
  if (!stream_) {
    if (!is_required && (!is_requested || context_.now.monotonic < next_request_time_))
      return std::nullopt;
    log_event(LogLevel::kInfo, "catch_up_started", "the log ends at index {} of at least {}",
              commit_point, find_stored_end());
    stream_.emplace(context_, commit_point + 1);
    log_id_ = context_.get_log_id();
    start_index_ = commit_point;
    start_time_ = progress_time_ = context_.now.monotonic;
    start_bytes_ = context_.counters.streamed_bytes;
  }
  if (!page_barrier_) page_barrier_ = context_.wal.get_last_sequence();
  context_.is_streaming = context_.now.monotonic < progress_time_ + kMaxPageInterval;
  const LogIndex end_index = choose_end_index(is_required);
  const bool is_stuck = stream_->is_unavailable();
  if (!is_required && (is_stuck || commit_point + stream_->get_entries_per_page() > end_index)) {
    log_event(LogLevel::kInfo, "catch_up_finished", "fetched {} entries, {} bytes, in {} ms",
              commit_point - start_index_, context_.counters.streamed_bytes - start_bytes_,
              (context_.now.monotonic - start_time_) / 1ms);
    next_request_time_ = context_.now.monotonic + kMinRequestInterval;
    cancel();
    return std::nullopt;
  }
  // For an empty disk a checkpoint costs the size of the state, and the log that of its whole past.
  const bool is_in_epoch = get_epoch(context_.get_commit_view()) == get_epoch(context_.get_view());
  const bool is_empty = commit_point.value == 0 &&
                        (is_learner || context_.state == ReplicaState::kRecovering || !is_in_epoch);
  // Commits from before an accepted loss are verified, or saved and discarded, but never replaced.
  needs_checkpoint_ = is_empty || (is_stuck && (is_in_epoch || commit_point.value == 0));
  has_transfer_stalled_ |=
      is_empty && log_id_ == context_.get_log_id() &&
      !context_.execution.get_summary().transferred_checkpoint &&
      context_.now.monotonic >= transfer_progress_time_ + kTransferStallTimeout;
  if (needs_checkpoint_) {
    // A checkpoint from before an accepted loss is kept only if the leader's keys can verify it.
    const bool allows_history_gap =
        is_empty || (stream_->is_absent_from_all_peers() && !is_executing_committed_entries);
    request_state_transfer(
        context_, std::max(commit_point + 1, is_in_epoch ? LogIndex{} : context_.catch_up_index),
        stream_->get_unresponsive_sources(), allows_history_gap,
        context_.now.monotonic < one_way_exclusion_end_time_);
  }
  // Before the first checkpoint, the log is short.
  const auto has_checkpoint = [&](const Peer& peer) {
    return peer.is_alive(context_.now.monotonic) && peer.heartbeat.checkpoint_index != LogIndex{};
  };
  if (is_empty && (!has_transfer_stalled_ || context_.peers.select(has_checkpoint) != 0))
    return std::nullopt;
  stream_->poll(end_index);
  if (are_own_records_awaited() && context_.wal.get_durable_sequence() < *page_barrier_)
    return std::nullopt;
  if (should_yield_to_majority(context_)) return std::nullopt;
  return context_.admission.can_store_ordered_entry() ? take_next_page() : std::nullopt;
}

// A log for a view change and an acknowledgement after a gap wait for the pages before them, and
// each page starts the former wait over. So only one page at a time may then be in the write
// buffer.
bool CatchUp::are_own_records_awaited() const {
  const View view = context_.get_view();
  const Heartbeat& leader = context_.peers[context_.get_leader()].heartbeat;
  const bool has_view_started = leader.is_leading && leader.view == view;
  if (const std::optional<GapAnchor>& anchor = context_.gap_suffix.get_anchor())
    return has_view_started && anchor->view == view;
  if (context_.state != ReplicaState::kViewChange) return false;
  if (!has_view_started) return true;
  // The new view may need a vote after the gap next.
  const ReplicaMask voters = context_.peers.select([&](const Peer& peer) {
    return peer.is_voting(context_.now.monotonic, view) && !peer.heartbeat.is_lagging;
  });
  return count_replicas(voters) < context_.quorums.get_majority() &&
         context_.get_disk_state() == DiskState::kConfirmed;
}

std::optional<LogPage> CatchUp::take_next_page() {
  const LogPoint committed = context_.log.get_point(context_.log.get_commit_point());
  std::optional<LogPage> page = stream_->pop_page();
  if (!page || page->range.last.index <= committed.index) return std::nullopt;
  // A recovery may have entered another epoch since the page was read.
  if (get_epoch(page->range.view) != get_epoch(context_.get_view())) {
    cancel();
    return std::nullopt;
  }
  page->drop_entries_through(committed.index);
  has_contradiction_ = page->range.previous != committed;
  if (has_contradiction_) return std::nullopt;
  CIDREL_PROBE("protocol.log_page_streamed");
  progress_time_ = context_.now.monotonic;
  page_barrier_.reset();
  context_.counters.streamed_bytes += page->entries.size();
  return page;
}

void CatchUp::handle_role_change(ReplicaState next_state) {
  const bool will_follow =
      (next_state == ReplicaState::kNormal || next_state == ReplicaState::kViewChange) &&
      context_.get_leader() != context_.self;
  if (!will_follow || log_id_ != context_.get_log_id() ||
      get_epoch(context_.get_commit_view()) != get_epoch(context_.get_view())) {
    cancel();
  }
}

void CatchUp::cancel() {
  stream_.reset();
  subscription_time_ = kNever;
  context_.is_streaming = false;
  context_.catch_up_index = {};
  has_contradiction_ = needs_checkpoint_ = has_transfer_stalled_ = false;
}

}  // namespace cidrel
