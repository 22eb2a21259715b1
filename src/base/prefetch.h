#pragma once

#include <cstddef>

namespace cidrel {

inline constexpr size_t kCacheLineBytes = 64;

// Starts loading the cache line of `address`. GCC treats a function that only prefetches as pure,
// and deletes calls to it; the empty volatile statement prevents that.
inline void prefetch_line(const void* address) {
  __builtin_prefetch(address);
  asm volatile("");
}

}  // namespace cidrel
