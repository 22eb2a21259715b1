#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "dedup/filter_shard.h"
#include "dedup/options.h"

namespace cidrel {

inline constexpr uint32_t kTierCount = 4;

// Runs of `tier` have fewer than 2^result records, except in the last tier.
uint32_t get_tier_size_bits(const DedupOptions& options, uint32_t tier);

// The filter of all runs of one tier. It is split by key prefix into shards that are replaced one
// at a time, so an update needs little extra memory. Each set of runs has a version.
class TierFilter {
 public:
  struct Update {
    ShardRange range;
    uint64_t version = 0;
    std::shared_ptr<const FilterShard> previous;
  };

  TierFilter(const DedupOptions& options, uint32_t tier);

  // Returns null for a shard without runs.
  const std::shared_ptr<const FilterShard>& get_shard(uint64_t index) const {
    return shards_[index].filter;
  }
  ShardRange get_range(uint64_t index) const {
    return {prefix_bits_, collision_bits_, shard_bits_, index};
  }

  // Declares that the set of runs has changed, and returns the new version.
  uint64_t advance_version() { return ++version_; }
  // Every shard has at least this version.
  uint64_t get_complete_version() const { return complete_version_; }
  bool is_current() const { return complete_version_ == version_; }

  // Reserves the most outdated shard for which no update is under way.
  std::optional<Update> begin_update();
  // Returns the replaced shard.
  std::shared_ptr<const FilterShard> finish_update(const ShardRange& range, uint64_t version,
                                                   std::shared_ptr<const FilterShard> filter);
  void abandon_update(const ShardRange& range) { shards_[range.shard_index].is_updating = false; }
  void abandon_all_updates() {
    for (Shard& shard : shards_) shard.is_updating = false;
  }

  uint64_t count_current_shards() const {
    return std::ranges::count(shards_, version_, &Shard::version);
  }
  uint64_t get_shard_count() const { return shards_.size(); }
  uint64_t get_memory_bytes() const { return memory_bytes_; }

 private:
  struct Shard {
    std::shared_ptr<const FilterShard> filter;
    uint64_t version = 0;
    bool is_updating = false;
  };

  uint32_t prefix_bits_;
  uint32_t collision_bits_;
  uint32_t shard_bits_;
  std::vector<Shard> shards_;
  uint64_t version_ = 0;
  uint64_t complete_version_ = 0;
  uint64_t memory_bytes_ = 0;
};

}  // namespace cidrel
