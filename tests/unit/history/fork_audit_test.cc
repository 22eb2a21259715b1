// A replica serves what a fork of release 0.2.0 leads to only with proof or with a declaration.

#include <gmock/gmock.h>

#include "disk/block_file.h"
#include "history/archive/history_archive.h"
#include "unit/history/history_harness.h"

namespace cidrel {
namespace {

using testing::HasSubstr;

constexpr uint64_t kOwnLogId = 7;
constexpr Position kForkPosition{1001};
constexpr PositionRange kInheritedRange{{1}, {1000}};
constexpr PositionRange kLocalRange{{1201}, {1300}};

// Returns entries without request hashes. Those in `foreign_range` are another log's.
HistorySource create_source(PositionRange foreign_range = {}) {
  return [foreign_range](const HistoryReadRequest& request) -> Result<HistoryPage> {
    HistoryPage page{.entry_count = std::min(request.max_count, 20U)};
    for (Position position = request.from; position < request.from + page.entry_count; ++position) {
      const Bytes command = make_command(position.value, foreign_range.contains(position) ? 1 : 0);
      page.entries += encode_values(HistoryEntry{static_cast<int64_t>(position.value), command,
                                                 std::to_string(position.value)});
    }
    return page;
  };
}

Hash128 hash_command(Position position, ByteView command) {
  return compute_hash128(encode_values(position, command));
}

Hash128 hash_own_command(Position position) {
  return hash_command(position, make_command(position.value));
}

// Has an outage after `download_count` downloads of inherited objects.
class LimitedStore final : public ObjectStore {
 public:
  explicit LimitedStore(std::shared_ptr<ObjectStore> store) : store_(std::move(store)) {}

  std::string get_location() const override { return store_->get_location(); }
  Status put_object(const std::string& key, ByteView content, TaskRunner* runner) override {
    return store_->put_object(key, content, runner);
  }
  Result<ObjectPart> get_object(const std::string& key, ByteRange range,
                                TaskRunner* runner) override {
    if (key.ends_with(".segment") && key.find("/log-") == std::string::npos &&
        download_count-- <= 0) {
      return Error{"the store has an outage", EAGAIN};
    }
    return store_->get_object(key, range, runner);
  }
  Result<std::vector<std::string>> list_keys(const std::string& prefix,
                                             const std::string& start_after, size_t max_count,
                                             TaskRunner* runner) override {
    return store_->list_keys(prefix, start_after, max_count, runner);
  }

  int download_count = 0;

 private:
  const std::shared_ptr<ObjectStore> store_;
};

// The replica has trimmed to kLocalRange under release 0.2.0. Its log's objects begin at
// kForkPosition. It has no deduplication records, unless a test calls keep_records().
class ForkAuditTest : public testing::Test, protected HistoryHarness {
 protected:
  ForkAuditTest() : HistoryHarness(1) {
    enable_archive();
    hasher = [](Position position, ByteView entries) -> Result<std::vector<Hash128>> {
      std::vector<Hash128> terms;
      ByteReader reader(entries);
      for (HistoryEntry entry; reader.read(entry); ++position)
        terms.push_back(hash_command(position, entry.command));
      return terms;
    };
    Replica& replica = replicas[0];
    replica.log.id = kOwnLogId;
    replica.checkpoint_position = kLocalRange.last;
    Hash128& hash = replica.request_hash.emplace();
    for (Position position{1}; position <= kLocalRange.last; ++position)
      hash = hash + hash_own_command(position);
    EXPECT_TRUE(copy_history(create_source(), kLocalRange, replica.disk, "/history", "cluster"));
    EXPECT_TRUE(write_metadata_file(
        replica.disk, "/history/bounds", {"bounds", 1},
        encode_values(kLocalRange.first, kLocalRange.last, std::string("/archive/cluster"))));
    upload_log(kOwnLogId, {kForkPosition, kLocalRange.last});
  }

  void keep_records() {
    find_write_hash = [](Position position) -> Result<std::optional<Hash128>> {
      return std::optional(hash_own_command(position));
    };
  }
  void upload_log(uint64_t log_id, PositionRange range, PositionRange foreign_range = {}) {
    EXPECT_TRUE(HistoryArchive(archive_store, "cluster")
                    .upload_range({{.log_id = log_id}}, create_source(foreign_range), range,
                                  options.block_bytes, options.segment_bytes, nullptr));
  }
  void write_fork_of_earlier_release(uint64_t log_id, Position position, uint64_t parent_id) {
    EXPECT_TRUE(
        HistoryArchive(archive_store, "cluster").add_fork({log_id, position, parent_id}, nullptr));
  }
  // Reads from the first instant on, until the audit no longer delays the answer.
  Result<HistoryPage> read_entry(Position position) {
    Result<HistoryPage> page;
    EXPECT_TRUE(wait_until([&] {
      page = get_source(0)({position, 1});
      return page || page.get_error().error_number != 0;
    }));
    return page;
  }
  void expect_own_entry(Position position) {
    const Result<HistoryPage> page = read_entry(position);
    EXPECT_TRUE(page && page->entries == create_source()({position, 1})->entries)
        << "position " << position.value;
  }
  // Both the replica and the tools must refuse `position`.
  void expect_unproven_entry(Position position) {
    const auto log = open_archived_log(archive_disk, {.directory = "/archive", .has_expiry = true},
                                       "cluster", "7");
    ASSERT_TRUE(log);
    for (const Result<HistoryPage>& page : {read_entry(position), log->source({position, 1})}) {
      ASSERT_FALSE(page) << "position " << position.value;
      EXPECT_THAT(
          page.get_error().message,
          HasSubstr("declare-archive --config FILE --log-id 0000000000000007 --own 1-1000"));
    }
  }
  // The replica downloads only a part of the inherited objects before it stops.
  void run_interrupted_audit() {
    const auto store = std::make_shared<LimitedStore>(archive_store);
    store->download_count = 6;
    const std::shared_ptr<ObjectStore> original = std::exchange(archive_store, store);
    EXPECT_TRUE(open_replica(0) &&
                wait_until([&] { return store->download_count < 0 || count_audit_results() > 0; }));
    stop_replica(0);
    archive_store = original;
  }
  size_t count_audit_results() const {
    return std::ranges::count_if(archive_disk.list_files(),
                                 [](const std::string& path) { return path.ends_with(".audit"); });
  }
  Result<HistorySource> open_archive() {
    return open_history_archive(archive_disk,
                                {.directory = "/archive", .has_expiry = options.archive.has_expiry},
                                "cluster", "7");
  }
};

TEST_F(ForkAuditTest, CorrectForkIsConfirmedOnce) {
  upload_log(0, kInheritedRange);
  write_fork_of_earlier_release(kOwnLogId, kForkPosition, 0);
  ASSERT_TRUE(open_replica(0) && wait_until([&] { return count_audit_results() == 1; }));
  ASSERT_TRUE(open_replica(0));
  EXPECT_TRUE(check_entries(get_source(0), {{1}, kLocalRange.last}));
  EXPECT_EQ(*verify_history(*open_history_archive(archive_disk, {"/archive"}, "cluster")),
            (PositionRange{{1}, kLocalRange.last}));
}

TEST_F(ForkAuditTest, RestartsDelayTheAuditButDoNotPreventIt) {
  upload_log(0, kInheritedRange);
  write_fork_of_earlier_release(kOwnLogId, kForkPosition, 0);
  run_interrupted_audit();
  ASSERT_EQ(count_audit_results(), 0);
  for (int start_count = 0; start_count < 10 && count_audit_results() == 0; ++start_count)
    run_interrupted_audit();
  EXPECT_EQ(count_audit_results(), 1);
}

TEST_F(ForkAuditTest, ResumedAuditAcceptsObjectsThatWereCorrectedMeanwhile) {
  upload_log(0, kInheritedRange, /*foreign_range=*/{{1}, {1}});
  write_fork_of_earlier_release(kOwnLogId, kForkPosition, 0);
  run_interrupted_audit();
  ASSERT_EQ(count_audit_results(), 0);
  for (const std::string& path : list_segments(archive_disk)) {
    ASSERT_TRUE(path.find("/log-") != std::string::npos || archive_disk.remove_file(path));
  }
  upload_log(0, kInheritedRange);
  ASSERT_TRUE(open_replica(0));
  expect_own_entry({1});
}

TEST_F(ForkAuditTest, WrongForkOfAnEarlierReleaseIsNotFollowed) {
  upload_log(6, {{1}, {1100}}, /*foreign_range=*/{{164}, {164}});
  write_fork_of_earlier_release(6, {1}, 0);
  write_fork_of_earlier_release(kOwnLogId, kForkPosition, 6);
  ASSERT_TRUE(open_replica(0));
  const Result<HistoryPage> page = read_entry({164});
  ASSERT_FALSE(page);
  EXPECT_THAT(page.get_error().message, HasSubstr("missing from the archive"));
  expect_own_entry(kForkPosition);
  EXPECT_FALSE(open_archive());
  EXPECT_FALSE(declare_range(ForkKind::kOwnRange, kInheritedRange, "7"));

  ASSERT_TRUE(declare_range(ForkKind::kAbsentRange, kInheritedRange, "7"));
  EXPECT_EQ(read_entry({164})->oldest_position, kForkPosition);
  EXPECT_EQ(*verify_history(*open_archive()), (PositionRange{kForkPosition, kLocalRange.last}));
}

TEST_F(ForkAuditTest, WrongForkIsReplacedByTheMatchingLog) {
  upload_log(5, kInheritedRange);
  upload_log(6, {{501}, {1100}}, /*foreign_range=*/{{501}, {1100}});
  write_fork_of_earlier_release(6, {501}, 5);
  write_fork_of_earlier_release(kOwnLogId, kForkPosition, 6);
  ASSERT_TRUE(open_replica(0));
  expect_own_entry({700});
  EXPECT_TRUE(check_entries(*open_archive(), {{1}, kLocalRange.last}));

  replicas[0].log = {.id = 8, .replaced_ids = {kOwnLogId}};
  ASSERT_TRUE(open_replica(0));
  EXPECT_TRUE(check_entries(get_source(0), {{1}, kLocalRange.last}));
}

// The stale replica's log ends before kForkPosition, and log 0 has every inherited entry.
TEST_F(ForkAuditTest, AbandonedEntriesOfAStaleReplicaAreNotServed) {
  upload_log(0, kInheritedRange);
  upload_log(6, {{301}, {500}}, /*foreign_range=*/{{301}, {500}});
  write_fork_of_earlier_release(6, {301}, 0);
  write_fork_of_earlier_release(kOwnLogId, kForkPosition, 6);
  ASSERT_TRUE(open_replica(0));
  expect_own_entry({400});
  EXPECT_TRUE(check_entries(get_source(0), {{1}, kLocalRange.last}));
}

TEST_F(ForkAuditTest, RecordRefutesAnIncompleteParent) {
  keep_records();
  upload_log(0, {{1}, {800}}, /*foreign_range=*/{{1}, {800}});
  write_fork_of_earlier_release(kOwnLogId, kForkPosition, 0);
  ASSERT_TRUE(open_replica(0));
  EXPECT_FALSE(read_entry({1}));
}

TEST_F(ForkAuditTest, RecordProvesTheEntriesAfterADamagedObject) {
  upload_log(0, kInheritedRange);
  write_fork_of_earlier_release(kOwnLogId, kForkPosition, 0);
  archive_disk.flip_bit(list_segments(archive_disk).front(), 999);
  ASSERT_TRUE(open_replica(0));
  expect_unproven_entry({700});
  EXPECT_EQ(count_audit_results(), 0);

  keep_records();
  ASSERT_TRUE(open_replica(0) && wait_until([&] { return count_audit_results() == 1; }));
  expect_own_entry({700});
}

TEST_F(ForkAuditTest, RecordProvesNoEntryOfAnotherDirectory) {
  find_write_hash = [](Position position) -> Result<std::optional<Hash128>> {
    return position > Position{800} ? std::optional(hash_own_command(position)) : std::nullopt;
  };
  upload_log(0, {{301}, {800}}, /*foreign_range=*/kInheritedRange);
  upload_log(kOwnLogId, {{801}, kInheritedRange.last});
  write_fork_of_earlier_release(kOwnLogId, kForkPosition, 0);
  ASSERT_TRUE(open_replica(0));
  expect_unproven_entry({700});
  expect_own_entry({801});
}

TEST_F(ForkAuditTest, DamagedRunDoesNotBlockTheReadsThatRepairIt) {
  const auto is_damaged = std::make_shared<bool>(true);
  find_write_hash = [is_damaged](Position position) -> Result<std::optional<Hash128>> {
    if (*is_damaged) return Error{"the run is damaged", EBADMSG};
    return std::optional(hash_own_command(position));
  };
  upload_log(0, {{301}, kInheritedRange.last});
  write_fork_of_earlier_release(kOwnLogId, kForkPosition, 0);
  ASSERT_TRUE(open_replica(0));
  ASSERT_FALSE(read_entry({700}));
  EXPECT_TRUE(check_entries(std::bind_front(&History::read_unproven, replicas[0].history.get()),
                            {{301}, kLocalRange.last}));
  expect_unproven_entry({700});
  EXPECT_EQ(count_audit_results(), 0);

  *is_damaged = false;
  ASSERT_TRUE(wait_until([&] { return count_audit_results() == 1; }));
  expect_own_entry({700});
}

TEST_F(ForkAuditTest, CheckpointBeforeTheForkIsAuditedWithoutExecution) {
  upload_log(0, {{1}, {1400}});
  write_fork_of_earlier_release(kOwnLogId, {1401}, 0);
  ASSERT_TRUE(open_replica(0));
  expect_own_entry({700});
}

TEST_F(ForkAuditTest, UntaggedSegmentIsListedBeforeItIsPublished) {
  simulation::SimulatedFileSystem& disk = replicas[0].disk;
  const std::vector<std::string> paths = list_segments(disk);
  SegmentCopyOptions copy_options{.block_bytes = options.block_bytes};
  copy_options.handle_untagged = [](PositionRange, const std::string&) -> Status {
    return make_error("the list cannot be written");
  };
  EXPECT_FALSE(copy_to_segment(create_source(), {{1}, {10}}, disk, "/history", copy_options));
  EXPECT_EQ(list_segments(disk), paths);
}

TEST_F(ForkAuditTest, OutageOfTheStoreDecidesNothing) {
  upload_log(5, kInheritedRange);
  upload_log(6, kInheritedRange, /*foreign_range=*/{{501}, {1000}});
  write_fork_of_earlier_release(kOwnLogId, kForkPosition, 6);
  archive_disk.crash_process();
  ASSERT_TRUE(open_replica(0));
  run_for(50ms);
  archive_disk.restart();
  expect_own_entry({700});
}

// The sum needs position 1, and no record remains.
TEST_F(ForkAuditTest, WrongForkIsNotFollowedOnceObjectsAndRequestIdsHaveExpired) {
  options.archive.has_expiry = true;
  upload_log(6, {{301}, {1100}}, /*foreign_range=*/{{501}, {1100}});
  write_fork_of_earlier_release(kOwnLogId, kForkPosition, 6);
  ASSERT_TRUE(open_replica(0));
  const Result<HistoryPage> page = read_entry({700});
  ASSERT_FALSE(page);
  EXPECT_THAT(page.get_error().message, HasSubstr("through 1000 may be another log's"));
  expect_own_entry(kForkPosition);
  EXPECT_EQ(count_audit_results(), 0);
}

TEST_F(ForkAuditTest, ToolsDoNotFollowAForkThatNoAuditCanProve) {
  options.archive.has_expiry = true;
  upload_log(6, {{301}, {1100}}, /*foreign_range=*/{{501}, {1100}});
  write_fork_of_earlier_release(kOwnLogId, kForkPosition, 6);
  ASSERT_TRUE(open_replica(0) && !read_entry({700}));
  run_for(50ms);
  const Result<HistorySource> source = open_archive();
  ASSERT_TRUE(source);
  const Result<HistoryPage> page = (*source)({{700}, 1});
  ASSERT_FALSE(page);
  EXPECT_THAT(page.get_error().message, HasSubstr("through 1000 may be another log's"));
  EXPECT_TRUE((*source)({{300}, 1})->is_trimmed);
  EXPECT_TRUE(check_entries(*source, {kForkPosition, kLocalRange.last}));
}

TEST_F(ForkAuditTest, ToolsFollowAnUnprovenForkOnceAnAuditHasProof) {
  upload_log(6, {{301}, {1100}}, /*foreign_range=*/{{1001}, {1100}});
  write_fork_of_earlier_release(kOwnLogId, kForkPosition, 6);
  options.archive.has_expiry = true;
  EXPECT_FALSE((*open_archive())({{700}, 1}));
  ASSERT_TRUE(open_replica(0) && !read_entry({700}));
  run_for(50ms);
  EXPECT_FALSE((*open_archive())({{700}, 1}));

  upload_log(6, {{1}, {300}});
  ASSERT_TRUE(open_replica(0) && wait_until([&] { return count_audit_results() == 1; }));
  EXPECT_TRUE(check_entries(*open_archive(), {{1}, kLocalRange.last}));
}

TEST_F(ForkAuditTest, CorrectForkOfAnAcceptedLossIsFollowedOnceDeclared) {
  options.archive.has_expiry = true;
  upload_log(6, {{301}, {1100}}, /*foreign_range=*/{{1001}, {1100}});
  write_fork_of_earlier_release(kOwnLogId, kForkPosition, 6);
  ASSERT_TRUE(open_replica(0));
  expect_unproven_entry({700});
  ASSERT_TRUE(declare_range(ForkKind::kOwnRange, kInheritedRange, "7"));
  EXPECT_TRUE(check_entries(get_source(0), {{301}, kLocalRange.last}));
  EXPECT_TRUE(check_entries(*open_archive(), {{301}, kLocalRange.last}));
}

// Only the inherited entries' content differs from the next test.
TEST_F(ForkAuditTest, OnlyForkIsNotFollowedToAnotherLog) {
  upload_log(0, {{301}, kInheritedRange.last}, /*foreign_range=*/kInheritedRange);
  write_fork_of_earlier_release(kOwnLogId, kForkPosition, 0);
  ASSERT_TRUE(open_replica(0));
  expect_unproven_entry({700});
  ASSERT_TRUE(declare_range(ForkKind::kAbsentRange, kInheritedRange));
  const Result<HistoryPage> page = read_entry({700});
  ASSERT_TRUE(page && page->is_trimmed);
  EXPECT_EQ(page->oldest_position, kForkPosition);
  EXPECT_EQ(*verify_history(*open_archive()), (PositionRange{kForkPosition, kLocalRange.last}));
}

TEST_F(ForkAuditTest, OnlyForkIsFollowedOnceDeclared) {
  options.archive.has_expiry = true;
  upload_log(0, {{301}, kInheritedRange.last});
  write_fork_of_earlier_release(kOwnLogId, kForkPosition, 0);
  ASSERT_TRUE(open_replica(0));
  expect_unproven_entry({700});
  ASSERT_TRUE(declare_range(ForkKind::kOwnRange, kInheritedRange));
  expect_own_entry({700});

  replicas[0].log = {.id = 8, .replaced_ids = {kOwnLogId}};
  ASSERT_TRUE(open_replica(0));
  expect_own_entry({700});
}

TEST_F(ForkAuditTest, DeclarationCoversOnlyItsPositionsAndItsLog) {
  upload_log(6, {{301}, kInheritedRange.last});
  write_fork_of_earlier_release(kOwnLogId, kForkPosition, 6);
  write_fork_of_earlier_release(9, kForkPosition, 6);
  ASSERT_TRUE(declare_range(ForkKind::kOwnRange, kInheritedRange, "9"));
  ASSERT_TRUE(declare_range(ForkKind::kOwnRange, {{700}, {705}}, "7") && open_replica(0));
  expect_own_entry({700});
  EXPECT_EQ(get_source(0)({{705}, 100})->entry_count, 1);
  expect_unproven_entry({699});
  expect_unproven_entry({706});
}

TEST_F(ForkAuditTest, AuditOverridesAWrongDeclaration) {
  upload_log(0, kInheritedRange, /*foreign_range=*/{{164}, {164}});
  write_fork_of_earlier_release(kOwnLogId, kForkPosition, 0);
  ASSERT_TRUE(declare_range(ForkKind::kOwnRange, kInheritedRange) && open_replica(0));
  EXPECT_FALSE(read_entry({164}));
}

TEST_F(ForkAuditTest, DeclarationOfOwnEntriesNeedsAnUnprovenObject) {
  upload_log(0, {{301}, kInheritedRange.last});
  write_fork_of_earlier_release(kOwnLogId, kForkPosition, 0);
  EXPECT_THAT(declare_range(ForkKind::kOwnRange, {{1}, {300}}).get_error().message,
              HasSubstr("has none of the positions 1 to 300"));
  EXPECT_THAT(declare_range(ForkKind::kOwnRange, {{1}, {1001}}).get_error().message,
              HasSubstr("a position after 1000"));
}

TEST_F(ForkAuditTest, UnprovenObjectJustifiesNoTrim) {
  for (const std::string& path : list_segments(archive_disk))
    ASSERT_TRUE(archive_disk.remove_file(path));
  upload_log(0, {{301}, kLocalRange.last});
  write_fork_of_earlier_release(kOwnLogId, kLocalRange.last + 1, 0);
  hasher = {};
  options.retention_bytes = 40 << 10;
  ASSERT_TRUE(open_replica(0) && commit_checkpoint(0, 3000));
  ASSERT_TRUE(wait_until([&] { return get_first_local_position(0) > 2000; }));
  EXPECT_TRUE(check_entries(get_source(0), {kLocalRange.first, {3000}}));
  EXPECT_FALSE(get_source(0)({kLocalRange.first - 1, 1}));
}

}  // namespace
}  // namespace cidrel
