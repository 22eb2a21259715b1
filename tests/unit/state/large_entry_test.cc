#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "unit/state/ledger_executor.h"

namespace cidrel::testing_support {
namespace {

// BITMAP.SET sets one byte in one of `key_count` values of the largest size.
class BitmapStore final : public StateMachine {
 public:
  explicit BitmapStore(uint64_t key_count) : key_count_(key_count) {}

  std::string_view get_name() const override { return "bitmap/1"; }
  std::vector<CommandSpec> list_commands() const override {
    return {{kFirstApplicationOpcode,
             "BITMAP.SET",
             CommandKind::kWrite,
             "Sets a byte.",
             {{"offset", ArgumentType::kInteger, 0, kMaxValueBytes - 1}}}};
  }
  std::vector<std::string_view> list_statuses() const override { return {}; }
  void apply_write(const ParsedCommand& command, StateWriter& state,
                   ReplyWriter& reply) const override {
    const uint64_t offset = command.arguments[0].integer;
    const Bytes key = std::to_string(offset % key_count_);
    Bytes value(state.find(key).value_or(""));
    value.resize(kMaxValueBytes);
    value[offset] = 1;
    state.put(key, value);
    reply.add_status(kStatusOk);
  }
  void apply_read(const ParsedCommand&, StateReader&, ReplyWriter&) const override {}

 private:
  uint64_t key_count_;
};

struct TableBuilder : CommitObserver {
  void handle_write(Position, int64_t, ByteView, uint32_t, ByteView) override {}
  void handle_entry(const StateSummary&, ByteView mutations) override {
    while (const auto mutation = Mutation::take_first(mutations)) table.apply(*mutation, nullptr);
  }
  StateTable table;
};

struct BitmapExecutor {
  explicit BitmapExecutor(uint64_t key_count) : store(key_count) {}

  bool execute_updates(LogIndex index, int first_offset, int count) {
    Lines lines;
    for (int offset = first_offset; offset < first_offset + count; ++offset) {
      lines.push_back(fmt::format("BITMAP.SET id{} {}", offset, offset));
    }
    return executor.execute({index}, build_payload(commands, lines), nullptr);
  }

  LedgerExecutor environment;
  BitmapStore store;
  CommandTable commands{store};
  Executor executor{commands, environment.hasher, environment.index};
};

TEST(LargeEntryTest, RepeatedUpdatesOfLargeValuesHaveBoundedUndoAndRedoLogs) {
  BitmapExecutor state(2);
  Executor& executor = state.executor;
  ASSERT_TRUE(state.execute_updates({1}, 0, 1));
  const Hash128 first_hash = executor.get_table().get_hash();
  ASSERT_TRUE(state.execute_updates({2}, 1, 300));
  EXPECT_LT(executor.get_speculative_bytes(), 10U << 20);
  executor.roll_back({1});
  EXPECT_EQ(executor.get_table().get_hash(), first_hash);

  ASSERT_TRUE(state.execute_updates({2}, 1, 300));
  TableBuilder builder;
  executor.commit({2}, builder);
  EXPECT_EQ(builder.table.get_hash(), executor.get_table().get_hash());
}

// An expected failure: see journal/bugs/one_batch_of_large_values_exceeds_memory_limit.md.
TEST(LargeEntryTest, KnownIssueEntryThatChangesManyLargeValuesHoldsCopiesOfAll) {
  BitmapExecutor state(300);
  ASSERT_TRUE(state.execute_updates({1}, 0, 300));
  const uint64_t speculative_bytes = state.executor.get_speculative_bytes();
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(speculative_bytes, 10U << 20), "speculative_bytes");
}

}  // namespace
}  // namespace cidrel::testing_support
