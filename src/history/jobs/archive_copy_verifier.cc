#include "history/jobs/archive_copy_verifier.h"

#include <algorithm>

#include "base/logging.h"
#include "base/parallel_tasks.h"

namespace cidrel {
namespace {

constexpr BlockFormat kCopyFormat{"archcopy", 1};
constexpr size_t kDownloadThreadCount = 4;
constexpr size_t kObjectsPerStep = 16;
// Each attempt downloads a damaged object again.
constexpr int kRetryIntervalsAfterFailure = 4;

std::string get_copy_path(const SegmentCatalog& catalog) {
  return join_path(catalog.get_directory(), kArchiveCopyName);
}

}  // namespace

Result<std::unique_ptr<ArchiveCopyVerifier>> ArchiveCopyVerifier::open(
    const HistoryArchive& archive, const SegmentCatalog& catalog,
    const std::optional<ArchiveCopy>& moved, const HistoryOptions& options,
    TaskRunnerFactory& runner_factory) {
  std::optional<ArchiveCopy> copy = moved;
  if (moved) {
    CIDREL_RETURN_IF_ERROR(store_copy(catalog, *moved));
  } else if (const Result<Bytes> stored = read_metadata_file(catalog.get_file_system(),
                                                             get_copy_path(catalog), kCopyFormat)) {
    copy = decode_value<ArchiveCopy>(*stored);
  } else if (const Error& error = stored.get_error(); is_resource_exhaustion(error)) {
    return error;
  } else if (error.error_number != ENOENT) {
    log_event(LogLevel::kWarning, "history_damaged", "{}", error.message);
    const CatalogSummary summary = catalog.get_summary();
    copy = ArchiveCopy{archive.get_location(),
                       summary.archived_log_id.value_or(0),
                       {summary.dropped_position + 1, summary.first_position - 1}};
  }
  if (!copy || copy->location != archive.get_location()) return nullptr;
  return std::make_unique<ArchiveCopyVerifier>(archive, catalog, *std::move(copy), options,
                                               runner_factory);
}

Status ArchiveCopyVerifier::store_copy(const SegmentCatalog& catalog, const ArchiveCopy& copy) {
  return write_metadata_file(catalog.get_file_system(), get_copy_path(catalog), kCopyFormat,
                             encode_values(copy));
}

ArchiveCopyVerifier::ArchiveCopyVerifier(const HistoryArchive& archive,
                                         const SegmentCatalog& catalog, ArchiveCopy copy,
                                         const HistoryOptions& options,
                                         TaskRunnerFactory& runner_factory)
    : archive_(archive),
      catalog_(catalog),
      runner_factory_(runner_factory),
      has_expiry_(options.archive.has_expiry),
      copy_(std::move(copy)),
      job_(runner_factory, "archive-copy", "history_archive_failed", options.retry_interval,
           kRetryIntervalsAfterFailure * options.retry_interval, TaskPriority::kArchive) {}

ArchiveCopy ArchiveCopyVerifier::get_copy() const {
  const std::scoped_lock lock(mutex_);
  return copy_;
}

MonotonicTime ArchiveCopyVerifier::poll(MonotonicTime now) {
  if (is_finished_) return kNever;
  if (const MonotonicTime due_time = job_.get_due_time(now); due_time > now) return due_time;
  job_.start_step(
      [this](TaskRunner& runner) -> Result<bool> {
        const Status status = run_step(runner);
        if (status || status.get_error().error_number == EBADMSG) has_found_damage_ = !status;
        const std::scoped_lock lock(mutex_);
        failure_ = status ? "" : status.get_error().message;
        CIDREL_RETURN_IF_ERROR(status);
        return true;
      },
      [this](const Result<bool>& /*result*/) { is_finished_ = get_copy().range.get_count() == 0; });
  return kNever;
}

std::string ArchiveCopyVerifier::describe_progress() const {
  const std::scoped_lock lock(mutex_);
  if (copy_.range.get_count() == 0) return "";
  return fmt::format(
      "keep the old archive: the replica has yet to verify the positions {} to {} in {}{}{}",
      copy_.range.first, copy_.range.last, copy_.location, failure_.empty() ? "" : ": ", failure_);
}

Status ArchiveCopyVerifier::run_step(TaskRunner& runner) {
  ArchiveCopy copy = get_copy();
  if (copy.range.get_count() > 0) {
    CIDREL_ASSIGN_OR_RETURN(copy.range.first, verify_next_objects(copy, runner));
  }
  // After a failure, the next start only verifies the objects again.
  std::ignore = copy.range.get_count() == 0
                    ? catalog_.get_file_system().remove_file(get_copy_path(catalog_))
                    : store_copy(catalog_, copy);
  const std::scoped_lock lock(mutex_);
  copy_ = std::move(copy);
  return {};
}

Result<Position> ArchiveCopyVerifier::verify_next_objects(const ArchiveCopy& copy,
                                                          TaskRunner& runner) const {
  CIDREL_ASSIGN_OR_RETURN(const ArchiveForks forks, archive_.find_forks(copy.log_id, &runner));
  const std::vector<PositionRange> undeclared = subtract_absent_ranges(forks, copy.range);
  if (undeclared.empty()) return copy.range.last + 1;
  const auto [first, last] = undeclared.front();
  CIDREL_ASSIGN_OR_RETURN(const auto listed, archive_.list_objects(forks, first, &runner));
  const auto make_damage_error = [&](const std::string& cause, Position damaged_last) {
    return Error{
        fmt::format(
            "{}; copy that object again, or if the old archive has no intact one, run {}", cause,
            format_declaration_command(ArchiveFork::create_declaration(
                ForkKind::kAbsentRange, copy.log_id, {undeclared.front().first, damaged_last}))),
        EBADMSG};
  };
  if (const Position next = get_first_position(listed).value_or(kMaxPosition); next > first) {
    if (has_expiry_) {
      CIDREL_ASSIGN_OR_RETURN(const Position end, archive_.find_expiry_end(forks, &runner));
      if (end > first) return std::min(end, last + 1);
    }
    return make_damage_error(fmt::format("no object has position {}", first),
                             std::min(next - 1, last));
  }

  std::vector<ArchiveObject> objects;
  for (const ArchiveObject& object : listed) {
    if (object.range.contains(first) ||
        (objects.size() < kObjectsPerStep && object.range.first <= last)) {
      objects.push_back(object);
    }
  }
  std::vector<Status> statuses(objects.size());
  CIDREL_RETURN_IF_ERROR(run_parallel_tasks(
      &runner_factory_, "archive-copy", TaskPriority::kArchive, kDownloadThreadCount,
      objects.size(), [&](size_t index) {
        const Status& status = statuses[index] = archive_.verify_object(objects[index], &runner);
        return status || indicates_unreadable_entry(status.get_error()) ? Status() : status;
      }));
  // Ranges may overlap, so an intact object can replace a damaged one.
  Position next = first;
  std::optional<size_t> damaged_index;
  for (size_t index = 0; index < objects.size(); ++index) {
    if (!objects[index].range.contains(next)) continue;
    if (!statuses[index] && statuses[index].get_error().error_number == EBADMSG) {
      damaged_index = index;
    } else {
      next = objects[index].range.last + 1;
    }
  }
  if (next == first && damaged_index) {
    return make_damage_error(statuses[*damaged_index].get_error().message,
                             objects[*damaged_index].range.last);
  }
  // An object that was deleted since the listing gives the same error as one in cold storage.
  CIDREL_ASSIGN_OR_RETURN(const auto missing,
                          archive_.find_missing_position(forks, {first, next - 1}, &runner));
  return missing.value_or(next);
}

}  // namespace cidrel
