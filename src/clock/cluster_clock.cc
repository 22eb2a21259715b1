#include "clock/cluster_clock.h"

#include <algorithm>
#include <utility>

#include "base/coverage.h"

namespace cidrel {
namespace {

constexpr Duration kGenerationLength = 100ms;
// The year 2079. Messages accept cluster times for another 36 years.
constexpr Duration kMaxInitialTime{int64_t{3} << 60};

}  // namespace

void ClusterClock::add_leader_echo(ClockReading now, const ClockEcho& echo) {
  const auto intersect = [](OffsetBounds bounds, const std::optional<OffsetBounds>& other) {
    if (!other) return bounds;
    return OffsetBounds{std::max(bounds.lower, other->lower), std::min(bounds.upper, other->upper)};
  };
  update_reference(now);
  if (now.monotonic - generation_start_ > kGenerationLength) {
    previous_ = std::exchange(current_, std::nullopt);
    generation_start_ = now.monotonic;
  }
  const Duration lower = echo.replied.time_since_epoch() - reference_->steady_time;
  const OffsetBounds sample{lower, lower + echo.get_round_trip(now.monotonic)};
  current_ = intersect(sample, current_);
  OffsetBounds bounds = intersect(*current_, previous_);
  if (bounds.lower > bounds.upper) {
    current_ = bounds = sample;
    previous_.reset();
  }
  offset_ = bounds.lower + (bounds.upper - bounds.lower) / 2;
}

void ClusterClock::update_reference(ClockReading now) {
  const Duration steady_time = get_steady_time(now);
  if (reference_ && std::chrono::abs((now.local - reference_->reading.local) -
                                     (steady_time - reference_->steady_time)) > 1ms) {
    CIDREL_PROBE("clock.jump_ignored");
  }
  reference_ = {now, steady_time};
}

Duration ClusterClock::get_steady_time(ClockReading now) const {
  if (!reference_) return std::clamp(now.local.time_since_epoch(), 0ns, kMaxInitialTime);
  const Duration monotonic_elapsed = now.monotonic - reference_->reading.monotonic;
  const Duration local_elapsed = now.local - reference_->reading.local;
  const bool is_continuous =
      local_elapsed >= monotonic_elapsed / 2 && local_elapsed <= 2 * monotonic_elapsed;
  return reference_->steady_time + (is_continuous ? local_elapsed : monotonic_elapsed);
}

}  // namespace cidrel
