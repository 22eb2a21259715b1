// Writes that each close many holds, under a retention limit.

#include <gtest/gtest.h>

#include "unit/state/ledger_executor.h"

namespace cidrel::testing_support {
namespace {

// Returns the index's memory after 64 writes that each close `holds_per_write` holds.
uint64_t measure_memory_after_expiry(int holds_per_write) {
  constexpr int kCount = 64;
  LedgerExecutor state;
  state.set_retention(1'000'000, 1'000'000);
  state.execute_line("LEDGER.CREDIT credit alice 1000000");
  for (int write = 0; write < kCount; ++write) {
    for (int hold = 0; hold < kCount; ++hold)
      state.execute_line(fmt::format("LEDGER.HOLD h{}-{} alice 1 EXPIRESAT 1", write, hold));
    state.commit_and_seal();
  }
  for (int write = 0; write < kCount; ++write) {
    std::string line = fmt::format("LEDGER.EXPIRE e{} 1", write);
    for (int hold = 0; hold < holds_per_write; ++hold) line += fmt::format(" h{}-{}", write, hold);
    state.execute_line(line);
    state.commit_and_seal();
  }
  return state.index.get_memory_bytes() - state.index.get_run_memory_bytes();
}

TEST(MassExpiryTest, WritesThatCloseManyHoldsStayWithinTheMemoryBudget) {
  const uint64_t budget_bytes = 2 * measure_memory_after_expiry(1);
  const uint64_t memory_bytes = measure_memory_after_expiry(64);
  EXPECT_LT(memory_bytes, budget_bytes);
}

}  // namespace
}  // namespace cidrel::testing_support
