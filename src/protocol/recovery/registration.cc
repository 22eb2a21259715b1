#include "protocol/recovery/registration.h"

#include "base/coverage.h"
#include "base/logging.h"

namespace cidrel {

ReplicaMask find_replaced_shutdown_peers(const ReplicaContext& context) {
  const ShutdownRecord& record = context.metadata.get_shutdown_record();
  ReplicaMask replaced_peers = 0;
  for_each_replica(record.named_peers & context.peers.get_all(), [&](ReplicaIndex replica) {
    const Heartbeat& heartbeat = context.peers[replica].heartbeat;
    const DiskState state = heartbeat.disk_state;
    const bool has_disk =
        state == DiskState::kConfirmed || state == DiskState::kResumedCopy || is_unconfirmed(state);
    if (context.peers[replica].has_answered && !has_disk &&
        heartbeat.token != record.tokens[replica] &&
        !PeerTokens::is_successor(heartbeat.token, record.tokens[replica])) {
      replaced_peers |= get_mask(replica);
    }
  });
  return replaced_peers;
}

bool Registration::poll(bool is_confirmed_by_operator) {
  MetadataStore& metadata = context_.metadata;
  CIDREL_ASSERT(metadata.get().is_complete() && !metadata.is_incarnation_superseded(),
                "incarnation {}", metadata.get_incarnation());
  if (metadata.has_shutdown_record()) compare_tokens();
  if (!metadata.is_disk_state_durable()) return false;
  if (metadata.get().disk_state == DiskState::kUnregistered)
    register_incarnation(is_confirmed_by_operator);
  if (metadata.get().disk_state == DiskState::kUnregistered) return false;
  is_revoking_ = true;
  return !metadata.has_shutdown_record();
}

void Registration::compare_tokens() {
  MetadataStore& metadata = context_.metadata;
  const ShutdownRecord& record = metadata.get_shutdown_record();
  ReplicaMask matching_peers = 0;
  bool is_revoked = false;
  const ReplicaMask holders = record.named_peers & ~find_replaced_shutdown_peers(context_);
  for_each_replica(holders & context_.peers.get_all(), [&](ReplicaIndex replica) {
    const Peer& peer = context_.peers[replica];
    if (!peer.has_answered) return;
    if (peer.heartbeat.token == record.tokens[replica]) {
      matching_peers |= get_mask(replica);
    } else {
      is_revoked = true;
    }
  });
  if (is_revoked) return metadata.clear_shutdown_record();
  if (matching_peers != record.named_peers || !is_unconfirmed(metadata.get().disk_state)) return;
  CIDREL_PROBE("protocol.disk_confirmed_by_tokens");
  log_event(LogLevel::kInfo, "disk_confirmed",
            "the peers' tokens prove that the disk is the one of the last clean shutdown");
  metadata.set_disk_state(DiskState::kConfirmed);
  metadata.persist();
}

void Registration::announce_new_incarnation(View view) {
  context_.metadata.take_new_incarnation(get_epoch(view));
  context_.metadata.persist();
  round_.restart_round(/*has_new_incarnation=*/true);
}

void Registration::register_incarnation(bool is_confirmed_by_operator) {
  MetadataStore& metadata = context_.metadata;
  const std::optional<View> view = round_.find_recorded_view();
  // A rollback must not let the replica take an incarnation again under which it has voted.
  // A peer with a ShutdownRecord records the new one only once it has cleared that record.
  const ReplicaMask waiting_peers = context_.peers.select([&](const Peer& peer) {
    return peer.shutdown_wait_time > context_.now.monotonic - 2 * kPeerTimeout;
  });
  uint32_t peer_count = round_.count_replies();
  for_each_replica(round_.has_new_incarnation() ? waiting_peers : 0,
                   [&](ReplicaIndex replica) { peer_count += round_.get_reply(replica) ? 0 : 1; });
  if (is_confirmed_by_operator && peer_count >= context_.quorums.get_fault_limit()) {
    // The volume may have moved, and its original must not pass for it. Every later registration
    // or recovery asks one of these f peers.
    if (!round_.has_new_incarnation() && !metadata.has_shutdown_record())
      return announce_new_incarnation(context_.get_view());
    metadata.set_disk_state(DiskState::kConfirmed);
    metadata.persist();
    return;
  }
  if (view) {
    if (metadata.has_shutdown_record()) {
      is_revoking_ = true;
      return;
    }
    const View highest_view = std::max(*view, context_.get_view());
    if (round_.has_new_incarnation()) {
      CIDREL_PROBE("protocol.disk_registered");
      log_event(LogLevel::kInfo, "disk_registered",
                "the machine has rebooted; taking part as incarnation {} from view {}",
                metadata.get_incarnation(), highest_view);
      metadata.set_view(highest_view);
      metadata.set_disk_state(DiskState::kRegistered);
      metadata.persist();
      return;
    }
    announce_new_incarnation(highest_view);
  }
  if (metadata.is_disk_state_durable()) round_.send_request_if_due();
}

}  // namespace cidrel
