#include "protocol/recovery/recovery.h"

#include "base/coverage.h"
#include "base/replica_names.h"
#include "protocol/types/generation.h"

namespace cidrel {

Recovery::Recovery(ReplicaContext& context, uint64_t attempt)
    : context_(context), round_(context, attempt) {
  context_.metadata.set_disk_state(DiskState::kIncomplete);
  context_.metadata.persist();
  context_.metadata.clear_shutdown_record();  // Step 2 replaces the token of a named peer.
}

ReplicaMask Recovery::get_complete_peers() const {
  return context_.peers.select([&](const Peer& peer) {
    return peer.has_answered && peer.is_alive(context_.now.monotonic) && peer.is_participating();
  });
}

void Recovery::start_phase(Phase phase) {
  phase_ = phase;
  round_.restart_round(phase == Phase::kRecordingNew);
  installer_.reset();
  is_copy_restarted_ = false;
}

void Recovery::handle_reply(ReplicaIndex source, const RecoveryReply& reply) {
  if (phase_ != Phase::kWaitingForPeers && !installer_) round_.handle_reply(source, reply);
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
  } else if (const std::optional<View> view = round_.find_recorded_view()) {
    if (phase_ == Phase::kRecordingNew) {
      start_copy_if_leader_replied(*view);
    } else {
      metadata.take_new_incarnation(get_epoch(*view));
      start_phase(Phase::kRecordingNew);
    }
  }
  if (!installer_) {
    round_.send_request_if_due();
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
    // The lost disk may have voted in the generation that a seal begins. A complete disk enters
    // that generation with its vote; see Replica::get_entry_evidence().
    if (!is_view_start_known(context_) ||
        seals_generation(context_.log.get_last_staged_point().key, context_.get_view())) {
      return LogInstaller::Progress::kFetching;
    }
    install_view(context_, installer_->get_designated_quorum());
  }
  return progress;
}

void Recovery::start_copy_if_leader_replied(View view) {
  const ReplicaIndex leader = context_.quorums.get_leader(view);
  const std::optional<RecoveryReply>& reply = round_.get_reply(leader);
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
        "the disk was empty or incomplete; copying the log from {} (at index {} of {})",
        describe_replica(context_.get_leader()), context_.log.get_last_staged_point().index,
        installer_->get_target_index());
  }
  return fmt::format(
      "the disk is empty or incomplete, and recovery needs {} other replicas with complete disks, "
      "one of them leading; {} are reachable. If the other disks are lost for good, `cidrel "
      "accept-loss` resumes from the best remaining log",
      context_.quorums.get_majority(), count_replicas(get_complete_peers()));
}

}  // namespace cidrel
