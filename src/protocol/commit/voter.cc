#include "protocol/commit/voter.h"

namespace cidrel {
namespace {

// Resent batches must not grow the queue without bound while the disk is stalled.
constexpr size_t kMaxVotesForRepeat = 4096;

}  // namespace

Voter::Voter(ReplicaContext& context, ProxyTable& proxies)
    : context_(context),
      proxies_(proxies),
      first_barrier_(context.wal.get_last_sequence()),
      first_sync_point_(context.log.get_sync_point()) {
  const Metadata& metadata = context.metadata.get();
  CIDREL_ASSERT(context.state == ReplicaState::kNormal && metadata.is_complete() &&
                    metadata.view == metadata.last_normal_view,
                "view {}, last normal view {}", metadata.view, metadata.last_normal_view);
  acknowledge_sync_point();
}

void Voter::vote(LogIndex index) {
  const LogPoint point = context_.log.get_point(index);
  votes_.push_back({std::max(first_barrier_, context_.log.get_vote_barrier()), index,
                    point.key.batch_id, point.hash, context_.now.monotonic});
}

void Voter::acknowledge_sync_point() {
  const WalSequence barrier = std::max(first_barrier_, context_.log.write_sync_marker());
  const LogIndex sync_point = context_.log.get_sync_point();
  // Within a view, an acknowledgement is never taken back.
  CIDREL_ASSERT(sync_point >= durable_sync_point_, "sync point {} after {}", sync_point,
                durable_sync_point_);
  if (std::exchange(marked_sync_point_, sync_point) != sync_point) {
    acknowledgements_.push_back({barrier, sync_point});
  }
}

void Voter::repeat_vote(LogIndex index) {
  if (index <= durable_sync_point_) {
    proxies_.queue_reply(context_.log.get_keyed_batch(index).key.batch_id.proxy_incarnation);
  } else if (votes_.size() < kMaxVotesForRepeat) {
    vote(index);
  }
}

void Voter::poll(LogIndex last_index) {
  const WalSequence durable_sequence = context_.wal.get_durable_sequence();
  LogIndex index =
      std::max({durable_sync_point_, first_sync_point_, context_.log.get_base_index()});
  while (!acknowledgements_.empty() && acknowledgements_.front().barrier <= durable_sequence) {
    durable_sync_point_ = acknowledgements_.front().sync_point;
    acknowledgements_.pop_front();
  }
  proxies_.set_durable_sync_point(durable_sync_point_);
  while (index < std::min(durable_sync_point_, last_index)) {
    const ReplicaLog::Entry& entry = context_.log.get_entry(++index);
    if (contains_replica(entry.skipped_replicas, context_.self)) continue;
    proxies_.queue_reply(entry.key.batch_id.proxy_incarnation);
  }
  for (; !votes_.empty() && votes_.front().barrier <= durable_sequence &&
         votes_.front().index <= last_index;
       votes_.pop_front()) {
    const PendingVote& vote = votes_.front();
    context_.counters.release_to_vote.record(context_.now.monotonic - vote.queued);
    proxies_.queue_vote(vote.batch_id, vote.log_hash);
  }
}

}  // namespace cidrel
