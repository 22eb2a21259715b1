// A replica deletes only what a reader finds in the archive, and inherits only what it has proven.

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "disk/block_file.h"
#include "history/archive/history_archive.h"
#include "support/metric_table.h"
#include "unit/history/history_harness.h"

namespace cidrel {
namespace {

using testing::HasSubstr;

constexpr uint64_t kRetentionBytes = 40 << 10;

class ArchiveProofTest : public testing::Test, protected HistoryHarness {
 protected:
  explicit ArchiveProofTest(uint32_t replica_count = 3) : HistoryHarness(replica_count) {
    options.retention_bytes = kRetentionBytes;
    for (Replica& replica : replicas) replica.log.id = 7;
    enable_archive();
  }

  double get_metric(ReplicaIndex index, const std::string& name) {
    return collect_metric_table(*replicas[index].history).at(name);
  }
  bool wait_for_trim(ReplicaIndex index, uint64_t position) {
    return wait_until([&] { return get_first_local_position(index) > position; });
  }
  bool wait_for_archive(ReplicaIndex index) {
    return wait_until([&] { return get_metric(index, "history_unarchived_entries") == 0; });
  }
  bool commit_and_archive(ReplicaIndex index, uint64_t last, uint64_t log_id = 0) {
    return commit_checkpoint(index, last, log_id) && wait_for_archive(index);
  }
  // Readiness waits for this.
  bool wait_for_repair(ReplicaIndex index) {
    const History& history = *replicas[index].history;
    return wait_until([&] { return history.get_missing_count() == history.get_lost_count(); });
  }
  void transfer_state(ReplicaIndex index, uint64_t position) {
    replicas[index].history->skip_to({position});
    replicas[index].history->set_checkpoint_position({position});
    replicas[index].checkpoint_position = {position};
  }
  std::shared_ptr<ObjectStore> copy_archive(const std::string& directory) {
    auto copy = create_directory_store(archive_disk, directory, "any");
    const auto keys = archive_store->list_keys("cluster", "cluster/", SIZE_MAX, nullptr);
    for (const std::string& key : *keys) {
      EXPECT_TRUE(
          copy->put_object(key, archive_store->get_object(key, {}, nullptr)->content, nullptr));
    }
    return copy;
  }
  void remove_objects(std::string_view key_part) {
    for (const std::string& path : archive_disk.list_files()) {
      if (path.find(key_part) == std::string::npos) continue;
      EXPECT_TRUE(archive_disk.remove_file(path));
    }
  }
  void write_fork_of_earlier_release(uint64_t log_id, uint64_t position, uint64_t parent_id) {
    const std::string key =
        fmt::format("cluster/forks/{:016x}-{:020}-{:016x}.fork", log_id, position, parent_id);
    ASSERT_TRUE(archive_store->put_object(key, "\n", nullptr));
  }
  // Stops the replica.
  void write_bounds_of_earlier_release(ReplicaIndex index, uint64_t archived_position) {
    const Position first{get_first_local_position(index)};
    stop_replica(index);
    replicas[index].disk.restart();
    ASSERT_TRUE(write_metadata_file(
        replicas[index].disk, "/history/bounds", {"bounds", 1},
        encode_values(first, Position{archived_position}, std::string("/archive/cluster"))));
  }
  Result<std::vector<PositionRange>> verify_archive() {
    CIDREL_ASSIGN_OR_RETURN(
        const HistorySource source,
        open_history_archive(archive_disk,
                             {.directory = "/archive", .has_expiry = options.archive.has_expiry},
                             "cluster"));
    return verify_history_ranges(source);
  }
  void expect_trimmed_range(PositionRange range, ReplicaIndex index = 0) {
    for (const Position position : {range.first, range.last}) {
      const Result<HistoryPage> page = get_source(index)({position, 1});
      ASSERT_TRUE(page && page->is_trimmed) << "position " << position.value;
      EXPECT_EQ(page->oldest_position, range.last + 1);
    }
  }
  // Replica 0 and the tools must fail at `gap` until it is declared absent.
  void expect_errors_until_declared(PositionRange gap) {
    const std::string option = fmt::format("--absent {}-{}`", gap.first, gap.last);
    const Result<HistoryPage> page = get_source(0)({gap.first, 1});
    auto ranges = verify_archive();
    ASSERT_FALSE(page);
    ASSERT_FALSE(ranges);
    EXPECT_EQ(page.get_error().error_number, kUnavailableObjectError);
    EXPECT_THAT(page.get_error().message, HasSubstr(option));
    EXPECT_THAT(ranges.get_error().message, HasSubstr(option));

    ASSERT_TRUE(declare_range(ForkKind::kAbsentRange, gap));
    expect_trimmed_range(gap);
    ranges = verify_archive();
    ASSERT_TRUE(ranges) << ranges.get_error().message;
    EXPECT_EQ(ranges->back(), (PositionRange{gap.last + 1, replicas[0].checkpoint_position}));
  }
  static PositionRange parse_object_range(const std::string& path) {
    return *parse_segment_name(path.substr(path.rfind('/') + 1));
  }
  // Replica 0 continues from position 500 as log 8, while log 7 has archived through 4000.
  void abandon_archived_entries() {
    ASSERT_TRUE(open_replica(0) && open_replica(1) && commit_and_archive(0, 500));
    stop_replica(0);
    ASSERT_TRUE(commit_checkpoint(1, 500) && commit_and_archive(1, 4000, /*log_id=*/1));
    stop_replica(1);
    replicas[0].log = {.id = 8, .replaced_ids = {7}};
  }
};

// Runs `before_upload` once, in the next put_object().
class InterruptedStore final : public ObjectStore {
 public:
  explicit InterruptedStore(std::shared_ptr<ObjectStore> store) : store_(std::move(store)) {}

  std::string get_location() const override { return store_->get_location(); }
  Status put_object(const std::string& key, ByteView content, TaskRunner* runner) override {
    if (before_upload) std::exchange(before_upload, nullptr)();
    if (runner && upload_delay > Duration{}) runner->pause_for(std::exchange(upload_delay, {}));
    return store_->put_object(key, content, runner);
  }
  Result<ObjectPart> get_object(const std::string& key, ByteRange range,
                                TaskRunner* runner) override {
    return store_->get_object(key, range, runner);
  }
  Result<std::vector<std::string>> list_keys(const std::string& prefix,
                                             const std::string& start_after, size_t max_count,
                                             TaskRunner* runner) override {
    return store_->list_keys(prefix, start_after, max_count, runner);
  }

  std::function<void()> before_upload;
  Duration upload_delay{};

 private:
  std::shared_ptr<ObjectStore> store_;
};

class SingleReplicaProofTest : public ArchiveProofTest {
 protected:
  SingleReplicaProofTest() : ArchiveProofTest(1) {}
};

TEST_F(ArchiveProofTest, ObjectThatIsDamagedAfterItsComparisonIsReplacedBeforeTrim) {
  options.retention_bytes = 0;
  ASSERT_TRUE(open_replica(0) && commit_and_archive(0, 2000));
  archive_disk.flip_bit(list_segments(archive_disk)[2], 999);
  archive_disk.truncate_file(list_segments(archive_disk)[4], 100);
  options.retention_bytes = kRetentionBytes;
  ASSERT_TRUE(open_replica(0) && wait_for_trim(0, 1000));
  EXPECT_TRUE(check_entries(get_source(0), {{1}, {2000}}));
}

TEST_F(ArchiveProofTest, PartlyTrimmedObjectIsComparedAgainAtALaterTrim) {
  options.retention_bytes = 0;
  options.segment_bytes = 1 << 20;
  ASSERT_TRUE(open_replica(0) && commit_and_archive(0, 600));
  const std::string path = list_segments(archive_disk).front();
  stop_replica(0);
  options.retention_bytes = kRetentionBytes;
  ASSERT_TRUE(open_replica(1) && commit_checkpoint(1, 600) && wait_for_trim(1, 100));
  run_for(100ms);
  ASSERT_LT(get_first_local_position(1), 400);
  archive_disk.flip_bit(path, 8 * 55000);
  ASSERT_TRUE(commit_checkpoint(1, 2000) && wait_for_trim(1, 1000));
  EXPECT_TRUE(check_entries(get_source(1), {{1}, {2000}}));
}

TEST_F(ArchiveProofTest, ReadThatCannotWaitReportsADamagedBlockOfAListedObject) {
  ASSERT_TRUE(open_replica(0) && commit_and_archive(0, 2000) && wait_for_trim(0, 1000));
  const std::string path = list_segments(archive_disk).front();
  archive_disk.flip_bit(path, 8 * (archive_disk.get_content(path).size() * 5 / 8));
  Result<HistoryPage> page;
  for (Position from{1}; page && from < Position{200};
       from = from + (page ? page->entry_count : 0)) {
    page = HistoryPage{.is_loading = true};
    ASSERT_TRUE(wait_until([&] {
      if (page && page->is_loading)
        page = get_source(0)({.from = from, .max_count = 1, .can_wait = false});
      return !page || !page->is_loading;
    }));
  }
  ASSERT_FALSE(page);
  EXPECT_EQ(page.get_error().error_number, kUnavailableObjectError);
}

TEST_F(ArchiveProofTest, ObjectThatExpiresBeforeAnEarlierOneIsTrimmed) {
  options.archive.has_expiry = true;
  ASSERT_TRUE(open_replica(0) && commit_and_archive(0, 2000) && wait_for_trim(0, 1000));
  const std::vector<std::string> paths = list_segments(archive_disk);
  ASSERT_TRUE(archive_disk.remove_file(paths[0]) && archive_disk.remove_file(paths[2]));
  const PositionRange expired = *parse_segment_name(paths[2].substr(paths[2].rfind('/') + 1));
  const Result<HistoryPage> page = get_source(0)({expired.first + 1, 1});
  ASSERT_TRUE(page && page->is_trimmed);
  EXPECT_EQ(page->oldest_position, expired.last + 1);
  const auto archive =
      open_history_archive(archive_disk, {.directory = "/archive", .has_expiry = true}, "cluster");
  EXPECT_EQ(*verify_history(*archive), (PositionRange{expired.last + 1, {2000}}));
}

TEST_F(ArchiveProofTest, ArchivedRangeStartsAfterExpiredObjects) {
  options.archive.has_expiry = true;
  options.archive_delay = 20ms;
  ASSERT_TRUE(open_replica(0) && commit_and_archive(0, 2000) && wait_for_trim(0, 1000));
  EXPECT_EQ(replicas[0].history->find_archived_range()->first, Position{1});
  const std::vector<std::string> paths = list_segments(archive_disk);
  ASSERT_TRUE(archive_disk.remove_file(paths[0]) && archive_disk.remove_file(paths[1]));
  run_for(50ms);
  EXPECT_EQ(replicas[0].history->find_archived_range()->first, parse_object_range(paths[2]).first);

  remove_objects(".segment");
  run_for(50ms);
  EXPECT_EQ(replicas[0].history->find_archived_range()->first.value, get_first_local_position(0));
}

TEST_F(ArchiveProofTest, ArchivedRangeStartsAfterLostObjectsOnlyOnceTheyAreDeclared) {
  options.archive_delay = 20ms;
  ASSERT_TRUE(open_replica(0) && commit_and_archive(0, 2000) && wait_for_trim(0, 1000));
  const std::string path = list_segments(archive_disk).front();
  ASSERT_TRUE(archive_disk.remove_file(path));
  run_for(50ms);
  EXPECT_EQ(replicas[0].history->find_archived_range()->first, Position{1});
  ASSERT_TRUE(declare_range(ForkKind::kAbsentRange, parse_object_range(path)));
  run_for(50ms);
  EXPECT_EQ(replicas[0].history->find_archived_range()->first, parse_object_range(path).last + 1);
}

TEST_F(ArchiveProofTest, ObjectThatExpiresBeforeOlderOnesIsTrimmed) {
  options.archive.has_expiry = true;
  ASSERT_TRUE(open_replica(0) && commit_and_archive(0, 2000) && wait_for_trim(0, 1000));
  const std::vector<std::string> paths = list_segments(archive_disk);
  const PositionRange expired = parse_object_range(paths[3]);
  for (const size_t index : {3, 0}) {
    ASSERT_TRUE(archive_disk.remove_file(paths[index]));
    expect_trimmed_range(expired);
  }
  const PositionRange older{parse_object_range(paths[1]).first, expired.first - 1};
  EXPECT_TRUE(check_entries(get_source(0), older));
  EXPECT_THAT(*verify_archive(),
              testing::ElementsAre(older, PositionRange{expired.last + 1, {2000}}));
}

TEST_F(ArchiveProofTest, DeclarationHidesNoOtherLoss) {
  ASSERT_TRUE(open_replica(0) && commit_and_archive(0, 2000) && wait_for_trim(0, 1000));
  const std::vector<std::string> paths = list_segments(archive_disk);
  const PositionRange gap = parse_object_range(paths[3]);
  ASSERT_TRUE(archive_disk.remove_file(paths[3]));
  EXPECT_FALSE(declare_range(ForkKind::kAbsentRange, {gap.first - 1, gap.last}));
  EXPECT_FALSE(declare_range(ForkKind::kAbsentRange, {gap.first, gap.last + 1}));
  EXPECT_FALSE(declare_range(ForkKind::kAbsentRange, {{2001}, {3000}}));
  expect_errors_until_declared(gap);

  ASSERT_TRUE(archive_disk.remove_file(paths[4]));
  EXPECT_FALSE(get_source(0)({gap.first, 1}));
  EXPECT_FALSE(get_source(0)({gap.last + 1, 1}));
}

TEST_F(ArchiveProofTest, DeclarationOfTheNewestTrimmedEntriesResumesTrimming) {
  ASSERT_TRUE(open_replica(0) && commit_and_archive(0, 2000) && wait_for_trim(0, 1000));
  run_for(100ms);
  const uint64_t first = get_first_local_position(0);
  for (const std::string& path : list_segments(archive_disk)) {
    if (parse_object_range(path).first.value >= first) continue;
    ASSERT_TRUE(archive_disk.remove_file(path));
  }
  ASSERT_TRUE(commit_and_archive(0, 4000));
  run_for(100ms);
  EXPECT_EQ(get_first_local_position(0), first);
  ASSERT_TRUE(declare_range(ForkKind::kAbsentRange, {{1}, {first - 1}}));
  ASSERT_TRUE(wait_for_trim(0, 3000));
  expect_trimmed_range({{1}, {first - 1}});
  EXPECT_TRUE(check_entries(get_source(0), {{first}, {4000}}));
}

TEST_F(ArchiveProofTest, ToolsDoNotTakeTheReplacedLogForAnIdleSuccessor) {
  abandon_archived_entries();
  ASSERT_TRUE(open_replica(0));
  run_for(50ms);
  const auto unnamed = open_history_archive(archive_disk, {"/archive"}, "cluster");
  ASSERT_FALSE(unnamed);
  EXPECT_THAT(unnamed.get_error().message, HasSubstr("holds several logs"));
  EXPECT_EQ(*verify_history(*open_history_archive(archive_disk, {"/archive"}, "cluster", "8")),
            (PositionRange{{1}, {500}}));
}

TEST_F(ArchiveProofTest, OutdatedCopyAtTheSamePathIsCompletedBeforeTrim) {
  ASSERT_TRUE(open_replica(0) && commit_and_archive(0, 1000));
  const simulation::DiskImage copy = archive_disk.copy_image();
  ASSERT_TRUE(commit_and_archive(0, 1100));
  archive_disk.restore_image(copy);
  archive_disk.restart();
  ASSERT_TRUE(commit_checkpoint(0, 3000) && wait_for_trim(0, 2000));
  EXPECT_TRUE(check_entries(get_source(0), {{1}, {3000}}));
}

TEST_F(ArchiveProofTest, UploadToAnArchiveThatIsReplacedDuringATrimJustifiesNoTrim) {
  options.retention_bytes = 0;
  ASSERT_TRUE(open_replica(0) && commit_and_archive(0, 2000));
  archive_disk.flip_bit(list_segments(archive_disk)[4], 999);
  const auto store = std::make_shared<InterruptedStore>(archive_store);
  uint64_t first_position = 0;
  store->before_upload = [&] {
    first_position = static_cast<uint64_t>(get_metric(0, "history_first_position"));
    remove_objects(".segment");
  };
  archive_store = store;
  options.retention_bytes = kRetentionBytes;
  ASSERT_TRUE(open_replica(0));
  run_for(200ms);
  EXPECT_GT(first_position, 1);
  EXPECT_EQ(get_first_local_position(0), first_position);
}

TEST_F(ArchiveProofTest, MovedReplicaCopiesWhatItsPeersTrimmedToTheOldArchive) {
  start_cluster(500);
  ASSERT_TRUE(wait_for_archive(2));
  stop_replica(2);
  const auto new_store = copy_archive("/new");
  for (const ReplicaIndex index : {0, 1})
    ASSERT_TRUE(commit_and_archive(index, 3000) && wait_for_trim(index, 2000));
  archive_store = new_store;
  ASSERT_TRUE(open_replica(2));
  transfer_state(2, 3000);
  ASSERT_TRUE(wait_for_archive(2) && open_replica(0));
  EXPECT_TRUE(check_entries(get_source(0), {{1}, {3000}}));
}

TEST_F(ArchiveProofTest, ToolsDoNotRequireAbandonedEntriesOnceTheSettingIsRemoved) {
  ASSERT_TRUE(open_replica(0) && commit_and_archive(0, 2000) && wait_for_trim(0, 1000));
  stop_replica(0);
  remove_objects(".segment");
  options.archive.abandoned_location = "/archive/cluster";
  ASSERT_TRUE(open_replica(0));
  const Position first{get_first_local_position(0)};
  ASSERT_TRUE(commit_and_archive(0, 3000));
  const Result<HistorySource> source = open_history_archive(archive_disk, {"/archive"}, "cluster");
  ASSERT_TRUE(source) << source.get_error().message;
  EXPECT_EQ(*verify_history(*source), (PositionRange{first, {3000}}));
}

TEST_F(ArchiveProofTest, ToolsDoNotRequireEntriesThatAMoveHasAbandoned) {
  ASSERT_TRUE(open_replica(0) && commit_and_archive(0, 2000) && wait_for_trim(0, 1000));
  stop_replica(0);
  ASSERT_TRUE(archive_disk.remove_file(list_segments(archive_disk).front()));
  archive_store = copy_archive("/new");
  options.archive.abandoned_location = "/archive/cluster";
  ASSERT_TRUE(open_replica(0) && commit_and_archive(0, 3000));
  const Result<HistorySource> source = open_history_archive(archive_disk, {"/new"}, "cluster");
  ASSERT_TRUE(source) << source.get_error().message;
  EXPECT_EQ(verify_history(*source)->last, Position{3000});
}

TEST_F(ArchiveProofTest, AbandonedGapAfterSurvivingObjectsIsTrimmed) {
  ASSERT_TRUE(open_replica(0) && commit_and_archive(0, 2000) && wait_for_trim(0, 1000));
  stop_replica(0);
  const std::vector<std::string> paths = list_segments(archive_disk);
  for (const std::string& path : std::span(paths).subspan(1))
    ASSERT_TRUE(archive_disk.remove_file(path));
  options.archive.abandoned_location = "/archive/cluster";
  ASSERT_TRUE(open_replica(0));
  const Position first{get_first_local_position(0)};
  ASSERT_TRUE(commit_and_archive(0, 3000));
  options.archive.abandoned_location = "";
  ASSERT_TRUE(open_replica(0));
  const PositionRange surviving = parse_object_range(paths.front());
  EXPECT_TRUE(check_entries(get_source(0), surviving));
  expect_trimmed_range({surviving.last + 1, first - 1});
  EXPECT_THAT(*verify_archive(), testing::ElementsAre(surviving, PositionRange{first, {3000}}));
}

TEST_F(ArchiveProofTest, MoveToACopyWithAGapIsRefused) {
  ASSERT_TRUE(open_replica(0) && commit_and_archive(0, 2000) && wait_for_trim(0, 1000));
  ASSERT_TRUE(archive_disk.remove_file(list_segments(archive_disk)[3]));
  archive_store = copy_archive("/new");
  const Status status = open_replica(0);
  ASSERT_FALSE(status);
  EXPECT_THAT(status.get_error().message, HasSubstr("lacks position"));
}

// One object of the copy is damaged, and the replica has trimmed its entries.
class DamagedCopyTest : public ArchiveProofTest {
 protected:
  void SetUp() override {
    ASSERT_TRUE(open_replica(0) && commit_and_archive(0, 4000) && wait_for_trim(0, 3000));
    stop_replica(0);
    const std::string old_path = list_segments(archive_disk)[20];
    key_ = old_path.substr(std::string_view("/archive/").size());
    content_ = archive_store->get_object(key_, {}, nullptr)->content;
    archive_store = copy_archive("/new");
    archive_disk.flip_bit("/new/" + key_, 999);
    ASSERT_TRUE(open_replica(0) && wait_for_report("copy that object again"));
  }

  std::string get_report() { return replicas[0].history->describe_unverified_archive(); }
  bool wait_for_report(std::string_view text) {
    return wait_until([&] { return get_report().find(text) != std::string::npos; });
  }

  std::string key_;
  Bytes content_;
};

TEST_F(DamagedCopyTest, ReplicaReportsTheObjectUntilItIsCopiedAgain) {
  EXPECT_THAT(get_report(), HasSubstr(key_));
  ASSERT_TRUE(open_replica(0));
  EXPECT_THAT(get_report(),
              HasSubstr(fmt::format("positions {} to", parse_object_range(key_).first)));
  ASSERT_TRUE(wait_for_report(key_) && archive_store->put_object(key_, content_, nullptr));
  ASSERT_TRUE(wait_until([&] { return get_report().empty(); }));
  EXPECT_TRUE(check_entries(get_source(0), {{1}, {4000}}));
  ASSERT_TRUE(open_replica(0));
  EXPECT_EQ(get_report(), "");
}

TEST_F(DamagedCopyTest, DeletedObjectIsStillReported) {
  ASSERT_TRUE(archive_disk.remove_file("/new/" + key_) &&
              wait_for_report("no object has position"));
  EXPECT_TRUE(replicas[0].history->has_damaged_archive_copy());
  ASSERT_TRUE(archive_store->put_object(key_, content_, nullptr));
  EXPECT_TRUE(wait_until([&] { return get_report().empty(); }));
}

TEST_F(DamagedCopyTest, OutageOfTheStoreIsNoDamage) {
  ASSERT_TRUE(archive_store->put_object(key_, content_, nullptr) && open_replica(0));
  archive_disk.crash_process();
  run_for(100ms);
  EXPECT_NE(get_report(), "");
  EXPECT_FALSE(replicas[0].history->has_damaged_archive_copy());
}

TEST_F(DamagedCopyTest, EmptyReplicaVerifiesItWhileAPeerUsesTheOldArchive) {
  const std::shared_ptr<ObjectStore> copy =
      std::exchange(archive_store, create_directory_store(archive_disk, "/archive", "any"));
  ASSERT_TRUE(open_replica(0));
  archive_store = copy;
  ASSERT_TRUE(open_replica(1));
  transfer_state(1, 4000);
  EXPECT_TRUE(wait_until([&] { return replicas[1].history->has_damaged_archive_copy(); }));
}

TEST_F(DamagedCopyTest, EmptyReplicaVerifiesItWhileAPeerThatHasMovedStillDoes) {
  ASSERT_TRUE(open_replica(1));
  transfer_state(1, 4000);
  EXPECT_TRUE(wait_until([&] { return replicas[1].history->has_damaged_archive_copy(); }));
}

TEST_F(DamagedCopyTest, EmptyReplicaRemembersTheMoveAcrossRestartsBeforeItsBackfill) {
  const std::shared_ptr<ObjectStore> copy = archive_store;
  stop_replica(0);
  // The first start reaches no peer, and the second one ends before the state transfer.
  ASSERT_TRUE(open_replica(1) && open_replica(1));
  archive_store = create_directory_store(archive_disk, "/archive", "any");
  ASSERT_TRUE(open_replica(0));
  ASSERT_TRUE(
      wait_until([&] { return !replicas[1].history->describe_unverified_archive().empty(); }));
  archive_store = copy;
  ASSERT_TRUE(open_replica(1));
  EXPECT_NE(replicas[1].history->describe_unverified_archive(), "");
  transfer_state(1, 4000);
  EXPECT_TRUE(wait_until([&] { return replicas[1].history->has_damaged_archive_copy(); }));
}

TEST_F(DamagedCopyTest, EmptyReplicaDownloadsNothingOnceAPeerHasVerifiedIt) {
  ASSERT_TRUE(archive_store->put_object(key_, content_, nullptr) &&
              wait_until([&] { return get_report().empty(); }));
  // A download would find this.
  archive_disk.flip_bit("/new/" + key_, 999);
  ASSERT_TRUE(open_replica(1));
  transfer_state(1, 4000);
  run_for(1s);
  EXPECT_EQ(replicas[1].history->describe_unverified_archive(), "");
}

TEST_F(DamagedCopyTest, DeclarationEndsTheReport) {
  const PositionRange range = parse_object_range(key_);
  EXPECT_THAT(get_report(), HasSubstr(fmt::format("--absent {}-{}`", range.first, range.last)));
  ASSERT_TRUE(declare_archived_range(archive_disk, {"/new"}, "cluster", std::nullopt,
                                     ForkKind::kAbsentRange, range, "operator"));
  EXPECT_TRUE(wait_until([&] { return get_report().empty(); }));
}

TEST_F(DamagedCopyTest, IntactObjectWithTheSameEntriesEndsTheReport) {
  const PositionRange range = parse_object_range(key_);
  HistoryArchive archive(archive_store, "cluster");
  ASSERT_TRUE(archive.upload_range(*archive.find_forks(7, nullptr),
                                   *open_history_archive(archive_disk, {"/archive"}, "cluster"),
                                   {range.first, range.last + 1}, 1 << 10, 1 << 20, nullptr));
  EXPECT_TRUE(wait_until([&] { return get_report().empty(); }));
}

TEST_F(DamagedCopyTest, ReturnToTheOldArchiveEndsTheReport) {
  archive_store = create_directory_store(archive_disk, "/archive", "any");
  ASSERT_TRUE(open_replica(0));
  EXPECT_TRUE(wait_until([&] { return get_report().empty(); }));
}

TEST_F(ArchiveProofTest, MoveAtTheUpgradeToACopyWithoutTheOldestObjectIsRefused) {
  replicas[0].log.id = 0;
  ASSERT_TRUE(open_replica(0) && commit_and_archive(0, 2000) && wait_for_trim(0, 1000));
  write_bounds_of_earlier_release(0, 2000);
  ASSERT_TRUE(archive_disk.remove_file(list_segments(archive_disk).front()));
  archive_store = copy_archive("/new");
  replicas[0].log.id = 7;
  const Status status = open_replica(0);
  ASSERT_FALSE(status);
  EXPECT_THAT(status.get_error().message, HasSubstr("lacks position 1 "));
  options.archive.has_expiry = true;
  EXPECT_TRUE(open_replica(0));
}

TEST_F(ArchiveProofTest, MoveAtTheUpgradeNeedsNoEntryThatIsDeclaredAbsent) {
  ASSERT_TRUE(copy_history({}, {{2001}, {2000}}, replicas[0].disk, "/history", "cluster"));
  replicas[0].checkpoint_position = {2000};
  ASSERT_TRUE(open_replica(0) && commit_and_archive(0, 2100));
  write_bounds_of_earlier_release(0, 2100);
  remove_objects(".fork");
  write_fork_of_earlier_release(7, 2001, 0);
  const auto old_store = std::exchange(archive_store, copy_archive("/new"));
  const Status status = open_replica(0);
  ASSERT_FALSE(status);
  EXPECT_THAT(status.get_error().message, HasSubstr("--absent 1-2000`"));
  ASSERT_TRUE(declare_range(ForkKind::kAbsentRange, {{1}, {2000}}));
  archive_store = old_store;
  archive_store = copy_archive("/new");
  EXPECT_TRUE(open_replica(0));
}

TEST_F(ArchiveProofTest, MoveToACopyWithOnlyTheReplacedLogIsRefused) {
  abandon_archived_entries();
  const auto outdated_copy = copy_archive("/copy");
  ASSERT_TRUE(open_replica(0) && commit_and_archive(0, 3000) && wait_for_trim(0, 2000));
  archive_store = outdated_copy;
  EXPECT_FALSE(open_replica(0));
}

TEST_F(ArchiveProofTest, EntriesThatWereTrimmedWithoutTheArchiveAreNotInherited) {
  abandon_archived_entries();
  const auto store = std::exchange(archive_store, nullptr);
  options.archive.abandoned_location = "/archive/cluster";
  ASSERT_TRUE(open_replica(0) && commit_checkpoint(0, 3000) && wait_for_trim(0, 2000));
  archive_store = store;
  options.archive.abandoned_location = "";
  ASSERT_TRUE(open_replica(0) && commit_and_archive(0, 5000) && wait_for_trim(0, 4000));
  const Result<HistoryPage> page = get_source(0)({Position{1000}});
  ASSERT_TRUE(page && page->is_trimmed);
  EXPECT_TRUE(check_entries(get_source(0), {page->oldest_position, {5000}}));
}

TEST_F(ArchiveProofTest, ParentIsTheComparedLogAndNotTheNewestReplacedOne) {
  ASSERT_TRUE(open_replica(0) && commit_and_archive(0, 2500) && wait_for_trim(0, 2000));
  replicas[1].log = {.id = 8, .replaced_ids = {7}};
  ASSERT_TRUE(open_replica(1) && commit_checkpoint(1, 500) && commit_and_archive(1, 3000, 1));
  replicas[0].log = {.id = 9, .replaced_ids = {8, 7}};
  ASSERT_TRUE(commit_and_archive(0, 4000));
  EXPECT_TRUE(check_entries(get_source(0), {{1}, {4000}}));
}

TEST_F(ArchiveProofTest, ParentThatTheLineageNoLongerListsIsFound) {
  ASSERT_TRUE(open_replica(0) && commit_and_archive(0, 2000) && wait_for_trim(0, 1000));
  replicas[0].log = {.id = 99, .replaced_ids = {98, 97}};
  ASSERT_TRUE(open_replica(0));
  EXPECT_TRUE(check_entries(get_source(0), {{1}, {2000}}));
  ASSERT_TRUE(commit_and_archive(0, 2100));
  EXPECT_TRUE(
      check_entries(*open_history_archive(archive_disk, {"/archive"}, "cluster"), {{1}, {2100}}));
}

TEST_F(ArchiveProofTest, RestoreInheritsNothingFromAnEarlierRestore) {
  replicas[1].log.id = 0;
  ASSERT_TRUE(open_replica(1) && commit_and_archive(1, 1500, /*log_id=*/1));
  stop_replica(1);
  ASSERT_TRUE(copy_history({}, {{2001}, {2000}}, replicas[0].disk, "/history", "cluster"));
  replicas[0].checkpoint_position = {2000};
  ASSERT_TRUE(open_replica(0) && commit_and_archive(0, 2100));
  const Result<HistoryPage> page = get_source(0)({Position{1}});
  ASSERT_TRUE(page && page->is_trimmed);
  EXPECT_EQ(page->oldest_position, Position{2001});
}

TEST_F(ArchiveProofTest, LaterForkHidesNoObjectOfTheLog) {
  ASSERT_TRUE(open_replica(0) && commit_and_archive(0, 3000) && wait_for_trim(0, 2000));
  write_fork_of_earlier_release(7, 2304, 0);
  EXPECT_TRUE(check_entries(get_source(0), {{1}, {3000}}));
}

TEST_F(ArchiveProofTest, ForkOfALaggingReplicaHidesNoObjectOfTheParent) {
  start_cluster(100);
  ASSERT_TRUE(wait_for_archive(2));
  stop_replica(2);
  ASSERT_TRUE(commit_and_archive(0, 3000) && wait_for_trim(0, 2000));
  stop_replica(0);
  archive_disk.flip_bit(list_segments(archive_disk)[3], 999);
  for (Replica& replica : replicas) replica.log = {.id = 8, .replaced_ids = {7}};
  ASSERT_TRUE(open_replica(2) && commit_and_archive(2, 300) && open_replica(0));
  transfer_state(2, 3000);
  ASSERT_TRUE(commit_and_archive(0, 3500) && commit_and_archive(2, 3500));
  for (const ReplicaIndex index : {0, 2})
    EXPECT_TRUE(check_entries(get_source(index), {{1}, {3500}}));
}

TEST_F(ArchiveProofTest, UpgradeExposesTheObjectsThatAnEarlyForkHid) {
  ASSERT_TRUE(copy_history({}, {{2801}, {2800}}, replicas[0].disk, "/history", "cluster"));
  replicas[0].checkpoint_position = {2800};
  ASSERT_TRUE(open_replica(0) && commit_and_archive(0, 4000) && wait_for_trim(0, 3200));
  write_bounds_of_earlier_release(0, 4000);
  replicas[1].log.id = 0;
  ASSERT_TRUE(open_replica(1) && commit_and_archive(1, 3000));
  remove_objects(".fork");
  write_fork_of_earlier_release(7, 117, 0);
  ASSERT_TRUE(open_replica(0) && commit_and_archive(0, 4100));
  EXPECT_TRUE(check_entries(get_source(0), {{1}, {4100}}));
}

TEST_F(ArchiveProofTest, FirstStartAfterAnEarlierReleasesRestoreFindsItsObjects) {
  replicas[1].log.id = 0;
  ASSERT_TRUE(open_replica(1) && commit_and_archive(1, 2000));
  stop_replica(1);
  ASSERT_TRUE(replicas[0].disk.create_directories("/history"));
  ASSERT_TRUE(write_metadata_file(replicas[0].disk, "/history/bounds", {"bounds", 1},
                                  encode_values(Position{2001}, Position{2000}, std::string())));
  replicas[0].checkpoint_position = {2000};
  ASSERT_TRUE(open_replica(0) && commit_and_archive(0, 2100));
  EXPECT_TRUE(check_entries(get_source(0), {{1}, {2100}}));
}

TEST_F(ArchiveProofTest, ObjectThatIsAbsentAtTheUpgradeIsLostUntilItReturns) {
  replicas[0].log.id = 0;
  ASSERT_TRUE(open_replica(0) && commit_and_archive(0, 2000) && wait_for_trim(0, 1000));
  write_bounds_of_earlier_release(0, 2000);
  const std::string path = list_segments(archive_disk).front();
  ASSERT_TRUE(archive_disk.rename_file(path, path + ".absent"));
  replicas[0].log.id = 7;
  ASSERT_TRUE(open_replica(0) && commit_and_archive(0, 2100));
  EXPECT_FALSE(get_source(0)({Position{1}}));
  ASSERT_TRUE(archive_disk.rename_file(path + ".absent", path));
  EXPECT_TRUE(check_entries(get_source(0), {{1}, {2100}}));
}

TEST_F(ArchiveProofTest, EntriesBeforeAGuessedForkAreTrimmedOnceDeclared) {
  ASSERT_TRUE(copy_history({}, {{2001}, {2000}}, replicas[0].disk, "/history", "cluster"));
  replicas[0].checkpoint_position = {2000};
  ASSERT_TRUE(open_replica(0) && commit_and_archive(0, 2100));
  write_bounds_of_earlier_release(0, 2100);
  remove_objects(".fork");
  write_fork_of_earlier_release(7, 2001, 0);
  ASSERT_TRUE(open_replica(0) && commit_and_archive(0, 2200));
  expect_errors_until_declared({{1}, {2000}});
}

// The files equal those of an archive that has lost its oldest objects.
TEST_F(ArchiveProofTest, NeverArchivedEntriesAreTrimmedOnceDeclared) {
  replicas[0].log.id = 0;
  ASSERT_TRUE(copy_history({}, {{2001}, {2000}}, replicas[0].disk, "/history", "cluster"));
  replicas[0].checkpoint_position = {2000};
  ASSERT_TRUE(open_replica(0) && commit_and_archive(0, 2100));
  write_bounds_of_earlier_release(0, 2100);
  remove_objects(".fork");
  replicas[0].log.id = 7;
  ASSERT_TRUE(open_replica(0) && commit_and_archive(0, 2200));
  expect_errors_until_declared({{1}, {2000}});
}

// A lagging replica of 0.2.0 uploaded the positions before the fork to log 0, so
// the files equal those of an archive of 0.1.0 that has lost its oldest objects.
TEST_F(ArchiveProofTest, EntriesBeforeALateArchiveAreTrimmedOnceDeclared) {
  replicas[0].log.id = 0;
  ASSERT_TRUE(copy_history({}, {{2001}, {2000}}, replicas[0].disk, "/history", "cluster"));
  replicas[0].checkpoint_position = {2000};
  ASSERT_TRUE(open_replica(0) && commit_and_archive(0, 2100));
  replicas[0].log.id = 7;
  ASSERT_TRUE(open_replica(0) && commit_and_archive(0, 2200));
  write_bounds_of_earlier_release(0, 2200);
  remove_objects(".fork");
  write_fork_of_earlier_release(7, 2101, 0);
  ASSERT_TRUE(open_replica(0) && commit_and_archive(0, 2300));
  ASSERT_TRUE(declare_range(ForkKind::kOwnRange, {{2001}, {2100}}));  // This harness has no audit.
  // A known issue: the answer should be TRIMMED without a declaration.
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(get_source(0)({Position{1}, 1})), "Actual: false");
  expect_errors_until_declared({{1}, {2000}});
}

// The files equal those of EntriesBeforeAGuessedForkAreTrimmedOnceDeclared.
TEST_F(ArchiveProofTest, LogThatIsWhollyAbsentAtTheUpgradeGivesAnError) {
  replicas[0].log.id = 0;
  ASSERT_TRUE(open_replica(0) && commit_and_archive(0, 500));
  const std::vector<std::string> paths = list_segments(archive_disk);
  replicas[0].log.id = 7;
  ASSERT_TRUE(open_replica(0) && commit_and_archive(0, 2000) && wait_for_trim(0, 1000));
  write_bounds_of_earlier_release(0, 2000);
  remove_objects(".fork");
  write_fork_of_earlier_release(7, 501, 0);
  for (const std::string& path : paths) ASSERT_TRUE(archive_disk.remove_file(path));
  ASSERT_TRUE(open_replica(0) && commit_and_archive(0, 2100));
  expect_errors_until_declared({{1}, {500}});
}

// Release 0.3.0 inferred the dropped position 2000 from the guessed fork, and stored it in the
// bounds and in a fork.
TEST_F(ArchiveProofTest, DroppedPositionThatAnEarlierUpgradeInferredIsNoRecord) {
  ASSERT_TRUE(copy_history({}, {{2001}, {2000}}, replicas[0].disk, "/history", "cluster"));
  replicas[0].checkpoint_position = {2000};
  ASSERT_TRUE(open_replica(0) && commit_and_archive(0, 2100));
  expect_trimmed_range({{1}, {2000}});
  EXPECT_TRUE(verify_archive());
  write_fork_of_earlier_release(7, 2001, 0);
  expect_errors_until_declared({{1}, {2000}});
}

TEST_F(ArchiveProofTest, ForkThatReplacesALostOneRecordsNoAbsence) {
  ASSERT_TRUE(open_replica(0) && commit_and_archive(0, 2000) && wait_for_trim(0, 1000));
  const std::string path = list_segments(archive_disk).front();
  ASSERT_TRUE(archive_disk.remove_file(path));
  remove_objects(".fork");
  ASSERT_TRUE(commit_and_archive(0, 2100));
  expect_errors_until_declared(parse_object_range(path));
}

TEST_F(ArchiveProofTest, UpgradeChoosesTheParentByComparison) {
  ASSERT_TRUE(open_replica(0) && commit_and_archive(0, 2500) && wait_for_trim(0, 2000));
  replicas[1].log = {.id = 8, .replaced_ids = {7}};
  ASSERT_TRUE(open_replica(1) && commit_checkpoint(1, 500) && commit_and_archive(1, 3000, 1));
  stop_replica(1);
  write_bounds_of_earlier_release(0, 2500);
  remove_objects(".fork");
  write_fork_of_earlier_release(7, 1, 0);
  write_fork_of_earlier_release(8, 501, 7);
  replicas[0].log = {.id = 9, .replaced_ids = {8, 7}};
  ASSERT_TRUE(open_replica(0) && commit_and_archive(0, 4000));
  EXPECT_TRUE(check_entries(get_source(0), {{1}, {4000}}));
}

TEST_F(SingleReplicaProofTest, LostForkIsWrittenAgainAfterAComparison) {
  ASSERT_TRUE(open_replica(0) && commit_and_archive(0, 2000) && wait_for_trim(0, 1000));
  ASSERT_TRUE(replicas[0].disk.remove_file("/history/bounds"));
  replicas[0].log = {.id = 8, .replaced_ids = {7}};
  ASSERT_TRUE(open_replica(0) && commit_checkpoint(0, 4000) && wait_for_trim(0, 3000));
  EXPECT_TRUE(check_entries(get_source(0), {{1}, {4000}}));
}

TEST_F(SingleReplicaProofTest, DirectoryThatIsUnmountedBeforeTheFirstUploadIsAnOutage) {
  ASSERT_TRUE(open_replica(0));
  run_for(50ms);
  stop_replica(0);
  archive_disk.wipe();
  ASSERT_TRUE(open_replica(0) && commit_checkpoint(0, 2000));
  run_for(200ms);
  EXPECT_THAT(archive_disk.list_files(), testing::IsEmpty());
  EXPECT_EQ(get_first_local_position(0), 1);
}

TEST_F(SingleReplicaProofTest, BlockedUploadCountsAsAFailureUntilItCompletes) {
  options.retry_interval = 500ms;
  const auto store = std::make_shared<InterruptedStore>(archive_store);
  archive_store = store;
  const auto run_seconds = [this](int second_count) {
    for (; second_count > 0; --second_count) {
      scheduler.run_for(1s);
      run_for(1ms);
    }
  };
  ASSERT_TRUE(open_replica(0) && commit_and_archive(0, 10));
  store->upload_delay = 65s;
  ASSERT_TRUE(commit_checkpoint(0, 20));
  run_seconds(55);
  EXPECT_EQ(get_metric(0, "history_archive_failing"), 0);
  run_seconds(8);
  EXPECT_EQ(get_metric(0, "history_archive_failing"), 1);
  run_seconds(8);
  EXPECT_EQ(get_metric(0, "history_archive_failing"), 0);
}

TEST_F(SingleReplicaProofTest, DeletedSegmentIsRebuiltFromTheArchive) {
  options.retention_bytes = 0;
  ASSERT_TRUE(open_replica(0) && commit_and_archive(0, 1000));
  ASSERT_TRUE(replicas[0].disk.remove_file(list_segments(replicas[0].disk)[3]) && open_replica(0));
  ASSERT_TRUE(wait_until([&] { return replicas[0].history->get_missing_count() == 0; }));
  EXPECT_TRUE(check_entries(get_source(0, false), {{1}, {1000}}));
}

TEST_F(SingleReplicaProofTest, LostEntryStopsNeitherArchivingNorTrimming) {
  archive_disk.crash_process();
  ASSERT_TRUE(open_replica(0) && commit_checkpoint(0, 1000));
  const std::string damaged_path = list_segments(replicas[0].disk)[2];
  const PositionRange damaged = *parse_segment_name(damaged_path.substr(sizeof("/history")));
  replicas[0].disk.flip_bit(damaged_path, 30000);
  archive_disk.restart();
  ASSERT_TRUE(commit_and_archive(0, 3000) && wait_for_trim(0, 2000));
  EXPECT_TRUE(check_entries(get_source(0), {{1}, damaged.first}));
  EXPECT_TRUE(check_entries(get_source(0), {damaged.last, {3000}}));
  EXPECT_THAT(check_entries(get_source(0), damaged).get_error().message,
              HasSubstr("missing from the archive"));
  EXPECT_THAT(replicas[0].disk.list_files(), testing::Contains(damaged_path + ".damaged"));
}

TEST_F(ArchiveProofTest, SegmentThatEveryReplicaAndTheArchiveLackCountsAsLost) {
  options.retention_bytes = 0;
  for (const ReplicaIndex index : {0, 1, 2})
    ASSERT_TRUE(open_replica(index) && commit_checkpoint(index, 3000));
  for (const ReplicaIndex index : {0, 1, 2}) ASSERT_TRUE(wait_for_archive(index));
  const Position lost{1000};
  const auto remove_segments = [&](auto& disk) {
    for (const std::string& path : disk.list_files()) {
      const auto range = parse_segment_name(path.substr(path.rfind('/') + 1));
      if (range && range->contains(lost)) {
        EXPECT_TRUE(disk.remove_file(path));
      }
    }
  };
  for (const ReplicaIndex index : {0, 1, 2}) {
    stop_replica(index);
    replicas[index].disk.restart();
    remove_segments(replicas[index].disk);
  }
  remove_segments(archive_disk);
  for (const ReplicaIndex index : {0, 1, 2}) ASSERT_TRUE(open_replica(index));
  std::string message;
  EXPECT_TRUE(wait_until([&] {
    const Result<HistoryPage> page =
        replicas[0].history->read({.from = lost, .max_count = 1, .can_wait = false});
    if (!page) message = page.get_error().message;
    return message.starts_with("every replica has lost");
  })) << message;
}

TEST_F(SingleReplicaProofTest, ArchivedEntriesAreNotReportedAsTrimmed) {
  ASSERT_TRUE(open_replica(0) && commit_and_archive(0, 3000) && wait_for_trim(0, 2000));
  EXPECT_EQ(replicas[0].history->get_oldest_position(), Position{1});
}

TEST_F(SingleReplicaProofTest, CheckpointPositionIsNeverTrimmed) {
  ASSERT_TRUE(open_replica(0) && commit_checkpoint(0, 300));
  History& history = *replicas[0].history;
  append_through(0, 3000);
  ASSERT_TRUE(wait_until([&] { return history.needs_checkpoint(); }));
  run_for(200ms);
  EXPECT_LE(get_first_local_position(0), 300);
  ASSERT_TRUE(commit_checkpoint(0, 3000) && wait_for_trim(0, 2000));
  EXPECT_FALSE(history.needs_checkpoint());
}

// Replica 2 misses the entries from 501 to 3000, of which its peers keep only the last few.
class TrimmedRangeTest : public ArchiveProofTest {
 protected:
  void return_replica(uint64_t retention_bytes) {
    options.retention_bytes = retention_bytes;
    ASSERT_TRUE(open_replica(2) && commit_checkpoint(2, 500));
    options.retention_bytes = kRetentionBytes;
    for (const ReplicaIndex index : {0, 1})
      ASSERT_TRUE(open_replica(index) && commit_checkpoint(index, 3000));
    ASSERT_TRUE(wait_for_trim(0, 2000) && wait_for_trim(1, 2000));
    transfer_state(2, 3000);
  }
};

TEST_F(TrimmedRangeTest, ReplicaWithoutALimitFetchesItFromTheArchive) {
  return_replica(0);
  ASSERT_TRUE(wait_until([&] { return replicas[2].history->get_missing_count() == 0; }));
  EXPECT_TRUE(check_entries(get_source(2, false), {{1}, {3000}}));
}

TEST_F(TrimmedRangeTest, ReplicaWithALargerLimitKeepsItsSegmentsAndBecomesReady) {
  archive_store = nullptr;
  return_replica(100 * kRetentionBytes);
  ASSERT_TRUE(wait_for_repair(2));
  EXPECT_TRUE(check_entries(get_source(2), {{1}, {500}}));
  EXPECT_TRUE(check_entries(get_source(2), {{2900}, {3000}}));
}

TEST_F(TrimmedRangeTest, ReplicaWithTheSameLimitTrimsItToo) {
  archive_store = nullptr;
  return_replica(kRetentionBytes);
  ASSERT_TRUE(wait_until([&] { return replicas[2].history->get_missing_count() == 0; }));
  EXPECT_GT(get_first_local_position(2), 2000);
}

TEST_F(TrimmedRangeTest, DamageThatThePeersHaveTrimmedDoesNotBlockReadiness) {
  archive_store = nullptr;
  return_replica(0);
  replicas[2].disk.flip_bit(list_segments(replicas[2].disk)[1], 999);
  ASSERT_FALSE(check_entries(get_source(2), {{1}, {500}}));
  EXPECT_TRUE(wait_for_repair(2));
}

// Replica 0 stops at position 510, inside an object of log 7. Its peers continue as log 8 through
// position 4000, and trim the entries after 510. Every request hash is zero.
class GapInsideParentObjectTest : public ArchiveProofTest {
 protected:
  static constexpr PositionRange kLastSegmentRange{{506}, {510}};  // Of replica 0.

  void SetUp() override {
    hasher = [](Position /*position*/, ByteView entries) -> Result<std::vector<Hash128>> {
      return std::vector<Hash128>(count_entries(entries).value_or(0));
    };
    for (Replica& replica : replicas) replica.request_hash = Hash128();
    ASSERT_TRUE(open_replica(0) && commit_with_hashes(0, 505) && commit_with_hashes(0, 510));
    stop_replica(0);
    for (const ReplicaIndex index : {1U, 2U})
      ASSERT_TRUE(open_replica(index) && commit_with_hashes(index, 1000) &&
                  wait_for_archive(index));
    for (Replica& replica : replicas) replica.log = {.id = 8, .replaced_ids = {7}};
    for (const ReplicaIndex index : {1U, 2U}) {
      ASSERT_TRUE(commit_with_hashes(index, 4000) && wait_for_archive(index) &&
                  wait_for_trim(index, 3000));
    }
  }

  bool commit_with_hashes(ReplicaIndex index, uint64_t last) {
    History& history = *replicas[index].history;
    while (history.get_last_position().value < last) {
      append_through(index, history.get_last_position().value + 1);
      history.set_request_hash({});
    }
    return commit_checkpoint(index, last);
  }

  void expect_recovery() {
    ASSERT_TRUE(commit_with_hashes(0, 4010));
    EXPECT_TRUE(wait_until([&] { return get_metric(0, "history_missing_entries") == 0; }));
    EXPECT_TRUE(wait_for_archive(0));
    EXPECT_TRUE(wait_for_trim(0, 3000));
    EXPECT_EQ(get_metric(0, "history_archive_failing"), 0);
    for (const ReplicaIndex index : {0U, 1U})
      EXPECT_TRUE(check_entries(get_source(index), {{1}, {4000}}));
  }
};

TEST_F(GapInsideParentObjectTest, ReplicaForksBeforeTheGap) {
  ASSERT_TRUE(open_replica(0));
  transfer_state(0, 4000);
  expect_recovery();
}

// After a restart, only the missing position 511 can tie the last segment to log 8.
TEST_F(GapInsideParentObjectTest, ComparisonsEndBeforeAnUnlinkedSegment) {
  replicas[0].checkpoint_position = {4000};
  replicas[0].inherited_ranges = {{.positions = kLastSegmentRange}};
  ASSERT_TRUE(open_replica(0));
  ASSERT_FALSE(check_entries(get_source(0, /*is_archive_allowed=*/false), kLastSegmentRange));
  expect_recovery();
}

}  // namespace
}  // namespace cidrel
