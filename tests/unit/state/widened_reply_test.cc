// A state machine with values and replies of 128 KiB.

#include <gmock/gmock.h>

#include "unit/state/ledger_executor.h"

namespace cidrel::testing_support {
namespace {

struct WideReplyLedger : Ledger {
  std::vector<CommandSpec> list_commands() const override {
    constexpr ArgumentSpec kKey{"key", ArgumentType::kBytes, 1, 64};
    std::vector<CommandSpec> commands = Ledger::list_commands();
    commands.push_back({kFirstExtensionOpcode, "LARGE.FILL", CommandKind::kWrite, "", {kKey}});
    commands.push_back({kFirstExtensionOpcode + 1,
                        "LARGE.GET",
                        CommandKind::kRead,
                        "",
                        {kKey},
                        kMaxValueBytes + 32});
    return commands;
  }
  // Sets the key to its request ID, padded to the largest size.
  void apply_write(const ParsedCommand& command, StateWriter& state,
                   ReplyWriter& reply) const override {
    Bytes value(command.request_id);
    value.resize(kMaxValueBytes);
    state.put(command.arguments[0].bytes, value);
    reply.add_status(kStatusOk);
  }
  void apply_read(const ParsedCommand& command, StateReader& state,
                  ReplyWriter& reply) const override {
    reply.add_bytes(state.find(command.arguments[0].bytes).value_or(""));
  }
};

class WidenedReplyTest : public testing::Test, protected LedgerExecutor {
 protected:
  Lines run_batch(const Lines& lines) {
    Bytes results;
    EXPECT_TRUE(large_executor_.execute({large_executor_.get_executed().point.index + 1},
                                        build_payload(large_commands_, lines), &results));
    return format_results(large_commands_, results);
  }

  WideReplyLedger large_ledger_;
  CommandTable large_commands_{large_ledger_};
  Executor large_executor_{large_commands_, hasher, index};
};

TEST_F(WidenedReplyTest, BatchThatAProgramWithSmallerRepliesLoggedKeepsItsWrites) {
  Lines lines(20, "LARGE.GET key");
  lines.insert(lines.begin(), "LARGE.FILL first key");
  lines.emplace_back("LOG.APPEND last x");
  Lines expected_replies(20, "TIMEOUT");
  expected_replies.insert(expected_replies.begin(), "1 ok");
  expected_replies.emplace_back("2 ok");
  EXPECT_TRUE(has_unknown_command(large_commands_, *build_payload(large_commands_, lines)));
  EXPECT_EQ(run_batch(lines), expected_replies);
  EXPECT_FALSE(large_executor_.has_skipped_unknown_command());
}

}  // namespace
}  // namespace cidrel::testing_support
