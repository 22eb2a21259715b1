#pragma once

#include "simulation/cluster.h"

namespace cidrel::simulation {

// Keeps earlier states of each replica's disk, at first the newly formatted one, and restores them
// within the promises. Several disks may return to their *image* at once, but only if the disks of
// f+1 other replicas hold a newer mark. A *snapshot* needs no such evidence, so no other disk may
// be rolled back across a reboot until its replica is confirmed.
class OldDiskTracker {
 public:
  explicit OldDiskTracker(Cluster& cluster);

  // Does nothing unless the replica runs with a complete disk.
  void take_image(ReplicaHost& replica);
  bool is_image_detectable(const ReplicaHost& replica) const;
  // Returns false, with no effect, if the image is not detectable.
  bool restore_image(ReplicaHost& replica);

  // Does nothing if a file has a flipped bit. The process may be in any state, or down.
  void take_snapshot(ReplicaHost& replica);
  bool may_restore_snapshot(const ReplicaHost& replica) const;
  // Reboots the machine from its newest snapshot, or from a random one.
  void restore_snapshot(ReplicaHost& replica, bool uses_newest);

 private:
  struct Image {
    DiskImage disk;
    DiskMark mark;  // No record of the image is after it.
  };

  Cluster& cluster_;
  PerReplica<Image> images_;
  PerReplica<std::vector<DiskImage>> snapshots_;
  const ReplicaHost* snapshot_user_ = nullptr;  // Of the last restore_snapshot().
};

}  // namespace cidrel::simulation
