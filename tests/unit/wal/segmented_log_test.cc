#include "wal/segmented_log.h"

#include "disk/file_util.h"
#include "disk/posix_file_system.h"
#include "protocol/log/wal_replay.h"
#include "support/metric_table.h"
#include "unit/wal/wal_harness.h"

namespace cidrel {
namespace {

// A ReplicaLog on a simulated disk, with a model of its committed entries.
class SegmentedLogTest : public testing::Test, protected WalHarness {
 protected:
  SegmentedLogTest() {
    options.max_bytes = 64 << 20;
    restart_replica();
  }

  void restart_replica() {
    log_.reset();
    wal.reset();
    disk.restart();
    stored_ = *SegmentedLog::open(disk, "/wal");
    stored_->retain_from(retained_index_);
    WalReplay handler(checkpoint_);
    wal = *SegmentedWal::open(
        {disk, runners, "/wal", Durability::kDisk, "replica", 1, [] {}, min_free_bytes, stored_},
        options, handler);
    RestoredReplica restored = *handler.finish();
    metadata_ = restored.metadata;
    fragments_ = std::move(restored.fragments);
    pool_ = std::move(restored.pool);
    log_.emplace(*wal, std::move(restored.log));
  }

  OrderKey make_key(uint64_t number) const {
    return {view_, ClusterTime(Duration(2 * number)), {view_.value, number}};
  }
  Bytes make_payload(uint64_t number) const {
    const size_t padding_bytes = number % 50 == 0 ? 9000 : number % 300;
    return fmt::format("{}/{}{}", view_, number, Bytes(padding_bytes, 'p'));
  }

  // Each pair of entries arrives in reverse order, and every seventh is restamped.
  void commit_entries(uint64_t count) {
    for (uint64_t offset = 0; offset < count; offset += 2) {
      const uint64_t first = log_->get_sync_point().value + 1;
      for (const uint64_t number : {first + 1, first}) {
        OrderKey key = make_key(number);
        if (number % 7 == 0) key.deadline -= 1ns;
        log_->accept(key, pool_->intern(key.batch_id, make_payload(number)));
      }
      for (const uint64_t number : {first, first + 1}) {
        log_->append_synced(make_key(number), pool_->find(make_key(number).batch_id));
      }
      if (offset % 20 == 18) flush_entries();
    }
    flush_entries();
  }

  void flush_entries() {
    log_->advance_commit_point(log_->get_sync_point());
    log_->index_committed_entries(view_);
    while (wal->get_flushed_sequence() < wal->get_last_sequence()) ASSERT_TRUE(run_for(100us));
  }

  void publish_checkpoint() {
    checkpoint_ = {log_->get_point(log_->get_commit_point()), view_};
    wal->release_before(log_->raise_wal_floor(checkpoint_.point.index));
    ASSERT_TRUE(run_for(300ms));
  }

  void append_page(uint64_t count) {
    const LogPoint start = log_->get_point(log_->get_commit_point());
    LogPage page{{start, start, view_}, {}};
    for (uint64_t number = start.index.value + 1; number <= start.index.value + count; ++number) {
      page.append_entry(make_key(number), make_payload(number));
    }
    log_->append_page(page);
    flush_entries();
  }

  void append_committed(uint64_t count) {
    std::vector<KeyedBatch> entries;
    for (uint64_t number = log_->get_sync_point().value + 1; entries.size() < count; ++number) {
      entries.push_back(
          {make_key(number), pool_->intern(make_key(number).batch_id, make_payload(number))});
    }
    log_->append_committed(std::move(entries), view_);
    EXPECT_EQ(log_->write_sync_marker(), wal->get_last_sequence());
    flush_entries();
  }

  double count_requests() {
    double request_count = 0;
    for (const auto& [name, value] : collect_metric_table(disk.get_io_scheduler())) {
      if (name.starts_with("io_requests_total")) request_count += value;
    }
    return request_count;
  }

  // Returns the error number, or 0 after it has compared the entries with the model.
  int read_entries(uint64_t first, uint64_t last, size_t max_bytes = 20'000) const {
    for (uint64_t number = first; number <= last;) {
      const Result<LogPage> page = stored_->read_page({number}, {last}, max_bytes);
      if (!page) return page.get_error().error_number;
      const std::vector<LogPageEntry> entries = page->decode_entries().value();
      EXPECT_LE(page->range.last.index.value, last);
      for (const LogPageEntry& entry : entries) {
        EXPECT_EQ(entry.point.index.value, number);
        EXPECT_EQ(entry.point.key, make_key(number));
        EXPECT_TRUE(entry.payload == make_payload(number)) << number;
        ++number;
      }
    }
    return 0;
  }

  View view_;
  Metadata metadata_;
  LogFragments fragments_;
  LogIndex retained_index_{1};
  CheckpointPoint checkpoint_;
  std::shared_ptr<SegmentedLog> stored_;
  std::unique_ptr<BatchPool> pool_;
  std::optional<ReplicaLog> log_;
};

TEST_F(SegmentedLogTest, ReadsEveryEntryOfSealedAndOpenSegments) {
  commit_entries(400);
  append_page(300);
  publish_checkpoint();
  commit_entries(100);
  EXPECT_GT(stored_->count_sealed_bytes_from({1}), 4 * options.segment_bytes);
  for (uint64_t number = 1; number <= 800; ++number) ASSERT_EQ(read_entries(number, number), 0);
  EXPECT_EQ(read_entries(801, 801), ENOENT);

  disk.lose_power();
  restart_replica();
  EXPECT_EQ(read_entries(1, 800), 0);
  stored_ = *SegmentedLog::open_offline(disk, "/wal");
  EXPECT_EQ(read_entries(1, 800, 1 << 20), 0);
  EXPECT_EQ(read_entries(801, 801), ENOENT);
}

TEST_F(SegmentedLogTest, OfflineReadsDoNotSearchTheUnwrittenBlocks) {
  options.segment_bytes = 4 << 20;
  options.prefills_segments = false;
  log_.reset();
  wal.reset();
  disk.wipe();
  restart_replica();
  // The first two segments are always prefilled.
  constexpr uint64_t kEntryCount = 24'000;
  commit_entries(kEntryCount);
  ASSERT_GT(stored_->get_flushed_bytes(), 2 * options.segment_bytes);

  const double initial_request_count = count_requests();
  stored_ = *SegmentedLog::open_offline(disk, "/wal");
  for (uint64_t number = kEntryCount - 99; number <= kEntryCount; ++number)
    ASSERT_EQ(read_entries(number, number), 0);
  EXPECT_LT(count_requests() - initial_request_count, 1000);
  EXPECT_EQ(read_entries(kEntryCount + 1, kEntryCount + 1), ENOENT);
  EXPECT_EQ(read_entries(1, kEntryCount), 0);
}

TEST_F(SegmentedLogTest, OneReadSpansCompressedAndPlainEntries) {
  for (int round = 0; round < 5; ++round) {
    append_committed(7);
    append_committed(13);
    commit_entries(20);
  }
  EXPECT_EQ(log_->get_base_index().value, 0);
  disk.lose_power();
  restart_replica();
  EXPECT_EQ(log_->get_commit_point().value, 200);
  EXPECT_EQ(stored_->read_page({3}, {200}, 1 << 20)->range.last.index.value, 200);
  EXPECT_EQ(read_entries(3, 200, 1 << 20), 0);
}

TEST_F(SegmentedLogTest, ReadSkipsTheRecordsBetweenPayloadsAndALateCommit) {
  options.max_bytes = 64 << 20;
  restart_replica();
  for (uint64_t number = 1; number <= 10'000; ++number) {
    const OrderKey key = make_key(number);
    log_->append_synced(key, pool_->intern(key.batch_id, make_payload(number)));
  }
  for (uint64_t number = 100; number <= 1000; number += 100) {
    log_->advance_commit_point({number});
    log_->index_committed_entries(view_);
  }
  flush_entries();
  // A scan through the 3.5 MB would end at eight times the page's size, with one chunk.
  EXPECT_EQ(stored_->read_page({1}, {500}, 200'000)->range.last.index.value, 500);
  EXPECT_EQ(read_entries(1, 2000, 200'000), 0);
}

TEST_F(SegmentedLogTest, ReadSkipsTheRecordsBetweenDistantPayloadsOfOneChunk) {
  // Entry 2 arrives after over 30 MB of later ones.
  constexpr uint64_t kEntryCount = 100'000;
  const auto accept_entry = [&](uint64_t number) {
    log_->accept(make_key(number), pool_->intern(make_key(number).batch_id, make_payload(number)));
  };
  for (uint64_t number = 1; number <= kEntryCount; ++number) {
    if (number != 2) accept_entry(number);
  }
  accept_entry(2);
  for (uint64_t number = 1; number <= 100; ++number)
    log_->append_synced(make_key(number), pool_->find(make_key(number).batch_id));
  flush_entries();
  const double initial_request_count = count_requests();
  EXPECT_EQ(read_entries(1, 100, 200'000), 0);
  // A scan through all records takes 1,150 requests.
  EXPECT_LT(count_requests() - initial_request_count, 500);
}

TEST_F(SegmentedLogTest, WholeFilesIncludeThePayloadsBeforeALateCommit) {
  for (uint64_t number = 1; number <= 2000; ++number) {
    const OrderKey key = make_key(number);
    log_->append_synced(key, pool_->intern(key.batch_id, make_payload(number)));
  }
  for (uint64_t number = 100; number <= 2000; number += 100) {
    log_->advance_commit_point({number});
    log_->index_committed_entries(view_);
  }
  commit_entries(1000);
  publish_checkpoint();
  ASSERT_TRUE(stored_->has_whole_files({1}, {2000}));
  std::vector<std::string> sealed_paths = disk.list_files();
  std::erase_if(sealed_paths,
                [](const auto& path) { return path.find("through") == std::string::npos; });
  disk.truncate_file(sealed_paths.at(10), kWalBlockBytes);
  ASSERT_NE(read_entries(1, 2000), 0);
  EXPECT_FALSE(stored_->has_whole_files({1}, {2000}));
}

TEST_F(SegmentedLogTest, PageSurvivesRestartWithoutCheckpoint) {
  commit_entries(40);
  append_page(100);
  commit_entries(20);
  disk.lose_power();
  restart_replica();
  EXPECT_EQ(log_->get_base_index().value, 140);
  EXPECT_EQ(log_->get_stored_index().value, 160);
  // Nothing has been executed, so nothing may be released.
  stored_->retain_from(StoredLog::kRetainNothing);
  wal->release_before(log_->raise_wal_floor({}));
  ASSERT_TRUE(run_for(50ms));
  EXPECT_EQ(read_entries(1, 160), 0);
}

TEST_F(SegmentedLogTest, PageAfterDamageIsKeptAsFragments) {
  commit_entries(40);
  append_page(100);
  disk.flip_bit(get_segment_path(1), 1000);
  restart_replica();
  EXPECT_EQ(log_->get_sync_point().value, 0);
  ASSERT_EQ(fragments_.get_last_index().value, 140);
  EXPECT_EQ(*fragments_.payloads.at(fragments_.get_key({140}).batch_id), make_payload(140));
}

TEST_F(SegmentedLogTest, KeepsEntriesForPeerUntilItHasThem) {
  stored_->retain_from(StoredLog::kRetainNothing);
  wal->retain_for_peers({450});
  for (int round = 0; round < 3; ++round) {
    commit_entries(400);
    publish_checkpoint();
  }
  EXPECT_EQ(read_entries(1, 1), ENOENT);
  EXPECT_EQ(read_entries(450, 1200), 0);
  wal->retain_for_peers({1201});
  ASSERT_TRUE(run_for(300ms));
  EXPECT_EQ(stored_->count_sealed_bytes_from({}), 0);
}

TEST_F(SegmentedLogTest, ExtendedLogGrowsWhileSurplusSegmentsAreRemoved) {
  options.max_bytes = 8 * options.segment_bytes;
  restart_replica();
  stored_->retain_from(StoredLog::kRetainNothing);
  wal->retain_for_peers({1});
  while (stored_->count_sealed_bytes_from({}) < 4 * options.max_bytes) {
    commit_entries(20);
    publish_checkpoint();
  }
  while (wal->has_capacity()) commit_entries(2);
  wal->retain_for_peers(log_->get_last_index() + 1);
  ASSERT_TRUE(run_for(300ms));
  ASSERT_GT(stored_->count_sealed_bytes_from({}), options.max_bytes);

  wal->extend_size_limit(true);
  ASSERT_TRUE(run_for(300ms));
  EXPECT_TRUE(wal->has_capacity());
}

TEST_F(SegmentedLogTest, EntriesForPeerYieldToLowDiskSpace) {
  stored_->retain_from({801});
  wal->retain_for_peers({1});
  for (int round = 0; round < 3; ++round) {
    commit_entries(400);
    publish_checkpoint();
  }
  EXPECT_EQ(read_entries(1, 1200), 0);
  const uint64_t used_bytes = disk.get_used_bytes();
  disk.set_capacity(used_bytes);
  ASSERT_TRUE(run_for(3s));
  EXPECT_LT(disk.get_used_bytes(), used_bytes - 4 * options.segment_bytes);
  EXPECT_EQ(read_entries(1, 1), ENOENT);
  EXPECT_EQ(read_entries(801, 1200), 0);
}

TEST_F(SegmentedLogTest, CatchUpBytesLimitsOnlyTheEntriesForPeers) {
  options.catch_up_bytes = 0;
  restart_replica();
  stored_->retain_from({450});
  wal->retain_for_peers({1});
  for (int round = 0; round < 3; ++round) {
    commit_entries(400);
    publish_checkpoint();
  }
  EXPECT_EQ(read_entries(1, 1), ENOENT);
  EXPECT_EQ(read_entries(450, 1200), 0);
}

TEST_F(SegmentedLogTest, DamagedBlockAffectsOnlyNearbyEntries) {
  commit_entries(400);
  for (uint64_t block = 0; block < 24; ++block) {
    const std::string path = get_segment_path(1 + block / 8);
    const uint64_t bit_index = block % 8 * kWalBlockBytes * 8 + 999;
    disk.flip_bit(path, bit_index);
    stored_ = *SegmentedLog::open(disk, "/wal");
    int failure_count = 0;
    for (uint64_t first = 1; first <= 400; first += 20) {
      failure_count += read_entries(first, first + 19) != 0 ? 1 : 0;
    }
    EXPECT_EQ(failure_count, 1) << "block " << block;
    disk.flip_bit(path, bit_index);
  }
}

TEST_F(SegmentedLogTest, EntriesRewrittenAfterDamageReplaceTheDamagedOnes) {
  commit_entries(200);
  publish_checkpoint();
  const uint64_t segment = stored_->get_flushed_bytes() / options.segment_bytes + 2;
  commit_entries(400);
  disk.flip_bit(get_segment_path(segment), 1000);
  restart_replica();
  ASSERT_LT(log_->get_stored_index().value, 500);
  log_->advance_commit_point(log_->get_sync_point());
  append_page(600 - log_->get_commit_point().value);
  EXPECT_EQ(read_entries(1, 600), 0);
}

TEST_F(SegmentedLogTest, DiscardedEntriesAreNeverRead) {
  commit_entries(200);
  log_->clear();
  view_ = {1};
  log_->adopt_checkpoint({{100}, make_key(100), {}});
  commit_entries(20);
  EXPECT_EQ(read_entries(101, 120), 0);
  EXPECT_EQ(read_entries(100, 100), ENOENT);
  EXPECT_EQ(read_entries(121, 121), ENOENT);
}

TEST_F(SegmentedLogTest, SealedEntriesSurviveLossOfAllUnsealedSegments) {
  for (const bool loses_manifest : {false, true}) {
    commit_entries(600);
    publish_checkpoint();
    disk.crash_process();
    log_.reset();
    wal.reset();
    simulation::DiskImage image = disk.copy_image();
    std::erase_if(image.files, [&](const auto& file) {
      return file.first.ends_with("manifest") ? loses_manifest
                                              : file.first.find("through") == std::string::npos;
    });
    disk.restore_image(image);
    restart_replica();
    commit_entries(600);
    publish_checkpoint();
    EXPECT_EQ(read_entries(1, 300), 0);
    EXPECT_EQ(read_entries(checkpoint_.point.index.value - 599, checkpoint_.point.index.value), 0);
  }
}

TEST_F(SegmentedLogTest, EntriesAreReadableAfterManyDiscards) {
  for (int round = 0; round < 260; ++round) {
    log_->clear();
    ++view_;
    commit_entries(4);
    ASSERT_EQ(read_entries(1, 4), 0) << round;
  }
}

TEST_F(SegmentedLogTest, ReadsLineageAndUncompressedPageOfEarlierRelease) {
  LogPage page;
  for (uint64_t number = 1; number <= 5; ++number) {
    page.append_entry(make_key(number), make_payload(number));
  }
  WalRecordWriter writer(*wal);
  writer.append(Metadata{.disk_state = DiskState::kConfirmed},
                encode_values(LogId{7}, uint64_t{0}, std::vector<LogId>(), false, uint8_t{0}));
  writer.append(PageRecord{page.range}, page.entries);
  ASSERT_TRUE(run_for(10ms));
  restart_replica();
  EXPECT_EQ(read_entries(1, 5), 0);
  WalReplay handler({});
  ASSERT_TRUE(inspect_wal(disk, "/wal", handler));
  EXPECT_EQ(handler.finish()->lineage, LogLineage{.id = {7}});
}

TEST_F(SegmentedLogTest, ReportsLowDiskSpace) {
  min_free_bytes = 1 << 20;
  for (const uint64_t capacity : {8 << 20, 4 << 20}) {
    disk.set_capacity(capacity);
    restart_replica();
    EXPECT_EQ(stored_->is_space_low(), capacity == 4 << 20);
  }
}

TEST_F(SegmentedLogTest, RetainedEntriesTakeAtMostHalfOfTheSpaceAboveTwoReserves) {
  retained_index_ = {1};
  restart_replica();
  commit_entries(4000);
  publish_checkpoint();
  const uint64_t retained_bytes = stored_->count_sealed_bytes_from({1});
  ASSERT_GT(retained_bytes, 0U);
  disk.set_capacity(64 << 20);
  min_free_bytes = (disk.get_space("/wal")->available_bytes - retained_bytes / 2) / 4;
  restart_replica();
  EXPECT_TRUE(stored_->is_space_low());
  retained_index_ = StoredLog::kRetainNothing;
  restart_replica();
  EXPECT_FALSE(stored_->is_space_low());
}

// The retained index never advances, as if the history converted nothing.
TEST_F(SegmentedLogTest, EntriesAfterTheLastRetainedOneTakeNoSpaceOnANearlyFullDisk) {
  commit_entries(1000);
  publish_checkpoint();
  min_free_bytes = 512 << 10;
  disk.set_capacity(disk.get_used_bytes() + 2 * min_free_bytes);
  restart_replica();
  stored_->retain_through({990});
  for (int round = 0; round < 50; ++round) {
    commit_entries(400);
    ASSERT_FALSE(HasFatalFailure()) << round;
    publish_checkpoint();
    ASSERT_GE(disk.get_space("/wal")->available_bytes, 3 * min_free_bytes / 2) << round;
  }
  EXPECT_EQ(read_entries(1, 990), 0);
  EXPECT_NE(read_entries(5000, 5000), 0);

  // A later range is retained beyond the removed segments.
  stored_->retain_through({21'400});
  for (int round = 0; round < 5; ++round) {
    commit_entries(400);
    publish_checkpoint();
  }
  for (const bool is_restarted : {false, true}) {
    if (is_restarted) restart_replica();
    for (const size_t max_bytes : {1, 20'000, 1 << 20}) {
      EXPECT_EQ(read_entries(1, 990, max_bytes), 0);
      EXPECT_EQ(read_entries(21'001, 21'400, max_bytes), 0);
    }
    EXPECT_NE(read_entries(22'000, 22'000), 0);
  }
}

TEST_F(SegmentedLogTest, EntriesAfterTheLastRetainedOneAreKeptForAPeerAboveTheReserve) {
  min_free_bytes = 4 << 20;
  disk.set_capacity(14 << 20);
  restart_replica();
  ASSERT_TRUE(stored_->is_space_low());
  stored_->retain_through({100});
  wal->retain_for_peers({1500});
  for (int round = 0; round < 6; ++round) {
    commit_entries(400);
    publish_checkpoint();
  }
  EXPECT_EQ(read_entries(1, 100), 0);
  EXPECT_NE(read_entries(700, 700), 0);
  EXPECT_EQ(read_entries(1500, 2400), 0);
}

TEST(BookmarkTest, RepeatedChunksDoNotInvalidateEarlierOnes) {
  Bookmark bookmark{.index = {2}};
  for (int round = 0; round < 1000; ++round) bookmark.add_chunk({1}, {2});
  EXPECT_EQ(bookmark.get_log_start(), Bookmark{});
}

// The fixture is the log of a replica of release 0.1.0 that led for four writes, followed for two
// and was killed. The rest of its three segments was empty blocks.
TEST_F(SegmentedLogTest, ContinuesALogOfFormatVersion1) {
  const auto read_fixture = [](std::string_view name) {
    return *read_whole_file(*create_posix_file_system(),
                            join_path(CIDREL_SOURCE_DIR "/tests/unit/wal/version_1", name));
  };
  log_.reset();
  wal.reset();
  ASSERT_TRUE(replace_file_atomically(disk, "/wal/manifest", read_fixture("manifest")));
  for (uint64_t segment = 1; segment <= 3; ++segment) {
    Bytes content = segment == 1 ? read_fixture("written_blocks") : "";
    while (content.size() < WalOptions().segment_bytes) content += get_empty_block();
    ASSERT_TRUE(replace_file_atomically(disk, get_segment_path(segment), content));
  }
  restart_replica();
  const LogIndex last_old_index = log_->get_sync_point();
  view_ = {2};
  commit_entries(40);
  disk.lose_power();
  restart_replica();

  EXPECT_TRUE(metadata_.is_complete());
  EXPECT_EQ(metadata_.last_normal_view.value, 1);
  EXPECT_EQ(read_entries(last_old_index.value + 1, last_old_index.value + 40), 0);
  const LogPage page = *stored_->read_page({1}, last_old_index, 1 << 20);
  size_t offset = 0;
  for (int number = 1; number <= 6; ++number) {
    offset = page.entries.find(fmt::format("payload-{}", number), offset);
    ASSERT_NE(offset, Bytes::npos) << number;
  }
}

}  // namespace
}  // namespace cidrel
