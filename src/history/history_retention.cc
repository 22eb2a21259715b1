#include "history/history_retention.h"

#include "base/coverage.h"

namespace cidrel {
namespace {

constexpr uint64_t kTrimBytesPerSecond = uint64_t{64} << 20;

}  // namespace

Result<bool> trim_oldest_segment(SegmentCatalog& catalog, const HistoryOptions& options,
                                 bool has_archive, TaskRunner& runner) {
  const auto oldest = catalog.find_at_or_after(Position{1});
  const CatalogSummary summary = catalog.get_summary();
  if (options.retention_bytes == 0 || !oldest ||
      summary.file_bytes < options.retention_bytes + oldest->file_bytes ||
      (has_archive && summary.archived_position < oldest->range.last)) {
    return false;
  }
  CIDREL_PROBE("history.segment_trimmed");
  const uint64_t backlog_count =
      (summary.file_bytes - options.retention_bytes - oldest->file_bytes) / options.segment_bytes;
  const IoPacing pacing = pace_by_backlog(runner, kTrimBytesPerSecond, backlog_count);
  // Trimming and writing do not strictly alternate, so one spare segment would not suffice.
  const uint64_t max_spare_bytes = 2 * options.segment_bytes;
  CIDREL_RETURN_IF_ERROR(catalog.trim_before(oldest->range.last + 1, pacing, max_spare_bytes));
  return true;
}

}  // namespace cidrel
