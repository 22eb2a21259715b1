#include "dedup/filter_snapshot.h"

#include <array>

namespace cidrel {

void FilterSnapshot::add_tier(const TierFilter& filter) {
  if (filter.get_memory_bytes() == 0) return;
  Tier tier{filter.get_range(0).shard_bits};
  tier.shards.reserve(filter.get_shard_count());
  for (uint64_t index = 0; index < filter.get_shard_count(); ++index)
    tier.shards.push_back(filter.get_shard(index));
  tiers_.push_back(std::move(tier));
}

void FilterSnapshot::find_matches(std::span<const DedupKey> keys,
                                  std::vector<FilterMatch>& matches) const {
  // Enough lookups in flight to use the CPU's line fill buffers, and few enough to stay cached.
  constexpr size_t kPipelinedKeyCount = 32;
  constexpr size_t kMaxProbesPerKey = size_t{2} * kTierCount;  // A shard and its supplement.
  struct Probe {
    const FilterShard* shard;
    size_t key_index;
    FilterShard::Bucket bucket;
  };
  std::array<Probe, kPipelinedKeyCount * kMaxProbesPerKey> storage;
  for (size_t begin = 0; begin < keys.size(); begin += kPipelinedKeyCount) {
    const size_t end = std::min(begin + kPipelinedKeyCount, keys.size());
    size_t probe_count = 0;
    for (size_t key_index = begin; key_index < end; ++key_index) {
      const DedupKey& key = keys[key_index];
      for (const Tier& tier : tiers_) {
        const FilterShard* shard = tier.shards[key.low >> 1 >> (63 - tier.shard_bits)].get();
        for (; shard != nullptr; shard = shard->get_supplement())
          storage[probe_count++] = {shard, key_index, shard->locate_group(key)};
      }
    }
    const std::span probes(storage.data(), probe_count);
    for (Probe& probe : probes) probe.shard->locate_entries(probe.bucket);
    for (const Probe& probe : probes) {
      probe.shard->visit_matches(probe.bucket, [&](RunId id, bool may_hold_key) {
        matches.push_back({probe.key_index, id, may_hold_key});
      });
    }
  }
}

}  // namespace cidrel
