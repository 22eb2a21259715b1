#include "history/jobs/history_retention.h"

#include "base/coverage.h"
#include "base/logging.h"
#include "disk/io_scheduler.h"
#include "history/archive/archive_checker.h"
#include "history/jobs/history_repair.h"
#include "protocol/log/stored_log.h"

namespace cidrel {
namespace {

// With this many segments to trim or convert, the steps no longer pause.
constexpr uint64_t kMaxBacklogSegments = 16;
// The listings and syncs of a step would otherwise limit the rate of trimming.
constexpr uint64_t kMaxSegmentsPerTrim = 8;
constexpr std::string_view kDamagedSuffix = ".damaged";

// Padding beyond the allowed amplification must not displace entries.
uint64_t count_charged_bytes(const CatalogSummary& summary, const HistoryOptions& options) {
  return summary.file_bytes +
         std::min(summary.log_bytes, options.max_log_amplification * summary.referenced_bytes);
}

bool is_far_above_limit(const CatalogSummary& summary, const HistoryOptions& options) {
  const uint64_t limit = options.retention_bytes;
  return limit > 0 &&
         summary.file_bytes + summary.log_bytes > limit + limit / 16 + 2 * options.segment_bytes;
}

void update_backlog(IoBacklog& backlog, const SegmentCatalog& catalog,
                    const HistoryOptions& options) {
  const CatalogSummary summary = catalog.get_summary();
  const uint64_t kept_bytes =
      std::min(count_charged_bytes(summary, options),
               options.retention_bytes > 0 ? options.retention_bytes : UINT64_MAX);
  const uint64_t max_bytes = kMaxBacklogSegments * options.segment_bytes;
  const bool is_space_low = catalog.get_log() != nullptr && catalog.get_log()->is_space_low();
  backlog.set_amount(
      summary.file_bytes + summary.log_bytes - kept_bytes + (is_space_low ? max_bytes / 2 : 0),
      max_bytes);
}

// The log frees its segments only later, many at a time, so the copies could fill the disk.
bool has_space_for_conversion(SegmentCatalog& catalog, const ReferencedLog& referenced_log) {
  const Result<DiskSpace> space = catalog.get_file_system().get_space(catalog.get_directory());
  return !space || catalog.get_log() == nullptr ||
         space->available_bytes >=
             referenced_log.entry_bytes + catalog.get_log()->get_min_free_bytes();
}

Status replace_references(SegmentCatalog& catalog, PositionRange range,
                          const HistoryOptions& options) {
  FileSystem& file_system = catalog.get_file_system();
  IoBacklog backlog(file_system.get_io_scheduler(), TaskPriority::kMerge);
  const auto read_page = [&](const HistoryReadRequest& request) {
    update_backlog(backlog, catalog, options);
    return catalog.read(request);
  };
  // A repair of the same range may start meanwhile.
  const std::string suffix = fmt::format(".converted{}", kTemporarySuffix);
  CIDREL_ASSIGN_OR_RETURN(
      const SegmentInfo segment,
      copy_to_segment(read_page, range, file_system, catalog.get_directory(),
                      {options.block_bytes, std::nullopt, suffix, catalog.get_untagged_handler()}));
  const std::string path = catalog.get_path(segment);
  CIDREL_RETURN_IF_ERROR(file_system.rename_file(path + suffix, path));
  CIDREL_RETURN_IF_ERROR(file_system.sync_directory(catalog.get_directory()));
  CIDREL_PROBE("history.references_converted");
  return catalog.add_segment(segment);
}

}  // namespace

// A segment with lost entries can never be archived whole, so it is trimmed with the next one.
std::optional<CatalogEntry> HistoryRetention::find_oldest_segment() const {
  auto oldest = catalog_.find_at_or_after(Position{1});
  while (checker_ != nullptr && oldest && oldest->is_damaged &&
         repair_.find_lost_range(oldest->range.first)) {
    oldest = catalog_.find_at_or_after(oldest->range.last + 1);
  }
  return oldest;
}

Status HistoryRetention::trim_range(PositionRange range) {
  for (auto skipped = catalog_.find_at_or_after(Position{1});
       skipped && skipped->range.last < range.first;
       skipped = catalog_.find_at_or_after(Position{1})) {
    if (!skipped->is_damaged) return {};  // It has been repaired meanwhile.
    const std::string path = catalog_.get_path(*skipped);
    Status renamed =
        catalog_.get_file_system().rename_file(path, path + std::string(kDamagedSuffix));
    if (!renamed && renamed.get_error().error_number != ENOENT) return renamed;
    log_event(LogLevel::kWarning, "history_lost", "keeping the unarchived file {}{}", path,
              kDamagedSuffix);
    CIDREL_RETURN_IF_ERROR(catalog_.remove_segment(skipped->range));
  }
  CIDREL_PROBE("history.segment_trimmed");
  // Trimming and writing do not strictly alternate, so one spare segment would not suffice.
  const uint64_t max_spare_bytes = 2 * options_.segment_bytes;
  return catalog_.trim_before(range.last + 1, max_spare_bytes);
}

PositionRange HistoryRetention::select_surplus_range(const CatalogEntry& oldest,
                                                     uint64_t staged_bytes, uint64_t max_count) {
  CatalogSummary summary = catalog_.get_summary();
  const auto references = catalog_.find_oldest_reference_segment();
  // Damaged references that no peer can repair would retain the log forever.
  const bool is_forced =
      references && references->is_damaged && is_far_above_limit(summary, options_);
  PositionRange range{oldest.range.first, oldest.range.first - 1};
  Position blocked_position;
  std::optional<CatalogEntry> segment = oldest;
  for (uint64_t count = 0; count < max_count; ++count) {
    const Position last = segment->range.last;
    summary = catalog_.subtract_segment(summary, *segment);
    const bool is_surplus =
        count_charged_bytes(summary, options_) + staged_bytes >= options_.retention_bytes ||
        (is_forced && count == 0);
    if (!is_surplus || (checker_ != nullptr && summary.archived_position < last)) break;
    blocked_position = last + 1;
    if (last >= checkpoint_position_.load()) break;
    range.last = last;
    segment = catalog_.find_at_or_after(last + 1);
    if (!segment || catalog_.find_readable_end(last + 1, last + 1) == last + 1) break;
  }
  blocked_position_ = blocked_position;
  return range;
}

Result<bool> HistoryRetention::trim_segments(uint64_t staged_bytes, TaskRunner& runner) {
  // One object can fail a whole step, so steps grow only while they succeed and stay behind.
  const uint64_t trim_count = std::exchange(consecutive_trim_count_, 0);
  const auto oldest = find_oldest_segment();
  if (!oldest || options_.retention_bytes == 0) {
    blocked_position_ = Position();
    return false;
  }
  const PositionRange range = select_surplus_range(
      *oldest, staged_bytes, std::min(1 + trim_count / 4, kMaxSegmentsPerTrim));
  if (range.get_count() == 0) return false;
  IoBacklog backlog(catalog_.get_file_system().get_io_scheduler(), TaskPriority::kMerge);
  update_backlog(backlog, catalog_, options_);
  if (const Status prepared =
          checker_ != nullptr ? checker_->prepare_trim(range, runner) : Status();
      !prepared) {
    // A job logs only its first failure, so the wait after a start must not count as one.
    if (prepared.get_error().error_number == EINPROGRESS) return false;
    return prepared.get_error();
  }
  CIDREL_RETURN_IF_ERROR(trim_range(range));
  consecutive_trim_count_ = trim_count + 1;
  return true;
}

Result<bool> HistoryRetention::convert_segment() {
  const auto references = catalog_.find_oldest_reference_segment();
  if (!references || references->is_damaged) return false;
  const CatalogSummary summary = catalog_.get_summary();
  const bool is_space_low = catalog_.get_log() != nullptr && catalog_.get_log()->is_space_low();
  const bool is_mostly_padding =
      count_charged_bytes(summary, options_) < summary.file_bytes + summary.log_bytes;
  const bool is_surplus =
      count_charged_bytes(
          catalog_.subtract_segment(summary, find_oldest_segment().value_or(*references)),
          options_) >= options_.retention_bytes;
  const bool is_due = !options_.allows_references() || is_mostly_padding || is_space_low ||
                      (is_far_above_limit(summary, options_) && !is_surplus);
  if (!is_due || !has_space_for_conversion(catalog_, *references->referenced_log)) return false;
  const Status status = replace_references(catalog_, references->range, options_);
  // A trim of the segment ends its conversion.
  if (!status && catalog_.get_first_position() <= references->range.first)
    return status.get_error();
  return true;
}

}  // namespace cidrel
