#pragma once

#include <map>
#include <set>

#include "simulation/replica_host.h"

namespace cidrel::simulation {

// Checks each step from a reboot to a confirmed disk against the messages that must precede it.
// Disk marks expose most rollbacks, so a wrong step would rarely lose a commit.
class DiskStateChecker {
 public:
  // For one generation.
  DiskStateChecker(World& world, uint32_t voter_count) : world_(world), quorums_(voter_count) {}

  void record_message(ReplicaIndex source, const Message& message);
  // `host` must be a voter.
  void check_replica(const ReplicaHost& host, const ReplicaStatus& status);

 private:
  // What the other replicas have sent about one incarnation.
  struct Evidence {
    std::map<ReplicaIndex, View> recorder_views;  // The lowest in each one's RecoveryReply.
    std::set<View> reported_views;                // In any RecoveryReply.
    LogIndex min_sync_index{UINT64_MAX};          // The lowest `last_index` in a leader's Sync.
  };
  struct ReplicaRecord {
    std::map<uint64_t, Evidence> evidence;  // By incarnation.
    bool has_entered = false;
    DiskState disk_state = DiskState::kIncomplete;
    uint64_t highest_incarnation = 0;
    uint64_t normal_incarnation = 0;  // The highest with which it has been normal.
    // It was unregistered, and has neither registered nor recovered since.
    bool has_skipped_registration = false;
    View view;
    std::optional<View> adopted_view;  // While the disk is kRegistered.
  };

  void check_registration(const ReplicaHost& host, const ReplicaStatus& status);
  void check_confirmation(const ReplicaHost& host, const ReplicaStatus& status);
  // A replica that has recovered or registered has the highest incarnation that it ever took, so no
  // stray message can make it recover.
  void check_incarnation(const ReplicaHost& host, const ReplicaStatus& status);

  World& world_;
  Quorums quorums_;
  PerReplica<ReplicaRecord> replicas_;
};

}  // namespace cidrel::simulation
