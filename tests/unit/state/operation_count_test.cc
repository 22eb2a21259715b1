#include <gtest/gtest.h>

#include "ledger/ledger.h"
#include "unit/state/command_text.h"

namespace cidrel::testing_support {
namespace {

struct TwoOperationLedger : Ledger {
  Status validate_command(const ParsedCommand& command) const override {
    const uint64_t count = command.get_operations().integer;
    return count == 2 ? Status() : make_error("got {} operations", count);
  }
};

TEST(OperationCountTest, ValidationSeesTheSameCountAtAProxyAndAtAReplica) {
  const TwoOperationLedger ledger;
  const CommandTable commands(ledger);
  const Result<Bytes> refused = encode_line(commands, "LEDGER.TRANSACTION id RELEASE a MEMO x");
  ASSERT_FALSE(refused);
  EXPECT_EQ(refused.get_error().message, "got 1 operations");
  const Result<Bytes> accepted = encode_line(commands, "LEDGER.TRANSACTION id RELEASE a RELEASE b");
  ASSERT_TRUE(accepted);
  ParsedCommand command;
  EXPECT_TRUE(commands.decode_command(*accepted, command));
}

}  // namespace
}  // namespace cidrel::testing_support
