// Replicas that have executed much less of the log than others.

#include "simulation/scenarios/scenario.h"

namespace cidrel::simulation {
namespace {

// Large commands, of which a long backlog has few.
class ExecutionBacklogScenario : public Scenario {
 protected:
  void SetUp() override {
    options_.replica_count = 3;
    options_.replica = {.wal = {.segment_bytes = 4 << 20}};
    // A stalled execution thread then stands for a slow one, which no timeout reveals.
    options_.replica.protocol.disk_stall_timeout = 1h;
    options_.replica.protocol.max_in_flight_bytes = get_max_in_flight_bytes();
    verifies_history_ = false;
    start_cluster();
  }
  virtual uint64_t get_max_in_flight_bytes() const { return ProtocolOptions().max_in_flight_bytes; }
  void stall_execution(ReplicaIndex index, Duration duration) {
    get_replica(index).delay_storage_queue(ReplicaHost::kRequests, duration);
  }
  // Appends at most 30 MB/s, one entry at a time, and returns the number of bytes.
  uint64_t append_entries_for(Duration duration) {
    const Bytes data(60'000, 'x');
    uint64_t byte_count = 0;
    for (const MonotonicTime end_time = world_.get_time() + duration; world_.get_time() < end_time;
         byte_count += data.size()) {
      const Attempt& attempt =
          send_command(0, {"LOG.APPEND", std::to_string(++entry_count_), data});
      world_.run_for(2ms);
      EXPECT_EQ(parse_reply(wait_for_reply(attempt)).status, "ok");
    }
    return byte_count;
  }

  uint64_t entry_count_ = 0;
};
INSTANTIATE_TEST_SUITE_P(, ExecutionBacklogScenario, testing::Values(1),
                         testing::PrintToStringParamName());

TEST_P(ExecutionBacklogScenario, LeaderSlowsDownOnlyWhileNoFollowerExecutes) {
  for (const ReplicaIndex index : {1, 2}) stall_execution(index, 10s);
  EXPECT_LT(append_entries_for(1s), 19'000'000u);
  EXPECT_THAT(append_entries_for(500ms),
              testing::AllOf(testing::Gt(500'000u), testing::Lt(1'500'000u)));
  EXPECT_EQ(get_replica(0).collect_metrics().at("replica_refused_batches_total"), 0);
  get_replica(2).repair_hardware();
  append_entries_for(100ms);
  EXPECT_GT(append_entries_for(200ms), 3'000'000u);
}

TEST_P(ExecutionBacklogScenario, LeaderThatCannotBeReplacedDoesNotSlowDown) {
  get_replica(1).crash();
  stall_execution(2, 10s);
  append_entries_for(1s);
  EXPECT_GT(append_entries_for(200ms), 3'000'000u);
}

TEST_P(ExecutionBacklogScenario, ElectionCountsTheUnexecutedBytesInMemory) {
  stall_execution(1, 10s);
  append_entries_for(800ms);
  get_replica(0).crash();
  EXPECT_EQ(wait_for_leader_after(View{}).get_index(), 2);
}

TEST_P(ExecutionBacklogScenario, SlowLeaderDoesNotHandOverToABackloggedFollower) {
  get_replica(2).crash();
  stall_execution(1, 20s);
  append_entries_for(800ms);
  get_replica(0).get_disk().set_latency(2ms, 5us);
  get_network().add_rule(
      {.sources = get_replica_mask(0), .action = LinkRule::Action::kDelay, .delay = 3ms});
  get_replica(2).start();
  stall_execution(2, 20s);
  for (const MonotonicTime end_time = world_.get_time() + 3s; world_.get_time() < end_time;) {
    commit_credits(0, "alice", 1);
  }
  EXPECT_EQ(cluster_->get_view_count(), 1u);
}

// The followers execute entries whose results the leader still owes.
class LeaderBacklogScenario : public ExecutionBacklogScenario {
 protected:
  uint64_t get_max_in_flight_bytes() const override { return 16 << 20; }

  // Returns the last of 12 MB of commands. Without `spacing`, they also fill the write buffer.
  const Attempt& send_burst_to_stalled_leader(Duration stall_duration, Duration spacing = 500us) {
    stall_execution(0, stall_duration);
    const Bytes data(60'000, 'x');
    for (int index = 0; index < 200; ++index) {
      send_command(index % 3, {"LOG.APPEND", std::to_string(++entry_count_), data});
      world_.run_for(spacing);
    }
    const Attempt& attempt = send_command(0, {"LOG.APPEND", "last", data});
    const uint64_t min_backlog = spacing == 0ns ? 135 : 180;  // The buffer holds 8 MiB.
    wait_until(
        "a backlog", [&] { return get_replica(0).get_status().lag_commands > min_backlog; }, 50ms);
    return attempt;
  }
};
INSTANTIATE_TEST_SUITE_P(, LeaderBacklogScenario, testing::Values(1),
                         testing::PrintToStringParamName());

TEST_P(LeaderBacklogScenario, BriefBacklogKeepsTheLeader) {
  world_.run_for(3s);
  EXPECT_EQ(parse_reply(wait_for_reply(send_burst_to_stalled_leader(400ms))).status, "ok");
  EXPECT_EQ(cluster_->get_view_count(), 1u);
}

TEST_P(LeaderBacklogScenario, LastingBacklogCausesAHandoverWithinASecond) {
  world_.run_for(3s);
  const Attempt& attempt = send_burst_to_stalled_leader(10s);
  wait_until("a reply", [&] { return attempt.is_finished; }, 850ms);
  EXPECT_EQ(parse_reply(attempt).status, "ok");
  EXPECT_EQ(cluster_->get_view_count(), 2u);
}

TEST_P(LeaderBacklogScenario, BriefBacklogWithAFullWriteBufferKeepsTheLeader) {
  world_.run_for(3s);
  EXPECT_EQ(parse_reply(wait_for_reply(send_burst_to_stalled_leader(400ms, 0ns))).status, "ok");
  EXPECT_EQ(cluster_->get_view_count(), 1u);
}

TEST_P(LeaderBacklogScenario, LastingBacklogWithAFullWriteBufferCausesAHandoverWithinASecond) {
  world_.run_for(3s);
  const MonotonicTime start_time = world_.get_time();
  const Attempt& attempt = send_burst_to_stalled_leader(10s, 0ns);
  EXPECT_EQ(parse_reply(wait_for_reply(attempt)).status, "ok");
  EXPECT_LT(world_.get_time() - start_time, 1s);
  EXPECT_EQ(cluster_->get_view_count(), 2u);
}

TEST_P(Scenario, LeaderWithExecutionBacklogIsNotReadyAndHandsOver) {
  start_three_replicas_with_long_log();
  // The view of replica 1 begins before the stop, and completes after the restart.
  get_replica(1).stop_cleanly();
  ASSERT_TRUE(get_replica(0).transfer_leadership(1));
  world_.run_for(2ms);
  for (ReplicaHost& replica : cluster_->get_replicas()) replica.stop_cleanly();
  for (ReplicaHost& replica : cluster_->get_replicas()) replica.start();
  get_replica(1).delay_storage_queue(ReplicaHost::kRequests, 15s);
  ASSERT_EQ(wait_for_leader_after(View{}).get_index(), 1);

  wait_until("the followers to execute the log",
             [&] { return get_replica(1).get_status().lag_commands > 50'000; });
  ASSERT_TRUE(get_replica(1).get_status().is_leader);
  EXPECT_THAT(get_replica(1).get_status().reason, testing::HasSubstr("commands behind"));

  const MonotonicTime start_time = world_.get_time();
  EXPECT_EQ(call_command(0, {"LEDGER.CREDIT", "last", "a", "1"}).balance, kLongLogWriteCount + 1);
  EXPECT_LT(world_.get_time() - start_time, 500ms);
  world_.run_for(1s);
  EXPECT_EQ(wait_for_leader_after(View{}).get_index(), 2);
}

}  // namespace
}  // namespace cidrel::simulation
