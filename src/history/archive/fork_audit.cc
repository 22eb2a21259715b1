#include "history/archive/fork_audit.h"

#include <algorithm>
#include <numeric>

#include "base/logging.h"
#include "disk/memory_file.h"
#include "history/archive/archive_inheritance.h"

namespace cidrel {
namespace {

constexpr BlockFormat kProgressFormat{"archsum", 1};
constexpr std::string_view kProgressName = "archive-audit";

struct SumProgress {
  uint64_t listing_id = 0;
  HashPoint sum;
  CIDREL_FIELDS(listing_id, sum)
};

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
Result<std::vector<DirectoryRange>> list_ranges(const HistoryArchive& archive,
                                                const ArchiveForks& forks, Position last_position,
                                                TaskRunner& runner) {
  std::vector<DirectoryRange> ranges;
  for (Position next{1}; next <= last_position;) {
    CIDREL_ASSIGN_OR_RETURN(auto objects, archive.list_objects(forks, next, &runner));
    std::ranges::sort(objects, {}, [](const ArchiveObject& object) { return object.range.first; });
    if (objects.empty() || objects.front().range.first > last_position) break;
    PositionRange range{std::max(next, objects.front().range.first), objects.front().range.last};
    for (const ArchiveObject& object : objects) {
      if (object.range.contains(range.last + 1)) range.last = object.range.last;
    }
    const uint64_t log_id = objects.front().log_id;
    if (ranges.empty() || range.first != next || ranges.back().log_id != log_id)
      ranges.push_back({log_id, range});
    ranges.back().range.last = std::min(range.last, last_position);
    next = range.last + 1;
  }
  return ranges;
}

ArchiveFork create_audit_result(uint64_t log_id, Position last_position, uint64_t parent_id) {
  return {.log_id = log_id,
          .first_position = last_position + 1,
          .parent_id = parent_id,
          .first_inherited_position = Position{1},
          .kind = ForkKind::kAuditResult};
}

}  // namespace

bool ForkAudit::is_inconclusive(uint64_t log_id, Position position) const {
  const std::scoped_lock lock(mutex_);
  return inconclusive_.log_id == log_id && inconclusive_.last_position >= position;
}

Status ForkAudit::check_position(const ArchiveForks& forks, Position position) {
  const PositionRange unaudited = find_unaudited_range(forks);
  if (!unaudited.contains(position) || is_inconclusive(get_log_id(forks), position)) return {};
  request_audit();
  return make_error("the archived positions through {} are being compared with this log's state",
                    unaudited.last);
}

Status ForkAudit::run_audit(TaskRunner& runner) {
  const std::optional<LogIdentity> log = get_log_identity_();
  if (!log || !catalog_.get_summary().archived_log_id) return {};
  is_requested_ = false;
  Status status = audit_log(log->id, runner);
  if (!status) request_audit();
  return status;
}

Status ForkAudit::write_result(TaskRunner& runner) {
  if (unwritten_result_) CIDREL_RETURN_IF_ERROR(archive_.add_fork(*unwritten_result_, &runner));
  unwritten_result_.reset();
  return {};
}

Status ForkAudit::audit_log(uint64_t log_id, TaskRunner& runner) {
  CIDREL_RETURN_IF_ERROR(write_result(runner));
  CIDREL_ASSIGN_OR_RETURN(const ArchiveForks forks,
                          find_proven_forks(archive_, catalog_.get_summary(), log_id, &runner));
  const Position unaudited_position = find_unaudited_range(forks).last;
  CIDREL_ASSIGN_OR_RETURN(const HistoryPage end, local_source_({kMaxPosition, 1}));
  // Execution may be waiting for a rebuild that reads the archive, so the audit cannot wait for it.
  const Position last = std::min(unaudited_position, end.last_position);
  if (last < unaudited_position) request_audit();
  const bool is_repetition = is_inconclusive(log_id, last);
  if (last == Position() || (is_repetition && !awaits_run_repair_)) return {};
  const bool has_damaged_run = find_write_hash_ && !find_write_hash_(last);
  if (has_damaged_run) request_audit();
  if (has_damaged_run && is_repetition) return {};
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
  } else if (comparison == Comparison::kUnavailable) {
    awaits_run_repair_ = has_damaged_run;
    const std::scoped_lock lock(mutex_);
    inconclusive_ = subject;
    return {};
  }
  unwritten_result_ = create_audit_result(log_id, last, parent_id.value_or(log_id));
  return write_result(runner);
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
  for (const DirectoryRange& listed : ranges) entry_count += listed.range.get_count();
  ObjectCursor cursor(archive_, forks, runner);
  const HistorySource source = std::bind_front(&ObjectCursor::read_page, &cursor);
  if (subject.request_hash && entry_count == subject.last_position.value) {
    uint64_t listing_id = compute_checksum(archive_.get_location(), subject.log_id);
    for (const DirectoryRange& listed : ranges)
      listing_id = compute_checksum(encode_values(listed.log_id, listed.range), listing_id);
    Result<Comparison> comparison = compare_sum(subject, source, listing_id, runner);
    if (!comparison || *comparison != Comparison::kUnavailable) return comparison;
  }
  if (needs_all_entries || !find_write_hash_) return Comparison::kUnavailable;
  // An equal entry proves only its own range, since another may come from another log.
  auto unproven_count =
      std::ssize(ranges) - std::ranges::count(ranges, subject.log_id, &DirectoryRange::log_id);
  Comparison comparison = Comparison::kUnavailable;
  for (const DirectoryRange& listed : ranges) {
    const Position last = listed.range.last;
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
    if (listed.log_id != subject.log_id) --unproven_count;
    if (last == subject.last_position && unproven_count == 0) comparison = Comparison::kEqual;
  }
  return comparison;
}

Result<ForkAudit::Comparison> ForkAudit::compare_sum(const Subject& subject,
                                                     const HistorySource& source,
                                                     uint64_t listing_id,
                                                     TaskRunner& runner) const {
  FileSystem& file_system = catalog_.get_file_system();
  const std::string path = join_path(catalog_.get_directory(), kProgressName);
  const Result<Bytes> content = read_metadata_file(file_system, path, kProgressFormat);
  const auto stored = content ? decode_value<SumProgress>(*content) : std::nullopt;
  const bool is_resumed = stored && stored->listing_id == listing_id;
  HashPoint sum = is_resumed ? stored->sum : HashPoint();
  for (uint64_t unstored_bytes = 0; sum.position < subject.last_position;) {
    CIDREL_RETURN_IF_ERROR(check_cancellation(subject, runner));
    const Result<HistoryPage> page =
        read_next_entries(source, {sum.position + 1, subject.last_position});
    if (is_unavailable(page)) break;
    CIDREL_RETURN_IF_ERROR(page);
    CIDREL_ASSIGN_OR_RETURN(const Hash128 page_sum, sum_page(sum.position + 1, *page));
    sum = {sum.position + page->entry_count, sum.hash + page_sum};
    unstored_bytes += page->entries.size();
    if (unstored_bytes < progress_bytes_) continue;
    unstored_bytes = 0;
    // After a failure, the next call only sums more entries again.
    std::ignore = write_metadata_file(file_system, path, kProgressFormat,
                                      encode_values(SumProgress{listing_id, sum}));
  }
  const Status removed = file_system.remove_file(path);
  if (sum.position < subject.last_position) return Comparison::kUnavailable;
  if (sum.hash == *subject.request_hash) return Comparison::kEqual;
  if (!is_resumed) return Comparison::kDifferent;
  // The operator may have put the right objects back since the interruption.
  CIDREL_RETURN_IF_ERROR(removed);
  return compare_sum(subject, source, listing_id, runner);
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
