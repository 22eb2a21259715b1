#pragma once

#include "history/archive/fork_prover.h"
#include "history/archive/history_archive.h"
#include "history/segment/segment_catalog.h"

// A log inherits archived entries only with proof. That is either the catalog's record that its
// entries through `archived_position` are those of `archived_log_id`, or an equal entry.

namespace cidrel {

// Returns the fork of `log_id` that `summary` proves. It requires `summary.archived_log_id`.
ArchiveFork create_proven_fork(const CatalogSummary& summary, uint64_t log_id);
// Returns the listed forks of `log_id`, and the one that `summary` proves. Blocks.
Result<ArchiveForks> find_proven_forks(const HistoryArchive& archive, const CatalogSummary& summary,
                                       uint64_t log_id, TaskRunner* runner);

// For a `summary` of an earlier release, which did not record what it had trimmed without an
// archive. Returns the position before the oldest object, if `has_expiry` or a record explains the
// absence of all positions through it. Blocks.
Result<Position> find_dropped_position(const HistoryArchive& archive, const ArchiveForks& forks,
                                       const CatalogSummary& summary, bool has_expiry,
                                       TaskRunner* runner);

// Writes one replica's forks. Calls block, and must not overlap.
class ArchiveInheritance {
 public:
  ArchiveInheritance(HistoryArchive& archive, SegmentCatalog& catalog, HistorySource local_source,
                     ForkProver prover, bool has_expiry)
      : archive_(archive),
        catalog_(catalog),
        local_source_(std::move(local_source)),
        prover_(std::move(prover)),
        has_expiry_(has_expiry) {}

  // Sets the catalog's `archived_log_id` if it has none, as after an upgrade.
  Status identify_archived_log(const LogIdentity& log, TaskRunner* runner);
  // Does nothing if a listed fork implies `fork`.
  Status write_fork(const ArchiveFork& fork, TaskRunner* runner);
  // If the entry before the oldest segment cannot be found, as after the loss of a fork or of the
  // catalog's bounds, looks for it in the logs that `log` replaces. It runs once for each log.
  Status recover_lost_fork(const LogIdentity& log, TaskRunner* runner);
  // For an abandoned archive that stays in use, or its copy. Declares each gap among the positions
  // that this replica has given up as absent. It runs once.
  Status record_abandonment(const LogIdentity& log, TaskRunner* runner);

 private:
  enum class Comparison { kEqual, kDifferent, kUnavailable };

  Result<Comparison> compare_entry(const ArchiveForks& forks, Position position,
                                   const HistorySource& source, TaskRunner* runner) const;
  // Whether the trimmed entries are those that `forks` lead to.
  Result<bool> holds_trimmed_entries(const ArchiveForks& forks, TaskRunner* runner) const;
  Status expose_hidden_objects(const LogIdentity& log, const ArchiveForks& forks,
                               TaskRunner* runner);

  HistoryArchive& archive_;
  SegmentCatalog& catalog_;
  const HistorySource local_source_;
  ForkProver prover_;
  const bool has_expiry_;
  uint64_t checked_log_id_ = 0;  // By recover_lost_fork().
  bool is_abandonment_recorded_ = false;
};

}  // namespace cidrel
