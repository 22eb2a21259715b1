// No last copy is deleted on trust, and an archived entry of the log stays readable.

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "clock/software_clock.h"
#include "support/metric_table.h"
#include "unit/history/history_harness.h"

namespace cidrel {
namespace {

constexpr uint64_t kLimitBytes = 40 << 10;

class LastCopyTest : public testing::Test, protected HistoryHarness {
 protected:
  explicit LastCopyTest(uint32_t replica_count = 3) : HistoryHarness(replica_count) {
    hasher = [](Position position, ByteView entries) -> Result<std::vector<Hash128>> {
      std::vector<Hash128> terms;
      ByteReader reader(entries);
      for (HistoryEntry entry; reader.read(entry); ++position)
        terms.push_back(compute_hash128(entry.command, position.value));
      return terms;
    };
    for (Replica& replica : replicas) {
      replica.log.id = 7;
      replica.request_hash = Hash128();
    }
    enable_archive();
  }

  static Hash128 compute_request_hash(uint64_t last, uint64_t log_id = 0) {
    Hash128 hash;
    for (uint64_t position = 1; position <= last; ++position)
      hash = hash + compute_hash128(make_command(position, log_id), position);
    return hash;
  }

  bool commit_through(ReplicaIndex index, uint64_t last, uint64_t log_id = 0) {
    Replica& replica = replicas[index];
    for (Position position = replica.history->get_last_position() + 1; position.value <= last;
         ++position) {
      const Bytes command = make_command(position.value, log_id);
      replica.history->append(position,
                              {first_time_us_ + static_cast<int64_t>(position.value), command,
                               std::to_string(position.value)},
                              locate_command(position.value));
      replica.request_hash = *replica.request_hash + compute_hash128(command, position.value);
      replica.history->set_request_hash(*replica.request_hash);
    }
    return commit_checkpoint(index, last);
  }
  bool wait_for_archive(ReplicaIndex index) {
    return wait_until([&] {
      return collect_metric_table(*replicas[index].history).at("history_unarchived_entries") == 0;
    });
  }
  bool archive_through(ReplicaIndex index, uint64_t last, uint64_t log_id = 0) {
    return commit_through(index, last, log_id) && wait_for_archive(index);
  }
  bool wait_for_trim(ReplicaIndex index, uint64_t position) {
    return wait_until([&] { return get_first_local_position(index) > position; });
  }
  bool wait_for_repair(ReplicaIndex index) {
    return wait_until([&] { return replicas[index].history->get_missing_count() == 0; });
  }
  // As release 0.2.0 stores them. The replica then restarts with this release.
  bool commit_unhashed_through(ReplicaIndex index, uint64_t last) {
    replicas[index].request_hash.reset();
    if (!open_replica(index) || !commit_checkpoint(index, last)) return false;
    replicas[index].request_hash = compute_request_hash(last);
    return open_replica(index).is_ok();
  }
  // As after an accepted loss, whose log has the checkpoint at `position`.
  void replace_state(ReplicaIndex index, uint64_t position, uint64_t log_id = 0) {
    History& history = *replicas[index].history;
    bool is_discarded = false;
    history.discard([&] { is_discarded = true; });
    ASSERT_TRUE(wait_until([&] { return is_discarded; }));
    history.skip_to({position});
    history.set_checkpoint_hash(compute_request_hash(position, log_id));
  }
  // The replica has the checkpoint at `position`, and no history.
  Status open_without_history(ReplicaIndex index, uint64_t position, uint64_t log_id = 0) {
    stop_replica(index);
    replicas[index].disk.wipe();
    replicas[index].checkpoint_position = {position};
    replicas[index].request_hash = compute_request_hash(position, log_id);
    return open_replica(index);
  }
  // As after a restore from a backup whose log begins after `position`.
  Status open_restored(ReplicaIndex index, uint64_t position) {
    Replica& replica = replicas[index];
    CIDREL_RETURN_IF_ERROR(
        copy_history({}, {{position + 1}, {position}}, replica.disk, "/history", "cluster"));
    replica.checkpoint_position = {position};
    replica.request_hash = compute_request_hash(position);
    return open_replica(index);
  }
  void remove_all_objects() {
    for (const std::string& path : list_segments(archive_disk))
      ASSERT_TRUE(archive_disk.remove_file(path));
  }
  static PositionRange parse_range(const std::string& path) {
    return *parse_segment_name(path.substr(path.rfind('/') + 1));
  }
  void expect_trimmed_before(ReplicaIndex index, Position position, Position oldest_position) {
    const Result<HistoryPage> page = get_source(index)({position, 1});
    ASSERT_TRUE(page) << page.get_error().message;
    EXPECT_TRUE(page->is_trimmed);
    EXPECT_EQ(page->oldest_position, oldest_position);
  }

  int64_t first_time_us_ = 0;
};

class SoleCopyTest : public LastCopyTest {
 protected:
  SoleCopyTest() : LastCopyTest(1) {}
};

TEST_F(SoleCopyTest, AbandonedExpiringArchiveIsRefilled) {
  options.archive.has_expiry = true;
  ASSERT_TRUE(open_replica(0) && archive_through(0, 1000));
  remove_all_objects();
  options.archive.abandoned_location = "/archive/cluster";
  ASSERT_TRUE(open_replica(0) && archive_through(0, 1100));
  EXPECT_TRUE(
      check_entries(*open_history_archive(archive_disk, {"/archive"}, "cluster"), {{1}, {1000}}));
}

TEST_F(SoleCopyTest, ExpiryJustifiesNoTrim) {
  options.archive.has_expiry = true;
  ASSERT_TRUE(open_replica(0) && archive_through(0, 1000));
  remove_all_objects();
  options.retention_bytes = kLimitBytes;
  ASSERT_TRUE(open_replica(0) && archive_through(0, 2000) && wait_for_trim(0, 1000));
  EXPECT_TRUE(check_entries(get_source(0), {{1}, {2000}}));
}

TEST_F(SoleCopyTest, RecentGapIsNoExpiry) {
  options.archive.has_expiry = true;
  options.retention_bytes = kLimitBytes;
  first_time_us_ = read_wall_time() / 1us;
  ASSERT_TRUE(open_replica(0) && archive_through(0, 2000) && wait_for_trim(0, 1000));
  const std::string path = list_segments(archive_disk)[3];
  const PositionRange gap = parse_range(path);
  ASSERT_TRUE(archive_disk.remove_file(path));
  for (const Position position : {gap.first, gap.last}) {
    const Result<HistoryPage> page = get_source(0)({position, 1});
    ASSERT_FALSE(page);
    EXPECT_EQ(page.get_error().error_number, kUnavailableObjectError);
  }
  ASSERT_TRUE(declare_range(ForkKind::kAbsentRange, gap));
  expect_trimmed_before(0, gap.first, gap.last + 1);
}

// The positions through 500 are two days old, and the later ones are new.
class PartlyExpiredArchiveTest : public SoleCopyTest {
 protected:
  void SetUp() override {
    options.archive.has_expiry = true;
    options.archive_delay = 10ms;
    options.retention_bytes = kLimitBytes;
    first_time_us_ = (read_wall_time() - 48h) / 1us;
    ASSERT_TRUE(open_replica(0) && archive_through(0, 500));
    first_time_us_ = read_wall_time() / 1us;
    ASSERT_TRUE(archive_through(0, 2000) && wait_for_trim(0, 1000));
  }

  // Returns the last removed position.
  Position remove_objects_through(Position position) {
    Position last;
    for (const std::string& path : list_segments(archive_disk)) {
      if (parse_range(path).first > position) break;
      last = parse_range(path).last;
      EXPECT_TRUE(archive_disk.remove_file(path));
    }
    run_for(50ms);
    return last;
  }
  Result<HistorySource> open_expiring_archive() {
    return open_history_archive(archive_disk, {.directory = "/archive", .has_expiry = true},
                                "cluster");
  }
};

TEST_F(PartlyExpiredArchiveTest, OldObjectsExpire) {
  remove_objects_through({500});
  expect_trimmed_before(0, {1}, {501});
  EXPECT_EQ(replicas[0].history->find_archived_range()->first, Position{501});
  EXPECT_TRUE(open_expiring_archive());
}

TEST_F(PartlyExpiredArchiveTest, RecentOldestObjectIsLostUntilItIsDeclaredAbsent) {
  const Position last = remove_objects_through({501});
  expect_trimmed_before(0, {1}, {501});
  EXPECT_EQ(replicas[0].history->find_archived_range()->first, Position{501});
  EXPECT_FALSE(open_expiring_archive());
  const Result<HistoryPage> page = get_source(0)({Position{501}, 1});
  ASSERT_FALSE(page);
  EXPECT_EQ(page.get_error().error_number, kUnavailableObjectError);

  ASSERT_TRUE(declare_range(ForkKind::kAbsentRange, {{501}, last}));
  expect_trimmed_before(0, {501}, last + 1);
  EXPECT_TRUE(open_expiring_archive());
}

// The lifecycle rule keeps objects for 30 days, which a directory does not tell.
TEST_F(PartlyExpiredArchiveTest, KnownIssueLostObjectOlderThanADayCountsAsExpired) {
  remove_objects_through({1});
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(get_source(0)({Position{1}, 1})), "Actual: true");
}

// Reports an expiry date for each object, as S3 does.
class ExpiringStore final : public ObjectStore {
 public:
  explicit ExpiringStore(std::shared_ptr<ObjectStore> store) : store_(std::move(store)) {}

  std::string get_location() const override { return store_->get_location(); }
  Status put_object(const std::string& key, ByteView content, TaskRunner* runner) override {
    return store_->put_object(key, content, runner);
  }
  Result<ObjectPart> get_object(const std::string& key, ByteRange range,
                                TaskRunner* runner) override {
    Result<ObjectPart> part = store_->get_object(key, range, runner);
    if (part) part->lifetime = rule_age + 1h;
    return part;
  }
  Result<std::vector<std::string>> list_keys(const std::string& prefix,
                                             const std::string& start_after, size_t max_count,
                                             TaskRunner* runner) override {
    return store_->list_keys(prefix, start_after, max_count, runner);
  }

  Duration rule_age = 24h;

 private:
  std::shared_ptr<ObjectStore> store_;
};

// The rule omits the time marks, so the one of position 1 outlives its entry.
TEST_F(PartlyExpiredArchiveTest, KnownIssueLengthenedLifecycleRuleTurnsAnExpiryIntoALoss) {
  const auto store = std::make_shared<ExpiringStore>(archive_store);
  archive_store = store;
  const std::string mark_key = fmt::format("cluster/times/{:012}-{:016x}-{:020}.time",
                                           (read_wall_time() - 48h) / 1s, replicas[0].log.id, 1);
  ASSERT_TRUE(store->put_object(mark_key, "", nullptr) && open_replica(0));
  remove_objects_through({500});
  expect_trimmed_before(0, {1}, {501});
  store->rule_age = 30 * 24h;
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(get_source(0)({Position{1}, 1})), "Actual: false");
}

// Each 500 positions are 30 hours newer than the previous ones, and the last are 10 days old.
class OldArchiveTest : public SoleCopyTest {
 protected:
  void SetUp() override {
    options.archive.has_expiry = true;
    options.retention_bytes = kLimitBytes;
    for (int index = 1; index <= 5; ++index) {
      first_time_us_ = (read_wall_time() - 240h - (5 - index) * 30h) / 1us;
      ASSERT_TRUE((index > 1 || open_replica(0)) && archive_through(0, 500 * index));
    }
    ASSERT_TRUE(wait_for_trim(0, 1500));
  }

  PositionRange remove_object(Position position) {
    for (const std::string& path : list_segments(archive_disk)) {
      if (!parse_range(path).contains(position)) continue;
      EXPECT_TRUE(archive_disk.remove_file(path));
      return parse_range(path);
    }
    return {};
  }
};

TEST_F(OldArchiveTest, GapIsALossWhileAMuchOlderObjectExists) {
  const PositionRange gap = remove_object({1300});
  const Result<HistoryPage> page = get_source(0)({gap.first, 1});
  ASSERT_FALSE(page);
  EXPECT_EQ(page.get_error().error_number, kUnavailableObjectError);
  while (parse_range(list_segments(archive_disk).front()).first <= Position{500})
    ASSERT_TRUE(archive_disk.remove_file(list_segments(archive_disk).front()));
  expect_trimmed_before(0, gap.first, gap.last + 1);
}

TEST_F(OldArchiveTest, ObjectsOfTwoDaysExpireInAnyOrder) {
  const PositionRange gap = remove_object({800});
  expect_trimmed_before(0, gap.first, gap.last + 1);
}

TEST_F(SoleCopyTest, ScrubUploadsARecentObjectAgainDespiteExpiry) {
  options.archive.has_expiry = true;
  options.scrub_interval = 100ms;
  first_time_us_ = read_wall_time() / 1us;
  ASSERT_TRUE(open_replica(0) && archive_through(0, 1000));
  ASSERT_TRUE(archive_disk.remove_file(list_segments(archive_disk)[3]));
  run_for(400ms);
  const auto ranges = verify_history_ranges(*open_history_archive(
      archive_disk, {.directory = "/archive", .has_expiry = true}, "cluster"));
  ASSERT_TRUE(ranges);
  EXPECT_THAT(*ranges, testing::ElementsAre(PositionRange{{1}, {1000}}));
}

TEST_F(SoleCopyTest, DamagedObjectIsTrimmedOnceDeclared) {
  options.retention_bytes = kLimitBytes;
  ASSERT_TRUE(open_replica(0) && archive_through(0, 2000) && wait_for_trim(0, 1000));
  const std::string path = list_segments(archive_disk)[3];
  const PositionRange range = parse_range(path);
  archive_disk.truncate_file(path, 100);
  EXPECT_FALSE(get_source(0)({range.first, 1}));
  EXPECT_FALSE(declare_range(ForkKind::kAbsentRange, {range.first, range.last + 1}));
  ASSERT_TRUE(declare_range(ForkKind::kAbsentRange, range));
  expect_trimmed_before(0, range.first, range.last + 1);
  // A restore skips the gaps that this finds.
  const auto log = open_archived_log(archive_disk, {"/archive"}, "cluster", std::nullopt);
  ASSERT_TRUE(log);
  EXPECT_EQ(*log->find_missing_position({{1}, {2000}}), range.first);
}

TEST_F(SoleCopyTest, ToolsDoNotTakeAVanishedMountForAnExpiry) {
  ASSERT_TRUE(open_replica(0) && archive_through(0, 1000));
  stop_replica(0);
  const auto archive =
      open_history_archive(archive_disk, {.directory = "/archive", .has_expiry = true}, "cluster");
  ASSERT_TRUE(archive && remove_recursively(archive_disk, "/archive/cluster"));
  EXPECT_FALSE(verify_history_ranges(*archive));
}

// Its peers have never compared the objects with a copy of their own.
TEST_F(LastCopyTest, OrphansAreNotGivenUpForAListing) {
  ASSERT_TRUE(open_replica(2) && archive_through(2, 1000));
  stop_replica(2);
  archive_disk.truncate_file(list_segments(archive_disk)[3], 100);
  ASSERT_TRUE(open_replica(2));
  bool is_discarded = false;
  replicas[2].history->discard([&] { is_discarded = true; });
  ASSERT_TRUE(wait_until([&] { return is_discarded; }));
  for (const ReplicaIndex index : {0U, 1U}) ASSERT_TRUE(open_without_history(index, 1000));
  ASSERT_TRUE(wait_for_trim(0, 1000) && wait_for_trim(1, 1000));
  replicas[2].history->skip_to({1000});
  replicas[2].history->set_checkpoint_hash(compute_request_hash(1000));
  ASSERT_TRUE(wait_for_repair(2));
  EXPECT_TRUE(check_entries(get_source(2), {{1}, {1000}}));
}

// The checkpoint of the new log is beyond the orphans, so only a peer's segment proves them.
TEST_F(LastCopyTest, OrphansOutlastTheTrimOfPeersWithALowerLimit) {
  archive_store = nullptr;
  ASSERT_TRUE(open_replica(2) && commit_through(2, 2000));
  options.retention_bytes = kLimitBytes;
  for (const ReplicaIndex index : {0U, 1U})
    ASSERT_TRUE(open_replica(index) && commit_through(index, 2100) && wait_for_trim(index, 1000));
  replace_state(2, 2100);
  ASSERT_TRUE(wait_for_repair(2));
  EXPECT_TRUE(check_entries(get_source(2), {{1}, {2100}}));
}

// Replica 2 has discarded a log, and begins a state transfer from a peer with a lower limit.
class SourceTrimTest : public LastCopyTest {
 protected:
  void begin_transfer(uint64_t discarded_log_id) {
    archive_store = nullptr;
    ASSERT_TRUE(open_replica(2) && commit_through(2, 2000, discarded_log_id));
    options.retention_bytes = kLimitBytes;
    for (const ReplicaIndex index : {0U, 1U})
      ASSERT_TRUE(open_replica(index) && commit_through(index, 2100) && wait_for_trim(index, 1000));
    replace_state(2, 0);
    ASSERT_TRUE(replicas[2].history->record_source_trim(0));
  }
  bool reports_trim() {
    const Result<HistoryPage> page = get_source(2)({Position{1}, 1});
    return page && page->is_trimmed;
  }
  void finish_transfer() {
    replicas[2].history->skip_to({2100});
    replicas[2].history->set_checkpoint_hash(compute_request_hash(2100));
  }
};

TEST_F(SourceTrimTest, EntriesOfOrphansAreNotReportedAsTrimmed) {
  begin_transfer(/*discarded_log_id=*/0);
  finish_transfer();
  bool has_reported_trim = false;
  ASSERT_TRUE(wait_until([&] {
    has_reported_trim |= reports_trim();
    return replicas[2].history->get_missing_count() == 0;
  }));
  EXPECT_FALSE(has_reported_trim);
  EXPECT_TRUE(check_entries(get_source(2), {{1}, {2100}}));
}

TEST_F(SourceTrimTest, OrphansOfAnotherLogOnlyDelayTheReport) {
  begin_transfer(/*discarded_log_id=*/1);
  finish_transfer();
  EXPECT_TRUE(wait_until([&] { return reports_trim(); }));
}

TEST_F(SourceTrimTest, UnreachablePeerIsNotAskedAgainForEachOrphan) {
  begin_transfer(/*discarded_log_id=*/0);
  const auto orphan_count = std::ranges::count_if(
      replicas[2].disk.list_files(), [](const auto& path) { return path.ends_with(".orphan"); });
  ASSERT_GT(orphan_count, 20);
  stop_replica(1);
  int64_t timeout_count = 0;
  servers.get_server(1).register_method(kHistoryReadMethod, [&](ByteView) -> Result<Bytes> {
    ++timeout_count;
    return Error{"the call has timed out", ETIMEDOUT};
  });
  finish_transfer();
  ASSERT_TRUE(wait_for_repair(2));
  EXPECT_LT(timeout_count, 4 * orphan_count);
  stop_replica(2);
}

TEST_F(SourceTrimTest, UnreachablePeerIsNotAskedAgainForEachProbeOfAGap) {
  begin_transfer(/*discarded_log_id=*/0);
  stop_replica(1);
  int64_t timeout_count = 0;
  servers.get_server(1).register_method(kHistoryReadMethod, [&](ByteView) -> Result<Bytes> {
    // The last orphan is adopted first.
    timeout_count += replicas[2].history->get_orphaned_position() == Position{2000};
    return Error{"the call has timed out", ETIMEDOUT};
  });
  finish_transfer();
  ASSERT_TRUE(wait_for_repair(2));
  EXPECT_LE(timeout_count, 3);
  stop_replica(2);
}

// Replica 2 is replaced. Its archive has the peers' path, but on its own disk.
class PrivateArchiveTest : public LastCopyTest {
 protected:
  void SetUp() override {
    options.retention_bytes = kLimitBytes;
    for (const ReplicaIndex index : {0U, 1U}) {
      ASSERT_TRUE(open_replica(index) && archive_through(index, 2000) &&
                  wait_for_trim(index, 1000));
    }
    run_for(200ms);  // The trims end.
    archive_store = create_directory_store(replicas[2].disk, "/archive", "any");
  }
  bool is_ready() const {
    const History& history = *replicas[2].history;
    return history.get_lost_count() == history.get_missing_count() &&
           !history.has_damaged_archive_copy();
  }
  void expect_unready_replacement() {
    ASSERT_TRUE(open_without_history(2, 2000));
    EXPECT_FALSE(wait_until([&] { return is_ready(); }));
    EXPECT_THAT(replicas[2].history->describe_unverified_archive(),
                testing::HasSubstr("mount log.archive_dir"));
  }
};

TEST_F(PrivateArchiveTest, ReplacementIsNotReadyUntilItHasThePeersDirectory) {
  expect_unready_replacement();
  ASSERT_FALSE(get_source(2)({Position{1}, 1}));
  for (const std::string& path : archive_disk.list_files()) {
    ASSERT_TRUE(
        replicas[2].disk.create_directories(get_parent_path(path)) &&
        replace_file_atomically(replicas[2].disk, path, *read_whole_file(archive_disk, path)));
  }
  ASSERT_TRUE(wait_for_repair(2) && wait_until([&] { return is_ready(); }));
  EXPECT_EQ(replicas[2].history->describe_unverified_archive(), "");
  EXPECT_TRUE(check_entries(get_source(2), {{1}, {2000}}));
}

TEST_F(PrivateArchiveTest, ReplacementIsNotReadyWhileOnlyOnePeerRuns) {
  stop_replica(0);
  expect_unready_replacement();
}

TEST_F(PrivateArchiveTest, ReplacementCopiesThePeersArchiveIntoAnEmptyDirectory) {
  expect_unready_replacement();
  ASSERT_TRUE(replicas[2].disk.create_directories("/archive/cluster"));
  ASSERT_TRUE(wait_until([&] { return is_ready(); }));
  stop_replica(0);
  stop_replica(1);
  EXPECT_TRUE(check_entries(get_source(2), {{1}, {2000}}));
}

TEST_F(PrivateArchiveTest, ReplacementIsNotReadyWhileItCannotFillAnEmptyDirectory) {
  options.archive.directory = "/archive";
  simulation::SimulatedFileSystem private_disk(scheduler);
  ASSERT_TRUE(private_disk.create_directories("/archive/cluster"));
  private_disk.set_open_error(EACCES);
  archive_store = create_directory_store(private_disk, "/archive", "any");
  ASSERT_TRUE(open_without_history(2, 2000));
  EXPECT_FALSE(wait_until([&] { return is_ready(); }));
  private_disk.set_open_error(0);
  EXPECT_TRUE(wait_until([&] { return is_ready(); }));
  stop_replica(0);
  stop_replica(1);
  EXPECT_TRUE(check_entries(get_source(2), {{1}, {2000}}));
  stop_replica(2);
}

TEST_F(PrivateArchiveTest, ReplacementIsReadyWhileNoReplicaHasTheDirectory) {
  ASSERT_TRUE(remove_recursively(archive_disk, "/archive/cluster"));
  ASSERT_TRUE(open_without_history(2, 2000));
  EXPECT_TRUE(wait_until([&] { return is_ready(); }));
}

TEST_F(PrivateArchiveTest, KnownIssueCachedBlockKeepsAReplacementUnreadyDuringAnOutage) {
  for (const ReplicaIndex index : {0U, 1U})
    ASSERT_TRUE(check_entries(get_source(index), {{1000}, {2000}}));
  ASSERT_TRUE(remove_recursively(archive_disk, "/archive/cluster"));
  ASSERT_TRUE(open_without_history(2, 2000));
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(wait_until([&] { return is_ready(); })), "Actual: false");
}

// Replica 2 returns after its peers have trimmed the entries that it has missed.
TEST_F(LastCopyTest, KnownIssueLostObjectMakesTheRestOfAGapCountAsLost) {
  options.retention_bytes = kLimitBytes;
  ASSERT_TRUE(open_replica(2) && archive_through(2, 200));
  stop_replica(2);
  for (const ReplicaIndex index : {0U, 1U})
    ASSERT_TRUE(open_replica(index) && archive_through(index, 2000) && wait_for_trim(index, 1000));
  run_for(200ms);  // The trims end.
  for (const std::string& path : list_segments(archive_disk)) {
    if (!parse_range(path).contains({500})) continue;
    ASSERT_TRUE(archive_disk.remove_file(path));
  }
  ASSERT_TRUE(open_replica(2));
  History& history = *replicas[2].history;
  history.skip_to({2000});
  history.set_checkpoint_hash(compute_request_hash(2000));
  ASSERT_TRUE(wait_until([&] { return history.is_lost({500}); }));
  ASSERT_TRUE(check_entries(get_source(2), {{900}, {1000}}));
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(history.is_lost({1000})), "Actual: true");
}

class MixedLimitTest : public LastCopyTest {
 protected:
  // Only replica 0 keeps all entries, and it is down when replica 2 starts without a limit.
  void SetUp() override {
    archive_store = nullptr;
    ASSERT_TRUE(open_replica(0) && commit_through(0, 2000));
    stop_replica(0);
    options.retention_bytes = kLimitBytes;
    ASSERT_TRUE(open_replica(1) && commit_through(1, 2000) && wait_for_trim(1, 1000));
    run_for(200ms);  // The trim ends.
    options.retention_bytes = 0;
    ASSERT_TRUE(open_without_history(2, 2000));
    const History& history = *replicas[2].history;
    ASSERT_TRUE(
        wait_until([&] { return history.get_lost_count() == history.get_missing_count(); }));
  }
};

TEST_F(MixedLimitTest, ReplicaWithoutALimitCopiesFromAVoterThatReturns) {
  ASSERT_TRUE(open_replica(0) && wait_for_repair(2));
  EXPECT_TRUE(check_entries(get_source(2), {{1}, {2000}}));
}

TEST_F(MixedLimitTest, TrimIsFollowedOnceThatVoterHasLostItsDisk) {
  ASSERT_TRUE(open_without_history(0, 2000) && wait_for_repair(2) && wait_for_repair(0));
  EXPECT_GT(get_first_local_position(2), 1000);
}

class UnhashedOrphanTest : public SoleCopyTest {
 protected:
  UnhashedOrphanTest() { archive_store = nullptr; }
};

TEST_F(UnhashedOrphanTest, SumFromTheFirstPositionProvesThem) {
  ASSERT_TRUE(commit_unhashed_through(0, 1000) && commit_through(0, 1200));
  replace_state(0, 1200);
  ASSERT_TRUE(wait_for_repair(0));
  EXPECT_TRUE(check_entries(get_source(0), {{1}, {1200}}));
}

TEST_F(UnhashedOrphanTest, DerivedHashesProveThoseAfterAMissingOne) {
  derive_request_hashes = [](PositionRange range, const HashPoint& /*anchor*/) {
    std::vector<Hash128> hashes(range.get_count());
    hashes.front() = compute_request_hash(range.first.value);
    hashes.back() = compute_request_hash(range.last.value);
    return hashes;
  };
  ASSERT_TRUE(commit_unhashed_through(0, 1000));
  const std::string path = list_segments(replicas[0].disk).front();
  ASSERT_TRUE(replicas[0].disk.remove_file(path));
  replace_state(0, 1000);
  const Position last_lost = parse_range(path).last;
  ASSERT_TRUE(
      wait_until([&] { return replicas[0].history->get_missing_count() == last_lost.value; }));
  EXPECT_TRUE(check_entries(get_source(0), {last_lost + 1, {1000}}));
}

TEST_F(UnhashedOrphanTest, ThoseOfAnotherLogStayUnproven) {
  ASSERT_TRUE(commit_unhashed_through(0, 1000));
  replace_state(0, 1000, /*log_id=*/1);
  ASSERT_TRUE(wait_until([&] { return replicas[0].history->get_lost_count() == 1000; }));
}

// The oldest segment is lost, so no sum proves the orphans. The log's first branch follows them.
class OrphanOriginTest : public UnhashedOrphanTest {
 protected:
  static constexpr LogBranch kFirstBranch{{1001}, /*log_tag=*/11, /*view_tag=*/11};

  void SetUp() override {
    ASSERT_TRUE(commit_unhashed_through(0, 1000));
    replicas[0].branches = {{kFirstBranch}};
    replicas[0].history->append_branches(replicas[0].branches);
    ASSERT_TRUE(commit_through(0, 1010));
    const std::string path = list_segments(replicas[0].disk).front();
    kept_range_ = {parse_range(path).last + 1, {1000}};
    ASSERT_TRUE(replicas[0].disk.remove_file(path) && open_replica(0));
    run_for(50ms);
  }

  // The replica restarts between the discard and the new log's checkpoint.
  void join_log(const LogBranch& first_branch) {
    bool is_discarded = false;
    replicas[0].history->discard([&] { is_discarded = true; });
    ASSERT_TRUE(wait_until([&] { return is_discarded; }));
    replicas[0].branches = {{first_branch}};
    replicas[0].checkpoint_position = {1200};
    replicas[0].request_hash = compute_request_hash(1200);
    ASSERT_TRUE(open_replica(0));
    const History& history = *replicas[0].history;
    ASSERT_TRUE(
        wait_until([&] { return history.get_lost_count() == history.get_missing_count(); }));
  }

  PositionRange kept_range_;
};

TEST_F(OrphanOriginTest, CommonFirstBranchProvesTheEntriesBeforeIt) {
  join_log(kFirstBranch);
  EXPECT_TRUE(check_entries(get_source(0), kept_range_));
}

TEST_F(OrphanOriginTest, FirstBranchOfAnotherLogProvesNothing) {
  join_log({kFirstBranch.first_position, /*log_tag=*/13, /*view_tag=*/13});
  EXPECT_EQ(replicas[0].history->get_lost_count(), 1200);
}

// The later writes' request IDs have expired, so nothing gives the request hash at position 1000.
TEST_F(UnhashedOrphanTest, KnownIssueLastCopyWithoutAProofIsNotAdopted) {
  ASSERT_TRUE(commit_unhashed_through(0, 1000));
  replace_state(0, 1200);
  const History& history = *replicas[0].history;
  ASSERT_TRUE(wait_until([&] { return history.get_lost_count() == history.get_missing_count(); }));
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(history.get_lost_count(), 200), "1200");
}

// The replica has the same evidence as in the previous test, and the opposite answer is right.
TEST_F(UnhashedOrphanTest, OneOfAnotherLogIsNotAdoptedWithoutAProof) {
  ASSERT_TRUE(commit_unhashed_through(0, 1000));
  replace_state(0, 1200, /*log_id=*/1);
  ASSERT_TRUE(wait_until([&] { return replicas[0].history->get_lost_count() == 1200; }));
  EXPECT_FALSE(get_source(0)({Position{1}, 1}));
}

TEST_F(SoleCopyTest, KnownIssueCorruptBlockIsUnnoticedUntilItIsRead) {
  archive_store = nullptr;
  ASSERT_TRUE(open_replica(0) && commit_through(0, 2000));
  replicas[0].disk.flip_bit(list_segments(replicas[0].disk)[3], 999);
  run_for(1s);
  const History& history = *replicas[0].history;
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(history.get_missing_count(), 0), "get_missing_count");
  EXPECT_FALSE(check_entries(get_source(0), {{1}, {2000}}));
  EXPECT_TRUE(wait_until([&] { return history.get_missing_count() > 0; }));
}

TEST_F(SoleCopyTest, VerificationFindsEveryCorruptBlock) {
  archive_store = nullptr;
  ASSERT_TRUE(open_replica(0) && commit_through(0, 2000));
  const std::vector<std::string> paths = list_segments(replicas[0].disk);
  uint64_t damaged_count = 0;
  for (const std::string& path : {paths[0], paths[3], paths[4]}) {
    replicas[0].disk.flip_bit(path, 8 * 3000);
    damaged_count += parse_range(path).get_count();
  }
  for (PositionRange range{{1}, {2100}}; range.get_count() > 0;) {
    const Result<Bytes> reply = client.call(0, kHistoryVerifyMethod, encode_values(range));
    ASSERT_TRUE(reply) << reply.get_error().message;
    range.first = *decode_value<Position>(*reply);
  }
  EXPECT_EQ(replicas[0].history->get_missing_count(), damaged_count);
}

// A backfill has joined both kinds of entries in one segment.
TEST_F(LastCopyTest, OrphanThatBeginsAmongUnhashedEntriesIsAdopted) {
  archive_store = nullptr;
  ASSERT_TRUE(commit_unhashed_through(1, 20) && commit_through(1, 40));
  const HistorySource source = get_source(1);
  stop_replica(0);
  replicas[0].disk.restart();
  ASSERT_TRUE(replicas[0].disk.create_directories("/history"));
  const auto read_one_segment = [&](HistoryReadRequest request) {
    request.max_count = 20;
    return source(request);
  };
  ASSERT_TRUE(copy_to_segment(read_one_segment, {{1}, {40}}, replicas[0].disk, "/history",
                              {.block_bytes = 1 << 20, .name_suffix = ".orphan"}));
  stop_replica(1);
  replicas[0].checkpoint_position = {40};
  replicas[0].request_hash = compute_request_hash(40);
  ASSERT_TRUE(open_replica(0) && wait_for_repair(0));
  EXPECT_TRUE(check_entries(get_source(0), {{1}, {40}}));
}

// No hash is known inside the gap, since the request IDs have expired.
class BranchProofTest : public SoleCopyTest {
 protected:
  void SetUp() override {
    archive_store = nullptr;
    replicas[0].branches = {{{{1}, /*log_tag=*/5, /*view_tag=*/6}}};
    ASSERT_TRUE(open_replica(0) && commit_through(0, 1000));
  }
  void expect_adoption_through(const LogBranches& branches, uint64_t last) {
    History& history = *replicas[0].history;
    history.append_branches(branches);
    ASSERT_TRUE(wait_until([&] { return history.get_lost_count() == 1200 - last; }));
    EXPECT_TRUE(check_entries(get_source(0), {{1}, {last}}));
  }
};

TEST_F(BranchProofTest, CommittedOrphansOfTheSameBranchAreAdopted) {
  replace_state(0, 1200);
  expect_adoption_through(replicas[0].branches, 1000);
}

TEST_F(BranchProofTest, LaterBranchEndsTheProof) {
  replace_state(0, 1200);
  expect_adoption_through({{{{1}, 5, 6}, {{801}, 7, 8}}}, 800);
}

TEST_F(BranchProofTest, InheritedRangeEndsTheProof) {
  replace_state(0, 1200);
  replicas[0].history->add_inherited_range({{{701}, {1100}}, /*commit_epoch=*/1});
  expect_adoption_through(replicas[0].branches, 700);
}

TEST_F(BranchProofTest, MergedBranchProvesNothing) {
  replace_state(0, 1200);
  expect_adoption_through({{{{1}, 5, 0}}}, 0);
}

TEST_F(LastCopyTest, MajorityReadsTheArchiveWhileAVoterIsDown) {
  ASSERT_TRUE(open_replica(2) && archive_through(2, 1000));
  stop_replica(2);
  for (const ReplicaIndex index : {0U, 1U}) {
    replicas[index].log = {.id = 8, .replaced_ids = {7}};
    ASSERT_TRUE(open_without_history(index, 1000));
  }
  ASSERT_TRUE(wait_for_repair(0));
  EXPECT_TRUE(check_entries(get_source(0), {{1}, {1000}}));
}

TEST_F(LastCopyTest, LearnerServesTheEntriesOfADamagedObject) {
  replicas[0].peer_list.emplace(0, 1).set_other_members(0b10);
  replicas[1].peer_list.emplace(kLearnerIndex, 1);
  ASSERT_TRUE(open_replica(1));
  options.retention_bytes = kLimitBytes;
  ASSERT_TRUE(open_replica(0) && archive_through(0, 2000) && wait_for_trim(0, 1000));
  ASSERT_TRUE(archive_through(1, 2000));
  archive_disk.truncate_file(list_segments(archive_disk)[3], 100);
  EXPECT_TRUE(check_entries(get_source(0), {{1}, {2000}}));
}

TEST_F(SoleCopyTest, SumProvesTheUnhashedArchiveOfAReplacedLog) {
  ASSERT_TRUE(commit_unhashed_through(0, 1000) && wait_for_archive(0));
  replicas[0].log = {.id = 8, .replaced_ids = {7}};
  ASSERT_TRUE(open_without_history(0, 1000) && wait_for_repair(0));
  EXPECT_TRUE(check_entries(get_source(0), {{1}, {1000}}));
}

// Log 7 has archived the positions 1 to 1000, and log 8 replaces it.
class ReplacedLogTest : public SoleCopyTest {
 protected:
  void SetUp() override {
    ASSERT_TRUE(open_replica(0) && archive_through(0, 1000));
    stop_replica(0);
    replicas[0].log = {.id = 8, .replaced_ids = {7}};
  }
};

TEST_F(ReplacedLogTest, CheckpointHashProvesTheArchivedPrefix) {
  ASSERT_TRUE(open_without_history(0, 800) && wait_for_repair(0));
  ASSERT_TRUE(archive_through(0, 1200, /*log_id=*/1));
  EXPECT_TRUE(check_entries(get_source(0), {{1}, {800}}));
  const auto archive = open_history_archive(archive_disk, {"/archive"}, "cluster", "8");
  ASSERT_TRUE(archive);
  EXPECT_TRUE(check_entries(*archive, {{1}, {800}}));
  EXPECT_TRUE(check_entries(*archive, {{801}, {1200}}, /*log_id=*/1));
}

TEST_F(ReplacedLogTest, DerivedHashProvesAnArchiveThatEndsInsideTheGap) {
  derive_request_hashes = [](PositionRange range, const HashPoint& /*anchor*/) {
    return std::vector{compute_request_hash(range.last.value)};
  };
  ASSERT_TRUE(open_without_history(0, 1100));
  ASSERT_TRUE(wait_until([&] { return replicas[0].history->get_missing_count() == 100; }));
  EXPECT_TRUE(check_entries(get_source(0), {{1}, {1000}}));
}

TEST_F(ReplacedLogTest, AnotherHashProvesNothing) {
  ASSERT_TRUE(open_without_history(0, 800, /*log_id=*/1));
  ASSERT_TRUE(wait_until([&] { return replicas[0].history->is_lost({1}); }));
  EXPECT_FALSE(get_source(0)({Position{1}, 1}));
}

TEST_F(LastCopyTest, TrimmedPrefixIsRecordedDuringAnOutageOfTheStore) {
  for (const ReplicaIndex index : {0U, 1U})
    ASSERT_TRUE(open_restored(index, 1000) && archive_through(index, 1200));
  archive_disk.crash_process();
  ASSERT_TRUE(open_without_history(2, 1200) && wait_for_repair(2));
  EXPECT_EQ(replicas[2].history->find_archived_range()->first, Position{1001});
}

TEST_F(SoleCopyTest, TrimmedPrefixIsTakenFromTheArchivesRecord) {
  ASSERT_TRUE(open_restored(0, 1000) && archive_through(0, 1200));
  ASSERT_TRUE(archive_disk.remove_file(list_segments(archive_disk).back()));
  ASSERT_TRUE(open_without_history(0, 1200) && wait_for_trim(0, 1000));
  expect_trimmed_before(0, {1}, {1001});
}

TEST_F(LastCopyTest, ReplicaWithoutThePeersArchiveNeitherTrimsNorBecomesReady) {
  options.retention_bytes = kLimitBytes;
  for (const ReplicaIndex index : {0U, 1U})
    ASSERT_TRUE(open_replica(index) && archive_through(index, 2000) && wait_for_trim(index, 1000));
  run_for(200ms);  // The trims end.
  options.retention_bytes = 0;
  archive_store = nullptr;
  ASSERT_TRUE(open_without_history(2, 2000));
  run_for(200ms);
  EXPECT_FALSE(get_source(2)({Position{1}, 1}));
  EXPECT_GT(replicas[2].history->get_missing_count(), replicas[2].history->get_lost_count());
  options.archive.abandoned_location = "/archive/cluster";
  const Status status = open_replica(2);
  ASSERT_TRUE(status) << status.get_error().message;
  EXPECT_TRUE(wait_for_repair(2)) << replicas[2].history->get_missing_count();
}

TEST_F(LastCopyTest, EntryWithAnotherTimeStopsNoArchiving) {
  options.retention_bytes = kLimitBytes;
  ASSERT_TRUE(open_replica(0) && archive_through(0, 200));
  stop_replica(0);
  first_time_us_ = 1;
  ASSERT_TRUE(open_replica(1) && archive_through(1, 2000));
  EXPECT_TRUE(wait_for_trim(1, 1000));
}

// Replica 0 is the sole voter, and has lost its history through 1000. The others are learners.
class LearnerCopyTest : public LastCopyTest {
 protected:
  LearnerCopyTest() {
    archive_store = nullptr;
    replicas[0].peer_list.emplace(0, 1).set_other_members(0b110);
    for (const ReplicaIndex index : {1U, 2U}) replicas[index].peer_list.emplace(kLearnerIndex, 1);
  }
};

TEST_F(LearnerCopyTest, RepairResetsTheLostCount) {
  ASSERT_TRUE(open_without_history(0, 20));
  const History& history = *replicas[0].history;
  ASSERT_TRUE(wait_until([&] { return history.get_lost_count() == 20; }));
  ASSERT_TRUE(open_replica(1) && commit_through(1, 20) && wait_for_repair(0));
  EXPECT_TRUE(wait_until([&] { return history.get_lost_count() == 0; }));
}

TEST_F(LearnerCopyTest, DivergedLearnerSuppliesNoEntry) {
  ASSERT_TRUE(open_replica(1) && commit_through(1, 1000, /*log_id=*/1));
  ASSERT_TRUE(open_without_history(0, 1000));
  for (int step = 0; step < 1000; ++step) {
    run_for(100us);
    ASSERT_FALSE(replicas[0].history->read({Position{1}, 1}));
  }
  ASSERT_TRUE(open_replica(2) && commit_through(2, 1000) && wait_for_repair(0));
  EXPECT_TRUE(check_entries(get_source(0), {{1}, {1000}}));
}

TEST_F(LearnerCopyTest, LearnerSuppliesTheEntriesBeforeItsDivergence) {
  ASSERT_TRUE(open_replica(1) && commit_through(1, 1000) && commit_through(1, 1200, /*log_id=*/1));
  ASSERT_TRUE(open_without_history(0, 1000) && commit_through(0, 1200) && wait_for_repair(0));
  EXPECT_TRUE(check_entries(get_source(0), {{1}, {1200}}));
}

TEST_F(LearnerCopyTest, LaterHashProvesALearnerThatLacksTheEndOfTheGap) {
  ASSERT_TRUE(open_replica(1) && commit_through(1, 900) && commit_through(1, 1100) &&
              commit_through(1, 1200));
  stop_replica(1);
  for (const std::string& path : list_segments(replicas[1].disk)) {
    if (PositionRange{{901}, {1100}}.contains(parse_range(path).first))
      replicas[1].disk.truncate_file(path, 0);
  }
  ASSERT_TRUE(open_replica(1) && open_without_history(0, 1000) && commit_through(0, 1200));
  ASSERT_TRUE(wait_until([&] { return replicas[0].history->get_missing_count() == 100; }));
  EXPECT_TRUE(check_entries(get_source(0), {{1}, {900}}));
}

TEST_F(LearnerCopyTest, IdleVoterCopiesALearnerThatLacksTheLastEntries) {
  ASSERT_TRUE(open_replica(1) && commit_through(1, 900));
  stop_replica(1);
  replicas[1].checkpoint_position = {1000};
  replicas[1].request_hash = compute_request_hash(1000);
  ASSERT_TRUE(open_replica(1) && open_without_history(0, 1000));
  run_for(200ms);
  EXPECT_EQ(replicas[0].history->get_missing_count(), 100);
  EXPECT_TRUE(check_entries(get_source(0), {{1}, {900}}));
}

TEST_F(LearnerCopyTest, IdleVoterRefusesADivergedLearnerThatLacksTheLastEntries) {
  ASSERT_TRUE(open_replica(1) && commit_through(1, 900, /*log_id=*/1));
  stop_replica(1);
  replicas[1].checkpoint_position = {1000};
  replicas[1].request_hash = compute_request_hash(1000, /*log_id=*/1);
  ASSERT_TRUE(open_replica(1) && open_without_history(0, 1000));
  run_for(200ms);
  EXPECT_EQ(replicas[0].history->get_missing_count(), 1000);
}

// The voter, replica 1, has a retention limit. Its learners have none, and replica 0 is replaced.
class UnlimitedLearnerTest : public LastCopyTest {
 protected:
  void SetUp() override {
    archive_store = nullptr;
    // The only peer of a replica with index 0 of 2 is replica 1.
    replicas[0].peer_list.emplace(0, 2).set_other_members(0b100);
    options.retention_bytes = kLimitBytes;
    ASSERT_TRUE(open_replica(1) && commit_through(1, 2000) && wait_for_trim(1, 1000));
    options.retention_bytes = 0;
    replicas[2].peer_list.emplace(0, 1);
  }
};

TEST_F(UnlimitedLearnerTest, ReplacedDiskCopiesWhatOnlyAnotherLearnerKeeps) {
  ASSERT_TRUE(open_restored(2, 300) && commit_through(2, 2000));
  ASSERT_TRUE(open_without_history(0, 2000) && wait_for_repair(0));
  expect_trimmed_before(0, {1}, {301});
  EXPECT_TRUE(check_entries(get_source(0), {{301}, {2000}}));
}

TEST_F(UnlimitedLearnerTest, UnreachableLearnerDelaysTheTrimButNotTheReadiness) {
  ASSERT_TRUE(open_without_history(0, 2000));
  run_for(200ms);
  const History& history = *replicas[0].history;
  EXPECT_EQ(history.get_missing_count(), history.get_lost_count());
  EXPECT_THAT(history.list_possible_holders(), testing::ElementsAre(kFirstSlotIndex + 2));
  ASSERT_TRUE(open_replica(2) && commit_through(2, 2000) && wait_for_repair(0));
  EXPECT_TRUE(check_entries(get_source(0), {{1}, {2000}}));
}

TEST_F(UnlimitedLearnerTest, WaitingReplicaReportsTheTrimOfItsVoter) {
  run_for(200ms);
  ASSERT_TRUE(open_without_history(0, 2000));
  run_for(200ms);
  const Position first_position{get_first_local_position(1)};
  EXPECT_EQ(replicas[0].history->get_oldest_position(), first_position);
  ASSERT_NO_FATAL_FAILURE(expect_trimmed_before(0, {1}, first_position));
  EXPECT_FALSE(replicas[0].history->read({.from = {1}, .max_count = 1, .can_wait = false}));
  // With its own limit of 0, its peers would not wait for the learner.
  EXPECT_EQ(get_source(0)({Position{1}, 1})->retention_bytes, kLimitBytes);
  ASSERT_TRUE(open_replica(2) && commit_through(2, 2000) && wait_for_repair(0));
  EXPECT_EQ(replicas[0].history->get_oldest_position(), Position{1});
}

TEST_F(UnlimitedLearnerTest, TrimOutlastsTheRemovalOfItsVoterAndARestart) {
  run_for(200ms);
  const Position first_position{get_first_local_position(1)};
  const auto wait_until_ready = [&](ReplicaIndex index) {
    const History& history = *replicas[index].history;
    return wait_until([&] { return history.get_missing_count() == history.get_lost_count(); });
  };
  ASSERT_TRUE(open_without_history(0, 2000) && wait_until_ready(0));
  // A voter without a limit takes the index of the one that has trimmed.
  replicas[1].peer_list.emplace(1, 2).set_other_members(0b100);
  ASSERT_TRUE(open_without_history(1, 2000) && wait_until_ready(1));
  stop_replica(0);
  ASSERT_TRUE(open_replica(1) && open_replica(0));
  run_for(200ms);
  ASSERT_NO_FATAL_FAILURE(expect_trimmed_before(0, {1}, first_position));
  const auto directory = open_history_directory(replicas[0].disk, "/history", "cluster");
  ASSERT_TRUE(directory && verify_history(*directory));

  for (const ReplicaIndex index : {0U, 1U}) replicas[index].peer_list->set_other_members(0);
  for (const ReplicaIndex index : {0U, 1U}) {
    ASSERT_TRUE(wait_for_repair(index));
    expect_trimmed_before(index, {1}, first_position);
  }
}

TEST_F(UnlimitedLearnerTest, TrimOfThePeersHidesNoLossOfTheCopiedEntries) {
  ASSERT_TRUE(open_without_history(0, 2000));
  run_for(200ms);
  ASSERT_TRUE(open_replica(2) && commit_through(2, 2000) && wait_for_repair(0));
  run_for(20ms);
  stop_replica(0);
  replicas[0].disk.restart();
  ASSERT_TRUE(replicas[0].disk.remove_file(list_segments(replicas[0].disk).front()));
  const auto directory = open_history_directory(replicas[0].disk, "/history", "cluster");
  ASSERT_TRUE(directory);
  EXPECT_FALSE(verify_history(*directory));
}

TEST_F(UnlimitedLearnerTest, GapThatThePeersHaveTrimmedIsNoLoss) {
  replicas[0].peer_list->set_other_members(0);
  ASSERT_TRUE(open_replica(0) && commit_through(0, 100));
  History& history = *replicas[0].history;
  history.skip_to({2000});
  history.set_checkpoint_hash(compute_request_hash(2000));
  ASSERT_TRUE(wait_until([&] { return history.is_lost({101}); }));
  const Result<HistoryPage> page = history.read({.from = {101}, .max_count = 1, .can_wait = false});
  ASSERT_FALSE(page);
  // A proxy then answers TRIMMED, as the peers do.
  EXPECT_EQ(page.get_error().error_number, ENOENT);
}

TEST_F(UnlimitedLearnerTest, StateTransferDoesNotEndTheWaitForALearner) {
  ASSERT_TRUE(open_without_history(0, 2000));
  replicas[0].history->set_live_peers({1});
  run_for(200ms);
  replicas[0].history->cancel_staging();
  ASSERT_TRUE(open_replica(2) && commit_through(2, 2000) && wait_for_repair(0));
  EXPECT_TRUE(check_entries(get_source(0), {{1}, {2000}}));
}

// Its entries may be in orphans or in its write-ahead log.
TEST_F(UnlimitedLearnerTest, LearnerWithAnEmptyHistoryDoesNotEndTheWait) {
  ASSERT_TRUE(open_replica(2) && open_without_history(0, 2000));
  run_for(200ms);
  ASSERT_TRUE(commit_through(2, 2000) && wait_for_repair(0));
  EXPECT_TRUE(check_entries(get_source(0), {{1}, {2000}}));
}

// Only replica 0 has the history, which begins at position 1001.
class SingleHolderTest : public LastCopyTest {
 protected:
  SingleHolderTest() : LastCopyTest(5) { archive_store = nullptr; }

  void SetUp() override { ASSERT_TRUE(open_restored(0, 1000) && commit_through(0, 1500)); }
};

TEST_F(SingleHolderTest, EmptyReplicasCopyItAndBecomeComplete) {
  for (ReplicaIndex index = 1; index < 5; ++index) ASSERT_TRUE(open_without_history(index, 1500));
  for (ReplicaIndex index = 1; index < 5; ++index) {
    ASSERT_TRUE(wait_for_repair(index));
    expect_trimmed_before(index, {1}, {1001});
    EXPECT_TRUE(check_entries(get_source(index), {{1001}, {1500}}));
  }
}

TEST_F(SingleHolderTest, UnreachableReplicaDelaysOnlyTheTrimmedPrefix) {
  for (ReplicaIndex index = 1; index < 4; ++index) ASSERT_TRUE(open_without_history(index, 1500));
  ASSERT_TRUE(wait_until([&] { return replicas[1].history->get_missing_count() == 1000; }));
  EXPECT_TRUE(check_entries(get_source(1), {{1001}, {1500}}));
}

}  // namespace
}  // namespace cidrel
