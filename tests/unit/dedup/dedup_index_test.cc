#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <numeric>

#include "base/coverage.h"
#include "unit/dedup/index_model.h"

namespace cidrel::simulation {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::IsEmpty;

// Inserts and seals `seal_count` groups of new keys, letting background work finish after each.
void fill_index(IndexModel& model, int seal_count, int records_per_seal = 20) {
  for (int seal = 0; seal < seal_count; ++seal) {
    for (int count = 0; count < records_per_seal; ++count) {
      model.insert(IndexModel::make_key(model.get_last_position().value));
    }
    model.seal();
    ASSERT_TRUE(model.wait_until_idle());
  }
}

TEST(DedupIndexTest, MatchesModelUnderRandomOperationsAndCrashes) {
  for (uint64_t seed = 1; seed <= 90; ++seed) {
    SCOPED_TRACE(seed);
    IndexModel model(seed, DedupOptions::make_tiny(), "/filters");
    model.has_periods = seed > 60;
    Random& random = model.scheduler.get_random();
    model.window_size = random.draw_choice<uint64_t>({0, 0, 40, 700});
    model.runners.set_mean_delay(random.draw_log_uniform(1us, 500us));
    const uint64_t key_count = random.draw_log_uniform(50, 50'000);
    // Some runs have keys that agree in the bits which filters, block indexes or buckets use.
    const uint64_t low_mask = random.draw_choice<uint64_t>({~0ULL, ~0ULL, 0xc0000000000000ff, 0});
    const uint64_t high_mask = random.draw_choice<uint64_t>({~0ULL, ~0ULL, 0xffff0000});
    const auto draw_key = [&] {
      const DedupKey key = IndexModel::make_key(random.draw_below(key_count));
      return DedupKey{seed % 2 == 0 ? key.low & low_mask : key.low | ~low_mask,
                      key.high & high_mask};
    };
    for (int step = 0; step < (low_mask == ~0ULL ? 1500 : 300); ++step) {
      model.run_operation(random.draw_below(256), draw_key);
    }
    ASSERT_TRUE(model.check_all_keys());
    ASSERT_TRUE(model.index->get_fatal_status());
    EXPECT_THAT(model.index->take_damaged_files(), IsEmpty());

    // No file may leak.
    ASSERT_TRUE(model.wait_until_idle());
    model.index->reset({});
    model.checkpoint_files.clear();
    ASSERT_TRUE(model.wait_until_idle());
    model.remove_obsolete_files();
    EXPECT_THAT(model.disk.list_files(), IsEmpty());
  }
  for (const std::string name :
       {"collision_near_threshold", "filter_bucket_overflow", "lookup_discarded", "merge_finished",
        "rollback_across_tables", "run_expired", "runs_moved", "superseded_record_dropped"}) {
    EXPECT_GT(get_probe_hit_counts().at("dedup." + name), 0) << name;
  }
}

TEST(DedupIndexTest, SurvivesPowerLossAtEveryOperationOfSealAndMerge) {
  bool has_crashed = true;
  uint64_t operation_count = 0;
  for (; has_crashed; ++operation_count) {
    IndexModel model(operation_count);
    fill_index(model, 8);
    model.disk.crash_after(operation_count);
    // The ninth run starts a move to the second tier, and that a merge there.
    fill_index(model, 2);
    has_crashed = model.disk.is_crashed();
    model.restart_after_power_loss();
    ASSERT_GE(model.checkpoint_position.value, 160);
    ASSERT_TRUE(model.check_all_keys());
  }
  EXPECT_GT(operation_count, 15);
}

TEST(DedupIndexTest, SealOmitsSpeculativeRecords) {
  IndexModel model(1);
  for (uint64_t number = 0; number < 100; ++number) model.insert(IndexModel::make_key(number));
  model.seal(60);
  ASSERT_TRUE(model.wait_until_idle());
  model.restart_after_power_loss();
  const std::vector keys{IndexModel::make_key(39), IndexModel::make_key(40)};
  ASSERT_TRUE(model.check_keys(keys));
  EXPECT_EQ(model.index->find(keys[0])->position, Position{40});
  EXPECT_EQ(model.index->find(keys[1]), std::nullopt);
}

TEST(DedupIndexTest, PrefetchResolvesLookupBeforeItIsNeeded) {
  IndexModel model(1);
  fill_index(model, 10);
  EXPECT_FALSE(model.index->prepare_lookups(std::vector{IndexModel::make_key(1)}));
  const std::vector keys{IndexModel::make_key(2)};
  model.index->prefetch(keys);
  ASSERT_TRUE(model.wait_until_idle());
  EXPECT_TRUE(model.index->prepare_lookups(keys));
}

TEST(DedupIndexTest, DeferredKeyWaitsForNoReadAndIsReadOnlyOnDemand) {
  IndexModel model(1);
  fill_index(model, 10);
  const std::vector keys{IndexModel::make_key(1)};
  const std::vector<uint8_t> is_deferrable{1};
  EXPECT_TRUE(model.index->prepare_lookups(keys, {}, {is_deferrable}));
  EXPECT_EQ(model.index->find_collision(keys[0], {}), Collision::kPending);
  ASSERT_TRUE(model.wait_until_idle());
  EXPECT_EQ(model.index->count_disk_lookups(), 0);
  EXPECT_EQ(model.check_collisions(keys, {}, true), 1);
  ASSERT_TRUE(model.wait_until_idle());
  EXPECT_EQ(model.check_collisions(keys, {}, true), 0);
  EXPECT_EQ(model.index->count_disk_lookups(), 1);
}

// Tiny, but with no collisions between different keys.
DedupOptions make_precise_options() {
  DedupOptions options = DedupOptions::make_tiny();
  options.collision_prefix_bits = options.last_tier_prefix_bits = 44;
  return options;
}

// Looks up the deferrable key of `number`, as a leader does. Returns whether it is deferred.
bool is_deferred(IndexModel& model, uint64_t number) {
  return model.check_collisions({IndexModel::make_key(number)}, {}, true) == 1;
}

TEST(DedupIndexTest, EachOfManyDeferredKeysIsReadOnceWhileTablesAreReleased) {
  constexpr uint64_t kKeyCount = 200;
  const DedupOptions options = make_precise_options();
  IndexModel model(1, options);
  fill_index(model, 20);
  std::vector<uint64_t> numbers(kKeyCount);
  std::iota(numbers.begin(), numbers.end(), 0);
  for (uint64_t round = 0; round <= kKeyCount / options.max_cached_lookups + 1; ++round) {
    std::erase_if(numbers, [&](uint64_t number) { return !is_deferred(model, number); });
    fill_index(model, 2);
  }
  EXPECT_THAT(numbers, IsEmpty());
  EXPECT_EQ(model.index->count_disk_lookups(), kKeyCount);
}

TEST(DedupIndexTest, ReservationsOfCommandsThatDoNotReturnExpire) {
  const DedupOptions options = make_precise_options();
  IndexModel model(1, options);
  fill_index(model, 10);
  for (uint64_t number = 0; number <= options.max_cached_lookups; ++number) {
    ASSERT_TRUE(is_deferred(model, number));
  }
  for (const Duration elapsed : {0ms, 999ms, 1000ms}) {
    ASSERT_TRUE(model.wait_until_idle());
    EXPECT_EQ(model.index->count_disk_lookups(), options.max_cached_lookups);
    model.index->expire_reservations(MonotonicTime() + elapsed);
    EXPECT_TRUE(is_deferred(model, options.max_cached_lookups));
  }
  ASSERT_TRUE(model.wait_until_idle());
  EXPECT_FALSE(is_deferred(model, options.max_cached_lookups));
}

TEST(DedupIndexTest, ReservedOutcomeIsDroppedOnceANewerRecordLeavesMemory) {
  IndexModel model(1, make_precise_options());
  fill_index(model, 10);
  ASSERT_TRUE(is_deferred(model, 0));
  model.insert(IndexModel::make_key(0));
  fill_index(model, 10);
  EXPECT_TRUE(model.check_keys({IndexModel::make_key(0)}));
}

TEST(DedupIndexTest, LacksCapacityWhileFilterUpdatesAreStalled) {
  const DedupOptions options = DedupOptions::make_tiny();
  IndexModel model(1, options);
  fill_index(model, 2);
  model.runners.suspend_runners("dedup-filter", model.scheduler.get_time() + 10s);
  for (uint32_t seal = 0; seal < options.max_unsearchable_seals; ++seal) {
    EXPECT_TRUE(model.index->has_capacity());
    model.insert(IndexModel::make_key(1000 + seal));
    model.seal();
    model.scheduler.run_for(1s);
  }
  EXPECT_FALSE(model.index->has_capacity());
  ASSERT_TRUE(model.wait_until_idle());
  EXPECT_TRUE(model.index->has_capacity());
  EXPECT_TRUE(model.check_all_keys());
}

// Tiny, but the first tier merges up to 127 records before it moves them.
DedupOptions make_merging_options() {
  DedupOptions options = DedupOptions::make_tiny();
  options.first_tier_size_bits = 7;
  return options;
}

// Seals runs while the index has capacity. Returns their count.
size_t seal_until_paused(IndexModel& model, size_t max_count, size_t records_per_seal = 1) {
  size_t count = 0;
  for (; count < max_count && model.index->has_capacity(); ++count) {
    for (size_t index = 0; index < records_per_seal; ++index) {
      model.insert(IndexModel::make_key(model.get_last_position().value));
    }
    model.seal();
    model.scheduler.run_for(100ms);
  }
  return count;
}

TEST(DedupIndexTest, RunCountIsBoundedWhileMergesAreStalled) {
  IndexModel model(1);
  model.runners.suspend_runners("dedup-merge", model.scheduler.get_time() + 10s);
  EXPECT_EQ(seal_until_paused(model, 50), 4 * DedupOptions::make_tiny().merge_fan_in);
  ASSERT_TRUE(model.wait_until_idle());
  EXPECT_TRUE(model.index->has_capacity());
  EXPECT_GT(model.index->count_merge_steps(), 0);
  EXPECT_TRUE(model.check_all_keys());
}

TEST(DedupIndexTest, FailedMergeEndsThePauseAndItsBacklogAdmitsFurtherRuns) {
  IndexModel model(1, make_merging_options());
  model.runners.suspend_runners("dedup-merge", model.scheduler.get_time() + 10s);
  ASSERT_LT(seal_until_paused(model, 50), 50);
  const std::string path = IndexModel::get_path(model.checkpoint_files.front());
  ASSERT_TRUE(model.disk.rename_file(path, path + ".moved"));
  ASSERT_TRUE(model.wait_until_idle());
  EXPECT_EQ(seal_until_paused(model, 30), 30);

  ASSERT_TRUE(model.disk.rename_file(path + ".moved", path));
  model.runners.suspend_runners("dedup-merge", model.scheduler.get_time() + 10s);
  EXPECT_EQ(seal_until_paused(model, 30), 2);
  const uint64_t step_count = model.index->count_merge_steps();
  ASSERT_TRUE(model.scheduler.run_until([&] { return model.index->has_capacity(); }));
  EXPECT_EQ(model.index->count_merge_steps(), step_count + 1);
  EXPECT_TRUE(model.check_all_keys());
}

TEST(DedupIndexTest, FailedFilterUpdateEndsThePauseForAMerge) {
  IndexModel model(1);
  model.runners.suspend_runners("dedup-merge", model.scheduler.get_time() + 10s);
  seal_until_paused(model, 4 * DedupOptions::make_tiny().merge_fan_in - 1);
  model.runners.suspend_runners("dedup-filter", model.scheduler.get_time() + 10s);
  ASSERT_EQ(seal_until_paused(model, 2), 1);
  model.disk.truncate_file(IndexModel::get_path(model.checkpoint_files.back()), 0);
  model.scheduler.run_for(20s);
  EXPECT_TRUE(model.index->has_capacity());
}

TEST(DedupIndexTest, LoadBuildsManyShardsInParallel) {
  IndexModel model(1);
  fill_index(model, 200);
  model.restart_after_power_loss();
  model.runners.suspend_runners("dedup-read", model.scheduler.get_time() + 10s);
  model.runners.suspend_runners("dedup-filter", model.scheduler.get_time() + 10s);
  model.scheduler.run_for(5s);
  EXPECT_GE(model.runners.get_pending_count(), 12);
  EXPECT_TRUE(model.check_all_keys());
}

TEST(DedupIndexTest, ResidentRecordsNeedNoReadAfterARestart) {
  const DedupOptions options = make_precise_options();
  IndexModel model(1, options);
  fill_index(model, 40, 5);
  model.restart_after_power_loss();
  for (uint64_t age = 1; age <= options.resident_position_count; ++age)
    EXPECT_FALSE(is_deferred(model, 200 - age)) << age;
  EXPECT_TRUE(is_deferred(model, 0));
}

TEST(DedupIndexTest, ResidentRecordsAreFoundIfTheyExceedTheirMemory) {
  for (uint64_t seed = 1; seed <= 20; ++seed) {
    const DedupOptions options = make_precise_options();
    IndexModel model(seed, options);
    Random& random = model.scheduler.get_random();
    std::vector<Position> positions;  // By key number.
    for (int step = 0; step < 100; ++step) {
      const uint64_t record_count = step / 25 % 2 == 0 ? random.draw_log_uniform(1, 65) : 1;
      for (uint64_t index = 0; index < record_count; ++index) {
        model.insert(IndexModel::make_key(positions.size()), 10, /*shares_position=*/index > 0);
        positions.push_back(model.get_last_position());
      }
      model.seal();
      ASSERT_TRUE(model.wait_until_idle());
      if (random.draw_chance(0.1)) model.restart_after_power_loss();
      for (int check = 0; check < 5; ++check) {
        const uint64_t number = positions.size() - random.draw_log_uniform(1, positions.size());
        if (positions[number] + options.resident_position_count > model.get_last_position()) {
          ASSERT_FALSE(is_deferred(model, number)) << seed << " " << step << " " << number;
        }
      }
    }
  }
}

TEST(DedupIndexTest, RestartReadsNoBlockOfARunThatAStoredFilterCovers) {
  IndexModel model(1, make_precise_options(), "/filters");
  fill_index(model, 400);
  // Later runs join the stored filters, or their supplements.
  for (int round = 0; round < 10; ++round) {
    fill_index(model, 20);
    const std::string path = IndexModel::get_path(model.checkpoint_files.front());
    const Bytes content = model.disk.get_content(path);
    Bytes damaged = content;
    std::fill_n(damaged.begin(), BlockFileReader::open(model.disk, path, {})->get_data_end(), 0);
    ASSERT_TRUE(replace_file_atomically(model.disk, path, damaged));
    model.restart_after_power_loss();
    ASSERT_TRUE(model.scheduler.run_until([&] { return model.index->is_loaded(); }, 1s));
    EXPECT_THAT(model.index->take_damaged_files(), IsEmpty());
    ASSERT_TRUE(replace_file_atomically(model.disk, path, content));
    ASSERT_TRUE(model.check_all_keys());
  }
}

TEST(DedupIndexTest, DamagedOrForeignFiltersAreReplaced) {
  IndexModel other(2, DedupOptions::make_tiny(), "/filters");
  fill_index(other, 100, 19);
  IndexModel model(1, DedupOptions::make_tiny(), "/filters");
  fill_index(model, 100);
  const std::string foreign_path = "/filters/3-0.filter";
  const std::string damaged_path = "/filters/3-1.filter";
  const Bytes foreign = other.disk.get_content(foreign_path);
  Bytes damaged = model.disk.get_content(damaged_path);
  damaged[kBlockHeaderBytes] ^= 1;
  ASSERT_TRUE(replace_file_atomically(model.disk, foreign_path, foreign));
  ASSERT_TRUE(replace_file_atomically(model.disk, damaged_path, damaged));
  ASSERT_TRUE(replace_file_atomically(model.disk, "/filters/3-2.filter",
                                      model.disk.get_content("/filters/3-3.filter")));
  model.restart_after_power_loss();
  EXPECT_TRUE(model.check_all_keys());
  ASSERT_TRUE(model.wait_until_idle());
  EXPECT_NE(model.disk.get_content(foreign_path), foreign);
  EXPECT_TRUE(verify_block_file(model.disk, damaged_path));
}

TEST(DedupIndexTest, RunsAreFirstMergedIntoTheThirdTier) {
  IndexModel model(1);
  fill_index(model, 8);
  EXPECT_EQ(model.index->count_merge_steps(), 0);
  model.restart_after_power_loss();
  ASSERT_TRUE(model.check_all_keys());
  ASSERT_TRUE(model.wait_until_idle());
  // Opening the files counts as one update, and the load builds each tier's filter once.
  EXPECT_EQ(model.index->count_filter_updates(), 3);
  fill_index(model, 2);
  // Seven runs of 20 records exceed the second tier's limit of 128.
  EXPECT_THAT(model.checkpoint_files, testing::SizeIs(4));
  EXPECT_TRUE(model.check_all_keys());
}

TEST(DedupIndexTest, ExpiryOfMovedRunsAddsNoFilterUpdate) {
  IndexModel model(1);
  model.window_size = 200;  // A quarter of it is less than a merge's output.
  fill_index(model, 21);
  const uint64_t update_count = model.index->count_filter_updates();
  const uint64_t step_count = model.index->count_merge_steps();
  fill_index(model, 21);
  // One update for each seal, and one in both tiers for each move.
  EXPECT_EQ(model.index->count_filter_updates() - update_count, 21 + 2 * 7);
  EXPECT_EQ(model.index->count_merge_steps(), step_count);
  EXPECT_TRUE(model.check_all_keys());
  model.reset_to_checkpoint();
  EXPECT_TRUE(model.check_all_keys());
}

TEST(DedupIndexTest, MoveOfDamagedRunIsUndoneAndResumesAfterRepair) {
  IndexModel model(1);
  fill_index(model, 2);
  const DedupFile file = model.checkpoint_files.front();
  const std::string path = IndexModel::get_path(file);
  const Bytes content = model.disk.get_content(path);
  model.disk.truncate_file(path, 0);
  fill_index(model, 20);
  EXPECT_TRUE(model.index->has_capacity());
  EXPECT_THAT(model.index->take_damaged_files(), ElementsAre(file));
  EXPECT_THAT(model.checkpoint_files, testing::SizeIs(22));
  EXPECT_THAT(model.disk.list_files(), testing::SizeIs(22));
  ASSERT_TRUE(replace_file_atomically(model.disk, path, content));
  fill_index(model, 2);
  EXPECT_THAT(model.checkpoint_files, testing::Not(Contains(file)));
  EXPECT_TRUE(model.check_all_keys());
}

TEST(DedupIndexTest, RunCountIsBoundedWhileMergesOfMovedRunsAreStalled) {
  IndexModel model(1);
  model.runners.suspend_runners("dedup-merge", model.scheduler.get_time() + 10s);
  // A merge has 7 inputs and admits 21 further runs, which move three at a time.
  EXPECT_EQ(seal_until_paused(model, 50, 20), 30);
  ASSERT_TRUE(model.wait_until_idle());
  EXPECT_TRUE(model.index->has_capacity());
  EXPECT_TRUE(model.check_all_keys());
}

TEST(DedupIndexTest, MissesRarelyTouchDiskWithDefaultPrecision) {
  IndexModel model(1, {.table_record_count = 1024});
  fill_index(model, 40, 1000);
  size_t pending_count = 0;
  for (uint64_t number = 1'000'000; number < 1'200'000; ++number) {
    pending_count += !model.index->prepare_lookups(std::vector{IndexModel::make_key(number)});
    ASSERT_TRUE(model.wait_until_idle());
  }
  EXPECT_LE(pending_count, 1);
  EXPECT_TRUE(model.check_all_keys());
}

TEST(DedupIndexTest, WindowBoundsDiskAndMemory) {
  IndexModel model(1);
  model.window_size = 1000;
  fill_index(model, 50);
  const uint64_t window_disk_bytes = model.index->get_disk_bytes();
  const uint64_t window_memory_bytes = model.index->get_memory_bytes();
  fill_index(model, 50);
  for (int round = 0; round < 30; ++round) {
    fill_index(model, 7);
    EXPECT_LT(model.index->get_disk_bytes(), window_disk_bytes * 3 / 2);
    EXPECT_LT(model.index->get_memory_bytes(), window_memory_bytes * 3 / 2);
  }
  EXPECT_TRUE(model.check_all_keys());
}

TEST(DedupIndexTest, MergesTheRecordsThatOldBatchesNeedBeyondASmallWindow) {
  IndexModel model(1);
  constexpr uint64_t kWindowSize = 10;
  constexpr uint64_t kMaxBatchAge = 3000;
  for (int seal = 0; seal < 300; ++seal) {
    fill_index(model, 1);
    const Position tail = model.get_last_position();
    model.index->expire_through(tail - std::min(tail.value, kMaxBatchAge + kWindowSize),
                                kWindowSize);
    ASSERT_LT(model.checkpoint_files.size(), 35);
  }
}

TEST(DedupIndexTest, MergedRunStaysWithinItsByteLimit) {
  DedupOptions options = DedupOptions::make_tiny();
  options.max_merge_bytes = 16 << 10;
  IndexModel model(1, options);
  fill_index(model, 100);
  for (const DedupFile& file : model.checkpoint_files) {
    EXPECT_LE(file.digest.size, options.max_merge_bytes);
  }
  EXPECT_LT(model.checkpoint_files.size(), 15);
  EXPECT_TRUE(model.check_all_keys());
}

TEST(DedupIndexTest, DamagedBlockIsPendingUntilRepaired) {
  IndexModel model(1);
  fill_index(model, 10);
  const DedupFile file = model.checkpoint_files.front();
  const std::string path = IndexModel::get_path(file);
  const Bytes content = model.disk.get_content(path);
  model.disk.flip_bit(path, 800);
  EXPECT_FALSE(model.check_all_keys(1s));
  EXPECT_THAT(model.index->take_damaged_files(), ElementsAre(file));
  ASSERT_TRUE(replace_file_atomically(model.disk, path, content));
  EXPECT_TRUE(model.check_all_keys());
}

TEST(DedupIndexTest, NoDamageYieldsWrongAnswerAfterRestart) {
  for (uint64_t seed = 1; seed <= 60; ++seed) {
    IndexModel model(seed);
    Random& random = model.scheduler.get_random();
    fill_index(model, 5);
    const DedupFile file = random.draw_element(model.checkpoint_files);
    const std::string path = IndexModel::get_path(file);
    const Bytes content = model.disk.get_content(path);
    model.restart_after_power_loss();
    if (seed % 4 == 0) {
      model.disk.truncate_file(path, random.draw_below(content.size()));
    } else {
      model.disk.flip_bit(path, random.draw_below(content.size() * 8));
    }
    ASSERT_FALSE(model.check_all_keys(100ms));
    EXPECT_THAT(model.index->take_damaged_files(), ElementsAre(file));
    ASSERT_TRUE(replace_file_atomically(model.disk, path, content));
    ASSERT_TRUE(model.check_all_keys());
  }
}

TEST(DedupIndexTest, MergeOfDamagedRunResumesAfterRepair) {
  IndexModel model(1, make_merging_options());
  fill_index(model, 2);
  const DedupFile file = model.checkpoint_files.front();
  const std::string path = IndexModel::get_path(file);
  const Bytes content = model.disk.get_content(path);
  model.disk.flip_bit(path, 800);
  fill_index(model, 3);
  EXPECT_THAT(model.index->take_damaged_files(), ElementsAre(file));
  EXPECT_THAT(model.checkpoint_files, Contains(file));
  ASSERT_TRUE(replace_file_atomically(model.disk, path, content));
  fill_index(model, 2);
  EXPECT_THAT(model.checkpoint_files, testing::Not(Contains(file)));
  EXPECT_TRUE(model.check_all_keys());
}

TEST(DedupIndexTest, DamagedMergeOutputIsDroppedAndMergedAgain) {
  IndexModel model(1, make_merging_options());
  fill_index(model, 2);
  for (uint64_t number = 40; number < 60; ++number) model.insert(IndexModel::make_key(number));
  model.seal();
  // The merge's output is the fourth file. Its filter has not been built yet.
  std::string path;
  ASSERT_TRUE(model.scheduler.run_until([&] {
    path = model.disk.list_files().back();
    return path.ends_with("-r4");
  }));
  ASSERT_TRUE(model.scheduler.run_until(
      [&] { return model.index->get_disk_bytes() == model.disk.get_used_bytes(); }));
  model.disk.truncate_file(path, 0);
  ASSERT_TRUE(model.wait_until_idle());
  EXPECT_THAT(model.index->take_damaged_files(), testing::SizeIs(1));
  fill_index(model, 2);
  EXPECT_THAT(model.checkpoint_files, testing::SizeIs(3));
  EXPECT_TRUE(model.check_all_keys());
}

TEST(DedupIndexTest, SealWaitsWhileDiskIsFull) {
  IndexModel model(1);
  fill_index(model, 2);
  model.disk.set_capacity(model.disk.get_used_bytes());
  model.insert(IndexModel::make_key(1000));
  model.seal();
  model.scheduler.run_for(1s);
  EXPECT_EQ(model.checkpoint_position, Position{40});
  EXPECT_TRUE(model.check_all_keys());
  model.disk.set_capacity(1 << 20);
  ASSERT_TRUE(model.wait_until_idle());
  EXPECT_EQ(model.checkpoint_position, Position{41});
  EXPECT_TRUE(model.index->get_fatal_status());
}

TEST(DedupIndexTest, ResetKeepsEveryRunThatIsAlreadyLoaded) {
  IndexModel model(1);
  fill_index(model, 2);
  ASSERT_EQ(model.checkpoint_files.size(), 2);
  const uint64_t earlier_count = get_probe_hit_counts().at("dedup.run_retained");
  model.index->reset(model.checkpoint_files);
  EXPECT_EQ(get_probe_hit_counts().at("dedup.run_retained") - earlier_count, 2);
  EXPECT_TRUE(model.check_keys({IndexModel::make_key(0), IndexModel::make_key(39)}));
}

TEST(DedupIndexTest, FailedSyncIsFatal) {
  IndexModel model(1);
  model.disk.fail_next_sync();
  fill_index(model, 2);
  EXPECT_FALSE(model.index->get_fatal_status());
  EXPECT_EQ(model.checkpoint_position, Position{0});
}

TEST(DedupIndexTest, UnknownRunVersionIsFatal) {
  IndexModel model(1);
  DedupFile file{"future"};
  auto writer = BlockFileWriter::create(model.disk, IndexModel::get_path(file), {"dedup", 99});
  file.digest = *writer->finish({});
  model.index->reset({file});
  ASSERT_TRUE(model.wait_until_idle());
  EXPECT_FALSE(model.index->is_loaded());
  ASSERT_FALSE(model.index->get_fatal_status());
  EXPECT_THAT(model.index->get_fatal_status().get_error().message,
              testing::HasSubstr("version 99"));
}

}  // namespace
}  // namespace cidrel::simulation
