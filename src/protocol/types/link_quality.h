#pragma once

#include "base/time.h"

// When replicas and proxies avoid a slow link.

namespace cidrel {

// Queues and scheduling explain a round trip that exceeds the others by less than this.
inline constexpr Duration kRoundTripTolerance = 50ms;
// A burst that overflows a socket buffer is shorter.
inline constexpr Duration kDegradedLinkTimeout = 1s;
// The queues of an overloaded leader are shorter.
inline constexpr Duration kPoorRoundTrip = 100ms;

// The longest round trip that is comparable to `round_trip`.
constexpr Duration add_round_trip_tolerance(Duration round_trip) {
  return 4 * round_trip + kRoundTripTolerance;
}

// Whether two round trips differ as those within a zone and between zones do.
inline bool is_much_nearer(Duration round_trip, Duration other_round_trip) {
  return round_trip < std::min(other_round_trip * 2 / 3, other_round_trip - 150us);
}

}  // namespace cidrel
