#include "base/coverage.h"
#include "unit/wal/wal_harness.h"

namespace cidrel {
namespace {

void run_workload(WalHarness& harness, int step_count) {
  Random& random = harness.scheduler.get_random();
  for (int step = 0; step < step_count && !harness.disk.is_crashed(); ++step) {
    // Sizes around a block's capacity exercise the boundaries of the framing.
    const size_t size = random.draw_chance(0.2) ? random.draw_between(3935, 3955)
                                                : random.draw_log_uniform(1, 20000) - 1;
    harness.append_record(harness.wal->has_capacity() ? size : 10);
    if (random.draw_chance(0.1)) harness.release_before(harness.acknowledged_sequence);
    if (!harness.run_for(random.draw_below(4) * 25us)) return;
  }
}

TEST(WalCrashTest, CrashAtEveryOperationLosesNothing) {
  for (const Durability durability : {Durability::kDisk, Durability::kMemory}) {
    for (uint64_t operation_count = 0;; ++operation_count) {
      SCOPED_TRACE(operation_count);
      WalHarness harness;
      harness.disk.crash_after(operation_count);
      if (harness.open_log(durability)) {
        run_workload(harness, 120);
        std::ignore = harness.wal->close();
      }
      if (!harness.disk.is_crashed()) {
        EXPECT_GT(operation_count, 50);
        break;
      }
      if (durability == Durability::kDisk) harness.disk.lose_power();
      ASSERT_TRUE(harness.open_log(durability));
      ASSERT_NO_FATAL_FAILURE(harness.expect_complete_replay());
    }
  }
}

// Crashes hit the recovery too, and the durability changes between runs.
TEST(WalCrashTest, RepeatedCrashesLoseNothingAndReportNoGap) {
  for (uint64_t seed = 0; seed < 600; ++seed) {
    SCOPED_TRACE(seed);
    WalHarness harness(seed);
    Random& random = harness.scheduler.get_random();
    harness.options.flushes_in_flight = random.draw_between(1, kMaxFlushesInFlight);
    harness.options.buffer_bytes = random.draw_choice({8 << 10, 64 << 10});
    harness.disk.set_latency(20us, 200us);
    bool may_have_memory_tail = false;
    for (int run = 0; run < 12; ++run) {
      const auto durability = random.draw_chance(0.3) ? Durability::kMemory : Durability::kDisk;
      harness.options.prefills_segments = seed < 400 || run % 4 == 3;
      harness.wal.reset();
      harness.disk.restart();
      harness.disk.crash_after(random.draw_below(70));
      may_have_memory_tail |= durability == Durability::kMemory;
      if (harness.open_log(durability)) {
        may_have_memory_tail = durability == Durability::kMemory;
        ASSERT_NO_FATAL_FAILURE(harness.expect_complete_replay());
        run_workload(harness, static_cast<int>(random.draw_below(60)));
        if (random.draw_chance(0.2) && harness.wal->close()) may_have_memory_tail = false;
      } else {
        ASSERT_TRUE(harness.disk.is_crashed());
      }
      harness.disk.cancel_armed_faults();
      harness.disk.crash_process();
      if (!may_have_memory_tail && random.draw_chance(0.7)) harness.disk.lose_power();
    }
  }
  auto hit_counts = get_probe_hit_counts();
  for (const char* probe :
       {"wal.torn_tail_erased", "wal.unfinished_record_dropped", "wal.segment_recycled",
        "wal.two_step_flush", "wal.record_restored_from_memory"}) {
    EXPECT_GT(hit_counts[probe], 0) << probe;
  }
}

TEST(WalCrashTest, DamageAfterCrashIsHarmlessOrReportedAsStableGap) {
  int gap_count = 0;
  for (uint64_t seed = 0; seed < 600; ++seed) {
    SCOPED_TRACE(seed);
    WalHarness harness(seed);
    Random& random = harness.scheduler.get_random();
    ASSERT_TRUE(harness.open_log());
    run_workload(harness, 80);
    harness.disk.lose_power();
    harness.disk.restart();
    const std::vector<std::string> paths = harness.disk.list_files();
    const std::string& path = random.draw_element(paths);
    const uint64_t size = harness.disk.get_content(path).size();
    if (size == 0 || random.draw_chance(0.2)) {
      ASSERT_TRUE(harness.disk.remove_file(path) && harness.disk.sync_directory("/wal"));
    } else if (random.draw_chance(0.3)) {
      harness.disk.truncate_file(path, random.draw_below(size));
    } else {
      harness.disk.flip_bit(path, random.draw_below(size * 8));
    }
    harness.disk.crash_after(random.draw_below(12));
    std::ignore = harness.open_log();
    harness.disk.cancel_armed_faults();
    harness.disk.lose_power();

    ASSERT_TRUE(harness.open_log());
    ASSERT_NO_FATAL_FAILURE(harness.expect_no_wrong_record());
    const std::vector<uint64_t> gaps = harness.replay.gaps;
    if (gaps.empty()) {
      ASSERT_NO_FATAL_FAILURE(harness.expect_complete_replay());
    }
    gap_count += gaps.empty() ? 0 : 1;
    harness.flush_records(3, 100);
    harness.disk.lose_power();
    ASSERT_TRUE(harness.open_log());
    ASSERT_EQ(harness.replay.gaps, gaps);

    // The damaged segments leave the log, and must not come back as recycled ones.
    for (int round = 0; round < 4; ++round) {
      harness.flush_records(10, 5000);
      harness.release_before(harness.acknowledged_sequence);
      ASSERT_TRUE(harness.run_for(5ms));
      harness.disk.lose_power();
      ASSERT_TRUE(harness.open_log());
      ASSERT_NO_FATAL_FAILURE(harness.expect_complete_replay());
    }
  }
  EXPECT_GT(gap_count, 50);
}

}  // namespace
}  // namespace cidrel
