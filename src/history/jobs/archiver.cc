#include "history/jobs/archiver.h"

#include <algorithm>
#include <ranges>

#include "base/background_task.h"
#include "base/logging.h"

namespace cidrel {
namespace {

constexpr uint64_t kTakeoverRoundsPerReplica = 10;
constexpr uint64_t kMaxObjectsPerRound = 64;
// At this lag the archive's disk reads no longer pause.
constexpr Duration kMaxLag = 5s;
// A call into a hung mount never returns an error.
constexpr Duration kTaskTimeout = 60s;
// Added to the wait for an uploader that advances.
constexpr uint64_t kSlowUploaderRounds = 20;

std::vector<ArchiveObject> select_round_objects(const std::vector<ArchiveObject>& objects,
                                                PositionRange range) {
  std::vector<ArchiveObject> selected = select_consecutive_objects(objects, range);
  // Comparing only a part now would cost a second download.
  if (selected.size() > 1 && selected.back().stored_range.last > range.last) selected.pop_back();
  selected.resize(std::min(selected.size(), kMaxObjectsPerRound));
  return selected;
}

}  // namespace

Archiver::Archiver(HistoryArchive& archive, SegmentCatalog& catalog, HistorySource local_source,
                   ArchiveChecker& checker, const HistoryRepair& repair, ForkProver prover,
                   LogIdentitySource get_log_identity, const HistoryOptions& options,
                   PeerList peers, TaskRunnerFactory& runner_factory)
    : archive_(archive),
      catalog_(catalog),
      local_source_(std::move(local_source)),
      checker_(checker),
      repair_(repair),
      get_log_identity_(std::move(get_log_identity)),
      options_(options),
      object_bytes_(std::min(options.segment_bytes, options.archive_object_bytes)),
      peers_(std::move(peers)),
      inheritance_(archive, catalog, local_source_, std::move(prover), options.archive.has_expiry),
      scrub_job_(runner_factory, "archive-scrub", "history_archive_failed", options.scrub_interval,
                 options.archive_delay, TaskPriority::kScrub),
      expiry_job_(runner_factory, "archive-expiry", "history_archive_failed", options.archive_delay,
                  options.archive_delay, TaskPriority::kBackground) {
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
  verified_position_ = sampled_position_ = takeover_position_ = {};
  rejection_.reset();
  return true;
}

MonotonicTime Archiver::poll(MonotonicTime now, Position durable_position, Position last_position) {
  update_backlog(now, durable_position);
  if (scrub_job_.get_due_time(now) <= now && get_log_identity_() &&
      catalog_.get_summary().archived_log_id) {
    scrub_job_.start_step([this](TaskRunner& runner) -> Result<bool> {
      CIDREL_RETURN_IF_ERROR(scrub_archive(runner));
      return false;
    });
  }
  if (expiry_job_.get_due_time(now) <= now) {
    expiry_job_.start_step([this](TaskRunner& runner) -> Result<bool> {
      // Uploads and scrubs report an outage of the store.
      if (const Result<Position> first = find_first_readable_position(runner))
        first_readable_position_ = *first;
      return false;
    });
  }
  for (Worker& worker : workers_) {
    if (results_.size() >= round_.objects.size()) break;
    if (!worker.is_busy) start_task(worker);
  }
  if (std::exchange(needs_pause_, false)) next_round_time_ = now + options_.retry_interval;
  if (now < next_round_time_) return next_round_time_;
  if (!is_idle()) return check_task_timeout(now);

  const Position archived_position = get_archived_position();
  if (std::exchange(seen_archived_position_, archived_position) != archived_position ||
      archived_position >= last_position) {
    progress_time_ = now;
  }
  const bool is_overdue = now - progress_time_ >= options_.archive_delay;
  start_round(is_overdue || rejection_ ? last_position : durable_position, last_position);
  return check_task_timeout(now);
}

MonotonicTime Archiver::check_task_timeout(MonotonicTime now) {
  if (!task_deadline_) task_deadline_ = now + kTaskTimeout;
  if (now < *task_deadline_) return *task_deadline_;
  if (!is_failing_) {
    record_failure(make_error("no request to the archive {} has completed within {} s",
                              archive_.get_location(), kTaskTimeout / 1s));
  }
  return kNever;
}

bool Archiver::may_entry_have_expired(Position position) const {
  if (!options_.archive.has_expiry) return false;
  const Result<HistoryPage> page = local_source_({position, 1});
  return !page || may_have_expired(*page);
}

// Stored entries that the archive has lost are uploaded again.
Status Archiver::scrub_archive(TaskRunner& runner) {
  const CatalogSummary summary = catalog_.get_summary();
  if (!summary.archived_log_id || summary.archived_position == Position()) return {};
  PositionRange range{summary.first_position, summary.archived_position};
  if (may_entry_have_expired(range.first))
    range.first = find_range_end(range, std::bind_front(&Archiver::may_entry_have_expired, this));
  CIDREL_ASSIGN_OR_RETURN(const ArchiveForks forks,
                          archive_.find_forks(*summary.archived_log_id, &runner));
  CIDREL_RETURN_IF_ERROR(checker_.check_newest_trimmed_entry(forks, summary, runner));
  CIDREL_ASSIGN_OR_RETURN(const auto missing,
                          archive_.find_missing_position(forks, range, &runner));
  if (!missing || repair_.find_lost_range(*missing)) return {};
  has_lost_objects_ = true;
  return archive_.make_loss_error(*missing);
}

// An undeclared gap is a loss, which a consumer must not skip, so it does not move the result.
Result<Position> Archiver::find_first_readable_position(TaskRunner& runner) const {
  const CatalogSummary summary = catalog_.get_summary();
  PositionRange trimmed{summary.dropped_position + 1, summary.first_position - 1};
  if (!summary.archived_log_id || trimmed.get_count() == 0) return trimmed.first;
  CIDREL_ASSIGN_OR_RETURN(const ArchiveForks forks,
                          archive_.find_forks(*summary.archived_log_id, &runner));
  if (options_.archive.has_expiry) {
    CIDREL_ASSIGN_OR_RETURN(const Position end, archive_.find_expiry_end(forks, &runner));
    trimmed.first = std::max(trimmed.first, end);
  }
  const std::vector<PositionRange> undeclared = subtract_absent_ranges(forks, trimmed);
  return undeclared.empty() ? summary.first_position : undeclared.front().first;
}

Position Archiver::get_first_readable_position() const {
  const CatalogSummary summary = catalog_.get_summary();
  return std::max(summary.dropped_position + 1,
                  std::min(first_readable_position_.load(), summary.first_position));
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
        task_deadline_.reset();
        needs_pause_ = !round || round->objects.empty();
        rejection_.reset();
        if (!round) return record_failure(round.get_error());
        round_ = *std::move(round);
        if (needs_pause_) is_failing_ = false;
      });
}

Result<Archiver::Round> Archiver::plan_round(Position due_position, Position last_position,
                                             const std::optional<Rejection>& rejection) {
  const std::optional<LogIdentity> log = get_log_identity_();
  if (!log) return Round{};
  CIDREL_RETURN_IF_ERROR(inheritance_.identify_archived_log(*log, planner_.runner.get()));
  if (catalog_.get_summary().archived_log_id != log->id) {
    Result<Round> round = plan_inheritance(*log, last_position, rejection);
    if (catalog_.get_summary().archived_log_id != log->id) return round;
  }
  CIDREL_RETURN_IF_ERROR(inheritance_.recover_lost_fork(*log, planner_.runner.get()));
  if (!options_.archive.abandoned_location.empty())
    CIDREL_RETURN_IF_ERROR(inheritance_.record_abandonment(*log, planner_.runner.get()));
  return plan_upload(*log, due_position, last_position, rejection);
}

Result<Archiver::Round> Archiver::plan_inheritance(const LogIdentity& log, Position last_position,
                                                   const std::optional<Rejection>& rejection) {
  const CatalogSummary summary = catalog_.get_summary();
  const Position first = summary.archived_position + 1;
  const ArchiveFork fork = create_proven_fork(summary, log.id);
  TaskRunner* runner = planner_.runner.get();
  Round round;
  CIDREL_ASSIGN_OR_RETURN(round.forks, archive_.find_forks(fork.parent_id, runner));
  CIDREL_ASSIGN_OR_RETURN(const auto objects, archive_.list_objects(round.forks, first, runner));
  if (!(rejection && rejection->range.contains(first)) && local_source_({first, 1})) {
    // The repair of a gap needs the fork, so the comparison must end before the gap. If `end` is
    // `first`, that entry is still in memory.
    const Position end = catalog_.find_readable_end(first, last_position);
    round.objects = select_round_objects(objects, {first, end > first ? end - 1 : last_position});
  }
  if (!round.objects.empty()) return round;

  CIDREL_RETURN_IF_ERROR(check_previous_entry(round.forks, first, /*needs_fork=*/true));
  CIDREL_RETURN_IF_ERROR(inheritance_.write_fork(fork, runner));
  // After a start, the entries behind the checkpoint are appended again, and may be the parent's.
  if (first <= last_position || objects.empty())
    CIDREL_RETURN_IF_ERROR(catalog_.set_archived_log_id(log.id));
  return round;
}

Result<Archiver::Round> Archiver::plan_upload(const LogIdentity& log, Position due_position,
                                              Position last_position,
                                              std::optional<Rejection> rejection) {
  const CatalogSummary summary = catalog_.get_summary();
  const Position first = summary.archived_position + 1;
  Round round;
  if (first > due_position) return round;
  if (!local_source_({first, 1})) {
    CIDREL_RETURN_IF_ERROR(skip_lost_entries(first));
    return round;
  }
  if (rejection && (rejection->searched_log_id != log.id || !rejection->range.contains(first)))
    rejection.reset();
  if (rejection && rejection->is_conflict) return checker_.make_conflict_error(first);

  TaskRunner* runner = planner_.runner.get();
  CIDREL_ASSIGN_OR_RETURN(round.forks, archive_.find_forks(log.id, runner));
  CIDREL_ASSIGN_OR_RETURN(const auto objects, archive_.list_objects(round.forks, first, runner));
  if (!rejection) {
    round.objects = select_round_objects(objects, {first, last_position});
    if (!round.objects.empty()) waited_round_count_ = 0;
    if (!round.objects.empty() || !is_takeover_due(first, due_position)) return round;
  }

  const bool needs_fork = !round.forks.empty() && round.forks.back().kind == ForkKind::kPlaceholder;
  CIDREL_RETURN_IF_ERROR(check_previous_entry(round.forks, first, needs_fork));
  if (const Position start = summary.dropped_position + 1; needs_fork)
    CIDREL_RETURN_IF_ERROR(archive_.add_fork({log.id, start, 0, start}, runner));
  PositionRange gap{first, rejection ? rejection->range.last : due_position};
  for (const ArchiveObject& object : objects) {
    if (object.range.first > first) gap.last = std::min(gap.last, object.range.first - 1);
  }
  CIDREL_ASSIGN_OR_RETURN(round.objects, split_into_objects(gap));
  return round;
}

bool Archiver::is_takeover_due(Position first, Position due_position) {
  if (first > takeover_position_) {
    takeover_position_ = due_position;
    lagging_round_count_ = 0;
  }
  const uint64_t takeover_round_count = peers_.get_own_index() * kTakeoverRoundsPerReplica;
  if (lagging_round_count_ >= takeover_round_count + kSlowUploaderRounds)
    waited_round_count_ = takeover_round_count;
  if (waited_round_count_ >= takeover_round_count) return true;
  ++waited_round_count_;
  ++lagging_round_count_;
  return false;
}

// Any other unreadable entry awaits backfill or repair. If a lost entry returns, the check before
// its trim uploads it.
Status Archiver::skip_lost_entries(Position first) {
  const std::optional<PositionRange> lost = repair_.find_lost_range(first);
  if (!lost) return {};
  const Position end = find_range_end(
      {first, lost->last}, [this](Position position) { return !local_source_({position, 1}); });
  log_event(LogLevel::kError, "history_lost",
            "positions {} to {} cannot be archived, because no replica has an intact copy", first,
            end - 1);
  return catalog_.set_archived_position(end - 1);
}

Status Archiver::check_previous_entry(const ArchiveForks& forks, Position first, bool needs_fork) {
  const CatalogSummary summary = catalog_.get_summary();
  const bool is_stored = first > summary.first_position;
  // An archive without the fork and without the trimmed entries is probably an empty mount point.
  if (may_entry_have_expired(first - 1) ||
      !(is_stored ? local_source_({first - 1, 1}).is_ok()
                  : needs_fork && first - 1 > summary.dropped_position))
    return {};
  CIDREL_ASSIGN_OR_RETURN(
      const auto missing,
      archive_.find_missing_position(forks, {first - 1, first - 1}, planner_.runner.get()));
  if (!missing) return {};
  if (!is_stored && subtract_absent_ranges(forks, {*missing, *missing}).empty()) return {};
  if (is_stored) has_lost_objects_ = true;
  return archive_.make_loss_error(*missing);
}

Result<std::vector<ArchiveObject>> Archiver::split_into_objects(PositionRange range) const {
  CIDREL_ASSIGN_OR_RETURN(const HistoryPage sample, read_next_entries(local_source_, range));
  const uint64_t max_entry_count = object_bytes_ * sample.entry_count / sample.entries.size() + 1;
  std::vector<ArchiveObject> objects;
  while (range.get_count() > 0 && objects.size() < kMaxObjectsPerRound) {
    // An object that spanned two segments would be downloaded for the trim of each.
    const auto segment = catalog_.find_at_or_after(range.first);
    const uint64_t remaining_count =
        std::min(range.last, segment ? segment->range.last : range.last) - range.first + 1;
    const uint64_t object_count =
        (remaining_count - 1) / (max_entry_count + max_entry_count / 5) + 1;
    const uint64_t entry_count = remaining_count / object_count;
    objects.push_back({.range = {range.first, range.first + entry_count - 1}});
    range.first = range.first + entry_count;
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
        if (!object.key.empty())
          return checker_.verify_object(object, ReceiptKind::kUpload, *runner);
        // The range comes from a sample, so it may be somewhat larger than planned.
        CIDREL_RETURN_IF_ERROR(
            checker_.upload_range(forks, object.range, object_bytes_ * 5 / 4, *runner));
        return object.range.last;
      },
      [this, &worker, index](Result<Position> result) {
        worker.is_busy = false;
        task_deadline_.reset();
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
    const uint64_t log_id = get_log_id(round_.forks);
    if (outcome) {
      rejection_ = {object.range, log_id, /*is_conflict=*/object.log_id == log_id};
    } else if (outcome.get_error().error_number == kUnavailableObjectError && !object.key.empty()) {
      rejection_ = {object.range, log_id};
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
