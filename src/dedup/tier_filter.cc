#include "dedup/tier_filter.h"

#include <bit>

namespace cidrel {

uint32_t get_tier_size_bits(const DedupOptions& options, uint32_t tier) {
  return options.first_tier_size_bits + tier * std::bit_width(options.merge_fan_in - 1);
}

TierFilter::TierFilter(const DedupOptions& options, uint32_t tier)
    : prefix_bits_(tier + 1 < kTierCount ? options.collision_prefix_bits
                                         : options.last_tier_prefix_bits),
      collision_bits_(options.collision_prefix_bits),
      shard_bits_(std::max(get_tier_size_bits(options, tier), options.filter_shard_size_bits) -
                  options.filter_shard_size_bits),
      shards_(size_t{1} << shard_bits_) {}

std::optional<TierFilter::Update> TierFilter::begin_update() {
  if (is_current()) return std::nullopt;
  const auto shard = std::ranges::min_element(shards_, {}, [this](const Shard& candidate) {
    return candidate.is_updating ? version_ : candidate.version;
  });
  if (shard->is_updating || shard->version == version_) return std::nullopt;
  shard->is_updating = true;
  const auto shard_index = static_cast<uint64_t>(shard - shards_.begin());
  return Update{get_range(shard_index), version_, shard->filter};
}

std::shared_ptr<const FilterShard> TierFilter::finish_update(
    const ShardRange& range, uint64_t version, std::shared_ptr<const FilterShard> filter) {
  if (filter != nullptr) memory_bytes_ += filter->get_memory_bytes();
  Shard replaced = std::exchange(shards_[range.shard_index], {std::move(filter), version});
  if (replaced.filter != nullptr) memory_bytes_ -= replaced.filter->get_memory_bytes();
  complete_version_ = std::ranges::min_element(shards_, {}, &Shard::version)->version;
  return std::move(replaced.filter);
}

}  // namespace cidrel
