#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "protocol/types/quorum.h"
#include "unit/storage/exchange_cluster.h"

namespace cidrel::testing_support {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;

class StateTransferTest : public testing::Test, public ExchangeCluster {
 protected:
  void SetUp() override {
    extend_log(600);
    checkpoint_peers();
  }
};

TEST_F(StateTransferTest, EmptyReplicaCatchesUpFromFirstSource) {
  ASSERT_TRUE(transfer_state(20s, {2, 1}));
  EXPECT_EQ(sent_bytes[1], 0);
  EXPECT_EQ(sent_bytes[2], get_checkpoint_bytes(2));
  EXPECT_THAT(list_staged_files(), IsEmpty());
  expect_correct_state();
}

TEST_F(StateTransferTest, PublishesNoCheckpointWithoutItsHistory) {
  is_history_served = false;
  EXPECT_FALSE(transfer_state(2s));
  EXPECT_EQ(local.storage->get_checkpoint_store().pin_published(), nullptr);
  is_history_served = true;
  ASSERT_TRUE(transfer_state());

  is_history_served = false;
  local.file_system.lose_power();
  ASSERT_TRUE(local.open_storage());
  run_for(100ms);
  const History& history = local.storage->get_history();
  EXPECT_EQ(history.get_last_position(), peers[0].storage->get_commit_position());
  EXPECT_EQ(history.get_missing_count(), 0);
}

TEST_F(StateTransferTest, StopsInsteadOfKeepingAForeignHistory) {
  local.log.clear();
  local.extend_log(50);
  ASSERT_TRUE(local.replay_log());
  const Position position = local.storage->get_commit_position();
  local.log = peers[0].log;
  EXPECT_FALSE(transfer_state(1s));
  ASSERT_FALSE(local.fatal_status);
  EXPECT_THAT(local.fatal_status.get_error().message, HasSubstr("differs from that of replica 1"));
  EXPECT_EQ(local.storage->get_history().get_last_position(), position);
}

TEST(PrefixComparisonTest, EqualNewestEntryHidesNoEarlierDifference) {
  ExchangeCluster cluster;
  for (StorageHarness* harness : {&cluster.local, &cluster.get_peer(1)}) {
    const bool is_local = harness == &cluster.local;
    harness->order_key.batch_id.sequence = 1;
    harness->log_hash.low = is_local ? 2 : 4;
    harness->commit_line(is_local ? "LOG.APPEND local x" : "LOG.APPEND remote x");
    harness->commit_line("LOG.APPEND resent x");
  }
  cluster.get_peer(1).commit_line("LOG.APPEND later x");
  cluster.checkpoint_peers();
  cluster.local.storage->request_state_transfer({3}, {1});
  cluster.run_for(1s);
  ASSERT_FALSE(cluster.local.fatal_status);
  EXPECT_THAT(cluster.local.fatal_status.get_error().message,
              HasSubstr("differs from that of replica 1 at position 1"));
}

TEST_F(StateTransferTest, RespectsRateLimitAndReportsProgress) {
  limit_transfer_rate();
  ASSERT_FALSE(transfer_state(200ms));
  EXPECT_THAT(sent_bytes[1], testing::AllOf(testing::Gt(30'000), testing::Lt(40'000 + 6 * 4096)));
  EXPECT_THAT(local.storage->describe_transfer(),
              HasSubstr("fetching checkpoint 600 from replica 1"));
  ASSERT_TRUE(transfer_state());
  EXPECT_EQ(local.storage->describe_transfer(), "");
}

TEST_F(StateTransferTest, AsksForCheckpointWhenNoSourceHasRecentOne) {
  extend_log(1);
  ASSERT_TRUE(transfer_state());
  EXPECT_EQ(local.executed_index, get_last_index());
  expect_correct_state();
}

TEST_F(StateTransferTest, LaterRoundsFetchOnlyNewFiles) {
  limit_transfer_rate();
  ASSERT_FALSE(transfer_state(100ms));
  const uint64_t round_count = get_hit_count("transfer.round_repeated");
  extend_log(5);
  ASSERT_TRUE(transfer_state());
  EXPECT_GT(get_hit_count("transfer.round_repeated"), round_count);
  EXPECT_LT(sent_bytes[1], get_checkpoint_bytes(1) * 3 / 2);
  expect_correct_state();
}

TEST_F(StateTransferTest, LeaseKeepsFilesUntilItExpires) {
  limit_transfer_rate();
  const CheckpointFile file =
      peers[0].storage->get_checkpoint_store().pin_published()->state_files.back();
  ASSERT_FALSE(transfer_state(10ms));
  local.close_storage();
  extend_log(1000);
  EXPECT_THAT(peers[0].list_checkpoint_files(file.name),
              testing::Contains("/data/checkpoint/" + file.name));
  peers[0].run_for(3s);
  EXPECT_THAT(peers[0].list_checkpoint_files(),
              testing::Not(testing::Contains("/data/checkpoint/" + file.name)));
}

TEST_F(StateTransferTest, ReusesLocalFiles) {
  ASSERT_TRUE(transfer_state());
  const uint64_t first_bytes = sent_bytes[1];
  extend_log(3);
  ASSERT_TRUE(transfer_state());
  EXPECT_LT(sent_bytes[1] - first_bytes, first_bytes / 2);
  expect_correct_state();
}

TEST_F(StateTransferTest, KeepsSourceUntilReplicaHasWrittenItsOwnCheckpoint) {
  ASSERT_TRUE(transfer_state(20s, {2, 1}));
  extend_log(3);
  checkpoint_peers();
  ASSERT_TRUE(transfer_state(20s, {1, 2}));
  EXPECT_EQ(sent_bytes[1], 0);

  expect_correct_state();
  extend_log(3);
  checkpoint_peers();
  ASSERT_TRUE(transfer_state(20s, {1, 2}));
  EXPECT_GT(sent_bytes[1], 0);
}

TEST_F(StateTransferTest, ResumesAfterRestart) {
  limit_transfer_rate();
  while (sent_bytes[1] < get_checkpoint_bytes(1) * 3 / 4) ASSERT_FALSE(transfer_state(1ms));
  local.file_system.crash_process();
  ASSERT_TRUE(local.open_storage());
  const uint64_t resumed_count = get_hit_count("transfer.file_resumed");
  ASSERT_TRUE(transfer_state());
  EXPECT_GT(get_hit_count("transfer.file_resumed"), resumed_count);
  EXPECT_LT(sent_bytes[1], get_checkpoint_bytes(1) + 3 * 12'288);
  expect_correct_state();
}

TEST_F(StateTransferTest, ContinuesFromAnotherSource) {
  limit_transfer_rate();
  ASSERT_FALSE(transfer_state(100ms));
  disconnect_peer(1);
  ASSERT_TRUE(transfer_state());
  EXPECT_GT(sent_bytes[2], 0);
  expect_correct_state();
}

TEST_F(StateTransferTest, NextRoundDoesNotCallASourceThatTheRequestOmits) {
  ASSERT_TRUE(transfer_state());
  extend_log(3);
  checkpoint_peers();
  run_for(10ms);
  const auto silent_call_count = std::make_shared<int>(0);
  for (const auto method : {PinCheckpointRequest::kMethod, ReleaseCheckpointRequest::kMethod}) {
    local.servers.get_server(1).register_method(method, [=](ByteView) -> Result<Bytes> {
      ++*silent_call_count;
      return make_system_error(ETIMEDOUT, "the peer is paused");
    });
  }
  ASSERT_TRUE(transfer_state(20s, {2}));
  EXPECT_EQ(*silent_call_count, 0);
}

TEST_F(StateTransferTest, CancelsCallsToASourceThatIsOmittedForAsLongAsTheTransferHadRun) {
  int cancelled_count = 0;
  int uncancelled_count = 0;
  auto& backend = get_peer(1).servers.get_server(0);
  local.servers.get_server(1).register_method(
      ReadCheckpointFileRequest::kMethod, [&](ByteView request) -> Result<Bytes> {
        if (CallCancellation::is_call_cancelled()) {
          ++cancelled_count;
          return make_system_error(ETIMEDOUT, "the call was cancelled");
        }
        ++uncancelled_count;
        local.scheduler.add_blocking_time(200ms);
        return backend.dispatch(ReadCheckpointFileRequest::kMethod, request);
      });
  ASSERT_FALSE(transfer_state(500ms));
  uncancelled_count = 0;
  ASSERT_FALSE(transfer_state(450ms, {2}));
  EXPECT_GT(uncancelled_count, 0);
  EXPECT_EQ(cancelled_count, 0);
  EXPECT_TRUE(transfer_state(1s, {2}));
  EXPECT_GT(cancelled_count, 0);
  expect_correct_state();
}

TEST_F(StateTransferTest, KeepsItsSourceOverALossyLink) {
  lost_call_period = 7;
  ASSERT_TRUE(transfer_state());
  EXPECT_GT(call_count, 2 * lost_call_period);
  EXPECT_EQ(sent_bytes[1], get_checkpoint_bytes(1));
  EXPECT_EQ(sent_bytes[2], 0);
  expect_correct_state();
}

TEST_F(StateTransferTest, RejectsDamagedCopy) {
  const auto manifest = peers[0].storage->get_checkpoint_store().pin_published();
  peers[0].file_system.flip_bit("/data/checkpoint/" + manifest->dedup_files.front().name, 900);
  ASSERT_TRUE(transfer_state());
  EXPECT_GT(sent_bytes[2], 0);
  EXPECT_TRUE(load_checkpoint(local.file_system, "/data/checkpoint", std::nullopt, UINT64_MAX));
}

TEST_F(StateTransferTest, WaitsWhileDiskIsFull) {
  local.file_system.set_capacity(20'000);
  ASSERT_FALSE(transfer_state(200ms));
  EXPECT_TRUE(local.fatal_status);
  local.file_system.set_capacity(uint64_t{1} << 30);
  ASSERT_TRUE(transfer_state());
  expect_correct_state();
}

TEST_F(StateTransferTest, KnownIssueCheckpointThatFitsOnlyInPlaceOfTheOwnOneIsNotFetched) {
  ASSERT_TRUE(transfer_state());
  extend_log(6000);
  checkpoint_peers();
  local.options.storage.disk_reserve_bytes = 1;
  ASSERT_TRUE(local.open_storage());
  uint64_t own_bytes = 0;
  for (const auto& [path, content] : local.file_system.copy_image().files)
    own_bytes += path.starts_with("/data/checkpoint/") ? content.size() : 0;
  local.file_system.set_capacity(local.file_system.get_used_bytes() + get_checkpoint_bytes(1) -
                                 own_bytes / 2);
  const bool is_transferred = transfer_state();
  EXPECT_THAT(local.storage->describe_transfer(), HasSubstr("space"));
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_transferred), "is_transferred");
}

TEST_F(StateTransferTest, CheckpointThatDoesNotFitLeavesHalfOfTheReserve) {
  local.options.storage.disk_reserve_bytes = get_checkpoint_bytes(1);
  ASSERT_TRUE(local.open_storage());
  local.storage->limit_history_gap(kMaxPosition, /*is_log_empty=*/true, kMaxPosition);
  const uint64_t capacity = local.file_system.get_used_bytes() + get_checkpoint_bytes(1) * 3 / 4;
  local.file_system.set_capacity(capacity);
  bool has_explanation = false;
  for (int step = 0; step < 200; ++step) {
    ASSERT_FALSE(transfer_state(1ms));
    has_explanation |= local.storage->describe_transfer().find("add space") != std::string::npos;
  }
  EXPECT_TRUE(has_explanation);
  EXPECT_GT(capacity - local.file_system.get_used_bytes(), get_checkpoint_bytes(1) / 4);
  local.file_system.set_capacity(capacity + get_checkpoint_bytes(1));
  EXPECT_TRUE(transfer_state());
}

class ReplacementTest : public StateTransferTest {
 protected:
  // The reserve and `free_percent` are relative to the size of the checkpoint.
  void limit_free_space(uint64_t free_percent) {
    local.options.storage.disk_reserve_bytes = get_checkpoint_bytes(1);
    ASSERT_TRUE(local.open_storage());
    local.file_system.set_capacity(local.file_system.get_used_bytes() +
                                   get_checkpoint_bytes(1) * free_percent / 100);
    run_for(50ms);
  }
  bool prepare_discard(const std::vector<ReplicaIndex>& sources, LogIndex minimum_index = {1}) {
    local.storage->stage_replacement(minimum_index, sources);
    for (int step = 0; step < 20; ++step) {
      local.storage->prepare_discard();
      run_for(50ms);
    }
    return local.storage->prepare_discard();
  }
};

TEST_F(ReplacementTest, IsStagedWithinTheReserves) {
  limit_free_space(250);
  EXPECT_TRUE(prepare_discard({1, 2}));
  EXPECT_GE(sent_bytes[1] + sent_bytes[2], get_checkpoint_bytes(1));
}

TEST_F(ReplacementTest, ThatDoesNotFitIsSkippedOnlyBesideTwoSources) {
  limit_free_space(50);
  EXPECT_FALSE(prepare_discard({1}));
  EXPECT_TRUE(prepare_discard({1, 2}));
  EXPECT_TRUE(list_staged_files().empty());
}

// Under load, the requested index stays ahead of every checkpoint.
TEST_F(ReplacementTest, WithAnEntryOfALaterEpochSuffices) {
  EXPECT_FALSE(prepare_discard({1}, LogIndex{1000}));
  get_peer(1).order_key.view = View{uint64_t{1} << kEpochShift};
  get_peer(1).commit_line("LOG.APPEND later-epoch x");
  EXPECT_TRUE(prepare_discard({1}, LogIndex{1000}));
}

TEST_F(ReplacementTest, YieldsItsSpaceOnlyBesideTwoSources) {
  limit_free_space(250);
  ASSERT_TRUE(prepare_discard({1}));
  local.storage->request_staging_space();
  ASSERT_TRUE(prepare_discard({1}));
  EXPECT_FALSE(list_staged_files().empty());
  local.storage->request_staging_space();
  EXPECT_TRUE(prepare_discard({1, 2}));
  EXPECT_TRUE(list_staged_files().empty());
}

TEST_F(StateTransferTest, RemovesStagedFilesOnceLogReplayHasOvertakenIt) {
  limit_transfer_rate();
  disconnect_peer(2);
  ASSERT_FALSE(transfer_state(50ms));
  disconnect_peer(1);
  ASSERT_TRUE(local.replay_log());
  run_for(3s);
  ASSERT_THAT(list_staged_files(), testing::Not(IsEmpty()));
  expect_correct_state();
  EXPECT_THAT(list_staged_files(), IsEmpty());
}

TEST_F(StateTransferTest, SurvivesPowerLossAtEveryOperation) {
  uint64_t operation_count = 0;
  for (bool has_crashed = true; has_crashed; ++operation_count) {
    SCOPED_TRACE(operation_count);
    local.close_storage();
    local.file_system.wipe();
    ASSERT_TRUE(local.open_storage());
    local.file_system.crash_after(operation_count);
    transfer_state();
    has_crashed = local.file_system.is_crashed();
    local.file_system.cancel_armed_faults();
    local.file_system.lose_power();
    ASSERT_TRUE(local.open_storage());
    if (local.executed_index != get_last_index()) {
      ASSERT_TRUE(transfer_state());
    }
    const auto loaded =
        load_checkpoint(local.file_system, "/data/checkpoint", std::nullopt, UINT64_MAX);
    ASSERT_EQ(loaded->manifest->summary, peers[0].reference.executor.get_committed());
  }
  EXPECT_GT(operation_count, 40);
  expect_correct_state();
}

TEST_F(StateTransferTest, SourceRejectsBadRequests) {
  const auto call = [this](std::string_view method, ByteView request) {
    return local.peers.call(1, method, request).get_error();
  };
  constexpr std::string_view kRead = ReadCheckpointFileRequest::kMethod;
  EXPECT_THAT(call(kRead, encode_values(uint32_t{7})).message, HasSubstr("version 7"));
  EXPECT_EQ(call(kRead, encode_values(kTransferVersion)).error_number, EINVAL);
  EXPECT_EQ(
      call(kRead, encode_values(kTransferVersion, ReadCheckpointFileRequest{1, {10, 1}, 8, 8}))
          .error_number,
      EINVAL);
  EXPECT_EQ(
      call(kRead, encode_values(kTransferVersion, ReadCheckpointFileRequest{1, {10, 1}, 0, 8}))
          .error_number,
      ENOENT);
}

}  // namespace
}  // namespace cidrel::testing_support
