#include "history/fork_audit.h"

#include <algorithm>
#include <numeric>
#include <set>

#include "base/logging.h"
#include "disk/memory_file.h"
#include "history/archive_inheritance.h"

namespace cidrel {
namespace {

template <typename Value>
bool is_unavailable(const Result<Value>& result) {
  return !result && (result.get_error().error_number == kUnavailableObjectError ||
                     indicates_absent_entry(result.get_error()));
}

// Reads whole objects, and keeps the newest one. A position in no intact object is_unavailable().
class ObjectCursor {
 public:
  ObjectCursor(const HistoryArchive& archive, const ArchiveForks& forks, TaskRunner& runner)
      : archive_(archive), forks_(forks), runner_(runner) {}

  Result<HistoryPage> read_page(HistoryReadRequest request) {
    if (!reader_ || !range_.contains(request.from))
      CIDREL_RETURN_IF_ERROR(download_object(request.from));
    request.max_count = std::min<uint64_t>(request.max_count, range_.last - request.from + 1);
    return reader_->read(request);
  }

 private:
  Status download_object(Position position) {
    reader_.reset();
    Result<SegmentReader> reader = archive_.make_loss_error(position);
    CIDREL_ASSIGN_OR_RETURN(const auto objects, archive_.list_objects(forks_, position, &runner_));
    for (const ArchiveObject& object : objects) {
      if (!object.range.contains(position) || !is_unavailable(reader)) continue;
      Result<ObjectPart> part = archive_.get_store().get_object(object.key, {}, &runner_);
      reader = part ? archive_.open_object(std::make_shared<MemoryFile>(std::move(part->content)),
                                           object)
                    : part.get_error();
      range_ = object.range;
    }
    CIDREL_ASSIGN_OR_RETURN(reader_, std::move(reader));
    return {};
  }

  const HistoryArchive& archive_;
  const ArchiveForks& forks_;
  TaskRunner& runner_;
  std::optional<SegmentReader> reader_;
  PositionRange range_;
};

// Returns the listed positions through `last_position`. A gap or another directory begins a range.
Result<std::vector<PositionRange>> list_ranges(const HistoryArchive& archive,
                                               const ArchiveForks& forks, Position last_position,
                                               TaskRunner& runner) {
  std::vector<PositionRange> ranges;
  uint64_t log_id = 0;
  for (Position next{1}; next <= last_position;) {
    CIDREL_ASSIGN_OR_RETURN(auto objects, archive.list_objects(forks, next, &runner));
    std::ranges::sort(objects, {}, [](const ArchiveObject& object) { return object.range.first; });
    if (objects.empty() || objects.front().range.first > last_position) break;
    PositionRange range{std::max(next, objects.front().range.first), objects.front().range.last};
    for (const ArchiveObject& object : objects) {
      if (object.range.contains(range.last + 1)) range.last = object.range.last;
    }
    if (ranges.empty() || range.first != next || objects.front().log_id != log_id)
      ranges.push_back(range);
    ranges.back().last = std::min(range.last, last_position);
    log_id = objects.front().log_id;
    next = range.last + 1;
  }
  return ranges;
}

ArchiveFork create_audit_result(uint64_t log_id, Position last_position, uint64_t parent_id) {
  return {.log_id = log_id,
          .first_position = last_position + 1,
          .parent_id = parent_id,
          .first_inherited_position = Position{1},
          .is_audit_result = true};
}

}  // namespace

bool ForkAudit::is_accepted(uint64_t log_id, Position last_position) const {
  const std::scoped_lock lock(mutex_);
  return accepted_.log_id == log_id && accepted_.last_position >= last_position;
}

Status ForkAudit::check_range(const ArchiveForks& forks, PositionRange range) {
  const Position last_position = HistoryArchive::find_last_unaudited_position(forks);
  if (range.first > last_position ||
      is_accepted(get_log_id(forks), std::min(last_position, range.last)))
    return {};
  if (const std::scoped_lock lock(mutex_);
      unproven_.log_id == get_log_id(forks) && range.first <= unproven_.last_position) {
    return HistoryArchive::make_unproven_error(unproven_.last_position);
  }
  request_audit();
  return make_error("the archived positions through {} are being compared with this log's state",
                    last_position);
}

Status ForkAudit::run_audit(TaskRunner& runner) {
  const std::optional<LogIdentity> log = get_log_identity_();
  if (!log || !catalog_.get_summary().archived_log_id) return {};
  is_requested_ = false;
  Status status = audit_log(log->id, runner);
  if (!status) request_audit();
  return status;
}

Status ForkAudit::audit_log(uint64_t log_id, TaskRunner& runner) {
  CIDREL_ASSIGN_OR_RETURN(const ArchiveForks forks,
                          find_proven_forks(archive_, catalog_.get_summary(), log_id, &runner));
  const Position unaudited_position = HistoryArchive::find_last_unaudited_position(forks);
  CIDREL_ASSIGN_OR_RETURN(const HistoryPage end, local_source_({kMaxPosition, 1}));
  // Execution may be waiting for a rebuild that reads the archive, so the audit cannot wait for it.
  const Position last = std::min(unaudited_position, end.last_position);
  if (last < unaudited_position) request_audit();
  if (last == Position() || is_accepted(log_id, last)) return {};
  Subject subject{log_id, last};
  CIDREL_ASSIGN_OR_RETURN(const auto first, archive_.find_first_position(forks, &runner));
  // Without an inherited object there is nothing to serve or to compare.
  Comparison comparison = Comparison::kUnavailable;
  std::optional<uint64_t> parent_id;
  if (first && *first <= last) {
    const Result<Hash128> hash = compute_request_hash(subject, forks, runner);
    if (!hash && !is_unavailable(hash)) return hash.get_error();
    if (hash) subject.request_hash = *hash;
    CIDREL_ASSIGN_OR_RETURN(comparison,
                            compare_entries(subject, forks, /*needs_all_entries=*/false, runner));
    if (comparison != Comparison::kEqual) {
      // Only a complete log may replace entries that are not known to be wrong.
      CIDREL_ASSIGN_OR_RETURN(
          parent_id, find_parent(subject, forks, comparison == Comparison::kUnavailable, runner));
    }
  }
  CIDREL_RETURN_IF_ERROR(check_cancellation(subject, runner));
  // A failed lookup means a damaged run, whose repair needs these entries.
  if (!parent_id && comparison == Comparison::kUnavailable && first && *first <= last &&
      (!find_write_hash_ || find_write_hash_(last))) {
    CIDREL_ASSIGN_OR_RETURN(const bool is_ambiguous, has_ambiguous_forks(runner));
    if (is_ambiguous) {
      std::unique_lock lock(mutex_);
      unproven_ = subject;
      lock.unlock();
      return archive_.add_unproven_marker(log_id, last, &runner);
    }
  }
  if (parent_id) {
    log_event(LogLevel::kWarning, "history_fork_replaced",
              "the archived positions through {} are now read from the log {:016x}, which matches "
              "this one",
              last, *parent_id);
  } else if (comparison == Comparison::kDifferent) {
    log_event(LogLevel::kError, "history_lost",
              "a fork of release 0.2.0 leads to another log's entries through position {}, and no "
              "archived log matches this one",
              last);
    parent_id = kAbsentLogId;
  } else {
    const std::scoped_lock lock(mutex_);
    accepted_ = subject;
    if (comparison == Comparison::kUnavailable) return {};
  }
  return archive_.add_fork(create_audit_result(log_id, last, parent_id.value_or(log_id)), &runner);
}

Result<bool> ForkAudit::has_ambiguous_forks(TaskRunner& runner) const {
  CIDREL_ASSIGN_OR_RETURN(const std::vector<uint64_t> ids, archive_.list_log_ids(&runner));
  std::set<uint64_t> earlier_ids;
  for (const uint64_t id : ids) {
    CIDREL_ASSIGN_OR_RETURN(const ArchiveForks forks, archive_.find_forks(id, &runner));
    for (const ArchiveFork& fork : forks) {
      if (!fork.first_inherited_position && !fork.is_placeholder)
        earlier_ids.insert({fork.log_id, fork.parent_id});
    }
  }
  earlier_ids.erase(0);
  return earlier_ids.size() > 1;
}

Result<std::optional<uint64_t>> ForkAudit::find_parent(const Subject& subject,
                                                       const ArchiveForks& forks,
                                                       bool needs_all_entries,
                                                       TaskRunner& runner) const {
  CIDREL_ASSIGN_OR_RETURN(const std::vector<uint64_t> ids, archive_.list_log_ids(&runner));
  for (const uint64_t id : ids) {
    if (id == subject.log_id) continue;
    CIDREL_ASSIGN_OR_RETURN(ArchiveForks candidate, archive_.find_forks(id, &runner));
    candidate.insert(candidate.end(), forks.begin(), forks.end());
    candidate.push_back(create_audit_result(subject.log_id, subject.last_position, id));
    CIDREL_ASSIGN_OR_RETURN(const Comparison comparison,
                            compare_entries(subject, candidate, needs_all_entries, runner));
    if (comparison == Comparison::kEqual) return std::optional(id);
  }
  return std::optional<uint64_t>();
}

Result<ForkAudit::Comparison> ForkAudit::compare_entries(const Subject& subject,
                                                         const ArchiveForks& forks,
                                                         bool needs_all_entries,
                                                         TaskRunner& runner) const {
  CIDREL_ASSIGN_OR_RETURN(const auto ranges,
                          list_ranges(archive_, forks, subject.last_position, runner));
  uint64_t entry_count = 0;
  for (const PositionRange& range : ranges) entry_count += range.get_count();
  ObjectCursor cursor(archive_, forks, runner);
  const HistorySource source = std::bind_front(&ObjectCursor::read_page, &cursor);
  if (subject.request_hash && entry_count == subject.last_position.value) {
    Hash128 sum;
    PositionRange range{{1}, subject.last_position};
    while (range.get_count() > 0) {
      CIDREL_RETURN_IF_ERROR(check_cancellation(subject, runner));
      const Result<HistoryPage> page = read_next_entries(source, range);
      if (is_unavailable(page)) break;
      CIDREL_RETURN_IF_ERROR(page);
      CIDREL_ASSIGN_OR_RETURN(const Hash128 page_sum, sum_page(range.first, *page));
      sum = sum + page_sum;
      range.first = range.first + page->entry_count;
    }
    if (range.get_count() == 0)
      return sum == *subject.request_hash ? Comparison::kEqual : Comparison::kDifferent;
  }
  if (needs_all_entries || !find_write_hash_) return Comparison::kUnavailable;
  Comparison comparison = Comparison::kUnavailable;
  for (const auto& [first, last] : ranges) {
    CIDREL_RETURN_IF_ERROR(check_cancellation(subject, runner));
    const Result<std::optional<Hash128>> record = find_write_hash_(last);
    // The repair of a damaged run may read the archive, and so wait for this audit.
    if (is_unavailable(record) || (!record && record.get_error().error_number == EIO)) continue;
    CIDREL_ASSIGN_OR_RETURN(const std::optional<Hash128> expected_hash, record);
    if (!expected_hash) continue;
    const Result<HistoryPage> page = read_next_entries(source, {last, last});
    if (is_unavailable(page)) continue;
    CIDREL_RETURN_IF_ERROR(page);
    CIDREL_ASSIGN_OR_RETURN(const Hash128 hash, sum_page(last, *page));
    if (hash != *expected_hash) return Comparison::kDifferent;
    if (last == subject.last_position) comparison = Comparison::kEqual;
  }
  return comparison;
}

Result<Hash128> ForkAudit::compute_request_hash(const Subject& subject, const ArchiveForks& forks,
                                                TaskRunner& runner) const {
  const std::optional<HashPoint> checkpoint = catalog_.find_hash_point(subject.last_position);
  ObjectCursor cursor(archive_, forks, runner);
  const HistorySource source = [&](HistoryReadRequest request) {
    if (auto page = local_source_(request); page && page->entry_count > 0) return page;
    request.needs_hashes = true;
    return read_with_hashes(std::bind_front(&ObjectCursor::read_page, &cursor), request,
                            catalog_.get_hasher());
  };
  Hash128 sum;
  for (PositionRange range{subject.last_position + 1,
                           checkpoint ? checkpoint->position : kMaxPosition};
       range.get_count() > 0;) {
    CIDREL_RETURN_IF_ERROR(check_cancellation(subject, runner));
    CIDREL_ASSIGN_OR_RETURN(const HistoryPage page, read_next_entries(source, range));
    if (!page.request_hashes.empty()) return page.request_hashes.front() - sum;
    CIDREL_ASSIGN_OR_RETURN(const Hash128 page_sum, sum_page(range.first, page));
    sum = sum + page_sum;
    range.first = range.first + page.entry_count;
  }
  return checkpoint.value_or(HashPoint()).hash - sum;
}

Status ForkAudit::check_cancellation(const Subject& subject, TaskRunner& runner) const {
  const std::optional<LogIdentity> log = get_log_identity_();
  if (runner.pause_for({}) && log && log->id == subject.log_id) return {};
  return make_system_error(ECANCELED, "the audit of the archived log {:016x} was interrupted",
                           subject.log_id);
}

Result<Hash128> ForkAudit::sum_page(Position first_position, const HistoryPage& page) const {
  CIDREL_ASSIGN_OR_RETURN(const auto terms, catalog_.get_hasher()(first_position, page.entries));
  return std::accumulate(terms.begin(), terms.end(), Hash128());
}

}  // namespace cidrel
