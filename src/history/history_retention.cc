#include "history/history_retention.h"

#include "base/coverage.h"

namespace cidrel {
namespace {

constexpr uint64_t kTrimBytesPerSecond = uint64_t{64} << 20;

// Padding beyond the allowed amplification must not displace entries.
uint64_t count_charged_bytes(const CatalogSummary& summary, const HistoryOptions& options) {
  return summary.file_bytes +
         std::min(summary.log_bytes, options.max_log_amplification * summary.referenced_bytes);
}

Status trim_segment(SegmentCatalog& catalog, const SegmentInfo& oldest,
                    const HistoryOptions& options, TaskRunner& runner) {
  CIDREL_PROBE("history.segment_trimmed");
  const uint64_t file_bytes = catalog.get_summary_without(oldest).file_bytes;
  const uint64_t backlog_count =
      (file_bytes - std::min(file_bytes, options.retention_bytes)) / options.segment_bytes;
  const IoPacing pacing = pace_by_backlog(runner, kTrimBytesPerSecond, backlog_count);
  // Trimming and writing do not strictly alternate, so one spare segment would not suffice.
  const uint64_t max_spare_bytes = 2 * options.segment_bytes;
  return catalog.trim_before(oldest.range.last + 1, pacing, max_spare_bytes);
}

Status convert_segment(SegmentCatalog& catalog, PositionRange range, const HistoryOptions& options,
                       TaskRunner& runner) {
  FileSystem& file_system = catalog.get_file_system();
  // A repair of the same range may start meanwhile.
  const std::string suffix = fmt::format(".converted{}", kTemporarySuffix);
  CIDREL_ASSIGN_OR_RETURN(
      const SegmentInfo segment,
      copy_to_segment(std::bind_front(&SegmentCatalog::read, &catalog), range, file_system,
                      catalog.get_directory(),
                      {options.block_bytes, std::nullopt, {}, {&runner}, suffix}));
  const std::string path = catalog.get_path(segment);
  CIDREL_RETURN_IF_ERROR(file_system.rename_file(path + suffix, path));
  CIDREL_RETURN_IF_ERROR(file_system.sync_directory(catalog.get_directory()));
  CIDREL_PROBE("history.references_converted");
  return catalog.add_segment(segment);
}

}  // namespace

Result<bool> run_retention_step(SegmentCatalog& catalog, const HistoryOptions& options,
                                bool has_archive, TaskRunner& runner) {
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

  if ((is_surplus || (is_conversion_blocked && is_far_above_limit)) &&
      (!has_archive || summary.archived_position >= oldest->range.last)) {
    CIDREL_RETURN_IF_ERROR(trim_segment(catalog, *oldest, options, runner));
    return true;
  }
  if (references && !is_conversion_blocked &&
      (!options.allows_references() || is_mostly_padding || (is_far_above_limit && !is_surplus))) {
    CIDREL_RETURN_IF_ERROR(convert_segment(catalog, references->range, options, runner));
    return true;
  }
  return false;
}

}  // namespace cidrel
