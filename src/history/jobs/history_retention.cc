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
constexpr std::string_view kDamagedSuffix = ".damaged";

// Padding beyond the allowed amplification must not displace entries.
uint64_t count_charged_bytes(const CatalogSummary& summary, const HistoryOptions& options) {
  return summary.file_bytes +
         std::min(summary.log_bytes, options.max_log_amplification * summary.referenced_bytes);
}

// The log frees its segments only later, many at a time, so the copies could fill the disk.
bool has_space_for_conversion(SegmentCatalog& catalog, const ReferencedLog& referenced_log) {
  const Result<DiskSpace> space = catalog.get_file_system().get_space(catalog.get_directory());
  return !space || catalog.get_log() == nullptr ||
         space->available_bytes >=
             referenced_log.entry_bytes + catalog.get_log()->get_min_free_bytes();
}

Status convert_segment(SegmentCatalog& catalog, PositionRange range,
                       const HistoryOptions& options) {
  FileSystem& file_system = catalog.get_file_system();
  // A repair of the same range may start meanwhile.
  const std::string suffix = fmt::format(".converted{}", kTemporarySuffix);
  CIDREL_ASSIGN_OR_RETURN(
      const SegmentInfo segment,
      copy_to_segment(std::bind_front(&SegmentCatalog::read, &catalog), range, file_system,
                      catalog.get_directory(),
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

Status HistoryRetention::trim_segment(const SegmentInfo& oldest) {
  for (auto skipped = catalog_.find_at_or_after(Position{1});
       skipped && skipped->range.last < oldest.range.first;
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
  return catalog_.trim_before(oldest.range.last + 1, max_spare_bytes);
}

Result<bool> HistoryRetention::run_step(uint64_t staged_bytes, TaskRunner& runner) {
  const auto oldest = find_oldest_segment();
  if (!oldest) {
    blocked_position_ = Position();
    return false;
  }
  const auto references = catalog_.find_oldest_reference_segment();
  const CatalogSummary summary = catalog_.get_summary();
  const uint64_t limit = options_.retention_bytes;
  const bool is_surplus =
      limit > 0 &&
      count_charged_bytes(catalog_.get_summary_without(*oldest), options_) + staged_bytes >= limit;
  const bool is_far_above_limit = limit > 0 && summary.file_bytes + summary.log_bytes >
                                                   limit + limit / 16 + 2 * options_.segment_bytes;
  const bool is_space_low = catalog_.get_log() != nullptr && catalog_.get_log()->is_space_low();
  const bool is_mostly_padding =
      count_charged_bytes(summary, options_) < summary.file_bytes + summary.log_bytes;
  // Damaged references that no peer can repair would retain the log forever.
  const bool is_conversion_blocked = references && references->is_damaged;
  const uint64_t kept_bytes =
      std::min(count_charged_bytes(summary, options_), limit > 0 ? limit : UINT64_MAX);
  IoBacklog backlog(catalog_.get_file_system().get_io_scheduler(), TaskPriority::kMerge);
  backlog.set_amount(summary.file_bytes + summary.log_bytes - kept_bytes,
                     kMaxBacklogSegments * options_.segment_bytes);

  const Position last = oldest->range.last;
  const bool is_due = (is_surplus || (is_conversion_blocked && is_far_above_limit)) &&
                      (checker_ == nullptr || summary.archived_position >= last);
  blocked_position_ = is_due ? last + 1 : Position();
  Status trim_status;
  if (is_due && last < checkpoint_position_.load()) {
    if (checker_ != nullptr) trim_status = checker_->prepare_trim(oldest->range, runner);
    if (trim_status) trim_status = trim_segment(*oldest);
    if (trim_status) return true;
  }
  if (checker_ != nullptr) checker_->forget_comparison();
  if (references && !is_conversion_blocked &&
      (!options_.allows_references() || is_mostly_padding || is_space_low ||
       (is_far_above_limit && !is_surplus)) &&
      has_space_for_conversion(catalog_, *references->referenced_log)) {
    CIDREL_RETURN_IF_ERROR(convert_segment(catalog_, references->range, options_));
    return true;
  }
  // A job logs only its first failure, so the wait after a start must not count as one.
  if (!trim_status && trim_status.get_error().error_number != EINPROGRESS)
    return trim_status.get_error();
  return false;
}

}  // namespace cidrel
