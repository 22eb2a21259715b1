#pragma once

#include <map>

#include "history/archive/history_archive.h"
#include "history/segment/segment_catalog.h"

namespace cidrel {

// Links a log to archived entries of the logs that it replaces, which this replica cannot compare
// because it lacks them. An equal request hash at one position proves every earlier entry. Calls
// block, and must not overlap.
class ForkProver {
 public:
  // `local_source` never reads the archive, and sets the request hashes. `derive_hashes` may be
  // empty.
  ForkProver(HistoryArchive& archive, const SegmentCatalog& catalog, HistorySource local_source,
             LogIdentitySource get_log_identity, RequestHashDeriver derive_hashes,
             Duration retry_interval)
      : archive_(archive),
        catalog_(catalog),
        local_source_(std::move(local_source)),
        get_log_identity_(std::move(get_log_identity)),
        derive_hashes_(std::move(derive_hashes)),
        retry_interval_(retry_interval) {}

  // Writes each fork that adds proven entries of `range` to the log's archive, and returns whether
  // there was one. Unless it fails, it then skips the same `range` for up to `retry_interval`.
  Result<bool> extend_forks(PositionRange range, TaskRunner* runner);

 private:
  Result<bool> extend_fork(uint64_t log_id, uint64_t parent_id, PositionRange range,
                           TaskRunner* runner);
  // Returns the last position from `range.first` on at which the archived log `parent_id` is proven
  // to equal this one.
  Result<std::optional<Position>> find_last_shared_position(uint64_t parent_id, PositionRange range,
                                                            TaskRunner* runner);
  Result<std::optional<Hash128>> find_own_hash(Position position);
  // Entries of releases 0.1.0 and 0.2.0 have no stored hash. This adds the terms of `parent` in
  // `range` to this log's hash before it.
  Result<std::optional<Hash128>> sum_parent_entries(uint64_t parent_id, const HistorySource& parent,
                                                    PositionRange range);

  HistoryArchive& archive_;
  const SegmentCatalog& catalog_;
  const HistorySource local_source_;
  const LogIdentitySource get_log_identity_;
  const RequestHashDeriver derive_hashes_;
  const Duration retry_interval_;
  uint64_t log_id_ = 0;  // The following members describe this log.
  std::vector<PositionRange> examined_ranges_;
  MonotonicTime retry_time_;
  // By position and anchor. Each derivation reads the whole deduplication index.
  std::map<std::pair<Position, Position>, std::optional<Hash128>> derived_hashes_;
  // By parent and last position. Each sum downloads the parent's objects.
  std::map<std::pair<uint64_t, Position>, std::optional<Hash128>> summed_hashes_;
};

}  // namespace cidrel
