#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>
#include <cstring>
#include <memory>
#include <utility>

#include "base/bytes.h"

// Inline operations on byte strings of a few dozen bytes. At that size the calls of memcpy and
// memcmp, and the terminator of a std::string, cost more than the bytes do.

namespace cidrel {

namespace internal {

// Covers sizes from kBlockBytes to twice that with two blocks, which may overlap.
template <size_t kBlockBytes>
void copy_two_blocks(char* destination, const char* source, size_t size) {
  std::memcpy(destination, source, kBlockBytes);
  std::memcpy(destination + size - kBlockBytes, source + size - kBlockBytes, kBlockBytes);
}

}  // namespace internal

// The ranges do not overlap. Returns the end of the copy.
inline char* copy_short_bytes(ByteView source, char* destination) {
  const size_t size = source.size();
  if (size > 64) {
    std::memcpy(destination, source.data(), size);
  } else if (size > 32) {
    internal::copy_two_blocks<32>(destination, source.data(), size);
  } else if (size >= 16) {
    internal::copy_two_blocks<16>(destination, source.data(), size);
  } else if (size >= 8) {
    internal::copy_two_blocks<8>(destination, source.data(), size);
  } else if (size >= 4) {
    internal::copy_two_blocks<4>(destination, source.data(), size);
  } else if (size > 0) {
    destination[0] = source[0];
    destination[size / 2] = source[size / 2];
    destination[size - 1] = source[size - 1];
  }
  return destination + size;
}

inline bool are_short_bytes_equal(ByteView left, ByteView right) {
  const size_t size = left.size();
  if (size != right.size()) return false;
  if (size < 8 || size > 32) return left == right;
  const auto compare_words = [&](size_t offset) {
    std::array<uint64_t, 2> words{};
    std::memcpy(words.data(), left.data() + offset, 8);
    std::memcpy(words.data() + 1, right.data() + offset, 8);
    return words[0] ^ words[1];
  };
  const size_t last = size - 8;
  return (compare_words(0) | compare_words(std::min<size_t>(8, last)) |
          compare_words(std::min<size_t>(16, last)) | compare_words(last)) == 0;
}

// A growing byte buffer with the encodings of ByteWriter. An appended view must not point into it.
class AppendBuffer {
 public:
  AppendBuffer() = default;
  AppendBuffer(AppendBuffer&& other) noexcept { *this = std::move(other); }
  AppendBuffer& operator=(AppendBuffer&& other) noexcept {
    storage_ = std::move(other.storage_);
    size_ = std::exchange(other.size_, 0);
    capacity_ = std::exchange(other.capacity_, 0);
    return *this;
  }

  ByteView get_view() const { return {storage_.get(), size_}; }
  char* get_data() { return storage_.get(); }
  size_t get_size() const { return size_; }
  // Keeps the memory.
  void clear() { size_ = 0; }
  void truncate(size_t size) { size_ = size; }

  // Appends `byte_count` uninitialized bytes, and returns their address.
  char* extend(size_t byte_count) {
    char* end = reserve_tail(byte_count);
    size_ += byte_count;
    return end;
  }
  void append(ByteView bytes) { copy_short_bytes(bytes, extend(bytes.size())); }
  // Appends the object representation of `value`.
  template <typename Value>
  void append_value(Value value) {
    std::memcpy(extend(sizeof(value)), &value, sizeof(value));
  }
  void append_with_length(ByteView bytes) {
    append_varint(bytes.size());
    append(bytes);
  }
  // A loop over the bytes would mispredict its end, since amounts have any length.
  void append_varint(uint64_t value) {
    constexpr uint64_t kContinuationBits = 0x8080808080808080;
    if (value >> 56 != 0) [[unlikely]] {
      append_value(spread_septets(value) | kContinuationBits);
      value >>= 56;
    }
    const uint64_t septets = spread_septets(value);
    const size_t last_index = (std::bit_width(septets | 1) - 1) / 8;
    const uint64_t word = septets | (kContinuationBits & ((uint64_t{1} << (8 * last_index)) - 1));
    std::memcpy(reserve_tail(sizeof(word)), &word, sizeof(word));
    size_ += last_index + 1;
  }

 private:
  // Moves each 7 of the low 56 bits to a byte of its own.
  static uint64_t spread_septets(uint64_t value) {
    value = (value & 0xfffffff) | (value & 0xfffffff0000000) << 4;
    value = (value & 0x00003fff00003fff) | (value & 0x0fffc0000fffc000) << 2;
    return (value & 0x007f007f007f007f) | (value & 0x3f803f803f803f80) << 1;
  }
  char* reserve_tail(size_t byte_count) {
    if (size_ + byte_count > capacity_) [[unlikely]] {
      grow_storage(size_ + byte_count);
    }
    return storage_.get() + size_;
  }
  void grow_storage(size_t min_capacity);

  std::unique_ptr<char[]> storage_;
  size_t size_ = 0;
  size_t capacity_ = 0;
};

}  // namespace cidrel
