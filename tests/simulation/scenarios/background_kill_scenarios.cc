// Replicas that are killed, or lose power, between two disk operations of a background task.

#include "simulation/scenarios/scenario.h"

namespace cidrel::simulation {
namespace {

class BackgroundKillScenario : public Scenario {
 protected:
  // Under load, for each of the first `operation_limit` disk operations of a task: a replica
  // crashes in place of that operation, and every second time all then lose power. `prepare` gets
  // the victim first.
  void kill_during_tasks(
      const std::string& runner_name, uint64_t operation_limit,
      const std::function<void(ReplicaHost&)>& prepare = [](ReplicaHost&) {}) {
    options_.replica_count = 3;
    start_cluster();
    start_load();
    for (uint64_t operation_count = 0; operation_count < operation_limit; ++operation_count) {
      ReplicaHost& victim = get_replica(operation_count % 3);
      prepare(victim);
      victim.arm_crash_in_task(runner_name, operation_count);
      wait_until("a crash inside the task", [&] { return !victim.is_running(); });
      const bool is_power_loss = (operation_count + GetParam()) % 2 == 0;
      for (ReplicaHost& replica : cluster_->get_replicas()) {
        if (is_power_loss) replica.lose_power();
      }
      cluster_->start_all();
      if (is_power_loss && victim.get_status().disk_state == DiskState::kIncomplete)
        expect_wait_and_confirm_disks();
      workload_->require_progress(50);
      wait_until("the victim to rejoin",
                 [&] { return victim.is_normal() && !victim.may_be_incomplete(); });
    }
    EXPECT_EQ(count_probe_hits("storage.damaged_checkpoint_at_open"), 0u);
  }
};
INSTANTIATE_TEST_SUITE_P(, BackgroundKillScenario, testing::Values(1, 2),
                         testing::PrintToStringParamName());

TEST_P(BackgroundKillScenario, Checkpoint) { kill_during_tasks("checkpoint", 12); }

TEST_P(BackgroundKillScenario, StateMerge) { kill_during_tasks("state-merge", 6); }

TEST_P(BackgroundKillScenario, DedupMerge) { kill_during_tasks("dedup-merge", 5); }

TEST_P(BackgroundKillScenario, Trim) {
  options_.has_archive = true;
  options_.replica.history.retention_bytes = 2 * options_.replica.history.segment_bytes;
  kill_during_tasks("history-retain", 7);
}

TEST_WITH_BOTH_DISK_POLICIES(BackgroundKillScenario, Transfer, testing::Values(1, 2)) {
  options_.has_archive = true;
  options_.replica.history.retention_bytes = 2 * options_.replica.history.segment_bytes;
  kill_during_tasks("transfer", 6, [this](ReplicaHost& victim) {
    workload_->require_progress(cluster_->get_history().size() < 2000 ? 2000 : 1);
    victim.wipe_disk();
    victim.start();
  });
}

}  // namespace
}  // namespace cidrel::simulation
