#include "protocol/commit/sync_sender.h"

#include <algorithm>

#include "base/coverage.h"
#include "protocol/sync/log_fetcher.h"

namespace cidrel {
namespace {

constexpr Duration kLazySyncInterval = 1ms;
// A sync costs a packet to and from each follower. A command waits half the interval between two,
// which is 5% of the commit latency.
constexpr int kSyncsPerCommitLatency = 10;
constexpr Duration kMinSyncInterval = 30us;
constexpr Duration kMaxSyncInterval = 250us;
constexpr uint64_t kMaxKeysPerSync = 256;

}  // namespace

SyncSender::SyncSender(ReplicaContext& context, ActiveQuorum& active_quorum,
                       const AcknowledgementTable& acknowledgements)
    : context_(context),
      active_quorum_(active_quorum),
      acknowledgements_(acknowledgements),
      all_sent_index_(context.log.get_sync_point()) {
  sent_indexes_.fill(all_sent_index_);
}

MonotonicTime SyncSender::get_next_sync_time() const {
  return last_sync_time_ + std::clamp(active_quorum_.get_commit_latency() / kSyncsPerCommitLatency,
                                      kMinSyncInterval, kMaxSyncInterval);
}

bool SyncSender::poll() {
  const ReplicaLog& log = context_.log;
  if (all_sent_index_ < log.get_sync_point() || sent_commit_point_ < log.get_commit_point()) {
    unsent_since_ = unsent_since_.value_or(context_.now.monotonic);
    if (context_.is_due(*unsent_since_ + kLazySyncInterval)) {
      send_to_all();
      return true;
    }
  }
  if (awaited_followers_ == 0 || !context_.is_due(get_next_sync_time())) return false;
  last_sync_time_ = context_.now.monotonic;
  send_directly(std::exchange(awaited_followers_, 0));
  return true;
}

void SyncSender::send_to_all() {
  ReplicaLog& log = context_.log;
  if (awaited_followers_ != 0) last_sync_time_ = context_.now.monotonic;
  // Only payloads are worth a detour. The newest entry stands for the others.
  ReplicaMask passive_followers = 0;
  if (log.get_base_index() < log.get_sync_point()) {
    const ReplicaMask skipped = log.get_entry(log.get_sync_point()).skipped_replicas;
    passive_followers = skipped & context_.peers.get_all() & ~awaited_followers_;
    if (contains_replica(skipped, context_.self)) {
      passive_followers &= ~active_quorum_.get_active_followers();
    }
  }
  for_each_replica(passive_followers, [&](ReplicaIndex follower) {
    if (acknowledgements_[follower] == log.get_sync_point())
      passive_followers &= ~get_mask(follower);
  });
  ReplicaMask suppliers = context_.peers.get_all() & ~passive_followers;
  send_directly(suppliers);
  for_each_replica(passive_followers, [&](ReplicaIndex follower) {
    const std::optional<ReplicaIndex> supplier = active_quorum_.find_supplier(follower, suppliers);
    if (!supplier) return send_directly(get_mask(follower));
    suppliers &= ~get_mask(*supplier);
    supplied_followers_ |= get_mask(follower);
    send_entries(get_mask(follower), supplier);
  });
  awaited_followers_ = 0;
  all_sent_index_ = log.get_sync_point();
  sent_commit_point_ = log.get_commit_point();
  unsent_since_.reset();
}

void SyncSender::send_directly(ReplicaMask followers) {
  // The supplier may have stalled. If not, this sync would overtake it, which looks like a loss.
  for_each_replica(followers & supplied_followers_, [&](ReplicaIndex follower) {
    LogIndex& index = sent_indexes_[follower];
    const LogIndex acknowledged_index = std::min(acknowledgements_[follower], index);
    if (index - acknowledged_index <= kMaxKeysPerSync) index = acknowledged_index;
  });
  supplied_followers_ &= ~followers;
  while (followers != 0) {
    const LogIndex sent_index = sent_indexes_[std::countr_zero(followers)];
    ReplicaMask equal_followers = 0;
    for_each_replica(followers, [&](ReplicaIndex follower) {
      if (sent_indexes_[follower] == sent_index) equal_followers |= get_mask(follower);
    });
    send_entries(equal_followers, std::nullopt);
    followers &= ~equal_followers;
  }
}

void SyncSender::send_entries(ReplicaMask followers, std::optional<ReplicaIndex> supplier) {
  ReplicaLog& log = context_.log;
  const ReplicaMask payload_receivers = followers & context_.peers.select([&](const Peer& peer) {
    return peer.is_alive(context_.now.monotonic) && !peer.heartbeat.is_far_behind;
  });
  LogIndex index = std::max(sent_indexes_[std::countr_zero(followers)], log.get_base_index());
  do {
    Sync sync = make_sync(context_, index + 1, kMaxKeysPerSync);
    std::vector<OrderKey> payload_keys;
    for (const OrderKey& key : sync.keys) {
      const ReplicaLog::Entry& entry = log.get_entry(++index);
      if (contains_replica(entry.skipped_replicas, context_.self)) {
        sync.ack_destinations = active_quorum_.get_ack_destinations();
      }
      const ReplicaMask receivers = entry.skipped_replicas & payload_receivers;
      if (!supplier) {
        context_.outbox.multicast(receivers, ForwardedBatch{key.batch_id, entry.get_payload()});
      } else if (receivers != 0) {
        payload_keys.push_back(key);
      }
    }
    if (supplier) {
      const Bytes encoded(context_.outbox.encode(sync));
      const auto follower = static_cast<uint8_t>(std::countr_zero(followers));
      context_.outbox.send(PeerId{*supplier},
                           SupplyRequest{follower, std::move(payload_keys), encoded});
    } else {
      context_.outbox.multicast(followers, sync);
    }
  } while (index < log.get_sync_point());
  for_each_replica(followers, [&](ReplicaIndex follower) {
    if (std::exchange(sent_indexes_[follower], index) < index) {
      active_quorum_.record_sync(follower, index);
    }
  });
}

void answer_supply_request(ReplicaContext& context, const SupplyRequest& request) {
  if (request.follower >= kMaxReplicas ||
      !contains_replica(context.peers.get_all(), request.follower)) {
    return;
  }
  CIDREL_PROBE("protocol.passive_follower_supplied");
  const PeerId follower{request.follower};
  for (const OrderKey& key : request.payload_keys) {
    const BatchPointer batch = context.pool->find(key.batch_id);
    if (const std::optional<ByteView> payload =
            batch ? ByteView(*batch->payload) : context.log.find_payload(key)) {
      context.outbox.send(follower, ForwardedBatch{key.batch_id, *payload});
    }
  }
  context.outbox.send(follower, Relayed{request.sync});
}

}  // namespace cidrel
