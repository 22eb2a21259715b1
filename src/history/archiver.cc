#include "history/archiver.h"

#include <algorithm>
#include <ranges>

#include "base/background_task.h"
#include "base/coverage.h"
#include "base/logging.h"

namespace cidrel {
namespace {

constexpr uint64_t kTakeoverRoundsPerReplica = 10;
constexpr uint64_t kMaxObjectsPerRound = 64;
// At this lag the archive's disk reads no longer pause.
constexpr Duration kMaxLag = 5s;
// Half of the IDs that a lineage lists.
constexpr size_t kMinReplacedLogsForIdleFork = 8;

}  // namespace

Archiver::Archiver(HistoryArchive& archive, SegmentCatalog& catalog, HistorySource local_source,
                   LogIdentitySource get_log_identity, const HistoryOptions& options,
                   ReplicaIndex replica_index, TaskRunnerFactory& runner_factory)
    : archive_(archive),
      catalog_(catalog),
      local_source_(std::move(local_source)),
      get_log_identity_(std::move(get_log_identity)),
      options_(options),
      object_bytes_(std::min(options.segment_bytes, options.archive_object_bytes)),
      takeover_round_count_(replica_index * kTakeoverRoundsPerReplica),
      scrub_job_(runner_factory, "archive-scrub", "history_archive_failed", options.scrub_interval,
                 options.archive_delay, TaskPriority::kScrub) {
  planner_.runner = runner_factory.create_runner("archive-plan", TaskPriority::kArchive);
  for (Worker& worker : workers_) {
    worker.runner = runner_factory.create_runner("archive", TaskPriority::kArchive);
  }
}

bool Archiver::is_idle() const {
  return !planner_.is_busy && std::ranges::none_of(workers_, &Worker::is_busy);
}

bool Archiver::cancel_round() {
  if (!is_idle()) return false;
  round_ = {};
  verified_position_ = sampled_position_ = {};
  rejection_.reset();
  return true;
}

MonotonicTime Archiver::poll(MonotonicTime now, Position durable_position, Position last_position) {
  update_backlog(now, durable_position);
  if (scrub_job_.get_due_time(now) <= now && get_log_identity_()) {
    scrub_job_.start_step([this](TaskRunner& runner) -> Result<bool> {
      const Position position = catalog_.get_summary().archived_position;
      if (position != Position()) CIDREL_RETURN_IF_ERROR(check_archived(position, runner));
      return false;
    });
  }
  for (Worker& worker : workers_) {
    if (results_.size() >= round_.objects.size()) break;
    if (!worker.is_busy) start_task(worker);
  }
  if (std::exchange(needs_pause_, false)) next_round_time_ = now + options_.retry_interval;
  if (now < next_round_time_) return next_round_time_;
  if (!is_idle()) return kNever;

  const Position archived_position = get_archived_position();
  if (std::exchange(seen_archived_position_, archived_position) != archived_position ||
      archived_position >= last_position) {
    progress_time_ = now;
  }
  const bool is_overdue = now - progress_time_ >= options_.archive_delay;
  start_round(is_overdue || rejection_ ? last_position : durable_position, last_position);
  return kNever;
}

Status Archiver::check_archived(Position last_position, TaskRunner& runner) {
  if (options_.archive.has_expiry) return {};
  const std::optional<LogIdentity> log = get_log_identity_();
  if (!log) return make_error("the history is not known to belong to a log");
  const CatalogSummary summary = catalog_.get_summary();
  // An archive without the newest trimmed entry may be an empty mount point or an outdated copy, so
  // an upload to it justifies no further trimming.
  const Position first = std::max(summary.first_position - 1, summary.dropped_position + 1);
  CIDREL_ASSIGN_OR_RETURN(const ArchiveForks forks, archive_.find_forks(*log, &runner));
  CIDREL_ASSIGN_OR_RETURN(const auto missing,
                          archive_.find_missing_position(forks, {first, last_position}, &runner));
  if (!missing) return {};
  if (*missing > summary.archived_position)
    return make_error("position {} is not archived yet", *missing);
  if (*missing >= summary.first_position) has_lost_objects_ = true;
  return archive_.make_loss_error(*missing);
}

Result<bool> Archiver::recover_first_position(Position durable_position) {
  const Position first = catalog_.get_summary().first_position;
  const auto missing = catalog_.find_missing(first, durable_position);
  const std::optional<LogIdentity> log = get_log_identity_();
  if (!log || !missing || missing->is_damaged || missing->range.first != first) return false;
  CIDREL_ASSIGN_OR_RETURN(const Position last, archive_.find_last_position(*log));
  if (last < first) return false;
  CIDREL_RETURN_IF_ERROR(catalog_.trim_before(std::min(last, missing->range.last) + 1));
  return true;
}

Position Archiver::get_archived_position() const {
  return std::max(verified_position_, catalog_.get_summary().archived_position);
}

// The lag is the time that a sampled position has taken from the disk to the archive.
void Archiver::update_backlog(MonotonicTime now, Position durable_position) {
  if (!sample_time_ ||
      (is_idle() && now >= next_round_time_ && get_archived_position() >= sampled_position_)) {
    previous_lag_ = now - sample_time_.value_or(now);
    sampled_position_ = durable_position;
    sample_time_ = now;
  }
  backlog_.set_amount(std::max(previous_lag_, now - *sample_time_).count(), kMaxLag.count());
}

void Archiver::start_round(Position due_position, Position last_position) {
  planner_.is_busy = true;
  round_ = {};
  results_.clear();
  verified_count_ = 0;
  const bool starts_over = has_lost_objects_.exchange(false);
  if (starts_over) verified_position_ = {};
  submit_with_result(
      *planner_.runner,
      [=, this, verified_position = verified_position_, rejection = rejection_]() -> Result<Round> {
        if (starts_over) CIDREL_RETURN_IF_ERROR(catalog_.reset_archived_position());
        if (verified_position > catalog_.get_summary().archived_position) {
          CIDREL_RETURN_IF_ERROR(catalog_.set_archived_position(verified_position));
        }
        return plan_round(due_position, last_position, rejection);
      },
      [this](Result<Round> round) {
        planner_.is_busy = false;
        needs_pause_ = !round || round->objects.empty();
        if (!round || !needs_pause_) rejection_.reset();
        if (!round) return record_failure(round.get_error());
        round_ = *std::move(round);
        if (needs_pause_ && !rejection_) is_failing_ = false;
      });
}

Result<Archiver::Round> Archiver::plan_round(Position due_position, Position last_position,
                                             std::optional<Rejection> rejection) {
  const Position first = catalog_.get_summary().archived_position + 1;
  const std::optional<LogIdentity> log = get_log_identity_();
  if (log && first > due_position) CIDREL_RETURN_IF_ERROR(add_fork_of_idle_log(*log, first));
  // An unreadable entry awaits backfill or repair.
  if (first > due_position || !log || !local_source_({first, 1})) return Round{};
  if (rejection && !rejection->range.contains(first)) rejection.reset();

  Round round;
  TaskRunner* runner = planner_.runner.get();
  CIDREL_ASSIGN_OR_RETURN(round.forks, archive_.find_forks(*log, runner));
  CIDREL_ASSIGN_OR_RETURN(const auto objects, archive_.list_objects(round.forks, first, runner));
  Position next = first;
  for (const ArchiveObject& object : objects) {
    if (rejection || next > last_position || round.objects.size() == kMaxObjectsPerRound) break;
    // Comparing only a part now would cost a second download.
    if (object.range.last > last_position && next > first) break;
    if (!object.range.contains(next)) continue;
    round.objects.push_back(
        {object.key, object.stored_range, {next, std::min(object.range.last, last_position)}});
    next = object.range.last + 1;
  }
  if (!round.objects.empty()) {
    waited_round_count_ = 0;
    return round;
  }
  if (!rejection && waited_round_count_ < takeover_round_count_) {
    ++waited_round_count_;
    return round;
  }

  const uint64_t archived_id = round.forks.empty() ? 0 : round.forks.back().log_id;
  CIDREL_RETURN_IF_ERROR(check_previous_entry(round.forks, first, archived_id != log->id));
  PositionRange gap{first, rejection ? rejection->range.last : due_position};
  for (const ArchiveObject& object : objects) {
    if (object.range.first > first) gap.last = std::min(gap.last, object.range.first - 1);
  }
  if (archived_id != log->id) {
    if (archived_id != 0) CIDREL_PROBE("history.archive_forked");
    round.forks.push_back({log->id, first, archived_id});
    CIDREL_RETURN_IF_ERROR(archive_.add_fork(round.forks.back(), runner));
  } else if (rejection && rejection->has_other_entries) {
    return make_error(
        "the archive {} holds different entries than this replica from position {} on; does a copy "
        "of this cluster use it too?",
        archive_.get_location(), first);
  }
  CIDREL_ASSIGN_OR_RETURN(round.objects, split_into_objects(gap));
  return round;
}

// A series of logs without an upload would push the archived log out of `log.replaced_ids`.
Status Archiver::add_fork_of_idle_log(const LogIdentity& log, Position first) {
  if (log.replaced_ids.size() < kMinReplacedLogsForIdleFork || log.id == idle_checked_log_id_)
    return {};
  TaskRunner* runner = planner_.runner.get();
  CIDREL_ASSIGN_OR_RETURN(const ArchiveForks forks, archive_.find_forks(log, runner));
  CIDREL_ASSIGN_OR_RETURN(const auto objects, archive_.list_objects(forks, first, runner));
  if (!forks.empty() && forks.back().log_id != log.id && objects.empty()) {
    CIDREL_RETURN_IF_ERROR(check_previous_entry(forks, first, /*needs_fork=*/true));
    CIDREL_RETURN_IF_ERROR(archive_.add_fork({log.id, first, forks.back().log_id}, runner));
  }
  idle_checked_log_id_ = log.id;
  return {};
}

Status Archiver::check_previous_entry(const ArchiveForks& forks, Position first, bool needs_fork) {
  const CatalogSummary summary = catalog_.get_summary();
  const bool is_stored = first > summary.first_position;
  // A second fork in an emptied archive would hide the lost objects when they return.
  if (options_.archive.has_expiry ||
      !(is_stored || (needs_fork && first - 1 > summary.dropped_position)))
    return {};
  CIDREL_ASSIGN_OR_RETURN(
      const auto missing,
      archive_.find_missing_position(forks, {first - 1, first - 1}, planner_.runner.get()));
  if (!missing) return {};
  if (is_stored) has_lost_objects_ = true;
  return archive_.make_loss_error(*missing);
}

Result<std::vector<ArchiveObject>> Archiver::split_into_objects(PositionRange range) const {
  CIDREL_ASSIGN_OR_RETURN(const HistoryPage sample, read_next_entries(local_source_, range));
  const uint64_t max_entry_count = object_bytes_ * sample.entry_count / sample.entries.size() + 1;
  const uint64_t entry_count =
      range.get_count() / ((range.get_count() - 1) / max_entry_count + 1) + 1;
  std::vector<ArchiveObject> objects;
  for (; range.get_count() > 0 && objects.size() < kMaxObjectsPerRound;
       range.first = range.first + entry_count) {
    objects.push_back(
        {.range = {range.first, std::min(range.last, range.first + entry_count - 1)}});
  }
  return objects;
}

void Archiver::start_task(Worker& worker) {
  const size_t index = results_.size();
  results_.emplace_back();
  worker.is_busy = true;
  submit_with_result(
      *worker.runner,
      [this, object = round_.objects[index], forks = round_.forks,
       runner = worker.runner.get()]() -> Result<Position> {
        if (!object.key.empty()) return archive_.compare_object(object, local_source_, runner);
        // The range comes from a sample, so it may be somewhat larger than planned.
        CIDREL_RETURN_IF_ERROR(archive_.upload_range(forks, local_source_, object.range,
                                                     options_.block_bytes, object_bytes_ * 5 / 4,
                                                     runner));
        return object.range.last;
      },
      [this, &worker, index](Result<Position> result) {
        worker.is_busy = false;
        finish_task(index, std::move(result));
      });
}

void Archiver::finish_task(size_t index, Result<Position> result) {
  results_[index] = std::move(result);
  for (; verified_count_ < std::min(results_.size(), round_.objects.size()) &&
         results_[verified_count_];
       ++verified_count_) {
    const Result<Position>& outcome = *results_[verified_count_];
    const ArchiveObject& object = round_.objects[verified_count_];
    if (outcome) verified_position_ = *outcome;
    if (outcome && *outcome == object.range.last) {
      is_failing_ = false;
      continue;
    }
    if (outcome) {
      rejection_ = {object.range, true};
    } else if (outcome.get_error().error_number == kUnavailableObjectError && !object.key.empty()) {
      rejection_ = {object.range, false};
    } else {
      record_failure(outcome.get_error());
    }
    round_.objects.clear();
  }
}

void Archiver::record_failure(const Error& error) {
  needs_pause_ = true;
  if (!std::exchange(is_failing_, true)) {
    log_event(LogLevel::kWarning, "history_archive_failed", "{}", error.message);
  }
}

}  // namespace cidrel
