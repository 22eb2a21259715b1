// A replica catches up under load, although its first transfer takes longer than the log lasts.

#include "simulation/scenarios/scenario.h"

namespace cidrel::simulation {
namespace {

class CatchUpScenario : public Scenario {
 protected:
  ReplicaHost& get_subject() { return get_replica(2); }

  // Without `catch_up_bytes`, the logs of the leader and the subject hold a second of the load.
  void start_load_on_large_state(int account_count, uint64_t catch_up_bytes = 0) {
    options_.replica_count = 3;
    ReplicaNodeOptions& replica = options_.replica;
    replica.wal.catch_up_bytes = catch_up_bytes;
    replica.wal.max_bytes = 2 << 20;
    replica.storage.checkpoint_interval_bytes = 32 << 10;
    replica.storage.transfer.bytes_per_second = 400'000;
    replica.storage.transfer.scrub_interval = 1h;
    replica.dedup = {.table_record_count = 256,
                     .resident_position_count = 256,
                     .merge_fan_in = 4,
                     .first_tier_size_bits = 9,
                     .filter_shard_size_bits = 10,
                     .block_bytes = 256};
    start_cluster();
    // A merge at 32,768 IDs replaces every run, and must not fall between two transfers.
    for (int number = 1; number <= account_count; ++number) {
      const std::string name = fmt::format("account-{}", number);
      const Attempt& attempt = send_command(0, {"LEDGER.CREDIT", name, name, "1"});
      if (number % 500 == 0) wait_for_reply(attempt);
    }
    start_load_without_log_reads(1);
    get_subject().get_disk().set_read_time_per_byte(4us);
  }

  // An adopted checkpoint may be recent before it is loaded, so the subject must stay current.
  void wait_for_catch_up() {
    MonotonicTime last_lag_time = world_.get_time();
    const auto has_stayed_current = [&] {
      const ReplicaStatus status = get_subject().get_status();
      if (!get_subject().is_normal() ||
          status.executed_index + 100 < get_replica(0).get_status().commit_point) {
        last_lag_time = world_.get_time();
      }
      return world_.get_time() > last_lag_time + 1s;
    };
    wait_until("replica 2 to catch up", has_stayed_current, 40s);
    get_subject().get_disk().set_read_time_per_byte({});
  }

  void expect_catch_up_in_several_transfers(int account_count) {
    start_load_on_large_state(account_count);
    get_subject().wipe_disk();
    get_subject().start();
    wait_for_catch_up();
    EXPECT_GT(count_probe_hits("transfer.round_repeated"), 0);
    EXPECT_GT(count_probe_hits("storage.table_updated_incrementally"), 0);
  }
};
INSTANTIATE_TEST_SUITE_P(, CatchUpScenario, testing::Values(1), testing::PrintToStringParamName());

TEST_P(CatchUpScenario, EmptyReplicaCatchesUpAlthoughLoadingOutlastsTheLog) {
  expect_catch_up_in_several_transfers(30'000);
}

// With other sizes, a merge may replace every run between two transfers.
TEST_P(CatchUpScenario, RepeatedTransferKeepsTheLoadedRuns) {
  expect_catch_up_in_several_transfers(34'000);
  EXPECT_GT(count_probe_hits("dedup.run_retained"), 0);
}

TEST_P(CatchUpScenario, EmptyReplicaNeedsOneCheckpointIfItsPeersKeepTheLog) {
  start_load_on_large_state(30'000, WalOptions().catch_up_bytes);
  get_subject().wipe_disk();
  get_subject().start();
  wait_until(
      "the checkpoint to be loaded",
      [&] {
        return count_probe_hits("protocol.stored_page_executed") > 0 &&
               get_subject().get_node()->get_application().is_state_loaded();
      },
      40s);
  get_subject().get_disk().set_read_time_per_byte({});
  wait_for_catch_up();
  EXPECT_EQ(count_probe_hits("protocol.checkpoint_adopted"), 1);
  EXPECT_GT(count_probe_hits("protocol.log_page_streamed"), 0);
}

// Only a checkpoint releases the log, so deferred execution would stop the stream for 500 ms.
TEST_P(CatchUpScenario, ExecutionIsNotDeferredAtTheLogSizeLimit) {
  options_.replica_count = 3;
  options_.replica.wal.max_bytes = 1 << 20;
  options_.replica.storage.checkpoint_interval_bytes = 128 << 10;
  options_.replica.history.segment_bytes = 64 << 10;
  start_cluster();
  for (ReplicaHost& replica : cluster_->get_replicas()) replica.get_disk().set_latency(80us, 5us);
  commit_credits(0, "account", 10);
  get_subject().crash();
  for (int number = 0; number < 500; ++number) {
    Bytes payload(4 << 10, 0);
    for (char& byte : payload) byte = static_cast<char>(world_.get_random().draw_bits());
    wait_for_reply(send_command(0, {"LOG.APPEND", fmt::format("entry-{}", number), payload}));
  }

  const LogIndex end_index = get_replica(0).get_status().commit_point;
  get_subject().start();
  wait_until("the first page", [&] { return count_probe_hits("protocol.log_page_streamed") > 0; });
  wait_until(
      "replica 2 to store the missing entries",
      [&] { return get_subject().get_status().commit_point >= end_index; }, 400ms);
  EXPECT_EQ(count_probe_hits("protocol.checkpoint_adopted"), 0);
}

// The peers finish a segment in less time than one call and the syncs of one copy take. With one
// call for each segment and one stream, every round would be longer than the one before.
TEST_P(CatchUpScenario, EmptyReplicaOutpacesHistoryOfTinySegments) {
  options_.replica_count = 3;
  options_.replica.protocol.log_memory_bytes = 128 << 10;
  options_.replica.wal.catch_up_bytes = 0;
  options_.replica.storage.checkpoint_interval_bytes = 64 << 10;
  options_.replica.history.segment_bytes = 2 << 10;
  start_cluster();
  for (ReplicaHost& replica : cluster_->get_replicas()) replica.get_disk().set_latency(80us, 5us);
  int sent_count = 0;
  const auto send_append = [&] {
    send_command(0, {"LOG.APPEND", fmt::format("entry-{}", ++sent_count), Bytes(2 << 10, 'x')});
    world_.run_for(300us);
  };
  while (sent_count < 1000) send_append();

  get_subject().wipe_disk();
  get_subject().start();
  while (!get_subject().is_normal() && sent_count < 4000) send_append();
  EXPECT_TRUE(get_subject().is_normal());
  // The load was neither stopped nor slowed down.
  EXPECT_GT(get_replica(0).get_status().commit_position.value, sent_count - 50);
  const History& history = get_subject().get_node()->get_history();
  while (history.get_missing_count() > 0 && sent_count < 4000) send_append();
  EXPECT_EQ(history.get_missing_count(), 0u);
  EXPECT_GT(count_probe_hits("history.parallel_backfill"), 0);
}

}  // namespace
}  // namespace cidrel::simulation
