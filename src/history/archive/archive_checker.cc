#include "history/archive/archive_checker.h"

#include <algorithm>

#include "history/archive/archive_inheritance.h"

namespace cidrel {

Result<ArchiveForks> ArchiveChecker::find_forks(TaskRunner& runner) const {
  const std::optional<LogIdentity> log = get_log_identity_();
  if (!log || catalog_.get_summary().archived_log_id != log->id) {
    return Error{fmt::format("this replica has yet to record its fork in the archive {}",
                             archive_.get_location()),
                 EINPROGRESS};
  }
  return archive_.find_forks(log->id, &runner);
}

Status ArchiveChecker::prepare_trim(PositionRange range, TaskRunner& runner) {
  CIDREL_ASSIGN_OR_RETURN(const ArchiveForks forks, find_forks(runner));
  CIDREL_RETURN_IF_ERROR(check_newest_trimmed_entry(forks, catalog_.get_summary(), runner));
  while (range.get_count() > 0) {
    CIDREL_ASSIGN_OR_RETURN(const Position last, verify_next_object(forks, range, runner));
    range.first = last + 1;
  }
  return {};
}

void ArchiveChecker::forget_comparison() {
  const std::scoped_lock lock(mutex_);
  compared_object_ = {};
}

Result<Position> ArchiveChecker::verify_next_object(const ArchiveForks& forks, PositionRange range,
                                                    TaskRunner& runner) {
  CIDREL_ASSIGN_OR_RETURN(const auto objects, archive_.list_objects(forks, range.first, &runner));
  PositionRange gap = range;
  for (const ArchiveObject& object : objects) {
    if (object.is_unproven) continue;  // A reader would refuse it.
    if (!object.range.contains(range.first)) {
      gap.last = std::min(gap.last, object.range.first - 1);
      continue;
    }
    Result<Position> last = compare_object(object, range, runner);
    if (last ? *last >= range.first : last.get_error().error_number != kUnavailableObjectError)
      return last;
    if (last && object.log_id == get_log_id(forks)) return make_conflict_error(range.first);
  }
  if (options_.archive.has_expiry && range.first <= catalog_.get_summary().archived_position) {
    CIDREL_ASSIGN_OR_RETURN(const auto oldest, archive_.find_first_position(forks, &runner));
    if (range.first < oldest.value_or(kMaxPosition))
      return std::min(gap.last, catalog_.get_summary().archived_position);
  }
  // The archive may have been replaced since the trim began, or be replaced during the upload.
  const CatalogSummary summary = catalog_.get_summary();
  CIDREL_RETURN_IF_ERROR(check_newest_trimmed_entry(forks, summary, runner));
  CIDREL_RETURN_IF_ERROR(archive_.upload_range(forks, local_source_, gap, options_.block_bytes,
                                               options_.archive_object_bytes, &runner));
  CIDREL_RETURN_IF_ERROR(check_newest_trimmed_entry(forks, summary, runner));
  return gap.last;
}

// It compares the stored entries after `range` too, so that each object is downloaded once.
Result<Position> ArchiveChecker::compare_object(ArchiveObject object, PositionRange range,
                                                TaskRunner& runner) {
  if (const std::scoped_lock lock(mutex_);
      object.key == compared_object_.key && compared_object_.range.contains(range.first)) {
    return std::min(compared_object_.range.last, object.range.last);
  }
  object.range.first = range.first;
  object.range.last = catalog_.find_readable_end(range.last + 1, object.range.last) - 1;
  CIDREL_ASSIGN_OR_RETURN(object.range.last,
                          archive_.compare_object(object, local_source_, &runner));
  const std::scoped_lock lock(mutex_);
  compared_object_ = object;
  return object.range.last;
}

Result<Position> ArchiveChecker::find_archived_end(PositionRange range, Position dropped_position,
                                                   TaskRunner& runner) const {
  CIDREL_ASSIGN_OR_RETURN(const ArchiveForks forks, find_forks(runner));
  const auto find_missing = [&](Position first) {
    return archive_.find_undeclared_gap(forks, {std::max(first, dropped_position + 1), range.last},
                                        &runner);
  };
  // A replaced disk deletes nothing, and must not list the whole archive before it is ready.
  if (range.first == Position{1}) {
    CIDREL_ASSIGN_OR_RETURN(const auto missing, find_missing(range.last));
    if (!missing) return range.last + 1;
  }
  CIDREL_ASSIGN_OR_RETURN(const auto missing, find_missing(range.first));
  return missing ? missing->first : range.last + 1;
}

Status ArchiveChecker::check_newest_trimmed_entry(const ArchiveForks& forks,
                                                  const CatalogSummary& summary,
                                                  TaskRunner& runner) const {
  const Position position = summary.first_position - 1;
  if (options_.archive.has_expiry || position <= summary.dropped_position) return {};
  CIDREL_ASSIGN_OR_RETURN(const auto missing,
                          archive_.find_undeclared_gap(forks, {position, position}, &runner));
  return missing ? archive_.make_loss_error(position) : Status();
}

Error ArchiveChecker::make_conflict_error(Position position) const {
  return make_error(
      "the archive {} holds different entries than this replica from position {} on; does a copy "
      "of this cluster use it too?",
      archive_.get_location(), position);
}

Status check_archive_copy(const HistoryArchive& archive, const CatalogSummary& summary,
                          bool has_expiry) {
  std::vector<uint64_t> ids{summary.archived_log_id.value_or(0)};
  if (!summary.archived_log_id) {
    CIDREL_ASSIGN_OR_RETURN(ids, archive.list_log_ids());
  }
  ArchiveFork declaration;
  for (const uint64_t id : ids) {
    CIDREL_ASSIGN_OR_RETURN(const ArchiveForks forks, archive.find_forks(id, nullptr));
    PositionRange range{validate_dropped_position(forks, summary.dropped_position) + 1,
                        summary.archived_position};
    if (has_expiry || !summary.archived_log_id) {
      CIDREL_ASSIGN_OR_RETURN(const Position dropped_position,
                              find_dropped_position(archive, forks, summary, has_expiry, nullptr));
      range.first = std::max(range.first, std::min(dropped_position + 1, range.last));
    }
    CIDREL_ASSIGN_OR_RETURN(const auto gap, archive.find_undeclared_gap(forks, range, nullptr));
    if (!gap) return {};
    declaration = ArchiveFork::create_declaration(ForkKind::kAbsentRange, id, *gap);
  }
  return make_error("{} lacks position {} of its log (if the old archive lacks it too, run {})",
                    archive.get_location(), declaration.get_inherited_range().first,
                    format_declaration_command(declaration));
}

}  // namespace cidrel
