#pragma once

#include <optional>
#include <string>

#include "protocol/replica_context.h"

namespace cidrel {

// Decides which log a replica belongs to; see journal/log-identity.md.
//
// Replicas of different logs exchange nothing but their lineages. Newly formatted replicas agree on
// a random LogId. After that, a replica leaves its log only at the operator's command, or for a log
// that a majority serves, and then only if the operator has given up its own or that is empty.
class LogMembership {
 public:
  struct MajorityLog {
    LogLineage lineage;
    View view;
    // Why this replica must not join it, or empty.
    std::string conflict;
  };

  explicit LogMembership(ReplicaContext& context);

  // Records the sender's lineage. Returns whether it has changed.
  bool note_heartbeat(ReplicaIndex source, const Heartbeat& heartbeat);
  // Returns the part of another log's heartbeat that is of use here: that of an empty disk.
  Heartbeat redact_heartbeat(const Heartbeat& heartbeat) const;

  // For a newly formatted replica: among logs with its origin, takes the ID of the majority, or
  // else of a founded peer, or else the lowest one. Returns whether its ID has changed.
  bool update_founding_id(const std::optional<MajorityLog>& majority);
  // Returns the log that a majority serves, if that is not this replica's.
  std::optional<MajorityLog> find_majority_log() const;
  // The change reaches the disk with the next metadata record.
  void join_log(const LogLineage& lineage);

  // Names a peer whose log forbids this replica to end its restart, or returns nothing.
  std::string describe_restart_conflict() const;

 private:
  struct PeerLog {
    LogLineage lineage;
    bool is_newly_formatted = false;
    ReplicaState state = ReplicaState::kRestarting;
    View view;
  };

  // The live peers that have answered this process, and that have a LogId.
  ReplicaMask get_identified_peers() const;

  ReplicaContext& context_;
  PerReplica<PeerLog> peer_logs_;
};

}  // namespace cidrel
