#include "protocol/commit/follower.h"

#include "base/coverage.h"
#include "base/logging.h"
#include "protocol/commit/ordering_controller.h"

namespace cidrel {
namespace {

// Proxies get acknowledgements at once. The leader needs them only for its commit point.
constexpr Duration kAckInterval = 500us;
constexpr Duration kSyncRequestInterval = 50us;
// Longer than the periods for which the leader makes all followers active after a loss.
constexpr Duration kPassivePeriod = 25ms;
constexpr size_t kMaxAwaitedRestamps = 16;
constexpr uint64_t kMaxRepeatedVotes = 256;
constexpr int kMaxSyncedEntriesPerPoll = 1024;
constexpr uint64_t kMaxTrailingBytes = 4 << 20;

}  // namespace

Follower::Follower(ReplicaContext& context, ProxyTable& proxies)
    : context_(context),
      proxies_(proxies),
      voter_(context, proxies),
      acknowledgements_(context.quorums),
      responder_(proxies),
      fetcher_(context, context.get_leader(), context.log.get_sync_point() + 1),
      first_hash_(context.log.get_point(context.log.get_sync_point()).hash) {}

void Follower::handle_submit(const Submit& submit) {
  const BatchId id{submit.header.incarnation, submit.sequence};
  const BatchPointer batch = context_.pool->intern(id, submit.payload);
  batch->skipped_replicas = 0;
  if (batch->key && batch->key->view == context_.get_view()) {
    if (const auto index = context_.log.find_index(*batch->key)) voter_.repeat_vote(*index);
    return;
  }
  // A lagging follower's votes would come too late, and it needs its time to catch up.
  if (submit.deadline && !is_lagging()) {
    if (try_accept({context_.get_view(), *submit.deadline, id}, batch)) return;
    ++context_.counters.late_batches;
    const bool is_near_miss = *submit.deadline > context_.get_cluster_time() - kMaxMargin;
    has_near_miss_ |= is_near_miss;
    if (is_near_miss || awaited_restamps_.size() == kMaxAwaitedRestamps) {
      needs_sync_ = true;
    } else {
      // In the sender's zone, the announcement follows the batch by a whole round trip.
      const Duration timeout =
          context_.peers[context_.get_leader()].round_trip.get_high_quantile() * 3 / 2;
      awaited_restamps_.emplace_back(id, context_.now.monotonic + timeout);
    }
  }
  context_.late_buffer.add(batch, context_.now.monotonic);
}

void Follower::handle_restamp(const Restamp& restamp) {
  if (is_lagging()) return;
  std::erase_if(awaited_restamps_,
                [&](const auto& entry) { return entry.first == restamp.key.batch_id; });
  const BatchPointer batch = context_.pool->find(restamp.key.batch_id);
  if (batch && batch->key == restamp.key) return;
  const bool was_accepted = batch && batch->key && batch->key->view == context_.get_view();
  if (!batch || !try_accept(restamp.key, batch) || was_accepted) needs_sync_ = true;
}

bool Follower::trails_majority() const {
  const ReplicaLog& log = context_.log;
  const LogIndex index = std::min(voter_.get_durable_sync_point(), log.get_commit_point());
  if (is_lagging() && log.get_sync_point() < leader_commit_point_) return true;
  return index < log.get_base_index() || log.count_committed_bytes_after(index) > kMaxTrailingBytes;
}

// An accepted batch keeps its record, and all later ones, in the write-ahead log until the gap
// before it is filled. Its vote could not match the leader's hash either.
bool Follower::may_follow_gap(const OrderKey& key) const {
  const Peer& leader = context_.peers[context_.get_leader()];
  const LogPoint last = context_.log.get_point(context_.log.get_last_index());
  // Within the leader's timeout, fast commits need no message from the leader to the followers.
  const Duration max_age = std::max(kPeerTimeout, context_.options.leader_timeout);
  const bool is_recent = last.key.view == key.view && last.key.deadline >= key.deadline - max_age;
  return !is_recent && (!leader.is_alive(context_.now.monotonic) ||
                        last.index < std::max(leader_commit_point_, leader.heartbeat.stored_index));
}

bool Follower::try_accept(const OrderKey& key, const BatchPointer& batch) {
  if (!leader_time_ || may_follow_gap(key)) return false;
  const auto [leader_time, arrival] = *leader_time_;
  ReplicaLog& log = context_.log;
  if (key.deadline > leader_time + (context_.now.monotonic - arrival) +
                         context_.options.get_max_release_delay() ||
      !log.can_accept(key) || !context_.wal.has_capacity() ||
      log.count_bytes_after(log.get_commit_point()) >= context_.options.max_uncommitted_bytes) {
    return false;
  }
  context_.counters.arrival_to_deadline.record(key.deadline - context_.get_cluster_time());
  log.accept(key, batch);
  return true;
}

void Follower::handle_sync(const Sync& sync) {
  if (!leader_time_ || sync.sent > leader_time_->first) {
    leader_time_ = {sync.sent, context_.now.monotonic};
  }
  leader_commit_point_ = std::max(leader_commit_point_, sync.commit_point);
  if (sync.ack_destinations[context_.self] != 0 && sync.last_index > awaited_index_) {
    ack_destinations_ = sync.ack_destinations[context_.self];
    awaited_index_ = sync.last_index;
  }
  if (context_.metadata.get().disk_state == DiskState::kRegistered && !confirmation_index_ &&
      sync.incarnations.values[context_.self] == context_.metadata.get_incarnation()) [[unlikely]] {
    confirmation_index_ = sync.last_index;
  }
  fetcher_.extend_target(sync.last_index);
  fetcher_.handle_sync(sync);
}

void Follower::record_supplied_sync() {
  passive_end_time_ = context_.now.monotonic + kPassivePeriod;
}

void Follower::poll() {
  ReplicaLog& log = context_.log;
  const MonotonicTime now = context_.now.monotonic;
  apply_synced_entries();
  if (has_contradiction_) return;
  if (confirmation_index_) [[unlikely]]
    confirm_disk_if_current();
  // A former leader that has restarted has nobody to fetch from.
  if (fetcher_.get_source() != context_.self) fetcher_.poll();
  log.advance_commit_point(leader_commit_point_);

  const ClusterTime cluster_now = context_.get_cluster_time();
  while (log.release_next(cluster_now)) voter_.vote(log.get_last_index());
  if (const auto deadline = log.get_next_deadline()) {
    context_.wake_at(now +
                     std::min(*deadline - cluster_now, context_.options.get_max_release_delay()));
  }

  if (!awaited_restamps_.empty() && context_.is_due(awaited_restamps_.front().second)) {
    awaited_restamps_.clear();
    needs_sync_ = true;
  }

  voter_.poll(LogIndex{UINT64_MAX});
  const bool has_news = reported_sync_point_ < voter_.get_durable_sync_point();
  if ((has_news && reported_sync_point_ < awaited_index_) ||
      ((has_news || needs_sync_) &&
       context_.is_due(last_ack_time_ + (needs_sync_ ? kSyncRequestInterval : kAckInterval)))) {
    send_sync_ack();
  }
  answer_committed_groups();
}

// No vote of an earlier incarnation can commit an entry after `confirmation_index_`.
void Follower::confirm_disk_if_current() {
  if (context_.log.get_sync_point() < *confirmation_index_) return;
  confirmation_index_.reset();
  CIDREL_PROBE("protocol.disk_confirmed_by_sync");
  log_event(LogLevel::kInfo, "disk_confirmed", "the disk has the leader's log through index {}",
            context_.log.get_sync_point());
  // The confirmation follows the marker on the disk, and a ViewChangeLog waits for both.
  context_.log.write_sync_marker();
  context_.metadata.set_disk_state(DiskState::kConfirmed);
  context_.metadata.persist();
}

// The log's own commit point follows the leader's alone: a follower that trimmed its log beyond the
// leader's commit point would make the leader resign.
void Follower::answer_committed_groups() {
  acknowledgements_.record(context_.self, voter_.get_durable_sync_point());
  const LogIndex commit_point =
      std::max(leader_commit_point_, acknowledgements_.get_majority_index());
  proxies_.set_known_commit_point(commit_point);
  responder_.answer_through(commit_point);
}

void Follower::apply_synced_entries() {
  if (fetcher_.get_previous_hash().value_or(first_hash_) != first_hash_) {
    has_contradiction_ = true;
    return;
  }
  if (context_.wal.has_backlog() && try_append_committed_entries()) return;
  ReplicaLog& log = context_.log;
  bool is_repaired = false;
  int count = 0;
  while (const std::optional<KeyedBatch> entry = fetcher_.pop_entry()) {
    has_contradiction_ = entry->key <= log.get_point(log.get_sync_point()).key;
    if (has_contradiction_) break;
    ReplicaLog::SyncOutcome outcome = log.append_synced(entry->key, entry->batch);
    is_repaired |= outcome.is_repair;
    context_.counters.repaired_entries += outcome.is_repair;
    // The leader has probably restamped the entries that this sync drops. Without their payloads,
    // each of the syncs that follow would wait for a round trip.
    for (BatchPointer& batch : outcome.dropped_batches) {
      context_.late_buffer.add(std::move(batch), context_.now.monotonic);
    }
    if (++count == kMaxSyncedEntriesPerPoll) {
      context_.wake_at(context_.now.monotonic);
      break;
    }
  }
  if (count == 0) return;
  voter_.acknowledge_sync_point();

  // The earlier votes for the suffix had a hash that the leader never produced.
  if (is_repaired && log.get_last_index() - log.get_sync_point() <= kMaxRepeatedVotes) {
    for (LogIndex index = log.get_sync_point() + 1; index <= log.get_last_index(); ++index) {
      voter_.repeat_vote(index);
    }
  }
}

// No commit waits for these entries. Compressed, they let a slow disk keep up with the batches that
// arrive anyway, so that the majority need not serve them a second time
// (journal/slow-followers.md).
bool Follower::try_append_committed_entries() {
  ReplicaLog& log = context_.log;
  if (!log.is_fully_committed()) return false;
  std::vector<KeyedBatch> entries =
      fetcher_.pop_entries(log.get_point(log.get_sync_point()).key, leader_commit_point_);
  if (entries.empty()) return false;
  CIDREL_PROBE("protocol.committed_entries_compressed");
  log.append_committed(std::move(entries), context_.get_commit_view());
  voter_.acknowledge_sync_point();
  context_.wake_at(context_.now.monotonic);
  return true;
}

void Follower::send_sync_ack() {
  const ReplicaMask destinations = get_mask(context_.get_leader()) |
                                   (reported_sync_point_ < awaited_index_ ? ack_destinations_ : 0);
  reported_sync_point_ = voter_.get_durable_sync_point();
  last_ack_time_ = context_.now.monotonic;
  const SyncAck ack{context_.get_view(), reported_sync_point_, std::exchange(needs_sync_, false),
                    std::exchange(has_near_miss_, false)};
  context_.outbox.multicast(destinations & context_.peers.get_all(), ack);
}

}  // namespace cidrel
