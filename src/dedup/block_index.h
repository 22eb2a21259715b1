#pragma once

#include <vector>

#include "base/codec.h"

namespace cidrel {

struct RunBlock {
  uint64_t offset = 0;
  uint32_t size = 0;
  uint32_t first_prefix = 0;  // The first 32 bits of the block's first key.
  CIDREL_FIELDS(offset, size, first_prefix)
};

// A large block index has a mapping of its own. A replica's heaps never shrink, so they would keep
// the indexes of merged runs, and every smaller copy that an index leaves while it grows.
void* allocate_block_index(size_t byte_count);
void free_block_index(void* data, size_t byte_count);

template <typename T>
struct BlockIndexAllocator {
  using value_type = T;

  T* allocate(size_t count) { return static_cast<T*>(allocate_block_index(count * sizeof(T))); }
  void deallocate(T* data, size_t count) { free_block_index(data, count * sizeof(T)); }
  bool operator==(const BlockIndexAllocator&) const = default;
};

// The blocks of one kind in a run, in key order.
using BlockIndex = std::vector<RunBlock, BlockIndexAllocator<RunBlock>>;

// The encoding is that of a std::vector<RunBlock>.
void write_block_index(ByteWriter& output, const BlockIndex& blocks);
BlockIndex read_block_index(ByteReader& input);

// Returns the index of the first block that can hold a key which starts with `prefix` or more.
size_t find_first_block(const BlockIndex& blocks, uint64_t prefix);

}  // namespace cidrel
