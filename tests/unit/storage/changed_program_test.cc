// An expected failure: journal/bugs/changed_program_replays_acknowledged_commands.md is open.

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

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

TEST(ChangedProgramTest, KnownIssueReplayWithChangedLogicRewritesAnAcknowledgedReply) {
  const ChangedLedger changed_ledger;
  StorageHarness harness;
  ASSERT_TRUE(harness.open_storage());
  const SharedBytes payload = build_payload(harness.commands, {"LEDGER.DEBIT id account 5"});
  const std::optional<Lines> original_replies = harness.commit_payload(payload);
  ASSERT_TRUE(original_replies);
  harness.close_storage();

  auto storage =
      StorageEngine::open({.file_system = harness.file_system,
                           .runner_factory = harness.runner_factory,
                           .peers = harness.peers,
                           .state_machine = changed_ledger,
                           .directory = harness.directory,
                           .cluster_id = harness.own_cluster_id,
                           .request_id_key = Bytes(StorageHarness::kRequestIdKey)},
                          harness.options.storage, harness.options.dedup, harness.options.history);
  ASSERT_TRUE(storage);
  harness.storage = *std::move(storage);
  harness.executed_index = harness.storage->get_checkpoint().point.index;
  const std::optional<Lines> replies = harness.commit_payload(payload);
  const bool is_refused_or_unchanged = !replies || replies == original_replies;
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_refused_or_unchanged), "is_refused_or_unchanged");
}

}  // namespace
}  // namespace cidrel::testing_support
