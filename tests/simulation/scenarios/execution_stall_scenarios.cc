// Execution that waits for the disk delays commits, but does not stop them. The delays are expected
// failures: journal/bugs/execution_waits_for_disk.md is open.

#include <gtest/gtest-spi.h>

#include "check/resp.h"
#include "simulation/scenarios/scenario.h"

namespace cidrel::simulation {
namespace {

// The request IDs "credit-1" to "credit-1000" are in runs on the disks.
class ExecutionStallScenario : public Scenario {
 protected:
  void SetUp() override {
    options_.replica_count = 3;
    DedupOptions& dedup = options_.replica.dedup;
    dedup.collision_prefix_bits = dedup.last_tier_prefix_bits = 44;
    options_.replica.storage.transfer.scrub_interval = 1h;
    start_cluster();
    commit_credits(0, "alice", 1000);
    wait_for_convergence();
  }
  void set_read_time_per_byte(Duration time) {
    for (ReplicaHost& replica : cluster_->get_replicas()) {
      replica.get_disk().set_read_time_per_byte(time);
    }
  }
  void send_pipeline_with_old_retry() {
    ProxyHost& proxy = cluster_->get_proxy(0);
    const auto connection = cluster_->open_connection(proxy);
    connection->may_split_input = false;
    for (const char* id : {"first", "credit-1", "last"}) {
      cluster_->send_command(proxy, *connection,
                             check::encode_command({"LEDGER.CREDIT", id, "alice", "1"}));
    }
    world_.run_for(2ms);
  }
  // Returns the latency of a command with a new request ID.
  Duration measure_commit_latency() {
    const MonotonicTime start_time = world_.get_time();
    commit_credits(1, "bob", 1);
    return world_.get_time() - start_time;
  }
};
INSTANTIATE_TEST_SUITE_P(, ExecutionStallScenario, testing::Values(1),
                         testing::PrintToStringParamName());

TEST_P(ExecutionStallScenario, OldRetryInsideAPipelineDelaysNoOtherClient) {
  set_read_time_per_byte(200us);
  send_pipeline_with_old_retry();
  const Duration commit_latency = measure_commit_latency();
  EXPECT_LT(commit_latency, 10ms);
  set_read_time_per_byte({});
}

TEST_P(ExecutionStallScenario, KnownIssueRestartedClusterExecutesNothingUntilItsFiltersAreRebuilt) {
  for (ReplicaHost& replica : cluster_->get_replicas()) replica.stop_cleanly();
  cluster_->start_all();
  // The state has one account, so nearly all further reads are of runs.
  set_read_time_per_byte(200us);
  wait_until("a leader", [&] { return cluster_->find_leader() != nullptr; });
  const Duration commit_latency = measure_commit_latency();
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(commit_latency, 300ms), "commit_latency");
  set_read_time_per_byte({});
}

TEST_P(ExecutionStallScenario, LeaderThatRepairsARunDelaysNoNewCommand) {
  // The merges end, so that the retry is the first to read a damaged block.
  world_.run_for(500ms);
  ReplicaHost& leader = get_replica(0);
  for (const std::string& path : leader.get_disk().list_files()) {
    if (path.find("/dedup-") == path.npos) continue;
    const uint64_t file_size = read_whole_file(leader.get_disk(), path)->size();
    for (uint64_t offset = 100; offset < file_size; offset += options_.replica.dedup.block_bytes) {
      leader.flip_bit(path, 8 * offset);
    }
  }
  // A simulated copy of a peer's file takes effect at once, so dropped calls prolong the repair.
  get_network().add_rule({.types = 0, .drops_calls = true});
  send_pipeline_with_old_retry();
  const Duration commit_latency = measure_commit_latency();
  EXPECT_LT(commit_latency, 50ms);
}

TEST_P(ExecutionStallScenario, NewCommandsCommitWhilePipelinesOfOldRetriesSaturateTheDisks) {
  constexpr int kConnectionCount = 8;
  constexpr int kPipelineLength = 100;
  set_read_time_per_byte(1us);
  ProxyHost& proxy = cluster_->get_proxy(0);
  for (int round = 0; round < 3; ++round) {
    std::vector<const Attempt*> last_retries(kConnectionCount);
    for (int index = 0; index < kConnectionCount; ++index) {
      const auto connection = cluster_->open_connection(proxy);
      for (int number = 1; number <= kPipelineLength; ++number) {
        const std::string id = fmt::format("credit-{}", index * kPipelineLength + number);
        last_retries[index] = &cluster_->send_command(
            proxy, *connection, check::encode_command({"LEDGER.CREDIT", id, "alice", "1"}));
      }
    }
    world_.run_for(2ms);
    EXPECT_LT(measure_commit_latency(), 50ms);
    for (const Attempt* retry : last_retries) {
      EXPECT_EQ(parse_reply(wait_for_reply(*retry)).status, "ok");
    }
  }
  EXPECT_EQ(cluster_->get_view_count(), 1U);
  set_read_time_per_byte({});
}

}  // namespace
}  // namespace cidrel::simulation
