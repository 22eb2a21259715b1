// Expected failures. Each has a file in journal/bugs.

#include <gtest/gtest-spi.h>

#include "state/program_identity.h"
#include "unit/state/ledger_executor.h"

namespace cidrel::testing_support {
namespace {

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
