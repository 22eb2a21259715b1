#pragma once

#include "history/archive/archive_receipts.h"
#include "history/segment/segment_catalog.h"

namespace cidrel {

// Decides which entries a replica may give up: those that a reader's lookup finds in the archive
// now, through the listed forks. Calls block and are thread-safe. They fail with EINPROGRESS
// until the archiver has recorded the fork of the current log.
class ArchiveChecker {
 public:
  // `local_source` is thread-safe, and never reads the archive.
  ArchiveChecker(HistoryArchive& archive, const SegmentCatalog& catalog, HistorySource local_source,
                 LogIdentitySource get_log_identity, const HistoryOptions& options,
                 ReceiptExchange& receipts, TaskRunnerFactory& runner_factory)
      : archive_(archive),
        catalog_(catalog),
        local_source_(std::move(local_source)),
        get_log_identity_(std::move(get_log_identity)),
        options_(options),
        receipts_(receipts),
        runner_factory_(runner_factory) {}

  // Uploads `range` in objects of at most about `max_raw_bytes` of entries, and issues their
  // receipts.
  Status upload_range(const ArchiveForks& forks, PositionRange range, uint64_t max_raw_bytes,
                      TaskRunner& runner);
  // Returns the position through which the `range` of `object` equals this replica's entries. It
  // downloads the object unless a peer has a receipt of `kind` for it.
  Result<Position> verify_object(const ArchiveObject& object, ReceiptKind kind, TaskRunner& runner);
  // Succeeds once it has verified the objects with the stored entries of `range`. It uploads those
  // that are missing or damaged in the archive.
  Status prepare_trim(PositionRange range, TaskRunner& runner);
  // For a `range` that this replica lacks: returns its first position after `dropped_position` that
  // is not archived, or the position after it. It raises `dropped_position` to the archive's
  // record.
  Result<Position> find_archived_end(PositionRange range, Position& dropped_position,
                                     TaskRunner& runner) const;
  // Whether the next fork will claim that a replaced log has the catalog's trimmed entries.
  bool is_inheritance_pending() const;
  // An archive without that entry may be an empty mount point or an outdated copy, so an upload to
  // it justifies no further trimming.
  Status check_newest_trimmed_entry(const ArchiveForks& forks, const CatalogSummary& summary,
                                    TaskRunner& runner) const;
  // See ObjectStore::check_prefix().
  Status check_directory() const {
    return archive_.get_store().check_prefix(catalog_.get_cluster_id());
  }
  // Whether the archive is a directory whose listing lacks `position`. It needs no recorded fork.
  bool is_missing_from_directory(Position position, TaskRunner& runner) const;
  Error make_conflict_error(Position position) const;

 private:
  Result<ArchiveForks> find_forks(TaskRunner& runner) const;
  uint64_t get_archive_id(uint64_t log_id) const;  // See ReceiptSubject.
  // Whether `receipt` describes both this replica's entries and the object that it sees.
  bool check_receipt(const ArchiveReceipt& receipt, const ArchiveObject& object,
                     TaskRunner& runner) const;
  void issue_receipt(const ReceiptSubject& subject, const ObjectComparison& comparison);
  // These two return the position through which the archive now has the entries from `range.first`
  // on, given the `objects` listed there. The first stops at any object that is missing, damaged or
  // different.
  Result<Position> verify_consecutive_objects(const std::vector<ArchiveObject>& objects,
                                              PositionRange range, TaskRunner& runner);
  Result<Position> verify_or_replace_object(const ArchiveForks& forks,
                                            const std::vector<ArchiveObject>& objects,
                                            PositionRange range, TaskRunner& runner);

  HistoryArchive& archive_;
  const SegmentCatalog& catalog_;
  const HistorySource local_source_;
  const LogIdentitySource get_log_identity_;
  const HistoryOptions options_;
  ReceiptExchange& receipts_;
  TaskRunnerFactory& runner_factory_;
};

// The entries of a moved archive that this replica has trimmed, and so cannot compare.
struct ArchiveCopy {
  std::string location;
  uint64_t log_id = 0;
  PositionRange range;
  CIDREL_FIELDS(location, log_id, range)
};

// Fails unless `archive` lists the entries that `summary` counts as archived. Blocks.
Result<ArchiveCopy> check_archive_copy(const HistoryArchive& archive, const CatalogSummary& summary,
                                       bool has_expiry);

}  // namespace cidrel
