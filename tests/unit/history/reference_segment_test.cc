#include <gmock/gmock.h>

#include "support/metric_table.h"
#include "unit/history/history_harness.h"

namespace cidrel {
namespace {

// The log of locate_command(). It forgets each entry that a checkpoint covers and nothing retains.
class FakeLog final : public StoredLog {
 public:
  static constexpr uint64_t kBytesPerEntry = 280;

  Result<LogPage> read_page(LogIndex first, LogIndex last, size_t max_bytes) const override {
    LogPage page{{{first - 1}, {first - 1}, {}}, {}};
    for (uint64_t index = first.value; index <= last.value && page.entries.size() <= max_bytes;
         ++index) {
      if (index < first_index || index == damaged_index) break;
      const uint64_t log_id = index == foreign_index ? 1 : 0;
      page.append_entry({.batch_id = {1, index}}, "<" + make_command(2 * index - 1, log_id) + "|" +
                                                      make_command(2 * index, log_id));
    }
    if (page.entries.empty()) return Error{"the entry is not stored", ENOENT};
    return page;
  }
  bool has_whole_files(LogIndex first, LogIndex /*last*/) const override {
    return first.value >= first_index;
  }
  uint64_t count_sealed_bytes_from(LogIndex index) const override {
    return (last_index - std::min(last_index, index.value - 1)) * kBytesPerEntry +
           (index.value <= padding_index ? padding_bytes : 0);
  }
  uint64_t get_flushed_bytes() const override { return count_sealed_bytes_from({1}); }

  void release_through(Position checkpoint_position) {
    first_index = std::max(first_index,
                           std::min(get_retained_index().value, checkpoint_position.value / 2 + 1));
  }

  uint64_t first_index = 1;
  uint64_t last_index = 0;
  uint64_t damaged_index = 0;
  uint64_t foreign_index = 0;
  uint64_t padding_index = 0;  // `padding_bytes` follow this entry.
  uint64_t padding_bytes = 0;
};

struct LogHolder {
  FakeLog log;
};

// Replica 0 has a log, and its peers have none.
class ReferenceHarness : public LogHolder, public HistoryHarness {
 public:
  explicit ReferenceHarness(uint32_t replica_count = 3, uint64_t seed = 1)
      : HistoryHarness(replica_count, seed) {
    replicas[0].stored_log = &log;
    options.retention_bytes = 1 << 20;
    options.min_retention_for_references = 1;
  }

  // Takes a checkpoint after every 50 positions. Returns false if the replica fails.
  bool commit_through(uint64_t last) {
    for (uint64_t position = replicas[0].checkpoint_position.value + 50; position <= last;
         position += 50) {
      log.last_index = position / 2;
      log.set_durable_index({log.last_index});
      if (!commit_checkpoint(0, position)) return false;
      run_for(3ms);
      log.release_through({position});
    }
    return true;
  }

  size_t count_files(std::string_view suffix) const {
    return std::ranges::count_if(replicas[0].disk.list_files(),
                                 [&](const std::string& path) { return path.ends_with(suffix); });
  }
  double get_metric(const std::string& name) {
    return collect_metric_table(*replicas[0].history).at(name);
  }
};

class ReferenceSegmentTest : public testing::Test, protected ReferenceHarness {};

TEST_F(ReferenceSegmentTest, DenseLogIsNotCopiedAndIsReadableAfterARestart) {
  ASSERT_TRUE(open_replica(0) && commit_through(2000));
  ASSERT_TRUE(open_replica(1) && commit_checkpoint(1, 2000));
  EXPECT_LT(replicas[0].disk.get_used_bytes(), replicas[1].disk.get_used_bytes() / 3);
  log.retain_from(StoredLog::kRetainNothing);
  ASSERT_TRUE(open_replica(0));
  log.release_through({2000});
  for (const uint64_t first : {1, 2, 777, 2000})
    EXPECT_TRUE(check_entries(get_source(0), {{first}, {2000}}));
  EXPECT_TRUE(wait_until([&] { return replicas[0].history->get_missing_count() == 0; }));
}

TEST_F(ReferenceSegmentTest, SparseLogIsCopiedAndReleased) {
  ASSERT_TRUE(open_replica(0));
  for (uint64_t last = 50; last <= 500; last += 50) {
    log.padding_index = last / 2;
    log.padding_bytes += 100'000;
    ASSERT_TRUE(commit_through(last));
    EXPECT_EQ(log.get_retained_index(), StoredLog::kRetainNothing);
  }
  EXPECT_TRUE(check_entries(get_source(0), {{1}, {500}}));
}

TEST_F(ReferenceSegmentTest, BriefLagOfExecutionCausesNoCopy) {
  ASSERT_TRUE(open_replica(0) && commit_through(1000));
  const size_t full_segment_count = count_files(".segment");
  log.last_index = 600;
  log.set_durable_index({600});
  for (uint64_t last = 1050; last <= 1200; last += 50) ASSERT_TRUE(commit_checkpoint(0, last));
  EXPECT_EQ(count_files(".segment"), full_segment_count);
}

TEST_F(ReferenceSegmentTest, EntriesThatTheLogHasNotStoredAreCopied) {
  ASSERT_TRUE(open_replica(0) && commit_checkpoint(0, 500));
  EXPECT_EQ(count_files(".references"), 0);
}

TEST_F(ReferenceSegmentTest, PaddingAfterABurstIsReleased) {
  ASSERT_TRUE(open_replica(0) && commit_through(1000));
  ASSERT_GT(count_files(".references"), 10);
  log.padding_index = log.last_index;
  log.padding_bytes = 200'000;
  ASSERT_TRUE(wait_until([&] { return log.get_retained_index() == StoredLog::kRetainNothing; }));
  log.release_through({1000});
  EXPECT_EQ(count_files(".references"), 0);
  EXPECT_TRUE(check_entries(get_source(0), {{1}, {1000}}));
}

TEST_F(ReferenceSegmentTest, LowDiskSpaceConvertsEverySegment) {
  ASSERT_TRUE(open_replica(0) && commit_through(500));
  ASSERT_GT(count_files(".references"), 0);
  log.set_space_low(true);
  EXPECT_TRUE(wait_until([&] { return log.get_retained_index() == StoredLog::kRetainNothing; }));
}

TEST_F(ReferenceSegmentTest, ConversionLeavesFreeSpaceToTheLog) {
  ASSERT_TRUE(open_replica(0) && commit_through(500));
  const size_t reference_count = count_files(".references");
  ASSERT_GT(reference_count, 0);
  replicas[0].disk.set_capacity(replicas[0].disk.get_used_bytes() + (1 << 20));
  log.set_min_free_bytes(1 << 20);
  log.set_space_low(true);
  run_for(5s);
  EXPECT_EQ(count_files(".references"), reference_count);
  replicas[0].disk.set_capacity(replicas[0].disk.get_used_bytes() + (2 << 20));
  EXPECT_TRUE(wait_until([&] { return count_files(".references") == 0; }));
}

TEST_F(ReferenceSegmentTest, LastReferencedIndexIsRetainedAlsoAfterARestart) {
  ASSERT_TRUE(open_replica(0) && commit_through(500));
  EXPECT_EQ(log.get_last_retained_index(), LogIndex{250});
  log.retain_from(StoredLog::kRetainNothing);
  ASSERT_TRUE(open_replica(0));
  EXPECT_EQ(log.get_last_retained_index(), LogIndex{250});
}

TEST_F(ReferenceSegmentTest, UnlimitedHistoryKeepsReferencesUntilCompressionIsRequired) {
  options.retention_bytes = 0;
  ASSERT_TRUE(open_replica(0) && commit_through(500));
  ASSERT_EQ(count_files(".references"), 10);
  options.always_compress = true;
  ASSERT_TRUE(open_replica(0));
  EXPECT_TRUE(wait_until([&] { return log.get_retained_index() == StoredLog::kRetainNothing; }));
}

TEST_F(ReferenceSegmentTest, RetentionCountsTheLogAlsoAcrossAPauseInTheLoad) {
  options.retention_bytes = 200'000;
  ASSERT_TRUE(open_replica(0) && commit_through(2000));
  log.padding_index = log.last_index;
  log.padding_bytes = 60'000;
  for (uint64_t last = 2050; last <= 5000; last += 50) {
    ASSERT_TRUE(commit_through(last));
    run_for(20ms);
    EXPECT_LE(get_metric("history_bytes"), 200'000 + 200'000 / 16 + 2 * options.segment_bytes);
    EXPECT_GE(get_metric("history_bytes"), 200'000 / 2);
  }
  EXPECT_GE(get_metric("history_bytes"), 200'000);
  EXPECT_GT(log.first_index, 1500);
  EXPECT_TRUE(check_entries(get_source(0), {{get_first_local_position(0)}, {5000}}));
}

TEST_F(ReferenceSegmentTest, ScrubFindsDamagedAndForeignCommandsAndPeersRepairThem) {
  options.scrub_interval = 5ms;
  ASSERT_TRUE(open_replica(0) && commit_through(1000));
  log.damaged_index = 100;
  log.foreign_index = 300;
  ASSERT_TRUE(wait_until([&] { return replicas[0].history->get_missing_count() > 50; }));
  EXPECT_EQ(get_source(0)({{200}}).get_error().error_number, EBADMSG);
  EXPECT_EQ(get_source(0)({{600}}).get_error().error_number, EBADMSG);
  ASSERT_TRUE(open_replica(1) && commit_checkpoint(1, 1000));
  ASSERT_TRUE(wait_until([&] { return replicas[0].history->get_missing_count() == 0; }));
  ASSERT_TRUE(open_replica(0));
  EXPECT_TRUE(check_entries(get_source(0), {{1}, {1000}}));
}

TEST_F(ReferenceSegmentTest, EntriesOfADiscardedLogAreNotReportedAsDamaged) {
  ASSERT_TRUE(open_replica(0) && commit_through(500));
  log.set_discarding(true);
  log.first_index = 1000;
  EXPECT_FALSE(get_source(0)({{300}}));
  EXPECT_EQ(replicas[0].history->get_missing_count(), 0);
}

TEST_F(ReferenceSegmentTest, PreparedDiscardKeepsReferencedEntriesAsOrphans) {
  ASSERT_TRUE(open_replica(0) && commit_through(500));
  ASSERT_GT(count_files(".references"), 0);
  ASSERT_TRUE(open_replica(1) && commit_checkpoint(1, 500));
  ASSERT_TRUE(wait_until([&] { return replicas[0].history->prepare_discard(); }));
  log.first_index = 1000;
  int discard_count = 0;
  for (const ReplicaIndex index : {0, 1})
    replicas[index].history->discard([&] { ++discard_count; });
  ASSERT_TRUE(wait_until([&] { return discard_count == 2; }));
  // Replica 1 has the same entries in full segments.
  EXPECT_EQ(replicas[1].history->get_orphaned_position(), Position{500});
  EXPECT_EQ(replicas[0].history->get_orphaned_position(), Position{500});
}

TEST_F(ReferenceSegmentTest, DamagedSegmentDoesNotBlockADiscard) {
  ASSERT_TRUE(open_replica(0) && commit_through(500));
  log.damaged_index = 100;
  ASSERT_TRUE(wait_until([&] { return replicas[0].history->prepare_discard(); }));
  EXPECT_EQ(count_files(".references"), 1);
}

TEST_F(ReferenceSegmentTest, DiscardKeepsTheIntactBlocksOfADamagedSegment) {
  ASSERT_TRUE(open_replica(0) && commit_through(500));
  log.damaged_index = 226;
  ASSERT_TRUE(wait_until([&] { return replicas[0].history->prepare_discard(); }));
  EXPECT_EQ(count_files(".references"), 1);
  EXPECT_EQ(count_files(".segment.orphan"), 1);
}

TEST_F(ReferenceSegmentTest, DiscardKeepsTheEntriesOfOrphanedReferences) {
  ASSERT_TRUE(open_replica(0) && commit_through(500));
  replicas[0].checkpoint_position = {};
  ASSERT_TRUE(open_replica(0));
  ASSERT_TRUE(wait_until([&] { return replicas[0].history->prepare_discard(); }));
  log.first_index = 1000;
  bool is_discarded = false;
  replicas[0].history->discard([&] { is_discarded = true; });
  ASSERT_TRUE(wait_until([&] { return is_discarded; }));
  EXPECT_EQ(replicas[0].history->get_orphaned_position(), Position{500});
}

TEST_F(ReferenceSegmentTest, StartFindsMissingLogSegments) {
  ASSERT_TRUE(open_replica(0) && commit_through(1000));
  log.first_index = 400;
  ASSERT_TRUE(open_replica(0));
  EXPECT_FALSE(wait_until([&] { return replicas[0].history->get_missing_count() < 600; }));
}

TEST_F(ReferenceSegmentTest, PeerStagesEntriesFromReferences) {
  ASSERT_TRUE(open_replica(0) && commit_through(1000) && open_replica(1));
  History& history = *replicas[1].history;
  ASSERT_TRUE(wait_until([&] { return *history.stage_through({1000}, 0, 0); }));
  history.skip_to({1000});
  stop_replica(0);
  ASSERT_TRUE(wait_until([&] { return history.get_missing_count() == 0; }));
  EXPECT_TRUE(check_entries(get_source(1), {{1}, {1000}}));
}

TEST_F(ReferenceSegmentTest, OrphansRetainTheLogUntilTheyAreReplaced) {
  ASSERT_TRUE(open_replica(0) && commit_through(500));
  const LogIndex retained_index = log.get_retained_index();
  replicas[0].checkpoint_position = {};
  options.always_compress = true;
  ASSERT_TRUE(open_replica(0));
  run_for(50ms);
  EXPECT_EQ(log.get_retained_index(), retained_index);
  ASSERT_TRUE(commit_through(500));
  EXPECT_TRUE(wait_until([&] { return log.get_retained_index() == StoredLog::kRetainNothing; }));
}

TEST(ReferenceCrashTest, FailedTrimLeavesNoSegmentWithoutItsLog) {
  for (uint64_t skip_count = 0; skip_count < 3; ++skip_count) {
    SCOPED_TRACE(skip_count);
    ReferenceHarness harness(1);
    HistoryHarness::Replica& replica = harness.replicas[0];
    ASSERT_TRUE(harness.open_replica(0) && harness.commit_through(400));
    harness.options.retention_bytes = 30 << 10;
    ASSERT_TRUE(harness.open_replica(0));
    replica.disk.fail_next_write(skip_count);
    harness.run_for(2 * harness.options.retry_interval + 30ms);
    ASSERT_EQ(replica.disk.get_failure_count(), 1);
    ASSERT_GT(harness.get_first_local_position(0), 1);
    EXPECT_EQ(harness.count_files(".references") + harness.count_files(".segment"),
              collect_metric_table(*replica.history).at("history_segments"));
  }
}

TEST(ReferenceCrashTest, PowerLossInAWriteTrimOrConversionLosesNothing) {
  for (uint64_t operation_count = 0;; ++operation_count) {
    SCOPED_TRACE(operation_count);
    ReferenceHarness harness(1, operation_count);
    harness.options.retention_bytes = 30 << 10;
    harness.enable_archive();
    HistoryHarness::Replica& replica = harness.replicas[0];
    ASSERT_TRUE(harness.open_replica(0));
    replica.disk.crash_after(operation_count);
    harness.commit_through(350);
    const size_t reference_count = harness.count_files(".references");
    harness.log.padding_index = harness.log.last_index;
    harness.log.padding_bytes = 100'000;
    harness.run_for(30ms);
    if (!replica.disk.is_crashed()) {
      EXPECT_GT(reference_count, 2);
      EXPECT_EQ(harness.count_files(".references"), 0);
      EXPECT_GT(harness.get_first_local_position(0), 1);
      break;
    }
    harness.log.release_through(replica.checkpoint_position);
    replica.disk.lose_power();
    ASSERT_TRUE(harness.open_replica(0));
    ASSERT_TRUE(check_entries(harness.get_source(0), {{1}, replica.checkpoint_position}));
    ASSERT_TRUE(harness.commit_through(400));
    ASSERT_TRUE(harness.wait_until([&] { return replica.history->get_missing_count() == 0; }));
    ASSERT_TRUE(check_entries(harness.get_source(0), {{1}, {400}}));
  }
}

}  // namespace
}  // namespace cidrel
