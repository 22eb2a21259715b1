#pragma once

#include <array>
#include <functional>

#include "base/member_slot.h"
#include "base/time.h"
#include "base/types.h"

namespace cidrel {

// Keeps silent peers from filling the send buffer that all peers share. A datagram for a
// powered-off host in the same subnet occupies that buffer for the 3 s in which ARP fails.
// Datagrams that leave the host occupy nothing, so a peer that only receives is not limited.
// Deterministic and not thread-safe.
class SilentPeerLimiter {
 public:
  // The kernel needs at least 8 s to invalidate a neighbor entry.
  static constexpr Duration kSilenceTimeout = 2s;
  static constexpr Duration kSampleInterval = 1ms;
  // Beyond the limit, a silent replica gets one small message in each interval. Otherwise two
  // nodes could stay silent to each other after a partition.
  static constexpr Duration kProbeInterval = 250ms;
  static constexpr size_t kMaxProbeBytes = 1024;

  // `read_allowance` returns how many bytes of the send buffer silent peers may still occupy.
  explicit SilentPeerLimiter(std::function<int64_t()> read_allowance)
      : read_allowance_(std::move(read_allowance)) {}

  bool admit_message(MonotonicTime now, PeerId destination, MonotonicTime last_receive_time,
                     size_t message_size) {
    return now - last_receive_time < kSilenceTimeout ||
           admit_for_silent_peer(now, destination, message_size);
  }
  uint64_t get_drop_count() const { return drop_count_; }

 private:
  bool admit_for_silent_peer(MonotonicTime now, PeerId destination, size_t message_size);

  std::function<int64_t()> read_allowance_;
  int64_t allowance_bytes_ = 0;
  MonotonicTime next_sample_time_;
  std::array<MonotonicTime, kMaxMembers> next_probe_times_{};
  uint64_t drop_count_ = 0;
};

}  // namespace cidrel
