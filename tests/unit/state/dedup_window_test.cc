#include <gmock/gmock.h>

#include "unit/state/ledger_executor.h"
#include "unit/state/random_commands.h"

namespace cidrel::testing_support {
namespace {

using testing::ElementsAre;

class DedupWindowTest : public testing::Test, public LedgerExecutor {
 protected:
  void append_entries(int count) {
    for (int number = 0; number < count; ++number) {
      execute_line(fmt::format("LOG.APPEND filler{} x", get_tail()));
    }
    commit_and_seal();
  }
};

TEST_F(DedupWindowTest, WithoutAWindowNothingIsVoidOrForgotten) {
  const SharedBytes old_batch = build_batch({"LOG.APPEND first x"});
  execute_payload(old_batch);
  append_entries(200);
  EXPECT_THAT(execute_payload(old_batch), ElementsAre("1 ok"));
  EXPECT_THAT(execute_payload(build_payload(commands, {"LOG.TAIL"}, {.known_position = {9999}})),
              ElementsAre("201"));
  EXPECT_EQ(executor.propose_retention({0, 5}), std::nullopt);
}

TEST_F(DedupWindowTest, IdIsKeptForExactlyTheWindow) {
  set_retention(10, 100);
  EXPECT_EQ(executor.propose_retention({10, 100}), std::nullopt);
  execute_line("LOG.APPEND first x");
  append_entries(9);
  EXPECT_EQ(execute_line("REQUEST.GET first"), "1 ok");
  append_entries(1);
  EXPECT_EQ(execute_line("REQUEST.GET first"), "null");
  EXPECT_EQ(execute_line("LOG.APPEND first other"), "12 ok");
}

TEST_F(DedupWindowTest, BatchThatIsTooOldOrAheadIsVoid) {
  set_retention(10, 20);
  append_entries(15);
  const SharedBytes batch = build_batch({"LOG.TAIL"});
  append_entries(20);
  EXPECT_THAT(execute_payload(batch), ElementsAre("35"));
  append_entries(1);
  EXPECT_THAT(execute_payload(batch), ElementsAre("void"));
  EXPECT_THAT(execute_payload(build_payload(commands, {"LOG.TAIL"}, {.known_position = {37}})),
              ElementsAre("void"));
}

TEST_F(DedupWindowTest, SecondCopyNeverGetsTheReplyOfAReusedId) {
  set_retention(5, 1000);
  const SharedBytes batch = build_batch({"LEDGER.CREDIT x a 1", "LEDGER.CREDIT y a 1"});
  execute_payload(batch);
  append_entries(4);
  EXPECT_EQ(execute_line("LOG.APPEND x reused"), "7 ok");
  EXPECT_THAT(execute_payload(batch), ElementsAre("TIMEOUT", "2 ok 2 0"));
}

TEST_F(DedupWindowTest, SecondCopyOfARetryNeverGetsTheReplyOfALaterReuse) {
  set_retention(5, 1000);
  execute_line("LOG.APPEND old x");
  append_entries(4);
  const SharedBytes batch = build_batch({"LOG.APPEND old x", "LOG.APPEND new x"});
  EXPECT_THAT(execute_payload(batch), ElementsAre("1 ok", "6 ok"));
  EXPECT_EQ(execute_line("LOG.APPEND old x"), "7 ok");
  EXPECT_THAT(execute_payload(batch), ElementsAre("TIMEOUT", "6 ok"));
  commit_and_seal();
  EXPECT_THAT(execute_payload(batch), ElementsAre("TIMEOUT", "6 ok"));
  EXPECT_EQ(execute_line("LOG.APPEND old x"), "7 ok");
}

TEST_F(DedupWindowTest, ReuseByAHoldIsStillKnownAfterTheHoldCloses) {
  set_retention(5, 1000);
  execute_line("LEDGER.CREDIT old a 100");
  append_entries(4);
  const SharedBytes batch = build_batch({"LEDGER.CREDIT old a 100"});
  append_entries(1);
  EXPECT_EQ(execute_line("LEDGER.HOLD old a 30"), "7 ok 100 30");
  EXPECT_EQ(execute_line("LEDGER.RELEASE r old"), "8 ok 100 0");
  EXPECT_THAT(execute_payload(batch), ElementsAre("TIMEOUT"));
}

TEST_F(DedupWindowTest, DelayedRetryOfAConcurrentFirstAttemptGetsItsReply) {
  set_retention(5, 1000);
  const SharedBytes batch = build_batch({"LOG.APPEND raced x"});
  append_entries(20);
  EXPECT_EQ(execute_line("LOG.APPEND raced x"), "21 ok");
  EXPECT_THAT(execute_payload(batch), ElementsAre("21 ok"));
}

TEST_F(DedupWindowTest, ResubmissionGetsNoConflictIfItsFirstBatchCouldExecuteIt) {
  set_retention(5, 1000);
  execute_line("LOG.APPEND old x");
  execute_line("LOG.APPEND recent x");
  append_entries(4);
  const Lines lines{"LOG.APPEND old y", "LOG.APPEND recent y"};
  const SharedBytes first_batch = build_batch(lines);
  BatchBuilder builder;
  for (const std::string& line : lines) {
    builder.add_command(*commands.find_command("LOG.APPEND"), *encode_line(commands, line));
  }
  builder.add_trailer({.deferred_position = get_tail()});
  const auto resubmission =
      std::make_shared<const Bytes>(builder.finish({.known_position = get_tail() - 1}));
  EXPECT_THAT(execute_payload(resubmission), ElementsAre("TIMEOUT", "IDCONFLICT"));
  EXPECT_THAT(execute_payload(first_batch), ElementsAre("7 ok", "IDCONFLICT"));
}

// So the proxy does not pass on that FORGOTTEN, which promises that the attempt has no effect.
TEST_F(DedupWindowTest, DelayedCopyWithAnEarlierWindowCancelsAfterForgotten) {
  set_retention(5, 10);
  execute_line("LOG.APPEND old x");
  append_entries(8);
  const Lines lines{"REQUEST.CANCEL old SINCE 2"};
  const SharedBytes deferred_batch = build_payload(commands, lines, {.known_position = {7}}, true);
  EXPECT_THAT(execute_payload(deferred_batch), ElementsAre("new"));
  EXPECT_EQ(execute_line(lines[0]), "FORGOTTEN");
  append_entries(7);
  EXPECT_THAT(execute_payload(deferred_batch), ElementsAre("17 cancelled"));
}

TEST_F(DedupWindowTest, LargerWindowDoesNotBringAnIdBack) {
  set_retention(5, 1000);
  execute_line("LOG.APPEND first x");
  append_entries(10);
  set_retention(0, 1000);
  append_entries(1);
  EXPECT_EQ(execute_line("REQUEST.GET first"), "null");
}

TEST_F(DedupWindowTest, HoldPinsItsIdUntilAWindowAfterItCloses) {
  set_retention(10, 20);
  execute_line("LEDGER.CREDIT c a 100");
  execute_line("LEDGER.HOLD h a 30");
  for (int round = 0; round < 10; ++round) append_entries(30);
  const SharedBytes retry = build_batch({"LEDGER.HOLD h a 30", "LEDGER.HOLD h a 31"});
  EXPECT_THAT(execute_payload(retry), ElementsAre("2 ok 100 30", "IDCONFLICT"));
  EXPECT_EQ(execute_line("LEDGER.RELEASE r h"), "303 ok 100 0");
  EXPECT_THAT(execute_payload(retry), ElementsAre("2 ok 100 30", "IDCONFLICT"));
  append_entries(9);
  EXPECT_EQ(execute_line("REQUEST.GET h"), "2 ok 100 30");
  append_entries(1);
  EXPECT_EQ(execute_line("REQUEST.GET h"), "null");
}

TEST_F(DedupWindowTest, HoldThatClosedBeforeTheFirstWindowLastsThatWindow) {
  execute_line("LEDGER.CREDIT c a 100");
  execute_line("LEDGER.HOLD h a 30");
  append_entries(50);
  EXPECT_EQ(execute_line("LEDGER.RELEASE r h"), "53 ok 100 0");
  set_retention(5, 20);
  append_entries(2);
  set_retention(10, 20);
  for (int count = 2; count <= 10; ++count) {
    EXPECT_EQ(execute_line("LEDGER.HOLD h a 30"), "2 ok 100 30") << count;
    append_entries(1);
  }
  EXPECT_EQ(execute_line("REQUEST.GET h"), "null");
}

TEST_F(DedupWindowTest, ControlBatchOfVersion3ExpiresIdsAtOnce) {
  execute_line("LOG.APPEND first x");
  append_entries(50);
  execute_payload(std::make_shared<const Bytes>(encode_values(
      BatchHeader{.version = 3, .kind = BatchKind::kControl}, DedupRetention{10, 20})));
  append_entries(1);
  EXPECT_EQ(execute_line("REQUEST.GET first"), "null");
}

TEST(DedupWindowPruningTest, FirstChangePositionSurvivesPruning) {
  DedupWindow window;
  window.set_retention({100, 5}, Position{40});
  for (Position tail{50}; tail.value < 1000; tail = tail + 50) {
    window.set_retention({100 + tail.value % 100, 5}, tail);
    ASSERT_EQ(window.get_first_change_position(), Position{40}) << tail.value;
  }
  EXPECT_LT(encode_values(window).size(), 24u * 8);
}

TEST(DedupWindowSizeTest, AnyCountOfChangesFitsOneRecordAndKeepsEveryValidThreshold) {
  DedupWindow window;
  std::vector<Position> thresholds;  // By known position.
  Position tail;
  for (; tail.value < 11'500; ++tail) {
    thresholds.push_back(window.get_threshold(tail));
    window.set_retention({10 + tail.value % 2, 20'000'000}, tail);
  }
  ASSERT_LT(encode_values(window).size(), Record::kTombstoneSize);
  EXPECT_TRUE(window.is_void(Position{100}, tail));
  EXPECT_FALSE(window.is_void(Position{700}, tail));
  for (Position known; known.value < 1000; ++known) {
    if (window.is_void(known, tail)) continue;
    ASSERT_EQ(window.get_threshold(known), thresholds[known.value]);
  }
}

TEST(DedupWindowPropertyTest, SecondCopyOfABatchHasNoEffectAndNoOtherReply) {
  uint64_t executed_copy_count = 0;
  uint64_t void_copy_count = 0;
  uint64_t timeout_count = 0;
  for (uint64_t seed = 1; seed <= 40; ++seed) {
    SCOPED_TRACE(seed);
    Random random(seed);
    LedgerExecutor state;
    struct FirstCopy {
      Lines commands;
      SharedBytes payload;
      Lines replies;
    };
    std::vector<FirstCopy> batches;
    for (int step = 0; step < 400; ++step) {
      if (random.draw_chance(0.05)) {
        state.set_retention(random.draw_choice({0, 1, 5, 30}), random.draw_choice({5, 50, 500}));
      }
      if (random.draw_chance(0.05)) state.commit_and_seal();
      const Position known = state.get_tail() - random.draw_below(state.get_tail().value % 8 + 1);
      const Lines commands = draw_commands(random, 60);
      const SharedBytes payload =
          build_payload(state.commands, commands, {.known_position = known});
      batches.push_back({commands, payload, state.execute_payload(payload)});

      const Hash128 state_hash = state.executor.get_executed().compute_state_hash();
      const size_t age = random.draw_log_uniform(1, batches.size());
      const FirstCopy& first = batches[batches.size() - age];
      const Lines replies = state.execute_payload(first.payload);
      const bool is_void = replies[0] == "void";
      for (size_t index = 0; !is_void && index < replies.size(); ++index) {
        const std::string& command = first.commands[index];
        if (command.starts_with("REQUEST.GET") || command.starts_with("LEDGER.BALANCE")) continue;
        timeout_count += replies[index] == "TIMEOUT";
        ASSERT_THAT(replies[index], testing::AnyOf(first.replies[index], "TIMEOUT")) << step;
      }
      ++(is_void ? void_copy_count : executed_copy_count);
      ASSERT_EQ(state.executor.get_executed().compute_state_hash(), state_hash) << step;
    }
  }
  EXPECT_GT(executed_copy_count, 1000);
  EXPECT_GT(void_copy_count, 1000);
  EXPECT_GT(timeout_count, 100);
}

}  // namespace
}  // namespace cidrel::testing_support
