#pragma once

#include <algorithm>
#include <optional>
#include <utility>

#include "base/codec.h"
#include "base/time.h"

namespace cidrel {

// A peer's answer to a timestamp. It yields a round trip and bounds on the peer's clock.
struct ClockEcho {
  MonotonicTime sent;     // The timestamp, on the clock of the node that receives the echo.
  Duration turnaround{};  // From the arrival of the timestamp to the echo.
  ClusterTime replied;    // The peer's cluster time when it sent the echo.
  CIDREL_FIELDS(sent, turnaround, replied)

  Duration get_round_trip(MonotonicTime now) const {
    return std::max(now - sent - turnaround, 0ns);
  }
};

// The newest timestamp received from a peer, waiting to be echoed.
struct ReceivedTimestamp {
  MonotonicTime sent;
  MonotonicTime received;

  ClockEcho make_echo(MonotonicTime now, ClusterTime cluster_now) const {
    return {sent, now - received, cluster_now};
  }
};

// Estimates cluster time as the local software clock plus an offset. Only latency depends on it.
//
// Each echo from the leader bounds the offset to an interval as wide as its round trip. The
// estimate is the middle of the intersection of recent intervals, which is a minimum filter for
// each direction. An echo that contradicts them shows a jump, and replaces them.
class ClusterClock {
 public:
  ClusterTime get_time(ClockReading now) const {
    return ClusterTime(now.local.time_since_epoch() + offset_);
  }
  Duration get_offset() const { return offset_; }
  bool is_synchronized() const { return current_.has_value(); }

  void add_leader_echo(ClockReading now, const ClockEcho& echo);

  // For the leader, whose clock defines cluster time. Raises the offset so that cluster time
  // advances at least half as fast as monotonic time: after a backward jump, every new batch would
  // otherwise be late until the clock reached the log's last deadline again.
  void absorb_backward_jump(ClockReading now);

 private:
  struct OffsetBounds {
    Duration lower;
    Duration upper;
  };

  Duration offset_{};
  // Two generations of samples, so that the estimate follows drift and small jumps.
  std::optional<OffsetBounds> current_;
  std::optional<OffsetBounds> previous_;
  MonotonicTime generation_start_;
  std::optional<std::pair<MonotonicTime, ClusterTime>> last_leader_reading_;
};

}  // namespace cidrel
