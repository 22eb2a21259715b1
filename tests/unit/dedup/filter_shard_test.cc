#include "dedup/filter_shard.h"

#include <gtest/gtest.h>

#include <cmath>

#include "dedup/filter_store.h"
#include "support/simulated_file_system.h"

namespace cidrel::simulation {
namespace {

TEST(BucketGroupTest, LocatesEveryBucketOfAFullGroup) {
  Random random(1);
  for (uint32_t bucket_count = 1; bucket_count <= BucketGroup::kBitCount; ++bucket_count) {
    std::vector<uint32_t> buckets(BucketGroup::kBitCount - bucket_count);
    std::ranges::generate(buckets, [&] { return random.draw_below(bucket_count); });
    std::ranges::sort(buckets);
    BucketGroup group;
    const auto first_entry = static_cast<uint32_t>(random.draw_bits());
    group.set_first_entry(first_entry);
    for (uint32_t rank = 0; rank < buckets.size(); ++rank) group.add_entry(buckets[rank], rank);

    ASSERT_EQ(group.get_first_entry(), first_entry);
    for (uint32_t bucket = 0; bucket < bucket_count; ++bucket) {
      ASSERT_EQ(group.find_first_rank(bucket),
                std::ranges::lower_bound(buckets, bucket) - buckets.begin());
    }
    std::vector<uint32_t> visited_buckets;
    group.visit_entries([&](uint32_t bucket, uint32_t) { visited_buckets.push_back(bucket); });
    ASSERT_EQ(visited_buckets, buckets);
  }
}

class FilterShardTest : public testing::Test {
 protected:
  static constexpr uint32_t kPrefixBits = 44;

  // Rebuilds the filter from itself and a new run, whose keys start with `zero_bits` 0 bits.
  void add_run(size_t key_count, uint32_t zero_bits = 0) {
    std::vector<DedupKey>& keys = keys_by_run_.emplace_back(key_count);
    for (DedupKey& key : keys) key.low = scheduler_.get_random().draw_bits() >> zero_bits;
    std::ranges::sort(keys);
    ASSERT_TRUE(disk_.create_directories("/index"));
    auto writer = RunWriter::create(disk_, "/index", std::to_string(runs_.size()), 8192);
    for (const DedupKey& key : keys) ASSERT_TRUE(writer->append({key, {Position{1}}}));
    runs_.push_back({runs_.size(), *writer->finish(0)});
    std::optional<ReadFailure> failure;
    filter_ = FilterShard::build({kPrefixBits, kPrefixBits}, runs_, filter_.get(), failure);
    ASSERT_FALSE(failure);
  }

  void expect_one_match_for_each_key() const {
    for (const IdentifiedRun& run : runs_) {
      for (const DedupKey& key : keys_by_run_[run.id]) {
        FilterShard::Bucket bucket = filter_->locate_group(key);
        filter_->locate_entries(bucket);
        std::vector<RunId> ids;
        filter_->visit_matches(bucket, [&](RunId id, bool) { ids.push_back(id); });
        ASSERT_EQ(ids, std::vector{run.id});
      }
    }
  }

  Scheduler scheduler_{1};
  SimulatedFileSystem disk_{scheduler_};
  std::vector<std::vector<DedupKey>> keys_by_run_;
  std::vector<IdentifiedRun> runs_;
  std::shared_ptr<const FilterShard> filter_;
};

TEST_F(FilterShardTest, LoadDropsTheEntriesOfAnExpiredRun) {
  for (int run = 0; run < 8; ++run) add_run(10'000);
  const FilterFiles files{&disk_, "/filters"};
  const ShardRange range{kPrefixBits, kPrefixBits};
  ASSERT_TRUE(files.write_shard(/*tier=*/3, range, *filter_, runs_));
  const uint64_t stored_bytes = filter_->get_memory_bytes();
  runs_.erase(runs_.begin());
  std::vector<RunId> stored_ids;
  std::optional<ReadFailure> failure;
  filter_ = files.load_shard(/*tier=*/3, range, runs_, stored_ids, failure);
  ASSERT_TRUE(filter_);
  EXPECT_LT(filter_->get_memory_bytes(), stored_bytes * 15 / 16);
  expect_one_match_for_each_key();
}

TEST_F(FilterShardTest, NeedsUnderTwoAndAHalfBitsForEachKeyBeyondItsRemainderAndTag) {
  constexpr double kKeyCount = 200'000;
  constexpr double kTagBits = 2;
  for (int run = 0; run < 4; ++run) add_run(kKeyCount / 4);
  expect_one_match_for_each_key();
  EXPECT_LT(8 * filter_->get_memory_bytes() / kKeyCount,
            kPrefixBits - std::log2(kKeyCount) + kTagBits + 2.5);
}

TEST_F(FilterShardTest, KeepsTheKeysThatOverflowTheirGroups) {
  add_run(20'000, 2);
  add_run(2000, 10);
  add_run(20'000);
  expect_one_match_for_each_key();
}

}  // namespace
}  // namespace cidrel::simulation
