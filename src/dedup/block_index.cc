#include "dedup/block_index.h"

#include <sys/mman.h>

#include <algorithm>
#include <cerrno>

#include "base/assert.h"

namespace cidrel {
namespace {

// Above the index of a seal's run, so that only merges take the address space's lock.
constexpr size_t kMinMappedBytes = 256 << 10;

}  // namespace

void* allocate_block_index(size_t byte_count) {
  if (byte_count < kMinMappedBytes) return ::operator new(byte_count);
  void* data =
      mmap(nullptr, byte_count, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  CIDREL_ASSERT(data != MAP_FAILED, "cannot map {} bytes: errno {}", byte_count, errno);
  return data;
}

void free_block_index(void* data, size_t byte_count) {
  if (byte_count < kMinMappedBytes) {
    ::operator delete(data);
  } else {
    munmap(data, byte_count);
  }
}

void write_block_index(ByteWriter& output, const BlockIndex& blocks) {
  output.write_varint(blocks.size());
  for (const RunBlock& block : blocks) output.write(block);
}

BlockIndex read_block_index(ByteReader& input) {
  const uint64_t count = input.read_varint();
  BlockIndex blocks;
  blocks.reserve(std::min<uint64_t>(count, input.get_remainder().size() / sizeof(RunBlock)));
  for (RunBlock block; blocks.size() < count && input.read(block);) blocks.push_back(block);
  return blocks;
}

size_t find_first_block(const BlockIndex& blocks, uint64_t prefix) {
  const size_t index =
      std::ranges::lower_bound(blocks, prefix, {}, &RunBlock::first_prefix) - blocks.begin();
  return index == 0 ? 0 : index - 1;
}

}  // namespace cidrel
