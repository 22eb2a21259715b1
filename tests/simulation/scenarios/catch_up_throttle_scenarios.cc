// The leader limits the log's growth for a lagging replica that the redundancy depends on.

#include <gtest/gtest-spi.h>

#include "base/logging.h"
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
    set_log_sink([this](LogLevel level, std::string_view event, std::string_view message) {
      ++event_counts_[std::string(event)];
      if (previous_sink_) previous_sink_(level, event, message);
    });
  }
  ~CatchUpThrottleScenario() override { set_log_sink(std::move(previous_sink_)); }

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
  // In each second until then, the clients must append at least `min_entry_count`.
  void expect_catch_up_under_load(int timeout_seconds, uint64_t min_entry_count) {
    EXPECT_GE(append_entries_for(4s), 999u);
    ASSERT_GT(count_lag_entries(), 250u);
    for (int second = 4;
         second < timeout_seconds && !(is_subject_ready() && count_lag_entries() < 125); ++second) {
      uint64_t entry_count = 0;
      for (int step = 0; step < 50; ++step) {
        entry_count += append_entries_for(20ms);
        // A ready replica lacks less than a second of the full load.
        EXPECT_TRUE(!is_subject_ready() || count_lag_entries() < 250) << "in second " << second;
      }
      EXPECT_GE(entry_count, min_entry_count) << "in second " << second;
    }
    EXPECT_TRUE(is_subject_ready());
    EXPECT_LT(count_lag_entries(), 125u);
    EXPECT_EQ(event_counts_["catch_up_limit_started"], 1);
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
  void expect_full_rate_despite_lag() {
    append_entries_for(5s);
    EXPECT_GE(append_entries_for(1s), 249u);
    EXPECT_FALSE(is_subject_ready());
  }
  // An expected failure: see journal/bugs/rebuilt_replica_never_catches_up.md.
  void expect_failure_to_catch_up_under_load() {
    append_entries_for(10s);
    EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_subject_ready()), "is_subject_ready");
    wait_until("replica 2 to be ready without load", [&] { return is_subject_ready(); }, 300s);
  }
  void TearDown() override {
    get_subject().get_disk().set_read_time_per_byte({});
    Scenario::TearDown();
  }

  std::vector<const Attempt*> attempts_;
  LogSink previous_sink_ = get_log_sink();
  std::map<std::string, int> event_counts_;
};
INSTANTIATE_TEST_SUITE_P(, CatchUpThrottleScenario, testing::Values(1),
                         testing::PrintToStringParamName());

TEST_P(CatchUpThrottleScenario, RebuiltReplicaThatExecutesSlowlyCatchesUpUnderLoad) {
  // Execution reads the backlog from the disk, more slowly than the load adds to it.
  rebuild_subject_with_backlog(1us);
  expect_catch_up_under_load(10, 125);
  // It stays slow for longer than an attempt that does not help may last.
  for (int second = 0; second < 12; ++second) {
    EXPECT_GE(append_entries_for(1s), 125u);
    EXPECT_LT(count_lag_entries(), 400u) << "in second " << second;
  }
  get_subject().get_disk().set_read_time_per_byte({});
  append_entries_for(2s);
  EXPECT_GE(append_entries_for(1s), 249u);
  EXPECT_EQ(event_counts_["catch_up_limit_ended"], event_counts_["catch_up_limit_started"]);
  EXPECT_EQ(event_counts_["catch_up_limit_abandoned"], 0);
}

TEST_P(CatchUpThrottleScenario, TransferSlowerThanTheLoadEndsUnderLoad) {
  options_.replica = ReplicaNodeOptions::make_tiny();
  options_.replica.storage.checkpoint_interval_bytes = 64 << 10;
  options_.replica.wal.catch_up_bytes = 0;
  options_.replica.wal.max_bytes = 1 << 20;
  options_.replica.history.backfill_bytes_per_second = 500'000;
  rebuild_subject();
  expect_catch_up_under_load(55, 20);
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

TEST_P(CatchUpThrottleScenario, LimitThatDoesNotShortenTheLagIsAbandoned) {
  options_.replica.protocol.log_memory_bytes = 8 << 20;
  start_cluster();
  delay_syncs_to_subject();
  EXPECT_GE(append_entries_for(14s), 2400u);
  EXPECT_EQ(event_counts_["catch_up_limit_abandoned"], 1);
  EXPECT_GE(append_entries_for(10s), 2499u);
  EXPECT_GT(count_lag_entries(), 125u);
  EXPECT_EQ(event_counts_["catch_up_limit_started"], 1);
  EXPECT_EQ(event_counts_["catch_up_limit_ended"], 1);
}

TEST_P(CatchUpThrottleScenario, BackoffDoublesOnlyWithinOneIncident) {
  options_.replica.protocol.log_memory_bytes = 8 << 20;
  start_cluster();
  const auto delay_syncs_until_limit_is_abandoned = [&] {
    const RuleId rule = delay_syncs_to_subject();
    const int previous_count = event_counts_["catch_up_limit_abandoned"];
    append_entries_for(14s);
    get_network().remove_rule(rule);
    return event_counts_["catch_up_limit_abandoned"] > previous_count;
  };
  ASSERT_TRUE(delay_syncs_until_limit_is_abandoned());
  world_.run_for(70s);
  ASSERT_TRUE(delay_syncs_until_limit_is_abandoned());
  world_.run_for(30s);
  EXPECT_TRUE(delay_syncs_until_limit_is_abandoned());
  world_.run_for(30s);
  EXPECT_FALSE(delay_syncs_until_limit_is_abandoned());
}

TEST_P(CatchUpThrottleScenario, VerySlowReplicaDoesNotLimitTheRate) {
  rebuild_subject_with_backlog(5us);
  expect_full_rate_despite_lag();
}

TEST_P(CatchUpThrottleScenario, KnownIssueSpareReplicaLagsUntilTheLoadEnds) {
  options_.replica_count = 5;
  rebuild_subject_with_backlog(1us);
  expect_failure_to_catch_up_under_load();
}

TEST_P(CatchUpThrottleScenario, KnownIssueVerySlowReplicaLagsUntilTheLoadEnds) {
  rebuild_subject_with_backlog(5us);
  expect_failure_to_catch_up_under_load();
}

// An expected failure: see journal/bugs/slow_link_replica_is_not_waited_for.md.
TEST_P(CatchUpThrottleScenario, KnownIssueReplicaThatAdvancesInBurstsIsNotWaitedFor) {
  rebuild_subject_with_backlog(1us);
  for (int burst_index = 0; burst_index < 4; ++burst_index) {
    append_entries_for(1500ms);
    get_subject().delay_storage_queue(ReplicaHost::kRequests, 1500ms);
    append_entries_for(1500ms);
  }
  // Its mean rate is above the minimum of 350 KB/s.
  ASSERT_GT(get_subject().get_status().commit_position.value, 1000u);
  ASSERT_GT(count_lag_entries(), 250u);
  const int limit_count = event_counts_["catch_up_limit_started"];
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(limit_count, 0), "limit_count");
}

TEST_P(CatchUpThrottleScenario, ReplicaStaysReadyUnderTheLimit) {
  rebuild_subject_with_backlog(1us);
  expect_catch_up_under_load(10, 125);
  int unready_count = 0;
  for (int step = 0; step < 250; ++step) {
    append_entries_for(20ms);
    unready_count += is_subject_ready() ? 0 : 1;
  }
  EXPECT_EQ(unready_count, 0);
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
