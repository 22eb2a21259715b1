#include <gmock/gmock.h>

#include "unit/state/ledger_executor.h"
#include "unit/state/random_commands.h"

namespace cidrel::testing_support {
namespace {

using testing::ElementsAre;

class ExecutorTest : public testing::Test, public LedgerExecutor {};

TEST_F(ExecutorTest, RetryReturnsTheOriginalReplyEvenADecline) {
  EXPECT_THAT(execute_payload(build_batch({"LEDGER.DEBIT d a 7", "LEDGER.CREDIT c a 10",
                                           "ledger.debit d a 007", "LEDGER.CREDIT c a 10",
                                           "LEDGER.DEBIT d a 8", "LOG.APPEND d a", "LOG.TAIL"})),
              ElementsAre("1 insufficient_funds 0 0", "2 ok 10 0", "1 insufficient_funds 0 0",
                          "2 ok 10 0", "IDCONFLICT", "IDCONFLICT", "2"));
}

TEST_F(ExecutorTest, CancelSettlesAnId) {
  EXPECT_THAT(
      execute_payload(build_batch({"REQUEST.GET x", "REQUEST.CANCEL x", "LEDGER.CREDIT x a 5",
                                   "REQUEST.CANCEL x", "LOG.APPEND y payload", "REQUEST.CANCEL y",
                                   "REQUEST.GET x", "LEDGER.BALANCE a"})),
      ElementsAre("null", "1 cancelled", "1 cancelled", "1 cancelled", "2 ok", "2 ok",
                  "1 cancelled", "2 ok 0 0"));
}

TEST_F(ExecutorTest, LookupOnlyBatchAnswersOnlyCommittedIds) {
  execute_line("LEDGER.CREDIT c a 10");
  EXPECT_THAT(execute_payload(build_batch({"LEDGER.CREDIT c a 10", "LEDGER.CREDIT new a 10",
                                           "REQUEST.CANCEL new", "LEDGER.BALANCE a"},
                                          BatchKind::kLookupOnly)),
              ElementsAre("1 ok 10 0", "NOSPACE", "NOSPACE", "1 ok 10 0"));
  EXPECT_EQ(execute_line("LEDGER.CREDIT new a 10"), "2 ok 20 0");
}

TEST_F(ExecutorTest, MalformedPayloadHasNoEffect) {
  const Bytes valid = *build_batch({"LEDGER.CREDIT c a 10", "LOG.TAIL"});
  Bytes future_version = valid;
  ++future_version[0];
  const Bytes oversized_results = *build_batch(Lines(7000, "REQUEST.GET r"));
  for (const Bytes& payload : {Bytes(), valid.substr(0, valid.size() - 1), valid + "\1\xff",
                               future_version, oversized_results}) {
    EXPECT_THAT(execute_payload(std::make_shared<const Bytes>(payload)), ElementsAre("malformed"));
  }
  EXPECT_EQ(execute_line("LEDGER.BALANCE a"), "0 ok 0 0");
}

TEST_F(ExecutorTest, RolledBackIdIsForgottenAndNeverObserved) {
  execute_line("LEDGER.CREDIT c a 10");
  execute_line("LEDGER.HOLD x a 4");
  executor.commit({1}, *this);
  executor.roll_back({1});
  EXPECT_EQ(execute_line("LEDGER.GETHOLD x"), "1 hold_not_found");
  EXPECT_EQ(execute_line("LEDGER.DEBIT x a 3 MEMO m"), "2 ok 7 0");
  executor.commit(get_executed_index(), *this);
  EXPECT_THAT(history, ElementsAre("1: LEDGER.CREDIT c a 10 -> 1 ok 10 0",
                                   "2: LEDGER.DEBIT x a 3 MEMO m -> 2 ok 7 0"));
}

TEST_F(ExecutorTest, RetryWaitsForTheDiskWithoutEffect) {
  for (int id = 0; id < 300; ++id) {
    execute_line(fmt::format("LEDGER.CREDIT r{} a 1", id));
    if (id % 50 == 49) commit_and_seal();
  }
  wait_count = 0;
  EXPECT_THAT(execute_payload(build_batch({"LEDGER.CREDIT new a 1", "LEDGER.CREDIT r0 a 1"})),
              ElementsAre("301 ok 301 0", "1 ok 1 0"));
  EXPECT_GT(wait_count, 0);
}

TEST_F(ExecutorTest, DeferrableCommandNeverWaitsAndHasTheSameEffectInMemoryAndOnDisk) {
  LedgerExecutor unsealed;
  const auto execute_on_both = [&](const std::string& line, bool is_deferrable) {
    const SharedBytes payload = build_payload(commands, {line}, {}, is_deferrable);
    unsealed.execute_payload(payload);
    wait_count = 0;
    const std::string reply = execute_payload(payload).at(0);
    EXPECT_TRUE(!is_deferrable || wait_count == 0) << line;
    EXPECT_EQ(get_tail(), unsealed.get_tail()) << line;
    scheduler.run_until_idle();
    return reply;
  };
  int collision_count = 0;
  for (int id = 0; id < 1000; ++id) {
    const std::string line = fmt::format("LEDGER.CREDIT r{} a 1", id);
    std::string reply = execute_on_both(line, true);
    if (reply == "reading") reply = execute_on_both(line, true);
    if (reply == "new") {
      ++collision_count;
      reply = execute_on_both(line, false);
    }
    ASSERT_EQ(reply, fmt::format("{0} ok {0} 0", id + 1));
    if (id % 50 == 49) commit_and_seal();
  }
  EXPECT_GT(collision_count, 10);
  EXPECT_EQ(execute_on_both("LEDGER.CREDIT r0 a 1", true), "reading");
  EXPECT_EQ(execute_on_both("LEDGER.CREDIT r0 a 1", true), "1 ok 1 0");
}

TEST(ExecutorPropertyTest, SpeculationAndRollbackLeaveNoTrace) {
  for (uint64_t seed = 1; seed <= 30; ++seed) {
    SCOPED_TRACE(seed);
    Random random(seed);
    LedgerExecutor speculating;
    std::vector<std::pair<SharedBytes, Lines>> log;
    for (int step = 0; step < 400; ++step) {
      const uint64_t index =
          random.draw_between(speculating.executor.get_committed().point.index.value, log.size());
      if (random.draw_chance(0.1)) {
        speculating.executor.roll_back({index});
        log.resize(index);
      } else if (random.draw_chance(0.1)) {
        speculating.executor.commit({index}, speculating);
      } else if (random.draw_chance(0.03)) {
        speculating.commit_and_seal();
      } else {
        SharedBytes payload = speculating.build_batch(draw_commands(random, 400));
        if (random.draw_chance(0.03)) {
          payload = std::make_shared<const Bytes>(
              encode_values(BatchHeader{.kind = BatchKind::kControl},
                            DedupRetention{random.draw_below(3) * 30, 20}));
        }
        if (random.draw_chance(0.5)) speculating.executor.prefetch(payload);
        log.emplace_back(payload, speculating.execute_payload(payload));
      }
    }
    speculating.commit_and_seal();

    // This executor never moves an ID to disk, so it also shows that merges change no result.
    LedgerExecutor direct;
    for (const auto& [payload, replies] : log) ASSERT_EQ(direct.execute_payload(payload), replies);
    direct.executor.commit(direct.get_executed_index(), direct);
    EXPECT_EQ(direct.executor.get_committed(), speculating.executor.get_committed());
    EXPECT_EQ(direct.history, speculating.history);
    EXPECT_EQ(speculating.committed_table.get_hash(), direct.executor.get_table().get_hash());
  }
}

TEST(ExecutorReplyTest, ReplyWithATwoByteLengthKeepsItsNeighborsIntact) {
  LedgerExecutor node;
  const std::string account(128, 'a');
  const Lines replies = node.execute_payload(
      node.build_batch({"LEDGER.CREDIT r1 " + account + " 9", "LEDGER.HOLD r2 " + account + " 4",
                        "LEDGER.GETHOLD r2", "LEDGER.RELEASE r3 r2"}));
  EXPECT_EQ(replies, (Lines{"1 ok 9 0", "2 ok 9 4", "2 ok " + account + " 4", "3 ok 9 0"}));
  node.commit_and_seal();
  EXPECT_EQ(node.history.back(), "3: LEDGER.RELEASE r3 r2 -> 3 ok 9 0");
}

}  // namespace
}  // namespace cidrel::testing_support
