#include "state/program_identity.h"
#include "unit/ledger/ledger_fixture.h"

namespace cidrel::testing_support {
namespace {

using testing::HasSubstr;

TEST_F(LedgerTest, CurrencyIsSetOnceAndMustMatch) {
  run_script({{"LEDGER.CREDIT r1 a 100", "1 ok 100 0"},
              {"LEDGER.SETACCOUNT r2 a CURRENCY USD", "2 ok 100 0"},
              {"LEDGER.SETACCOUNT r3 a FROZEN 1 CURRENCY JPY", "3 currency_mismatch 100 0"},
              {"LEDGER.GETACCOUNT a", "3 ok 100 0 0 0 USD"},
              {"LEDGER.TRANSFER r4 a b 1000 FORCE", "4 currency_mismatch 100 0"},
              {"LEDGER.TRANSFER r5 b a 1", "5 currency_mismatch 0 0"},
              {"LEDGER.HOLD h a 10", "6 ok 100 10"},
              {"LEDGER.CAPTURE r6 h 11 TO b", "7 currency_mismatch 100 10"},
              {"LEDGER.TRANSACTION r7 SETACCOUNT b CURRENCY USD CAPTURE h 10 TO b", "8 ok 0"},
              {"LEDGER.SETACCOUNT r8 b CURRENCY USD", "9 ok 10 0"},
              {"LEDGER.BALANCES a none b", "9 ok *3 *2 90 0 *2 0 0 *2 10 0"}});
}

TEST_F(LedgerTest, OverdraftPermitsANegativeBalanceAndMayBeLowered) {
  run_script({{"LEDGER.SETACCOUNT r1 a OVERDRAFT 100", "1 ok 0 0"},
              {"LEDGER.HOLD h a 60", "2 ok 0 60"},
              {"LEDGER.DEBIT r2 a 41", "3 insufficient_funds 0 60"},
              {"LEDGER.SETACCOUNT r3 a OVERDRAFT 0", "4 ok 0 60"},
              {"LEDGER.DEBIT r4 a 1", "5 insufficient_funds 0 60"},
              {"LEDGER.ADJUSTHOLD r5 h 50", "6 ok 0 50"},
              {"LEDGER.CAPTURE r6 h 50", "7 ok -50 0"},
              {"LEDGER.DEBIT r7 a 1", "8 insufficient_funds -50 0"},
              {"LEDGER.CREDIT r8 a 50", "9 ok 0 0"}});
  EXPECT_EQ(executor.get_table().get_record_count(), 0);
}

TEST_F(LedgerTest, FreezeDeclinesOnlyNewSpending) {
  run_script(
      {{"LEDGER.CREDIT r1 a 100", "1 ok 100 0"},
       {"LEDGER.HOLD h a 50", "2 ok 100 50"},
       {"LEDGER.SETACCOUNT r2 a FROZEN 1", "3 ok 100 50"},
       {"LEDGER.DEBIT r3 a 1000", "4 account_frozen 100 50"},
       {"LEDGER.TRANSFER r4 a b 1", "5 account_frozen 100 50"},
       {"LEDGER.HOLD r5 a 1", "6 account_frozen 100 50"},
       {"LEDGER.ADJUSTHOLD r6 h 51", "7 account_frozen 100 50"},
       {"LEDGER.TRANSACTION r7 ADJUSTHOLD h 50 CREDIT a 1 CAPTURE h 1 KEEP RELEASE h", "8 ok 0"},
       {"LEDGER.TRANSFER r8 a b 150 FORCE", "9 ok -50 0"},
       {"LEDGER.DEBIT r3 a 1000", "4 account_frozen 100 50"},
       {"LEDGER.DEBIT r3 a 1000 FORCE", "IDCONFLICT"}});
}

TEST_F(LedgerTest, OverflowBoundsNegativeBalancesAndHeldAmounts) {
  run_script({{"LEDGER.TRANSACTION h CREDIT a MAX SETACCOUNT a OVERDRAFT MAX HOLD a MAX", "1 ok 0"},
              {"LEDGER.HOLD r1 a 1", "2 overflow MAX MAX"},
              {"LEDGER.TRANSACTION r2 DEBIT a MAX DEBIT a MAX FORCE", "3 ok 0"},
              {"LEDGER.TRANSFER r3 a b 1 FORCE", "4 overflow -MAX MAX"},
              {"LEDGER.CAPTURE r4 h 1 TO b", "5 overflow -MAX MAX"},
              {"LEDGER.HOLD r5 a 1", "6 insufficient_funds -MAX MAX"},
              {"LEDGER.BALANCE b", "6 ok 0 0"},
              {"LEDGER.CREDIT r6 a MAX", "7 ok 0 MAX"}});
}

TEST_F(LedgerTest, CounterLimitsAnAuthorization) {
  run_script(
      {{"LEDGER.CREDIT r1 a 1000", "1 ok 1000 0"},
       {"LEDGER.TRANSACTION h1 HOLD a 70 EXPIRESAT 5 INCREMENT a 7 70 100", "2 ok 0"},
       {"LEDGER.TRANSACTION h2 HOLD a 31 EXPIRESAT 5 INCREMENT a 7 31 100", "3 limit_exceeded 2"},
       {"LEDGER.DUEHOLDS MAX 9", "3 ok *1 h1"},
       {"LEDGER.GETHOLD h2", "3 hold_not_found"},
       {"LEDGER.TRANSACTION r2 INCREMENT a 6 30 100", "4 ok 0"},
       {"LEDGER.TRANSACTION r3 INCREMENT a 8 1 0", "5 limit_exceeded 1"},
       {"LEDGER.GETCOUNTER a", "5 ok 7 100"},
       {"LEDGER.TRANSACTION r4 INCREMENT a 8 MAX MAX", "6 ok 0"},
       {"LEDGER.TRANSACTION r5 INCREMENT a 8 MAX MAX", "7 limit_exceeded 1"},
       {"LEDGER.TRANSACTION h3 HOLD a 1 RELEASE h3", "8 hold_not_found 2"},
       {"LEDGER.TRANSACTION r6 DELETECOUNTER a DELETECOUNTER a", "9 ok 0"},
       {"LEDGER.GETCOUNTER a", "9 ok 0 0"},
       {"LEDGER.BALANCE a", "9 ok 1000 70"}});
}

TEST_F(LedgerTest, DueHoldsAreOrderedByTickAndOpeningPosition) {
  run_script({{"LEDGER.CREDIT r1 a 100", "1 ok 100 0"},
              {"LEDGER.HOLD h1 a 10", "2 ok 100 10"},
              {"LEDGER.HOLD h2 a 10 EXPIRESAT 256", "3 ok 100 20"},
              {"LEDGER.HOLD h3 a 10 EXPIRESAT 0", "4 ok 100 30"},
              {"LEDGER.HOLD h4 a 10", "5 ok 100 40"},
              {"LEDGER.ADJUSTHOLD r2 h1 10 EXPIRESAT 256", "6 ok 100 40"},
              {"LEDGER.ADJUSTHOLD r3 h2 99 EXPIRESAT 1", "7 insufficient_funds 100 40"},
              {"LEDGER.TRANSACTION r4 ADJUSTHOLD h2 20 CAPTURE h2 5 KEEP", "8 ok 0"},
              {"LEDGER.DUEHOLDS 255 9", "8 ok *1 h3"},
              {"LEDGER.DUEHOLDS 256 9", "8 ok *3 h3 h1 h2"},
              {"LEDGER.DUEHOLDS 256 2", "8 ok *2 h3 h1"},
              {"LEDGER.EXPIRE r5 255 h1 h3 h3 h4 none", "9 ok 01000"},
              {"LEDGER.TRANSACTION r6 ADJUSTHOLD h1 9 EXPIRESAT 3 CAPTURE h1 9", "10 ok 0"},
              {"LEDGER.EXPIRE r7 MAX h1 h2 h4", "11 ok 010"},
              {"LEDGER.DUEHOLDS MAX 9", "11 ok *0"},
              {"LEDGER.BALANCE a", "11 ok 86 10"}});
  EXPECT_EQ(executor.get_table().get_record_count(), 2);
}

TEST_F(LedgerTest, RollbackAndCheckpointsRestoreTheDueHolds) {
  run_script({{"LEDGER.TRANSACTION h1 CREDIT a 9 HOLD a 1 EXPIRESAT 7", "1 ok 0"}});
  commit_and_seal();
  EXPECT_THAT(committed_table.list_ordered(7, 9), testing::ElementsAre("h1"));
  const LogIndex committed_index = get_executed_index();
  run_script({{"LEDGER.TRANSACTION h2 RELEASE h1 HOLD a 1 EXPIRESAT 3", "2 ok 0"}});
  executor.roll_back(committed_index);
  run_script({{"LEDGER.DUEHOLDS 7 9", "1 ok *1 h1"}});
}

TEST_F(LedgerTest, LongestListsFitTheReplyBounds) {
  const std::string account(128, 'a');
  execute_line("LEDGER.TRANSACTION r CREDIT " + account + " 9223372036854775807 HOLD " + account +
               " 9000000000000000000");
  std::string accounts;
  std::string hold_ids;
  for (int number = 0; number < 1000; ++number) {
    const std::string id = fmt::format(" {:0255}", number);
    execute_line(fmt::format("LEDGER.HOLD{} {} 1 EXPIRESAT 1", id, account));
    hold_ids += id;
    accounts += " " + account;
  }
  EXPECT_EQ(execute_line("LEDGER.DUEHOLDS 1 1000"), "1001 ok *1000" + hold_ids);
  EXPECT_THAT(execute_line("LEDGER.BALANCES" + accounts), testing::StartsWith("1001 ok *1000 *2"));
  EXPECT_EQ(execute_line("LEDGER.EXPIRE e 1" + hold_ids.substr(0, size_t{64} * 256)),
            "1002 ok " + std::string(64, '1'));
  EXPECT_THAT(encode_line(commands, "LEDGER.BALANCES a" + accounts).get_error().message,
              HasSubstr("1 to 1000 values of account, but got 1001"));
}

TEST_F(LedgerTest, ErrorsNameTheOperationAndTheValue) {
  for (const auto& [line, expected] : std::vector<std::pair<std::string, std::string>>{
           {"LEDGER.SETACCOUNT r a MEMO m", "LEDGER.SETACCOUNT needs at least one of"},
           {"LEDGER.SETACCOUNT r a FROZEN 2", "but is '2' (in LEDGER.SETACCOUNT)"},
           {"LEDGER.SETACCOUNT r a CURRENCY ABCDEFGHI", "but has 9: 'ABCDEFGHI'"},
           {"LEDGER.HOLD r a 1 EXPIRESAT 1 EXPIRESAT 1", "repeated option 'EXPIRESAT'"},
           {"LEDGER.EXPIRE r 1", "expected LEDGER.EXPIRE request_id tick hold_id..."},
           {"LEDGER.TRANSACTION r REFUND a 1", "but got 'REFUND'"},
           {"LEDGER.TRANSACTION r INCREMENT c -1 1 1", "but is '-1' (in INCREMENT)"},
           {"LEDGER.TRANSACTION r HOLD a 1 HOLD b 1", "operation 2: a second HOLD, on 'b'"}}) {
    EXPECT_THAT(encode_line(commands, line).get_error().message, HasSubstr(expected));
  }
}

TEST_F(LedgerTest, OptionsAndOperationsRaiseTheExecutionVersion) {
  const auto get_version = [&](const std::string& line) {
    const Bytes canonical = *encode_line(commands, line);
    ParsedCommand command;
    EXPECT_TRUE(commands.decode_command(canonical, command));
    EXPECT_EQ(fmt::to_string(fmt::join(CommandWords(command).get_words(), " ")), line);
    return get_min_execution_version(command);
  };
  for (const char* line :
       {"LEDGER.HOLD r a 1 MEMO m", "LEDGER.TRANSACTION r DEBIT a 1", "REQUEST.GET r"}) {
    EXPECT_EQ(get_version(line), 1) << line;
  }
  for (const char* line : {"LEDGER.HOLD r a 1 EXPIRESAT 0 MEMO m",
                           "LEDGER.TRANSACTION r DEBIT a 1 FORCE", "LEDGER.TRANSACTION r HOLD a 1",
                           "REQUEST.CANCEL r SINCE 4", "LEDGER.EXPIRE r 1 g h", "LOG.INFO"}) {
    EXPECT_EQ(get_version(line), 2) << line;
  }
  EXPECT_EQ(*encode_line(commands, "LEDGER.HOLD r a 5"), (Bytes{19, 1, 'r', 1, 'a', 5, 0}));
  EXPECT_EQ(compute_command_fingerprint(ledger, 1), 0xa1a22f4423729a25);  // Of release 0.3.0.
}

TEST_F(LedgerTest, SinceRefusesToSettleAnIdThatMayHaveExpired) {
  set_retention(3, 100);
  const SharedBytes delayed_batch = build_batch({"REQUEST.CANCEL delayed SINCE 0"});
  for (int number = 1; number <= 5; ++number) execute_line(fmt::format("LOG.APPEND r{} x", number));
  run_script({{"LOG.INFO", "5 1 0 3"},
              {"REQUEST.CANCEL r2 SINCE 1", "FORGOTTEN"},
              {"REQUEST.GET r2 SINCE 1", "FORGOTTEN"},
              {"REQUEST.GET r2", "null"},
              {"REQUEST.CANCEL r3 SINCE 0", "3 ok"},
              {"REQUEST.GET unsent SINCE MAX", "null"},
              {"REQUEST.CANCEL unsent SINCE 2", "6 cancelled"}});
  EXPECT_EQ(execute_payload(delayed_batch), Lines{"7 cancelled"});
}

TEST_F(LedgerTest, SinceRefusesToSettleAnIdThatMayHaveBeenDiscarded) {
  run_script({{"LOG.APPEND r1 x", "1 ok"},
              {"LOG.APPEND r2 x", "2 ok"},
              {"REQUEST.GET lost SINCE 0", "null"}});
  executor.set_id_loss_position({1});
  run_script({{"REQUEST.CANCEL lost SINCE 0", "FORGOTTEN"},
              {"REQUEST.CANCEL lost SINCE 1", "3 cancelled"}});
}

}  // namespace
}  // namespace cidrel::testing_support
