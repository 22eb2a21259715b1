#pragma once

#include "base/log_point.h"
#include "protocol/types/quorum.h"

// A generation runs the protocol on one list of voters under one pair of versions. Its last entry
// is a seal, which names the next generation (docs/membership.md).

namespace cidrel {

// A view is (epoch, generation, counter).
inline constexpr int kGenerationShift = 26;
inline constexpr uint32_t kMaxGeneration = (1 << (kEpochShift - kGenerationShift)) - 1;

constexpr uint32_t get_generation(View view) {
  return view.value >> kGenerationShift & kMaxGeneration;
}
constexpr View make_first_view(uint64_t epoch, uint32_t generation) {
  return {epoch << kEpochShift | uint64_t{generation} << kGenerationShift};
}

// A seal is recognized by its key, which outlives its payload.
inline constexpr uint64_t kSealIncarnation = UINT64_MAX;

// Whether the entry with `key` ends the generation of `view`. An accepted loss voids a seal, whose
// tokens may name the lost disks.
constexpr bool seals_generation(const OrderKey& key, View view) {
  return key.batch_id.proxy_incarnation == kSealIncarnation &&
         key.view.value >> kGenerationShift == view.value >> kGenerationShift;
}

// After an accepted loss, only an absent replica may remember another's incarnations. So each epoch
// has its own range of them.
constexpr uint32_t get_first_incarnation(uint64_t epoch) {
  constexpr int kRangeBits = 20;
  return static_cast<uint32_t>(epoch << kRangeBits) + 1;
}

}  // namespace cidrel
