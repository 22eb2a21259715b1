// What the replica tells its owner, who chooses its generation.

#include "protocol/replica.h"

namespace cidrel {

LocalMember Replica::describe_member(const Membership& membership) const {
  const Metadata& metadata = context_.metadata.get();
  return {.membership = membership,
          .lineage = get_lineage(),
          .log = context_.log,
          .view = metadata.view,
          .last_normal_view = metadata.last_normal_view,
          .commit_view = context_.get_commit_view(),
          .disk_state = context_.get_disk_state(),
          .is_empty = context_.log.get_last_index() == LogIndex{} &&
                      !context_.execution.get_summary().transferred_checkpoint};
}

bool Replica::is_log_serving() const {
  if (learner_) return learner_->is_current();
  const ReplicaMask peers = context_.peers.select([&](const Peer& peer) {
    return peer.is_alive(context_.now.monotonic) && peer.is_participating();
  });
  // A leader suspects itself only some time after it has lost its majority.
  return context_.state == ReplicaState::kNormal && !leadership_.suspects_leader() &&
         !get_lineage().is_renewal_pending() &&
         count_replicas(peers) + 1 >= context_.quorums.get_majority();
}

Replica::AbandonedState Replica::describe_abandoned_state() const {
  AbandonedState state{context_.now.monotonic, context_.get_commit_view(), context_.log,
                       executor_.get_final_index()};
  const ReplicaMask sources = context_.peers.select([&](const Peer& peer) {
    return peer.is_alive(state.time) && peer.is_participating() &&
           get_epoch(peer.heartbeat.last_normal_view) == get_view_epoch();
  });
  for_each_replica(sources, [&](ReplicaIndex replica) {
    if (!state.source || context_.peers[replica].heartbeat.commit_position >
                             context_.peers[*state.source].heartbeat.commit_position) {
      state.source = replica;
    }
  });
  return state;
}

// A vote in a later generation follows the commit of this one's seal. From then on, each leader
// that can confirm a disk holds the seal, and no recovery ends.
Replica::EntryEvidence Replica::get_entry_evidence() const {
  const DiskState disk_state = context_.get_disk_state();
  if (learner_ || (disk_state != DiskState::kConfirmed && !is_unconfirmed(disk_state)) ||
      (!is_disk_classified() && context_.disk_trust != DiskTrust::kOriginal)) {
    return {};
  }
  const ReplicaLog& log = context_.log;
  bool is_sealed = false;
  for (LogIndex index = log.get_commit_point(); index <= log.get_last_index(); ++index)
    is_sealed |= seals_generation(log.get_point(index).key, context_.get_view());
  // The peers' tokens would confirm a rollback to the ShutdownRecord.
  return {.is_disk_continuous = true,
          .is_confirmed = disk_state == DiskState::kConfirmed && !is_sealed &&
                          !context_.metadata.has_shutdown_record(),
          .incarnation = context_.metadata.get_incarnation()};
}

}  // namespace cidrel
