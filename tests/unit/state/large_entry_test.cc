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
    // A compatible program may reach the same state by other mutations.
    if (has_redundant_mutations) {
      state.put("scratch", value);
      state.erase(key);
      state.erase("scratch");
    }
    for (int part = 0; part < small_value_count; ++part)
      state.put(fmt::format("{}/{}", key, part), Bytes(1000, 'x'));
    for (int part = 0; part < auxiliary_value_count; ++part)
      state.set_auxiliary(fmt::format("{}/{}", key, part), Bytes(1000, 'x'));
    if (small_value_count + auxiliary_value_count == 0) state.put(key, value);
    reply.add_status(kStatusOk);
  }
  void apply_read(const ParsedCommand&, StateReader&, ReplyWriter&) const override {}

  bool has_redundant_mutations = false;
  int small_value_count = 0;      // If not 0, a write stores these instead of its large value.
  int auxiliary_value_count = 0;  // Likewise.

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
  DedupIndex dedup_index{DedupOptions(), environment.file_system, "/index",
                         environment.runner_factory, 2};
  Executor executor{commands, environment.hasher, dedup_index};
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

// Returns the replies to a pipeline of updates from `first_offset` to `end_offset`.
Lines execute_pipeline(BitmapExecutor& state, int first_offset, int end_offset,
                       const BatchAttributes& attributes) {
  BatchBuilder builder(attributes);
  builder.begin_segment({.stream_id = 1, .first_sequence = static_cast<uint64_t>(first_offset)});
  for (int offset = first_offset; offset < end_offset; ++offset) {
    builder.add_command(*state.commands.find_command("BITMAP.SET"),
                        *encode_line(state.commands, fmt::format("BITMAP.SET id{0} {0}", offset)));
    builder.mark_deferrable();
  }
  builder.end_segment();
  Bytes results;
  EXPECT_TRUE(state.executor.execute({state.executor.get_executed().point.index + 1},
                                     std::make_shared<const Bytes>(builder.finish({})), &results));
  return format_results(state.commands, results);
}

TEST(LargeEntryTest, EntryThatChangesManyLargeValuesDefersItsLaterWrites) {
  constexpr int kCount = 300;
  BitmapExecutor state(kCount);
  TableBuilder builder;
  for (int offset = 0, entry_count = 0; offset < kCount; ++entry_count) {
    ASSERT_LT(entry_count, 20);
    for (const std::string& reply :
         execute_pipeline(state, offset, kCount, {.has_exact_since = true})) {
      if (reply == "reading" || reply == "skipped") continue;
      ASSERT_EQ(reply, fmt::format("{} ok", ++offset));
    }
    EXPECT_EQ(state.executor.get_executed().position.value, offset);
    EXPECT_LT(state.executor.get_speculative_bytes(), 10U << 20);
    state.executor.commit(state.executor.get_executed().point.index, builder);
  }
}

TEST(LargeEntryTest, ProgramsWithTheSameStatesDeferTheSameWrites) {
  BitmapExecutor state(100);
  BitmapExecutor redundant_state(100);
  redundant_state.store.has_redundant_mutations = true;
  const Lines replies = execute_pipeline(state, 0, 100, {.has_exact_since = true});
  EXPECT_EQ(replies.back(), "skipped");
  EXPECT_EQ(execute_pipeline(redundant_state, 0, 100, {.has_exact_since = true}), replies);
}

TEST(LargeEntryTest, EntryThatChangesManySmallValuesDefersItsLaterWrites) {
  BitmapExecutor state(100);
  BitmapExecutor redundant_state(100);
  state.store.small_value_count = redundant_state.store.small_value_count = 128;
  redundant_state.store.has_redundant_mutations = true;
  const Lines replies = execute_pipeline(state, 0, 100, {.has_exact_since = true});
  EXPECT_LT(state.executor.get_speculative_bytes(), 10U << 20);
  EXPECT_EQ(execute_pipeline(redundant_state, 0, 100, {.has_exact_since = true}), replies);
}

// See journal/bugs/one_batch_of_large_values_exceeds_memory_limit.md.
TEST(LargeEntryTest, KnownIssueEntryThatChangesManyAuxiliaryValuesHoldsCopiesOfAll) {
  BitmapExecutor state(100);
  state.store.auxiliary_value_count = 128;
  execute_pipeline(state, 0, 100, {.has_exact_since = true});
  const uint64_t speculative_bytes = state.executor.get_speculative_bytes();
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(speculative_bytes, 10U << 20), "speculative_bytes");
}

TEST(LargeEntryTest, UnchangedSmallValuesTakeLittleMemory) {
  BitmapExecutor state(100);
  state.store.small_value_count = 128;
  TableBuilder builder;
  execute_pipeline(state, 0, 100, {});
  state.executor.commit({1}, builder);
  EXPECT_EQ(execute_pipeline(state, 100, 200, {.has_exact_since = true}).back(), "200 ok");
  EXPECT_LT(state.executor.get_speculative_bytes(), 10U << 20);
}

TEST(LargeEntryTest, KnownIssueEntryOfAnEarlierReleaseHoldsCopiesOfAllLargeValues) {
  BitmapExecutor state(300);
  execute_pipeline(state, 0, 300, {});
  const uint64_t speculative_bytes = state.executor.get_speculative_bytes();
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(speculative_bytes, 10U << 20), "speculative_bytes");
}

TEST(LargeEntryTest, EntryOfAnEarlierReleaseDefersNoWriteForItsSize) {
  BitmapExecutor state(100);
  EXPECT_EQ(execute_pipeline(state, 0, 100, {}).back(), "100 ok");
}

}  // namespace
}  // namespace cidrel::testing_support
