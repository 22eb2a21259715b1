#include "state/program_identity.h"

#include <gmock/gmock.h>

#include "unit/state/ledger_executor.h"

namespace cidrel::testing_support {
namespace {

class VersionedLedger final : public Ledger {
 public:
  explicit VersionedLedger(uint64_t version, bool has_extension = false,
                           uint32_t extension_version = 1)
      : version_(version), has_extension_(has_extension), extension_version_(extension_version) {}

  std::optional<uint64_t> compute_code_checksum() const override { return version_; }
  std::vector<CommandSpec> list_commands() const override {
    std::vector<CommandSpec> commands = Ledger::list_commands();
    if (has_extension_) {
      commands.push_back({kFirstExtensionOpcode, "EXTRA", CommandKind::kWrite});
      commands.back().min_execution_version = extension_version_;
    }
    return commands;
  }

 private:
  uint64_t version_;
  bool has_extension_;
  uint32_t extension_version_;
};

ProgramFingerprint get_program(const StateMachine& state_machine) {
  return ProgramIdentity(state_machine).get_own_program();
}

TEST(ProgramIdentityTest, OnlyTheUnmodifiedLedgerIsBuiltin) {
  struct FirstLedger : Ledger {};
  struct SecondLedger : Ledger {};
  EXPECT_EQ(get_program(Ledger()), kBuiltinProgram);
  EXPECT_NE(get_program(FirstLedger()), kBuiltinProgram);
  EXPECT_EQ(get_program(FirstLedger()), get_program(FirstLedger()));
  EXPECT_NE(get_program(FirstLedger()), get_program(SecondLedger()));
}

TEST(ProgramIdentityTest, LogsAsTheFirstCompatibleProgramWithTheSameCommands) {
  const VersionedLedger original(1);
  const VersionedLedger rebuilt(2);
  const VersionedLedger extended(3, true);
  const std::string programs =
      fmt::format("builtin {}, {} {}", format_program(get_program(original)),
                  format_program(get_program(rebuilt)), format_program(get_program(extended)));
  EXPECT_EQ(ProgramIdentity(rebuilt, programs).get_logged_program(), get_program(original));
  EXPECT_EQ(ProgramIdentity(extended, programs).get_logged_program(), get_program(extended));
  EXPECT_TRUE(ProgramIdentity(extended, programs).accepts_program(get_program(original)));

  const ProgramIdentity unlisted(VersionedLedger(4), programs);
  EXPECT_EQ(unlisted.get_logged_program(), unlisted.get_own_program());
  EXPECT_FALSE(unlisted.accepts_program(get_program(original)));
}

TEST(ProgramIdentityTest, LogsAsAProgramThatHasTheEnabledCommands) {
  const VersionedLedger original(1);
  const VersionedLedger extended(2, true, 3);
  const VersionedLedger rebuilt(3, true, 3);
  const std::string programs =
      fmt::format("builtin {} {} {}", format_program(get_program(original)),
                  format_program(get_program(extended)), format_program(get_program(rebuilt)));
  for (const VersionedLedger* ledger : {&extended, &rebuilt}) {
    const ProgramIdentity identity(*ledger, programs);
    EXPECT_EQ(identity.get_logged_program({2, 2}), get_program(original));
    EXPECT_EQ(identity.get_logged_program({3, 2}), get_program(original));
    EXPECT_EQ(identity.get_logged_program({3, 3}), get_program(extended));
  }
}

TEST(ProgramIdentityTest, LogsAsAProgramOfRelease040UntilTheClusterVersionRises) {
  const VersionedLedger ledger(1);
  const ProgramFingerprint earlier = compute_command_fingerprint(ledger, 1) >> 56 << 32 | 7;
  const ProgramIdentity identity(
      ledger, fmt::format("{} {}", format_program(earlier), format_program(get_program(ledger))));
  EXPECT_EQ(identity.get_logged_program({2, 2}), earlier);
  EXPECT_EQ(identity.get_logged_program({3, 2}), get_program(ledger));
}

TEST(ProgramIdentityTest, ExtensionLogsAsTheLedgerUntilItsCommandIsEnabled) {
  const VersionedLedger extended(1, true, 3);
  const ProgramIdentity identity(extended, "builtin " + format_program(get_program(extended)));
  EXPECT_EQ(identity.get_logged_program({3, 2}), kBuiltinProgram);
  EXPECT_EQ(identity.get_logged_program({3, 3}), get_program(extended));
}

TEST(ProgramIdentityTest, MalformedFingerprintIsRefused) {
  EXPECT_THAT(*parse_programs(" 00000000ff,builtin "), testing::ElementsAre(255, kBuiltinProgram));
  for (const char* text : {"ff", "00000000fg", "000000000ff", "-000000001", "builtin ledger", "*"})
    EXPECT_FALSE(parse_programs(text)) << text;
}

TEST(ProgramIdentityTest, OnlyACustomProgramAddsBytesToABatch) {
  LedgerExecutor state;
  const Lines lines = {"LEDGER.CREDIT id account 1"};
  const Bytes old_payload = *build_payload(state.commands, lines, {.version = 4});
  EXPECT_EQ(build_payload(state.commands, lines)->substr(1), old_payload.substr(1));
  const SharedBytes payload = build_payload(state.commands, lines, {}, false, {.program = 7});
  EXPECT_EQ(payload->size(), old_payload.size() + 10);
  EXPECT_EQ(find_batch_program(*payload), 7U);
  EXPECT_EQ(find_batch_program(old_payload), std::nullopt);
  EXPECT_EQ(state.execute_payload(payload), Lines{"1 ok 1 0"});
}

TEST(ProgramIdentityTest, UnknownOrTruncatedAttributeCountsAsAnUnknownCommand) {
  const LedgerExecutor state;
  Bytes payload = *build_payload(state.commands, {"LOG.TAIL"}, {}, false, {.program = 7});
  EXPECT_FALSE(has_unknown_command(state.commands, payload));
  for (size_t size = 1; size < 10; ++size)
    EXPECT_TRUE(has_unknown_command(state.commands, payload.substr(0, kBatchHeaderBytes + size)));
  payload[kBatchHeaderBytes + sizeof(kAttributeMarker)] = 100;
  EXPECT_TRUE(has_unknown_command(state.commands, payload));
}

}  // namespace
}  // namespace cidrel::testing_support
