#pragma once

#include <memory>
#include <span>
#include <vector>

#include "dedup/tier_filter.h"

namespace cidrel {

struct FilterMatch {
  size_t key_index;
  RunId run_id;
  bool may_hold_key;  // Otherwise the run has only a colliding key.
};

// The shards of all tiers at one time. Any thread may search it.
class FilterSnapshot {
 public:
  void add_tier(const TierFilter& filter);
  // Appends the runs that hold a key which collides with each of `keys`, in the order of the keys.
  // The ID of a removed run may be among them.
  void find_matches(std::span<const DedupKey> keys, std::vector<FilterMatch>& matches) const;

 private:
  struct Tier {
    uint32_t shard_bits = 0;
    std::vector<std::shared_ptr<const FilterShard>> shards;
  };

  std::vector<Tier> tiers_;
};

}  // namespace cidrel
