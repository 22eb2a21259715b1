#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <optional>
#include <vector>

namespace cidrel {

// A bitmap of an arena's free units, in which adjacent blocks merge. No run of units crosses a
// multiple of `kChunkUnits`.
template <uint64_t kChunkUnits>
class FreeUnitMap {
 public:
  void add_units(uint64_t first_unit, uint64_t unit_count) {
    chunks_.resize(std::max<size_t>(chunks_.size(), first_unit / kChunkUnits + 1));
    chunks_[first_unit / kChunkUnits].resize(kChunkUnits / kWordBits);
    toggle_units(first_unit, unit_count);
  }

  // Removes a run whose first unit is a multiple of `alignment`, and returns that unit. The search
  // takes a bounded time, and continues where the last one ended.
  std::optional<uint64_t> take_units(uint64_t unit_count, uint64_t alignment) {
    for (uint64_t step = 0; step < kMaxSearchSteps + unit_count && !chunks_.empty(); ++step) {
      if (cursor_ == chunks_.size() * kChunkUnits) cursor_ = 0;
      if (cursor_ % kChunkUnits == 0) run_begin_ = cursor_;
      if (chunks_[cursor_ / kChunkUnits].empty()) {
        cursor_ += kChunkUnits;
        continue;
      }
      const uint64_t bits = get_word(cursor_) >> cursor_ % kWordBits;
      if ((bits & 1) == 0) {
        cursor_ += std::min<uint64_t>(std::countr_zero(bits), kWordBits - cursor_ % kWordBits);
        run_begin_ = cursor_;
        continue;
      }
      cursor_ += std::countr_one(bits);
      const uint64_t first_unit = (run_begin_ + alignment - 1) / alignment * alignment;
      if (first_unit + unit_count > cursor_) continue;
      toggle_units(first_unit, unit_count);
      run_begin_ = cursor_ = first_unit + unit_count;
      return first_unit;
    }
    return std::nullopt;
  }

  // Whether all units of a range within one chunk are free. Both arguments are multiples of 64.
  bool has_units(uint64_t first_unit, uint64_t unit_count) const {
    const uint64_t chunk_index = first_unit / kChunkUnits;
    if (chunk_index >= chunks_.size() || chunks_[chunk_index].empty()) return false;
    const uint64_t* words = &chunks_[chunk_index][first_unit % kChunkUnits / kWordBits];
    return std::all_of(words, words + unit_count / kWordBits,
                       [](uint64_t word) { return word == UINT64_MAX; });
  }

 private:
  static constexpr uint64_t kWordBits = 64;
  static constexpr uint64_t kMaxSearchSteps = 256;

  uint64_t& get_word(uint64_t unit) {
    return chunks_[unit / kChunkUnits][unit % kChunkUnits / kWordBits];
  }
  void toggle_units(uint64_t first_unit, uint64_t unit_count) {
    for (uint64_t unit = first_unit; unit < first_unit + unit_count; ++unit) {
      get_word(unit) ^= uint64_t{1} << unit % kWordBits;
    }
  }

  std::vector<std::vector<uint64_t>> chunks_;  // Empty for a chunk that never had a free unit.
  // The units in [run_begin_, cursor_) are free.
  uint64_t run_begin_ = 0;
  uint64_t cursor_ = 0;
};

}  // namespace cidrel
