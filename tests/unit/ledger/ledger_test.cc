#include "unit/ledger/ledger_fixture.h"

namespace cidrel::testing_support {
namespace {

using testing::HasSubstr;

TEST_F(LedgerTest, CreditsAndDebits) {
  run_script({{"LEDGER.BALANCE a", "0 ok 0 0"},
              {"LEDGER.DEBIT r1 a 1", "1 insufficient_funds 0 0"},
              {"LEDGER.CREDIT r2 a 100", "2 ok 100 0"},
              {"LEDGER.DEBIT r3 a 101", "3 insufficient_funds 100 0"},
              {"LEDGER.DEBIT r4 a 100", "4 ok 0 0"},
              {"LEDGER.CREDIT r5 a MAX", "5 ok MAX 0"},
              {"LEDGER.CREDIT r6 a 1", "6 overflow MAX 0"},
              {"LEDGER.BALANCE A", "6 ok 0 0"}});
}

TEST_F(LedgerTest, TransferIsAtomicAndReportsInsufficientFundsFirst) {
  run_script({{"LEDGER.CREDIT r1 a 50", "1 ok 50 0"},
              {"LEDGER.CREDIT r2 full MAX", "2 ok MAX 0"},
              {"LEDGER.TRANSFER r3 a full 51", "3 insufficient_funds 50 0"},
              {"LEDGER.TRANSFER r4 a full 50", "4 overflow 50 0"},
              {"LEDGER.TRANSFER r5 a b 20", "5 ok 30 0"},
              {"LEDGER.BALANCE b", "5 ok 20 0"},
              {"LEDGER.BALANCE full", "5 ok MAX 0"}});
}

TEST_F(LedgerTest, HoldReservesFundsUntilItCloses) {
  run_script({{"LEDGER.CREDIT r1 a 100", "1 ok 100 0"},
              {"LEDGER.HOLD h1 a 70", "2 ok 100 70"},
              {"LEDGER.HOLD h2 a 31", "3 insufficient_funds 100 70"},
              {"LEDGER.DEBIT r2 a 31", "4 insufficient_funds 100 70"},
              {"LEDGER.GETHOLD h1", "4 ok a 70"},
              {"LEDGER.GETHOLD h2", "4 hold_not_found"},
              {"LEDGER.GETHOLD r1", "4 hold_not_found"},
              {"LEDGER.RELEASE r3 h2", "5 hold_not_found 0 0"},
              {"LEDGER.RELEASE r4 h1", "6 ok 100 0"},
              {"LEDGER.CAPTURE r5 h1 1", "7 hold_not_found 0 0"},
              {"LEDGER.HOLD h1 a 70", "2 ok 100 70"},
              {"LEDGER.GETHOLD h1", "7 hold_not_found"}});
}

TEST_F(LedgerTest, DeclinedCaptureLeavesTheHoldOpen) {
  run_script({{"LEDGER.CREDIT r1 a 100", "1 ok 100 0"},
              {"LEDGER.CREDIT r2 full MAX", "2 ok MAX 0"},
              {"LEDGER.HOLD h a 70", "3 ok 100 70"},
              {"LEDGER.CAPTURE r3 h 71 TO full", "4 exceeds_hold 100 70"},
              {"LEDGER.CAPTURE r4 h 70 TO full", "5 overflow 100 70"},
              {"LEDGER.CAPTURE r5 h 40 TO b MEMO partial", "6 ok 60 0"},
              {"LEDGER.BALANCE b", "6 ok 40 0"}});
}

TEST_F(LedgerTest, CaptureToTheHoldsOwnAccountCannotOverflow) {
  run_script({{"LEDGER.CREDIT r1 a MAX", "1 ok MAX 0"},
              {"LEDGER.HOLD h a 70", "2 ok MAX 70"},
              {"LEDGER.CAPTURE r2 h 70 TO a", "3 ok MAX 0"}});
}

TEST_F(LedgerTest, EmptyAccountsAndClosedHoldsTakeNoRecord) {
  run_script({{"LEDGER.CREDIT r1 a 5", "1 ok 5 0"},
              {"LEDGER.HOLD h a 5", "2 ok 5 5"},
              {"LEDGER.CAPTURE r2 h 5", "3 ok 0 0"}});
  EXPECT_EQ(executor.get_table().get_record_count(), 0);
}

TEST_F(LedgerTest, LongestNamesFitTheReplyBounds) {
  const std::string account(128, 'a');
  const std::string hold(255, 'h');
  run_script({{"LEDGER.CREDIT r1 " + account + " MAX", "1 ok MAX 0"},
              {"LEDGER.HOLD " + hold + " " + account + " MAX", "2 ok MAX MAX"},
              {"LEDGER.GETHOLD " + hold, "2 ok " + account + " MAX"}});
}

TEST_F(LedgerTest, RefusesMalformedAmounts) {
  for (const char* amount : {"12.50", "1e3", "+5", "-5", "0", "", " 5", "5 ", "0x10",
                             "9223372036854775808", "18446744073709551617"}) {
    EXPECT_THAT(get_error({"LEDGER.DEBIT", "r", "a", amount}),
                HasSubstr("amount must be an integer in decimal digits, from 1 to "
                          "9223372036854775807"))
        << amount;
  }
  EXPECT_EQ(get_error({"LEDGER.DEBIT", "r", "a", std::string(100, '0') + "7"}), "accepted");
}

TEST_F(LedgerTest, RefusesArgumentsBeyondTheLimits) {
  EXPECT_THAT(get_error({"LEDGER.DEBIT", "", "a", "1"}), HasSubstr("1 to 255 bytes, but has 0"));
  EXPECT_THAT(get_error({"LEDGER.DEBIT", std::string(256, 'r'), "a", "1"}), HasSubstr("has 256"));
  EXPECT_THAT(get_error({"LEDGER.BALANCE", std::string(129, 'a')}), HasSubstr("1 to 128 bytes"));
  EXPECT_THAT(get_error({"LEDGER.DEBIT", "r", "a", "1", "MEMO", std::string(65537, 'm')}),
              HasSubstr("memo must have 0 to 65536 bytes"));
  EXPECT_THAT(get_error({"LEDGER.TRANSFER", "r", "a", "a", "1"}), HasSubstr("different accounts"));
}

TEST_F(LedgerTest, HoldIsAdjustedAndCapturedInParts) {
  run_script({
      {"LEDGER.CREDIT r1 a 100", "1 ok 100 0"},
      {"LEDGER.HOLD h a 40", "2 ok 100 40"},
      {"LEDGER.ADJUSTHOLD r2 h 101", "3 insufficient_funds 100 40"},
      {"LEDGER.ADJUSTHOLD r3 h 100", "4 ok 100 100"},
      {"LEDGER.ADJUSTHOLD r4 h 70", "5 ok 100 70"},
      {"LEDGER.CAPTURE r5 h 30 keep TO b", "6 ok 70 40"},
      {"LEDGER.CAPTURE r5 h 30 TO b KEEP", "6 ok 70 40"},
      {"LEDGER.CAPTURE r5 h 30 TO b", "IDCONFLICT"},
      {"LEDGER.GETHOLD h", "6 ok a 40"},
      {"LEDGER.HOLD h a 40", "2 ok 100 40"},
      {"LEDGER.CAPTURE r6 h 41 KEEP", "7 exceeds_hold 70 40"},
      {"LEDGER.CAPTURE r7 h 40 KEEP", "8 ok 30 0"},
      {"LEDGER.ADJUSTHOLD r8 h 1", "9 hold_not_found 0 0"},
  });
}

TEST_F(LedgerTest, TransactionAppliesAllOperationsOrNone) {
  run_script({
      {"LEDGER.TRANSACTION r1 CREDIT a 100 CREDIT full MAX", "1 ok 0"},
      {"LEDGER.HOLD h a 60", "2 ok 100 60"},
      {"LEDGER.TRANSACTION r2 CAPTURE h 50 TO shop TRANSFER shop full 1", "3 overflow 2"},
      {"LEDGER.TRANSACTION r3 RELEASE h DEBIT a 100 RELEASE h", "4 hold_not_found 3"},
      {"LEDGER.BALANCE shop", "4 ok 0 0"},
      {"LEDGER.BALANCE a", "4 ok 100 60"},
      {"LEDGER.TRANSACTION r4 adjusthold h 080 CAPTURE h 50 KEEP TO MEMO TRANSFER MEMO KEEP 2 MEMO "
       "m",
       "5 ok 0"},
      {"LEDGER.TRANSACTION r4 ADJUSTHOLD h 80", "IDCONFLICT"},
      {"LEDGER.GETHOLD h", "5 ok a 30"},
      {"LEDGER.BALANCE MEMO", "5 ok 48 0"},
  });
  commit_and_seal();
  EXPECT_EQ(history.back(),
            "5: LEDGER.TRANSACTION r4 ADJUSTHOLD h 80 CAPTURE h 50 TO MEMO KEEP TRANSFER MEMO KEEP "
            "2 MEMO m -> 5 ok 0");
}

TEST_F(LedgerTest, TransactionErrorsNameTheOperation) {
  const auto get_line_error = [&](const std::string& operations) {
    return encode_line(commands, "LEDGER.TRANSACTION r " + operations).get_error().message;
  };
  EXPECT_THAT(get_line_error(""), HasSubstr("1 to 64 operations"));
  EXPECT_THAT(get_line_error("BALANCE a"), HasSubstr("<CREDIT account amount | DEBIT"));
  EXPECT_THAT(get_line_error("CREDIT a 1 BALANCE a"), HasSubstr("'BALANCE'"));
  EXPECT_THAT(get_line_error("CREDIT a 1 DEBIT a 0"), HasSubstr("operation 2: amount"));
  EXPECT_THAT(get_line_error("CREDIT a 1 DEBIT a"), HasSubstr("operation 2: wrong number"));
  EXPECT_THAT(get_line_error("CREDIT a 1 TRANSFER a a 1"), HasSubstr("operation 2: from and to"));
  std::string operations;
  for (int count = 0; count < 64; ++count) operations += fmt::format(" CREDIT a {}", count + 1);
  EXPECT_THAT(get_line_error(operations + " DEBIT a 1"), HasSubstr("1 to 64 operations"));
  run_script(
      {{"LEDGER.TRANSACTION r" + operations, "1 ok 0"}, {"LEDGER.BALANCE a", "1 ok 2080 0"}});
  commit_and_seal();
  EXPECT_EQ(history.back(), "1: LEDGER.TRANSACTION r" + operations + " -> 1 ok 0");
}

// A retry across an upgrade is compared by this form.
TEST_F(LedgerTest, CaptureWithoutKeepHasTheCanonicalFormOfTheFirstRelease) {
  EXPECT_EQ(*encode_line(commands, "LEDGER.CAPTURE r h 5 TO s"),
            (Bytes{20, 1, 'r', 1, 'h', 5, 1, 1, 's', 0}));
}

}  // namespace
}  // namespace cidrel::testing_support
