#pragma once

#include <cstdint>

#include "base/option_visitor.h"

namespace cidrel {

inline constexpr uint64_t kMaxFlushesInFlight = 8;
inline constexpr uint64_t kMaxFlushBytes = uint64_t{256} << 10;

struct WalOptions {
  uint64_t max_bytes = uint64_t{4} << 30;
  uint64_t catch_up_bytes = uint64_t{64} << 30;
  uint64_t flushes_in_flight = 2;
  uint64_t buffer_bytes = uint64_t{32} << 20;
  // Without it, a growing log writes half as much, but its flushes take over twice as long
  // (journal/growing-log.md).
  bool prefills_segments = true;

  // Only tests change the rest. The sizes are multiples of 4096, and `max_bytes` is at least four
  // segments. An existing log keeps the segment size that it was created with.
  uint64_t segment_bytes = uint64_t{16} << 20;
  uint64_t flush_bytes = kMaxFlushBytes - 4096;  // The largest write, without its end marker.
  Duration lazy_flush_delay = 5ms;               // For Durability::kMemory.

  void visit_options(OptionVisitor& visitor);
};

}  // namespace cidrel
