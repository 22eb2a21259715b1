#include "history/archive/archive_inheritance.h"

#include <algorithm>

#include "base/coverage.h"
#include "history/archive/archive_reader.h"

namespace cidrel {
namespace {

// Every restore writes to log 0, so only its positions after `dropped_position` are this history's.
ArchiveFork create_fork(uint64_t log_id, uint64_t parent_id, Position last_position,
                        const CatalogSummary& summary) {
  return {log_id, last_position + 1, parent_id,
          parent_id == 0 ? summary.dropped_position + 1 : Position{1}};
}

}  // namespace

ArchiveFork create_proven_fork(const CatalogSummary& summary, uint64_t log_id) {
  return create_fork(log_id, summary.archived_log_id.value_or(0), summary.archived_position,
                     summary);
}

Result<ArchiveForks> find_proven_forks(const HistoryArchive& archive, const CatalogSummary& summary,
                                       uint64_t log_id, TaskRunner* runner) {
  if (!summary.archived_log_id) {
    return make_error("no log in the archive {} is known yet to hold this replica's entries",
                      archive.get_location());
  }
  if (*summary.archived_log_id == log_id) return archive.find_forks(log_id, runner);
  return archive.find_forks(log_id, runner, create_proven_fork(summary, log_id));
}

Result<Position> find_dropped_position(const HistoryArchive& archive, const ArchiveForks& forks,
                                       const CatalogSummary& summary, bool has_expiry,
                                       TaskRunner* runner) {
  CIDREL_ASSIGN_OR_RETURN(const auto oldest, archive.find_first_position(forks, runner));
  const Position absent_position = oldest.value_or(kMaxPosition) - 1;
  Position expired_position;
  if (has_expiry) {
    CIDREL_ASSIGN_OR_RETURN(const Position end, archive.find_expiry_end(forks, runner));
    expired_position = end - 1;
  }
  const bool is_dropped = archive
                              .check_gap(forks, {expired_position + 1, absent_position},
                                         find_recorded_dropped_position(forks, absent_position + 1))
                              .is_ok();
  return is_dropped
             ? absent_position
             : std::min(absent_position, std::max(expired_position, summary.dropped_position));
}

Status ArchiveInheritance::identify_archived_log(const LogIdentity& log, TaskRunner* runner) {
  const CatalogSummary summary = catalog_.get_summary();
  if (summary.archived_log_id) return {};
  std::vector<uint64_t> ids{log.id};
  ids.insert(ids.end(), log.replaced_ids.begin(), log.replaced_ids.end());
  ids.push_back(0);
  for (const uint64_t id : ids) {
    CIDREL_ASSIGN_OR_RETURN(const ArchiveForks forks, archive_.find_forks(id, runner));
    // The earlier release cannot have compared a log whose forks are all newer than the upgrade.
    const auto is_from_earlier_release = [&](const ArchiveFork& fork) {
      return fork.log_id == id && !fork.first_inherited_position;
    };
    if (id != 0 && std::ranges::none_of(forks, is_from_earlier_release)) continue;
    CIDREL_ASSIGN_OR_RETURN(const bool is_match, holds_trimmed_entries(forks, runner));
    if (!is_match) continue;
    CIDREL_RETURN_IF_ERROR(expose_hidden_objects(log, forks, runner));
    CIDREL_ASSIGN_OR_RETURN(const Position dropped_position,
                            find_dropped_position(archive_, forks, summary, has_expiry_, runner));
    // The bounds alone would not record the expiry once log.archive_expires is removed.
    if (const Position last = std::min(dropped_position, summary.first_position - 1);
        has_expiry_ && validate_dropped_position(forks, last) != last) {
      CIDREL_RETURN_IF_ERROR(archive_.add_fork(
          ArchiveFork::create_declaration(ForkKind::kAbsentRange, log.id, {{1}, last}), runner));
    }
    return catalog_.set_archived_log_id(id, dropped_position);
  }
  const Position newest_trimmed = summary.first_position - 1;
  if (newest_trimmed > summary.dropped_position && !has_expiry_)
    return archive_.make_loss_error(newest_trimmed);
  CIDREL_RETURN_IF_ERROR(catalog_.reset_archived_position());
  return catalog_.set_archived_log_id(0, newest_trimmed);
}

Result<bool> ArchiveInheritance::holds_trimmed_entries(const ArchiveForks& forks,
                                                       TaskRunner* runner) const {
  const Position first = catalog_.get_summary().first_position;
  CIDREL_ASSIGN_OR_RETURN(const Comparison comparison,
                          compare_entry(forks, first, local_source_, runner));
  if (comparison != Comparison::kUnavailable || first == Position{1})
    return comparison == Comparison::kEqual;
  // The earlier release compared the entry before it trimmed it.
  CIDREL_ASSIGN_OR_RETURN(const auto missing,
                          archive_.find_missing_position(forks, {first - 1, first - 1}, runner));
  return !missing;
}

// A lagging replica of release 0.2.0 could fork before the end of the parent's valid entries.
Status ArchiveInheritance::expose_hidden_objects(const LogIdentity& log, const ArchiveForks& forks,
                                                 TaskRunner* runner) {
  ArchiveReader reader(archive_, [&] { return LogIdentity{.id = get_log_id(forks)}; });
  const HistorySource source = [&](const HistoryReadRequest& request) -> Result<HistoryPage> {
    Result<HistoryPage> page = local_source_(request);
    if (page && page->entry_count > 0) return page;
    return reader.read(request, kMaxPosition);
  };
  for (const ArchiveFork& fork : forks) {
    if (!fork.is_guessed()) continue;
    CIDREL_ASSIGN_OR_RETURN(const Position last,
                            archive_.find_last_position({.id = fork.parent_id}));
    if (last < fork.first_position) continue;
    CIDREL_ASSIGN_OR_RETURN(const ArchiveForks parent, archive_.find_forks(fork.parent_id, runner));
    CIDREL_ASSIGN_OR_RETURN(const Comparison comparison,
                            compare_entry(parent, last, source, runner));
    if (comparison == Comparison::kEqual)
      CIDREL_RETURN_IF_ERROR(write_fork({log.id, last + 1, fork.parent_id, Position{1}}, runner));
  }
  return {};
}

Status ArchiveInheritance::write_fork(const ArchiveFork& fork, TaskRunner* runner) {
  CIDREL_ASSIGN_OR_RETURN(const ArchiveForks forks, archive_.find_forks(fork.log_id, runner));
  const auto implies_fork = [&](const ArchiveFork& listed) {
    return listed.log_id == fork.log_id && listed.parent_id == fork.parent_id &&
           listed.first_inherited_position == fork.first_inherited_position &&
           listed.first_position >= fork.first_position;
  };
  if (std::ranges::any_of(forks, implies_fork)) return {};
  if (fork.parent_id != 0) CIDREL_PROBE("history.archive_forked");
  return archive_.add_fork(fork, runner);
}

Status ArchiveInheritance::recover_lost_fork(const LogIdentity& log, TaskRunner* runner) {
  const auto oldest = catalog_.find_at_or_after(Position{1});
  if (log.id == checked_log_id_ || !oldest) return {};
  const CatalogSummary summary = catalog_.get_summary();
  const Position first = oldest->range.first;
  std::vector<uint64_t> ids = log.replaced_ids;
  ids.push_back(0);
  for (const uint64_t id : ids) {
    if (first - 1 <= summary.dropped_position) break;
    CIDREL_ASSIGN_OR_RETURN(const ArchiveForks forks, archive_.find_forks(log.id, runner));
    CIDREL_ASSIGN_OR_RETURN(const auto missing,
                            archive_.find_missing_position(forks, {first - 1, first - 1}, runner));
    if (!missing) break;
    CIDREL_ASSIGN_OR_RETURN(const ArchiveForks parent, archive_.find_forks(id, runner));
    CIDREL_ASSIGN_OR_RETURN(const Comparison comparison,
                            compare_entry(parent, first, local_source_, runner));
    if (comparison == Comparison::kEqual)
      CIDREL_RETURN_IF_ERROR(write_fork(create_fork(log.id, id, first, summary), runner));
  }
  CIDREL_RETURN_IF_ERROR(
      prover_.extend_forks({summary.dropped_position + 1, summary.first_position - 1}, runner));
  checked_log_id_ = log.id;
  return {};
}

Status ArchiveInheritance::record_abandonment(const LogIdentity& log, TaskRunner* runner) {
  if (is_abandonment_recorded_) return {};
  CIDREL_ASSIGN_OR_RETURN(const ArchiveForks forks, archive_.find_forks(log.id, runner));
  for (PositionRange range{{1}, catalog_.get_summary().dropped_position};;) {
    CIDREL_ASSIGN_OR_RETURN(const auto gap, archive_.find_undeclared_gap(forks, range, runner));
    if (!gap) break;
    CIDREL_RETURN_IF_ERROR(archive_.add_fork(
        ArchiveFork::create_declaration(ForkKind::kAbsentRange, log.id, *gap), runner));
    range.first = gap->last + 1;
  }
  is_abandonment_recorded_ = true;
  return {};
}

Result<ArchiveInheritance::Comparison> ArchiveInheritance::compare_entry(
    const ArchiveForks& forks, Position position, const HistorySource& source,
    TaskRunner* runner) const {
  const Result<HistoryPage> page = source({position, 1});
  if (!page && !indicates_unreadable_entry(page.get_error())) return page.get_error();
  if (!page || page->entry_count == 0) return Comparison::kUnavailable;
  CIDREL_ASSIGN_OR_RETURN(auto objects, archive_.list_objects(forks, position, runner));
  for (ArchiveObject& object : objects) {
    if (!object.range.contains(position)) continue;
    object.range = {position, position};
    const Result<ObjectComparison> result = archive_.compare_object(object, source, runner);
    if (result)
      return result->last_position == position ? Comparison::kEqual : Comparison::kDifferent;
    if (result.get_error().error_number != kUnavailableObjectError) return result.get_error();
  }
  return Comparison::kUnavailable;
}

}  // namespace cidrel
