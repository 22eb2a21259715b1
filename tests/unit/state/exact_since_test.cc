// SINCE in batches with BatchAttributes::has_exact_since.

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "unit/state/ledger_executor.h"

namespace cidrel::testing_support {
namespace {

class ExactSinceTest : public testing::Test, protected LedgerExecutor {
 protected:
  std::string execute_exact_line(const std::string& line) {
    return execute_payload(build_payload(commands, {line}, {.known_position = get_tail()}, false,
                                         {.has_exact_since = true}))
        .at(0);
  }
  void append_entries(int count) {
    for (; count > 0; --count) execute_line(fmt::format("LOG.APPEND r{} x", get_tail() + 1));
  }
};

TEST_F(ExactSinceTest, SinceBeyondTheTailSettlesNoIdThatMayHaveExpired) {
  set_retention(3, 100);
  append_entries(5);
  EXPECT_EQ(execute_exact_line("REQUEST.CANCEL r1 SINCE 6"), "FORGOTTEN");
  EXPECT_EQ(execute_exact_line("REQUEST.GET r1 SINCE 9223372036854775807"), "FORGOTTEN");
  EXPECT_EQ(execute_exact_line("REQUEST.CANCEL r5 SINCE 6"), "5 ok");
  EXPECT_EQ(execute_exact_line("REQUEST.CANCEL unsent SINCE 5"), "6 cancelled");
  EXPECT_EQ(execute_line("REQUEST.CANCEL r1 SINCE 100"), "7 cancelled");
}

TEST_F(ExactSinceTest, SinceBeyondTheTailSettlesAnIdIfNoneIsForgotten) {
  append_entries(5);
  EXPECT_EQ(execute_exact_line("REQUEST.CANCEL unsent SINCE 100"), "6 cancelled");
}

TEST_F(ExactSinceTest, SinceAfterAnExpiredUseOfTheIdSettlesNothing) {
  set_retention(3, 100);
  append_entries(40);
  for (int round = 0; round < 2; ++round, commit_and_seal()) {
    EXPECT_EQ(execute_exact_line("REQUEST.GET r1 SINCE 39"), "FORGOTTEN");
    EXPECT_EQ(execute_exact_line("REQUEST.CANCEL r1 SINCE 39"), "FORGOTTEN");
    EXPECT_EQ(execute_exact_line("REQUEST.GET r1"), "null");
  }
  EXPECT_EQ(execute_exact_line("REQUEST.CANCEL unsent SINCE 39"), "41 cancelled");
  EXPECT_EQ(execute_line("REQUEST.CANCEL r1 SINCE 39"), "42 cancelled");
}

TEST_F(ExactSinceTest, DeferredCancelFindsAnExpiredUseOnDisk) {
  set_retention(3, 10'000);
  append_entries(2000);
  commit_and_seal();
  const SharedBytes payload =
      build_payload(commands, {"REQUEST.CANCEL r1 SINCE 1999"}, {.known_position = get_tail()},
                    true, {.has_exact_since = true});
  EXPECT_THAT(execute_payload(payload), testing::ElementsAre("reading"));
  scheduler.run_until_idle();
  EXPECT_THAT(execute_payload(payload), testing::ElementsAre("FORGOTTEN"));
}

TEST_F(ExactSinceTest, NoCopyOfABatchCancelsAfterForgotten) {
  set_retention(3, 20);
  append_entries(12);
  const SharedBytes payload =
      build_payload(commands, {"REQUEST.CANCEL r1 SINCE 11"}, {.known_position = get_tail()}, false,
                    {.has_exact_since = true});
  EXPECT_THAT(execute_payload(payload), testing::ElementsAre("FORGOTTEN"));
  for (int delay = 1; delay < 30; ++delay) {
    append_entries(1);
    commit_and_seal();
    EXPECT_THAT(execute_payload(payload).at(0), testing::AnyOf("FORGOTTEN", "TIMEOUT", "void"));
  }
}

// See journal/bugs/since_of_replaced_log_cancels_committed_write.md.
TEST_F(ExactSinceTest, KnownIssueSinceFarAfterAnExpiredUseCancelsTheId) {
  set_retention(3, 20);
  append_entries(40);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(execute_exact_line("REQUEST.CANCEL r1 SINCE 39"), "FORGOTTEN"),
                          "41 cancelled");
}

TEST_F(ExactSinceTest, ForgottenCancelsOfAPipelineShareACommitUntilAWriteIsSkipped) {
  set_retention(3, 100);
  append_entries(10);
  BatchBuilder builder({.has_exact_since = true});
  builder.begin_segment({.stream_id = 1});
  for (const std::string line : {"REQUEST.CANCEL first SINCE 0", "REQUEST.CANCEL second SINCE 0",
                                 "REQUEST.CANCEL r10 SINCE 0", "REQUEST.CANCEL third SINCE 0",
                                 "LOG.APPEND fourth x", "REQUEST.CANCEL fourth SINCE 0"}) {
    builder.add_command(*commands.find_command(line.substr(0, line.find(' '))),
                        *encode_line(commands, line));
    builder.mark_deferrable();
  }
  builder.end_segment();
  EXPECT_EQ(execute_payload(
                std::make_shared<const Bytes>(builder.finish({.known_position = get_tail()}))),
            (Lines{"FORGOTTEN", "FORGOTTEN", "10 ok", "FORGOTTEN", "skipped", "skipped"}));
}

TEST_F(ExactSinceTest, LookupsOfExpiredIdsShareACommit) {
  set_retention(3, 10'000);
  append_entries(2000);
  commit_and_seal();
  BatchBuilder builder({.has_exact_since = true});
  builder.begin_segment({.stream_id = 1});
  for (const char* line :
       {"REQUEST.GET r1", "REQUEST.GET r2", "REQUEST.GET r3 SINCE 0", "REQUEST.GET unsent"}) {
    builder.add_command(*commands.find_command("REQUEST.GET"), *encode_line(commands, line));
    builder.mark_deferrable();
  }
  builder.end_segment();
  const auto payload =
      std::make_shared<const Bytes>(builder.finish({.known_position = get_tail()}));
  EXPECT_EQ(execute_payload(payload).at(0), "reading");
  scheduler.run_until_idle();
  EXPECT_EQ(execute_payload(payload), (Lines{"null", "null", "FORGOTTEN", "null"}));
}

TEST_F(ExactSinceTest, LookupBehindASkippedReuseOfItsIdGetsNoExpiredRecord) {
  set_retention(3, 100);
  append_entries(10);
  BatchBuilder builder({.has_exact_since = true});
  builder.begin_segment({.stream_id = 1});
  for (const std::string line : {"REQUEST.CANCEL absent SINCE 0", "REQUEST.CANCEL r6",
                                 "REQUEST.GET r6", "LOG.APPEND r6 x", "REQUEST.GET r8"}) {
    const bool is_new_id = line == "REQUEST.CANCEL r6";
    if (is_new_id) builder.add_new_id_proof({.superseded_position = {6}});
    builder.add_command(*commands.find_command(line.substr(0, line.find(' '))),
                        *encode_line(commands, line));
    if (!is_new_id) builder.mark_deferrable();
  }
  builder.end_segment();
  // A resubmission has the lowest known position of its commands, for which r6 has not expired.
  EXPECT_EQ(execute_payload(std::make_shared<const Bytes>(builder.finish({.known_position = {8}}))),
            (Lines{"FORGOTTEN", "skipped", "skipped", "skipped", "8 ok"}));
}

TEST_F(ExactSinceTest, LogInfoOfAnOutdatedProxyCountsNoExpiredId) {
  set_retention(3, 100);
  append_entries(10);
  EXPECT_EQ(execute_payload(build_payload(commands, {"LOG.INFO"}, {.known_position = {5}})),
            Lines{"10 1 0 8"});
  EXPECT_EQ(execute_exact_line("REQUEST.GET r7"), "null");
  EXPECT_EQ(execute_exact_line("REQUEST.GET r8"), "8 ok");
}

TEST_F(ExactSinceTest, FirstBatchBoundsAnUnknownLossOfIds) {
  executor.set_id_loss_position(kUnknownIdLossPosition);
  append_entries(2);
  const LogIndex index_before_bound = get_executed_index();
  execute_exact_line("LOG.TAIL");
  executor.roll_back(index_before_bound);
  append_entries(1);
  EXPECT_EQ(execute_line("REQUEST.GET unsent SINCE 2"), "FORGOTTEN");

  execute_exact_line("LOG.APPEND r4 x");
  append_entries(2);
  EXPECT_EQ(execute_exact_line("REQUEST.GET unsent SINCE 2"), "FORGOTTEN");
  EXPECT_EQ(execute_exact_line("LOG.INFO"), "6 1 0 4");
  EXPECT_EQ(execute_exact_line("REQUEST.CANCEL unsent SINCE 3"), "7 cancelled");
  executor.commit(index_before_bound, *this);
  EXPECT_EQ(executor.get_id_loss_position(), kUnknownIdLossPosition);
  executor.commit(get_executed_index(), *this);
  EXPECT_EQ(executor.get_id_loss_position(), Position{3});
}

}  // namespace
}  // namespace cidrel::testing_support
