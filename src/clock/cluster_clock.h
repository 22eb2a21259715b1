#pragma once

#include <algorithm>
#include <optional>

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

// Estimates cluster time as the local software clock, without its jumps, plus an offset. Only
// latency depends on it.
//
// Each echo from the leader bounds the offset to an interval as wide as its round trip. The
// estimate is the middle of the intersection of recent intervals, which is a minimum filter for
// each direction. An echo that contradicts them shows a jump, and replaces them.
class ClusterClock {
 public:
  ClusterTime get_time(ClockReading now) const {
    return ClusterTime(get_steady_time(now) + offset_);
  }
  // Cluster time minus the local software clock.
  Duration get_offset(ClockReading now) const {
    return get_time(now).time_since_epoch() - now.local.time_since_epoch();
  }
  bool is_synchronized() const { return current_.has_value(); }

  void add_leader_echo(ClockReading now, const ClockEcho& echo);

  // Makes `now` the reading from which later ones are measured. The leader, whose clock defines
  // cluster time, calls it before each use, so that cluster time never decreases.
  void update_reference(ClockReading now);

 private:
  struct OffsetBounds {
    Duration lower;
    Duration upper;
  };

  struct Reference {
    ClockReading reading;
    Duration steady_time;
  };

  // Follows the software clock while that advances between half and twice as fast as the monotonic
  // clock, and the monotonic clock otherwise. So no sequence of jumps can stop or overflow it.
  Duration get_steady_time(ClockReading now) const;

  std::optional<Reference> reference_;
  Duration offset_{};
  // Two generations of samples, so that the estimate follows drift and small jumps.
  std::optional<OffsetBounds> current_;
  std::optional<OffsetBounds> previous_;
  MonotonicTime generation_start_;
};

}  // namespace cidrel
