#include <gmock/gmock.h>

#include "unit/state/ledger_executor.h"

namespace cidrel::testing_support {
namespace {

struct PinningLedger : Ledger {
  std::vector<CommandSpec> list_commands() const override {
    std::vector<CommandSpec> commands = Ledger::list_commands();
    commands.push_back({kFirstExtensionOpcode,
                        "EXTENSION.PIN",
                        CommandKind::kWrite,
                        "",
                        {{"value", ArgumentType::kBytes, 1, 1000}}});
    return commands;
  }
  void apply_write(const ParsedCommand& command, StateWriter& state,
                   ReplyWriter& reply) const override {
    if (command.spec->opcode != kFirstExtensionOpcode)
      return Ledger::apply_write(command, state, reply);
    state.pin(command.arguments[0].bytes);
    reply.add_status(kStatusOk);
  }
};

class ExtensionPinTest : public testing::Test, protected LedgerExecutor {
 protected:
  // Returns the reply without its position.
  std::string run_line(const std::string& line, uint8_t batch_version = kBatchFormatVersion) {
    Bytes results;
    EXPECT_TRUE(extension_executor_.execute(
        {++index_}, build_payload(extension_commands_, {line}, {.version = batch_version}),
        &results));
    const std::string reply = format_results(extension_commands_, results).at(0);
    return reply.substr(reply.find(' ') + 1);
  }

  PinningLedger extension_;
  CommandTable extension_commands_{extension_};
  Executor extension_executor_{extension_commands_, hasher, index};
  LogIndex index_;
};

TEST_F(ExtensionPinTest, PinnedValueOfAnExtensionIsNoHold) {
  run_line("LEDGER.CREDIT credit alice 100");
  run_line("LEDGER.HOLD hold alice 10");
  for (const Bytes& value :
       {Bytes("20270108alice"), Bytes("DE42"), Bytes(1000, 'x'),
        encode_values(uint64_t{0}) + "alice", encode_values(uint64_t{1}) + "bob"}) {
    const std::string id = fmt::format("pin-{}", index_);
    ASSERT_EQ(run_line(fmt::format("EXTENSION.PIN {} {}", id, value)), "ok");
    for (const std::string& line : {fmt::format("LEDGER.CAPTURE a{0} {0} 1 TO shop", id),
                                    fmt::format("LEDGER.RELEASE b{0} {0}", id),
                                    fmt::format("LEDGER.ADJUSTHOLD c{0} {0} 1", id),
                                    fmt::format("LEDGER.TRANSACTION d{0} RELEASE {0}", id),
                                    fmt::format("LEDGER.GETHOLD {}", id)}) {
      ASSERT_THAT(run_line(line), testing::StartsWith("hold_not_found")) << line;
    }
  }
  EXPECT_EQ(run_line("LEDGER.CAPTURE capture hold 10"), "ok 90 0");
}

TEST_F(ExtensionPinTest, BatchOfAnEarlierReleaseKeepsItsReply) {
  run_line("EXTENSION.PIN pin 20270108alice", 3);
  EXPECT_EQ(run_line("LEDGER.TRANSACTION capture CAPTURE pin 7 TO shop", 3), "ok 0");
  EXPECT_EQ(run_line("LEDGER.BALANCE shop"), "ok 7 0");
}

}  // namespace
}  // namespace cidrel::testing_support
