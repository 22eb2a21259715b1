#pragma once

#include <cstdint>

#include "base/option_visitor.h"

namespace cidrel {

// Settings of state transfer and of the scrubber.
struct TransferOptions {
  uint64_t bytes_per_second = uint64_t{256} << 20;
  Duration scrub_interval = 5min;

  // Only tests change the rest.
  uint32_t chunk_bytes = 4 << 20;                     // Of one call. A multiple of kIoAlignment.
  uint64_t sync_interval_bytes = uint64_t{64} << 20;  // A multiple of `chunk_bytes`.
  Duration retry_delay = 50ms;
  Duration max_last_round_time = 1s;  // Rounds that shrink repeat until one is this short.
  Duration lease_timeout = 60s;

  void visit_options(OptionVisitor& visitor);
  static TransferOptions make_tiny();
};

}  // namespace cidrel
