#pragma once

#include <absl/container/btree_map.h>

#include <array>
#include <utility>
#include <vector>

#include "state/ordered_key.h"
#include "state/record.h"

namespace cidrel {

// Sorts the keys of a StateTable's records in KeySpace::kOrdered. It is derived from the records,
// so no checkpoint, undo log or hash includes it.
class OrderedIndex {
 public:
  using Entry = std::pair<OrderedKey, KeyHash>;

  void insert_key(const TableKey& key);
  void erase_key(const TableKey& key);
  // Moves every key of `other` here.
  void take_keys(OrderedIndex& other);
  // The first `max_count` entries whose rank is at most `max_rank`.
  std::vector<Entry> list_entries(uint64_t max_rank, size_t max_count) const;
  // An estimate, for nodes that are three quarters full.
  uint64_t get_memory_bytes() const;

 private:
  using Shard = absl::btree_map<OrderedKey, KeyHash>;
  static constexpr int kShardBits = 4;

  Shard& get_shard(KeyHash hash) { return shards_[hash >> (32 - kShardBits)]; }

  // By the leading bits of the hash, like the parts of a table that are loaded in parallel. So
  // joining those parts sorts nothing again.
  std::array<Shard, size_t{1} << kShardBits> shards_;
};

}  // namespace cidrel
