#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

// How many cores the pool of a host takes, and which member runs on which. All members derive the
// same plan from the same reports (journal/core-reservation.md).

namespace cidrel {

// With more, one round of turns is longer than a wake-up.
inline constexpr size_t kMaxMembersPerPooledCore = 8;
// Loads are in thousandths of a core.
inline constexpr uint32_t kLoadPerCore = 1000;

// One of the polling threads of a host that are too many for a core each. They take turns on
// the cores that nobody has reserved.
struct CorePool {
  size_t member_index = 0;
  size_t member_count = 0;
  size_t background_core_count =
      0;  // The unreserved cores that the pool leaves to others by default.
};

struct MemberReport {
  int core = 0;
  uint32_t load = 0;  // Without the time spent polling.
  uint32_t background_load =
      0;  // Of all threads outside the pool and the reserved cores. 0 if unknown.
};
// By member index. An idle or new member has no report.
using MemberReports = std::vector<std::optional<MemberReport>>;

// Returns the number of the pool's cores, or 0 if there are too few. Of the `unreserved_count`
// cores without a reservation, `free_count` may be polled on.
size_t choose_pool_size(const CorePool& pool, const MemberReports& reports, size_t unreserved_count,
                        size_t free_count);

// Returns each member's core. A member leaves its reported core only if that is not among `cores`,
// or to even out the loads.
std::vector<int> assign_pool_cores(const MemberReports& reports, std::span<const int> cores);

}  // namespace cidrel
