#pragma once

#include <optional>

#include "protocol/tracker/replica_context.h"

namespace cidrel {

// The leader's choice of the replicas that get forwarded batches at once: for each responder, the
// majority whose acknowledgements reach it first. The other followers are passive. They get the log
// in larger pieces, and replace an active one that stalls. Only latency depends on this class.
class ActiveQuorum {
 public:
  explicit ActiveQuorum(const ReplicaContext& context) : context_(context) {}

  // A proxy expects its answers from `replica`.
  void record_responder(ReplicaIndex replica);
  // `replica`, which may be the leader, has been given new entries through `index`.
  void record_sync(ReplicaIndex replica, LogIndex index);
  void record_acknowledgement(ReplicaIndex replica, LogIndex index);
  void update();

  ReplicaMask get_active_followers() const { return members_ & ~get_mask(context_.self); }
  // For each follower, the replicas that wait for its acknowledgements.
  const PerReplica<uint8_t>& get_ack_destinations() const { return ack_destinations_; }
  // From a sync until the leader knows of its commit.
  Duration get_commit_latency() const { return commit_latency_; }
  // An active follower that is about as near to `passive_follower` as the leader is, or nearer.
  std::optional<ReplicaIndex> find_supplier(ReplicaIndex passive_follower,
                                            ReplicaMask candidates) const;

 private:
  struct AckLatency {
    Duration average{};
    int sample_count = 0;
    std::optional<std::pair<LogIndex, MonotonicTime>> unacknowledged_sync;
  };

  Duration get_ack_latency(ReplicaIndex replica) const;
  Duration get_round_trip(ReplicaIndex first, ReplicaIndex second) const;
  void choose_majority(ReplicaIndex responder);

  const ReplicaContext& context_;
  PerReplica<AckLatency> latencies_{};
  PerReplica<std::optional<MonotonicTime>> responder_times_{};
  PerReplica<ReplicaMask> majorities_{};  // By responder.
  ReplicaMask members_ = 0;
  PerReplica<uint8_t> ack_destinations_{};
  Duration commit_latency_{};
  MonotonicTime next_update_time_;
};

}  // namespace cidrel
