#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>
#include <memory>
#include <vector>

#include "base/huge_page_allocator.h"
#include "base/prefetch.h"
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
    uint64_t bit_offset;
    uint32_t entry_count;
  };

  // Returns the filter of `runs`. Those that `previous`, which may be null, lacks are read from
  // disk. Returns null after setting `failure`.
  static std::shared_ptr<const FilterShard> build(const ShardRange& range,
                                                  const std::vector<IdentifiedRun>& runs,
                                                  const FilterShard* previous,
                                                  std::optional<ReadFailure>& failure);

  // A lookup has three steps, so that a caller can overlap the cache misses of many.
  void prefetch_group(const DedupKey& key) const {
    prefetch_line(&groups_[(get_value(key) >> entry_bits_) / kGroupBuckets]);
  }
  Bucket locate_bucket(const DedupKey& key) const {
    const uint64_t value = get_value(key);
    const uint64_t bucket_index = value >> entry_bits_;
    const Group& group = groups_[bucket_index / kGroupBuckets];
    const uint32_t index_in_group = bucket_index % kGroupBuckets;
    const Bucket bucket{
        value, uint64_t{group.first_entry + group.sum_counts(index_in_group)} * entry_bits_,
        group.get_count(index_in_group)};
    prefetch_line(&entries_[bucket.bit_offset / 8]);
    prefetch_line(&entries_[(bucket.bit_offset + bucket.entry_count * entry_bits_) / 8]);
    return bucket;
  }
  // Calls `visit(RunId, bool may_hold_key)` for each key that collides with the bucket's key.
  template <typename Visitor>
  void visit_matches(const Bucket& bucket, Visitor visit) const {
    const auto visit_difference = [&](uint64_t difference) {
      visit(run_ids_[difference & ((uint64_t{1} << tag_bits_) - 1)], difference >> tag_bits_ == 0);
    };
    const uint64_t first_match = bucket.value & entry_mask_;
    for (uint32_t index = 0; index < bucket.entry_count; ++index) {
      const uint64_t difference = load_entry(bucket.bit_offset + index * entry_bits_) ^ first_match;
      if (difference >> ignored_bits_ == 0) [[unlikely]] {
        visit_difference(difference);
      }
    }
    if (bucket.entry_count == kMaxBucketEntries) [[unlikely]] {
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

  static constexpr uint32_t kGroupBuckets = 120;
  static constexpr uint32_t kMaxBucketEntries = 15;

  // The entry counts of kGroupBuckets buckets, in 4 bits each.
  struct alignas(kCacheLineBytes) Group {
    std::array<uint8_t, kGroupBuckets / 2> counts{};
    uint32_t first_entry = 0;

    uint32_t get_count(uint32_t index) const { return counts[index / 2] >> (index % 2 * 4) & 15; }
    // Returns the sum of the counts before `index`.
    uint32_t sum_counts(uint32_t index) const {
      using Vector = uint8_t __attribute__((vector_size(16)));
      constexpr Vector kOffsets = {0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15};
      constexpr uint64_t kBytes = 0x00ff00ff00ff00ff;
      const auto end_offset = static_cast<uint8_t>(index / 2);
      Vector offsets = kOffsets;
      Vector sums{};  // Each is at most 120, so two fit in a byte.
      for (const Vector& pairs : std::bit_cast<std::array<Vector, 4>>(*this)) {
        sums += ((pairs & 15) + (pairs >> 4)) & std::bit_cast<Vector>(offsets < end_offset);
        offsets += 16;
      }
      const auto words = std::bit_cast<std::array<uint64_t, 2>>(sums);
      const uint64_t word = words[0] + words[1];
      return ((((word & kBytes) + (word >> 8 & kBytes)) * 0x0001000100010001) >> 48) +
             (counts[index / 2] & 15) * (index % 2);
    }
  };

  // A value is a prefix without the shard's bits, followed by a tag. Its low `entry_bits_` bits are
  // the entry, and the others are the bucket's index.
  uint64_t get_value(const DedupKey& key) const {
    return (key.low << shard_bits_) >> (64 - local_prefix_bits_) << tag_bits_;
  }
  uint64_t load_entry(uint64_t bit_offset) const {
    uint64_t word = 0;
    std::memcpy(&word, &entries_[bit_offset / 8], sizeof(word));
    return word >> (bit_offset % 8) & entry_mask_;
  }

  uint32_t shard_bits_ = 0;
  uint32_t local_prefix_bits_ = 0;
  uint32_t tag_bits_ = 0;
  uint32_t ignored_bits_ = 0;  // The low bits of a value, in which colliding keys may differ.
  uint32_t entry_bits_ = 0;
  uint64_t entry_mask_ = 0;
  HugePageVector<Group> groups_;
  HugePageVector<uint8_t> entries_;
  std::vector<uint64_t> overflow_;  // Sorted values that did not fit in their bucket.
  std::vector<RunId> run_ids_;      // By tag.
};

}  // namespace cidrel
