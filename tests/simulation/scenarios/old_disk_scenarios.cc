// Old and moved disks that the reachable peers' records cannot expose.

#include "simulation/scenarios/scenario.h"

namespace cidrel::simulation {
namespace {

class OldDiskScenario : public Scenario {
 protected:
  // Takes `images_`, commits X on replicas 0 to 2 only, and stops all replicas.
  void commit_after_copying_disks() {
    start_cluster();
    commit_credits(0, "bob", 3);
    wait_for_convergence();
    first_log_id_ = get_replica(0).get_status().lineage.id;
    for (const ReplicaIndex index : {3, 4}) get_replica(index).crash();
    world_.run_for(300ms);
    for (ReplicaHost& replica : cluster_->get_replicas()) {
      images_[replica.get_index()] = replica.get_disk().copy_image();
    }
    ASSERT_EQ(call_command(0, {"LEDGER.CREDIT", "x", "alice", "10"}).status, "ok");
    for (ReplicaHost& replica : cluster_->get_replicas()) replica.crash();
  }

  void move_disk(ReplicaHost& replica) {
    replica.restore_disk(replica.get_disk().copy_image(), RestoreEvidence::kInodeNumbers);
  }

  void expect_refusal_without_replica_0(std::initializer_list<ReplicaIndex> started_indexes) {
    const Attempt& read = send_command(1, {"LEDGER.BALANCE", "alice"});
    // The doubt must outlast a reboot.
    for (int round = 0; round < 2; ++round) {
      for (const ReplicaIndex index : started_indexes) {
        if (round > 0) get_replica(index).lose_power();
        get_replica(index).start();
      }
      world_.run_for(1s);
      ASSERT_FALSE(read.is_finished);
      EXPECT_EQ(get_replica(2).get_status().state, ReplicaState::kRecovering);
      EXPECT_THAT(get_replica(2).get_status().reason, testing::HasSubstr("accept-loss"));
    }
    get_replica(0).start();
    EXPECT_EQ(parse_reply(wait_for_reply(read)).balance, 10);
  }

  PerReplica<DiskImage> images_;
  LogId first_log_id_;
};
INSTANTIATE_TEST_SUITE_P(, OldDiskScenario, testing::Values(1, 2, 3),
                         testing::PrintToStringParamName());

TEST_P(OldDiskScenario, S26_CopiedDirectory) {
  commit_after_copying_disks();
  get_replica(2).restore_disk(images_[2], RestoreEvidence::kInodeNumbers);
  expect_refusal_without_replica_0({2, 3, 4});
}

TEST_P(OldDiskScenario, S26_DeviceRolledBackInPlace) {
  commit_after_copying_disks();
  get_replica(2).restore_disk(images_[2], RestoreEvidence::kHighWaterMark);
  expect_refusal_without_replica_0({2, 3, 4});
}

TEST_P(OldDiskScenario, TwoCopiesDoNotConfirmEachOther) {
  commit_after_copying_disks();
  for (const ReplicaIndex index : {1, 2}) {
    get_replica(index).restore_disk(images_[index], RestoreEvidence::kInodeNumbers);
  }
  expect_refusal_without_replica_0({1, 2, 3, 4});
}

// Only replicas 0 and 1 have X, and their logs would be the last to reach a candidate.
TEST_P(OldDiskScenario, MovedClusterResumesFromTheBestLogWithANewLogId) {
  commit_after_copying_disks();
  get_replica(2).restore_disk(images_[2]);
  for (ReplicaHost& replica : cluster_->get_replicas()) move_disk(replica);
  cluster_->start_all();
  for (const ReplicaIndex index : {0, 1}) {
    get_replica(index).get_disk().stall_until(world_.get_time() + 1s);
  }
  // A proxy closes its connections when the log_id changes.
  wait_for_convergence();
  EXPECT_EQ(call_command(1, {"LEDGER.BALANCE", "alice"}).balance, 10);
  EXPECT_EQ(count_probe_hits("protocol.copied_disk_resumed"), 3u);
  EXPECT_NE(get_replica(0).get_status().lineage.id, first_log_id_);
}

TEST_P(OldDiskScenario, CopyBesideTwoEmptyDisksNeedsAnAcceptedLoss) {
  verifies_history_ = false;
  commit_after_copying_disks();
  for (const ReplicaIndex index : {0, 1}) get_replica(index).wipe_disk();
  move_disk(get_replica(2));
  cluster_->start_all();
  world_.run_for(2s);
  ASSERT_EQ(cluster_->find_leader(), nullptr);
  ASSERT_TRUE(cluster_->accept_loss());
  wait_for_convergence();
  EXPECT_EQ(call_command(1, {"LEDGER.BALANCE", "alice"}).balance, 10);
}

}  // namespace
}  // namespace cidrel::simulation
