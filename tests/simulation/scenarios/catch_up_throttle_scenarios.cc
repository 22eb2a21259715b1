// The leader limits the log's growth for a lagging replica that the redundancy depends on.

#include "simulation/scenarios/scenario.h"

namespace cidrel::simulation {
namespace {

class CatchUpThrottleScenario : public Scenario {
 protected:
  static constexpr uint64_t kClientCount = 8;
  static constexpr uint64_t kEntryBytes = 8000;
  // The clients append 2 MB/s unless the cluster delays them.
  static constexpr Duration kEntryInterval = 4ms;

  CatchUpThrottleScenario() {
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
  void expect_catch_up_under_load(int timeout_seconds) {
    for (int second = 0; second < timeout_seconds && (second < 5 || !is_subject_ready());
         ++second) {
      EXPECT_GT(append_entries_for(1s), 10u) << "in second " << second;
    }
    EXPECT_TRUE(is_subject_ready());
    EXPECT_LT(attempts_.size() - get_subject().get_status().commit_position.value, 250u);
  }
  void expect_full_rate_despite_lag() {
    append_entries_for(5s);
    EXPECT_GE(append_entries_for(1s), 249u);
    EXPECT_FALSE(is_subject_ready());
  }
  void TearDown() override {
    get_subject().get_disk().set_read_time_per_byte({});
    Scenario::TearDown();
  }

  std::vector<const Attempt*> attempts_;
};
INSTANTIATE_TEST_SUITE_P(, CatchUpThrottleScenario, testing::Values(1),
                         testing::PrintToStringParamName());

TEST_P(CatchUpThrottleScenario, RebuiltReplicaThatExecutesSlowlyCatchesUpUnderLoad) {
  // Execution reads the backlog from the disk, more slowly than the load adds to it.
  rebuild_subject_with_backlog(1us);
  expect_catch_up_under_load(20);
  get_subject().get_disk().set_read_time_per_byte({});
  append_entries_for(2s);
  EXPECT_GE(append_entries_for(1s), 249u);
}

TEST_P(CatchUpThrottleScenario, TransferSlowerThanTheLoadEndsUnderLoad) {
  options_.replica = ReplicaNodeOptions::make_tiny();
  options_.replica.storage.checkpoint_interval_bytes = 64 << 10;
  options_.replica.wal.catch_up_bytes = 0;
  options_.replica.wal.max_bytes = 1 << 20;
  options_.replica.history.backfill_bytes_per_second = 600'000;
  rebuild_subject();
  expect_catch_up_under_load(60);
}

TEST_P(CatchUpThrottleScenario, SpareReplicaDoesNotLimitTheRate) {
  options_.replica_count = 5;
  rebuild_subject_with_backlog(1us);
  expect_full_rate_despite_lag();
}

TEST_P(CatchUpThrottleScenario, DistantReplicaThatKeepsUpDoesNotLimitTheRate) {
  start_cluster();
  get_subject().crash();
  get_network().add_rule({.sources = get_replica_mask(2),
                          .action = LinkRule::Action::kDelay,
                          .delay = 50ms,
                          .is_bidirectional = true});
  get_subject().start();
  EXPECT_GE(append_entries_for(10s), 2499u);
}

TEST_P(CatchUpThrottleScenario, VerySlowReplicaDoesNotLimitTheRate) {
  rebuild_subject_with_backlog(5us);
  expect_full_rate_despite_lag();
}

TEST_P(CatchUpThrottleScenario, LimitEndsWhenTheReplicaStalls) {
  rebuild_subject_with_backlog(1us);
  append_entries_for(5s);
  ASSERT_LT(append_entries_for(1s), 200u);
  get_subject().delay_storage_queue(ReplicaHost::kRequests, 4s);
  append_entries_for(2s);
  EXPECT_GE(append_entries_for(1s), 249u);
}

}  // namespace
}  // namespace cidrel::simulation
