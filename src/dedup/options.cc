#include "dedup/options.h"

namespace cidrel {

DedupOptions DedupOptions::make_tiny() {
  return {.table_record_count = 32,
          .cached_table_count = 1,
          .resident_position_count = 16,
          .id_period_size = 32,
          .max_unsearchable_seals = 4,
          .merge_fan_in = 3,
          .first_tier_size_bits = 5,
          .collision_prefix_bits = 13,
          .last_tier_prefix_bits = 15,
          .filter_shard_size_bits = 7,
          .records_per_loading_thread = 128,
          .block_bytes = 256,
          .merge_step_bytes = 2048,
          .max_cached_lookups = 8};
}

}  // namespace cidrel
