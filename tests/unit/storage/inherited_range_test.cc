#include <gmock/gmock.h>

#include "history/segment/segment_name.h"
#include "protocol/types/quorum.h"
#include "unit/storage/exchange_cluster.h"

namespace cidrel::testing_support {
namespace {

using testing::HasSubstr;

constexpr View kNewEpochView{uint64_t{1} << kEpochShift};

// Returns the encoded entry at `position`, or the error message.
std::string read_entry(StorageHarness& harness, Position position) {
  const Result<HistoryPage> page = harness.storage->get_history().read({position, 1});
  return page ? page->entries : page.get_error().message;
}

// All entries have keys of view 0, and position 1 is common. Replica 2 holds the replaced log.
// Replica 1, the source of accept-loss, has committed another write at position 2 in epoch 1.
class InheritedRangeTest : public testing::Test, public ExchangeCluster {
 protected:
  void SetUp() override {
    for (StorageHarness* harness : {&local, &get_peer(1), &get_peer(2)}) {
      harness->order_key.batch_id.sequence = 1;
      harness->commit_line("LOG.APPEND common x");
      harness->write_checkpoint();
    }
    get_peer(2).commit_line("LOG.APPEND abandoned x");
    local.commit_view = get_peer(1).commit_view = kNewEpochView;
    get_peer(1).commit_line("LOG.APPEND inherited x");
    checkpoint_peers();
    disconnect_peer(2);
  }

  void expect_copy_refused_and_repaired() {
    const std::string path = "/data/history/" + format_segment_name({{2}, {2}});
    disconnect_peer(1);
    ASSERT_TRUE(local.open_storage());
    EXPECT_THAT(read_entry(local, {2}), HasSubstr("inherited"));

    const Result<Bytes> copy = read_whole_file(get_peer(2).file_system, path);
    ASSERT_TRUE(copy && replace_file_atomically(local.file_system, path, *copy));
    ASSERT_TRUE(local.open_storage());
    run_for(200ms);
    EXPECT_THAT(read_entry(local, {1}), HasSubstr("common"));
    EXPECT_THAT(read_entry(local, {2}), HasSubstr("may belong to another log"));
    EXPECT_TRUE(read_whole_file(local.file_system, path));

    connect_peer(1);
    run_for(2s);
    EXPECT_THAT(read_entry(local, {2}), HasSubstr("inherited"));
    EXPECT_EQ(local.storage->get_history().get_missing_count(), 0);
  }

  void transfer_checkpoint(LogIndex minimum_index, ReplicaIndex source) {
    for (int poll_count = 0; !adopt_checkpoint(); ++poll_count) {
      ASSERT_LT(poll_count, 5000);
      local.storage->request_state_transfer(minimum_index, {source});
      run_for(1ms);
    }
    run_for(200ms);
  }
};

TEST_F(InheritedRangeTest, SegmentOfTheReplacedLogIsRefused) {
  local.commit_line("LOG.APPEND inherited x");
  local.write_checkpoint();
  expect_copy_refused_and_repaired();
}

TEST_F(InheritedRangeTest, TransferredCheckpointHasTheRanges) {
  transfer_checkpoint({2}, 1);
  expect_copy_refused_and_repaired();
}

TEST_F(InheritedRangeTest, CheckpointAfterATransferHasTheRanges) {
  transfer_checkpoint({2}, 1);
  local.order_key.view = kNewEpochView;
  local.commit_line("LOG.APPEND later x");
  local.write_checkpoint();
  expect_copy_refused_and_repaired();
}

TEST_F(InheritedRangeTest, TransferKeepsLocalSegmentsInTheSourcesRange) {
  StorageHarness& source = get_peer(2);
  source.directory = "/empty";
  ASSERT_TRUE(source.open_storage());
  source.commit_view = kNewEpochView;
  source.commit_line("LOG.APPEND common x");
  source.commit_line("LOG.APPEND inherited x");
  source.write_checkpoint();
  connect_peer(2);
  transfer_checkpoint({2}, 2);
  is_history_served = false;
  const uint64_t damage_count = get_hit_count("history.damage_found");
  ASSERT_TRUE(local.open_storage());
  EXPECT_THAT(read_entry(local, {1}), HasSubstr("common"));
  EXPECT_THAT(read_entry(local, {2}), HasSubstr("inherited"));
  EXPECT_EQ(get_hit_count("history.damage_found"), damage_count);
}

}  // namespace
}  // namespace cidrel::testing_support
