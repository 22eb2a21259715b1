#include "simulation/old_disk_tracker.h"

#include <algorithm>

#include "simulation/voters.h"

namespace cidrel::simulation {

OldDiskTracker::OldDiskTracker(Cluster& cluster) : cluster_(cluster) {
  for (ReplicaHost& replica : cluster.get_replicas()) {
    images_[replica.get_index()] = {replica.get_disk().copy_image(), {0, WalSequence{1}}};
    take_image(replica);
    // A snapshot of a sole voter holds all disks of its generation, so its return is a restore.
    if (cluster.get_membership().get_voter_count() == 1 && is_voter(cluster, replica)) continue;
    snapshots_[replica.get_index()] = {images_[replica.get_index()].disk};
  }
}

void OldDiskTracker::take_image(ReplicaHost& replica) {
  if (!replica.get_node() || replica.may_be_incomplete()) return;
  cluster_.get_world().trace("{} has its disk copied", replica.get_name());
  images_[replica.get_index()] = {replica.get_disk().copy_image(),
                                  {static_cast<uint32_t>(replica.get_status().incarnation),
                                   replica.get_node()->get_wal().get_last_sequence()}};
}

bool OldDiskTracker::is_image_detectable(const ReplicaHost& replica) const {
  const auto index = cluster_.get_membership().find_voter_index(replica.get_name());
  if (!index) return false;
  uint32_t recorder_count = 0;
  for (ReplicaHost* recorder : list_voters(cluster_)) {
    recorder_count +=
        !recorder->may_be_incomplete() &&
        recorder->read_stored_metadata().peer_marks[*index] > images_[replica.get_index()].mark;
  }
  return recorder_count >= get_quorums(cluster_).get_majority();
}

bool OldDiskTracker::restore_image(ReplicaHost& replica) {
  if (snapshot_user_ && snapshot_user_ != &replica && snapshot_user_->has_hidden_rollback())
    return false;
  if (!is_image_detectable(replica)) return false;
  replica.restore_disk(images_[replica.get_index()].disk);
  return true;
}

void OldDiskTracker::take_snapshot(ReplicaHost& replica) {
  constexpr size_t kMaxSnapshotCount = 4;
  if (replica.has_flipped_bits()) return;
  if (cluster_.get_options().replica_count == 1 && replica.get_index() == 0 &&
      (!replica.get_node() || replica.get_membership().get_voter_count() == 1)) {
    return;
  }
  World& world = cluster_.get_world();
  world.trace("{} has a snapshot taken", replica.get_name());
  std::vector<DiskImage>& snapshots = snapshots_[replica.get_index()];
  if (snapshots.size() == kMaxSnapshotCount) {
    std::swap(world.get_random().draw_element(snapshots), snapshots.back());
    snapshots.pop_back();
  }
  const SimulatedFileSystem& disk = replica.get_disk();
  snapshots.push_back(world.get_random().draw_chance(0.5) ? disk.copy_image()
                                                          : disk.copy_durable_image());
}

bool OldDiskTracker::may_restore_snapshot(const ReplicaHost& replica) const {
  if (snapshots_[replica.get_index()].empty()) return false;
  return std::ranges::none_of(cluster_.get_replicas(), [&](const ReplicaHost& other) {
    return &other != &replica && other.has_hidden_rollback();
  });
}

void OldDiskTracker::restore_snapshot(ReplicaHost& replica, bool uses_newest) {
  std::vector<DiskImage>& snapshots = snapshots_[replica.get_index()];
  replica.lose_power();
  replica.restore_disk(uses_newest ? snapshots.back()
                                   : cluster_.get_world().get_random().draw_element(snapshots));
  snapshot_user_ = &replica;
}

}  // namespace cidrel::simulation
