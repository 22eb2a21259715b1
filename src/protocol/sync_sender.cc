#include "protocol/sync_sender.h"

#include <algorithm>

#include "base/coverage.h"
#include "protocol/log_fetcher.h"

namespace cidrel {
namespace {

// While the fast path works nobody waits for a sync, so syncs are rare. After a miss, and without
// deadlines, commits wait for them.
constexpr Duration kLazySyncInterval = 1ms;
constexpr Duration kPromptSyncInterval = 30us;
// With forwarding (journal/forwarding.md). The last is also the longest that a prompt follower can
// delay commits by stalling.
constexpr Duration kForwardingInterval = 20us;
constexpr Duration kFlushedForwardingInterval = 40us;
constexpr Duration kSpareFollowerInterval = 400us;
constexpr Duration kGapPeriod = 10ms;
constexpr uint64_t kMaxKeysPerSync = 256;

}  // namespace

SyncSender::SyncSender(ReplicaContext& context, const PerReplica<LogIndex>& acknowledged_indexes)
    : context_(context),
      acknowledged_indexes_(acknowledged_indexes),
      prompt_sent_index_(context.log.get_sync_point()),
      all_sent_index_(prompt_sent_index_) {}

void SyncSender::request_prompt_syncs(Duration duration) {
  is_sync_requested_ = true;
  prompt_sync_end_ = context_.now.monotonic + duration;
}

bool SyncSender::poll(const SubmitPolicy& policy, bool is_awaited) {
  const MonotonicTime now = context_.now.monotonic;
  const ReplicaLog& log = context_.log;
  const bool has_unsent_keys = prompt_sent_index_ < log.get_sync_point();
  const MonotonicTime spare_time = last_full_sync_time_ + kSpareFollowerInterval;
  if (is_sync_requested_ || (has_unsent_keys && (is_awaited || now < prompt_sync_end_))) {
    // Where votes wait for a flush, the fastest two of four flushes are worth the packets.
    const bool is_flush_awaited = context_.wal.is_flush_awaited();
    Duration interval = is_flush_awaited ? kFlushedForwardingInterval : kForwardingInterval;
    if (!policy.uses_forwarding) {
      interval = std::clamp<Duration>(policy.spacing_us * 1us / 4, kPromptSyncInterval,
                                      4 * kPromptSyncInterval);
      // A long spacing means that packets are scarce, and a sync takes one for each follower.
      interval = std::clamp<Duration>(policy.spacing_us * 1us / 8, interval, kLazySyncInterval / 2);
    }
    if (!context_.is_due(last_sync_time_ + interval)) return false;
    if (policy.uses_forwarding && !is_flush_awaited && !is_sync_requested_ &&
        !context_.is_due(spare_time)) {
      CIDREL_PROBE("protocol.sync_for_majority_only");
      send_entries(prompt_followers_, prompt_sent_index_);
      return true;
    }
  } else if (all_sent_index_ < prompt_sent_index_) {
    if (!context_.is_due(spare_time)) return false;
  } else if (has_unsent_keys || sent_commit_point_ < log.get_commit_point()) {
    unsent_since_ = unsent_since_.value_or(now);
    if (!context_.is_due(*unsent_since_ + kLazySyncInterval)) return false;
  } else {
    return false;
  }
  send_to_all();
  return true;
}

void SyncSender::send_to_all() {
  ReplicaMask followers = context_.peers.get_all();
  if (all_sent_index_ < prompt_sent_index_) {
    send_entries(prompt_followers_, prompt_sent_index_);
    followers &= ~prompt_followers_;
  }
  send_entries(followers, all_sent_index_);
  prompt_sent_index_ = all_sent_index_;
  sent_commit_point_ = context_.log.get_commit_point();
  last_full_sync_time_ = context_.now.monotonic;
  unsent_since_.reset();
  is_sync_requested_ = false;
  choose_prompt_followers();
}

void SyncSender::send_entries(ReplicaMask followers, LogIndex& sent_index) {
  sent_index = std::max(sent_index, context_.log.get_base_index());
  do {
    Sync sync = make_sync(context_, sent_index + 1, kMaxKeysPerSync);
    for (const OrderKey& key : sync.keys) {
      const ReplicaLog::Entry& entry = context_.log.get_entry(++sent_index);
      if (!entry.is_forwarded) continue;
      context_.outbox.multicast(followers, ForwardedBatch{key.batch_id, entry.get_payload()});
      sync.needs_prompt_ack = true;
    }
    context_.outbox.multicast(followers, sync);
  } while (sent_index < context_.log.get_sync_point());
  last_sync_time_ = context_.now.monotonic;
}

// A prompt follower is ahead of the others unless it has stalled.
void SyncSender::choose_prompt_followers() {
  const ReplicaMask previous = std::exchange(prompt_followers_, 0);
  const auto get_rank = [&](ReplicaIndex replica) {
    return std::pair(acknowledged_indexes_[replica], contains_replica(previous, replica));
  };
  // One more follower lets commits go on while another repairs a gap (journal/loss-and-lag.md).
  const bool has_gaps = context_.last_key_request_time > context_.now.monotonic - kGapPeriod;
  const uint32_t prompt_count = context_.quorums.get_fault_limit() + (has_gaps ? 1 : 0);
  for (uint32_t count = 0; count < prompt_count; ++count) {
    std::optional<ReplicaIndex> best;
    for_each_replica(context_.peers.get_all() & ~prompt_followers_, [&](ReplicaIndex replica) {
      if (!best || get_rank(replica) > get_rank(*best)) best = replica;
    });
    if (best) prompt_followers_ |= get_mask(*best);
  }
}

}  // namespace cidrel
