// A replica catches up with a state that takes far longer to copy and to load than the log lasts.

#include "simulation/scenarios/scenario.h"

namespace cidrel::simulation {
namespace {

class CatchUpScenario : public Scenario {
 protected:
  ReplicaHost& get_subject() { return get_replica(2); }

  // The leader's log and the subject's write-ahead log together hold about a second of the load.
  void start_load_on_large_state() {
    options_.replica_count = 3;
    ReplicaNodeOptions& replica = options_.replica;
    replica.protocol.catch_up_memory_bytes = 64 << 10;
    replica.wal.max_bytes = 2 << 20;
    replica.storage.checkpoint_interval_bytes = 32 << 10;
    replica.storage.transfer.bytes_per_second = 400'000;
    replica.storage.transfer.scrub_interval = 1h;
    replica.dedup = {.table_record_count = 256,
                     .merge_fan_in = 4,
                     .first_tier_size_bits = 9,
                     .filter_shard_size_bits = 10,
                     .block_bytes = 256};
    start_cluster();
    constexpr int kAccountCount = 30'000;
    for (int number = 1; number <= kAccountCount; ++number) {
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
};
INSTANTIATE_TEST_SUITE_P(, CatchUpScenario, testing::Values(1), testing::PrintToStringParamName());

TEST_P(CatchUpScenario, EmptyReplicaCatchesUpAlthoughLoadingOutlastsTheLog) {
  start_load_on_large_state();
  get_subject().wipe_disk();
  get_subject().start();
  wait_for_catch_up();
  EXPECT_GT(count_probe_hits("transfer.round_repeated"), 0);
  EXPECT_GT(count_probe_hits("storage.table_updated_incrementally"), 0);
  EXPECT_GT(count_probe_hits("dedup.run_retained"), 0);
}

}  // namespace
}  // namespace cidrel::simulation
