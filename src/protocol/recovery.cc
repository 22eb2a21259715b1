#include "protocol/recovery.h"

#include "base/coverage.h"

namespace cidrel {
namespace {

constexpr Duration kRequestInterval = 5ms;

}  // namespace

Recovery::Recovery(ReplicaContext& context, uint64_t attempt)
    : context_(context), nonce_(compute_checksum(encode_values(context.boot_nonce, attempt))) {
  context_.metadata.set_complete(false);
  context_.metadata.persist();
}

ReplicaMask Recovery::get_complete_peers() const {
  return context_.peers.select([&](const Peer& peer) {
    return peer.has_answered && peer.is_alive(context_.now.monotonic) && peer.is_participating();
  });
}

void Recovery::start_phase(Phase phase) {
  phase_ = phase;
  ++nonce_;
  replies_ = {};
  installer_.reset();
  is_copy_restarted_ = false;
  timer_.reset();
}

void Recovery::handle_reply(ReplicaIndex source, const RecoveryReply& reply) {
  if (phase_ == Phase::kWaitingForPeers || installer_ || reply.nonce != nonce_) return;
  context_.metadata.merge_incarnations(reply.incarnations);
  if (!replies_[source] || replies_[source]->view <= reply.view) replies_[source] = reply;
}

LogInstaller::Progress Recovery::poll() {
  MetadataStore& metadata = context_.metadata;
  if (phase_ == Phase::kWaitingForPeers) {
    metadata.persist();
    if (!metadata.is_durable() ||
        count_replicas(get_complete_peers()) < context_.quorums.get_majority()) {
      return LogInstaller::Progress::kFetching;
    }
    metadata.adopt_reported_incarnation();
    start_phase(Phase::kRecordingPrevious);
  } else if (metadata.is_incarnation_superseded()) {
    CIDREL_PROBE("protocol.recovery_incarnation_superseded");
    metadata.adopt_reported_incarnation();
    start_phase(Phase::kRecordingPrevious);
  }

  if (installer_) {
    // The leader has been replaced, or has restarted, so it no longer serves its log.
    const ReplicaMask later_peers = context_.peers.select([&](const Peer& peer) {
      return peer.heartbeat.state == ReplicaState::kNormal &&
             peer.heartbeat.view > context_.get_view();
    });
    if (later_peers != 0) {
      CIDREL_PROBE("protocol.recovery_restarted_by_view_change");
      start_phase(Phase::kRecordingNew);
    }
  } else if (const std::optional<View> view = find_recorded_view()) {
    if (phase_ == Phase::kRecordingNew) {
      start_copy_if_leader_replied(*view);
    } else {
      metadata.take_new_incarnation(get_epoch(*view));
      start_phase(Phase::kRecordingNew);
    }
  }
  if (!installer_) {
    if (context_.is_due(timer_.get_due_time())) {
      context_.outbox.multicast(context_.peers.get_all(),
                                RecoveryRequest{nonce_, metadata.get().incarnations});
      timer_.record_attempt(context_.now.monotonic, kRequestInterval);
    }
    return LogInstaller::Progress::kFetching;
  }

  CIDREL_ASSERT(phase_ == Phase::kRecordingNew && !metadata.is_incarnation_superseded(),
                "incarnation {}", metadata.get_incarnation());
  const LogInstaller::Progress progress = installer_->poll();
  // A restarted peer can label entries with an earlier view than the one that committed them. The
  // leader may then be deposed, which new replies will show.
  if (progress == LogInstaller::Progress::kContradiction && is_copy_restarted_) {
    start_phase(Phase::kRecordingNew);
    return LogInstaller::Progress::kFetching;
  }
  if (progress == LogInstaller::Progress::kStaged) {
    install_view(context_, installer_->get_designated_quorum());
  }
  return progress;
}

std::optional<View> Recovery::find_recorded_view() {
  uint32_t reply_count = 0;
  View view;
  for_each_replica(context_.peers.get_all(), [&](ReplicaIndex replica) {
    std::optional<RecoveryReply>& reply = replies_[replica];
    if (reply && context_.metadata.get().incarnations.supersedes(reply->incarnations, replica)) {
      CIDREL_PROBE("protocol.stray_recovery_reply");
      reply.reset();
    }
    if (!reply) return;
    ++reply_count;
    view = std::max(view, reply->view);
  });
  if (reply_count < context_.quorums.get_majority()) return std::nullopt;
  return view;
}

void Recovery::start_copy_if_leader_replied(View view) {
  const ReplicaIndex leader = context_.quorums.get_leader(view);
  const std::optional<RecoveryReply>& reply = replies_[leader];
  // A view below the one of the commit point would have a leader that lacks committed entries.
  if (!reply || reply->view != view || !reply->is_leading || view < context_.get_commit_view())
    return;
  context_.metadata.set_view(view);
  installer_.emplace(context_, leader, reply->last_index);
}

void Recovery::restart_copy() {
  if (!installer_) return;
  is_copy_restarted_ = true;
  const LogIndex target_index = installer_->get_target_index();
  installer_.emplace(context_, context_.get_leader(), target_index);
}

std::string Recovery::describe_progress() const {
  if (installer_) {
    return fmt::format(
        "the disk was empty or incomplete; copying the log from replica {} (at index {} of {})",
        context_.get_leader(), context_.log.get_last_staged_point().index,
        installer_->get_target_index());
  }
  return fmt::format(
      "the disk is empty or incomplete, and recovery needs {} other replicas with complete disks, "
      "one of them leading; {} are reachable. If the other disks are lost for good, `cidrel "
      "accept-loss` resumes from the best remaining log",
      context_.quorums.get_majority(), count_replicas(get_complete_peers()));
}

void RecoveryResponder::handle_request(ReplicaIndex source, const RecoveryRequest& request) {
  if (context_.state != ReplicaState::kNormal) return;
  context_.metadata.merge_incarnations(request.incarnations);
  barrier_ = context_.metadata.persist();
  requesters_ |= get_mask(source);
  nonces_[source] = request.nonce;
}

void RecoveryResponder::poll(bool is_leading) {
  if (requesters_ == 0 || context_.wal.get_durable_sequence() < barrier_) return;
  const ReplicaMask requesters = std::exchange(requesters_, 0);
  if (context_.state != ReplicaState::kNormal) return;
  for_each_replica(requesters, [&](ReplicaIndex replica) {
    context_.outbox.send(PeerId{replica}, RecoveryReply{nonces_[replica], context_.get_view(),
                                                        is_leading, context_.log.get_last_index(),
                                                        context_.metadata.get().incarnations});
  });
}

}  // namespace cidrel
