#include "base/radix_sort.h"

#include <array>
#include <numeric>

namespace cidrel {

void sort_by_high_half(HugePageVector<uint64_t>& values) {
  // With more digit values, the lines being written would not fit in the first-level cache.
  constexpr int kDigitBits = 8;
  constexpr size_t kDigitCount = 32 / kDigitBits;
  const auto get_digit = [](uint64_t value, size_t digit_index) {
    return static_cast<uint8_t>(value >> (32 + digit_index * kDigitBits));
  };
  std::array<std::array<size_t, 1 << kDigitBits>, kDigitCount> offsets{};
  for (const uint64_t value : values) {
    for (size_t index = 0; index < kDigitCount; ++index) ++offsets[index][get_digit(value, index)];
  }
  HugePageVector<uint64_t> sorted(values.size());
  for (size_t index = 0; index < kDigitCount; ++index) {
    auto& next = offsets[index];
    std::exclusive_scan(next.begin(), next.end(), next.begin(), size_t{0});
    for (const uint64_t value : values) sorted[next[get_digit(value, index)]++] = value;
    values.swap(sorted);
  }
}

}  // namespace cidrel
