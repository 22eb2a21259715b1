#include "history/archive/archive_checker.h"

#include <algorithm>

#include "base/coverage.h"
#include "base/parallel_tasks.h"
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

uint64_t ArchiveChecker::get_archive_id(uint64_t log_id) const {
  return compute_checksum(archive_.get_location(), log_id);
}

void ArchiveChecker::issue_receipt(const ReceiptSubject& subject,
                                   const ObjectComparison& comparison) {
  if (comparison.request_hash)
    receipts_.add_receipt({subject, comparison.trailer_hash, *comparison.request_hash});
}

bool ArchiveChecker::check_receipt(const ArchiveReceipt& receipt, const ArchiveObject& object,
                                   TaskRunner& runner) const {
  const auto request_hash = read_request_hash(local_source_, receipt.subject.range.last, {});
  if (!request_hash || *request_hash != receipt.request_hash) return false;
  const Result<Hash128> trailer_hash = archive_.read_trailer_hash(object.key, &runner);
  return trailer_hash && *trailer_hash == receipt.trailer_hash;
}

Status ArchiveChecker::upload_range(const ArchiveForks& forks, PositionRange range,
                                    uint64_t max_raw_bytes, TaskRunner& runner) {
  const ReceiptSubject subject{get_archive_id(get_log_id(forks)), ReceiptKind::kUpload, range};
  const auto claim = receipts_.claim_subject(subject);
  if (options_.archive.has_expiry) {
    CIDREL_ASSIGN_OR_RETURN(const HistoryPage page,
                            read_next_entries(local_source_, {range.first, range.first}));
    CIDREL_RETURN_IF_ERROR(archive_.add_time_mark(get_log_id(forks), range.first, page, &runner));
  }
  return archive_.upload_range(
      forks, local_source_, range, options_.block_bytes, max_raw_bytes, &runner,
      [&](PositionRange object_range, const ObjectComparison& comparison) {
        issue_receipt({subject.archive_id, subject.kind, object_range}, comparison);
      });
}

Result<Position> ArchiveChecker::verify_object(const ArchiveObject& object, ReceiptKind kind,
                                               TaskRunner& runner) {
  // A fork is written only for entries that this replica has compared itself.
  const std::optional<LogIdentity> log = get_log_identity_();
  const auto claim = log && (log->id == object.log_id || kind == ReceiptKind::kTrim)
                         ? receipts_.claim_subject({get_archive_id(log->id), kind, object.range})
                         : nullptr;
  if (const auto receipt = claim ? receipts_.fetch_receipt(*claim, runner) : std::nullopt;
      receipt && check_receipt(*receipt, object, runner)) {
    CIDREL_PROBE("history.receipt_accepted");
    return object.range.last;
  }
  // Within one log, only an entry that was restored from an uncommitted orphan has another time.
  const bool ignores_times = log && log->id == object.log_id;
  CIDREL_ASSIGN_OR_RETURN(const ObjectComparison comparison,
                          archive_.compare_object(object, local_source_, &runner, ignores_times));
  if (claim) issue_receipt(claim->subject, comparison);
  return comparison.last_position;
}

Status ArchiveChecker::prepare_trim(PositionRange range, TaskRunner& runner) {
  CIDREL_ASSIGN_OR_RETURN(const ArchiveForks forks, find_forks(runner));
  CIDREL_RETURN_IF_ERROR(check_newest_trimmed_entry(forks, catalog_.get_summary(), runner));
  while (range.get_count() > 0) {
    CIDREL_ASSIGN_OR_RETURN(auto objects, archive_.list_objects(forks, range.first, &runner));
    // A reader would refuse them.
    std::erase_if(objects, [](const ArchiveObject& object) { return object.is_unproven; });
    CIDREL_ASSIGN_OR_RETURN(Position last, verify_consecutive_objects(objects, range, runner));
    if (last < range.first) {
      CIDREL_ASSIGN_OR_RETURN(last, verify_or_replace_object(forks, objects, range, runner));
    }
    range.first = last + 1;
  }
  return {};
}

Result<Position> ArchiveChecker::verify_consecutive_objects(
    const std::vector<ArchiveObject>& objects, PositionRange range, TaskRunner& runner) {
  const std::vector<ArchiveObject> parts = select_consecutive_objects(objects, range);
  std::vector<Result<Position>> results(parts.size());
  CIDREL_RETURN_IF_ERROR(
      run_parallel_tasks(&runner_factory_, "archive-verify", TaskPriority::kMerge,
                         kArchiveVerifierCount, parts.size(), [&](size_t index) {
                           results[index] = verify_object(parts[index], ReceiptKind::kTrim, runner);
                           return Status();
                         }));
  Position last = range.first - 1;
  for (size_t index = 0; index < parts.size() && parts[index].range.first == last + 1; ++index) {
    const Result<Position>& result = results[index];
    if (!result && result.get_error().error_number != kUnavailableObjectError) return result;
    if (result) last = *result;
  }
  return last;
}

Result<Position> ArchiveChecker::verify_or_replace_object(const ArchiveForks& forks,
                                                          const std::vector<ArchiveObject>& objects,
                                                          PositionRange range, TaskRunner& runner) {
  PositionRange gap = range;
  for (ArchiveObject object : objects) {
    if (!object.range.contains(range.first)) {
      gap.last = std::min(gap.last, object.range.first - 1);
      continue;
    }
    object.range = {range.first, std::min(object.range.last, range.last)};
    Result<Position> last = verify_object(object, ReceiptKind::kTrim, runner);
    if (last ? *last >= range.first : last.get_error().error_number != kUnavailableObjectError)
      return last;
    if (last && object.log_id == get_log_id(forks)) return make_conflict_error(range.first);
  }
  // An expiry and a loss leave the same listing, so only a segment that cannot be uploaded relies
  // on the expiry.
  if (const auto segment = catalog_.find_at_or_after(range.first);
      options_.archive.has_expiry && segment && segment->is_unlinked &&
      range.first <= catalog_.get_summary().archived_position) {
    CIDREL_ASSIGN_OR_RETURN(const Position end, archive_.find_expiry_end(forks, &runner));
    if (range.first < end)
      return std::min({gap.last, end - 1, catalog_.get_summary().archived_position});
  }
  // The archive may have been replaced since the trim began, or be replaced during the upload.
  const CatalogSummary summary = catalog_.get_summary();
  CIDREL_RETURN_IF_ERROR(check_newest_trimmed_entry(forks, summary, runner));
  CIDREL_RETURN_IF_ERROR(upload_range(forks, gap, options_.archive_object_bytes, runner));
  CIDREL_RETURN_IF_ERROR(check_newest_trimmed_entry(forks, summary, runner));
  return gap.last;
}

Result<Position> ArchiveChecker::find_archived_end(PositionRange range, Position& dropped_position,
                                                   TaskRunner& runner) const {
  CIDREL_ASSIGN_OR_RETURN(const ArchiveForks forks, find_forks(runner));
  // The replicas that knew of the trim may have been replaced.
  const CatalogSummary summary = catalog_.get_summary();
  if (range.first == summary.first_position) {
    dropped_position =
        std::max(dropped_position, find_recorded_dropped_position(forks, kMaxPosition));
  }
  const auto find_missing = [&](Position first) {
    return archive_.find_undeclared_gap(forks, {std::max(first, dropped_position + 1), range.last},
                                        &runner);
  };
  // A replaced disk deletes nothing, and must not list the whole archive before it is ready.
  if (range.first == summary.first_position && range.first == summary.dropped_position + 1) {
    CIDREL_ASSIGN_OR_RETURN(const auto missing, find_missing(range.last));
    if (!missing) return range.last + 1;
  }
  CIDREL_ASSIGN_OR_RETURN(const auto missing, find_missing(range.first));
  return missing ? missing->first : range.last + 1;
}

bool ArchiveChecker::is_inheritance_pending() const {
  const std::optional<uint64_t> archived_log_id = catalog_.get_summary().archived_log_id;
  return archived_log_id != 0 && archived_log_id != get_log_identity_().value_or(LogIdentity()).id;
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

bool ArchiveChecker::is_missing_from_directory(Position position, TaskRunner& runner) const {
  const std::optional<LogIdentity> log = get_log_identity_();
  if (options_.archive.directory.empty() || !log) return false;
  const Result<ArchiveForks> forks = archive_.find_forks(log->id, &runner);
  if (!forks) return false;
  const auto missing = archive_.find_missing_position(*forks, {position, position}, &runner);
  return missing && missing->has_value();
}

Error ArchiveChecker::make_conflict_error(Position position) const {
  return make_error(
      "the archive {} holds different entries than this replica from position {} on; does a copy "
      "of this cluster use it too?",
      archive_.get_location(), position);
}

Result<ArchiveCopy> check_archive_copy(const HistoryArchive& archive, const CatalogSummary& summary,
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
    if (!gap)
      return ArchiveCopy{archive.get_location(), id, {range.first, summary.first_position - 1}};
    declaration = ArchiveFork::create_declaration(ForkKind::kAbsentRange, id, *gap);
  }
  return make_error("{} lacks position {} of its log (if the old archive lacks it too, run {})",
                    archive.get_location(), declaration.get_inherited_range().first,
                    format_declaration_command(declaration));
}

}  // namespace cidrel
