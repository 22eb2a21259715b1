#pragma once

#include <mutex>

#include "history/archive/history_archive.h"
#include "history/segment/segment_catalog.h"

namespace cidrel {

// Decides which entries a replica may give up: those that a reader's lookup finds in the archive
// now, through the listed forks. Calls block and are thread-safe. They fail with EINPROGRESS
// until the archiver has recorded the fork of the current log.
class ArchiveChecker {
 public:
  // `local_source` is thread-safe, and never reads the archive.
  ArchiveChecker(HistoryArchive& archive, const SegmentCatalog& catalog, HistorySource local_source,
                 LogIdentitySource get_log_identity, const HistoryOptions& options)
      : archive_(archive),
        catalog_(catalog),
        local_source_(std::move(local_source)),
        get_log_identity_(std::move(get_log_identity)),
        options_(options) {}

  // Succeeds once it has downloaded the stored entries of `range` and found them equal. It uploads
  // those that are missing or damaged in the archive.
  Status prepare_trim(PositionRange range, TaskRunner& runner);
  // Consecutive trims download an object once. This must precede any pause between two of them.
  void forget_comparison();
  // For a `range` that this replica lacks: returns its first position after `dropped_position` that
  // is not archived, or the position after it.
  Result<Position> find_archived_end(PositionRange range, Position dropped_position,
                                     TaskRunner& runner) const;
  // An archive without that entry may be an empty mount point or an outdated copy, so an upload to
  // it justifies no further trimming.
  Status check_newest_trimmed_entry(const ArchiveForks& forks, const CatalogSummary& summary,
                                    TaskRunner& runner) const;
  Error make_conflict_error(Position position) const;

 private:
  Result<ArchiveForks> find_forks(TaskRunner& runner) const;
  // Returns the position through which the archive now has the entries from `range.first` on.
  Result<Position> verify_next_object(const ArchiveForks& forks, PositionRange range,
                                      TaskRunner& runner);
  Result<Position> compare_object(ArchiveObject object, PositionRange range, TaskRunner& runner);

  HistoryArchive& archive_;
  const SegmentCatalog& catalog_;
  const HistorySource local_source_;
  const LogIdentitySource get_log_identity_;
  const HistoryOptions options_;
  std::mutex mutex_;
  ArchiveObject compared_object_;  // The newest. The next segment usually begins in it.
};

// Fails unless `archive` has the entries that `summary` counts as archived. Blocks.
Status check_archive_copy(const HistoryArchive& archive, const CatalogSummary& summary,
                          bool has_expiry);

}  // namespace cidrel
