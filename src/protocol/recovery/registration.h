#pragma once

#include "protocol/recovery/incarnation_round.h"

namespace cidrel {

// The peers in the ShutdownRecord that answer with neither their disk nor the memory of their
// token. The original may return with both, so only the operator can void the record.
ReplicaMask find_replaced_shutdown_peers(const ReplicaContext& context);

// What a restarted replica with a complete disk does before it sends a vote or a log; see
// docs/recovery.md.
//
// An unregistered disk may have been rolled back. The replica takes a new incarnation, which voids
// what it has sent before, and adopts the highest view of the f+1 peers that record it.
//
// A ShutdownRecord confirms the disk instead, if every named peer still has the recorded token.
// Either way, one of them must replace its token first, or a later rollback to the record would be
// confirmed too.
class Registration {
 public:
  // `attempt` is as for IncarnationRound.
  Registration(ReplicaContext& context, uint64_t attempt)
      : context_(context), round_(context, attempt) {}

  void handle_reply(ReplicaIndex source, const RecoveryReply& reply) {
    round_.handle_reply(source, reply);
  }
  // Returns whether the replica may take part. Its incarnation must not be superseded.
  bool poll(bool is_confirmed_by_operator);

  // Whether heartbeats ask the named peers to replace their tokens.
  bool is_revoking() const { return is_revoking_; }

 private:
  void compare_tokens();
  void announce_new_incarnation(View view);
  void register_incarnation(bool is_confirmed_by_operator);

  ReplicaContext& context_;
  IncarnationRound round_;
  bool is_revoking_ = false;
};

}  // namespace cidrel
