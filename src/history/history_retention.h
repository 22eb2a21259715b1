#pragma once

#include <memory>

#include "history/history_archive.h"
#include "history/history_options.h"
#include "history/segment_catalog.h"

namespace cidrel {

// Archives and trims segments, in blocking steps on one background thread.
//
// A replica trims only entries that it has itself downloaded from the archive and compared with its
// own. Replica 0 uploads at once. Replica `i` uploads only what has stayed out of the archive for a
// time proportional to `i`, and goes on until it sees another's upload.
class HistoryRetention {
 public:
  // `archive` may be null. `local_source` reads the catalog and the unfinished segment.
  HistoryRetention(SegmentCatalog& catalog, HistorySource local_source,
                   std::unique_ptr<HistoryArchive> archive, const HistoryOptions& options,
                   ReplicaIndex replica_index);

  // Returns true if it made progress, and should be repeated at once. Entries through
  // `overdue_position` are archived even if their segment is unfinished.
  Result<bool> run_step(Position overdue_position, TaskRunner& runner);

  // Thread-safe.
  uint64_t get_uploaded_bytes() const { return archive_ ? archive_->get_uploaded_bytes() : 0; }

 private:
  Result<bool> trim_oldest_segment(TaskRunner& runner);
  Result<bool> archive_next_range(Position overdue_position, const IoPacing& pacing);
  Status upload_range(PositionRange range, PositionRange segment_range, const IoPacing& pacing);

  SegmentCatalog& catalog_;
  const HistorySource local_source_;
  const std::unique_ptr<HistoryArchive> archive_;
  const HistoryOptions options_;
  const uint64_t takeover_step_count_;
  uint64_t waited_step_count_ = 0;
  PositionRange last_uploaded_range_;
};

}  // namespace cidrel
