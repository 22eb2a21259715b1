// Write-ahead logs that fill with entries that cannot commit.

#include "simulation/scenarios/scenario.h"

namespace cidrel::simulation {
namespace {

class FullLogScenario : public Scenario {
 protected:
  FullLogScenario() {
    options_.replica.protocol.ordering = Ordering::kDeadline;
    options_.proxy.request_timeout = 20ms;
  }

  // Each replica misses other batches, so each needs payloads that it has no capacity for.
  RuleId fill_logs_during_partition(size_t payload_bytes, std::optional<uint64_t> free_bytes = {}) {
    commit_credits(0, "alice", 3);
    for (ReplicaHost& replica : cluster_->get_replicas()) replica.limit_free_space(free_bytes);
    const RuleId partition = get_network().partition_hosts(kAllReplicas, kAllReplicas);
    const RuleId loss =
        get_network().add_rule({.types = kMessageTypes<Submit>, .probability = 0.4});
    for (int number = 0; number < 400; ++number) {
      send_command(number % 3,
                   {"LOG.APPEND", fmt::format("{}", number), Bytes(payload_bytes, 'x')});
      world_.run_for(5ms);
    }
    get_network().remove_rule(loss);
    for (ReplicaHost& replica : cluster_->get_replicas()) {
      EXPECT_EQ(replica.get_node()->get_wal().has_capacity(), keeps_capacity_);
      EXPECT_NE(replica.get_status().reason, "");
    }
    return partition;
  }

  void start_with_small_logs() {
    options_.replica.wal.max_bytes = 4 * options_.replica.wal.segment_bytes;
    start_cluster();
  }

  void expect_commits_and_capacity() {
    const MonotonicTime deadline = world_.get_time() + 10s;
    while (call_command(0, {"LEDGER.BALANCE", "alice"}).balance != 3) {
      ASSERT_LT(world_.get_time(), deadline) << cluster_->describe_nodes();
    }
    cluster_->start_all();
    wait_for_convergence();
    for (ReplicaHost& replica : cluster_->get_replicas()) {
      wait_until("capacity", [&] { return replica.get_node()->get_wal().has_capacity(); });
    }
  }

  bool keeps_capacity_ = false;
};
INSTANTIATE_TEST_SUITE_P(, FullLogScenario, testing::Values(1, 2, 3),
                         testing::PrintToStringParamName());

TEST_P(FullLogScenario, S28_CommitsResumeAfterTheHeal) {
  start_with_small_logs();
  get_network().remove_rule(fill_logs_during_partition(8 << 10));
  expect_commits_and_capacity();
}

TEST_P(FullLogScenario, S28_CommitsResumeOnNearlyFullDisks) {
  options_.replica.storage.disk_reserve_bytes = 16 << 20;
  start_cluster();
  get_network().remove_rule(fill_logs_during_partition(8 << 10, 2 << 20));
  expect_commits_and_capacity();
}

TEST_P(FullLogScenario, UncommittedEntriesLeaveRoomOnSmallDisks) {
  options_.replica.storage.disk_reserve_bytes = 1 << 20;
  keeps_capacity_ = true;
  start_cluster();
  get_network().remove_rule(fill_logs_during_partition(32 << 10, 5 << 20));
  expect_commits_and_capacity();
}

TEST_P(FullLogScenario, PaddingOfSmallBatchesFillsTheLogs) {
  start_with_small_logs();
  get_network().remove_rule(fill_logs_during_partition(1));
  expect_commits_and_capacity();
}

TEST_P(FullLogScenario, FullReplicasReplaceADeadLeader) {
  start_with_small_logs();
  const RuleId partition = fill_logs_during_partition(8 << 10);
  for (const ReplicaIndex index : {0, 1}) get_replica(index).crash();
  get_network().remove_rule(partition);
  expect_commits_and_capacity();
}

TEST_P(FullLogScenario, CommitsResumeAfterARestartOfAllReplicas) {
  start_with_small_logs();
  const RuleId partition = fill_logs_during_partition(8 << 10);
  for (ReplicaHost& replica : cluster_->get_replicas()) replica.lose_power();
  cluster_->start_all();
  world_.run_for(1s);
  get_network().remove_rule(partition);
  expect_commits_and_capacity();
}

}  // namespace
}  // namespace cidrel::simulation
