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
// With this request, a zero byte and the stage follow the location. Release 0.4.0 ignores it.
constexpr std::string_view kStageRequest = "stage";

using Stage = ArchiveCopyVerifier::Stage;

struct CopyProgress {
  Stage stage = Stage::kVerified;
  ArchiveCopy copy;  // Only at kVerifying.
  CIDREL_FIELDS(stage, copy)
};

std::string get_copy_path(const SegmentCatalog& catalog) {
  return join_path(catalog.get_directory(), kArchiveCopyName);
}

Status store_progress(const SegmentCatalog& catalog, const CopyProgress& progress) {
  if (progress.stage == Stage::kVerified)
    return catalog.get_file_system().remove_file(get_copy_path(catalog));
  return write_metadata_file(catalog.get_file_system(), get_copy_path(catalog), kCopyFormat,
                             encode_values(progress));
}

Result<CopyProgress> load_progress(const SegmentCatalog& catalog) {
  const Result<Bytes> stored =
      read_metadata_file(catalog.get_file_system(), get_copy_path(catalog), kCopyFormat);
  if (stored) {
    const std::optional<CopyProgress> progress = decode_value<CopyProgress>(*stored);
    if (progress && progress->stage <= Stage::kVerifying) return *progress;
  } else if (const Error& error = stored.get_error(); error.error_number == ENOENT) {
    return CopyProgress();
  } else if (is_resource_exhaustion(error)) {
    return error;
  } else {
    log_event(LogLevel::kWarning, "history_damaged", "{}", error.message);
  }
  return CopyProgress{Stage::kAwaitingBackfill};
}

}  // namespace

Result<std::unique_ptr<ArchiveCopyVerifier>> ArchiveCopyVerifier::open(
    const Parameters& parameters, const std::optional<ArchiveCopy>& moved) {
  const SegmentCatalog& catalog = parameters.catalog;
  CIDREL_ASSIGN_OR_RETURN(CopyProgress progress, load_progress(catalog));
  if (progress.stage == Stage::kVerifying &&
      progress.copy.location != parameters.archive.get_location()) {
    progress = {};
  }
  const bool has_new_range = moved && moved->range.get_count() > 0;
  if (has_new_range) {
    progress = {Stage::kVerifying, *moved};
    CIDREL_RETURN_IF_ERROR(store_progress(catalog, progress));
  } else if (progress.stage == Stage::kVerified && !parameters.peers.is_empty() &&
             parameters.options.archive.abandoned_location.empty() &&
             (moved || catalog.get_archive_location().empty())) {
    progress.stage = Stage::kAskingPeers;
    const Status status = store_progress(catalog, progress);
    // An archive may be enabled in order to free a full disk.
    if (!status && !is_resource_exhaustion(status.get_error())) return status.get_error();
  }
  if (progress.stage == Stage::kVerified) return nullptr;
  return std::make_unique<ArchiveCopyVerifier>(parameters, progress.stage,
                                               std::move(progress.copy));
}

Bytes ArchiveCopyVerifier::encode_location(const HistoryArchive& archive,
                                           const ArchiveCopyVerifier* verifier, ByteView request) {
  if (request != kStageRequest) return archive.get_location();
  return archive.get_location() + '\0' +
         encode_values(verifier ? verifier->stage_.load() : Stage::kVerified);
}

ArchiveCopyVerifier::ArchiveCopyVerifier(const Parameters& parameters, Stage stage,
                                         ArchiveCopy copy)
    : archive_(parameters.archive),
      catalog_(parameters.catalog),
      client_(parameters.client),
      peers_(parameters.peers),
      runner_factory_(parameters.runner_factory),
      has_expiry_(parameters.options.archive.has_expiry),
      stage_(stage),
      copy_(std::move(copy)),
      job_(runner_factory_, "archive-copy", "history_archive_failed",
           parameters.options.retry_interval,
           kRetryIntervalsAfterFailure * parameters.options.retry_interval,
           TaskPriority::kArchive) {}

ArchiveCopy ArchiveCopyVerifier::get_copy() const {
  const std::scoped_lock lock(mutex_);
  return copy_;
}

MonotonicTime ArchiveCopyVerifier::poll(MonotonicTime now,
                                        const std::function<bool()>& is_backfilled) {
  if (stage_ == Stage::kVerified) return kNever;
  if (const MonotonicTime due_time = job_.get_due_time(now); due_time > now) return due_time;
  const bool must_wait = stage_ == Stage::kAwaitingBackfill && !is_backfilled();
  job_.start_step([this, must_wait](TaskRunner& runner) -> Result<bool> {
    if (must_wait) return false;
    const Status status = run_step(runner);
    if (status || status.get_error().error_number == EBADMSG) has_found_damage_ = !status;
    const std::scoped_lock lock(mutex_);
    failure_ = status ? "" : status.get_error().message;
    CIDREL_RETURN_IF_ERROR(status);
    return stage_ == Stage::kVerifying;
  });
  return kNever;
}

std::string ArchiveCopyVerifier::describe_progress() const {
  const std::scoped_lock lock(mutex_);
  if (stage_ == Stage::kAwaitingBackfill)
    return "keep the old archive: the replica verifies its copy once it has the peers' history";
  if (stage_ != Stage::kVerifying) return "";
  return fmt::format(
      "keep the old archive: the replica has yet to verify the positions {} to {} in {}{}{}",
      copy_.range.first, copy_.range.last, copy_.location, failure_.empty() ? "" : ": ", failure_);
}

// A peer that has yet to verify the copy may be removed before it has finished.
Stage ArchiveCopyVerifier::ask_peers() const {
  bool has_informed_peer = false;
  bool has_silent_peer = false;
  for (const ReplicaIndex peer : peers_.list_peers()) {
    const Result<Bytes> answer = client_.call(peer, kArchiveLocationMethod, kStageRequest);
    has_silent_peer |= !answer;
    if (!answer) continue;
    const size_t separator = answer->find('\0');
    const ByteView location = ByteView(*answer).substr(0, separator);
    const std::optional<Stage> stage =
        separator == Bytes::npos ? Stage::kVerified
                                 : decode_value<Stage>(ByteView(*answer).substr(separator + 1));
    if ((!location.empty() && location != archive_.get_location()) ||
        (stage != Stage::kVerified && stage != Stage::kAskingPeers)) {
      return Stage::kAwaitingBackfill;
    }
    has_informed_peer |= stage == Stage::kVerified;
  }
  return has_informed_peer || !has_silent_peer ? Stage::kVerified : Stage::kAskingPeers;
}

Status ArchiveCopyVerifier::run_step(TaskRunner& runner) {
  CopyProgress progress{stage_, get_copy()};
  if (progress.stage == Stage::kAskingPeers) {
    progress.stage = ask_peers();
    if (progress.stage == Stage::kAskingPeers) return {};
  } else if (progress.stage == Stage::kAwaitingBackfill) {
    // Now the catalog shows which entries only the archive has.
    const CatalogSummary summary = catalog_.get_summary();
    progress = {Stage::kVerifying,
                {archive_.get_location(),
                 summary.archived_log_id.value_or(0),
                 {summary.dropped_position + 1, summary.first_position - 1}}};
  } else {
    CIDREL_ASSIGN_OR_RETURN(progress.copy.range.first, verify_next_objects(progress.copy, runner));
  }
  if (progress.stage == Stage::kVerifying && progress.copy.range.get_count() == 0) progress = {};
  // After a failure, the next start only repeats the step.
  std::ignore = store_progress(catalog_, progress);
  const std::scoped_lock lock(mutex_);
  copy_ = std::move(progress.copy);
  stage_ = progress.stage;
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
