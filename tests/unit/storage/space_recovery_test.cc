// NOSPACE ends once space can be freed, and the state stays within the memory.

#include <gmock/gmock.h>

#include "support/metric_table.h"
#include "unit/storage/storage_harness.h"

namespace cidrel::testing_support {
namespace {

class SpaceRecoveryTest : public testing::Test, public StorageHarness {
 protected:
  double get_metric(const std::string& name) { return collect_metric_table(*storage).at(name); }

  // Each call writes one state file.
  void credit_accounts(uint64_t first, uint64_t count) {
    for (uint64_t number = first; number < first + count; ++number) {
      const Hash128 name = compute_hash128(encode_values(number));
      commit_line(fmt::format("LEDGER.CREDIT id-{} {:x}{:x} 1", storage->get_commit_position(),
                              name.high, name.low));
    }
    write_checkpoint();
  }
  // It lets a merge take `usable_bytes`, and exhausts the disk.
  void limit_disk(uint64_t usable_bytes) {
    file_system.set_capacity(file_system.get_used_bytes() + kReserveBytes / 2 + usable_bytes);
  }
  void open_with_rare_checkpoints() {
    options.storage.checkpoint_interval_bytes = 64 << 20;
    options.storage.disk_reserve_bytes = kReserveBytes;
    options.storage.merge_fan_in = 1000;
    ASSERT_TRUE(open_storage());
  }
  void reopen_with_merges(uint64_t usable_bytes) {
    options.storage.merge_fan_in = 4;
    close_storage();
    limit_disk(usable_bytes);
    ASSERT_TRUE(open_storage());
    run_for(500ms);
  }

  static constexpr uint64_t kReserveBytes = 8 << 20;
};

TEST_F(SpaceRecoveryTest, MergeIsAdmittedByItsOutputAndFreesItsInputsWithoutAWrite) {
  open_with_rare_checkpoints();
  for (int pass = 0; pass < 12; ++pass) credit_accounts(0, 1000);
  const StateSummary summary = storage->get_committed_summary();
  reopen_with_merges(static_cast<uint64_t>(get_metric("state_disk_bytes")) / 2);
  EXPECT_EQ(list_checkpoint_files("state-").size(), 1);
  ASSERT_TRUE(open_storage());
  EXPECT_TRUE(storage->get_committed_summary() == summary);
}

TEST_F(SpaceRecoveryTest, NewerFilesAreMergedIfAllDoNotFit) {
  open_with_rare_checkpoints();
  credit_accounts(0, 2000);
  const double base_bytes = get_metric("state_disk_bytes");
  for (int pass = 0; pass < 30; ++pass) credit_accounts(0, 100);
  reopen_with_merges(static_cast<uint64_t>(base_bytes) * 3 / 4);
  EXPECT_LT(get_metric("state_disk_bytes"), 1.5 * base_bytes);
}

TEST_F(SpaceRecoveryTest, AllFilesAreMergedWhileTheOutputStillFits) {
  open_with_rare_checkpoints();
  credit_accounts(0, 2000);
  const double base_bytes = get_metric("state_disk_bytes");
  credit_accounts(0, 1800);
  reopen_with_merges(static_cast<uint64_t>(1.4 * base_bytes));
  EXPECT_EQ(list_checkpoint_files("state-").size(), 1);
}

// The parameter is whether a checkpoint has the releases before the disk is exhausted.
class ShrunkStateTest : public SpaceRecoveryTest, public testing::WithParamInterface<bool> {};

INSTANTIATE_TEST_SUITE_P(, ShrunkStateTest, testing::Bool());

TEST_P(ShrunkStateTest, ExhaustedDiskFreesTheRecordsOfReleasedHolds) {
  options.history.always_compress = true;
  open_with_rare_checkpoints();
  Bytes account;
  for (uint64_t number = 0; number < 4; ++number)
    account += fmt::format("{:016x}", compute_checksum(encode_values(number)));
  commit_line(fmt::format("LEDGER.CREDIT credit {} 1000000", account));
  const auto commit_for_each_hold = [&](const auto& format_line) {
    for (int first = 0; first < 8000; first += 100) {
      Lines lines;
      for (int number = first; number < first + 100; ++number) lines.push_back(format_line(number));
      ASSERT_TRUE(commit_payload(
          build_payload(commands, lines, {.known_position = storage->get_commit_position()})));
    }
  };
  commit_for_each_hold(
      [&](int number) { return fmt::format("LEDGER.HOLD h{} {} 1", number, account); });
  write_checkpoint();
  const double initial_bytes = get_metric("state_disk_bytes");
  commit_for_each_hold([](int number) { return fmt::format("LEDGER.RELEASE r{0} h{0}", number); });
  if (GetParam()) write_checkpoint();
  limit_disk(kReserveBytes / 4);
  run_for(1s);
  EXPECT_LT(get_metric("state_disk_bytes"), initial_bytes / 10);
  const double merged_bytes = get_metric("state_merge_bytes_total");
  run_for(200ms);
  EXPECT_EQ(get_metric("state_merge_bytes_total"), merged_bytes);
}

TEST_F(SpaceRecoveryTest, MergesOfRequestIdsLeaveHalfOfTheReserve) {
  open_with_rare_checkpoints();
  limit_disk(0);
  for (uint64_t pass = 0; pass < 20; ++pass) credit_accounts(0, 20);
  EXPECT_EQ(get_metric(R"(dedup_written_bytes_total{cause="merge"})"), 0);
  limit_disk(kReserveBytes);
  credit_accounts(0, 20);
  EXPECT_GT(get_metric(R"(dedup_written_bytes_total{cause="merge"})"), 0);
}

TEST_F(SpaceRecoveryTest, IndexOfDueHoldsCountsAsMemory) {
  ASSERT_TRUE(open_storage());
  commit_line("LEDGER.CREDIT credit account 1000");
  for (int number = 0; number < 100; ++number)
    commit_line(fmt::format("LEDGER.HOLD h{0} account 1 EXPIRESAT {0}", number));
  const double initial_bytes = get_metric("state_memory_bytes");
  // The arena's footprint stays the same.
  for (int number = 0; number < 100; ++number)
    commit_line(fmt::format("LEDGER.RELEASE r{0} h{0}", number));
  EXPECT_GE(initial_bytes - get_metric("state_memory_bytes"), 100 * sizeof(OrderedKey));
}

TEST_F(SpaceRecoveryTest, ReleasedHoldsEndTheExhaustionOfTheStatesShare) {
  options.storage.state_memory_bytes = 200 << 10;
  ASSERT_TRUE(open_storage());
  commit_line("LEDGER.CREDIT credit account 1000000");
  int hold_count = 0;
  for (; storage->has_space(); ++hold_count) {
    commit_line(fmt::format("LEDGER.HOLD h{} account 1", hold_count));
    run_for(1ms);
  }
  EXPECT_TRUE(storage->accepts_shrinking_writes());
  for (int number = 0; number < hold_count / 4; ++number)
    commit_line(fmt::format("LEDGER.RELEASE r{0} h{0}", number));
  run_for(20ms);
  EXPECT_TRUE(storage->has_space()) << storage->describe_shortage();
}

TEST_F(SpaceRecoveryTest, ShrinkingWritesNeedTheDiskAndHalfOfTheMemorysReserve) {
  open_with_rare_checkpoints();
  const auto accepts_shrinking_writes_with = [this](uint64_t available_bytes) {
    memory = {.available_bytes = available_bytes, .total_bytes = 1600};
    run_for(20ms);
    EXPECT_FALSE(storage->has_space());
    return storage->accepts_shrinking_writes();
  };
  EXPECT_TRUE(accepts_shrinking_writes_with(50));
  EXPECT_FALSE(accepts_shrinking_writes_with(49));
  limit_disk(0);
  EXPECT_FALSE(accepts_shrinking_writes_with(50));
}

class OvergrownStateTest : public SpaceRecoveryTest {
 protected:
  OvergrownStateTest() {
    options.storage = {.state_memory_bytes = 1 << 20, .maintenance_interval = 5ms};
    options.dedup = {};
    options.history = {};
    memory = {.available_bytes = 100 << 20, .total_bytes = 512 << 20};
  }

  // Returns false once execution stays blocked.
  bool grow_state(uint64_t byte_count) {
    const double end_bytes = get_metric("state_memory_bytes") + static_cast<double>(byte_count);
    while (get_metric("state_memory_bytes") < end_bytes) {
      Lines lines;
      for (int count = 0; count < 1000; ++count, ++account_count_)
        lines.push_back(fmt::format("LEDGER.CREDIT {0} {0:0128} 1", account_count_));
      const BatchHeader header{.known_position = storage->get_commit_position()};
      if (!commit_payload(build_payload(commands, lines, header))) return false;
      run_for(5ms);
    }
    return true;
  }

  uint64_t account_count_ = 0;
};

TEST_F(OvergrownStateTest, ExecutionStopsOnlyWhileMemoryIsLow) {
  ASSERT_TRUE(open_storage());
  EXPECT_TRUE(grow_state(32 << 20));
  EXPECT_FALSE(grow_state(48 << 20));
  memory.available_bytes = 400 << 20;
  EXPECT_TRUE(grow_state(1 << 20));
}

}  // namespace
}  // namespace cidrel::testing_support
