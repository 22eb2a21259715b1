#pragma once

#include <cstddef>
#include <vector>

namespace cidrel {

// Returns memory aligned to a cache line. A block of 1 MiB or more has its own mapping, on huge
// pages where the kernel has them, and is reused after it is freed: the process keeps a bounded
// cache of such blocks, and returns the oldest to the system.
void* allocate_huge_block(size_t byte_count);
void free_huge_block(void* block, size_t byte_count);
inline constexpr size_t kDefaultHugeBlockCacheBytes = size_t{256} << 20;
void set_huge_block_cache_bytes(size_t byte_count);

// Takes the page faults of [data, data + byte_count) now. `data` is aligned to a page. It keeps the
// content, so another thread may use the memory. It lasts milliseconds, so call it in the
// background. It holds the address space's lock for `step_bytes` at a time.
void populate_pages(void* data, size_t byte_count, size_t step_bytes);

// For large arrays with random access, in which TLB misses would otherwise dominate.
template <typename T>
struct HugePageAllocator {
  using value_type = T;

  HugePageAllocator() = default;
  template <typename U>
  HugePageAllocator(const HugePageAllocator<U>&) {}

  T* allocate(size_t count) { return static_cast<T*>(allocate_huge_block(count * sizeof(T))); }
  void deallocate(T* block, size_t count) { free_huge_block(block, count * sizeof(T)); }
  bool operator==(const HugePageAllocator&) const = default;
};

template <typename T>
using HugePageVector = std::vector<T, HugePageAllocator<T>>;

}  // namespace cidrel
