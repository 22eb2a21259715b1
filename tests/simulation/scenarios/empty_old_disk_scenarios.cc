// An old disk with an empty log returns after an accepted loss that did not know that log.

#include "simulation/scenarios/scenario.h"

namespace cidrel::simulation {
namespace {

class EmptyOldDiskScenario : public Scenario {};

TEST_WITH_BOTH_DISK_POLICIES(EmptyOldDiskScenario, RecoversBeforeItVotesInAnUnrelatedLog,
                             testing::Values(1, 2, 3)) {
  options_.replica_count = 3;
  start_cluster();
  world_.run_for(200ms);
  ReplicaHost& subject = get_replica(0);
  ASSERT_EQ(subject.get_status().last_index, LogIndex{0});
  const DiskImage image = subject.get_disk().copy_image();
  const LogId old_log_id = subject.get_status().lineage.id;
  for (ReplicaHost& replica : cluster_->get_replicas()) replica.wipe_disk();
  cluster_->start_all();
  world_.run_for(1s);
  ASSERT_TRUE(cluster_->accept_loss());
  world_.run_for(1s);
  commit_credits(0, "alice", 5);
  wait_for_convergence();

  // Its peers cannot finish their restart, so no majority serves their log when they answer.
  for (ReplicaHost& replica : cluster_->get_replicas()) replica.crash();
  cluster_->mark_log_unrelated(old_log_id);
  subject.restore_disk(image);
  const RuleId partition = get_network().add_rule({get_replica_mask(1, 2), get_replica_mask(1, 2)});
  for (const ReplicaIndex index : {1, 2}) get_replica(index).start();
  subject.start();
  if (options_.replica.protocol.trust_rebooted_disks) {
    wait_until("replica 0 to resume its old log", [&] { return subject.is_normal(); });
  } else {
    world_.run_for(1s);
    ASSERT_THAT(subject.get_status().reason, testing::HasSubstr("record a new incarnation"));
  }
  get_network().remove_rule(partition);

  wait_until("replica 0 to join the new log", [&] {
    return subject.get_status().lineage.id == get_replica(1).get_status().lineage.id;
  });
  EXPECT_EQ(subject.get_status().state, ReplicaState::kRecovering);
  wait_for_convergence();
  EXPECT_EQ(call_command(0, {"LEDGER.BALANCE", "alice"}).balance, 5);
}

}  // namespace
}  // namespace cidrel::simulation
