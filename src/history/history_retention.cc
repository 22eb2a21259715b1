#include "history/history_retention.h"

#include "base/coverage.h"
#include "disk/io_scheduler.h"

namespace cidrel {
namespace {

// With this many segments to trim or convert, the steps no longer pause.
constexpr uint64_t kMaxBacklogSegments = 16;

// Padding beyond the allowed amplification must not displace entries.
uint64_t count_charged_bytes(const CatalogSummary& summary, const HistoryOptions& options) {
  return summary.file_bytes +
         std::min(summary.log_bytes, options.max_log_amplification * summary.referenced_bytes);
}

Status trim_segment(SegmentCatalog& catalog, const SegmentInfo& oldest,
                    const HistoryOptions& options) {
  CIDREL_PROBE("history.segment_trimmed");
  // Trimming and writing do not strictly alternate, so one spare segment would not suffice.
  const uint64_t max_spare_bytes = 2 * options.segment_bytes;
  return catalog.trim_before(oldest.range.last + 1, max_spare_bytes);
}

Status convert_segment(SegmentCatalog& catalog, PositionRange range,
                       const HistoryOptions& options) {
  FileSystem& file_system = catalog.get_file_system();
  // A repair of the same range may start meanwhile.
  const std::string suffix = fmt::format(".converted{}", kTemporarySuffix);
  CIDREL_ASSIGN_OR_RETURN(
      const SegmentInfo segment,
      copy_to_segment(std::bind_front(&SegmentCatalog::read, &catalog), range, file_system,
                      catalog.get_directory(), {options.block_bytes, std::nullopt, suffix}));
  const std::string path = catalog.get_path(segment);
  CIDREL_RETURN_IF_ERROR(file_system.rename_file(path + suffix, path));
  CIDREL_RETURN_IF_ERROR(file_system.sync_directory(catalog.get_directory()));
  CIDREL_PROBE("history.references_converted");
  return catalog.add_segment(segment);
}

}  // namespace

Result<bool> run_retention_step(SegmentCatalog& catalog, const HistoryOptions& options,
                                const TrimCheck& check_archived, TaskRunner& runner) {
  const auto oldest = catalog.find_at_or_after(Position{1});
  if (!oldest) return false;
  const auto references = catalog.find_oldest_reference_segment();
  const CatalogSummary summary = catalog.get_summary();
  const uint64_t limit = options.retention_bytes;
  const bool is_surplus =
      limit > 0 && count_charged_bytes(catalog.get_summary_without(*oldest), options) >= limit;
  const bool is_far_above_limit = limit > 0 && summary.file_bytes + summary.log_bytes >
                                                   limit + limit / 16 + 2 * options.segment_bytes;
  const bool is_mostly_padding =
      count_charged_bytes(summary, options) < summary.file_bytes + summary.log_bytes;
  // Damaged references that no peer can repair would retain the log forever.
  const bool is_conversion_blocked = references && references->is_damaged;
  const uint64_t kept_bytes =
      std::min(count_charged_bytes(summary, options), limit > 0 ? limit : UINT64_MAX);
  IoBacklog backlog(catalog.get_file_system().get_io_scheduler(), TaskPriority::kMerge);
  backlog.set_amount(summary.file_bytes + summary.log_bytes - kept_bytes,
                     kMaxBacklogSegments * options.segment_bytes);

  Status archive_status;
  if ((is_surplus || (is_conversion_blocked && is_far_above_limit)) &&
      (!check_archived || summary.archived_position >= oldest->range.last)) {
    if (check_archived) archive_status = check_archived(oldest->range.last, runner);
    if (archive_status) {
      CIDREL_RETURN_IF_ERROR(trim_segment(catalog, *oldest, options));
      return true;
    }
  }
  if (references && !is_conversion_blocked &&
      (!options.allows_references() || is_mostly_padding || (is_far_above_limit && !is_surplus))) {
    CIDREL_RETURN_IF_ERROR(convert_segment(catalog, references->range, options));
    return true;
  }
  CIDREL_RETURN_IF_ERROR(archive_status);
  return false;
}

}  // namespace cidrel
