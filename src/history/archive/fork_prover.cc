#include "history/archive/fork_prover.h"

#include <algorithm>
#include <set>

#include "base/logging.h"
#include "disk/io_scheduler.h"
#include "history/archive/archive_reader.h"

namespace cidrel {

Result<bool> ForkProver::extend_forks(PositionRange range, TaskRunner* runner) {
  const std::optional<LogIdentity> log = get_log_identity_();
  if (!log || log->id == 0 || !catalog_.get_hasher()) return false;
  const MonotonicTime now = catalog_.get_file_system().get_io_scheduler().read_time();
  if (std::exchange(log_id_, log->id) != log->id) {
    derived_hashes_.clear();
    summed_hashes_.clear();
    retry_time_ = now;
  }
  if (now >= retry_time_) {
    examined_ranges_.clear();
    retry_time_ = now + retry_interval_;
  }
  if (std::ranges::count(examined_ranges_, range) > 0) return false;
  std::vector<uint64_t> parent_ids = log->replaced_ids;
  parent_ids.push_back(0);
  bool has_new_fork = false;
  for (const uint64_t parent_id : parent_ids) {
    CIDREL_ASSIGN_OR_RETURN(const bool is_extended, extend_fork(log->id, parent_id, range, runner));
    has_new_fork |= is_extended;
  }
  examined_ranges_.push_back(range);
  return has_new_fork;
}

Result<bool> ForkProver::extend_fork(uint64_t log_id, uint64_t parent_id, PositionRange range,
                                     TaskRunner* runner) {
  CIDREL_ASSIGN_OR_RETURN(const ArchiveForks forks, archive_.find_forks(log_id, runner));
  // Every restore writes to log 0, so the entries through the dropped position may be another's.
  const Position first_inherited =
      parent_id != 0 ? Position{1}
                     : std::max(catalog_.get_summary().dropped_position,
                                find_recorded_dropped_position(forks, kMaxPosition)) +
                           1;
  range.first = std::max(range.first, first_inherited);
  for (const DirectoryRange& inherited : list_directory_ranges(forks)) {
    if (inherited.log_id == parent_id)
      range.first = std::max(range.first, inherited.range.last + 1);
  }
  if (range.get_count() == 0) return false;
  // A listing of the whole range could take hours. A fork that ends early leaves a gap at its end.
  CIDREL_ASSIGN_OR_RETURN(const auto first_gap,
                          archive_.find_undeclared_gap(forks, {range.first, range.first}, runner));
  CIDREL_ASSIGN_OR_RETURN(const auto last_gap,
                          archive_.find_undeclared_gap(forks, {range.last, range.last}, runner));
  if (!first_gap && !last_gap) return false;

  CIDREL_ASSIGN_OR_RETURN(const auto last, find_last_shared_position(parent_id, range, runner));
  if (!last) return false;
  CIDREL_RETURN_IF_ERROR(
      archive_.add_fork({log_id, *last + 1, parent_id, first_inherited}, runner));
  log_event(LogLevel::kInfo, "history_repaired",
            "the request hash proves that the archived log {:016x} has the positions {} to {}",
            parent_id, first_inherited, *last);
  return true;
}

Result<std::optional<Position>> ForkProver::find_last_shared_position(uint64_t parent_id,
                                                                      PositionRange range,
                                                                      TaskRunner* runner) {
  CIDREL_ASSIGN_OR_RETURN(const ArchiveForks forks, archive_.find_forks(parent_id, runner));
  CIDREL_ASSIGN_OR_RETURN(const HistoryPage end, local_source_({Position{1}, /*max_count=*/0}));
  CIDREL_ASSIGN_OR_RETURN(const Position last,
                          archive_.find_last_position_before(forks, end.last_position + 1, runner));
  // Two logs can diverge only where a branch or an inherited range begins.
  std::set<Position, std::greater<>> candidates{last, range.last};
  range.last = last;
  for (const LogBranch& branch : catalog_.get_branches(range).elements)
    candidates.insert(branch.first_position - 1);
  for (const InheritedRange& inherited : catalog_.get_inherited_ranges())
    candidates.insert(inherited.positions.first - 1);

  ArchiveReader reader(archive_, [parent_id] { return LogIdentity{.id = parent_id}; });
  const HistorySource parent = [&](const HistoryReadRequest& request) -> Result<HistoryPage> {
    if (runner != nullptr && !runner->pause_for({}))
      return make_system_error(ECANCELED, "the comparison was interrupted by shutdown");
    return reader.read(request, last);
  };
  // The loop inserts only lower positions, which it visits later.
  for (const Position position : candidates) {
    if (!range.contains(position)) continue;
    const Result<HistoryPage> page = read_with_hashes(
        parent, {.from = position, .max_count = 1, .needs_hashes = true}, catalog_.get_hasher());
    if (!page && !indicates_unreadable_entry(page.get_error())) return page.get_error();
    if (!page || page->entry_count == 0) {
      CIDREL_ASSIGN_OR_RETURN(const auto objects, archive_.list_objects(forks, position, runner));
      const Position first = std::min(get_first_position(objects).value_or(position), position);
      CIDREL_ASSIGN_OR_RETURN(const Position previous,
                              archive_.find_last_position_before(forks, first, runner));
      candidates.insert(previous);
      continue;
    }
    // A retry in a later view has the same request hash, and another time.
    if (!catalog_.check_branches(page->branches, {position, position}, {})) continue;
    CIDREL_ASSIGN_OR_RETURN(const auto own_hash, find_own_hash(position));
    if (!own_hash) continue;
    if (!page->request_hashes.empty()) {
      if (own_hash == page->request_hashes.back()) return std::optional(position);
      continue;
    }
    CIDREL_ASSIGN_OR_RETURN(const auto first, archive_.find_first_position(forks, runner));
    CIDREL_ASSIGN_OR_RETURN(
        const auto sum,
        sum_parent_entries(parent_id, parent, {first.value_or(position), position}));
    if (own_hash == sum) return std::optional(position);
  }
  return std::optional<Position>();
}

Result<std::optional<Hash128>> ForkProver::sum_parent_entries(uint64_t parent_id,
                                                              const HistorySource& parent,
                                                              PositionRange range) {
  const std::pair key(parent_id, range.last);
  if (summed_hashes_.contains(key)) return summed_hashes_.at(key);
  std::optional<Hash128> hash = Hash128();
  if (range.first > Position{1}) {
    CIDREL_ASSIGN_OR_RETURN(hash, find_own_hash(range.first - 1));
  }
  if (!hash) return hash;
  const HistorySource source = [&](const HistoryReadRequest& request) -> Result<HistoryPage> {
    Result<HistoryPage> page = parent(request);
    return page && page->is_trimmed ? Error{"the archive has a declared gap", ENOENT} : page;
  };
  const Result<Hash128> sum = sum_request_terms(source, range, catalog_.get_hasher());
  if (!sum && !indicates_unreadable_entry(sum.get_error())) return sum.get_error();
  return summed_hashes_[key] = sum ? std::optional(*hash + *sum) : std::nullopt;
}

Result<std::optional<Hash128>> ForkProver::find_own_hash(Position position) {
  const Result<HistoryPage> page = local_source_({position, 1});
  if (!page && !indicates_unreadable_entry(page.get_error())) return page.get_error();
  if (page && !page->request_hashes.empty()) return std::optional(page->request_hashes.back());
  const std::optional<HashPoint> anchor = catalog_.find_anchor(position);
  if (anchor && anchor->position == position) return std::optional(anchor->hash);
  if (!anchor || !derive_hashes_) return std::optional<Hash128>();
  const std::pair key(position, anchor->position);
  if (!derived_hashes_.contains(key)) {
    CIDREL_ASSIGN_OR_RETURN(const auto hashes, derive_hashes_({position, position}, *anchor));
    derived_hashes_[key] = hashes.empty() ? std::nullopt : std::optional(hashes.back());
  }
  return derived_hashes_.at(key);
}

}  // namespace cidrel
