#pragma once

#include <optional>
#include <string>

#include "protocol/tracker/replica_context.h"

namespace cidrel {

// Decides which log a replica belongs to; see journal/log-identity.md.
//
// Replicas of different logs exchange nothing but their lineages. Newly formatted replicas agree on
// a random LogId. After that, a replica leaves its log only at the operator's command, or for a log
// that a majority has joined, and then only if the operator has given up its own or that is empty.
// A renewal changes only the LogId, so replicas keep their views, entries and promises across it.
class LineageTracker {
 public:
  struct MajorityLog {
    LogLineage lineage;
    View view;
    // Why this replica must not join it, or empty.
    std::string conflict;
    bool needs_recovery = false;  // Another disk may have voted as this replica.
  };

  LineageTracker(ReplicaContext& context, PeerTable& peers);

  // Records the sender's lineage and its renewal point. Returns whether its LogId has changed.
  bool record_heartbeat(ReplicaIndex source, const Heartbeat& heartbeat);
  // Returns the part of another log's heartbeat that is of use here: that of an empty disk.
  Heartbeat redact_heartbeat(const Heartbeat& heartbeat) const;

  // For a peer whose log this one replaces: the committed prefix that is as long as the peer's log,
  // if its hash is still in memory.
  std::optional<LogPoint> find_comparison_point(ReplicaIndex peer) const;

  // For a newly formatted replica: among logs with its origin, takes the ID of the majority, or
  // else of a founded peer, or else the lowest one. Returns whether its ID has changed.
  bool update_bootstrap_id(const std::optional<MajorityLog>& majority);
  // Returns another log that a majority serves. One peer's word that an established log has
  // replaced this replica's is enough, whatever majority that still has.
  std::optional<MajorityLog> find_majority_log() const;
  // Returns the renewal of this replica's log to join: a confirmed one, or else the one that the
  // highest view has proposed, or else the lowest. A pending renewal ends instead if a majority
  // serves its predecessor.
  std::optional<MajorityLog> find_renewed_log() const;
  // Whether a live peer has yet to join this replica's renewal. Its disk looks empty until then.
  bool has_peer_awaiting_renewal() const;
  // Among the live peers, by their last heartbeats and whatever their LogIds.
  bool has_newly_formatted_peer() const;
  // Ends a pending renewal that a majority has installed, and returns whether it did.
  // `is_role_durable` is as in Heartbeat.
  bool confirm_renewal(bool is_role_durable);
  // Whether a majority takes part in this replica's log, and one of them has installed it.
  bool can_log_serve() const;
  void update_establishment();
  // The change reaches the disk with the next metadata record.
  void join_log(const LogLineage& lineage);

  // Names a peer whose log keeps this replica from founding a cluster, or returns nothing.
  std::string describe_bootstrap_conflict() const;

 private:
  struct PeerLog {
    LogLineage lineage;
    bool is_newly_formatted = false;
    ReplicaState state = ReplicaState::kRestarting;
    View view;
    LogIndex base_index;
    LogIndex last_index;
    std::optional<LogPoint> comparison_point;
  };
  enum class Coverage { kProven, kUnproven, kPending };

  // The live peers that have answered this process, and that have a LogId.
  ReplicaMask get_identified_peers() const;
  // Whether `renewal`, which continued this replica's log at `point`, is known to have every entry
  // of this disk that may have been committed. kPending waits for a peer's comparison point.
  Coverage check_coverage(const LogLineage& renewal, const RenewalPoint& point) const;
  bool may_hold_unrenewed_writes(const LogLineage& renewal) const;
  std::string describe_unrenewed_writes(const LogLineage& renewal) const;
  void store_lineage(LogLineage lineage);
  // Among the identified peers and this replica.
  uint32_t count_participants(LogId id) const;

  ReplicaContext& context_;
  PeerTable& peers_;
  PerReplica<PeerLog> peer_logs_;
  std::optional<MonotonicTime> join_time_;
};

}  // namespace cidrel
