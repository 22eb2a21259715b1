// Commands of a state machine that exceed the limits on keys, values and replies.

#include <gmock/gmock.h>

#include "unit/state/ledger_executor.h"

namespace cidrel::testing_support {
namespace {

// LIMIT.WRITE changes the state in every way, and then calls `function` with `size` bytes.
struct OversizedLedger final : Ledger {
  std::vector<CommandSpec> list_commands() const override {
    const ArgumentSpec function{"function", ArgumentType::kBytes, 1, 64};
    const ArgumentSpec size{"size", ArgumentType::kInteger, 0, 1 << 20};
    const ArgumentSpec count{"count", ArgumentType::kInteger, 0, 1000};
    std::vector<CommandSpec> commands = Ledger::list_commands();
    commands.push_back({kFirstExtensionOpcode,
                        "LIMIT.WRITE",
                        CommandKind::kWrite,
                        "",
                        {function, size, count},
                        40});
    commands.push_back(
        {kFirstExtensionOpcode + 1, "LIMIT.GET", CommandKind::kRead, "", {size}, 20});
    return commands;
  }
  void apply_write(const ParsedCommand& command, StateWriter& state,
                   ReplyWriter& reply) const override {
    if (command.spec->opcode != kFirstExtensionOpcode)
      return Ledger::apply_write(command, state, reply);
    Bytes large_value(command.request_id);
    large_value.resize(kMaxValueBytes);
    for (uint64_t index = 0; index < command.arguments[2].integer; ++index)
      state.put("large", large_value);
    state.put("small", command.request_id);
    state.erase("alice");
    state.unpin("hold");
    state.set_ordered({1, state.get_position()}, "due");
    state.pin("note");
    reply.add_status(kStatusOk);

    const ByteView function = command.arguments[0].bytes;
    const Bytes bytes(command.arguments[1].integer, 'x');
    if (function == "put") state.put("key", bytes);
    if (function == "put_key") state.put(bytes, "value");
    if (function == "erase") state.erase(bytes);
    if (function == "pin") state.pin(bytes);
    if (function == "update_pinned") state.update_pinned("hold", bytes);
    if (function == "set_auxiliary") state.set_auxiliary(bytes, "value");
    if (function == "set_ordered") state.set_ordered({2, state.get_position()}, bytes);
    if (function == "reply") reply.add_bytes(bytes);
    if (function == "transfer") apply_transfer(state, "bob", "bob", 1, reply);
  }
  void apply_read(const ParsedCommand& command, StateReader& state,
                  ReplyWriter& reply) const override {
    if (command.spec->opcode < kFirstExtensionOpcode)
      return Ledger::apply_read(command, state, reply);
    const Bytes key(command.arguments[0].integer, 'x');
    if (key.size() <= kMaxKeyBytes) return reply.add_bytes(key);
    reply.add_bytes(state.find(key).value_or("absent"));
  }
};

class DeclinedWriteTest : public testing::Test, protected LedgerExecutor {
 protected:
  Lines run_batch(const Lines& lines) {
    Bytes results;
    EXPECT_TRUE(own_executor_.execute({own_executor_.get_executed().point.index + 1},
                                      build_payload(own_commands_, lines), &results));
    return format_results(own_commands_, results);
  }
  Hash128 get_table_hash() const { return own_executor_.get_table().get_hash(); }
  void expect_equal_redo_log() {
    own_executor_.commit(own_executor_.get_executed().point.index, *this);
    EXPECT_EQ(committed_table.get_hash(), get_table_hash());
  }
  void handle_write(Position, int64_t, ByteView, uint32_t, ByteView) override {}

  OversizedLedger own_ledger_;
  CommandTable own_commands_{own_ledger_};
  Executor own_executor_{own_commands_, hasher, index};
};

TEST_F(DeclinedWriteTest, WriteBeyondALimitCommitsWithoutAnEffect) {
  run_batch({"LEDGER.CREDIT credit alice 100", "LEDGER.HOLD hold alice 10"});
  const Hash128 hash = get_table_hash();
  int position = 2;
  for (const char* arguments : {"put 131073", "put_key 1024", "pin 131073", "update_pinned 131073",
                                "set_auxiliary 1024", "set_ordered 131073", "reply 160"}) {
    const std::string line = fmt::format("LIMIT.WRITE id{} {} 1", ++position, arguments);
    const std::string reply = fmt::format("{} size_limit_exceeded", position);
    EXPECT_EQ(run_batch({line, line}), (Lines{reply, reply})) << line;
    EXPECT_EQ(get_table_hash(), hash) << line;
  }
  EXPECT_EQ(run_batch({"LIMIT.WRITE same transfer 0 0", "LEDGER.DUEHOLDS 5 5",
                       "LEDGER.CAPTURE capture hold 10"}),
            (Lines{"10 same_account", "10 ok *0", "11 ok 90 0"}));
  expect_equal_redo_log();
}

TEST_F(DeclinedWriteTest, WriteAtALimitSucceeds) {
  EXPECT_EQ(run_batch({"LIMIT.WRITE a put 131072 0", "LIMIT.WRITE b put_key 1023 0",
                       "LIMIT.WRITE c erase 1024 0"}),
            (Lines{"1 ok", "2 ok", "3 ok"}));
}

// A later program may widen that bound, and must replay the write with the same effect.
TEST_F(DeclinedWriteTest, DeclaredReplyBoundDoesNotDeclineAWrite) {
  EXPECT_EQ(run_batch({"LIMIT.WRITE a reply 100 0"}), Lines{"1 ok " + std::string(100, 'x')});
}

// 200 values of 128 KiB make the transaction compact its logs within each command.
TEST_F(DeclinedWriteTest, EarlierWritesOfTheEntrySurviveACompaction) {
  const Hash128 empty_hash = get_table_hash();
  run_batch({"LIMIT.WRITE a put 1 200"});
  const Hash128 hash = get_table_hash();
  own_executor_.roll_back({});
  for (const bool is_committed : {false, true}) {
    ASSERT_EQ(get_table_hash(), empty_hash);
    EXPECT_EQ(run_batch({"LIMIT.WRITE a put 1 200", "LIMIT.WRITE b put 131073 200"}),
              (Lines{"1 ok", "2 size_limit_exceeded"}));
    EXPECT_EQ(get_table_hash(), hash);
    if (!is_committed) own_executor_.roll_back({});
  }
  expect_equal_redo_log();
}

TEST_F(DeclinedWriteTest, ReadBeyondALimitIsAnswered) {
  EXPECT_EQ(run_batch({"LIMIT.GET 1024", "LIMIT.GET 100", "LIMIT.GET 1"}),
            (Lines{"0 absent", "ERR", "0 x"}));
}

}  // namespace
}  // namespace cidrel::testing_support
