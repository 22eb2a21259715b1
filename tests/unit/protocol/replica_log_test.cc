#include "protocol/log/replica_log.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <random>
#include <span>

#include "unit/protocol/memory_wal.h"

namespace cidrel {
namespace {

using ::testing::ElementsAre;

// Batch number `n` has deadline `n`.
OrderKey make_key(uint64_t number, View view = {}) {
  return {view, ClusterTime(Duration(number)), {1, number}};
}

std::vector<uint64_t> list_numbers(const RestoredLog& log) {
  std::vector<uint64_t> numbers;
  for (const auto* entries : {&log.synced, &log.unsynced}) {
    for (const KeyedBatch& entry : *entries) numbers.push_back(entry.key.batch_id.sequence);
  }
  return numbers;
}

class ReplicaLogTest : public ::testing::Test {
 protected:
  ReplicaLogTest() { format_replica_log(wal_); }

  BatchPointer get_batch(uint64_t number) {
    return pool_.intern({1, number}, std::to_string(number));
  }
  void accept_batch(uint64_t number) { log_.accept(make_key(number), get_batch(number)); }
  bool sync_batch(uint64_t number) {
    return log_.append_synced(make_key(number), get_batch(number)).is_repair;
  }
  void stage_batch(uint64_t number) { log_.stage(make_key(number), get_batch(number)); }
  void release_through(uint64_t number) {
    while (log_.release_next(make_key(number).deadline)) continue;
  }
  std::vector<uint64_t> list_log() const {
    std::vector<uint64_t> numbers;
    for (LogIndex index = log_.get_base_index() + 1; index <= log_.get_last_index(); ++index) {
      numbers.push_back(log_.get_point(index).key.batch_id.sequence);
    }
    return numbers;
  }
  std::vector<uint64_t> list_replayed(WalSequence last) const {
    return list_numbers(wal_.replay_through(last).log);
  }

  MemoryWal wal_;
  BatchPool pool_;
  ReplicaLog log_{wal_, {}};
};

TEST_F(ReplicaLogTest, ReleasesInKeyOrderAndRefusesLateKeys) {
  for (const uint64_t number : {30, 10, 20}) accept_batch(number);
  release_through(20);
  EXPECT_THAT(list_log(), ElementsAre(10, 20));
  EXPECT_FALSE(log_.can_accept(make_key(15)));
  EXPECT_TRUE(log_.can_accept(make_key(25)));
}

TEST_F(ReplicaLogTest, SyncDropsSmallerKeysAndKeepsGreaterOnes) {
  for (const uint64_t number : {10, 20, 40, 50}) accept_batch(number);
  release_through(50);
  EXPECT_FALSE(sync_batch(10));
  EXPECT_TRUE(sync_batch(30));
  EXPECT_THAT(list_log(), ElementsAre(10, 30, 40, 50));
  Hash128 expected_hash;
  for (const uint64_t number : list_log())
    expected_hash = expected_hash + compute_key_hash(make_key(number));
  EXPECT_EQ(log_.get_point(LogIndex{4}).hash, expected_hash);
}

// The property that a fast vote relies on.
TEST_F(ReplicaLogTest, ReplayThroughVoteBarrierStartsWithTheVotedLog) {
  std::mt19937_64 random(1);
  uint64_t now = 100;
  uint64_t last_synced = 0;
  for (int step = 0; step < 1000; ++step) {
    now += random() % 3;
    const uint64_t number = now + random() % 12 - 4;
    if (random() % 4 != 0) {
      if (log_.can_accept(make_key(number))) accept_batch(number);
    } else if (number > last_synced) {
      sync_batch(last_synced = number);
      log_.write_sync_marker();
    }
    release_through(now);
    const std::vector<uint64_t> voted = list_log();
    std::vector<uint64_t> replayed = list_replayed(log_.get_vote_barrier());
    ASSERT_GE(replayed.size(), voted.size()) << step;
    replayed.resize(voted.size());
    ASSERT_EQ(replayed, voted) << step;
  }
  EXPECT_GT(log_.get_last_index().value, 100);
}

TEST_F(ReplicaLogTest, ReplayOfAnIncompleteDiskKeepsTheViewOfUnindexedCommits) {
  WalRecordWriter(wal_).append(
      Metadata{.view = {7}, .last_normal_view = {5}, .disk_state = DiskState::kIncomplete});
  log_.append_synced(make_key(10, {2}), get_batch(10));
  log_.advance_commit_point({1});
  log_.write_sync_marker();
  EXPECT_EQ(wal_.replay_through(wal_.get_last_sequence()).commit_view, View{5});
}

TEST_F(ReplicaLogTest, ReplayDuringAViewChangeKeepsTheViewOfTheLastCommittedEntry) {
  WalRecordWriter(wal_).append(
      Metadata{.view = {7}, .last_normal_view = {2}, .disk_state = DiskState::kConfirmed});
  log_.stage(make_key(10, {6}), get_batch(10));
  log_.commit_first_staged();
  log_.write_sync_marker();
  EXPECT_EQ(wal_.replay_through(wal_.get_last_sequence()).commit_view, View{6});
}

TEST_F(ReplicaLogTest, InstallIsAtomic) {
  for (const uint64_t number : {10, 20}) sync_batch(number);
  log_.write_sync_marker();
  accept_batch(30);
  log_.take_rollback_index();
  const WalSequence before_staging = wal_.get_last_sequence();
  for (const uint64_t number : {10, 15}) stage_batch(number);
  log_.install_staged(
      {.view = View{1}, .last_normal_view = View{1}, .disk_state = DiskState::kConfirmed});

  EXPECT_EQ(log_.take_rollback_index(), LogIndex{1});
  for (WalSequence last = before_staging; last < wal_.get_last_sequence(); ++last) {
    EXPECT_THAT(list_replayed(last), ElementsAre(10, 20, 30));
    EXPECT_EQ(wal_.replay_through(last).metadata.last_normal_view, View{0});
  }
  EXPECT_THAT(list_replayed(wal_.get_last_sequence()), ElementsAre(10, 15));
}

TEST_F(ReplicaLogTest, CheckpointKeepsEntriesThatMayHaveVotes) {
  for (const uint64_t number : {10, 40}) accept_batch(number);
  release_through(40);
  log_.adopt_checkpoint({LogIndex{3}, make_key(30), {1, 2}});
  EXPECT_THAT(list_log(), ElementsAre(40));
  EXPECT_EQ(log_.get_commit_point(), LogIndex{3});
}

TEST_F(ReplicaLogTest, ReleasedLogNeedsItsCheckpoint) {
  accept_batch(40);
  for (const uint64_t number : {10, 20, 30}) sync_batch(number);
  log_.write_sync_marker();
  const CheckpointPoint checkpoint{log_.get_point(LogIndex{2}), {}};
  wal_.release_before(log_.raise_wal_floor(checkpoint.point.index));
  const WalSequence last = WalRecordWriter(wal_).append(
      Metadata{.disk_state = DiskState::kConfirmed, .checkpoint_index = checkpoint.point.index});

  const RestoredReplica restored = wal_.replay_through(last, checkpoint);
  EXPECT_TRUE(restored.metadata.is_complete());
  EXPECT_THAT(list_numbers(restored.log), ElementsAre(30, 40));
  EXPECT_FALSE(wal_.replay_through(last).metadata.is_complete());
}

TEST_F(ReplicaLogTest, PageThatReplacesEntriesKeepsAnEarlierRollbackIndex) {
  for (const uint64_t number : {10, 20}) sync_batch(number);
  log_.take_rollback_index();
  // A new view replaces entry 2, which may have been executed, and commits the replacement.
  for (const uint64_t number : {10, 30, 40}) stage_batch(number);
  log_.install_staged({});
  log_.advance_commit_point(LogIndex{2});

  const LogPoint committed = log_.get_point(LogIndex{2});
  LogPage page{{committed, committed, View{2}}, {}};
  page.append_entry(make_key(50, View{2}), "50");
  log_.append_page(page);
  EXPECT_EQ(log_.take_rollback_index(), LogIndex{1});
}

TEST_F(ReplicaLogTest, WalFloorCoversTrimmedEntries) {
  // The records are in arrival order, which is not the log's.
  for (const uint64_t number : {20, 10, 50, 30, 70, 40, 60, 80}) accept_batch(number);
  for (uint64_t number = 10; number <= 80; number += 10) sync_batch(number);
  std::vector<WalSequence> sequences;
  for (LogIndex index{1}; index <= LogIndex{8}; ++index) {
    sequences.push_back(log_.get_keyed_batch(index).first_sequence);
    if (index > LogIndex{6}) continue;
    log_.advance_commit_point(index);
    log_.index_committed_entries({});
    log_.trim_first_entry();
  }
  for (uint64_t count = 0; count <= 6; ++count) {
    EXPECT_EQ(log_.raise_wal_floor({count}), std::ranges::min(std::span(sequences).subspan(count)));
  }
}

TEST_F(ReplicaLogTest, UnsyncedEntriesRetainNoCheckpointedPagesAndSurviveTheirRelease) {
  for (const uint64_t number : {1000, 1001, 1002}) accept_batch(number);
  release_through(1002);
  std::vector<WalSequence> sequences_before_pages;
  for (uint64_t number = 1; number <= 20; ++number) {
    const LogPoint previous = log_.get_point(log_.get_commit_point());
    LogPage page{{previous, previous, {}}, {}};
    page.append_entry(make_key(number), "");
    sequences_before_pages.push_back(wal_.get_last_sequence());
    log_.append_page(page);

    const WalSequence floor = log_.raise_wal_floor(page.range.last.index);
    if (number > 4) {
      EXPECT_GT(floor, sequences_before_pages[number - 5]);
    }
    wal_.release_before(floor);
    const RestoredReplica restored =
        wal_.replay_through(wal_.get_last_sequence(), {page.range.last});
    ASSERT_THAT(list_numbers(restored.log), ElementsAre(1000, 1001, 1002));
    for (const KeyedBatch& entry : restored.log.unsynced) {
      EXPECT_EQ(*entry.batch->payload, std::to_string(entry.key.batch_id.sequence));
    }
  }
}

TEST(WalReplay, EmptyLogAndGapAreIncomplete) {
  EXPECT_FALSE(WalReplay({}).finish()->metadata.is_complete());
  Bytes buffer;
  WalReplay replay({});
  replay.handle_record(
      {1}, encode_tagged<WalRecord>(kWalRecordVersion,
                                    Metadata{.disk_state = DiskState::kConfirmed}, buffer));
  replay.handle_gap();
  EXPECT_FALSE(replay.finish()->metadata.is_complete());
}

TEST(WalReplay, NamesAnUnknownVersion) {
  Bytes buffer;
  WalReplay replay({});
  replay.handle_record({1}, encode_tagged<WalRecord>(9, Metadata{}, buffer));
  EXPECT_THAT(replay.finish().get_error().message, ::testing::HasSubstr("version 9"));
}

}  // namespace
}  // namespace cidrel
