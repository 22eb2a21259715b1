#pragma once

#include <cstdint>

namespace cidrel {

// Sizes that only tests change. Replicas may differ in every value except `resident_position_count`
// and `collision_prefix_bits`.
struct DedupOptions {
  uint32_t table_record_count = 1 << 18;  // Capacity of one table of recent records.
  uint32_t cached_table_count = 4;  // Tables that stay in memory, for retries, after their seal.
  // The records of this many of the newest positions are always in memory, also after a restart. A
  // change needs a new batch format version.
  uint32_t resident_position_count = 1 << 17;
  uint64_t id_period_size = 1 << 29;    // The writes after which a leader ends an IdPeriod.
  uint32_t max_unsearchable_seals = 8;  // See DedupIndex::has_capacity().
  uint32_t merge_fan_in = 16;
  uint32_t first_tier_size_bits = 21;  // Runs of the first tier have under 2^this records.
  // Keys that agree in this many leading bits collide, and the filters store that many. One more
  // halves the false positives and costs a bit per ID. A change needs a new batch format version.
  uint32_t collision_prefix_bits = 44;
  uint32_t last_tier_prefix_bits = 49;  // At least `collision_prefix_bits`.
  uint32_t filter_shard_size_bits = 24;
  uint32_t filter_shard_capacity_bits = 31;  // Half of what a shard's 32-bit entry index addresses.
  // A load uses a further thread for each this many records. Each thread's heap keeps megabytes.
  uint32_t records_per_loading_thread = 1 << 24;
  uint32_t block_bytes = 8192;
  // Of a merge's inputs. It keeps the output's block index far below the 4 GiB of one block.
  uint64_t max_merge_bytes = uint64_t{256} << 30;
  uint32_t merge_step_bytes = 4 << 20;
  uint32_t max_cached_lookups = 1 << 14;
  uint32_t read_reply_cache_bytes = 8 << 20;  // See ReadReplyCache.

  // The last two tiers hold nearly all records, so their block indexes determine the memory.
  uint32_t get_block_bytes(uint32_t tier) const { return block_bytes * (tier >= 2 ? 2 : 1); }

  // Sizes with which a few hundred records reach every tier, and false positives are frequent.
  static DedupOptions make_tiny();
};

}  // namespace cidrel
