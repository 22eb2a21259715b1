// Expected failures. Each has a file in journal/bugs.

#include <gtest/gtest-spi.h>

#include "state/program_identity.h"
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

// See mass_expiry_causes_nospace.md.
TEST(StateIssueTest, KnownIssueWritesThatCloseManyHoldsStayInMemory) {
  const uint64_t budget_bytes = 2 * measure_memory_after_expiry(1);
  const uint64_t memory_bytes = measure_memory_after_expiry(64);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(memory_bytes, budget_bytes), "memory_bytes");
}

// See widened_validation_stops_old_replicas.md.
TEST(StateIssueTest, KnownIssueWiderValidationChangesNoFingerprint) {
  struct LenientLedger final : Ledger {
    Status validate_command(const ParsedCommand& /*command*/) const override { return {}; }
  } const lenient_ledger;
  const Ledger ledger;
  const bool is_unknown = has_unknown_command(
      CommandTable(ledger),
      *build_payload(CommandTable(lenient_ledger), {"LEDGER.TRANSFER id a a 1"}));
  const bool do_nodes_agree =
      compute_command_fingerprint(lenient_ledger) == compute_command_fingerprint(ledger);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_unknown && do_nodes_agree), "do_nodes_agree");
}

}  // namespace
}  // namespace cidrel::testing_support
