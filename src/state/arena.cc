#include "state/arena.h"

#include <sys/mman.h>

#include <algorithm>
#include <bit>
#include <cerrno>
#include <cstring>
#include <utility>

#include "base/assert.h"
#include "base/prefetch.h"

namespace cidrel {
namespace {

constexpr size_t kPageBytes = 4096;
// Classes up to this many units are one unit apart. The larger ones are powers of two.
constexpr size_t kLinearClassCount = 64;

size_t get_size_class(size_t size) {
  const size_t units = (size + Arena::kUnitBytes - 1) / Arena::kUnitBytes;
  if (units <= kLinearClassCount) return units;
  return kLinearClassCount + std::bit_width((units - 1) / kLinearClassCount);
}

size_t get_class_units(size_t size_class) {
  return size_class <= kLinearClassCount ? size_class
                                         : kLinearClassCount << (size_class - kLinearClassCount);
}

}  // namespace

MemoryChunk::MemoryChunk()
    : data_(static_cast<char*>(
          mmap(nullptr, kBytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0))) {
  CIDREL_ASSERT(data_ != MAP_FAILED, "cannot map {} bytes: errno {}", kBytes, errno);
  // The first page is left out, so that a small table does not clear a whole huge page.
  madvise(data_ + kPageBytes, kBytes - kPageBytes, MADV_HUGEPAGE);
}

MemoryChunk::~MemoryChunk() { munmap(data_, kBytes); }

void MemoryChunk::touch_pages() {
  madvise(data_, kBytes, MADV_HUGEPAGE);
  for (size_t offset = 0; offset < kBytes; offset += kPageBytes) {
    static_cast<volatile char*>(data_)[offset] = 0;
  }
}

Arena::Reference Arena::allocate(size_t size) {
  CIDREL_ASSERT(size > 0 && size <= kMaxBlockBytes, "block size {}", size);
  const size_t size_class = get_size_class(size);
  const size_t units = get_class_units(size_class);
  live_bytes_ += units * kUnitBytes;
  if (const Reference block = pop_free_block(size_class); block != 0) {
    free_unit_count_ -= units;
    return block;
  }
  const uint64_t alignment = units > kLinearClassCount ? kCacheLineBytes / kUnitBytes : 1;
  if (is_merge_due()) {
    // Many for each allocation, so that few blocks are split before their neighbors have joined
    // them.
    merge_free_blocks(64);
    if (const std::optional<uint64_t> block = free_units_.take_units(units, alignment)) {
      free_unit_count_ -= units;
      return *block;
    }
  }
  next_unit_ = (next_unit_ + alignment - 1) & ~(alignment - 1);
  if (const uint64_t end_unit = chunks_.size() * kUnitsPerChunk;
      next_unit_ + units > end_unit || (spare_chunk_ && !is_chunk_touched_)) {
    CIDREL_ASSERT(end_unit * kUnitBytes < kCapacityBytes, "the state table exceeds {} bytes",
                  kCapacityBytes);
    if (next_unit_ < end_unit) skipped_units_ += end_unit - std::exchange(next_unit_, end_unit);
    is_chunk_touched_ = spare_chunk_ != nullptr;
    chunks_.push_back(spare_chunk_ ? std::move(spare_chunk_) : std::make_shared<MemoryChunk>());
    chunk_addresses_.push_back(chunks_.back()->get_data());
    // A slot whose low 32 bits are 0 is free, and adopt_blocks() may move any chunk there.
    next_unit_ += kCacheLineBytes / kUnitBytes;
  }
  // Later blocks are written soon, and a store that misses the cache holds up those after it.
  constexpr size_t kPrefetchDistanceBytes = 512;
  if (next_unit_ % kUnitsPerChunk * kUnitBytes + kPrefetchDistanceBytes < MemoryChunk::kBytes) {
    prefetch_line(resolve(next_unit_) + kPrefetchDistanceBytes);
  }
  return std::exchange(next_unit_, next_unit_ + units);
}

Arena::Reference Arena::pop_free_block(size_t size_class) {
  const Reference block = free_lists_[size_class];
  if (block == 0) return 0;
  std::memcpy(&free_lists_[size_class], resolve(block), sizeof(Reference));
  __builtin_prefetch(resolve(free_lists_[size_class]), 1);
  return block;
}

void Arena::merge_free_blocks(size_t max_block_count) {
  size_t block_count = 0;
  for (size_t size_class = 1; size_class < free_lists_.size(); ++size_class) {
    for (; block_count < max_block_count && free_lists_[size_class] != 0; ++block_count) {
      free_units_.add_units(pop_free_block(size_class), get_class_units(size_class));
    }
  }
}

void Arena::release_free_pages() {
  if (!is_merge_due()) return;
  merge_free_blocks(32'768);
  // Smaller ranges would take too many system calls.
  constexpr uint64_t kRangeUnits = 4 * kPageBytes / kUnitBytes;
  released_chunk_index_ = (released_chunk_index_ + 1) % chunks_.size();
  const uint64_t end_unit = (released_chunk_index_ + 1) * kUnitsPerChunk;
  for (uint64_t unit = end_unit - kUnitsPerChunk; unit < end_unit; unit += kRangeUnits) {
    const uint64_t first_unit = unit;
    while (unit < end_unit && free_units_.has_units(unit, kRangeUnits)) unit += kRangeUnits;
    if (unit > first_unit)
      madvise(resolve(first_unit), (unit - first_unit) * kUnitBytes, MADV_DONTNEED);
  }
}

void Arena::free(Reference block, size_t size) {
  const size_t size_class = get_size_class(size);
  live_bytes_ -= get_class_units(size_class) * kUnitBytes;
  free_unit_count_ += get_class_units(size_class);
  std::memcpy(resolve(block), &free_lists_[size_class], sizeof(Reference));
  free_lists_[size_class] = block;
}

Arena::Reference Arena::adopt_blocks(const Arena& other) {
  const uint64_t end_unit = chunks_.size() * kUnitsPerChunk;
  CIDREL_ASSERT((end_unit + other.next_unit_) * kUnitBytes <= kCapacityBytes,
                "the state table exceeds {} bytes", kCapacityBytes);
  std::ranges::copy(other.chunks_, std::back_inserter(chunks_));
  std::ranges::copy(other.chunk_addresses_, std::back_inserter(chunk_addresses_));
  skipped_units_ += end_unit - next_unit_ + other.skipped_units_;
  next_unit_ = end_unit + other.next_unit_;
  is_chunk_touched_ = other.is_chunk_touched_;
  live_bytes_ += other.live_bytes_;
  return end_unit;
}

bool Arena::needs_spare_chunk() const {
  // An untouched chunk is left early, because each of its huge pages takes milliseconds to fault.
  constexpr size_t kMaxUntouchedBytes = 256 << 10;
  return !spare_chunk_ && (is_chunk_touched_ ? next_unit_ % kUnitsPerChunk > kUnitsPerChunk / 4
                                             : next_unit_ * kUnitBytes > kMaxUntouchedBytes);
}

}  // namespace cidrel
