#include "dedup/id_periods.h"

#include <algorithm>

#include "base/coverage.h"

namespace cidrel {

const IdPeriod* IdPeriods::find_period(Position position) const {
  const auto period = std::ranges::lower_bound(periods_, position, {}, &IdPeriod::end);
  return period == periods_.end() ? nullptr : &*period;
}

const IdPeriod* IdPeriods::find_period(Position first, Position last) const {
  const IdPeriod* period = find_period(first);
  return period != nullptr && last <= period->end ? period : nullptr;
}

bool IdPeriods::is_retired_record(Position position, IdTime time) const {
  if (!retired_hull_.contains(time)) return false;
  const IdPeriod* period = find_period(position);
  return period != nullptr && period->is_retired && period->times.contains(time);
}

bool IdPeriods::search_retired_times(IdTime time) const {
  return std::ranges::any_of(periods_, [time](const IdPeriod& period) {
    return period.is_retired && period.times.contains(time);
  });
}

bool IdPeriods::overlaps_retired_period(Position first, Position last) const {
  for (auto period = std::ranges::lower_bound(periods_, first, {}, &IdPeriod::end);
       period != periods_.end(); ++period) {
    if (period->is_retired) return true;
    if (period->end >= last) break;
  }
  return false;
}

void IdPeriods::end_period(const IdPeriodEnd& end, Position tail, Position floor) {
  if (end.previous_end != get_last_end() || tail <= get_last_end()) return;
  periods_.push_back({tail, {first_current_time_, end.current_times.last}});
  first_current_time_ = std::max<IdTime>(end.current_times.first, 1);
  // The last period through `floor` becomes the first.
  const auto retained = std::ranges::upper_bound(periods_, floor, {}, &IdPeriod::end);
  if (retained != periods_.begin()) periods_.erase(periods_.begin(), retained - 1);
  periods_.front() = {periods_.front().end};

  retired_hull_ = {UINT32_MAX, 0};
  for (IdPeriod& period : periods_) {
    if (!period.times.is_empty() && std::ranges::count(end.retired_ends, period.end) > 0) {
      CIDREL_PROBE("dedup.period_retired");
      period.is_retired = true;
    }
    if (!period.is_retired) continue;
    retired_hull_ = {std::min(retired_hull_.first, period.times.first),
                     std::max(retired_hull_.last, period.times.last)};
  }
}

IdPeriods IdPeriods::copy_without_retirement() const {
  IdPeriods copy = *this;
  for (IdPeriod& period : copy.periods_) period.is_retired = false;
  copy.retired_hull_ = {};
  return copy;
}

}  // namespace cidrel
