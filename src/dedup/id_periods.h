#pragma once

#include <cstdint>
#include <vector>

#include "base/codec.h"
#include "base/types.h"

// Time-ordered request IDs need no filter once they are old (docs/deduplication.md).

namespace cidrel {

// The time that a client has put into a request ID, in units of 65,536 ms, or 0. It is a function
// of the ID's bytes, and is never compared with a clock.
using IdTime = uint32_t;

struct IdTimeRange {
  IdTime first = 1;  // Never 0.
  IdTime last = 0;
  CIDREL_FIELDS(first, last)
  bool operator==(const IdTimeRange&) const = default;

  bool is_empty() const { return first > last; }
  bool contains(IdTime time) const { return time >= first && time <= last; }
};

// The positions after the previous period, through `end`. A record there is *ordered* if `times`
// contains its time, and otherwise an *outlier*.
struct IdPeriod {
  Position end;
  IdTimeRange times;
  // Its ordered records collide with no key, and each key with one of `times` has a collision.
  bool is_retired = false;
  CIDREL_FIELDS(end, times, is_retired)
  bool operator==(const IdPeriod&) const = default;
};

// A leader's decision to end the current period. Any values are safe.
struct IdPeriodEnd {
  Position previous_end;               // It has no effect unless the last period ends there.
  IdTimeRange current_times;           // Of most request IDs that are being written.
  std::vector<Position> retired_ends;  // Of the periods to retire.
  CIDREL_FIELDS(previous_end, current_times, retired_ends)
};

// The periods that have ended. They are replicated state, since they decide which commands are
// deferred. The first has no times, because its records may lack theirs.
class IdPeriods {
 public:
  const std::vector<IdPeriod>& get_periods() const { return periods_; }
  bool is_empty() const { return periods_.empty(); }
  Position get_last_end() const { return is_empty() ? Position() : periods_.back().end; }
  // Whether the record at `position` has the time of its request ID.
  bool stores_time_at(Position position) const {
    return !is_empty() && position > periods_.front().end;
  }
  // These two return null if no period that has ended contains the positions.
  const IdPeriod* find_period(Position position) const;
  const IdPeriod* find_period(Position first, Position last) const;

  bool is_retired_record(Position position, IdTime time) const;
  bool is_retired_time(IdTime time) const {
    return retired_hull_.contains(time) && search_retired_times(time);
  }
  bool has_retired_period() const { return !retired_hull_.is_empty(); }
  bool overlaps_retired_period(Position first, Position last) const;

  // Ends the current period at `tail`, and forgets those that end at or before `floor`.
  void end_period(const IdPeriodEnd& end, Position tail, Position floor);
  IdPeriods copy_without_retirement() const;
  bool operator==(const IdPeriods&) const = default;

 private:
  bool search_retired_times(IdTime time) const;

  std::vector<IdPeriod> periods_;
  IdTime first_current_time_ = 1;  // Of the period that has not ended.
  IdTimeRange retired_hull_;       // Contains the times of every retired period.

 public:
  CIDREL_FIELDS(periods_, first_current_time_, retired_hull_)
};

}  // namespace cidrel
