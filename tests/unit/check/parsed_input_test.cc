// The input that `cidrel bench` uses, over enough positions for prefetching and for reused blocks.

#include <gmock/gmock.h>

#include "unit/check/history_builder.h"

namespace cidrel::check {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr int kWriteCount = 2'000;
constexpr int kWritesPerSeal = 300;

// Credits 1 to an account at each position, and reads it afterwards. `extra_reply` answers a
// further read, which is sent directly after the write at `extra_position`.
CheckReport check_credits(int extra_position, const std::string& extra_reply) {
  HistoryChecker checker;
  ParsedAttempts attempts;
  const auto add_attempt = [&](int time, const std::string& command, const std::string& reply) {
    attempts.add_attempt({static_cast<uint64_t>(time), get_time(time), get_time(time + 1),
                          encode_words(command), encode_reply(reply)});
  };
  const auto format_credit = [](int position) {
    return fmt::format("LEDGER.CREDIT id{} alice 1", position);
  };
  const auto format_reply = [](int position) { return fmt::format("{0} ok {0} 0", position); };

  Bytes log;
  for (int position = 1; position <= kWriteCount; ++position) {
    log += encode_entry(format_credit(position), format_reply(position));
  }
  std::vector<ParsedEntry> entries;
  EntryParser parser;
  for (RespReader reader(log); const auto entry = parser.parse_entry(reader);) {
    entries.push_back(*entry);
  }

  std::span<const ParsedEntry> remaining_entries = entries;
  for (int position = 1; position <= kWriteCount; ++position) {
    add_attempt(10 * position, format_credit(position), format_reply(position));
    add_attempt(10 * position + 2, "LEDGER.BALANCE alice", format_reply(position));
    if (position == extra_position)
      add_attempt(10 * position + 4, "LEDGER.BALANCE alice", extra_reply);
    if (position % kWritesPerSeal != 0 && position != kWriteCount) continue;
    checker.add_attempts(attempts);
    // The seal lags, so that observations of several blocks wait.
    checker.seal(position == kWriteCount ? kNever : get_time(10 * (position - kWritesPerSeal)));
    remaining_entries = checker.add_log_entries(remaining_entries);
  }
  EXPECT_THAT(remaining_entries, IsEmpty());
  return checker.finish();
}

TEST(ParsedInputTest, AcceptsACorrectHistory) {
  const CheckReport report = check_credits(7, "7 ok 7 0");
  EXPECT_THAT(report.violations, IsEmpty());
  EXPECT_EQ(report.attempt_count, 2 * kWriteCount + 1);
  EXPECT_EQ(report.log_entry_count, kWriteCount);
}

TEST(ParsedInputTest, FindsAWrongReadAtTheBoundariesOfBlocksAndSeals) {
  for (const int position : {1, 255, 256, 257, 299, 300, 301, 1'023, 1'024, kWriteCount}) {
    EXPECT_THAT(check_credits(position, fmt::format("{} ok 0 0", position)).violations,
                ElementsAre(HasSubstr("wrong read")))
        << position;
  }
}

TEST(ParsedInputTest, ReportsEveryPositionPastTheTail) {
  for (const int64_t position : {int64_t{kWriteCount + 1}, int64_t{2'048}, INT64_MAX}) {
    EXPECT_THAT(check_credits(kWriteCount, fmt::format("{} ok 0 0", position)).violations,
                ElementsAre(HasSubstr("lost write")))
        << position;
  }
}

}  // namespace
}  // namespace cidrel::check
