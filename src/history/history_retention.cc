#include "history/history_retention.h"

#include <algorithm>

#include "base/coverage.h"

namespace cidrel {
namespace {

constexpr uint64_t kTakeoverStepsPerReplica = 10;
constexpr uint64_t kTrimBytesPerSecond = uint64_t{64} << 20;

}  // namespace

HistoryRetention::HistoryRetention(SegmentCatalog& catalog, HistorySource local_source,
                                   std::unique_ptr<HistoryArchive> archive,
                                   const HistoryOptions& options, ReplicaIndex replica_index)
    : catalog_(catalog),
      local_source_(std::move(local_source)),
      archive_(std::move(archive)),
      options_(options),
      takeover_step_count_(replica_index * kTakeoverStepsPerReplica) {}

Result<bool> HistoryRetention::run_step(Position overdue_position, TaskRunner& runner) {
  CIDREL_ASSIGN_OR_RETURN(const bool has_trimmed, trim_oldest_segment(runner));
  if (has_trimmed || !archive_) return has_trimmed;
  return archive_next_range(overdue_position, {&runner});
}

Result<bool> HistoryRetention::trim_oldest_segment(TaskRunner& runner) {
  const auto oldest = catalog_.find_at_or_after(Position{1});
  const CatalogSummary summary = catalog_.get_summary();
  if (options_.retention_bytes == 0 || !oldest ||
      summary.file_bytes < options_.retention_bytes + oldest->file_bytes ||
      (archive_ && summary.archived_position < oldest->range.last)) {
    return false;
  }
  CIDREL_PROBE("history.segment_trimmed");
  const uint64_t backlog_count =
      (summary.file_bytes - options_.retention_bytes - oldest->file_bytes) / options_.segment_bytes;
  const IoPacing pacing = pace_by_backlog(runner, kTrimBytesPerSecond, backlog_count);
  // Trimming and writing do not strictly alternate, so one spare segment would not suffice.
  const uint64_t max_spare_bytes = 2 * options_.segment_bytes;
  CIDREL_RETURN_IF_ERROR(catalog_.trim_before(oldest->range.last + 1, pacing, max_spare_bytes));
  return true;
}

Result<bool> HistoryRetention::archive_next_range(Position overdue_position,
                                                  const IoPacing& pacing) {
  const Position first = catalog_.get_summary().archived_position + 1;
  auto local = catalog_.find_at_or_after(first);
  const PositionRange segment_range = local ? local->range : PositionRange{};
  if (!local) local = CatalogEntry{{{first, overdue_position}}};
  if (!local->range.contains(first) || local->is_damaged) return false;

  const auto archived = archive_->find_segment(first, pacing);
  if (archived && *archived) {
    const PositionRange archived_range = (*archived)->get_range();
    const PositionRange range{first, std::min(archived_range.last, local->range.last)};
    CIDREL_RETURN_IF_ERROR(archive_->compare_entries(**archived, local_source_, range, pacing));
    if (archived_range != last_uploaded_range_) waited_step_count_ = 0;
    CIDREL_RETURN_IF_ERROR(catalog_.set_archived_position(range.last));
    return true;
  }
  // A damaged object is superseded by an upload.
  if (!archived && archived.get_error().error_number != EBADMSG) return archived.get_error();
  if (last_uploaded_range_.contains(first)) {
    last_uploaded_range_ = {};
    return make_error("the upload of position {} to {} cannot be read back intact", first,
                      archive_->get_location());
  }
  if (waited_step_count_ < takeover_step_count_) {
    ++waited_step_count_;
    return false;
  }
  CIDREL_RETURN_IF_ERROR(upload_range({first, local->range.last}, segment_range, pacing));
  return true;
}

Status HistoryRetention::upload_range(PositionRange range, PositionRange segment_range,
                                      const IoPacing& pacing) {
  FileSystem& file_system = catalog_.get_file_system();
  // Replicas end their segments at different positions, so a prefix may be archived already.
  if (range != segment_range) {
    const auto uploaded =
        archive_->upload_entries(local_source_, range, file_system, catalog_.get_directory(),
                                 {options_.block_bytes, std::nullopt, {}, pacing});
    if (uploaded) {
      last_uploaded_range_ = range;
      return {};
    }
    if (!is_resource_exhaustion(uploaded.get_error()) || segment_range.get_count() == 0)
      return uploaded.get_error();
    range = segment_range;
  }
  CIDREL_RETURN_IF_ERROR(catalog_.verify_segment(range, pacing));
  CIDREL_ASSIGN_OR_RETURN(const Bytes content,
                          read_whole_file(file_system, catalog_.get_path(range), pacing));
  CIDREL_RETURN_IF_ERROR(archive_->upload_segment(range, content, pacing));
  last_uploaded_range_ = range;
  return {};
}

}  // namespace cidrel
