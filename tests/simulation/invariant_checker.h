#pragma once

#include <map>
#include <vector>

#include "simulation/disk_state_checker.h"
#include "simulation/vote_checker.h"

namespace cidrel::simulation {

// Watches the replicas and their messages, and reports a violation at the event that causes it,
// which is usually long before a client could notice. Logs of different epochs are not compared.
class InvariantChecker {
 public:
  explicit InvariantChecker(World& world) : world_(world) {}

  // Committed prefixes and state digests agree on all replicas and never change. No entry follows a
  // seal in its generation.
  void check_replica(const ReplicaHost& host);
  // One process leads each view, with one log. A replica keeps the views that it has promised.
  void check_message(const ReplicaHost& source, const Message& message);

  // The number of views that have had a leader.
  size_t get_view_count() const { return views_.size(); }

 private:
  struct ReplicaRecord {
    uint64_t start_count = 0;
    uint64_t loss_count = 0;
    ReplicaStatus status;
    LogIndex checked_index;
    StateDigest checked_digest;
    View promised_view;
  };
  struct ViewRecord {
    uint64_t start_count = 0;
    std::map<LogIndex, Hash128> hashes;
  };

  ReplicaRecord& get_record(const ReplicaHost& host);
  // Null unless the process runs as a voter in the generation of its membership.
  DiskStateChecker* find_disk_state_checker(const ReplicaHost& host);
  void check_committed_prefix(const ReplicaHost& host, ReplicaRecord& record);
  void record_commit(const ReplicaHost& host, View view, const LogPoint& point);
  void check_digest(const ReplicaHost& host, ReplicaRecord& record);
  void check_promise(const ReplicaHost& source, View view, bool is_promise);
  ViewRecord& check_leader(const ReplicaHost& source, View view);

  World& world_;
  std::map<View, DiskStateChecker> disk_states_;  // By the first view of the generation.
  VoteChecker votes_{world_};
  PerReplica<ReplicaRecord> replicas_;
  uint64_t highest_epoch_ = 0;
  std::map<View, ViewRecord> views_;
  std::map<uint64_t, std::vector<Hash128>> committed_hashes_;  // By epoch and index.
  std::map<std::pair<uint64_t, LogIndex>, Hash128> digests_;
};

}  // namespace cidrel::simulation
