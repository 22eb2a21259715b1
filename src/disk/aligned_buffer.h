#pragma once

#include <cstdint>
#include <memory>
#include <span>

#include "disk/file_system.h"

namespace cidrel {

constexpr uint64_t round_up(uint64_t value, uint64_t multiple) {
  return (value + multiple - 1) / multiple * multiple;
}

// Uninitialized memory for direct I/O. The size is rounded up to kIoAlignment. A large buffer lies
// in one huge page, so the device gets one memory segment for it (journal/growing-log.md).
class AlignedBuffer {
 public:
  explicit AlignedBuffer(size_t size);
  AlignedBuffer(AlignedBuffer&&) = default;
  AlignedBuffer& operator=(AlignedBuffer&&) = default;

  std::span<char> get_bytes() const { return {data_.get(), size_}; }

 private:
  size_t size_;
  std::shared_ptr<char> data_;
};

inline ByteView view_bytes(std::span<const char> bytes) { return {bytes.data(), bytes.size()}; }

}  // namespace cidrel
