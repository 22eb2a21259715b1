#include <gmock/gmock.h>

#include "history/segment/segment_catalog.h"
#include "storage/checkpoint/write_digest.h"
#include "unit/storage/exchange_cluster.h"

namespace cidrel::testing_support {
namespace {

using testing::ElementsAre;

// The peers have committed the writes `a` to `f`, and have lost the positions 2 to 5 from their
// histories. The local replica has a checkpoint with `a`.
class LogSaverTest : public testing::Test, public ExchangeCluster {
 protected:
  static constexpr LogIndex kCheckpointIndex{6};
  static constexpr PositionRange kGap{{2}, {5}};

  void SetUp() override {
    for (StorageHarness& peer : peers) {
      peer.order_key.batch_id.sequence = 1;
      for (const char id : std::string_view("abcdef")) {
        ASSERT_TRUE(peer.commit_payload(build_write(id)));
        if (id == 'a' || id >= 'e') peer.write_checkpoint();
      }
      for (Position position{1}; position.value <= kCheckpointIndex.value; ++position)
        expected_entries_[position] = peer.storage->get_history().read({position, 1})->entries;
      ASSERT_TRUE(peer.file_system.remove_file("/data/history/" + format_segment_name(kGap)));
      ASSERT_TRUE(peer.open_storage());
    }
    reset_local_replica();
  }

  void reset_local_replica() {
    local.close_storage();
    local.file_system.wipe();
    ASSERT_TRUE(local.open_storage());
    local.order_key.batch_id.sequence = 1;
    ASSERT_TRUE(local.commit_payload(build_write('a')));
    local.write_checkpoint();
  }

  SharedBytes build_write(char id) const {
    return build_payload(local.commands, {fmt::format("LOG.APPEND {} x", id)}, {});
  }

  void execute_writes(std::string_view ids) {
    for (const char id : ids) {
      const LogPoint point{++local.executed_index, local.order_key, local.log_hash};
      const SharedBytes payload = build_write(id);
      for (int attempt = 0; !local.storage->execute(point, payload, nullptr); ++attempt) {
        if (local.file_system.is_crashed()) return;
        ASSERT_LT(attempt, 1000);
        run_for(1ms);
      }
    }
  }

  void fetch_checkpoint() {
    for (int attempt = 0; local.storage->get_log_save_index() != kCheckpointIndex; ++attempt) {
      if (local.file_system.is_crashed()) return;
      ASSERT_LT(attempt, 5000);
      local.storage->request_state_transfer(kCheckpointIndex, {1, 2});
      run_for(1ms);
    }
  }

  void confirm_execution() {
    local.storage->confirm_log_execution(kCheckpointIndex, local.executed_index);
    run_for(100ms);
  }

  // Acts as the protocol does for a log with the writes `ids` after `a`.
  void transfer_with_log(std::string_view ids, LogIndex commit_point = {1}) {
    fetch_checkpoint();
    execute_writes(ids);
    if (local.file_system.is_crashed()) return;
    local.storage->commit(commit_point, {});
    confirm_execution();
    adopt_checkpoint();
    run_for(500ms);
  }

  // Also compares each readable entry with the committed one.
  std::vector<uint64_t> list_readable_positions() {
    std::vector<uint64_t> positions;
    for (const auto& [position, expected] : expected_entries_) {
      const Result<HistoryPage> page = local.storage->get_history().read({position, 1});
      if (!page || page->entry_count == 0) continue;
      EXPECT_EQ(page->entries, expected) << position.value;
      positions.push_back(position.value);
    }
    return positions;
  }

  bool has_orphan() const {
    return std::ranges::any_of(local.file_system.list_files(), [](const std::string& path) {
      return path.ends_with(kOrphanSuffix);
    });
  }

  std::map<Position, Bytes> expected_entries_;
};

TEST_F(LogSaverTest, UncommittedWritesFillTheGap) {
  transfer_with_log("bcde");
  EXPECT_THAT(list_readable_positions(), ElementsAre(1, 2, 3, 4, 5, 6));
  EXPECT_FALSE(has_orphan());
}

TEST_F(LogSaverTest, LogIsSavedIfThePeersReportTheGapAsTrimmed) {
  for (const ReplicaIndex index : {1, 2}) {
    local.servers.get_server(index).register_method(
        kHistoryReadMethod,
        create_history_read_handler(
            [=, this](const HistoryReadRequest& request) -> Result<HistoryPage> {
              if (request.from > kGap.last)
                return get_peer(index).storage->get_history().read(request);
              return HistoryPage{.last_position = {6}, .is_trimmed = true, .oldest_position = {6}};
            }));
  }
  transfer_with_log("bcde");
  EXPECT_THAT(list_readable_positions(), ElementsAre(1, 2, 3, 4, 5, 6));
}

TEST_F(LogSaverTest, CheckpointIsPublishedOnlyAfterTheSaveWhichCommitsNothing) {
  fetch_checkpoint();
  execute_writes("bcde");
  local.storage->confirm_log_execution(kCheckpointIndex - 1, local.executed_index);
  run_for(1s);
  EXPECT_EQ(local.storage->get_checkpoint_store().pin_published()->get_index(), LogIndex{1});
  confirm_execution();
  EXPECT_TRUE(local.storage->get_transferred_checkpoint());
  EXPECT_TRUE(has_orphan());
  EXPECT_EQ(local.storage->get_commit_position(), Position{1});
  EXPECT_EQ(local.storage->get_history().get_orphaned_position(), Position());
  EXPECT_THAT(list_readable_positions(), ElementsAre(1));
}

TEST_F(LogSaverTest, LogThatEndsInsideTheGapFillsItsStart) {
  transfer_with_log("bc");
  EXPECT_THAT(list_readable_positions(), ElementsAre(1, 2, 3, 6));
  EXPECT_FALSE(has_orphan());
  ASSERT_TRUE(local.open_storage());
  EXPECT_THAT(list_readable_positions(), ElementsAre(1, 2, 3, 6));
}

TEST_F(LogSaverTest, OnlyThePrefixBeforeReorderedWritesIsAdopted) {
  transfer_with_log("bdce");
  EXPECT_THAT(list_readable_positions(), ElementsAre(1, 2, 6));
}

// Position 4 has the committed write, but its request hash covers the reordered ones.
TEST_F(LogSaverTest, EqualBranchesDoNotProveReorderedWrites) {
  transfer_with_log("cbd");
  EXPECT_THAT(list_readable_positions(), ElementsAre(1, 6));
  EXPECT_TRUE(has_orphan());
}

TEST_F(LogSaverTest, EqualWritesOfAnotherViewAreNotAdopted) {
  execute_writes("bc");
  local.order_key.view = View{1};
  local.log_hash = {42, 0};
  transfer_with_log("de");
  EXPECT_THAT(list_readable_positions(), ElementsAre(1, 2, 3, 6));
}

TEST_F(LogSaverTest, SpeculativeMemoryBytesDoesNotTruncateTheSavedLog) {
  local.options.storage.speculative_memory_bytes = 1;
  reset_local_replica();
  transfer_with_log("bcde");
  EXPECT_THAT(list_readable_positions(), ElementsAre(1, 2, 3, 4, 5, 6));
}

TEST_F(LogSaverTest, ExecutionThatResumesDuringTheSaveIsSavedToo) {
  fetch_checkpoint();
  execute_writes("bc");
  local.storage->confirm_log_execution(kCheckpointIndex, local.executed_index);
  local.poll_storage();
  execute_writes("de");
  run_for(1s);
  EXPECT_FALSE(local.storage->get_transferred_checkpoint());
  transfer_with_log("");
  EXPECT_THAT(list_readable_positions(), ElementsAre(1, 2, 3, 4, 5, 6));
}

// The protocol confirms a blocked execution after `protocol.disk_stall_timeout`.
TEST_F(LogSaverTest, SlowCheckpointDoesNotTruncateTheSavedLog) {
  local.options.storage.max_pending_checkpoints = 1;
  local.options.storage.checkpoint_interval_bytes = 1;
  reset_local_replica();
  fetch_checkpoint();
  execute_writes("b");
  local.storage->commit(local.executed_index, {});
  local.storage->confirm_log_execution(kCheckpointIndex, local.executed_index);
  ASSERT_FALSE(local.storage->execute({local.executed_index + 1, local.order_key, local.log_hash},
                                      build_write('c'), nullptr));
  run_for(1s);
  ASSERT_FALSE(local.storage->get_transferred_checkpoint());
  transfer_with_log("cde", local.executed_index);
  EXPECT_THAT(list_readable_positions(), ElementsAre(1, 2, 3, 4, 5, 6));
}

TEST_F(LogSaverTest, FullDiskKeepsTheOldCheckpointUntilTheLogIsSaved) {
  fetch_checkpoint();
  execute_writes("bcde");
  local.file_system.set_capacity(local.file_system.get_used_bytes());
  confirm_execution();
  EXPECT_TRUE(local.fatal_status);
  EXPECT_EQ(local.storage->get_checkpoint_store().pin_published()->get_index(), LogIndex{1});
  local.file_system.set_capacity(uint64_t{1} << 40);
  transfer_with_log("");
  EXPECT_THAT(list_readable_positions(), ElementsAre(1, 2, 3, 4, 5, 6));
}

// `b` is committed only after the history has been staged.
TEST_F(LogSaverTest, SurvivesPowerLossAtEveryOperation) {
  uint64_t operation_count = 0;
  uint64_t published_count = 0;
  for (bool has_crashed = true; has_crashed; ++operation_count) {
    SCOPED_TRACE(operation_count);
    reset_local_replica();
    local.file_system.crash_after(operation_count);
    transfer_with_log("bcde", {2});
    has_crashed = local.file_system.is_crashed();
    local.file_system.cancel_armed_faults();
    local.file_system.lose_power();
    ASSERT_TRUE(local.open_storage());
    if (local.executed_index == kCheckpointIndex) {
      ++published_count;
      run_for(500ms);
    } else {
      ASSERT_EQ(local.executed_index, LogIndex{1});
      transfer_with_log("bcde", {2});
    }
    ASSERT_THAT(list_readable_positions(), ElementsAre(1, 2, 3, 4, 5, 6));
    ASSERT_FALSE(has_orphan());
  }
  EXPECT_GT(published_count, 5);
  EXPECT_GT(operation_count, published_count + 20);
}

TEST_F(LogSaverTest, HashesAreDerivedOnlyThroughPositionsWithRecords) {
  const CheckpointStore& store = get_peer(1).storage->get_checkpoint_store();
  const HashPoint anchor{{6}, get_peer(1).storage->get_committed_summary().request_hash};
  const auto hashes = derive_request_hashes(store, {{1}, {3}}, anchor);
  ASSERT_EQ(hashes->size(), 3);
  EXPECT_TRUE(hashes->front() == local.storage->get_committed_summary().request_hash);
  EXPECT_TRUE(derive_request_hashes(store, {{1}, {3}}, {{7}, anchor.hash})->empty());
}

}  // namespace
}  // namespace cidrel::testing_support
