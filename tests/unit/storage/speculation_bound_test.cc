#include <gtest/gtest.h>

#include "unit/storage/storage_harness.h"

namespace cidrel::testing_support {
namespace {

TEST(SpeculationBoundTest, UndoLogsPauseExecutionUntilTheyCommit) {
  StorageHarness harness;
  harness.options.storage.speculative_memory_bytes = 10'000;
  ASSERT_TRUE(harness.open_storage());
  const std::string account(Ledger::kMaxAccountNameBytes, 'a');
  harness.commit_line("LEDGER.CREDIT funds " + account + " 100");
  harness.commit_line("LEDGER.HOLD h " + account + " 1");
  StorageEngine& storage = *harness.storage;
  // Each command has about 10 bytes, and its undo and redo logs about 650.
  const auto execute_adjustments = [&](LogIndex index) {
    Lines lines;
    for (int count = 0; count < 20; ++count) {
      lines.push_back(fmt::format("LEDGER.ADJUSTHOLD {}-{} h {}", index, count, 1 + count));
    }
    return storage.execute({index}, build_payload(harness.commands, lines), nullptr);
  };
  ASSERT_TRUE(execute_adjustments({3}));
  EXPECT_FALSE(execute_adjustments({4}));
  storage.commit({3}, {});
  ASSERT_TRUE(execute_adjustments({4}));
  storage.roll_back({3});
  EXPECT_TRUE(execute_adjustments({4}));
}

}  // namespace
}  // namespace cidrel::testing_support
