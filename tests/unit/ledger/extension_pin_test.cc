#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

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

// Uses apply_extension_write() and apply_extension_read().
struct NoteLedger final : Ledger {
  enum : Opcode { kPin = kFirstExtensionOpcode, kUpdate, kUnpin, kGet };

  std::vector<CommandSpec> list_commands() const override {
    const ArgumentSpec id{"id", ArgumentType::kBytes, 1, 100};
    const ArgumentSpec value{"value", ArgumentType::kBytes, 1, 100};
    std::vector<CommandSpec> commands = Ledger::list_commands();
    commands.push_back({kPin, "NOTE.PIN", CommandKind::kWrite, "", {value}});
    commands.push_back({kUpdate, "NOTE.UPDATE", CommandKind::kWrite, "", {id, value}});
    commands.push_back({kUnpin, "NOTE.UNPIN", CommandKind::kWrite, "", {id}});
    commands.push_back({kGet, "NOTE.GET", CommandKind::kRead, "", {id}, 200});
    return commands;
  }
  void apply_extension_write(const ParsedCommand& command, StateWriter& state,
                             ReplyWriter& reply) const override {
    const auto& arguments = command.arguments;
    if (command.spec->opcode == kPin) state.pin(arguments[0].bytes);
    if (command.spec->opcode == kUpdate)
      state.update_pinned(arguments[0].bytes, arguments[1].bytes);
    if (command.spec->opcode == kUnpin) state.unpin(arguments[0].bytes);
    reply.add_status(kStatusOk);
  }
  void apply_extension_read(const ParsedCommand& command, StateReader& state,
                            ReplyWriter& reply) const override {
    reply.add_bytes(state.find_pinned(command.arguments[0].bytes).value_or("absent"));
  }
};

TEST(ExtensionStateTest, NotesAndHoldsAreInvisibleToEachOther) {
  LedgerExecutor environment;
  const NoteLedger ledger;
  const CommandTable commands(ledger);
  Executor executor(commands, environment.hasher, environment.index);
  const auto run_line = [&](const std::string& line) {
    Bytes results;
    EXPECT_TRUE(executor.execute({executor.get_executed().point.index + 1},
                                 build_payload(commands, {line}), &results));
    return format_results(commands, results).at(0);
  };
  const Bytes hold_value = encode_values(uint64_t{20}) + "alice";
  const Bytes smaller_hold_value = encode_values(uint64_t{1}) + "alice";
  run_line("LEDGER.CREDIT credit alice 100");
  run_line("LEDGER.HOLD hold alice 20");
  run_line("NOTE.PIN note " + hold_value);
  EXPECT_EQ(run_line("NOTE.GET note"), "3 " + hold_value);
  EXPECT_EQ(run_line("LEDGER.CAPTURE a note 1 TO shop"), "4 hold_not_found 0 0");
  run_line("NOTE.UPDATE b note " + smaller_hold_value);
  EXPECT_EQ(run_line("NOTE.GET note"), "5 " + smaller_hold_value);
  EXPECT_EQ(run_line("LEDGER.GETHOLD note"), "5 hold_not_found");
  run_line("NOTE.UNPIN c note");
  EXPECT_EQ(run_line("NOTE.GET note"), "6 absent");

  EXPECT_EQ(run_line("NOTE.GET hold"), "6 absent");
  run_line("NOTE.UPDATE d hold text");
  run_line("NOTE.UNPIN e hold");
  EXPECT_EQ(run_line("LEDGER.CAPTURE f hold 20"), "9 ok 80 0");
}

class MarkedExtensionPinTest : public ExtensionPinTest {
 protected:
  // Like run_line(), as a proxy logs an extension's write from cluster version 3 on.
  std::string run_marked_line(const std::string& line) {
    const Bytes canonical = kExtensionMarker + *encode_line(extension_commands_, line);
    Bytes results;
    EXPECT_TRUE(extension_executor_.execute(
        {++index_}, std::make_shared<const Bytes>(encode_values(BatchHeader(), canonical)),
        &results));
    return format_results(extension_commands_, results).at(0);
  }

  const Bytes hold_value_ = encode_values(uint64_t{100}) + "alice";
};

TEST_F(MarkedExtensionPinTest, ValueThatSpellsAnOpenHoldIsNoHold) {
  run_line("LEDGER.CREDIT credit alice 100");
  run_line("LEDGER.HOLD hold alice 100");
  ASSERT_EQ(run_marked_line("EXTENSION.PIN note " + hold_value_), "3 ok");
  for (const char* line :
       {"LEDGER.CAPTURE a note 100 TO bob", "LEDGER.RELEASE b note", "LEDGER.ADJUSTHOLD c note 1",
        "LEDGER.TRANSACTION d RELEASE note", "LEDGER.GETHOLD note"}) {
    EXPECT_THAT(run_line(line), testing::StartsWith("hold_not_found")) << line;
  }
  EXPECT_EQ(run_line("LEDGER.CAPTURE capture hold 100"), "ok 0 0");
}

TEST(PinnedRecordTest, ExtensionPinKeepsThePositionsThatEarlierReleasesRead) {
  for (const Position superseded_position : {Position{}, Position{3}}) {
    AppendBuffer buffer;
    const ByteView encoded =
        encode_pinned_record({{11}, 7, "reply", superseded_position, true}, "value", buffer);
    EXPECT_TRUE(decode_pinned_record(encoded).request.has_extension_pin);
    ByteReader reader(encoded);
    Position stored_position;
    EXPECT_EQ(internal::read_positions(reader, stored_position), 11U);
    EXPECT_EQ(stored_position, superseded_position);
    EXPECT_EQ(reader.get_remainder(), encode_values(uint64_t{7}, ByteView("reply")) + "value");
  }
}

TEST_F(MarkedExtensionPinTest, RetryWithTheMarkerIsTheSameCommand) {
  ASSERT_EQ(run_line("EXTENSION.PIN note text"), "ok");
  EXPECT_EQ(run_marked_line("EXTENSION.PIN note text"), "1 ok");
  EXPECT_EQ(run_marked_line("EXTENSION.PIN note other"), "IDCONFLICT");
}

TEST_F(MarkedExtensionPinTest, WriteWithoutTheMarkerKeepsItsEffect) {
  run_line("LEDGER.CREDIT credit alice 100");
  run_line("LEDGER.HOLD hold alice 100");
  run_line("EXTENSION.PIN note " + hold_value_);
  EXPECT_EQ(run_line("LEDGER.CAPTURE capture note 100"), "ok 0 0");
}

// See journal/bugs/extension_pin_is_captured_as_hold.md.
TEST_F(MarkedExtensionPinTest, KnownIssueValuePinnedBeforeTheUpgradeStaysCapturable) {
  run_line("LEDGER.CREDIT credit alice 100");
  run_line("LEDGER.HOLD hold alice 100");
  run_line("EXTENSION.PIN note " + hold_value_);
  ASSERT_EQ(run_marked_line("EXTENSION.PIN later text"), "4 ok");
  const std::string reply = run_line("LEDGER.CAPTURE capture note 100 TO bob");
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(reply, testing::StartsWith("hold_not_found")), "ok 0 0");
}

}  // namespace
}  // namespace cidrel::testing_support
