#pragma once

#include <atomic>
#include <mutex>

#include "history/archive/archive_checker.h"
#include "history/jobs/background_job.h"

namespace cidrel {

// After a move of the archive, downloads the objects whose entries this replica has trimmed, since
// the old archive may have their only intact copy. It resumes after a restart.
class ArchiveCopyVerifier {
 public:
  // Stores the range of a move that this start has detected, or else loads that of an earlier one.
  // Returns null if no object remains to be verified. Blocks.
  static Result<std::unique_ptr<ArchiveCopyVerifier>> open(const HistoryArchive& archive,
                                                           const SegmentCatalog& catalog,
                                                           const std::optional<ArchiveCopy>& moved,
                                                           const HistoryOptions& options,
                                                           TaskRunnerFactory& runner_factory);
  // Makes each later open() verify `copy`. Blocks.
  static Status store_copy(const SegmentCatalog& catalog, const ArchiveCopy& copy);
  ArchiveCopyVerifier(const HistoryArchive& archive, const SegmentCatalog& catalog,
                      ArchiveCopy copy, const HistoryOptions& options,
                      TaskRunnerFactory& runner_factory);

  // Returns the time of the next call.
  MonotonicTime poll(MonotonicTime now);
  // Empty once every object is intact, declared absent or in cold storage. Thread-safe.
  std::string describe_progress() const;
  // Whether the next position has no intact object. An outage does not change it. Thread-safe.
  bool has_found_damage() const { return has_found_damage_; }

 private:
  ArchiveCopy get_copy() const;
  // These two block. The first returns the next position to verify, and fails with EBADMSG if the
  // start of `copy.range` has no intact object.
  Result<Position> verify_next_objects(const ArchiveCopy& copy, TaskRunner& runner) const;
  Status run_step(TaskRunner& runner);

  const HistoryArchive& archive_;
  const SegmentCatalog& catalog_;
  TaskRunnerFactory& runner_factory_;
  const bool has_expiry_;
  std::atomic<bool> has_found_damage_ = false;
  mutable std::mutex mutex_;
  ArchiveCopy copy_;
  std::string failure_;       // Of the last step.
  bool is_finished_ = false;  // Used by the owner.
  BackgroundJob job_;
};

}  // namespace cidrel
