#pragma once

#include <algorithm>
#include <cstdint>
#include <memory>
#include <vector>

#include "base/huge_page_allocator.h"
#include "base/prefetch.h"
#include "dedup/bucket_group.h"
#include "dedup/run.h"

namespace cidrel {

// Names a run within one process.
using RunId = uint64_t;

struct IdentifiedRun {
  RunId id = 0;
  std::shared_ptr<const Run> run;
};

// Selects the keys of a shard: those whose first `shard_bits` bits equal `shard_index`.
struct ShardRange {
  uint32_t prefix_bits = 0;     // The filter stores this many leading bits of each key.
  uint32_t collision_bits = 0;  // A lookup compares this many.
  uint32_t shard_bits = 0;
  uint64_t shard_index = 0;
  CIDREL_FIELDS(prefix_bits, collision_bits, shard_bits, shard_index)
  bool operator==(const ShardRange&) const = default;
};

// An immutable multimap from key prefixes to runs, which never omits the run of a key. With N keys
// in all shards, an absent key matches with probability N / 2^prefix_bits.
//
// It is a static quotient filter. The leading bits of a prefix select a bucket, and an entry holds
// the remaining bits and a run's tag. A lookup reads one group, which locates the bucket's entries,
// and then those entries: two cache lines for any number of runs. Since the prefixes can be decoded
// again, adding or removing a run reads no other run from disk.
class FilterShard {
 public:
  struct Bucket {
    uint64_t value;  // Of the key, with tag 0.
    const BucketGroup* group;
    uint32_t index_in_group;
    uint32_t first_rank;
  };

  // Returns the filter of `runs`. Those that `previous`, which may be null, lacks are read from
  // disk. Returns null after setting `failure`.
  static std::shared_ptr<const FilterShard> build(const ShardRange& range,
                                                  const std::vector<IdentifiedRun>& runs,
                                                  const FilterShard* previous,
                                                  std::optional<ReadFailure>& failure);

  // `runs` are those of build(). The file names them by their digests.
  Status write_file(FileSystem& file_system, const std::string& path, const ShardRange& range,
                    const std::vector<IdentifiedRun>& runs) const;
  // The entries of a run that is not among `runs` get the RunId 0, which no run has.
  static Result<std::shared_ptr<FilterShard>> read_file(FileSystem& file_system,
                                                        const std::string& path,
                                                        const ShardRange& range,
                                                        const std::vector<IdentifiedRun>& runs);
  // They exclude those of the supplement.
  const std::vector<RunId>& get_run_ids() const { return run_ids_; }
  // The filter of the runs that were added since the shard was written, or null. A lookup must
  // search both.
  const FilterShard* get_supplement() const { return supplement_.get(); }
  void set_supplement(std::shared_ptr<const FilterShard> shard) { supplement_ = std::move(shard); }

  // A lookup has three steps, so that a caller can overlap the cache misses of many.
  Bucket locate_group(const DedupKey& key) const {
    const uint64_t value = get_value(key);
    const auto bucket_index = static_cast<uint32_t>(value >> entry_bits_);
    const BucketGroup* group = &get_group(bucket_index / group_bucket_count_);
    prefetch_line(group);
    return {value, group, bucket_index % group_bucket_count_, 0};
  }
  void locate_entries(Bucket& bucket) const {
    bucket.first_rank = bucket.group->find_first_rank(bucket.index_in_group);
    const uint8_t* entry = &storage_[get_bit_offset(*bucket.group, bucket.first_rank) / 8];
    prefetch_line(entry);
    prefetch_line(entry + kPaddingBytes - 1);
  }
  // Calls `visit(RunId, bool may_hold_key)` for each key that collides with the bucket's key.
  template <typename Visitor>
  void visit_matches(const Bucket& bucket, Visitor visit) const {
    const auto visit_difference = [&](uint64_t difference) {
      visit(run_ids_[difference & ((uint64_t{1} << tag_bits_) - 1)], difference >> tag_bits_ == 0);
    };
    const uint64_t first_match = bucket.value & entry_mask_;
    uint32_t rank = bucket.first_rank;
    for (; rank < get_group_capacity() && bucket.group->has_entry(bucket.index_in_group, rank);
         ++rank) {
      const uint64_t difference = load_entry(get_bit_offset(*bucket.group, rank)) ^ first_match;
      if (difference >> ignored_bits_ == 0) [[unlikely]] {
        visit_difference(difference);
      }
    }
    if (rank == get_group_capacity()) [[unlikely]] {
      for (auto value =
               std::ranges::lower_bound(overflow_, bucket.value >> ignored_bits_ << ignored_bits_);
           value != overflow_.end() && (*value ^ bucket.value) >> ignored_bits_ == 0; ++value) {
        visit_difference(*value ^ bucket.value);
      }
    }
  }

  uint64_t get_memory_bytes() const;

 private:
  class Builder;
  struct FileMetadata;

  // After the last entry. A lookup rarely reads more than this from the start of its bucket.
  static constexpr size_t kPaddingBytes = 16;

  void set_bit_counts(const ShardRange& range, uint32_t tag_bits, uint32_t entry_bits);
  const BucketGroup& get_group(uint64_t index) const {
    return reinterpret_cast<const BucketGroup*>(storage_.data())[index];
  }
  BucketGroup& get_group(uint64_t index) {
    return reinterpret_cast<BucketGroup*>(storage_.data())[index];
  }
  uint32_t get_group_capacity() const { return BucketGroup::kBitCount - group_bucket_count_; }
  uint64_t get_bit_offset(const BucketGroup& group, uint32_t rank) const {
    return first_entry_bit_ + uint64_t{group.get_first_entry() + rank} * entry_bits_;
  }
  // A value is a prefix without the shard's bits, followed by a tag. Its low `entry_bits_` bits are
  // the entry, and the others are the bucket's index.
  uint64_t get_value(const DedupKey& key) const {
    return (key.low << shard_bits_) >> (64 - local_prefix_bits_) << tag_bits_;
  }
  uint64_t load_entry(uint64_t bit_offset) const {
    uint64_t word = 0;
    std::memcpy(&word, &storage_[bit_offset / 8], sizeof(word));
    return word >> (bit_offset % 8) & entry_mask_;
  }

  uint32_t shard_bits_ = 0;
  uint32_t local_prefix_bits_ = 0;
  uint32_t tag_bits_ = 0;
  uint32_t ignored_bits_ = 0;  // The low bits of a value, in which colliding keys may differ.
  uint32_t entry_bits_ = 0;
  uint64_t entry_mask_ = 0;
  uint32_t group_bucket_count_ = 0;
  uint64_t first_entry_bit_ = 0;
  std::shared_ptr<const FilterShard> supplement_;
  // The groups and then the entries. Each further block would waste part of a huge page.
  HugePageVector<uint8_t> storage_;
  std::vector<uint64_t> overflow_;  // Sorted values that did not fit in their group.
  std::vector<RunId> run_ids_;      // By tag.
};

}  // namespace cidrel
