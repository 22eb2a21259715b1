#pragma once

#include <array>
#include <bit>
#include <cstdint>
#include <cstring>

#include "base/prefetch.h"

namespace cidrel {

// The entry counts of consecutive buckets of a filter, in unary: each bucket has a 0 bit, and then
// a 1 bit for each of its entries. An entry's rank is its index within the group.
class alignas(kCacheLineBytes) BucketGroup {
 public:
  // The most buckets and entries that a group has together.
  static constexpr uint32_t kBitCount = 480;

  uint32_t get_first_entry() const { return words_.back() >> 32; }
  void set_first_entry(uint32_t index) { words_.back() |= uint64_t{index} << 32; }

  // Entries are added in the order of their buckets.
  void add_entry(uint32_t bucket, uint32_t rank) {
    const uint32_t bit = bucket + 1 + rank;
    words_[bit / 64] |= uint64_t{1} << (bit % 64);
  }
  // `rank` is the result of find_first_rank(), or follows that of an entry of `bucket`.
  bool has_entry(uint32_t bucket, uint32_t rank) const {
    const uint32_t bit = bucket + 1 + rank;
    return (words_[bit / 64] >> (bit % 64) & 1) != 0;
  }

  // Returns the count of entries before `bucket`, by selecting its 0 bit. It has no branch, and
  // needs no instruction beyond the baseline of x86-64 or AArch64.
  uint32_t find_first_rank(uint32_t bucket) const {
    using Vector = uint64_t __attribute__((vector_size(sizeof(Words))));
    Vector counts;
    std::memcpy(&counts, &words_, sizeof(counts));
    counts = ~counts;
    counts -= counts >> 1 & 0x55 * kLowBits;
    counts = (counts & 0x33 * kLowBits) + (counts >> 2 & 0x33 * kLowBits);
    counts = (counts + (counts >> 4)) & 0x0f * kLowBits;  // Of the 0 bits of each byte.

    std::array<uint32_t, kWordCount> zeros_before_word{};
    uint32_t word = 0;
#pragma GCC unroll 8
    for (uint32_t index = 1; index < kWordCount; ++index) {
      zeros_before_word[index] =
          zeros_before_word[index - 1] + (counts[index - 1] * kLowBits >> 56);
      word += zeros_before_word[index] <= bucket ? 1 : 0;
    }
    uint32_t zero_count = bucket - zeros_before_word[word];
    const uint64_t byte_sums = counts[word] * kLowBits;
    const uint32_t shift = 8 * count_bytes_at_most(byte_sums, zero_count);
    zero_count -= byte_sums << 8 >> shift & 0xff;
    const uint64_t spread_bits = (~words_[word] >> shift & 0xff) * kLowBits & 0x8040201008040201;
    const uint64_t bit_sums = ((spread_bits + 0x7f * kLowBits) >> 7 & kLowBits) * kLowBits;
    return 64 * word + shift + count_bytes_at_most(bit_sums, zero_count) - bucket;
  }

  // Calls `visit(bucket, rank)` for each entry.
  template <typename Visitor>
  void visit_entries(Visitor visit) const {
    Words words = words_;
    words.back() &= UINT32_MAX;
    for (uint32_t index = 0, rank = 0; index < kWordCount; ++index) {
      for (uint64_t word = words[index]; word != 0; word &= word - 1, ++rank) {
        visit(64 * index + std::countr_zero(word) - 1 - rank, rank);
      }
    }
  }

 private:
  static constexpr uint32_t kWordCount = 8;
  static constexpr uint64_t kLowBits = 0x0101010101010101;  // Of each byte.
  using Words = std::array<uint64_t, kWordCount>;

  // `limit` and each byte are below 128.
  static uint32_t count_bytes_at_most(uint64_t bytes, uint32_t limit) {
    return (((limit | 0x80) * kLowBits - bytes) >> 7 & kLowBits) * kLowBits >> 56;
  }

  Words words_{};  // The last 32 bits are the index of the first entry within the filter.
};

}  // namespace cidrel
