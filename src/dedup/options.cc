#include "dedup/options.h"

namespace cidrel {

void DedupOptions::visit_options(OptionVisitor& visitor) {
  visitor.visit_integer({"dedup.merge_bytes_per_second",
                         "Write rate of index merges. It rises by itself while merges lag."},
                        merge_bytes_per_second, 1 << 20, uint64_t{1} << 40);
}

DedupOptions DedupOptions::make_tiny() {
  return {.table_record_count = 32,
          .cached_table_count = 1,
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
