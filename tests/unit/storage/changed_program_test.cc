#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "protocol/types/batch_group.h"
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
  SharedBytes build_changed_batch(const std::string& line) const {
    return build_payload(commands, {line}, {}, false, {.program = changed_program_});
  }
  void declare_compatible_programs() {
    options.storage.compatible_programs = "builtin " + format_program(changed_program_);
  }

  const ChangedLedger changed_ledger_;
  const ProgramFingerprint changed_program_ = ProgramIdentity(changed_ledger_).get_own_program();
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
  declare_compatible_programs();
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
  declare_compatible_programs();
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
  declare_compatible_programs();
  restart_with(changed_ledger_);
  commit_line("LOG.APPEND first x");
  EXPECT_EQ(commit_debit(), std::nullopt);
}

TEST_F(ChangedProgramTest, ChangedProgramStopsAtAWriteFromJustBeforeACrash) {
  Bytes results;
  ASSERT_TRUE(storage->execute({{1}, order_key, log_hash},
                               build_payload(commands, {"LEDGER.DEBIT id account 5"}), &results));
  // The refused execution must leave no record that confirms the next one.
  for (int restart_count = 0; restart_count < 2; ++restart_count) {
    restart_with(changed_ledger_);
    ASSERT_EQ(commit_debit(), std::nullopt);
    EXPECT_THAT(fatal_status.get_error().message,
                testing::AllOf(testing::HasSubstr("index 1 was logged by program builtin"),
                               testing::HasSubstr(kCompatibleProgramsKey)));
    EXPECT_EQ(storage->get_committed_summary(), StateSummary());
    storage->close_state_hash_log();
  }
  restart_with(ledger);
  EXPECT_EQ(commit_debit(), format_results(commands, results));
}

TEST_F(ChangedProgramTest, BatchOfAnotherProgramIsNeitherAdmittedNorExecuted) {
  const Bytes batch = *build_changed_batch("LEDGER.DEBIT id account 5");
  const Bytes group =
      encode_values(kBatchGroupMarker, *build_payload(commands, {"LOG.APPEND a x"}), batch);
  EXPECT_FALSE(storage->accepts_payload(batch));
  for (const Bytes& payload : {batch, group}) {
    restart_with(ledger);
    ASSERT_EQ(commit_payload(std::make_shared<const Bytes>(payload)), std::nullopt);
    EXPECT_THAT(fatal_status.get_error().message, testing::HasSubstr("this is program builtin"));
  }
  restart_with(changed_ledger_);
  EXPECT_TRUE(storage->accepts_payload(batch));
  EXPECT_EQ(commit_payload(std::make_shared<const Bytes>(batch)), Lines{"1 ok"});
}

TEST_F(ChangedProgramTest, ExecutionHashConfirmsAnEntryOfAnotherProgram) {
  commit_line("LOG.APPEND first x");
  storage->close_state_hash_log();
  restart_with(changed_ledger_);
  EXPECT_EQ(commit_line("LOG.APPEND first x"), "1 ok");
  // Entries without a new write need no record.
  EXPECT_EQ(commit_line("LOG.APPEND first x"), "1 ok");
  EXPECT_EQ(commit_line("LOG.TAIL"), "1");
  EXPECT_EQ(commit_debit(), std::nullopt);
}

TEST_F(ChangedProgramTest, RecordOfAnotherLogConfirmsNothing) {
  commit_line("LOG.APPEND first x");
  storage->close_state_hash_log();
  log_hash.low = 1;
  restart_with(changed_ledger_);
  EXPECT_EQ(commit_payload(build_payload(commands, {"LOG.APPEND first x"})), std::nullopt);
}

TEST_F(ChangedProgramTest, DeclarationMustListBothPrograms) {
  for (const std::string& programs :
       {std::string("builtin 0123456789"), format_program(changed_program_)}) {
    options.storage.compatible_programs = programs;
    restart_with(changed_ledger_);
    EXPECT_EQ(commit_debit(), std::nullopt) << programs;
  }
  declare_compatible_programs();
  restart_with(changed_ledger_);
  EXPECT_TRUE(storage->accepts_payload(*build_payload(commands, {"LOG.TAIL"})));
  EXPECT_EQ(commit_debit(), Lines{"1 ok"});
}

TEST_F(ChangedProgramTest, ExecutionHashOverridesAFalseDeclaration) {
  ASSERT_TRUE(commit_debit());
  storage->close_state_hash_log();
  declare_compatible_programs();
  restart_with(changed_ledger_);
  ASSERT_EQ(commit_debit(), std::nullopt);
  EXPECT_THAT(fatal_status.get_error().message, testing::HasSubstr("gets other replies"));
}

// An expected failure: see journal/bugs/false_declaration_changes_writes.md.
TEST_F(ChangedProgramTest, KnownIssueFalseDeclarationChangesAWriteWithoutAnExecutionHash) {
  Bytes results;
  ASSERT_TRUE(storage->execute({{1}, order_key, log_hash},
                               build_payload(commands, {"LEDGER.DEBIT id account 5"}), &results));
  const Lines original_replies = format_results(commands, results);
  declare_compatible_programs();
  restart_with(changed_ledger_);
  const Lines replies = commit_debit().value_or(original_replies);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(replies, original_replies), "1 ok");
}

// A backup has no execution hashes.
TEST_F(ChangedProgramTest, KnownIssueWriteOfAnEarlierProgramIsNotReplayedFromABackup) {
  const SharedBytes payload = build_payload(commands, {"LOG.APPEND id x"});
  ASSERT_TRUE(commit_payload(payload));
  storage->close_state_hash_log();
  close_storage();
  ASSERT_TRUE(file_system.remove_file("/data/execution-hashes-1"));
  restart_with(changed_ledger_);
  const bool is_replayed = commit_payload(payload).has_value();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_replayed), "is_replayed");
}

TEST_F(ChangedProgramTest, BatchOfVersion4ExecutesUnderEveryProgram) {
  restart_with(changed_ledger_);
  EXPECT_EQ(commit_payload(build_payload(commands, {"LOG.APPEND id x"}, {.version = 4})),
            Lines{"1 ok"});
}

}  // namespace
}  // namespace cidrel::testing_support
