#include "base/huge_page_allocator.h"

#include <sys/mman.h>

#include <algorithm>
#include <bit>
#include <cerrno>
#include <cstdint>
#include <mutex>
#include <new>
#include <span>

#include "base/assert.h"

namespace cidrel {
namespace {

constexpr size_t kHugePageBytes = size_t{2} << 20;
constexpr size_t kMinMappedBytes = kHugePageBytes / 2;
constexpr std::align_val_t kCacheLineAlignment{64};

size_t round_up_to_huge_pages(size_t byte_count) {
  return (byte_count + kHugePageBytes - 1) / kHugePageBytes * kHugePageBytes;
}

// Four sizes for each doubling, so that a buffer whose size varies finds its previous mapping.
size_t get_mapping_size(size_t byte_count) {
  const size_t step = std::max(std::bit_floor(byte_count) / 4, kHugePageBytes);
  return (byte_count + step - 1) / step * step;
}

// Keeps freed mappings. A new one costs a fault for each page, and mmap and munmap take the
// address space's lock from every other thread. A hypervisor that reclaims free pages may also stop
// the machine's network meanwhile (journal/failure-detection.md).
class MappingCache {
 public:
  void set_capacity(size_t byte_count) {
    const std::lock_guard lock(mutex_);
    max_cached_bytes_ = byte_count;
  }

  // Returns null if there is no mapping of this size.
  char* take_mapping(size_t byte_count) {
    const std::lock_guard lock(mutex_);
    const auto found = std::ranges::find(mappings_, byte_count, &std::span<char>::size);
    if (found == mappings_.end()) return nullptr;
    char* data = found->data();
    cached_bytes_ -= byte_count;
    mappings_.erase(found);
    return data;
  }

  void return_mapping(std::span<char> mapping) {
    std::vector<std::span<char>> evicted;
    if (const std::lock_guard lock(mutex_); mapping.size() > max_cached_bytes_ / 2) {
      evicted.push_back(mapping);
    } else {
      mappings_.push_back(mapping);
      for (cached_bytes_ += mapping.size(); cached_bytes_ > max_cached_bytes_;) {
        cached_bytes_ -= evicted.emplace_back(mappings_.front()).size();
        mappings_.erase(mappings_.begin());
      }
    }
    for (const std::span<char> old_mapping : evicted)
      munmap(old_mapping.data(), old_mapping.size());
  }

 private:
  std::mutex mutex_;
  size_t max_cached_bytes_ = kDefaultHugeBlockCacheBytes;
  std::vector<std::span<char>> mappings_;  // Oldest first.
  size_t cached_bytes_ = 0;
};

MappingCache& get_mapping_cache() {
  static auto& cache = *new MappingCache;  // Static objects may free blocks at exit.
  return cache;
}

}  // namespace

void* allocate_huge_block(size_t byte_count) {
  if (byte_count < kMinMappedBytes) return ::operator new(byte_count, kCacheLineAlignment);
  const size_t block_bytes = get_mapping_size(byte_count);
  if (char* block = get_mapping_cache().take_mapping(block_bytes)) return block;
  // A huge page must be aligned, and mmap aligns only to small pages.
  auto* mapping =
      static_cast<char*>(mmap(nullptr, block_bytes + kHugePageBytes, PROT_READ | PROT_WRITE,
                              MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
  CIDREL_ASSERT(mapping != MAP_FAILED, "cannot map {} bytes: errno {}", block_bytes, errno);
  const auto address = reinterpret_cast<uintptr_t>(mapping);
  const size_t skipped_bytes = round_up_to_huge_pages(address) - address;
  char* block = mapping + skipped_bytes;
  if (skipped_bytes > 0) munmap(mapping, skipped_bytes);
  munmap(block + block_bytes, kHugePageBytes - skipped_bytes);
  // A last huge page is left to small pages if it would be under half full, or is partial and a
  // small part of the block.
  const size_t min_used_bytes = byte_count > 2 * kHugePageBytes ? kHugePageBytes : kMinMappedBytes;
  madvise(block, round_up_to_huge_pages(byte_count - min_used_bytes + 1), MADV_HUGEPAGE);
  return block;
}

void set_huge_block_cache_bytes(size_t byte_count) { get_mapping_cache().set_capacity(byte_count); }

void populate_pages(void* data, size_t byte_count, size_t step_bytes) {
  // A failure only leaves the faults to the user of the memory.
  for (size_t offset = 0; offset < byte_count; offset += step_bytes) {
    madvise(static_cast<char*>(data) + offset, std::min(step_bytes, byte_count - offset),
            MADV_POPULATE_WRITE);
  }
}

void free_huge_block(void* block, size_t byte_count) {
  if (byte_count < kMinMappedBytes) {
    ::operator delete(block, kCacheLineAlignment);
  } else {
    get_mapping_cache().return_mapping({static_cast<char*>(block), get_mapping_size(byte_count)});
  }
}

}  // namespace cidrel
