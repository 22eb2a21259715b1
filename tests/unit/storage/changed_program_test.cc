#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "unit/storage/storage_harness.h"

namespace cidrel::testing_support {
namespace {

// It has the ledger's name and commands, but accepts every write without effect.
class ChangedLedger final : public Ledger {
 public:
  void apply_write(const ParsedCommand&, StateWriter&, ReplyWriter& reply) const override {
    reply.add_status(kStatusOk);
  }
};

class ChangedProgramTest : public testing::Test, public StorageHarness {
 protected:
  void SetUp() override {
    order_key.batch_id.sequence = 1;
    ASSERT_TRUE(open_storage());
  }
  void TearDown() override { close_storage(); }

  std::optional<Lines> commit_debit() {
    return commit_payload(build_payload(commands, {"LEDGER.DEBIT id account 5"}));
  }
  void restart_with(const StateMachine& program) {
    state_machine = &program;
    ASSERT_TRUE(open_storage());
  }

  const ChangedLedger changed_ledger_;
};

TEST_F(ChangedProgramTest, ReplayWithChangedLogicStopsUntilTheOriginalProgramReturns) {
  const Lines original_replies = commit_debit().value();
  run_for(20ms);
  for (int restart_count = 0; restart_count < 2; ++restart_count) {
    restart_with(changed_ledger_);
    ASSERT_EQ(commit_debit(), std::nullopt);
    EXPECT_THAT(fatal_status.get_error().message, testing::HasSubstr("index 1 gets other replies"));
    EXPECT_THAT(fatal_status.get_error().message, testing::HasSubstr("execution-hashes-*"));
    EXPECT_EQ(storage->get_committed_summary(), StateSummary());
    restart_with(ledger);
    EXPECT_EQ(commit_debit(), original_replies);
    commit_line("LOG.APPEND later x");
    run_for(20ms);
  }
}

// The replay gets a new ID in place of the retry, as if the first ID had been given up.
TEST_F(ChangedProgramTest, ReplayStopsAtAnEntryThatHadNoEffectBefore) {
  commit_line("LOG.APPEND id1 x");
  commit_line("LOG.APPEND id1 x");
  storage->close_state_hash_log();
  restart_with(ledger);
  commit_line("LOG.APPEND id1 x");
  EXPECT_EQ(commit_payload(build_payload(commands, {"LOG.APPEND id2 x"})), std::nullopt);
}

TEST_F(ChangedProgramTest, CleanStopMakesTheNewestRecordDurable) {
  commit_line("LOG.APPEND first x");
  ASSERT_TRUE(commit_debit());
  storage->close_state_hash_log();
  file_system.lose_power();
  restart_with(changed_ledger_);
  commit_line("LOG.APPEND first x");
  EXPECT_EQ(commit_debit(), std::nullopt);
}

TEST_F(ChangedProgramTest, FilesStayBoundedAndCoverEveryEntryAfterTheCheckpoint) {
  const auto commit_append = [this](std::string_view text) {
    return commit_payload(
        build_payload(commands, {fmt::format("LOG.APPEND id{} {}", executed_index, text)}));
  };
  while (executed_index < LogIndex{2000}) {
    ASSERT_TRUE(commit_append("x"));
    run_for(1ms);
  }
  run_for(50ms);
  for (const char* path : {"/data/execution-hashes-0", "/data/execution-hashes-1"})
    EXPECT_LT(read_whole_file(file_system, path)->size(),
              options.storage.checkpoint_interval_bytes);
  const LogIndex checkpoint_index = storage->get_checkpoint().point.index;
  ASSERT_LT(checkpoint_index, executed_index);
  for (LogIndex index = checkpoint_index; index < LogIndex{2000}; ++index) {
    restart_with(ledger);
    while (executed_index < index) ASSERT_TRUE(commit_append("x"));
    ASSERT_EQ(commit_append("y"), std::nullopt) << index.value;
  }
}

TEST_F(ChangedProgramTest, RecordOfAnotherLogOrWithDamageIsIgnored) {
  ASSERT_TRUE(commit_debit());
  storage->close_state_hash_log();
  close_storage();
  const simulation::DiskImage image = file_system.copy_image();
  const std::string path = "/data/execution-hashes-1";
  for (size_t bit = 0; bit < 8 * image.files.at(path).size(); bit += 7) {
    file_system.flip_bit(path, bit);
    restart_with(ledger);
    EXPECT_TRUE(commit_debit()) << bit;
    close_storage();
    file_system.restore_image(image);
  }
  log_hash.low = 1;
  restart_with(changed_ledger_);
  EXPECT_TRUE(commit_debit());
}

TEST_F(ChangedProgramTest, RestartErasesADamagedRecordAndKeepsTheOthers) {
  commit_line("LOG.APPEND first x");
  ASSERT_TRUE(commit_debit());
  storage->close_state_hash_log();
  close_storage();
  const std::string path = "/data/execution-hashes-1";
  file_system.flip_bit(path, 100);
  ASSERT_FALSE(StateHashLog::verify_files(file_system, "/data"));
  restart_with(ledger);
  storage->close_state_hash_log();
  close_storage();
  EXPECT_TRUE(StateHashLog::verify_files(file_system, "/data"));
  restart_with(changed_ledger_);
  commit_line("LOG.APPEND first x");
  EXPECT_EQ(commit_debit(), std::nullopt);
}

// An expected failure: see journal/bugs/changed_program_replays_acknowledged_commands.md.
TEST_F(ChangedProgramTest, KnownIssueChangedLogicRewritesAReplyFromJustBeforeACrash) {
  Bytes results;
  ASSERT_TRUE(storage->execute({{1}, order_key, log_hash},
                               build_payload(commands, {"LEDGER.DEBIT id account 5"}), &results));
  restart_with(changed_ledger_);
  const std::optional<Lines> replies = commit_debit();
  const bool is_refused_or_unchanged = !replies || replies == format_results(commands, results);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_refused_or_unchanged), "is_refused_or_unchanged");
}

}  // namespace
}  // namespace cidrel::testing_support
