#include "state/ordered_index.h"

#include <algorithm>
#include <ranges>

#include "base/assert.h"

namespace cidrel {
namespace {

OrderedKey decode_ordered_key(const TableKey& key) {
  const std::optional<OrderedKey> decoded = decode_value<OrderedKey>(key.bytes);
  CIDREL_ASSERT(decoded.has_value(), "an ordered key has {} bytes", key.bytes.size());
  return *decoded;
}

}  // namespace

void OrderedIndex::insert_key(const TableKey& key) {
  Shard& shard = get_shard(key.hash);
  shard.try_emplace(shard.end(), decode_ordered_key(key), key.hash);  // Keys usually ascend.
}

void OrderedIndex::erase_key(const TableKey& key) {
  get_shard(key.hash).erase(decode_ordered_key(key));
}

void OrderedIndex::take_keys(OrderedIndex& other) {
  for (size_t index = 0; index < shards_.size(); ++index) {
    if (shards_[index].empty()) shards_[index].swap(other.shards_[index]);
    shards_[index].merge(other.shards_[index]);
  }
}

uint64_t OrderedIndex::get_memory_bytes() const {
  uint64_t key_count = 0;
  for (const Shard& shard : shards_) key_count += shard.size();
  return key_count * sizeof(Shard::value_type) * 4 / 3;
}

std::vector<OrderedIndex::Entry> OrderedIndex::list_entries(uint64_t max_rank,
                                                            size_t max_count) const {
  struct Cursor {
    Shard::const_iterator next;
    Shard::const_iterator end;
  };
  std::vector<Cursor> cursors;
  for (const Shard& shard : shards_) {
    if (!shard.empty()) cursors.push_back({shard.begin(), shard.end()});
  }
  std::vector<Entry> entries;
  while (!cursors.empty() && entries.size() < max_count) {
    const auto first = std::ranges::min_element(
        cursors, {}, [](const Cursor& cursor) { return cursor.next->first; });
    if (first->next->first.rank > max_rank) break;
    entries.emplace_back(*first->next);
    if (++first->next == first->end) cursors.erase(first);
  }
  return entries;
}

}  // namespace cidrel
