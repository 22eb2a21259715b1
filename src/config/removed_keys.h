#pragma once

#include <string_view>

namespace cidrel {

// A configuration key of an earlier release.
struct RemovedKey {
  std::string_view key;
  std::string_view release;
  std::string_view reason;
};

inline constexpr RemovedKey kRemovedKeys[] = {
    {"dedup.merge_bytes_per_second", "0.2.0", "the rate now follows the disk's speed"},
    {"scrub.bytes_per_second", "0.2.0", "the rate now follows the disk's speed"},
    {"storage.merge_bytes_per_second", "0.2.0", "the rate now follows the disk's speed"},
    {"protocol.catch_up_memory_bytes", "0.2.0",
     "the log for a replica that catches up is now kept on disk, up to wal.catch_up_bytes"},
    {"protocol.forwarding_round_trip_us", "0.2.0",
     "forwarding now depends on protocol.forwarding_datagram_rate"},
    {"protocol.max_batch_rate", "0.2.0", "a proxy now spaces its batches only while they queue"},
};

}  // namespace cidrel
