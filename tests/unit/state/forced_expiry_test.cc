#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "unit/state/ledger_executor.h"
#include "unit/state/random_commands.h"

namespace cidrel::testing_support {
namespace {

using testing::ElementsAre;

struct ExpiringExecutor : LedgerExecutor {
  // As a proxy builds it now.
  SharedBytes build_current_batch(const Lines& lines, BatchKind kind = BatchKind::kNormal) const {
    BatchBuilder builder;
    ParsedCommand command;
    for (const std::string& line : lines) {
      const Bytes canonical = *encode_line(commands, line);
      commands.decode_command(canonical, command);
      builder.add_command(*command.spec, canonical);
    }
    builder.add_trailer({.known_index = get_executed_index()});
    return std::make_shared<const Bytes>(
        builder.finish({.kind = kind, .known_position = get_tail()}));
  }
  std::string execute_current_line(const std::string& line) {
    return execute_payload(build_current_batch({line})).at(0);
  }
  void append_entries(int count) {
    for (int number = 0; number < count; ++number) {
      execute_current_line(fmt::format("LOG.APPEND id{} x", get_tail() + 1));
    }
  }
  // Returns whether the leader proposes an expiry during NOSPACE, and executes it.
  bool force_expiry() {
    execute_payload(build_current_batch({"LOG.TAIL"}, BatchKind::kLookupOnly));
    commit_and_seal();
    const std::optional<Bytes> payload = executor.propose_forced_expiry();
    if (payload) execute_payload(std::make_shared<const Bytes>(*payload));
    commit_and_seal();
    return payload.has_value();
  }
};

class ForcedExpiryTest : public testing::Test, public ExpiringExecutor {};

TEST_F(ForcedExpiryTest, ExpiresOnlyDuringNoSpaceAndKeepsTheWindowAndTheBatchAge) {
  append_entries(100);
  set_retention(10, 20);
  commit_and_seal();
  EXPECT_EQ(executor.propose_forced_expiry(), std::nullopt);
  ASSERT_TRUE(force_expiry());
  EXPECT_EQ(executor.get_committed().dedup_floor, Position{70});
  EXPECT_FALSE(force_expiry());
  EXPECT_EQ(execute_current_line("REQUEST.GET id70"), "null");
  EXPECT_EQ(execute_current_line("LOG.APPEND id71 x"), "71 ok");
  EXPECT_EQ(execute_current_line("LOG.APPEND new x"), "101 ok");
}

TEST_F(ForcedExpiryTest, WritesThatFreeMemoryDoNotPostponeIt) {
  append_entries(100);
  set_retention(10, 20);
  EXPECT_EQ(executor.propose_forced_expiry(/*accepts_only_shrinking_writes=*/true), std::nullopt);
  execute_payload(build_current_batch({"LOG.APPEND refused x"}, BatchKind::kLookupOnly));
  execute_current_line("LEDGER.RELEASE first hold");
  commit_and_seal();
  EXPECT_EQ(executor.propose_forced_expiry(), std::nullopt);
  const std::optional<Bytes> payload = executor.propose_forced_expiry(true);
  ASSERT_TRUE(payload);
  execute_payload(std::make_shared<const Bytes>(*payload));
  execute_current_line("LEDGER.RELEASE second hold");
  commit_and_seal();
  EXPECT_EQ(executor.get_committed().dedup_floor, Position{71});
  EXPECT_EQ(executor.propose_forced_expiry(true), std::nullopt);
}

TEST_F(ForcedExpiryTest, WindowThatWasAlwaysInForceNeedsNone) {
  set_retention(10, 20);
  append_entries(100);
  EXPECT_FALSE(force_expiry());
}

TEST_F(ForcedExpiryTest, SecondCopyOfAnAnsweredRetryIsVoid) {
  append_entries(100);
  set_retention(10, 20);
  const SharedBytes retry = build_current_batch({"LOG.APPEND id1 x"});
  const SharedBytes lookup = build_current_batch({"LOG.APPEND id90 x"}, BatchKind::kLookupOnly);
  EXPECT_THAT(execute_payload(retry), ElementsAre("1 ok"));
  ASSERT_TRUE(force_expiry());
  EXPECT_THAT(execute_payload(retry), ElementsAre("void"));
  EXPECT_THAT(execute_payload(lookup), ElementsAre("90 ok"));
}

TEST_F(ForcedExpiryTest, HoldKeepsItsIdWhileOpenAndForAWindowAfterItClosed) {
  execute_line("LEDGER.CREDIT c a 100");
  execute_line("LEDGER.HOLD open a 1");
  execute_line("LEDGER.HOLD early a 1");
  execute_line("LEDGER.RELEASE r1 early");
  append_entries(35);
  EXPECT_EQ(execute_line("LEDGER.HOLD late a 1"), "40 ok 100 2");
  append_entries(55);
  execute_line("LEDGER.RELEASE r2 late");
  append_entries(4);
  set_retention(10, 20);
  ASSERT_TRUE(force_expiry());
  EXPECT_EQ(executor.get_committed().dedup_floor, Position{70});
  EXPECT_EQ(execute_current_line("LEDGER.HOLD late a 1"), "40 ok 100 2");
  EXPECT_EQ(execute_current_line("LEDGER.HOLD open a 1"), "2 ok 100 1");
  EXPECT_EQ(execute_current_line("REQUEST.GET early"), "null");
  EXPECT_EQ(execute_current_line("LEDGER.HOLD late a 2"), "IDCONFLICT");

  const SharedBytes retry = build_current_batch({"LEDGER.HOLD late a 1"});
  append_entries(11);
  EXPECT_THAT(execute_payload(retry), ElementsAre("40 ok 100 2"));
  EXPECT_EQ(execute_current_line("LOG.APPEND late x"), "112 ok");
  EXPECT_THAT(execute_payload(retry), ElementsAre("TIMEOUT"));
}

TEST_F(ForcedExpiryTest, KeepsNoRecordOfAHoldThatWasRolledBack) {
  execute_line("LEDGER.CREDIT c a 100");
  execute_payload(build_current_batch({"LEDGER.HOLD h a 1", "LEDGER.RELEASE r h"}));
  executor.roll_back(get_executed_index() - 1);
  append_entries(31);
  set_retention(10, 20);
  ASSERT_TRUE(force_expiry());
  ASSERT_EQ(executor.get_committed().dedup_floor, Position{2});
  EXPECT_EQ(execute_current_line("REQUEST.GET h"), "null");
}

// An expected failure: see journal/bugs/dedup_retention_does_not_end_nospace.md.
TEST_F(ForcedExpiryTest, KnownIssueManyOldHoldsThatHaveJustClosedKeepLaterIds) {
  execute_line("LEDGER.CREDIT c a 100");
  Lines replies;
  while (replies.size() <= ClosedPins::kMaxRecordCount)
    replies.push_back(execute_line(fmt::format("LEDGER.HOLD h{} a 1", replies.size())));
  append_entries(500);
  for (size_t number = 0; number < replies.size(); ++number)
    execute_line(fmt::format("LEDGER.RELEASE r{0} h{0}", number));
  set_retention(100, 20);
  ASSERT_TRUE(force_expiry());
  for (size_t number = 0; number < replies.size(); ++number)
    EXPECT_EQ(execute_current_line(fmt::format("LEDGER.HOLD h{} a 1", number)), replies[number]);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(execute_current_line("REQUEST.GET id300"), "null"), "300 ok");
}

TEST_F(ForcedExpiryTest, RollbackUndoesIt) {
  append_entries(100);
  set_retention(10, 20);
  execute_payload(build_current_batch({"LOG.TAIL"}, BatchKind::kLookupOnly));
  commit_and_seal();
  execute_payload(std::make_shared<const Bytes>(executor.propose_forced_expiry().value()));
  executor.roll_back(get_executed_index() - 1);
  EXPECT_EQ(execute_line("LOG.APPEND id1 x"), "1 ok");
}

TEST(ForcedExpiryPropertyTest, SecondCopyOfABatchHasNoEffect) {
  int expiry_count = 0;
  for (uint64_t seed = 1; seed <= 60; ++seed) {
    SCOPED_TRACE(seed);
    Random random(seed);
    ExpiringExecutor state;
    std::vector<SharedBytes> payloads;
    for (int step = 0; step < 300; ++step) {
      if (step > 50 && random.draw_chance(0.1)) {
        state.set_retention(random.draw_choice({0, 1, 5, 300}), random.draw_choice({1, 5, 500}));
      }
      payloads.push_back(state.build_current_batch(draw_commands(random, 60)));
      state.execute_payload(payloads.back());
      if (random.draw_chance(0.2) && state.force_expiry()) ++expiry_count;
      const Hash128 state_hash = state.executor.get_executed().compute_state_hash();
      state.execute_payload(
          payloads[payloads.size() - random.draw_log_uniform(1, payloads.size())]);
      ASSERT_EQ(state.executor.get_executed().compute_state_hash(), state_hash) << step;
    }
  }
  EXPECT_GT(expiry_count, 30);
}

void check_floors_and_summary_size(bool is_reordered) {
  Random random(1);
  ClosedPins closed_pins;
  std::vector<std::pair<Position, Position>> pins;
  for (uint64_t close = 1000; close < 100'000; close += 2) {
    pins.emplace_back(Position{close - random.draw_log_uniform(1, 900)}, Position{close});
  }
  // A displaced record is added long after its close.
  for (size_t index = 0; is_reordered && index < pins.size(); index += 7)
    std::swap(pins[index], pins[random.draw_below(pins.size())]);
  for (const auto& [pin_position, close_position] : pins)
    closed_pins.add_pin(pin_position, close_position);
  EXPECT_LT(encode_values(closed_pins).size(), 4096U);
  for (uint64_t position = 2000; position < 100'000; position += 997) {
    const Position floor = closed_pins.limit_floor({position});
    EXPECT_GT(floor.value, position - position / 32 - 901);
    for (const auto& [pin_position, close_position] : pins) {
      ASSERT_TRUE(close_position.value <= position || pin_position > floor) << position;
    }
  }
}

TEST(ClosedPinsTest, FloorNeverDropsARecentlyClosedPinAndTheSummaryStaysSmall) {
  for (const bool is_reordered : {false, true}) {
    SCOPED_TRACE(is_reordered);
    check_floors_and_summary_size(is_reordered);
  }
}

}  // namespace
}  // namespace cidrel::testing_support
