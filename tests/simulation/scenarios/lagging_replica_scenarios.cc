// Lagging replicas catch up under load, and no commit is delayed for them.

#include <gtest/gtest-spi.h>

#include "simulation/scenarios/scenario.h"

namespace cidrel::simulation {
namespace {

class LaggingReplicaScenario : public Scenario {
 protected:
  static constexpr uint64_t kClientCount = 8;
  static constexpr uint64_t kEntryBytes = 8000;
  // The clients append 2 MB/s unless the cluster delays them.
  static constexpr Duration kEntryInterval = 4ms;

  LaggingReplicaScenario() {
    options_.replica_count = 3;
    ReplicaNodeOptions& replica = options_.replica;
    replica.protocol.log_memory_bytes = 256 << 10;
    replica.wal = {.buffer_bytes = 512 << 10, .segment_bytes = 256 << 10, .flush_bytes = 16 << 10};
    replica.storage.checkpoint_interval_bytes = 256 << 10;
    replica.storage.transfer.scrub_interval = 1h;
    replica.dedup = {};
    replica.history.segment_bytes = 256 << 10;
    replica.history.block_bytes = 32 << 10;
  }

  ReplicaHost& get_subject() { return get_replica(2); }
  bool is_subject_ready() {
    return get_subject().is_normal() && get_subject().get_status().reason.empty();
  }
  // Returns the number of entries.
  uint64_t append_entries_for(Duration duration) {
    const size_t first_count = attempts_.size();
    for (const MonotonicTime end_time = world_.get_time() + duration; world_.get_time() < end_time;
         world_.run_for(kEntryInterval)) {
      if (attempts_.size() >= kClientCount) {
        const Attempt& previous = *attempts_[attempts_.size() - kClientCount];
        if (!previous.is_finished) continue;
        EXPECT_EQ(parse_reply(previous).status, "ok");
      }
      Bytes data;
      while (data.size() < kEntryBytes) data += encode_values(world_.get_random().draw_bits());
      attempts_.push_back(&send_command(0, {"LOG.APPEND", std::to_string(attempts_.size()), data}));
    }
    return attempts_.size() - first_count;
  }
  void rebuild_subject() {
    start_cluster();
    append_entries_for(500ms);
    get_subject().wipe_disk();
    get_subject().start();
  }
  // The subject must then read the entries that it executes from its disk.
  void rebuild_subject_with_backlog(Duration read_time_per_byte) {
    rebuild_subject();
    append_entries_for(200ms);
    get_subject().crash();
    append_entries_for(500ms);
    get_subject().start();
    get_subject().get_disk().set_read_time_per_byte(read_time_per_byte);
  }
  void expect_catch_up_at_full_rate(int timeout_seconds) {
    for (int second = 0; second < timeout_seconds; ++second) {
      uint64_t entry_count = 0;
      for (int step = 0; step < 50; ++step) {
        entry_count += append_entries_for(20ms);
        // A ready replica lacks less than a second of the full load.
        EXPECT_TRUE(!is_subject_ready() || count_lag_entries() < 250) << "in second " << second;
      }
      EXPECT_GE(entry_count, 249u) << "in second " << second;
    }
    EXPECT_TRUE(is_subject_ready());
    EXPECT_LT(count_lag_entries(), 125u);
  }
  // As under jitter, the entries take much longer than the fastest heartbeats.
  RuleId delay_syncs_to_subject() {
    return get_network().add_rule({.destinations = get_replica_mask(2),
                                   .types = kMessageTypes<Sync>,
                                   .action = LinkRule::Action::kDelay,
                                   .delay = 1s});
  }
  uint64_t count_lag_entries() {
    return attempts_.size() - get_subject().get_status().commit_position.value;
  }
  void TearDown() override {
    get_subject().get_disk().set_read_time_per_byte({});
    Scenario::TearDown();
  }

  std::vector<const Attempt*> attempts_;
};
INSTANTIATE_TEST_SUITE_P(, LaggingReplicaScenario, testing::Values(1),
                         testing::PrintToStringParamName());

TEST_P(LaggingReplicaScenario, ReplicaThatReadsItsDiskSlowlyCatchesUpAndStaysReady) {
  rebuild_subject_with_backlog(1us);
  expect_catch_up_at_full_rate(6);
  for (int step = 0; step < 250; ++step) {
    append_entries_for(20ms);
    ASSERT_TRUE(is_subject_ready()) << "in step " << step;
  }
}

TEST_P(LaggingReplicaScenario, SpareReplicaCatchesUp) {
  options_.replica_count = 5;
  rebuild_subject_with_backlog(1us);
  expect_catch_up_at_full_rate(6);
}

TEST_P(LaggingReplicaScenario, VerySlowReplicaCatchesUp) {
  rebuild_subject_with_backlog(5us);
  expect_catch_up_at_full_rate(10);
}

TEST_P(LaggingReplicaScenario, ReplicaThatAdvancesInBurstsCatchesUpInEach) {
  rebuild_subject_with_backlog(1us);
  for (int burst_index = 0; burst_index < 3; ++burst_index) {
    get_subject().delay_storage_queue(ReplicaHost::kRequests, 1500ms);
    expect_catch_up_at_full_rate(4);
  }
}

TEST_P(LaggingReplicaScenario, ReplacementVotesBeforeItsHistoryHasArrived) {
  options_.replica = ReplicaNodeOptions::make_tiny();
  options_.replica.storage.checkpoint_interval_bytes = 64 << 10;
  options_.replica.wal.catch_up_bytes = 0;
  options_.replica.wal.max_bytes = 1 << 20;
  // A quarter of the log's growth.
  options_.replica.history.backfill_bytes_per_second = 500'000;
  rebuild_subject();
  expect_catch_up_at_full_rate(1);
  const History& history = get_subject().get_node()->get_history();
  ASSERT_GT(history.get_missing_count(), 0u);
  get_replica(1).crash();
  EXPECT_GE(append_entries_for(3s), 740u);
  EXPECT_EQ(history.get_missing_count(), 0u);
  EXPECT_GT(count_probe_hits("history.parallel_backfill"), 0);
}

TEST_P(LaggingReplicaScenario, DistantReplicaThatKeepsUpDoesNotLimitTheRate) {
  start_cluster();
  get_subject().crash();
  get_network().add_rule({.sources = get_replica_mask(2),
                          .action = LinkRule::Action::kDelay,
                          .delay = 50ms,
                          .is_bidirectional = true});
  get_subject().start();
  EXPECT_GE(append_entries_for(10s), 2499u);
}

TEST_P(LaggingReplicaScenario, ReplicaWithDelayedSyncsDoesNotLimitTheRate) {
  options_.replica.protocol.log_memory_bytes = 8 << 20;
  start_cluster();
  delay_syncs_to_subject();
  EXPECT_GE(append_entries_for(10s), 2499u);
  EXPECT_GT(count_lag_entries(), 125u);
}

TEST_P(LaggingReplicaScenario, KnownIssueReplicaSlowerThanTheLoadStaysBehind) {
  start_cluster();
  append_entries_for(1s);
  ASSERT_TRUE(is_subject_ready());
  get_subject().get_disk().set_write_time_per_byte(1us);
  append_entries_for(5s);
  const bool is_ready = is_subject_ready();
  get_subject().get_disk().set_write_time_per_byte({});
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_ready), "is_ready");
}

TEST_P(LaggingReplicaScenario, StalledReplicaDoesNotLimitTheRate) {
  start_cluster();
  get_subject().delay_storage_queue(ReplicaHost::kRequests, 6s);
  EXPECT_GE(append_entries_for(5500ms), 1374u);
  EXPECT_FALSE(is_subject_ready());
}

}  // namespace
}  // namespace cidrel::simulation
