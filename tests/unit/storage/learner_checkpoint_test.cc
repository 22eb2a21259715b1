// A sole voter with a damaged checkpoint and a trimmed history, and its two learners.

#include <gmock/gmock.h>

#include "unit/storage/exchange_cluster.h"

namespace cidrel::testing_support {
namespace {

class LearnerCheckpointTest : public testing::Test, public ExchangeCluster {
 protected:
  void SetUp() override {
    local.peer_list.emplace(0, 1).set_other_members(0b110);
    local.options.history.retention_bytes = 1;
    for (StorageHarness& learner : peers) {
      learner.peer_list.emplace(kLearnerIndex, 1);
      learner.options.storage.checkpoint_interval_bytes += 1000;
    }
    for (StorageHarness* harness : {&local, &peers[0], &peers[1]}) {
      harness->order_key.batch_id.sequence = 1;
      ASSERT_TRUE(harness->open_storage());
    }
    extend_log(300);
    ASSERT_TRUE(local.replay_log());
    local.write_checkpoint();
    run_for(200ms);
  }

  // Both payloads have one size and log hash, so they stand for two executions of one entry.
  static void commit_credit(StorageHarness& harness, bool diverges) {
    harness.commit_line(diverges ? "LEDGER.CREDIT credit account 6"
                                 : "LEDGER.CREDIT credit account 5");
    harness.run_for(20ms);
  }

  void damage_the_voter() {
    local.close_storage();
    for (const std::string& path : local.list_checkpoint_files("state-"))
      local.file_system.truncate_file(path, 10);
    ASSERT_TRUE(local.open_storage());
  }

  // The voter has executed none of these entries.
  static void advance_and_restart(StorageHarness& learner) {
    for (int number = 0; number < 20; ++number) {
      learner.commit_line(fmt::format("LOG.APPEND later-{} x", number));
      learner.write_checkpoint();
    }
    ASSERT_TRUE(learner.open_storage());
  }

  bool wait_for_replacement() {
    for (int step = 0; step < 2000; ++step) {
      run_for(1ms);
      if (adopt_checkpoint()) return true;
    }
    return false;
  }
};

TEST_F(LearnerCheckpointTest, OnlyALearnerWithTheVotersStateHashReplacesItsCheckpoint) {
  commit_credit(local, /*diverges=*/false);
  commit_credit(get_peer(1), /*diverges=*/true);
  commit_credit(get_peer(2), /*diverges=*/false);
  for (StorageHarness& learner : peers) advance_and_restart(learner);
  disconnect_peer(2);
  damage_the_voter();
  ASSERT_FALSE(wait_for_replacement());
  ASSERT_TRUE(local.fatal_status) << local.fatal_status.get_error().message;

  connect_peer(2);
  ASSERT_TRUE(wait_for_replacement());
  EXPECT_EQ(local.storage->get_committed_summary(), get_peer(2).storage->get_committed_summary());
}

TEST_F(LearnerCheckpointTest, DivergedLearnerDoesNotStopTheVoter) {
  for (StorageHarness* harness : {&local, &peers[0], &peers[1]}) {
    commit_credit(*harness, /*diverges=*/harness != &local);
    harness->write_checkpoint();
  }
  damage_the_voter();
  EXPECT_FALSE(wait_for_replacement());
  EXPECT_TRUE(local.fatal_status) << local.fatal_status.get_error().message;
}

}  // namespace
}  // namespace cidrel::testing_support
