#include <gmock/gmock.h>

#include "base/coverage.h"
#include "unit/storage/storage_harness.h"

namespace cidrel::testing_support {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;

constexpr uint64_t kSlowBytesPerSecond = 200'000;

uint64_t get_hit_count(const std::string& probe) { return get_probe_hit_counts().at(probe); }

// Replica 0 and two peers, each with its own disk and virtual time. The first peer owns the log.
class ExchangeCluster {
 public:
  explicit ExchangeCluster(uint64_t seed = 1)
      : local(seed), peers{StorageHarness(seed + 1000), StorageHarness(seed + 2000)} {
    CIDREL_ASSERT(local.open_storage().is_ok());
    for (ReplicaIndex index : {1, 2}) {
      CIDREL_ASSERT(get_peer(index).open_storage().is_ok());
      connect_peer(index);
    }
  }

  StorageHarness& get_peer(ReplicaIndex index) { return peers[index - 1]; }
  void disconnect_peer(ReplicaIndex index) { local.servers.get_server(index).stop(); }
  void connect_peer(ReplicaIndex index) {
    auto& backend = get_peer(index).servers.get_server(0);
    for (const std::string_view method :
         {PinCheckpointRequest::kMethod, ReadCheckpointFileRequest::kMethod,
          ReleaseCheckpointRequest::kMethod, kHistoryReadMethod}) {
      local.servers.get_server(index).register_method(
          method, [=, this, &backend](ByteView request) -> Result<Bytes> {
            if (method == kHistoryReadMethod && !is_history_served) return make_error("timeout");
            if (lost_call_period != 0 && ++call_count % lost_call_period == 0) {
              return make_system_error(ETIMEDOUT, "call {} was lost", call_count);
            }
            Result<Bytes> response = backend.dispatch(method, request);
            if (response && method == ReadCheckpointFileRequest::kMethod)
              sent_bytes[index] += response->size();
            return response;
          });
    }
  }

  void extend_log(size_t batch_count) {
    peers[0].extend_log(batch_count);
    local.log = peers[1].log = peers[0].log;
    for (StorageHarness& peer : peers) CIDREL_ASSERT(peer.replay_log());
  }
  void checkpoint_peers() {
    for (StorageHarness& peer : peers) peer.write_checkpoint();
  }
  LogIndex get_last_index() const { return {local.log.size()}; }
  void run_for(Duration duration) {
    for (Duration elapsed{}; elapsed < duration; elapsed += 1ms) {
      for (StorageHarness* harness : {&local, &peers[0], &peers[1]}) harness->run_for(1ms);
    }
  }
  bool adopt_checkpoint() {
    const auto checkpoint = local.storage->take_transferred_checkpoint();
    if (checkpoint) local.executed_index = checkpoint->point.index;
    return checkpoint.has_value();
  }
  // Acts as the protocol does. Returns whether a checkpoint was adopted within `timeout`.
  bool transfer_state(Duration timeout = 20s, const std::vector<ReplicaIndex>& sources = {1, 2}) {
    for (Duration elapsed{}; elapsed < timeout && !local.file_system.is_crashed(); elapsed += 1ms) {
      local.storage->request_state_transfer(get_last_index(), sources);
      run_for(1ms);
      if (adopt_checkpoint()) return true;
    }
    return false;
  }
  void limit_transfer_rate() {
    local.options.storage.transfer.bytes_per_second = kSlowBytesPerSecond;
    CIDREL_ASSERT(local.open_storage().is_ok());
  }
  uint64_t get_checkpoint_bytes(ReplicaIndex index) {
    uint64_t byte_count = 0;
    for (const auto& file :
         get_peer(index).storage->get_checkpoint_store().pin_published()->list_files()) {
      byte_count += file.digest.size;
    }
    return byte_count;
  }
  std::vector<std::string> list_staged_files() const {
    std::vector<std::string> paths = local.file_system.list_files();
    std::erase_if(paths, [](const std::string& path) {
      return !path.starts_with("/data/staging/") || path.starts_with("/data/staging/history/");
    });
    return paths;
  }

  // The later batches retry earlier request IDs, so they check the deduplication runs too.
  void expect_correct_state() {
    extend_log(150);
    ASSERT_TRUE(local.replay_log());
    EXPECT_EQ(local.storage->get_committed_summary(), peers[0].reference.executor.get_committed());
    local.write_checkpoint();
    EXPECT_TRUE(local.fatal_status);
    EXPECT_TRUE(load_checkpoint(local.file_system, "/data/checkpoint", std::nullopt, UINT64_MAX));
  }

  StorageHarness local;
  std::array<StorageHarness, 2> peers;
  std::array<uint64_t, 3> sent_bytes{};
  bool is_history_served = true;
  uint64_t lost_call_period = 0;  // Every call whose number is a multiple of this times out.
  uint64_t call_count = 0;
};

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
  ASSERT_TRUE(transfer_state());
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

class ScrubberTest : public testing::Test, public ExchangeCluster {
 protected:
  // With `has_equal_files`, the local files are copies of the first peer's. Otherwise the local
  // checkpoints are at other indexes, so no peer has the oldest files.
  void prepare_checkpoint(bool has_equal_files) {
    if (!has_equal_files) {
      local.options.storage.checkpoint_interval_bytes += 1000;
      ASSERT_TRUE(local.open_storage());
    }
    extend_log(600);
    checkpoint_peers();
    ASSERT_TRUE(has_equal_files ? transfer_state() : local.replay_log());
    // A further checkpoint drops the files that merges have replaced since the last one.
    local.write_checkpoint();
    if (!has_equal_files) {
      extend_log(1);
      ASSERT_TRUE(local.replay_log());
      local.write_checkpoint();
    }
    manifest_ = *local.storage->get_checkpoint_store().pin_published();
  }
  void damage_file(std::string_view name) {
    local.file_system.flip_bit(join_path("/data/checkpoint", name), 300);
    ASSERT_FALSE(is_checkpoint_intact());
  }
  bool is_checkpoint_intact() {
    return load_checkpoint(local.file_system, "/data/checkpoint", std::nullopt, UINT64_MAX).is_ok();
  }

  // A leader never calls take_transferred_checkpoint().
  void expect_replacement_under_load(bool is_follower) {
    const uint64_t adoption_count = get_hit_count("storage.transfer_adopted");
    for (int step = 0; step < 1000; ++step) {
      if (step % 10 == 0) extend_log(1);
      run_for(1ms);
      if (is_follower) adopt_checkpoint();
      if (local.executed_index == get_last_index()) continue;
      const auto& [payload, expected] = local.log[local.executed_index.value];
      if (const auto replies = local.commit_payload(payload, 0ms)) {
        ASSERT_EQ(*replies, expected);
      }
    }
    EXPECT_GT(get_hit_count("storage.transfer_adopted"), adoption_count);
    expect_correct_state();
  }

  Manifest manifest_;
};

TEST_F(ScrubberTest, RepairsEachKindOfFileFromPeer) {
  prepare_checkpoint(true);
  for (const std::string& name :
       {manifest_.state_files.front().name, manifest_.dedup_files.front().name,
        std::string(kManifestFileName)}) {
    damage_file(name);
    run_for(500ms);
    EXPECT_TRUE(is_checkpoint_intact()) << name;
  }
  ASSERT_TRUE(
      local.file_system.remove_file("/data/checkpoint/" + manifest_.dedup_files.front().name));
  run_for(500ms);
  EXPECT_TRUE(is_checkpoint_intact());
  EXPECT_EQ(local.storage->get_checkpoint_store().pin_published()->list_files(),
            manifest_.list_files());
  expect_correct_state();
}

TEST_F(ScrubberTest, ReplacesCheckpointOfIdleReplicaWhenNoPeerHasTheFile) {
  prepare_checkpoint(false);
  const uint64_t replacement_count = get_hit_count("storage.checkpoint_replaced_in_place");
  damage_file(manifest_.dedup_files.front().name);
  run_for(1s);
  EXPECT_TRUE(is_checkpoint_intact());
  EXPECT_EQ(get_hit_count("storage.checkpoint_replaced_in_place"), replacement_count + 1);
  expect_correct_state();
  EXPECT_THAT(
      local.list_checkpoint_files(),
      testing::Not(testing::Contains("/data/checkpoint/" + manifest_.dedup_files.front().name)));
}

TEST_F(ScrubberTest, ReplacesCheckpointOfLeaderUnderLoad) {
  prepare_checkpoint(false);
  damage_file(manifest_.state_files.front().name);
  expect_replacement_under_load(false);
}

TEST_F(ScrubberTest, ReplacesCheckpointOfFollowerThatWaitsForDamagedRuns) {
  prepare_checkpoint(false);
  for (const CheckpointFile& file : manifest_.dedup_files) damage_file(file.name);
  expect_replacement_under_load(true);
}

TEST_F(ScrubberTest, ReplacesStateWhenMergedRunIsDamagedBeforeItsCheckpoint) {
  prepare_checkpoint(false);
  std::vector<std::string> paths;
  for (int attempt = 0; attempt < 500 && paths.empty(); ++attempt) {
    extend_log(5);
    ASSERT_TRUE(local.replay_log());
    run_for(30ms);
    paths = local.list_checkpoint_files("dedup-");
    const CheckpointPin published = local.storage->get_checkpoint_store().pin_published();
    for (const CheckpointFile& file : published->dedup_files) {
      std::erase(paths, join_path("/data/checkpoint", file.name));
    }
  }
  ASSERT_FALSE(paths.empty());
  for (const std::string& path : paths) {
    for (size_t offset = 0; offset < local.file_system.get_content(path).size(); offset += 50) {
      local.file_system.flip_bit(path, 8 * offset);
    }
  }
  expect_replacement_under_load(true);
}

TEST_F(ScrubberTest, KeepsServingWhilePeersAreUnreachable) {
  prepare_checkpoint(false);
  disconnect_peer(1);
  disconnect_peer(2);
  damage_file(manifest_.state_files.front().name);
  run_for(500ms);
  extend_log(50);
  EXPECT_TRUE(local.replay_log());
  EXPECT_FALSE(is_checkpoint_intact());
  connect_peer(2);
  run_for(1s);
  EXPECT_TRUE(is_checkpoint_intact());
  expect_correct_state();
}

TEST_F(ScrubberTest, DamagedRunIsFatalWithoutPeers) {
  local.replica_count = 1;
  prepare_checkpoint(false);
  for (const CheckpointFile& file : manifest_.dedup_files) damage_file(file.name);
  extend_log(1000);
  EXPECT_FALSE(local.replay_log());
  ASSERT_FALSE(local.fatal_status);
  EXPECT_THAT(local.fatal_status.get_error().message, HasSubstr("no peer to repair it from"));
}

}  // namespace
}  // namespace cidrel::testing_support
