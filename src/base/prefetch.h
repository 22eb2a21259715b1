#pragma once

#include <cstddef>

#include "base/bytes.h"

namespace cidrel {

inline constexpr size_t kCacheLineBytes = 64;

// Starts loading the cache line of `address`. GCC treats a function that only prefetches as pure,
// and deletes calls to it; the empty volatile statement prevents that.
inline void prefetch_line(const void* address) {
  __builtin_prefetch(address);
  asm volatile("");
}

inline void prefetch_bytes(ByteView bytes) {
  for (size_t offset = 0; offset < bytes.size(); offset += kCacheLineBytes) {
    prefetch_line(bytes.data() + offset);
  }
}

template <typename T>
void prefetch_object(const T& object) {
  prefetch_bytes({reinterpret_cast<const char*>(&object), sizeof(object)});
}

}  // namespace cidrel
