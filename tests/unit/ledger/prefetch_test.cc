#include <gmock/gmock.h>

#include "ledger/ledger.h"
#include "state/command_table.h"
#include "unit/state/command_text.h"

namespace cidrel::testing_support {
namespace {

struct ExtendedLedger : Ledger {
  std::vector<CommandSpec> list_commands() const override {
    std::vector<CommandSpec> commands = Ledger::list_commands();
    commands.push_back({kFirstExtensionOpcode, "EXTENSION.TICK", CommandKind::kWrite, "", {}});
    return commands;
  }
};

struct RecordingPrefetcher : KeyPrefetcher {
  void prefetch_key(ByteView key) override { keys.emplace_back(key); }
  void prefetch_pinned(ByteView /*request_id*/) override {}
  void prefetch_pinned_and_key(ByteView /*request_id*/, uint8_t /*key_offset*/) override {}

  std::vector<Bytes> keys;
};

TEST(LedgerPrefetchTest, CommandWithoutArgumentsPrefetchesNoKeyOfAnEarlierPayload) {
  const ExtendedLedger ledger;
  const CommandTable commands(ledger);
  const std::vector<Bytes> payloads{*encode_words(commands, {"LEDGER.CREDIT", "a", "alice", "1"}),
                                    *encode_words(commands, {"EXTENSION.TICK", "b"})};
  RecordingPrefetcher prefetcher;
  ParsedCommand command;  // Batches reuse theirs too.
  for (const Bytes& payload : payloads) {
    ASSERT_TRUE(commands.decode_command(payload, command));
    ledger.prefetch_keys(command, prefetcher);
  }
  EXPECT_THAT(prefetcher.keys, testing::ElementsAre("alice"));
}

}  // namespace
}  // namespace cidrel::testing_support
