#pragma once

#include <optional>

#include "protocol/tracker/replica_context.h"

// The exchange by which a replica takes a new incarnation, in a Recovery or a Registration. It has
// two rounds: f+1 peers record the previous incarnation, and then f+1 record the new one.

namespace cidrel {

// Asks the peers to record this replica's current incarnation.
class IncarnationRound {
 public:
  // `attempt` differs for each IncarnationRound of one process.
  IncarnationRound(ReplicaContext& context, uint64_t attempt);

  // Requests new replies, and ignores those to earlier requests.
  void restart_round(bool has_new_incarnation);
  bool has_new_incarnation() const { return has_new_incarnation_; }
  void send_request_if_due();
  void handle_reply(ReplicaIndex source, const RecoveryReply& reply);

  // Returns the highest view among the replies, once f+1 of them are from current incarnations.
  std::optional<View> find_recorded_view();
  // Call it after find_recorded_view(), which discards the replies of earlier incarnations.
  uint32_t count_replies() const;
  const std::optional<RecoveryReply>& get_reply(ReplicaIndex peer) const { return replies_[peer]; }

 private:
  ReplicaContext& context_;
  uint64_t nonce_;
  bool has_new_incarnation_ = false;
  RetryTimer timer_;
  PerReplica<std::optional<RecoveryReply>> replies_;
};

// The other side: records a peer's incarnation, and answers once that is durable.
class IncarnationRecorder {
 public:
  explicit IncarnationRecorder(ReplicaContext& context) : context_(context) {}

  // The caller has passed the check for an old disk, since this appends a record.
  void handle_request(ReplicaIndex source, const RecoveryRequest& request);
  void poll(bool is_leading);

 private:
  bool may_answer(const RecoveryRequest& request) const;

  ReplicaContext& context_;
  ReplicaMask requesters_ = 0;
  PerReplica<RecoveryRequest> requests_;
  WalSequence barrier_;
};

}  // namespace cidrel
