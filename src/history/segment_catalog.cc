#include "history/segment_catalog.h"

#include <algorithm>

#include "base/coverage.h"
#include "base/logging.h"
#include "history/history_owner.h"
#include "protocol/stored_log.h"

namespace cidrel {
namespace {

constexpr BlockFormat kBoundsFormat{"bounds", 1};
constexpr std::string_view kBoundsName = "bounds";
constexpr std::string_view kOrphanSuffix = ".orphan";

bool is_transient(const Error& error) {
  return is_resource_exhaustion(error) || error.error_number == ECANCELED;
}

Result<HistoryBounds> read_bounds(FileSystem& file_system, const std::string& path) {
  const Result<Bytes> metadata = read_metadata_file(file_system, path, kBoundsFormat);
  if (!metadata && metadata.get_error().error_number == ENOENT) return HistoryBounds{};
  CIDREL_RETURN_IF_ERROR(metadata);
  const auto bounds = decode_value<HistoryBounds>(*metadata);
  if (!bounds || bounds->first_position.value == 0) return Error{path + " is malformed", EBADMSG};
  return *bounds;
}

}  // namespace

Status SegmentCatalog::load(bool is_strict) {
  const auto bounds = read_bounds(file_system_, join_path(directory_, kBoundsName));
  if (bounds) {
    bounds_ = *bounds;
  } else if (is_strict || bounds.get_error().error_number != EBADMSG) {
    return bounds.get_error();
  } else {
    // Trimmed positions now count as missing, until the peers report them as trimmed.
    log_event(LogLevel::kWarning, "history_damaged", "{}", bounds.get_error().message);
  }
  CIDREL_ASSIGN_OR_RETURN(const auto names, file_system_.list_directory(directory_));
  for (const std::string& name : names) {
    std::optional<SegmentInfo> segment = SegmentInfo::parse_name(name);
    if (!segment || segment->range.first < bounds_.first_position) continue;
    // A crash in truncate() leaves a segment together with its shortened copy. One in add_segment()
    // leaves a reference segment together with its full copy, whose name sorts later.
    if (!segments_.empty() && segment->range.first <= segments_.rbegin()->first &&
        segment->range != segments_.rbegin()->second.range) {
      continue;
    }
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

Status SegmentCatalog::check_segment(const SegmentInfo& segment) {
  CIDREL_ASSIGN_OR_RETURN(const SegmentReader reader, open_segment(segment));
  const std::optional<ReferencedLog>& referenced = segment.referenced_log;
  if (!referenced || log_->has_whole_files(referenced->first_index, referenced->last_index))
    return {};
  return reader.verify();
}

Result<bool> SegmentCatalog::check_next_trailers() {
  for (size_t count = 0; count < kTrailersPerCheck; ++count) {
    const std::optional<CatalogEntry> segment = find_last_unchecked();
    if (!segment) return count > 0;
    if (const Status status = check_segment(*segment); !status) {
      if (is_transient(status.get_error())) return status.get_error();
      record_failure(*segment, status.get_error());
    }
    const std::scoped_lock lock(mutex_);
    if (const auto entry = segments_.find(segment->range.last); entry != segments_.end()) {
      CatalogEntry checked = entry->second;
      checked.is_checked = true;
      insert_entry(checked);
    }
  }
  return true;
}

Status SegmentCatalog::truncate(Position last_position, const std::string& archive_location,
                                uint64_t block_bytes) {
  CIDREL_RETURN_IF_ERROR(remove_temporary_files(file_system_, directory_));
  const Bytes old_bounds = encode_values(bounds_);
  bounds_.first_position = std::min(bounds_.first_position, last_position + 1);
  if (std::exchange(bounds_.archive_location, archive_location) != archive_location) {
    bounds_.archived_position = {};
  }
  bounds_.archived_position =
      std::clamp(bounds_.archived_position, bounds_.first_position - 1, last_position);

  std::optional<SegmentInfo> shortened;
  const auto straddling = find_at_or_after(last_position + 1);
  if (straddling && straddling->range.first <= last_position) {
    CIDREL_PROBE("history.segment_shortened");
    const auto copy = copy_to_segment([this](const auto& request) { return read(request); },
                                      {straddling->range.first, last_position}, file_system_,
                                      directory_, {block_bytes});
    if (!copy && copy.get_error().error_number != EBADMSG) return copy.get_error();
    if (copy) shortened = *copy;
  }
  while (!segments_.empty() && segments_.rbegin()->first > last_position) {
    erase_entry(segments_.rbegin()->first);
  }
  if (shortened) insert_entry({*shortened});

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
  CIDREL_RETURN_IF_ERROR(retain_log_of_orphans());
  return encode_values(bounds_) == old_bounds ? Status{} : store_bounds();
}

Result<std::vector<SegmentInfo>> SegmentCatalog::list_orphans() const {
  CIDREL_ASSIGN_OR_RETURN(const auto names, file_system_.list_directory(directory_));
  std::vector<SegmentInfo> orphans;
  for (std::string_view name : names) {
    if (!name.ends_with(kOrphanSuffix)) continue;
    name.remove_suffix(kOrphanSuffix.size());
    if (const auto orphan = SegmentInfo::parse_name(name)) orphans.push_back(*orphan);
  }
  return orphans;
}

Status SegmentCatalog::retain_log_of_orphans() {
  CIDREL_ASSIGN_OR_RETURN(const auto orphans, list_orphans());
  const std::scoped_lock lock(mutex_);
  first_orphan_index_ = StoredLog::kRetainNothing;
  for (const SegmentInfo& orphan : orphans) {
    if (orphan.referenced_log)
      first_orphan_index_ = std::min(first_orphan_index_, orphan.referenced_log->first_index);
  }
  update_retained_index();
  return {};
}

void SegmentCatalog::update_retained_index() {
  if (log_ == nullptr) return;
  log_->retain_from(first_indexes_.empty()
                        ? first_orphan_index_
                        : std::min(first_orphan_index_, first_indexes_.begin()->second));
}

Result<std::optional<Position>> SegmentCatalog::remove_orphans(Position position) {
  CIDREL_ASSIGN_OR_RETURN(const auto orphans, list_orphans());
  std::optional<Position> next_position;
  for (const SegmentInfo& orphan : orphans) {
    const auto [first, last] = orphan.range;
    if (last <= position && !find_missing(std::max(first, get_summary().first_position), last)) {
      CIDREL_RETURN_IF_ERROR(
          remove_file_gradually(file_system_, get_path(orphan).append(kOrphanSuffix)));
    } else if (!next_position) {
      next_position = std::max(last, position + 1);
    }
  }
  CIDREL_RETURN_IF_ERROR(retain_log_of_orphans());
  return next_position;
}

Status SegmentCatalog::clear() {
  {
    const std::scoped_lock lock(mutex_);
    while (!segments_.empty()) erase_entry(segments_.begin()->first);
    bounds_ = {.archive_location = bounds_.archive_location};
  }
  spare_files_.set_capacity(0);
  CIDREL_RETURN_IF_ERROR(spare_files_.remove_surplus());
  CIDREL_ASSIGN_OR_RETURN(const auto names, file_system_.list_directory(directory_));
  for (const std::string& name : names) {
    if (name == kArchiveMarkerName || name == kOwnerFileName) continue;
    CIDREL_RETURN_IF_ERROR(remove_file_gradually(file_system_, join_path(directory_, name)));
  }
  CIDREL_RETURN_IF_ERROR(file_system_.sync_directory(directory_));
  return retain_log_of_orphans();
}

std::string SegmentCatalog::get_path(const SegmentInfo& segment) const {
  return join_path(directory_, segment.format_name());
}

std::optional<CatalogEntry> SegmentCatalog::find_oldest_reference_segment() const {
  const std::scoped_lock lock(mutex_);
  if (first_indexes_.empty()) return std::nullopt;
  return segments_.at(first_indexes_.begin()->first);
}

CatalogSummary SegmentCatalog::get_summary_without(const SegmentInfo& oldest) const {
  CatalogSummary summary = get_summary();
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

CatalogSummary SegmentCatalog::get_summary() const {
  const std::scoped_lock lock(mutex_);
  return {bounds_.first_position,
          bounds_.archived_position,
          segments_.empty() ? bounds_.first_position - 1 : segments_.rbegin()->first,
          segments_.size(),
          file_bytes_,
          referenced_bytes_,
          count_log_bytes_after({}),
          intact_entry_count_};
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

Status SegmentCatalog::add_segment(const SegmentInfo& segment, bool is_checked) {
  std::optional<SegmentInfo> obsolete;
  if (const std::scoped_lock lock(mutex_); segment.range.first < bounds_.first_position) {
    obsolete = segment;  // It was trimmed meanwhile.
  } else {
    const auto replaced = segments_.find(segment.range.last);
    if (replaced != segments_.end() && replaced->second.referenced_log != segment.referenced_log)
      obsolete = replaced->second;
    insert_entry({segment, /*is_damaged=*/false, is_checked});
    update_retained_index();
    if (!is_checked) {
      last_unchecked_position_ = std::max(last_unchecked_position_, segment.range.last);
    }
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
  if (reader.get_owner().empty() || reader.get_owner() == cluster_id_) return reader;
  return Error{
      fmt::format("{} belongs to cluster {:?}, not to {:?}", path, reader.get_owner(), cluster_id_),
      EBADMSG};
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
    const auto entry = find_at_or_after(request.from);
    if (!entry || !entry->range.contains(request.from)) {
      return Error{fmt::format("position {} is missing from {}", request.from, directory_), ENOENT};
    }
    const Result<SegmentReader> reader = open_segment(*entry);
    Result<HistoryPage> page = reader ? reader->read(request) : reader.get_error();
    if (page || record_failure(*entry, page.get_error())) return page;
  }
}

Result<std::vector<CopiedBlock>> SegmentCatalog::read_blocks(PositionRange range,
                                                             size_t max_bytes) {
  const auto entry = find_at_or_after(range.first);
  if (!entry || !entry->range.contains(range.first)) return std::vector<CopiedBlock>();
  const Result<SegmentReader> reader = open_segment(*entry);
  auto blocks = reader ? reader->read_blocks(range, max_bytes) : reader.get_error();
  if (!blocks) record_failure(*entry, blocks.get_error());
  return blocks;
}

Status SegmentCatalog::verify_segment(PositionRange range) {
  const auto entry = find_at_or_after(range.last);
  if (!entry || entry->range != range)
    return Error{fmt::format("position {} is missing from {}", range.last, directory_), ENOENT};
  const Result<SegmentReader> reader = open_segment(*entry);
  Status status = reader ? reader->verify() : reader.get_error();
  if (!status) record_failure(*entry, status.get_error());
  return status;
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

Status SegmentCatalog::trim_before(Position first_position, uint64_t max_spare_bytes) {
  spare_files_.set_capacity(max_spare_bytes);
  std::vector<SegmentInfo> trimmed;
  {
    const std::scoped_lock lock(mutex_);
    bounds_.first_position = std::max(bounds_.first_position, first_position);
    bounds_.archived_position = std::max(bounds_.archived_position, first_position - 1);
    while (!segments_.empty() && segments_.begin()->second.range.first < first_position) {
      trimmed.push_back(segments_.begin()->second);
      erase_entry(trimmed.back().range.last);
    }
  }
  // On a full disk, the removals make room for the second attempt.
  Status stored = store_bounds();
  if (!stored && !is_resource_exhaustion(stored.get_error())) return stored;
  {
    const std::scoped_lock lock(mutex_);
    update_retained_index();
  }
  for (const SegmentInfo& segment : trimmed) {
    CIDREL_RETURN_IF_ERROR(stored ? retire_file(segment)
                                  : remove_file_gradually(file_system_, get_path(segment)));
  }
  return stored ? stored : store_bounds();
}

Status SegmentCatalog::set_archived_position(Position position) {
  {
    const std::scoped_lock lock(mutex_);
    bounds_.archived_position = std::max(bounds_.archived_position, position);
  }
  return store_bounds();
}

Status SegmentCatalog::store_bounds() {
  const std::scoped_lock file_lock(bounds_file_mutex_);
  std::unique_lock lock(mutex_);
  const Bytes metadata = encode_values(bounds_);
  lock.unlock();
  return write_metadata_file(file_system_, join_path(directory_, kBoundsName), kBoundsFormat,
                             metadata);
}

void SegmentCatalog::insert_entry(const CatalogEntry& entry) {
  erase_entry(entry.range.last);
  segments_[entry.range.last] = entry;
  file_bytes_ += entry.file_bytes;
  intact_entry_count_ += entry.count_intact_entries();
  if (!entry.referenced_log) return;
  first_indexes_[entry.range.last] = entry.referenced_log->first_index;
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
