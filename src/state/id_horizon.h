#pragma once

#include "dedup/record.h"

// Time-ordered request IDs need no filter once they are old (docs/deduplication.md).

namespace cidrel {

// Returns the time of the UUIDv7 or the ULID with which `request_id` ends, or 0.
IdTime parse_id_time(ByteView request_id);

// Returns DedupRecord::id_time for a record that a batch with `wall_time_us` inserts. It is 0 for an
// outlier, so that a client's clock cannot widen the ranges of times. No reply depends on it.
IdTime choose_record_time(IdTime id_time, int64_t wall_time_us);

// The times of the ordered records, by period (see get_unfiltered_position()). It is replicated
// state, since it decides which commands are deferred.
struct IdHorizon {
  // Of the last write of a batch before version 5. No record through it is ordered.
  Position legacy_position;
  IdTimeRange old_times;
  IdTimeRange previous_times;
  IdTimeRange current_times;
  CIDREL_FIELDS(legacy_position, old_times, previous_times, current_times)
  bool operator==(const IdHorizon&) const = default;

  bool has_ordered_records() const { return *this != IdHorizon{legacy_position}; }
  void begin_period() {
    old_times.add_range(previous_times);
    previous_times = current_times;
    current_times = {};
  }
};

}  // namespace cidrel
