#pragma once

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

  // Returns the time of the next call.
  MonotonicTime poll(MonotonicTime now);
  // Empty once every object is intact, declared absent or in cold storage. Thread-safe.
  std::string describe_progress() const;

 private:
  ArchiveCopyVerifier(const HistoryArchive& archive, FileSystem& file_system, std::string path,
                      ArchiveCopy copy, const HistoryOptions& options,
                      TaskRunnerFactory& runner_factory);

  ArchiveCopy get_copy() const;
  // These two block. The first returns the next position to verify, which is after `copy.range`
  // or its start.
  Result<Position> verify_next_objects(const ArchiveCopy& copy, TaskRunner& runner) const;
  Status run_step(TaskRunner& runner);

  const HistoryArchive& archive_;
  FileSystem& file_system_;
  const std::string path_;
  TaskRunnerFactory& runner_factory_;
  mutable std::mutex mutex_;
  ArchiveCopy copy_;
  std::string failure_;       // Of the last step.
  bool is_finished_ = false;  // Used by the owner.
  BackgroundJob job_;
};

}  // namespace cidrel
