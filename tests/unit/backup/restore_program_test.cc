#include <gmock/gmock.h>

#include "backup/restore.h"
#include "history/history_tools.h"
#include "storage/offline_storage.h"
#include "unit/storage/storage_harness.h"

namespace cidrel::testing_support {
namespace {

// Each write also stores `version`, which no reply shows.
class MarkingLedger final : public Ledger {
 public:
  explicit MarkingLedger(uint64_t version) : version_(version) {}

  std::optional<uint64_t> compute_code_checksum() const override { return version_; }
  void apply_write(const ParsedCommand& command, StateWriter& state,
                   ReplyWriter& reply) const override {
    Ledger::apply_write(command, state, reply);
    state.put(Bytes(kMaxAccountNameBytes + 1, 'k'), encode_values(version_));
  }

 private:
  uint64_t version_;
};

ProgramFingerprint get_program(const StateMachine& state_machine) {
  return ProgramIdentity(state_machine).get_own_program();
}

class RestoreProgramTest : public testing::Test, public StorageHarness {
 protected:
  void SetUp() override {
    order_key.batch_id.sequence = 1;
    state_machine = &original_;
    ASSERT_TRUE(open_storage());
  }
  void TearDown() override { close_storage(); }

  void commit_credit() {
    ASSERT_TRUE(commit_payload(
        build_payload(commands, {fmt::format("LEDGER.CREDIT id{} account 1", executed_index)}, {},
                      false, {.program = get_program(*state_machine)})));
  }
  RestoreSource back_up_storage() {
    EXPECT_TRUE(file_system.create_directories("/backup"));
    EXPECT_TRUE(create_backup(file_system, peers, {"/backup", "test", {0}}));
    return {.cluster_id = "test", .stored = *identify_stored_state(file_system, "/backup")};
  }
  Result<StateSummary> restore_with(const StateMachine& program, const RestoreSource& source) {
    return restore_data_directory(
        file_system, source,
        {"/restored", DirectoryIdentity{"new", 0, 3}, program, Bytes(kRequestIdKey), options,
         scheduler.get_random().draw_bits()});
  }

  const MarkingLedger original_{1};
  const MarkingLedger changed_{2};
};

TEST_F(RestoreProgramTest, RestoreRefusesAnotherProgramWithEqualReplies) {
  commit_credit();
  const RestoreSource source = back_up_storage();
  for (const StateMachine* program : std::vector<const StateMachine*>{&changed_, &ledger}) {
    const Result<StateSummary> refused = restore_with(*program, source);
    ASSERT_FALSE(refused);
    EXPECT_THAT(refused.get_error().message,
                testing::HasSubstr("position 1 was logged by program " +
                                   format_program(get_program(original_))));
  }
  EXPECT_EQ(restore_with(original_, source)->compute_state_hash(),
            storage->get_committed_summary().compute_state_hash());
}

TEST_F(RestoreProgramTest, ChangeOfProgramWithinAViewIsRecorded) {
  commit_credit();
  write_checkpoint();
  state_machine = &changed_;
  ASSERT_TRUE(open_storage());
  commit_credit();
  const RestoreSource source = back_up_storage();
  const Result<StateSummary> refused = restore_with(original_, source);
  ASSERT_FALSE(refused);
  EXPECT_THAT(refused.get_error().message, testing::HasSubstr("position 2 was logged by program"));
  // The checkpoint covers the write of `original_`.
  EXPECT_EQ(restore_with(changed_, source)->compute_state_hash(),
            storage->get_committed_summary().compute_state_hash());
}

TEST_F(RestoreProgramTest, RestoreAcceptsADeclaredProgram) {
  commit_credit();
  options.storage.compatible_programs =
      format_program(get_program(original_)) + " " + format_program(get_program(changed_));
  EXPECT_EQ(restore_with(changed_, back_up_storage())->position, Position{1});
}

TEST_F(RestoreProgramTest, EarlierProgramRefusesACheckpointOfALaterVersion) {
  struct LaterLedger final : Ledger {
    std::vector<CommandSpec> list_commands() const override {
      std::vector<CommandSpec> specs = Ledger::list_commands();
      specs.push_back({kFirstExtensionOpcode, "LATER", CommandKind::kWrite});
      specs.back().min_execution_version = 3;
      return specs;
    }
  } const later_ledger;
  state_machine = &later_ledger;
  ASSERT_TRUE(open_storage());
  commit_credit();
  write_checkpoint();
  const bool is_restored = restore_with(original_, back_up_storage()).is_ok();
  close_storage();
  EXPECT_FALSE(is_restored);
}

TEST_F(RestoreProgramTest, CheckpointBindsAnOptionOnlyOnceItsVersionIsEnabled) {
  struct OptionLedger final : Ledger {
    explicit OptionLedger(ArgumentType option_type) : type(option_type) {}
    std::vector<CommandSpec> list_commands() const override {
      std::vector<CommandSpec> specs = Ledger::list_commands();
      const ArgumentSpec option{"ttl", type, 0, 64, "TTL", 0, 3};
      specs.push_back({kFirstExtensionOpcode, "SET", CommandKind::kWrite, "", {option}});
      return specs;
    }
    ArgumentType type;
  } const integer_ledger(ArgumentType::kInteger), bytes_ledger(ArgumentType::kBytes);
  for (const uint32_t version : {2, 3}) {
    get_execution_version = [version] { return version; };
    state_machine = &integer_ledger;
    EXPECT_TRUE(open_storage());
    commit_credit();
    write_checkpoint();
    state_machine = &bytes_ledger;
    EXPECT_EQ(open_storage().is_ok(), version == 2);
  }
  close_storage();
}

TEST_F(RestoreProgramTest, RebuildRefusesAnotherEffectWithEqualReplies) {
  commit_credit();
  write_checkpoint();
  const RestoreSource source = back_up_storage();
  const Manifest manifest = *read_manifest(file_system, source.stored->get_checkpoint_directory());
  ASSERT_TRUE(file_system.create_directories("/rebuilt"));
  CheckpointStore store(file_system, "/rebuilt", 1);
  const auto rebuild_with = [&](const StateMachine& program) {
    return rebuild_checkpoint({file_system, program, "/replay", "test", Bytes(kRequestIdKey), 2,
                               options.storage, options.dedup, options.history},
                              *source.stored->open_history(file_system), manifest, store);
  };
  EXPECT_FALSE(rebuild_with(changed_));
  EXPECT_TRUE(rebuild_with(original_));
}

}  // namespace
}  // namespace cidrel::testing_support
