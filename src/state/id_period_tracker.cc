#include "state/id_period_tracker.h"

#include <algorithm>

namespace cidrel {
namespace {

// Replicas may differ in all of these.
constexpr uint64_t kMaxSampleCount = 256;
constexpr uint64_t kMaxSampledWrites = 1 << 16;
// The IDs of the first period keep their filters, so it is shorter.
constexpr uint64_t kFirstPeriodDivisor = 32;
// With a smaller retention limit, a period would expire soon after its retirement.
constexpr uint64_t kMinRetainedPeriods = 4;
// The periods between a retired one and the current one.
constexpr size_t kUnretiredPeriodCount = 2;
// For the clocks of clients that differ from the median by about 5 minutes.
constexpr IdTime kTimeMargin = 5;
// A new ID with a retired time needs a disk read, so at most one sample in this many may have one.
constexpr size_t kRetiredSampleDivisor = 64;

}  // namespace

IdPeriodTracker::IdPeriodTracker(DedupIndex& index)
    : index_(index),
      period_size_(index.get_options().id_period_size),
      sample_mask_(period_size_ > kMaxSampledWrites ? kMaxSampledWrites / kMaxSampleCount - 1 : 0) {
  reset({});
}

void IdPeriodTracker::reset(const IdPeriods& periods) {
  versions_ = {{LogIndex(), std::make_shared<const IdPeriods>(periods)}};
  samples_.clear();
  proposal_.reset();
}

void IdPeriodTracker::end_period(LogIndex index, const IdPeriodEnd& end, Position tail,
                                 Position floor) {
  auto periods = std::make_shared<IdPeriods>(get_executed());
  periods->end_period(end, tail, floor);
  versions_.push_back({index, std::move(periods)});
  proposal_.reset();
}

void IdPeriodTracker::roll_back(LogIndex index) {
  if (versions_.back().index <= index) return;
  while (versions_.back().index > index) versions_.pop_back();
  index_.set_periods(versions_.back().periods);
  proposal_.reset();
}

void IdPeriodTracker::add_sample(Position position, IdTime time, uint64_t window_commands) {
  samples_.push_back(time);
  if (samples_.size() < std::min(kMaxSampleCount, period_size_ / 2)) return;
  const IdPeriods& periods = get_executed();
  const uint64_t size = period_size_ / (periods.is_empty() ? kFirstPeriodDivisor : 1);
  proposal_.reset();
  if (position >= periods.get_last_end() + size &&
      (window_commands == 0 || window_commands / kMinRetainedPeriods >= period_size_)) {
    std::ranges::sort(samples_);
    proposal_ = plan_period_end();
  }
  samples_.clear();
}

size_t IdPeriodTracker::count_samples(IdTimeRange times) const {
  return std::ranges::count_if(samples_, [times](IdTime time) { return times.contains(time); });
}

std::optional<IdPeriodEnd> IdPeriodTracker::plan_period_end() const {
  const IdTime median = samples_[samples_.size() / 2];
  if (median <= kTimeMargin || median > UINT32_MAX - kTimeMargin) return std::nullopt;
  IdPeriodEnd end{get_executed().get_last_end(), {median - kTimeMargin, median + kTimeMargin}};
  if (2 * count_samples(end.current_times) < samples_.size()) return std::nullopt;
  const std::vector<IdPeriod>& periods = get_executed().get_periods();
  for (size_t index = 1; index + kUnretiredPeriodCount <= periods.size(); ++index) {
    const IdPeriod& period = periods[index];
    if (!period.is_retired && !period.times.is_empty() &&
        period.times.last < end.current_times.first &&
        count_samples(period.times) <= samples_.size() / kRetiredSampleDivisor &&
        index_.has_split_period(period.end)) {
      end.retired_ends.push_back(period.end);
    }
  }
  return end;
}

}  // namespace cidrel
