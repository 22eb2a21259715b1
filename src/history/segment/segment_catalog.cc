#include "history/segment/segment_catalog.h"

#include <algorithm>

#include "base/coverage.h"
#include "base/logging.h"
#include "history/segment/history_owner.h"
#include "protocol/log/stored_log.h"

namespace cidrel {
namespace {

constexpr BlockFormat kBoundsFormat{"bounds", 2, 1};
constexpr std::string_view kBoundsName = "bounds";
constexpr BlockFormat kDeferredTrimFormat{"defertrm", 1};
constexpr std::string_view kDeferredTrimName = "deferred-trim";

bool is_transient(const Error& error) {
  return is_resource_exhaustion(error) || error.error_number == ECANCELED;
}

Result<HistoryBounds> read_bounds(FileSystem& file_system, const std::string& path) {
  const Result<Bytes> metadata = read_metadata_file(file_system, path, kBoundsFormat);
  if (!metadata && metadata.get_error().error_number == ENOENT) return HistoryBounds{};
  CIDREL_RETURN_IF_ERROR(metadata);
  auto bounds = decode_value<HistoryBounds>(*metadata);
  if (!bounds) {
    bounds = decode_value<HistoryBounds>(
        *metadata + encode_values(Position(), LogBranches(), std::optional<uint64_t>()));
    if (bounds && bounds->archive_location.empty())
      bounds->dropped_position = bounds->first_position - 1;
  }
  if (!bounds || bounds->first_position.value == 0) return Error{path + " is malformed", EBADMSG};
  return *bounds;
}

}  // namespace

Result<HistoryBounds> read_history_bounds(FileSystem& file_system, const std::string& directory) {
  return read_bounds(file_system, join_path(directory, kBoundsName));
}

void SegmentCatalog::set_log_prefix(LogPrefix prefix) {
  const std::scoped_lock lock(mutex_);
  log_prefix_ = std::move(prefix);
}

void SegmentCatalog::append_branches(const LogBranches& branches) {
  const std::scoped_lock lock(mutex_);
  log_prefix_.branches.append_branches(branches);
}

LogBranches SegmentCatalog::get_branches(PositionRange range) const {
  const std::scoped_lock lock(mutex_);
  return log_prefix_.branches.select_range(range);
}

void SegmentCatalog::add_hash_point(const HashPoint& point) {
  const std::scoped_lock lock(mutex_);
  log_prefix_.hash_points.push_back(point);
  recheck_previous_segment({.range = {point.position + 1}, .previous_hash = point.hash});
}

std::optional<HashPoint> SegmentCatalog::find_hash_point(Position position) const {
  const std::scoped_lock lock(mutex_);
  for (const HashPoint& point : log_prefix_.hash_points) {
    if (point.position >= position) return point;
  }
  return std::nullopt;
}

std::optional<HashPoint> SegmentCatalog::find_anchor(Position position) const {
  const std::optional<HashPoint> checkpoint = find_hash_point(position);
  std::optional<CatalogEntry> next = find_at_or_after(position + 1);
  if (next && next->range.first <= position) next = find_at_or_after(next->range.last + 1);
  if (!next || !next->previous_hash || (checkpoint && checkpoint->position < next->range.first))
    return checkpoint;
  return HashPoint{next->range.first - 1, *next->previous_hash};
}

void SegmentCatalog::add_inherited_range(const InheritedRange& range) {
  const std::scoped_lock lock(mutex_);
  log_prefix_.branches.append_branches({.commit_epoch = range.commit_epoch});
  InheritedRanges& ranges = log_prefix_.inherited_ranges;
  if (!ranges.empty() && ranges.back().commit_epoch == range.commit_epoch &&
      ranges.back().positions.last + 1 == range.positions.first) {
    ranges.back().positions.last = range.positions.last;
  } else {
    ranges.push_back(range);
  }
}

InheritedRanges SegmentCatalog::get_inherited_ranges() const {
  const std::scoped_lock lock(mutex_);
  return log_prefix_.inherited_ranges;
}

bool SegmentCatalog::is_inherited(Position position) const {
  return !select_inherited_ranges(get_inherited_ranges(), {position, position}).empty();
}

Status SegmentCatalog::check_branches(const LogBranches& branches, PositionRange range,
                                      std::string_view name) const {
  const std::scoped_lock lock(mutex_);
  return log_prefix_.check_range(branches, range, name);
}

Status SegmentCatalog::load_bounds() {
  const std::string path = join_path(directory_, kBoundsName);
  CIDREL_ASSIGN_OR_RETURN(HistoryBounds bounds, read_bounds(file_system_, path));
  CIDREL_RETURN_IF_ERROR(
      check_branches(std::exchange(bounds.branches, {}), {{1}, bounds.archived_position}, path));
  bounds_ = std::move(bounds);
  return {};
}

Status SegmentCatalog::load_deferred_trim() {
  const Result<Bytes> stored = read_metadata_file(
      file_system_, join_path(directory_, kDeferredTrimName), kDeferredTrimFormat);
  if (stored) {
    deferred_trim_ = decode_value<DeferredTrim>(*stored).value_or(DeferredTrim());
  } else if (is_transient(stored.get_error())) {
    return stored.get_error();
  } else {
    // The peers report the trim again.
    log_event(LogLevel::kWarning, "history_damaged", "{}", stored.get_error().message);
  }
  return {};
}

// A crash in truncate() leaves a segment together with its shortened copy. One in add_segment()
// leaves a reference segment together with its full copy, whose name sorts later. Any other overlap
// comes from a copied file, which must not displace this log's segment.
Result<bool> SegmentCatalog::resolve_overlap(const SegmentInfo& segment, bool is_strict) {
  const auto is_invalid = [&](const SegmentInfo& candidate) -> Result<bool> {
    const Result<SegmentReader> reader = open_segment(candidate);
    if (!reader && (is_strict || is_transient(reader.get_error()))) return reader.get_error();
    return !reader;
  };
  // accept-loss keeps uncommitted entries in the replaced log's branch, so a segment of another
  // log of the same epoch passes open_segment() if it ends among them. One that reaches the new
  // log's branch is authentic.
  const auto is_contradicted = [&](const SegmentInfo& previous) {
    const LogBranches& branches = log_prefix_.branches;
    const Position last = previous.range.last;
    if (branches.find_branch(last).log_tag == branches.find_branch(segment.range.last).log_tag)
      return false;
    const auto read_entry = [&](const SegmentInfo& candidate) -> Result<HistoryPage> {
      CIDREL_ASSIGN_OR_RETURN(const SegmentReader reader, open_segment(candidate));
      return reader.read({last, 1});
    };
    if (!segment.range.contains(last)) return false;
    const Result<HistoryPage> expected = read_entry(segment);
    const Result<HistoryPage> actual = read_entry(previous);
    return expected && actual && expected->entries != actual->entries;
  };
  while (!segments_.empty() && segment.range.first <= segments_.rbegin()->first) {
    const SegmentInfo previous = segments_.rbegin()->second;
    CIDREL_ASSIGN_OR_RETURN(const bool is_segment_invalid, is_invalid(segment));
    if (is_segment_invalid) return false;
    CIDREL_ASSIGN_OR_RETURN(const bool is_previous_invalid, is_invalid(previous));
    if (!is_previous_invalid && !is_contradicted(previous)) return segment.range == previous.range;
    if (is_strict) {
      return Error{fmt::format("{} belongs to another log, which differs at position {}",
                               get_path(previous), previous.range.last),
                   EBADMSG};
    }
    erase_entry(previous.range.last);
  }
  return true;
}

Status SegmentCatalog::load(bool is_strict, bool resets_damaged_bounds) {
  if (const Status bounds = load_bounds(); !bounds) {
    if ((is_strict && !resets_damaged_bounds) || bounds.get_error().error_number != EBADMSG)
      return bounds.get_error();
    // Trimmed positions now count as missing, until the peers report them as trimmed.
    log_event(LogLevel::kWarning, "history_damaged", "{}", bounds.get_error().message);
  }
  CIDREL_ASSIGN_OR_RETURN(const auto names, file_system_.list_directory(directory_));
  if (std::ranges::count(names, kDeferredTrimName) > 0)
    CIDREL_RETURN_IF_ERROR(load_deferred_trim());
  for (std::string_view name : names) {
    if (!name.ends_with(name_suffix_)) continue;
    name.remove_suffix(name_suffix_.size());
    std::optional<SegmentInfo> segment = SegmentInfo::parse_name(name);
    if (!segment || segment->range.first < bounds_.first_position) continue;
    CIDREL_ASSIGN_OR_RETURN(const bool is_usable, resolve_overlap(*segment, is_strict));
    if (!is_usable) continue;
    CIDREL_ASSIGN_OR_RETURN(
        const auto file,
        file_system_.open_file(get_path(*segment), OpenMode::kRead, Caching::kBuffered));
    CIDREL_ASSIGN_OR_RETURN(segment->file_bytes, file->get_size());
    insert_entry({*segment, /*is_damaged=*/false, /*is_checked=*/false});
    last_unchecked_position_ = segment->range.last;
  }
  if (!is_strict && first_indexes_.empty()) CIDREL_RETURN_IF_ERROR(check_next_trailers());
  return {};
}

std::optional<CatalogEntry> SegmentCatalog::find_last_unchecked() {
  const std::scoped_lock lock(mutex_);
  for (auto entry = segments_.upper_bound(last_unchecked_position_); entry != segments_.begin();) {
    last_unchecked_position_ = (--entry)->first;
    if (!entry->second.is_checked) return entry->second;
  }
  return std::nullopt;
}

Status SegmentCatalog::check_segment(CatalogEntry& segment) {
  CIDREL_ASSIGN_OR_RETURN(const SegmentReader reader, open_segment(segment));
  const Position last = segment.range.last;
  const std::optional<Hash128> last_hash = reader.find_request_hash(last);
  segment.is_unlinked =
      last_hash && is_inherited(last) &&
      std::ranges::count(list_expected_hashes(segment), last, &HashPoint::position) == 0;
  if (!segment.is_unlinked) {
    segment.previous_hash = reader.find_request_hash(segment.range.first - 1);
    segment.last_hash = last_hash;
  }
  const std::optional<ReferencedLog>& referenced = segment.referenced_log;
  if (!referenced || log_->has_whole_files(referenced->first_index, referenced->last_index))
    return {};
  return reader.verify();
}

Result<bool> SegmentCatalog::check_next_trailer() {
  std::optional<CatalogEntry> segment = find_last_unchecked();
  if (!segment) return false;
  if (const Status status = check_segment(*segment); !status) {
    if (is_transient(status.get_error())) return status.get_error();
    record_failure(*segment, status.get_error());
  }
  const std::scoped_lock lock(mutex_);
  const auto entry = segments_.find(segment->range.last);
  if (entry == segments_.end() || entry->second.is_checked) return true;
  CatalogEntry checked = entry->second;
  checked.is_checked = true;
  checked.is_unlinked = segment->is_unlinked;
  checked.previous_hash = segment->previous_hash;
  checked.last_hash = segment->last_hash;
  insert_entry(checked);
  // The next segment may have arrived during the check.
  if (const auto next = segments_.upper_bound(checked.range.last); next != segments_.end())
    recheck_previous_segment(next->second);
  recheck_previous_segment(checked);
  return true;
}

Result<bool> SegmentCatalog::check_next_trailers() {
  for (size_t count = 0; count < kTrailersPerCheck; ++count) {
    CIDREL_ASSIGN_OR_RETURN(const bool has_checked, check_next_trailer());
    if (!has_checked) return count > 0;
  }
  return true;
}

std::vector<HashPoint> SegmentCatalog::list_expected_hashes(const SegmentInfo& segment) const {
  const auto [first, last] = segment.range;
  const std::scoped_lock lock(mutex_);
  std::vector<HashPoint> points;
  for (const HashPoint& point : log_prefix_.hash_points) {
    if (PositionRange{first - 1, last}.contains(point.position)) points.push_back(point);
  }
  if (segment.last_hash) points.push_back({last, *segment.last_hash});
  if (const auto next = segments_.upper_bound(last); next != segments_.end() &&
                                                     next->second.range.first == last + 1 &&
                                                     next->second.previous_hash) {
    points.push_back({last, *next->second.previous_hash});
  }
  return points;
}

Status SegmentCatalog::check_request_hashes(const SegmentInfo& segment,
                                            const SegmentReader& reader) const {
  for (const auto& [position, expected_hash] : list_expected_hashes(segment)) {
    std::optional<Hash128> hash = reader.find_request_hash(position);
    if (!hash && hasher_ && position >= segment.range.first && position < segment.range.last) {
      CIDREL_ASSIGN_OR_RETURN(
          hash,
          read_request_hash(std::bind_front(&SegmentReader::read, &reader), position, hasher_));
    }
    if (!hash || *hash == expected_hash) continue;
    return Error{fmt::format("{} belongs to another log: its writes through position {} have "
                             "another request hash",
                             get_path(segment), position),
                 EBADMSG};
  }
  return {};
}

void SegmentCatalog::recheck_previous_segment(const SegmentInfo& next) {
  const auto entry = segments_.find(next.range.first - 1);
  if (!next.previous_hash || entry == segments_.end() || entry->second.is_damaged) return;
  const CatalogEntry& previous = entry->second;
  if (!previous.is_unlinked && (!previous.last_hash || previous.last_hash == next.previous_hash))
    return;
  last_unchecked_position_ = std::max(last_unchecked_position_, previous.range.last);
  insert_entry({{previous.range, previous.file_bytes, previous.referenced_log},
                /*is_damaged=*/false,
                /*is_checked=*/false});
}

Result<CatalogEntry> SegmentCatalog::find_readable_segment(Position position) {
  while (true) {
    const auto entry = find_at_or_after(position);
    if (!entry || !entry->range.contains(position))
      return Error{fmt::format("position {} is missing from {}", position, directory_), ENOENT};
    if (entry->is_unlinked) {
      return Error{fmt::format("{} may belong to another log: only the missing position {} can tie "
                               "it to this one",
                               get_path(*entry), entry->range.last + 1),
                   ENOENT};
    }
    if (entry->is_checked) return *entry;
    CIDREL_RETURN_IF_ERROR(check_next_trailer());
  }
}

Status SegmentCatalog::truncate(Position last_position, const std::string& archive_location,
                                bool is_archive_abandoned, uint64_t block_bytes) {
  CIDREL_RETURN_IF_ERROR(remove_temporary_files(file_system_, directory_));
  const Bytes old_bounds = encode_values(bounds_);
  bounds_.first_position = std::min(bounds_.first_position, last_position + 1);
  deferred_trim_.end = std::min(deferred_trim_.end, last_position + 1);
  if (is_archive_abandoned || bounds_.dropped_position >= bounds_.first_position)
    bounds_.dropped_position = bounds_.first_position - 1;
  if (std::exchange(bounds_.archive_location, archive_location) != archive_location ||
      is_archive_abandoned) {
    bounds_.archived_position = {};
  }
  // Trimming without an archive raises `archived_position` over entries of any log.
  if (archive_location.empty()) bounds_.archived_log_id = 0;
  bounds_.archived_position =
      std::clamp(bounds_.archived_position, bounds_.first_position - 1, last_position);

  std::optional<SegmentInfo> shortened;
  const auto straddling = find_at_or_after(last_position + 1);
  if (straddling && straddling->range.first <= last_position) {
    CIDREL_PROBE("history.segment_shortened");
    const auto copy =
        copy_to_segment([this](const auto& request) { return read(request); },
                        {straddling->range.first, last_position}, file_system_, directory_,
                        {.block_bytes = block_bytes, .handle_untagged = get_untagged_handler()});
    if (!copy && copy.get_error().error_number != EBADMSG) return copy.get_error();
    if (copy) shortened = *copy;
  }
  while (!segments_.empty() && segments_.rbegin()->first > last_position) {
    erase_entry(segments_.rbegin()->first);
  }
  if (shortened) {
    insert_entry({*shortened});
    recheck_previous_segment(*shortened);
  }

  // The entries may belong to a log that was given up, so they must never be read again. They are
  // kept for the operator until this replica has those positions again, in case the checkpoint was
  // lost.
  CIDREL_ASSIGN_OR_RETURN(const auto names, file_system_.list_directory(directory_));
  for (const std::string& name : names) {
    const auto segment = SegmentInfo::parse_name(name);
    const auto entry = segment ? find_at_or_after(segment->range.last) : std::nullopt;
    if (!segment || (entry && entry->format_name() == name)) continue;
    CIDREL_PROBE("history.segment_orphaned");
    const std::string path = get_path(*segment);
    CIDREL_RETURN_IF_ERROR(file_system_.rename_file(path, path + std::string(kOrphanSuffix)));
  }
  CIDREL_RETURN_IF_ERROR(file_system_.sync_directory(directory_));
  return encode_values(bounds_) == old_bounds ? Status{} : store_bounds();
}

void SegmentCatalog::retain_log_for_orphans(const ReferencedLog& referenced) {
  const std::scoped_lock lock(mutex_);
  first_orphan_index_ = referenced.first_index;
  if (log_ != nullptr && referenced.last_index != LogIndex())
    log_->retain_through(referenced.last_index);
  update_retained_index();
}

void SegmentCatalog::update_retained_index() {
  if (log_ == nullptr) return;
  log_->retain_from(first_indexes_.empty()
                        ? first_orphan_index_
                        : std::min(first_orphan_index_, first_indexes_.begin()->second));
}

Status SegmentCatalog::clear() {
  ++clear_count_;
  {
    const std::scoped_lock lock(mutex_);
    while (!segments_.empty()) erase_entry(segments_.begin()->first);
    bounds_ = {.archive_location = bounds_.archive_location};
    deferred_trim_ = {};
    if (untagged_segments_) untagged_segments_->clear();
  }
  spare_files_.set_capacity(0);
  CIDREL_RETURN_IF_ERROR(spare_files_.remove_surplus());
  CIDREL_ASSIGN_OR_RETURN(const auto names, file_system_.list_directory(directory_));
  for (const std::string& name : names) {
    const bool is_full_orphan =
        name.ends_with(kUncommittedOrphanSuffix) ||
        (name.ends_with(kOrphanSuffix) &&
         parse_segment_name(name.substr(0, name.size() - kOrphanSuffix.size())));
    if (name == kArchiveMarkerName || name == kArchiveCopyName || name == kOwnerFileName ||
        name == kOrphanOriginsName || is_full_orphan) {
      continue;
    }
    CIDREL_RETURN_IF_ERROR(remove_file_gradually(file_system_, join_path(directory_, name)));
  }
  return file_system_.sync_directory(directory_);
}

std::string SegmentCatalog::get_path(const SegmentInfo& segment) const {
  return join_path(directory_, segment.format_name().append(name_suffix_));
}

std::optional<CatalogEntry> SegmentCatalog::find_oldest_reference_segment() const {
  const std::scoped_lock lock(mutex_);
  if (first_indexes_.empty()) return std::nullopt;
  return segments_.at(first_indexes_.begin()->first);
}

CatalogSummary SegmentCatalog::subtract_segment(CatalogSummary summary,
                                                const SegmentInfo& oldest) const {
  summary.file_bytes -= std::min(summary.file_bytes, oldest.file_bytes);
  if (!oldest.referenced_log) return summary;
  summary.referenced_bytes -=
      std::min(summary.referenced_bytes, oldest.referenced_log->entry_bytes);
  const std::scoped_lock lock(mutex_);
  summary.log_bytes = count_log_bytes_after(oldest.range.last);
  return summary;
}

uint64_t SegmentCatalog::count_log_bytes_after(Position position) const {
  const auto next = first_indexes_.upper_bound(position);
  return next == first_indexes_.end() || log_ == nullptr
             ? 0
             : log_->count_sealed_bytes_from(next->second);
}

Position SegmentCatalog::get_first_position() const {
  const std::scoped_lock lock(mutex_);
  return bounds_.first_position;
}

CatalogSummary SegmentCatalog::get_summary() const {
  const std::scoped_lock lock(mutex_);
  return {bounds_.first_position,
          bounds_.archived_position,
          segments_.empty() ? bounds_.first_position - 1 : segments_.rbegin()->first,
          segments_.size(),
          file_bytes_,
          referenced_bytes_,
          count_log_bytes_after({}),
          intact_entry_count_,
          bounds_.dropped_position,
          bounds_.archived_log_id};
}

std::optional<CatalogEntry> SegmentCatalog::find_at_or_after(Position position) const {
  const std::scoped_lock lock(mutex_);
  const auto entry = segments_.lower_bound(position);
  if (entry == segments_.end()) return std::nullopt;
  return entry->second;
}

std::optional<CatalogEntry> SegmentCatalog::find_missing(Position from, Position through) const {
  while (from <= through) {
    const auto entry = find_at_or_after(from);
    if (!entry || entry->range.first > from) {
      return CatalogEntry{{{from, entry ? std::min(entry->range.first - 1, through) : through}}};
    }
    if (entry->is_damaged) return entry;
    from = entry->range.last + 1;
  }
  return std::nullopt;
}

Position SegmentCatalog::find_readable_end(Position from, Position through) const {
  while (from <= through) {
    const auto entry = find_at_or_after(from);
    if (!entry || entry->range.first > from || entry->is_damaged || entry->is_unlinked) return from;
    from = entry->range.last + 1;
  }
  return through + 1;
}

Status SegmentCatalog::record_untagged_segment(PositionRange range, const std::string& path) {
  if (!write_untagged_segments_ || get_branches(range).find_branch(range.last).log_tag != 0)
    return {};
  CIDREL_ASSIGN_OR_RETURN(const auto reader, BlockFileReader::open(file_system_, path, {}));
  const uint64_t checksum = reader.get_digest().checksum;
  const std::scoped_lock file_lock(untagged_file_mutex_);
  std::unique_lock lock(mutex_);
  std::vector<uint64_t> checksums = untagged_segments_.value_or(std::vector<uint64_t>());
  lock.unlock();
  if (std::ranges::binary_search(checksums, checksum)) return {};
  checksums.insert(std::ranges::lower_bound(checksums, checksum), checksum);
  CIDREL_RETURN_IF_ERROR(write_untagged_segments_(checksums));
  lock.lock();
  untagged_segments_ = std::move(checksums);
  return {};
}

bool SegmentCatalog::is_unlisted(const SegmentReader& reader) const {
  const std::scoped_lock lock(mutex_);
  return untagged_segments_ &&
         reader.get_branches().find_branch(reader.get_range().last).log_tag == 0 &&
         !std::ranges::binary_search(*untagged_segments_, reader.get_checksum());
}

Status SegmentCatalog::add_segment(const SegmentInfo& segment, bool is_checked) {
  CIDREL_RETURN_IF_ERROR(record_untagged_segment(segment.range, get_path(segment)));
  std::optional<SegmentInfo> obsolete;
  if (const std::scoped_lock lock(mutex_); segment.range.first < bounds_.first_position) {
    obsolete = segment;  // It was trimmed meanwhile.
  } else {
    const auto replaced = segments_.find(segment.range.last);
    if (replaced != segments_.end() && replaced->second.referenced_log != segment.referenced_log)
      obsolete = replaced->second;
    if (is_checked) {
      insert_entry({segment});
      recheck_previous_segment(segment);
    } else {
      insert_entry({{segment.range, segment.file_bytes, segment.referenced_log},
                    /*is_damaged=*/false,
                    /*is_checked=*/false});
      last_unchecked_position_ = std::max(last_unchecked_position_, segment.range.last);
    }
    update_retained_index();
  }
  return obsolete ? file_system_.remove_file(get_path(*obsolete)) : Status();
}

Status SegmentCatalog::remove_segment(PositionRange range) {
  {
    const std::scoped_lock lock(mutex_);
    erase_entry(range.last);
  }
  Status status = remove_file_gradually(file_system_, get_path(range));
  return !status && status.get_error().error_number == ENOENT ? Status{} : status;
}

Result<SegmentReader> SegmentCatalog::open_segment(const SegmentInfo& segment) {
  struct RegisteredFile {
    SegmentCatalog& catalog;
    std::multiset<Position>::iterator entry;
    std::unique_ptr<File> file;

    ~RegisteredFile() {
      const std::scoped_lock lock(catalog.mutex_);
      catalog.open_segments_.erase(entry);
    }
  };
  // The registration precedes the open, so retire_file() sees every reader that found the name.
  std::unique_lock lock(mutex_);
  const auto entry = open_segments_.insert(segment.range.last);
  lock.unlock();
  const std::shared_ptr<RegisteredFile> holder(new RegisteredFile{*this, entry});
  const std::string path = get_path(segment);
  CIDREL_ASSIGN_OR_RETURN(holder->file,
                          file_system_.open_file(path, OpenMode::kRead, Caching::kDirect));
  CIDREL_ASSIGN_OR_RETURN(SegmentReader reader,
                          SegmentReader::open({holder, holder->file.get()}, path, segment, log_));
  const std::string owner = reader.get_owner().substr(0, reader.get_owner().find('/'));
  if (!owner.empty() && owner != cluster_id_) {
    return Error{fmt::format("{} belongs to cluster {:?}, not to {:?}", path, owner, cluster_id_),
                 EBADMSG};
  }
  CIDREL_RETURN_IF_ERROR(check_branches(reader.get_branches(), segment.range, path));
  if (is_unlisted(reader)) {
    return Error{path +
                     " may belong to another log: identity.segments does not list it among the "
                     "files with entries of an earlier release",
                 EBADMSG};
  }
  for (const auto& [positions, commit_epoch] : get_inherited_ranges()) {
    if (reader.get_branches().commit_epoch < commit_epoch &&
        positions.contains(segment.range.last)) {
      return Error{fmt::format("{} may belong to another log: it was written under a replaced "
                               "log_id, which can differ from position {} on",
                               path, positions.first),
                   EBADMSG};
    }
  }
  CIDREL_RETURN_IF_ERROR(check_request_hashes(segment, reader));
  return reader;
}

Status SegmentCatalog::retire_file(const SegmentInfo& segment) {
  const std::string path = get_path(segment);
  const std::string retired_path = path + std::string(kTemporarySuffix);
  if (!file_system_.rename_file(path, retired_path)) {
    return remove_file_gradually(file_system_, path);
  }
  std::unique_lock lock(mutex_);
  const bool has_reader = open_segments_.contains(segment.range.last);
  lock.unlock();
  // A reader could take a block of the next content for one of its own segment.
  if (has_reader) return remove_file_gradually(file_system_, retired_path);
  CIDREL_PROBE("history.segment_recycled");
  CIDREL_RETURN_IF_ERROR(spare_files_.recycle_file(retired_path));
  return spare_files_.remove_surplus();
}

Result<HistoryPage> SegmentCatalog::read(const HistoryReadRequest& request) {
  while (true) {
    CIDREL_ASSIGN_OR_RETURN(const CatalogEntry entry, find_readable_segment(request.from));
    const Result<SegmentReader> reader = open_segment(entry);
    Result<HistoryPage> page =
        reader ? read_with_hashes(std::bind_front(&SegmentReader::read, &*reader), request, hasher_)
               : reader.get_error();
    if (page || record_failure(entry, page.get_error())) return page;
  }
}

Result<std::vector<CopiedBlock>> SegmentCatalog::read_blocks(PositionRange range,
                                                             size_t max_bytes) {
  const Result<CatalogEntry> entry = find_readable_segment(range.first);
  if (!entry) return std::vector<CopiedBlock>();
  const Result<SegmentReader> reader = open_segment(*entry);
  auto blocks = reader ? reader->read_blocks(range, max_bytes, hasher_) : reader.get_error();
  if (!blocks) record_failure(*entry, blocks.get_error());
  return blocks;
}

Status SegmentCatalog::verify_segment(PositionRange range) {
  const uint64_t clear_count = clear_count_;
  const auto entry = find_at_or_after(range.last);
  if (!entry || entry->range != range)
    return Error{fmt::format("position {} is missing from {}", range.last, directory_), ENOENT};
  const Result<SegmentReader> reader = open_segment(*entry);
  Status status = reader ? reader->verify() : reader.get_error();
  // A slow scrub may outlast a discard, and the next log's segment may have the same range.
  if (!status && clear_count == clear_count_) record_failure(*entry, status.get_error());
  return status;
}

Result<Position> SegmentCatalog::verify_blocks(PositionRange range, size_t max_bytes) {
  const std::optional<CatalogEntry> segment = find_at_or_after(range.first);
  if (!segment || segment->range.first > range.last) return range.last + 1;
  if (segment->is_damaged) return segment->range.last + 1;
  range.first = std::max(range.first, segment->range.first);
  const auto blocks = read_blocks(range, max_bytes);
  if (!blocks && is_transient(blocks.get_error())) return blocks.get_error();
  if (!blocks || blocks->empty()) return segment->range.last + 1;
  for (const CopiedBlock& block : *blocks) range.first = range.first + block.entry_count;
  return range.first;
}

bool SegmentCatalog::record_failure(const SegmentInfo& segment, const Error& error) {
  if ((log_ != nullptr && log_->is_discarding()) || is_discarding_) return true;
  {
    const std::scoped_lock lock(mutex_);
    const auto entry = segments_.find(segment.range.last);
    if (entry == segments_.end() || entry->second.referenced_log != segment.referenced_log)
      return false;
    if (is_transient(error) || entry->second.is_damaged) return true;
    insert_entry({SegmentInfo(entry->second), /*is_damaged=*/true});
  }
  CIDREL_PROBE("history.damage_found");
  log_event(LogLevel::kWarning, "history_damaged", "{}", error.message);
  return true;
}

Status SegmentCatalog::trim_before(Position first_position, uint64_t max_spare_bytes,
                                   std::optional<Position> dropped_position) {
  spare_files_.set_capacity(max_spare_bytes);
  std::vector<CatalogEntry> trimmed;
  HistoryBounds old_bounds;
  {
    const std::scoped_lock lock(mutex_);
    old_bounds = bounds_;
    bounds_.first_position = std::max(bounds_.first_position, first_position);
    bounds_.archived_position = std::max(bounds_.archived_position, first_position - 1);
    if (!dropped_position && bounds_.archive_location.empty())
      dropped_position = first_position - 1;
    bounds_.dropped_position =
        std::max(bounds_.dropped_position,
                 std::min(dropped_position.value_or(Position()), first_position - 1));
    while (!segments_.empty() && segments_.begin()->second.range.first < first_position) {
      trimmed.push_back(segments_.begin()->second);
      erase_entry(trimmed.back().range.last);
    }
  }
  // On a full disk, the removals make room for the second attempt.
  Status stored = store_bounds();
  {
    const std::scoped_lock lock(mutex_);
    // The files remain, so they keep their log until a later attempt succeeds.
    if (!stored && !is_resource_exhaustion(stored.get_error())) {
      bounds_.first_position = old_bounds.first_position;
      bounds_.dropped_position = old_bounds.dropped_position;
      for (const CatalogEntry& entry : trimmed) insert_entry(entry);
      return stored;
    }
    update_retained_index();
  }
  for (const SegmentInfo& segment : trimmed) {
    CIDREL_RETURN_IF_ERROR(stored ? retire_file(segment)
                                  : remove_file_gradually(file_system_, get_path(segment)));
  }
  if (stored) return stored;
  // The second attempt may fail too, and a power loss must not bring back a file without its log.
  CIDREL_RETURN_IF_ERROR(file_system_.sync_directory(directory_));
  return store_bounds();
}

Status SegmentCatalog::set_deferred_trim(DeferredTrim trim) {
  const std::scoped_lock file_lock(bounds_file_mutex_);
  if (const std::scoped_lock lock(mutex_); trim.end <= deferred_trim_.end) return {};
  CIDREL_RETURN_IF_ERROR(write_metadata_file(file_system_, join_path(directory_, kDeferredTrimName),
                                             kDeferredTrimFormat, encode_values(trim)));
  const std::scoped_lock lock(mutex_);
  deferred_trim_ = trim;
  return {};
}

DeferredTrim SegmentCatalog::get_deferred_trim() const {
  const std::scoped_lock lock(mutex_);
  DeferredTrim trim = deferred_trim_;
  if (!segments_.empty()) trim.end = std::min(trim.end, segments_.begin()->second.range.first);
  return trim.end > bounds_.first_position ? trim : DeferredTrim();
}

Status SegmentCatalog::remove_finished_deferred_trim() {
  if (const std::scoped_lock lock(mutex_); deferred_trim_.end == Position()) return {};
  const std::scoped_lock file_lock(bounds_file_mutex_);
  if (get_deferred_trim().end != Position()) return {};
  Status removed = file_system_.remove_file(join_path(directory_, kDeferredTrimName));
  if (!removed && removed.get_error().error_number != ENOENT) return removed;
  CIDREL_RETURN_IF_ERROR(file_system_.sync_directory(directory_));
  const std::scoped_lock lock(mutex_);
  deferred_trim_ = {};
  return {};
}

Status SegmentCatalog::set_archived_position(Position position) {
  {
    const std::scoped_lock lock(mutex_);
    bounds_.archived_position = std::max(bounds_.archived_position, position);
  }
  return store_bounds();
}

Status SegmentCatalog::record_archive_location(const std::string& location) {
  const std::string path = join_path(directory_, kBoundsName);
  CIDREL_ASSIGN_OR_RETURN(HistoryBounds bounds, read_bounds(file_system_, path));
  bounds.archive_location = location;
  // Without an archive, `archived_position` has no meaning beyond the trimmed entries.
  bounds.archived_position = bounds.first_position - 1;
  return write_metadata_file(file_system_, path, kBoundsFormat, encode_values(bounds));
}

Status SegmentCatalog::set_archived_log_id(uint64_t log_id,
                                           std::optional<Position> dropped_position) {
  {
    const std::scoped_lock lock(mutex_);
    bounds_.archived_log_id = log_id;
    if (dropped_position)
      bounds_.dropped_position = std::min(*dropped_position, bounds_.first_position - 1);
  }
  return store_bounds();
}

Status SegmentCatalog::reset_archived_position() {
  {
    const std::scoped_lock lock(mutex_);
    bounds_.archived_position = bounds_.first_position - 1;
  }
  return store_bounds();
}

Status SegmentCatalog::store_bounds() {
  const std::scoped_lock file_lock(bounds_file_mutex_);
  std::unique_lock lock(mutex_);
  HistoryBounds bounds = bounds_;
  bounds.branches = log_prefix_.branches.select_range({{1}, bounds.archived_position});
  lock.unlock();
  return write_metadata_file(file_system_, join_path(directory_, kBoundsName), kBoundsFormat,
                             encode_values(bounds));
}

void SegmentCatalog::insert_entry(const CatalogEntry& entry) {
  erase_entry(entry.range.last);
  segments_[entry.range.last] = entry;
  file_bytes_ += entry.file_bytes;
  intact_entry_count_ += entry.count_intact_entries();
  if (!entry.referenced_log) return;
  first_indexes_[entry.range.last] = entry.referenced_log->first_index;
  if (log_ != nullptr) log_->retain_through(entry.referenced_log->last_index);
  referenced_bytes_ += entry.referenced_log->entry_bytes;
}

void SegmentCatalog::erase_entry(Position last_position) {
  const auto node = segments_.extract(last_position);
  if (!node) return;
  file_bytes_ -= node.mapped().file_bytes;
  intact_entry_count_ -= node.mapped().count_intact_entries();
  if (!node.mapped().referenced_log) return;
  first_indexes_.erase(last_position);
  referenced_bytes_ -= node.mapped().referenced_log->entry_bytes;
}

}  // namespace cidrel
