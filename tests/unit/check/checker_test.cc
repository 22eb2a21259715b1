#include <gmock/gmock.h>

#include "unit/check/history_builder.h"

namespace cidrel::check {
namespace {

using testing::AllOfArray;
using testing::Contains;
using testing::HasSubstr;
using testing::IsEmpty;

// The parameter selects streaming. Each history begins with a credit of 100 to alice.
class CheckerTest : public testing::TestWithParam<bool>, protected HistoryBuilder {
 protected:
  CheckerTest() { add_committed_write(1, 2, "LEDGER.CREDIT fund alice 100", "1 ok 100 0"); }

  void expect_no_violation() { EXPECT_THAT(check_history(GetParam()).violations, IsEmpty()); }
  void expect_violation(const std::vector<std::string>& fragments) {
    std::vector<testing::Matcher<std::string>> matchers;
    matchers.reserve(fragments.size());
    for (const std::string& fragment : fragments) matchers.emplace_back(HasSubstr(fragment));
    EXPECT_THAT(check_history(GetParam()).violations, Contains(AllOfArray(matchers)));
  }
  void append_entries(int first_position, int last_position) {
    for (int position = first_position; position <= last_position; ++position) {
      add_committed_write(10 * position, 10 * position + 1,
                          fmt::format("LOG.APPEND id{} text", position),
                          fmt::format("{} ok", position));
    }
  }
};
INSTANTIATE_TEST_SUITE_P(WholeAndStreamed, CheckerTest, testing::Bool());

TEST_P(CheckerTest, DetectsWrongResultsOfAuthorizations) {
  options.allows_other_clients = true;
  add_committed_write(3, 4, "LEDGER.TRANSACTION h INCREMENT c 1 9 9 HOLD alice 9 EXPIRESAT 5",
                      "2 ok 0");
  add_attempt(5, 6, "LEDGER.DUEHOLDS 5 2", "*3\r\n:2\r\n$2\r\nok\r\n" + encode_words("foreign h"));
  expect_no_violation();
  add_attempt(7, 8, "LEDGER.DUEHOLDS 5 2", "*3\r\n:2\r\n$2\r\nok\r\n" + encode_words("foreign"));
  add_attempt(9, 10, "LEDGER.BALANCES alice", "*3\r\n:2\r\n$2\r\nok\r\n*1\r\n*2\r\n:100\r\n:0\r\n");
  add_attempt(11, 12, "REQUEST.GET unsent SINCE 0", "-FORGOTTEN without a retention limit");
  add_committed_write(13, 14, "LEDGER.TRANSACTION r INCREMENT c 1 1 9", "3 ok 0");
  expect_violation({"wrong read", "LEDGER.DUEHOLDS"});
  expect_violation({"wrong read", "LEDGER.BALANCES"});
  expect_violation({"invalid reply", "FORGOTTEN"});
  expect_violation({"wrong result", "limit_exceeded"});
}

TEST_P(CheckerTest, SinceForbidsTreatingAnExpiredIdAsUnused) {
  options.dedup_retention_commands = 2;
  append_entries(2, 6);
  add_attempt(70, 71, "REQUEST.GET fund", "$-1");
  add_attempt(72, 73, "REQUEST.CANCEL fund SINCE 0", "-FORGOTTEN expired");
  expect_no_violation();
  add_attempt(74, 75, "REQUEST.GET fund SINCE 0", "$-1");
  add_committed_write(76, 77, "REQUEST.CANCEL id2 SINCE 1", "7 cancelled");
  expect_violation({"stale read", "REQUEST.GET"});
  expect_violation({"duplicate effect", "SINCE"});
}

TEST_P(CheckerTest, AcceptsEveryCommandAndStatus) {
  const std::vector<std::pair<std::string, std::string>> exchanges = {
      {"LEDGER.HOLD h1 alice 60 MEMO note", "2 ok 100 60"},
      {"LEDGER.GETHOLD h1", "2 ok alice 60"},
      {"LEDGER.DEBIT d1 alice 41", "3 insufficient_funds 100 60"},
      {"LEDGER.HOLD h2 alice 41", "4 insufficient_funds 100 60"},
      {"LEDGER.RELEASE r1 h2", "5 hold_not_found 0 0"},
      {"LEDGER.CAPTURE c1 h1 61", "6 exceeds_hold 100 60"},
      {"LEDGER.CREDIT c2 rich 9223372036854775807", "7 ok 9223372036854775807 0"},
      {"LEDGER.CREDIT c3 rich 1", "8 overflow 9223372036854775807 0"},
      {"LEDGER.CAPTURE c4 h1 10 TO rich", "9 overflow 100 60"},
      {"LEDGER.TRANSFER t1 alice rich 1", "10 overflow 100 60"},
      {"LEDGER.TRANSFER t2 alice rich 41", "11 insufficient_funds 100 60"},
      {"LEDGER.CAPTURE c5 h1 10 TO bob MEMO note", "12 ok 90 0"},
      {"LEDGER.GETHOLD h1", "12 hold_not_found"},
      {"LEDGER.TRANSFER t3 alice bob 5", "13 ok 85 0"},
      {"LEDGER.BALANCE bob", "13 ok 15 0"},
      {"LEDGER.BALANCE nobody", "13 ok 0 0"},
      {"LEDGER.HOLD h3 rich 7", "14 ok 9223372036854775807 7"},
      {"LEDGER.CAPTURE c6 h3 7 TO rich", "15 ok 9223372036854775807 0"},
      {"LEDGER.HOLD h4 bob 7", "16 ok 15 7"},
      {"LEDGER.RELEASE r2 h4", "17 ok 15 0"},
      {"LOG.APPEND a1 payload", "18 ok"},
      {"REQUEST.CANCEL x1", "19 cancelled"},
  };
  int time = 10;
  const auto add_exchange = [&](const std::string& command, const std::string& reply) {
    add_attempt(time, time + 1, command, reply);
    time += 2;
  };
  for (const auto& [command, reply] : exchanges) {
    add_exchange(command, reply);
    if (!command.starts_with("LEDGER.GETHOLD") && !command.starts_with("LEDGER.BALANCE")) {
      add_entry(command, reply);
    }
  }
  add_exchange("LEDGER.DEBIT x1 alice 1", "19 cancelled");
  add_exchange("REQUEST.CANCEL t3", "13 ok 85 0");
  add_exchange("ledger.transfer t3 alice bob 005", "13 ok 85 0");
  add_exchange("LEDGER.TRANSFER t3 alice bob 6", "-IDCONFLICT text");
  add_exchange("REQUEST.GET d1", "3 insufficient_funds 100 60");
  add_exchange("REQUEST.GET never", "_");
  add_exchange("LOG.TAIL", ":19");
  add_exchange("LOG.READ 18 1", "*1\r\n" + encode_entry("LOG.APPEND a1 payload", "18 ok"));
  add_exchange("LOG.READ 20 1 BLOCK 5", "*0");
  add_exchange("LEDGER.DEBIT bad alice -5", "-ERR text");
  add_exchange("LEDGER.DEBIT full alice 5", "-NOSPACE text");
  add_exchange("PING", "+PONG");
  expect_no_violation();
}

TEST_P(CheckerTest, AcceptsAnyOrderOfConcurrentCommands) {
  add_attempt(10, 20, "LEDGER.DEBIT first alice 1", "3 ok 97 0");
  add_attempt(11, 12, "LEDGER.DEBIT second alice 2", "2 ok 98 0");
  add_attempt(12, 30, "LEDGER.BALANCE alice", "1 ok 100 0");
  add_attempt(13, 14, "REQUEST.GET first", "$-1");
  add_entry("LEDGER.DEBIT second alice 2", "2 ok 98 0");
  add_entry("LEDGER.DEBIT first alice 1", "3 ok 97 0");
  expect_no_violation();
}

TEST_P(CheckerTest, AcceptsTheLateEffectOfAnUnknownOutcome) {
  add_attempt(10, 11, "LEDGER.DEBIT slow alice 1", "-TIMEOUT text", 7);
  add_attempt(12, 0, "LEDGER.DEBIT lost alice 1", "");
  add_committed_write(13, 14, "LEDGER.DEBIT next alice 2", "2 ok 98 0", 7);
  add_entry("LEDGER.DEBIT slow alice 1", "3 ok 97 0");
  add_attempt(15, 16, "LOG.TAIL", ":3");
  add_attempt(17, 18, "LEDGER.DEBIT slow alice 1", "3 ok 97 0");
  expect_no_violation();
}

TEST_P(CheckerTest, RejectsAWriteMissingFromTheTail) {
  add_attempt(10, 11, "LEDGER.DEBIT missing alice 1", "2 ok 99 0");
  expect_violation({"lost write", "LEDGER.DEBIT \"missing\""});
}

TEST_P(CheckerTest, RejectsAnOverwrittenWrite) {
  add_attempt(10, 11, "LEDGER.DEBIT missing alice 1", "2 ok 99 0");
  add_committed_write(10, 13, "LEDGER.DEBIT other alice 1", "2 ok 99 0");
  expect_violation({"lost write", "\"missing\"", "\"other\""});
}

TEST_P(CheckerTest, RejectsADoubleDebit) {
  add_attempt(10, 11, "LEDGER.DEBIT twice alice 1", "-TIMEOUT text");
  add_entry("LEDGER.DEBIT twice alice 1", "2 ok 99 0");
  add_committed_write(12, 13, "LEDGER.DEBIT twice alice 1", "3 ok 98 0");
  expect_violation({"duplicate effect", "\"twice\"", "position 2", "position 3"});
}

TEST_P(CheckerTest, RejectsADebitAppliedTwiceUnderOneEntry) {
  add_committed_write(10, 11, "LEDGER.DEBIT twice alice 1", "2 ok 98 0");
  expect_violation({"wrong result", "\"twice\"", "[2, \"ok\", 99, 0]"});
}

TEST_P(CheckerTest, RejectsAStaleRead) {
  add_committed_write(10, 11, "LEDGER.DEBIT debit alice 1", "2 ok 99 0");
  add_attempt(12, 13, "LEDGER.BALANCE alice", "1 ok 100 0");
  expect_violation({"stale read", "LEDGER.BALANCE \"alice\"", GetParam() ? "position 2" : "debit"});
}

TEST_P(CheckerTest, RejectsAReadOlderThanAnEarlierRead) {
  add_committed_write(10, 99, "LEDGER.DEBIT debit alice 1", "2 ok 99 0");
  add_attempt(11, 12, "LOG.TAIL", ":2");
  add_attempt(13, 14, "LOG.TAIL", ":1");
  expect_violation({"stale read", "LOG.TAIL"});
}

TEST_P(CheckerTest, RejectsAWrongBalance) {
  add_attempt(10, 11, "LEDGER.BALANCE alice", "1 ok 99 0");
  expect_violation({"wrong read", "\"alice\"", "[1, \"ok\", 100, 0]"});
}

TEST_P(CheckerTest, RejectsARealTimeInversion) {
  add_attempt(10, 11, "LOG.APPEND early text", "3 ok");
  add_committed_write(12, 13, "LOG.APPEND late text", "2 ok");
  add_entry("LOG.APPEND early text", "3 ok");
  // A streaming check meets the entry before the attempt.
  expect_violation(GetParam()
                       ? std::vector<std::string>{"unsent command", "\"late\""}
                       : std::vector<std::string>{"real-time inversion", "\"late\"", "\"early\""});
}

TEST_P(CheckerTest, RejectsAnEffectOfARefusedCommand) {
  add_attempt(10, 11, "LEDGER.DEBIT refused alice 1", "-OVERLOADED text");
  add_entry("LEDGER.DEBIT refused alice 1", "2 ok 99 0");
  expect_violation({"effect of a refused command", "\"refused\"", "OVERLOADED"});
}

TEST_P(CheckerTest, RejectsAnUnsentOrAlteredCommand) {
  add_attempt(10, 0, "LEDGER.DEBIT id alice 1 MEMO sent", "");
  add_entry("LEDGER.DEBIT id alice 1 MEMO altered", "2 ok 99 0");
  expect_violation({"unsent command", "altered"});
}

TEST_P(CheckerTest, RejectsReorderedWritesOfOneConnection) {
  add_attempt(10, 20, "LOG.APPEND first text", "3 ok", 7);
  add_committed_write(10, 20, "LOG.APPEND second text", "2 ok", 7);
  add_entry("LOG.APPEND first text", "3 ok");
  expect_violation({"connection order", "\"second\""});
}

TEST_P(CheckerTest, RejectsAReadThatOvertakesAWriteOfItsConnection) {
  add_committed_write(10, 20, "LOG.APPEND id text", "2 ok", 7);
  add_attempt(10, 20, "LOG.TAIL", ":1", 7);
  expect_violation({"connection order", "LOG.TAIL"});
}

TEST_P(CheckerTest, RejectsAWriteThatOvertakesAReadOfItsConnection) {
  add_attempt(10, 20, "LOG.TAIL", ":2", 7);
  add_committed_write(10, 20, "LOG.APPEND id text", "2 ok", 7);
  expect_violation({"connection order", "\"id\""});
}

TEST_P(CheckerTest, RejectsARetryWithAnotherReply) {
  add_attempt(10, 11, "LEDGER.CREDIT fund alice 100", "1 ok 200 0");
  expect_violation({"wrong reply", "\"fund\""});
}

TEST_P(CheckerTest, RejectsAMissedConflict) {
  add_attempt(10, 11, "LEDGER.CREDIT fund alice 101", "1 ok 100 0");
  expect_violation({"wrong reply", "\"fund\""});
}

TEST_P(CheckerTest, RejectsAFalseConflict) {
  add_attempt(10, 11, "LEDGER.CREDIT fund alice 100", "-IDCONFLICT text");
  expect_violation({"false conflict", "\"fund\""});
}

TEST_P(CheckerTest, RejectsAConflictWithALaterCommand) {
  add_attempt(10, 11, "LOG.APPEND id one", "-IDCONFLICT text");
  add_committed_write(12, 13, "LOG.APPEND id two", "2 ok");
  expect_violation({"false conflict", "\"id\""});
}

TEST_P(CheckerTest, RejectsANullForACommittedId) {
  add_attempt(10, 11, "REQUEST.GET fund", "$-1");
  expect_violation({"stale read", "REQUEST.GET \"fund\""});
}

TEST_P(CheckerTest, RejectsAnEmptyFeedBeforeTheTail) {
  add_attempt(10, 11, "LOG.READ 1 5", "*0");
  expect_violation({"stale read", "LOG.READ"});
}

TEST_P(CheckerTest, RejectsAFeedEntryThatDiffersFromTheLog) {
  add_attempt(10, 11, "LOG.READ 1 5",
              "*1\r\n" + encode_entry("LEDGER.CREDIT fund bob 100", "1 ok 100 0"));
  expect_violation({"wrong reply", "LOG.READ"});
}

TEST_P(CheckerTest, RejectsASuccessOfAMalformedCommand) {
  add_attempt(10, 11, "LEDGER.TRANSFER id alice alice 1", "2 ok 100 0");
  expect_violation({"invalid reply", "LEDGER.TRANSFER"});
}

TEST_P(CheckerTest, RejectsAGapInPositions) {
  add_committed_write(10, 11, "LOG.APPEND id text", "3 ok");
  expect_violation({"not dense", "position 3"});
}

TEST_P(CheckerTest, RejectsANonCanonicalEntry) {
  add_committed_write(10, 11, "LEDGER.DEBIT id alice 007", "2 ok 93 0");
  expect_violation({"canonical", "007"});
}

TEST_P(CheckerTest, SkipsTheEntriesOfOtherClientsOnRequest) {
  options.allows_other_clients = true;
  add_entry("LEDGER.DEBIT foreign carol 1", "2 ok 41 0");
  append_entries(3, 4);
  expect_no_violation();
}

TEST_P(CheckerTest, AcceptsAnExpiredIdAgain) {
  options.dedup_retention_commands = 3;
  append_entries(2, 4);
  add_attempt(50, 51, "REQUEST.GET fund", "$-1");
  add_committed_write(52, 53, "LEDGER.CREDIT fund alice 100", "5 ok 200 0");
  expect_no_violation();
}

TEST_P(CheckerTest, RejectsAnIdForgottenInsideTheDedupWindow) {
  options.dedup_retention_commands = 5;
  add_attempt(10, 11, "REQUEST.GET fund", "$-1");
  append_entries(2, 8);
  add_committed_write(90, 91, "LOG.APPEND id7 text", "9 ok");
  expect_violation({"stale read", "\"fund\""});
  expect_violation({"duplicate effect", "\"id7\""});
}

TEST_P(CheckerTest, RejectsTheReuseOfAnOpenHoldsId) {
  options.dedup_retention_commands = 1;
  add_committed_write(10, 11, "LEDGER.HOLD hold alice 1", "2 ok 100 1");
  append_entries(3, 5);
  add_committed_write(60, 61, "LEDGER.HOLD hold alice 1", "6 ok 100 2");
  expect_violation({"duplicate effect", "\"hold\""});
}

TEST_P(CheckerTest, RemembersTheFirstAndLastIdsInBoundedMemory) {
  options.id_window = 4;
  append_entries(2, 20);
  add_attempt(300, 301, "LOG.APPEND id2 text", "3 ok");
  add_attempt(302, 303, "LOG.APPEND id10 text", "10 ok");
  add_attempt(304, 305, "LOG.APPEND id19 text", "18 ok");
  const CheckReport report = check_history(GetParam());
  EXPECT_EQ(report.violation_count, 2);
  EXPECT_EQ(report.unverified_count, GetParam() ? 1 : 0);
}

}  // namespace
}  // namespace cidrel::check
