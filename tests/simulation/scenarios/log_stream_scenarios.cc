// A replica with an intact disk catches up from the logs on its peers' disks.

#include "simulation/scenarios/scenario.h"

namespace cidrel::simulation {
namespace {

class LogStreamScenario : public Scenario {
 protected:
  bool is_ready(ReplicaIndex index) {
    return get_replica(index).is_normal() && get_replica(index).get_status().reason.empty();
  }
  const ReplicaLog& get_log(ReplicaIndex index) {
    return get_replica(index).get_node()->get_replica().get_log();
  }

  // Runs the load until the present end of the log is several checkpoints before the memory's.
  void advance_past_memory() {
    const LogIndex index = get_log(0).get_last_index();
    wait_until("the leader to trim its memory",
               [&] { return get_log(0).get_base_index() > index + 1000; });
  }

  // The new view needs replicas 3 and 4.
  void expect_prompt_failover_without_checkpoint() {
    get_replica(0).lose_power();
    get_replica(1).lose_power();
    EXPECT_LT(workload_->measure_longest_gap(1s), 600ms);
    wait_until("both replicas to be ready", [&] { return is_ready(3) && is_ready(4); });
    EXPECT_GT(count_probe_hits("protocol.log_page_streamed"), 0);
    EXPECT_EQ(count_probe_hits("protocol.state_transfer_requested"), 0);
  }
};
INSTANTIATE_TEST_SUITE_P(, LogStreamScenario, testing::Values(1),
                         testing::PrintToStringParamName());

TEST_P(LogStreamScenario, S30_PausedFollowersAreNotReadyAndNeedNoCheckpoint) {
  start_cluster();
  start_load_without_log_reads(2);
  wait_until("both replicas to be ready", [&] { return is_ready(3) && is_ready(4); });
  for (const ReplicaIndex index : {3, 4}) get_replica(index).pause_for(1500ms);
  world_.run_for(1501ms);
  EXPECT_FALSE(is_ready(3) || is_ready(4));
  expect_prompt_failover_without_checkpoint();
}

TEST_P(LogStreamScenario, S30_FollowersWithSlowDisksAreNotReadyAndNeedNoCheckpoint) {
  options_.replica.wal.buffer_bytes = 64 << 10;
  start_cluster();
  start_load_without_log_reads(12);
  for (const ReplicaIndex index : {3, 4}) get_replica(index).get_disk().set_latency(100ms, 1ms);
  world_.run_for(1500ms);
  for (const ReplicaIndex index : {3, 4}) {
    EXPECT_FALSE(is_ready(index));
    const ReplicaStatus status = get_replica(index).get_status();
    EXPECT_GT(status.lag_commands, 1000);
    EXPECT_NEAR(status.commit_position.value + status.lag_commands,
                get_replica(0).get_status().commit_position.value, 100);
    get_replica(index).get_disk().set_latency(80us, 40us);
  }
  expect_prompt_failover_without_checkpoint();
}

TEST_P(LogStreamScenario, ReplicaVotesBeforeItHasExecutedAndSurvivesPowerLoss) {
  options_.replica_count = 3;
  start_cluster();
  start_load_without_log_reads(2);
  ReplicaHost& subject = get_replica(2);
  subject.crash();
  advance_past_memory();
  subject.start();
  subject.get_disk().set_read_time_per_byte(10us);
  const LogIndex missed_index = get_log(0).get_commit_point();
  get_replica(1).crash();
  wait_until(
      "commits with the subject's votes",
      [&] { return get_log(0).get_commit_point() > missed_index + 300; }, 2s);
  EXPECT_LT(subject.get_status().executed_index + 500, missed_index);
  EXPECT_LT(subject.collect_metrics().at("replica_log_memory_bytes"),
            2 * options_.replica.protocol.log_memory_bytes);
  EXPECT_FALSE(is_ready(2));

  subject.lose_power();
  subject.get_disk().set_read_time_per_byte({});
  subject.start();
  EXPECT_GT(subject.get_status().commit_point, missed_index);
  wait_until("the subject to be ready", [&] { return is_ready(2); });
  EXPECT_EQ(count_probe_hits("protocol.recovered"), 0);
  EXPECT_EQ(count_probe_hits("protocol.state_transfer_requested"), 0);
}

TEST_P(LogStreamScenario, RestartedPeersKeepTheLogForAnAbsentReplica) {
  options_.replica_count = 3;
  start_cluster();
  start_load_without_log_reads(2);
  get_replica(2).crash();
  advance_past_memory();
  for (const ReplicaIndex index : {0, 1}) get_replica(index).lose_power();
  for (const ReplicaIndex index : {0, 1}) get_replica(index).start();
  world_.run_for(500ms);
  get_replica(2).start();
  wait_until("replica 2 to be ready", [&] { return is_ready(2); });
  EXPECT_EQ(count_probe_hits("protocol.state_transfer_requested"), 0);
}

TEST_P(LogStreamScenario, TrimmedLogFallsBackToACheckpoint) {
  options_.replica.wal.catch_up_bytes = 0;
  start_cluster();
  start_load_without_log_reads(2);
  get_replica(4).crash();
  advance_past_memory();
  get_replica(4).start();
  wait_until("replica 4 to be ready", [&] { return is_ready(4); });
  EXPECT_GT(count_probe_hits("protocol.checkpoint_adopted"), 0);
}

}  // namespace
}  // namespace cidrel::simulation
