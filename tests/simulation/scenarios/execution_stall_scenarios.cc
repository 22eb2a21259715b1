// A request ID on the disk delays only its own client. A restart still reads its filters first.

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
    options_.replica.wal.max_bytes = 1 << 20;
    options_.replica.wal.catch_up_bytes = WalOptions().catch_up_bytes;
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

TEST_P(ExecutionStallScenario, KnownIssueRestartedClusterExecutesNothingUntilItsFiltersAreLoaded) {
  for (ReplicaHost& replica : cluster_->get_replicas()) replica.stop_cleanly();
  cluster_->start_all();
  // The state has one account, so nearly all further reads are of runs and filters.
  set_read_time_per_byte(200us);
  wait_until("a leader", [&] { return cluster_->find_leader() != nullptr; });
  const Duration commit_latency = measure_commit_latency();
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(commit_latency, 300ms), "commit_latency");
  set_read_time_per_byte({});
}

TEST_P(ExecutionStallScenario, RestartedClusterServesFromItsStoredFilters) {
  world_.run_for(500ms);
  for (ReplicaHost& replica : cluster_->get_replicas()) replica.stop_cleanly();
  cluster_->start_all();
  wait_until("a leader", [&] { return cluster_->find_leader() != nullptr; });
  EXPECT_LT(measure_commit_latency(), 300ms);
  EXPECT_GE(count_probe_hits("dedup.stored_filter_loaded"), options_.replica_count);
  EXPECT_EQ(call_command(0, {"LEDGER.CREDIT", "credit-1", "alice", "1"}).position, 1);
}

TEST_P(ExecutionStallScenario, ReplicaVotesBeyondItsLogSizeLimitWhileItLoadsItsFilters) {
  ReplicaHost& loading = get_replica(1);
  loading.crash();
  loading.start();
  for (const char* name : {"dedup-read", "dedup-memory"})
    loading.get_runner_factory().suspend_runners(name, world_.get_time() + 30s);
  wait_until("the restart", [&] { return loading.is_normal(); });
  get_replica(2).crash();
  Bytes payload(16 << 10, 0);
  for (uint64_t bytes = 0; bytes < 2 * options_.replica.wal.max_bytes; bytes += payload.size()) {
    for (char& byte : payload) byte = static_cast<char>(world_.get_random().draw_bits());
    ASSERT_EQ(call_command(0, {"LOG.APPEND", fmt::format("entry-{}", bytes), payload}).status,
              "ok");
  }
  EXPECT_FALSE(loading.get_node()->get_application().is_state_loaded());
  EXPECT_THAT(loading.get_node()->get_application().describe_load(), testing::HasSubstr("%"));
  loading.crash();
}

// A start loads the log after the checkpoint into memory.
TEST_P(ExecutionStallScenario, LogOfALoadingReplicaStaysWithinAQuarterOfItsStateMemory) {
  constexpr uint64_t kMaxLogBytes = 2 << 20;
  ReplicaHost& loading = get_replica(1);
  loading.crash();
  ReplicaNodeOptions replica_options = options_.replica;
  replica_options.storage.state_memory_bytes = 4 * kMaxLogBytes;
  loading.override_options(replica_options);
  loading.start();
  for (const char* name : {"dedup-read", "dedup-memory"})
    loading.get_runner_factory().suspend_runners(name, world_.get_time() + 30s);
  wait_until("the restart", [&] { return loading.is_normal(); });
  Bytes payload(16 << 10, 0);
  for (uint64_t bytes = 0; bytes < 2 * kMaxLogBytes; bytes += payload.size()) {
    for (char& byte : payload) byte = static_cast<char>(world_.get_random().draw_bits());
    ASSERT_EQ(call_command(0, {"LOG.APPEND", fmt::format("entry-{}", bytes), payload}).status,
              "ok");
  }
  const double log_bytes = loading.collect_metrics().at("wal_retained_bytes");
  EXPECT_GT(log_bytes, options_.replica.wal.max_bytes);
  EXPECT_LE(log_bytes, kMaxLogBytes);
  loading.crash();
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
