#include "net/silent_peer_limiter.h"

namespace cidrel {

bool SilentPeerLimiter::admit_for_silent_peer(MonotonicTime now, PeerId destination,
                                              size_t message_size) {
  if (now >= next_sample_time_) {
    next_sample_time_ = now + kSampleInterval;
    allowance_bytes_ = read_allowance_();
  }
  if (allowance_bytes_ > 0) {
    allowance_bytes_ -= static_cast<int64_t>(message_size);
    return true;
  }
  // A proxy needs no probe, because it always sends first.
  if (destination.value < kMaxMembers && message_size <= kMaxProbeBytes &&
      now >= next_probe_times_[destination.value]) {
    next_probe_times_[destination.value] = now + kProbeInterval;
    return true;
  }
  ++drop_count_;
  return false;
}

}  // namespace cidrel
