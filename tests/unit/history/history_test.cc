#include <gmock/gmock.h>

#include "base/coverage.h"
#include "history/jobs/history_repair.h"
#include "history/segment/segment_catalog.h"
#include "unit/history/history_harness.h"

namespace cidrel {
namespace {

using testing::HasSubstr;

class HistoryTest : public testing::Test, protected HistoryHarness {
 protected:
  History& get_history(ReplicaIndex index) { return *replicas[index].history; }

  void transfer_state(ReplicaIndex index, uint64_t position) {
    get_history(index).skip_to({position});
    ASSERT_TRUE(commit_checkpoint(index, position));
  }
};

TEST_F(HistoryTest, ReadsFromEveryPositionAcrossMemoryAndSegments) {
  start_cluster(300);
  append_through(0, 400);
  for (uint64_t position = 1; position <= 400; ++position) {
    ASSERT_TRUE(check_entries(get_source(0), {{position}, {std::min(position + 40, 400UL)}}));
  }
  const HistoryPage beyond = *get_source(0)({Position{401}});
  EXPECT_EQ(beyond.entry_count, 0);
  EXPECT_EQ(beyond.last_position.value, 400);
  EXPECT_THAT(get_source(0)({Position{0}}).get_error().message, HasSubstr("first position is 1"));
}

TEST_F(HistoryTest, PageRespectsBoundsButIsNeverEmpty) {
  start_cluster(300);
  append_through(0, 400);
  for (const Position from : {Position{20}, Position{310}}) {
    EXPECT_EQ(get_source(0)({from, 3})->entry_count, 3);
    EXPECT_EQ(get_source(0)({from, 100, 1})->entry_count, 1);
    const HistoryPage page = *get_source(0)({from, 1000, 3500});
    EXPECT_LE(page.entries.size(), 3500);
    EXPECT_GT(page.entry_count, 1);
  }
}

TEST_F(HistoryTest, RestartForgetsEntriesAfterCheckpoint) {
  start_cluster(300);
  replicas[0].checkpoint_position = {123};
  ASSERT_TRUE(open_replica(0));
  EXPECT_EQ(get_history(0).get_missing_count(), 0);
  ASSERT_TRUE(commit_checkpoint(0, 350, /*log_id=*/1));
  run_for(10ms);
  ASSERT_TRUE(open_replica(0));
  EXPECT_TRUE(check_entries(get_source(0), {{1}, {123}}));
  EXPECT_TRUE(check_entries(get_source(0), {{124}, {350}}, 1));
  EXPECT_THAT(replicas[0].disk.list_files(), testing::Each(testing::Not(HasSubstr("orphan"))));
}

TEST_F(HistoryTest, DiscardHidesOldLogAtOnceAndDurably) {
  start_cluster(300);
  append_through(0, 600);
  run_for(200us);
  bool is_durable = false;
  get_history(0).discard([&] { is_durable = true; });
  append_through(0, 50, 1);
  EXPECT_TRUE(check_entries(get_source(0), {{1}, {50}}, 1));
  get_history(0).skip_to({200});
  EXPECT_FALSE(get_source(0)({Position{100}}));
  stop_replica(1);
  stop_replica(2);
  ASSERT_TRUE(wait_until([&] { return is_durable; }) && commit_checkpoint(0, 200, 1));
  replicas[0].disk.lose_power(0);
  ASSERT_TRUE(open_replica(0));
  EXPECT_TRUE(check_entries(get_source(0), {{1}, {50}}, 1));
  EXPECT_EQ(get_history(0).get_missing_count(), 150);
}

TEST_F(HistoryTest, BackfillResumesAfterRestartAndPeerFailure) {
  start_cluster(2000);
  replicas[2].checkpoint_position = {100};
  ASSERT_TRUE(open_replica(2));
  transfer_state(2, 2000);
  EXPECT_THAT(get_source(2)({Position{1999}}).get_error().message, HasSubstr("missing"));
  ASSERT_TRUE(wait_until([&] { return get_history(2).get_missing_count() < 1000; }));
  replicas[2].disk.lose_power();
  stop_replica(0);
  ASSERT_TRUE(open_replica(2));
  EXPECT_THAT(get_history(2).get_missing_count(),
              testing::AllOf(testing::Gt(0), testing::Lt(1000)));
  ASSERT_TRUE(wait_until([&] { return get_history(2).get_missing_count() == 0; }));
  EXPECT_TRUE(check_entries(get_source(2), {{1}, {2000}}));
}

bool stage_through(HistoryHarness& harness, ReplicaIndex index, uint64_t last, uint64_t epoch = 0) {
  return harness.wait_until([&] {
    const Result<bool> is_staged =
        harness.replicas[index].history->stage_through({last}, epoch, /*source=*/0);
    return is_staged && *is_staged;
  });
}

TEST_F(HistoryTest, StagedEntriesSurviveRestartAndOverlapExecution) {
  start_cluster(2000);
  replicas[2].checkpoint_position = {100};
  ASSERT_TRUE(open_replica(2) && stage_through(*this, 2, 2000));
  stop_replica(0);
  stop_replica(1);
  replicas[2].disk.lose_power();
  ASSERT_TRUE(open_replica(2) && commit_checkpoint(2, 777) && stage_through(*this, 2, 2000));
  transfer_state(2, 2000);
  ASSERT_TRUE(wait_until([&] { return get_history(2).get_missing_count() == 0; }));
  EXPECT_TRUE(check_entries(get_source(2), {{1}, {2000}}));
}

TEST_F(HistoryTest, InterruptedStagingLeavesNoGap) {
  start_cluster(6000);
  replicas[2].checkpoint_position = {};
  ASSERT_TRUE(open_replica(2));
  // Each attempt replaces one whose streams are under way, and so finds several missing ranges.
  for (uint64_t last = 5990; last < 5994; ++last) {
    const Result<bool> is_staged = get_history(2).stage_through({last}, /*epoch=*/0, /*source=*/1);
    ASSERT_TRUE(is_staged && !*is_staged);
    run_for(1500us);
  }
  ASSERT_TRUE(stage_through(*this, 2, 6000));
  stop_replica(0);
  stop_replica(1);
  transfer_state(2, 6000);
  ASSERT_TRUE(wait_until([&] { return get_history(2).get_missing_count() == 0; }));
  EXPECT_TRUE(check_entries(get_source(2), {{1}, {6000}}));
}

TEST_F(HistoryTest, StagingSkipsWhatPeersHaveTrimmed) {
  options.retention_bytes = 40 << 10;
  start_cluster(4000);
  run_for(1s);
  const uint64_t first = std::min(get_first_local_position(0), get_first_local_position(1));
  ASSERT_GT(first, 3000);
  replicas[2].checkpoint_position = {};
  ASSERT_TRUE(open_replica(2) && stage_through(*this, 2, 4000));
  transfer_state(2, 4000);
  ASSERT_TRUE(wait_until([&] { return get_history(2).get_missing_count() == 0; }));
  EXPECT_TRUE(check_entries(get_source(2), {{first + 200}, {4000}}));
}

TEST_F(HistoryTest, StagedEntriesOfAnotherEpochAreNotUsed) {
  start_cluster(500);
  replicas[2].checkpoint_position = {};
  ASSERT_TRUE(open_replica(2) && stage_through(*this, 2, 500));
  stop_replica(1);
  replicas[0].checkpoint_position = {};
  ASSERT_TRUE(open_replica(0) && commit_checkpoint(0, 600, /*log_id=*/1));
  ASSERT_TRUE(stage_through(*this, 2, 600, /*epoch=*/1));
  transfer_state(2, 600);
  ASSERT_TRUE(wait_until([&] { return get_history(2).get_missing_count() == 0; }));
  EXPECT_TRUE(check_entries(get_source(2), {{1}, {600}}, /*log_id=*/1));
}

TEST_F(HistoryTest, StagedEntriesOfAnotherLogOfTheSameEpochAreNotUsed) {
  start_cluster(500);
  replicas[2].checkpoint_position = {};
  ASSERT_TRUE(open_replica(2) && stage_through(*this, 2, 500));
  stop_replica(1);
  replicas[0].checkpoint_position = {};
  ASSERT_TRUE(open_replica(0) && commit_checkpoint(0, 600, /*log_id=*/1));
  replicas[2].log.id = 1;
  ASSERT_TRUE(open_replica(2) && stage_through(*this, 2, 600));
  transfer_state(2, 600);
  ASSERT_TRUE(wait_until([&] { return get_history(2).get_missing_count() == 0; }));
  EXPECT_TRUE(check_entries(get_source(2), {{1}, {600}}, /*log_id=*/1));
}

TEST_F(HistoryTest, OrphansAreDeletedOnceTheirEntriesAreStaged) {
  start_cluster(2000);
  replicas[2].checkpoint_position = {};
  ASSERT_TRUE(open_replica(2));
  EXPECT_EQ(get_history(2).get_orphaned_position(), Position{2000});
  ASSERT_TRUE(stage_through(*this, 2, 2000));
  EXPECT_TRUE(wait_until([&] { return get_history(2).get_orphaned_position() == Position(); }));
}

TEST_F(HistoryTest, OrphansThatThePeersHaveTrimmedAreDeletedDuringTheTransfer) {
  ASSERT_TRUE(open_replica(2) && commit_checkpoint(2, 500));
  options.retention_bytes = 40 << 10;
  for (const ReplicaIndex index : {0, 1})
    ASSERT_TRUE(open_replica(index) && commit_checkpoint(index, 3000));
  run_for(1s);
  replicas[2].checkpoint_position = {};
  ASSERT_TRUE(open_replica(2));
  EXPECT_EQ(get_history(2).get_orphaned_position(), Position{500});
  ASSERT_TRUE(stage_through(*this, 2, 3000));
  EXPECT_TRUE(wait_until([&] { return get_history(2).get_orphaned_position() == Position(); }));
}

TEST_F(HistoryTest, StagedEntriesCountTowardTheRetentionLimit) {
  options.retention_bytes = 40 << 10;
  start_cluster(2000);
  for (const ReplicaIndex index : {0, 1}) ASSERT_TRUE(commit_checkpoint(index, 4000));
  run_for(1s);
  ASSERT_TRUE(stage_through(*this, 2, 4000));
  run_for(1s);
  uint64_t byte_count = 0;
  for (const std::string& path : list_segments(replicas[2].disk))
    byte_count += read_whole_file(replicas[2].disk, path)->size();
  EXPECT_LT(byte_count, options.retention_bytes * 7 / 4);
}

TEST_F(HistoryTest, StagingAsksNoSilentPeerForWhatTheLiveOnesHaveTrimmed) {
  options.retention_bytes = 40 << 10;
  start_cluster(4000);
  run_for(1s);
  stop_replica(1);
  int call_count = 0;
  servers.get_server(1).register_method(kHistoryReadMethod, [&](ByteView) -> Result<Bytes> {
    ++call_count;
    return make_system_error(ETIMEDOUT, "the peer is paused");
  });
  replicas[2].checkpoint_position = {};
  ASSERT_TRUE(open_replica(2));
  get_history(2).set_live_peers({0});
  ASSERT_TRUE(stage_through(*this, 2, 4000));
  EXPECT_EQ(call_count, 0);
}

// Replica 2 stages the history from its source, replica 0.
class SilentSourceTest : public HistoryTest {
 protected:
  void SetUp() override {
    start_cluster(4000);
    replicas[2].checkpoint_position = {};
    ASSERT_TRUE(open_replica(2));
    stop_replica(0);
    for (const std::string_view method : {kHistoryReadMethod, kHistoryBlocksMethod}) {
      servers.get_server(0).register_method(method, [this](ByteView) -> Result<Bytes> {
        ++call_count_;
        return make_system_error(ETIMEDOUT, "the peer is paused");
      });
    }
  }

  int call_count_ = 0;
};

TEST_F(SilentSourceTest, StagingCopiesBlocksFromALivePeerInstead) {
  const uint64_t copy_count = get_probe_hit_counts().at("history.blocks_copied");
  get_history(2).set_live_peers({1});
  ASSERT_TRUE(stage_through(*this, 2, 4000));
  EXPECT_EQ(call_count_, 0);
  EXPECT_GT(get_probe_hit_counts().at("history.blocks_copied"), copy_count);
}

TEST_F(HistoryTest, BackfillWaitsOnlyOnceForAnUnresponsivePeer) {
  options.retention_bytes = 40 << 10;
  start_cluster(4000);
  run_for(1s);
  stop_replica(0);
  int call_count = 0;
  servers.get_server(0).register_method(kHistoryReadMethod, [&](ByteView) -> Result<Bytes> {
    ++call_count;
    return make_system_error(ETIMEDOUT, "the peer is paused");
  });
  stop_replica(2);
  replicas[2].disk.wipe();
  replicas[2].checkpoint_position = {};
  options.backfill_bytes_per_second = 20 << 10;
  ASSERT_TRUE(open_replica(2));
  transfer_state(2, 4000);
  ASSERT_TRUE(wait_until([&] { return get_history(2).get_missing_count() < 1000; }));

  // Replica 1 trims entries that the backfill has yet to copy.
  ASSERT_TRUE(commit_checkpoint(1, 4300));
  ASSERT_TRUE(wait_until([&] { return get_history(2).get_missing_count() == 0; }));
  EXPECT_EQ(call_count, 1);
  const uint64_t first = get_first_local_position(1);
  EXPECT_EQ(get_first_local_position(2), first);
  EXPECT_TRUE(check_entries(get_source(2), {{first}, {4000}}));
}

TEST_F(HistoryTest, StagingSkipsAMajoritysGapWhichIsLostOnlyWhenEveryPeerLacksIt) {
  start_cluster(500);
  for (ReplicaIndex index = 0; index < 3; ++index) {
    stop_replica(index);
    replicas[index].checkpoint_position = {100};
  }
  ASSERT_TRUE(open_replica(2));
  EXPECT_FALSE(stage_through(*this, 2, 500));
  ASSERT_TRUE(open_replica(0));
  EXPECT_FALSE(stage_through(*this, 2, 500));  // Replica 0 only lags.
  transfer_state(0, 500);
  EXPECT_TRUE(stage_through(*this, 2, 500));
  transfer_state(2, 500);
  EXPECT_FALSE(wait_until([&] { return get_history(2).get_lost_count() > 0; }));
  EXPECT_GT(get_history(2).get_missing_count(), 0);
  ASSERT_TRUE(open_replica(1));
  transfer_state(1, 500);
  EXPECT_TRUE(wait_until([&] { return get_history(2).is_lost({500}); }));
}

TEST_F(HistoryTest, StagingWaitsOnlyOnceForASilentPeerDespiteManyGaps) {
  // Without peers, the repair of replica 0 makes no calls.
  replicas[0].peer_list = PeerList(0, 1);
  ASSERT_TRUE(open_replica(0) && open_replica(2));
  for (uint64_t position = 100; position <= 1000; position += 100) {
    transfer_state(0, position - 50);
    ASSERT_TRUE(commit_checkpoint(0, position));
  }
  int call_count = 0;
  servers.get_server(1).register_method(kHistoryReadMethod, [&](ByteView) -> Result<Bytes> {
    ++call_count;
    return make_system_error(ETIMEDOUT, "the peer is paused");
  });
  ASSERT_TRUE(wait_until([&] {
    get_history(2).set_live_peers({0});
    const Result<bool> is_staged = get_history(2).stage_through({1000}, /*epoch=*/0, /*source=*/0);
    return is_staged && *is_staged;
  }));
  EXPECT_EQ(get_history(2).get_staging_gap_end(), Position{950});
  EXPECT_EQ(call_count, 1);

  // A peer whose heartbeats have returned is asked again.
  transfer_state(0, 1050);
  get_history(2).set_live_peers({0, 1});
  ASSERT_TRUE(stage_through(*this, 2, 1050));
  EXPECT_GT(call_count, 1);
}

// Replicas 0 and 1 have skipped the positions 101 to 500, and replica 2 is at position 100.
class SkippedRangeTest : public HistoryTest {
 protected:
  void SetUp() override {
    start_cluster(100);
    for (const ReplicaIndex index : {0, 1}) transfer_state(index, 500);
  }

  bool is_loss_reported(Position position) {
    const Result<HistoryPage> page = get_history(0).read({.from = position, .can_wait = false});
    return !page && page.get_error().error_number == kUnavailableObjectError;
  }
};

TEST_F(SkippedRangeTest, IsNotLostWhileAPeerHasNotExecutedIt) {
  EXPECT_FALSE(wait_until([&] { return is_loss_reported({101}); }));
  EXPECT_EQ(get_history(0).get_lost_count(), 400);  // Readiness does not wait for the peer.
  append_through(2, 500);
  ASSERT_TRUE(wait_until([&] { return get_history(0).get_missing_count() == 0; }));
  EXPECT_TRUE(check_entries(get_source(0), {{1}, {500}}));
}

TEST_F(SkippedRangeTest, IsNotLostUntilEveryPeerHasSearchedItsOrphans) {
  // Without poll(), the history serves reads and runs no repair step.
  std::unique_ptr<History> history = std::move(replicas[2].history);
  history->skip_to({500});
  EXPECT_FALSE(wait_until([&] { return is_loss_reported({101}); }));
  replicas[2].history = std::move(history);
  EXPECT_TRUE(wait_until([&] { return is_loss_reported({101}) && is_loss_reported({500}); }));
}

TEST_F(SkippedRangeTest, ShortSegmentOfAPeerInsideALostRangeIsCopied) {
  get_history(2).skip_to({300});
  ASSERT_TRUE(commit_checkpoint(2, 310));
  transfer_state(2, 500);
  ASSERT_TRUE(wait_until([&] { return is_loss_reported({300}) && is_loss_reported({311}); }));
  EXPECT_TRUE(check_entries(get_source(0), {{301}, {310}}));
}

TEST_F(HistoryTest, BackfillStopsAtRetentionOfPeers) {
  options.retention_bytes = 40 << 10;
  start_cluster(2000);
  run_for(100ms);
  const uint64_t first = std::min(get_first_local_position(0), get_first_local_position(1));
  ASSERT_GT(first, 1000);
  stop_replica(2);
  replicas[2].disk.wipe();
  replicas[2].checkpoint_position = {};
  options.retention_bytes = 0;
  ASSERT_TRUE(open_replica(2));
  transfer_state(2, 2000);
  ASSERT_TRUE(wait_until([&] { return get_history(2).get_missing_count() == 0; }));
  EXPECT_EQ(get_first_local_position(2), first);
  EXPECT_TRUE(check_entries(get_source(2), {{first}, {2000}}));
}

TEST_F(HistoryTest, ReadOfDamagedSegmentFailsUntilItIsRepaired) {
  start_cluster(500);
  run_for(100ms);
  simulation::SimulatedFileSystem& disk = replicas[0].disk;
  const std::vector<std::string> paths = list_segments(disk);
  disk.flip_bit(paths[1], 1000);
  disk.truncate_file(paths[2], 100);
  ASSERT_TRUE(disk.remove_file(paths[3]));
  for (int damaged_count = 3; damaged_count > 0; --damaged_count) {
    ASSERT_FALSE(check_entries(get_source(0), {{1}, {500}}));
    EXPECT_GT(get_history(0).get_missing_count(), 0);
    ASSERT_TRUE(wait_until([&] { return get_history(0).get_missing_count() == 0; }));
  }
  EXPECT_TRUE(check_entries(get_source(0), {{1}, {500}}));
}

TEST_F(HistoryTest, OpenFindsATruncatedSegment) {
  start_cluster(500);
  replicas[0].disk.truncate_file(list_segments(replicas[0].disk)[2], 100);
  ASSERT_TRUE(open_replica(0));
  EXPECT_GT(get_history(0).get_missing_count(), 0);
  ASSERT_TRUE(wait_until([&] { return get_history(0).get_missing_count() == 0; }));
  EXPECT_TRUE(check_entries(get_source(0), {{1}, {500}}));
}

TEST_F(HistoryTest, LongHistoryCountsAsMissingUntilEveryTrailerIsChecked) {
  options.segment_bytes = 256;
  start_cluster(4000);
  const std::vector<std::string> paths = list_segments(replicas[0].disk);
  ASSERT_GT(paths.size(), 2 * SegmentCatalog::kTrailersPerCheck);
  replicas[0].disk.truncate_file(paths[1], 100);
  ASSERT_TRUE(open_replica(0));
  replicas[0].runners.suspend_runners("history-scrub", scheduler.get_time() + 1h);
  EXPECT_GT(get_history(0).get_missing_count(), 0);
  ASSERT_TRUE(wait_until([&] { return get_history(0).get_missing_count() == 0; }));
  EXPECT_TRUE(check_entries(get_source(0), {{1}, {4000}}));
}

TEST_F(HistoryTest, ScrubRepairsWhenEveryCopyHasAnotherDamagedBlock) {
  options.scrub_interval = 5ms;
  options.segment_bytes = 1 << 20;
  start_cluster(500);
  for (ReplicaIndex index = 0; index < 3; ++index) {
    replicas[index].disk.flip_bit(list_segments(replicas[index].disk)[1], (index + 1) * 80000);
  }
  run_for(200ms);
  for (ReplicaIndex index = 0; index < 3; ++index) {
    EXPECT_TRUE(check_entries(get_source(index), {{1}, {500}}));
  }
}

TEST_F(HistoryTest, FullDiskEndsCapacityAndLosesNothing) {
  start_cluster(100);
  replicas[0].disk.set_capacity(replicas[0].disk.get_used_bytes() + 5000);
  append_through(0, 1000);
  run_for(50ms);
  EXPECT_TRUE(replicas[0].status);
  EXPECT_FALSE(get_history(0).has_capacity());
  EXPECT_TRUE(check_entries(get_source(0), {{1}, {1000}}));
  replicas[0].disk.set_capacity(1 << 30);
  ASSERT_TRUE(commit_checkpoint(0, 1000));
  EXPECT_TRUE(get_history(0).has_capacity());
  ASSERT_TRUE(open_replica(0));
  EXPECT_TRUE(check_entries(get_source(0), {{1}, {1000}}));
}

TEST_F(HistoryTest, FailedSyncIsFatal) {
  start_cluster(100);
  replicas[0].disk.fail_next_sync();
  EXPECT_FALSE(commit_checkpoint(0, 110));
  run_for(20ms);
  EXPECT_FALSE(get_history(0).poll(scheduler.get_time()));
  EXPECT_EQ(get_history(0).get_durable_position().value, 100);
}

TEST_F(HistoryTest, CopyFromClusterOpensAsHistoryOfNewReplica) {
  start_cluster(500);
  stop_replica(0);
  const HistorySource cluster = create_cluster_history_source(client, {0, 1, 2});
  simulation::SimulatedFileSystem& disk = replicas[0].disk;
  disk.restart();
  disk.wipe();
  ASSERT_TRUE(copy_history(cluster, {{50}, {200}}, disk, "/history", "cluster"));
  EXPECT_FALSE(copy_history(cluster, {{202}, {400}}, disk, "/history", "cluster"));
  ASSERT_TRUE(copy_history(cluster, {{201}, {400}}, disk, "/history", "cluster"));
  EXPECT_EQ(*verify_history(*open_history_directory(disk, "/history", "cluster")),
            (PositionRange{{50}, {400}}));
  EXPECT_FALSE(copy_history(cluster, {{401}, {501}}, disk, "/history", "cluster"));

  replicas[0].checkpoint_position = {400};
  ASSERT_TRUE(open_replica(0));
  EXPECT_EQ(get_first_local_position(0), 50);
  EXPECT_TRUE(check_entries(get_source(0), {{50}, {400}}));
  disk.flip_bit(list_segments(disk)[1], 1000);
  EXPECT_FALSE(verify_history(*open_history_directory(disk, "/history", "cluster")));
}

TEST(HistoryReadTest, PageContinuesAcrossSegmentsAndIntoMemory) {
  HistoryHarness harness(1);
  harness.start_cluster(1000);
  harness.append_through(0, 1010);
  const HistoryPage page = *harness.get_source(0)({{5}, 1003});
  EXPECT_EQ(page.entry_count, 1003);
  EXPECT_LE(harness.get_source(0)({{5}, 1003, 20'000})->entries.size(), 20'000);
}

}  // namespace
}  // namespace cidrel
