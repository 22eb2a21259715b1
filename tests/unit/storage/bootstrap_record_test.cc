#include "replica/bootstrap_record.h"

#include <gmock/gmock.h>

#include "ledger/ledger.h"
#include "support/simulated_file_system.h"

namespace cidrel {
namespace {

constexpr ArgumentSpec kKey{"key", ArgumentType::kBytes, 1, 64};

// Has one command of its own if `arguments` is not empty.
struct ConfigurableLedger : Ledger {
  std::vector<CommandSpec> list_commands() const override {
    std::vector<CommandSpec> commands = Ledger::list_commands();
    if (!arguments.empty()) {
      commands.push_back(
          {kFirstExtensionOpcode, "EXTENSION.SET", CommandKind::kWrite, "", arguments});
    }
    return commands;
  }

  std::vector<ArgumentSpec> arguments;
};

class BootstrapRecordTest : public testing::Test {
 protected:
  // Returns the error, or "". The directory has entries and no checkpoint, unless it is `is_new`.
  std::string start_replica(std::vector<ArgumentSpec> arguments, bool is_new = false) {
    ConfigurableLedger ledger;
    ledger.arguments = std::move(arguments);
    EXPECT_TRUE(file_system_.create_directories("/data"));
    const ClusterSettings settings{
        {.name = "request_id_key_fingerprint", .value = key_fingerprint_, .is_permanent = true},
        {.name = "command_fingerprint_n", .min_execution_version = execution_version_}};
    Result<BootstrapRecord> record =
        BootstrapRecord::open(file_system_, "/data", settings, ledger, 1);
    if (!record) return record.get_error().message;
    if (!is_new) record->omit_request_id_key();
    record->record_agreeing_node(PeerId{0});
    return "";
  }

  std::string key_fingerprint_ = "original";
  uint32_t execution_version_ = 2;
  simulation::Scheduler scheduler_;
  simulation::SimulatedFileSystem file_system_{scheduler_};
};

TEST_F(BootstrapRecordTest, RefusesAProgramThatEncodesAnOpcodeDifferently) {
  ASSERT_EQ(start_replica({}, true), "");
  ASSERT_EQ(start_replica({kKey}), "");
  ASSERT_EQ(start_replica({}), "");
  EXPECT_THAT(start_replica({kKey, {"memo", ArgumentType::kBytes, 0, 64, "MEMO"}}),
              testing::HasSubstr("this program has opcode 128 (request_id bytes [bytes]), but the "
                                 "directory has (request_id bytes)"));
  EXPECT_NE(start_replica({{"key", ArgumentType::kInteger, 1, 64}}), "");
  EXPECT_EQ(start_replica({{"name", ArgumentType::kBytes, 0, 99},
                           {.name = "keep", .type = ArgumentType::kFlag, .keyword = "KEEP"}}),
            "");
}

TEST_F(BootstrapRecordTest, NewOpcodeKeepsTheRecordedKey) {
  ASSERT_EQ(start_replica({}, true), "");
  ASSERT_EQ(start_replica({kKey}), "");
  key_fingerprint_ = "wrong";
  EXPECT_THAT(start_replica({kKey}), testing::HasSubstr("request id key fingerprint wrong"));
}

TEST_F(BootstrapRecordTest, RefusesAChangedRemovedOrReorderedOption) {
  const ArgumentSpec keep{.name = "keep", .type = ArgumentType::kFlag, .keyword = "KEEP"};
  const ArgumentSpec force{.name = "force", .type = ArgumentType::kFlag, .keyword = "FORCE"};
  const auto declare_ttl = [](ArgumentType type, uint32_t version) {
    return ArgumentSpec{"ttl", type, 0, 64, "TTL", 0, version};
  };
  const ArgumentSpec ttl = declare_ttl(ArgumentType::kInteger, 2);
  ASSERT_EQ(start_replica({kKey, keep, force, ttl}, true), "");
  for (const std::vector<ArgumentSpec>& arguments : std::vector<std::vector<ArgumentSpec>>{
           {kKey, keep, force, declare_ttl(ArgumentType::kBytes, 2)},
           {kKey, force, keep, ttl},
           {kKey, keep, ttl, force},
           {kKey, keep, force}}) {
    EXPECT_THAT(start_replica(arguments), testing::HasSubstr("other arguments of a command"));
  }
  EXPECT_EQ(start_replica({kKey, keep, force, ttl}), "");
}

TEST_F(BootstrapRecordTest, RefusesALaterOptionInPlaceOfARemovedOne) {
  const ArgumentSpec force{.name = "force", .type = ArgumentType::kFlag, .keyword = "FORCE"};
  const ArgumentSpec dry_run{
      .name = "dry_run", .type = ArgumentType::kFlag, .keyword = "DRY", .min_execution_version = 9};
  ASSERT_EQ(start_replica({kKey, force}, true), "");
  EXPECT_THAT(start_replica({kKey, dry_run}), testing::HasSubstr("other arguments of a command"));
  EXPECT_EQ(start_replica({kKey, force, dry_run}), "");
}

TEST_F(BootstrapRecordTest, RefusesAnAppendedRequiredArgument) {
  const ArgumentSpec amount{
      .name = "amount", .type = ArgumentType::kInteger, .maximum = 9, .min_execution_version = 9};
  ASSERT_EQ(start_replica({kKey}, true), "");
  EXPECT_THAT(start_replica({kKey, amount}), testing::HasSubstr("other arguments of a command"));
}

TEST_F(BootstrapRecordTest, RefusesSwappedOptionsOfOneType) {
  const ArgumentSpec from{"from", ArgumentType::kBytes, 1, 64, "FROM"};
  const ArgumentSpec to{"to", ArgumentType::kBytes, 1, 64, "TO"};
  ASSERT_EQ(start_replica({from, to}, true), "");
  EXPECT_THAT(start_replica({to, from}), testing::HasSubstr("other arguments of a command"));
  EXPECT_EQ(start_replica({from, {"to", ArgumentType::kBytes, 1, 64, "RENAMED"}}), "");
}

TEST_F(BootstrapRecordTest, AcceptsTheProgramFromBeforeAnOptionOfALaterVersion) {
  ASSERT_EQ(start_replica({kKey}, true), "");
  ASSERT_EQ(start_replica({kKey, {"ttl", ArgumentType::kInteger, 0, 64, "TTL", 0, 9}}), "");
  EXPECT_EQ(start_replica({kKey}), "");
  execution_version_ = 9;
  EXPECT_EQ(start_replica({kKey}), "");
}

TEST_F(BootstrapRecordTest, OptionBindsOnlyOnceItsVersionIsEnabled) {
  const auto declare_ttl = [](ArgumentType type) {
    return ArgumentSpec{"ttl", type, 0, 64, "TTL", 0, 3};
  };
  ASSERT_EQ(start_replica({kKey, declare_ttl(ArgumentType::kInteger)}, true), "");
  EXPECT_EQ(start_replica({kKey, declare_ttl(ArgumentType::kBytes)}), "");
  execution_version_ = 3;
  EXPECT_NE(start_replica({kKey, declare_ttl(ArgumentType::kInteger)}), "");
  EXPECT_NE(start_replica({kKey}), "");
  EXPECT_EQ(start_replica({kKey, declare_ttl(ArgumentType::kBytes)}), "");
}

}  // namespace
}  // namespace cidrel
