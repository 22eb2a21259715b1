#pragma once

#include <absl/container/flat_hash_map.h>

#include "base/hash.h"
#include "base/huge_page_allocator.h"

namespace cidrel::check {

struct Hash128Hasher {
  using is_avalanching = void;
  size_t operator()(Hash128 hash) const { return hash.low; }
};

// Accounts and request IDs are keyed by their 128-bit hashes, which makes entries fixed-size.
// Abseil's table can prefetch a key. Its order of iteration differs between runs.
template <typename Value>
using HashMap = absl::flat_hash_map<Hash128, Value, Hash128Hasher, std::equal_to<>,
                                    HugePageAllocator<std::pair<const Hash128, Value>>>;

}  // namespace cidrel::check
