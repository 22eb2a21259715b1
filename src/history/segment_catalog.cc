#include "history/segment_catalog.h"

#include <algorithm>

#include "base/coverage.h"
#include "base/logging.h"

namespace cidrel {
namespace {

constexpr BlockFormat kBoundsFormat{"bounds", 1};
constexpr std::string_view kBoundsName = "bounds";
constexpr std::string_view kOrphanSuffix = ".orphan";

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
    const auto range = parse_segment_name(name);
    if (!range || range->first < bounds_.first_position) continue;
    // A crash in truncate() leaves a segment together with its shortened copy.
    if (!segments_.empty() && range->first <= segments_.rbegin()->first) continue;
    CIDREL_ASSIGN_OR_RETURN(
        const auto file,
        file_system_.open_file(get_path(*range), OpenMode::kRead, Caching::kBuffered));
    CIDREL_ASSIGN_OR_RETURN(const uint64_t size, file->get_size());
    insert_entry({{*range, size}, /*is_damaged=*/false, /*is_checked=*/false});
    last_unchecked_position_ = range->last;
  }
  if (!is_strict) CIDREL_RETURN_IF_ERROR(check_next_trailers());
  return {};
}

std::optional<PositionRange> SegmentCatalog::find_last_unchecked() {
  const std::scoped_lock lock(mutex_);
  for (auto entry = segments_.upper_bound(last_unchecked_position_); entry != segments_.begin();) {
    last_unchecked_position_ = (--entry)->first;
    if (!entry->second.is_checked) return entry->second.range;
  }
  return std::nullopt;
}

Result<bool> SegmentCatalog::check_next_trailers() {
  for (size_t count = 0; count < kTrailersPerCheck; ++count) {
    const std::optional<PositionRange> range = find_last_unchecked();
    if (!range) return count > 0;
    if (const Result<SegmentReader> reader = open_segment(*range); !reader) {
      if (is_resource_exhaustion(reader.get_error())) return reader.get_error();
      record_failure(*range, reader.get_error());
    }
    const std::scoped_lock lock(mutex_);
    if (const auto entry = segments_.find(range->last); entry != segments_.end()) {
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
    const auto range = parse_segment_name(name);
    const auto entry = range ? find_at_or_after(range->last) : std::nullopt;
    if (!range || (entry && entry->range == *range)) continue;
    CIDREL_PROBE("history.segment_orphaned");
    const std::string path = get_path(*range);
    CIDREL_RETURN_IF_ERROR(file_system_.rename_file(path, path + std::string(kOrphanSuffix)));
  }
  CIDREL_RETURN_IF_ERROR(file_system_.sync_directory(directory_));
  return encode_values(bounds_) == old_bounds ? Status{} : store_bounds();
}

Result<std::optional<Position>> SegmentCatalog::remove_orphans(Position position,
                                                               const IoPacing& pacing) {
  CIDREL_ASSIGN_OR_RETURN(const auto names, file_system_.list_directory(directory_));
  for (const std::string& name : names) {
    if (!name.ends_with(kOrphanSuffix)) continue;
    const auto range = parse_segment_name(name.substr(0, name.size() - kOrphanSuffix.size()));
    if (range && range->last > position) return range->last;
    CIDREL_RETURN_IF_ERROR(
        remove_file_gradually(file_system_, join_path(directory_, name), pacing));
  }
  return std::nullopt;
}

Status SegmentCatalog::clear(const IoPacing& pacing) {
  {
    const std::scoped_lock lock(mutex_);
    while (!segments_.empty()) erase_entry(segments_.begin()->first);
    bounds_ = {.archive_location = bounds_.archive_location};
  }
  spare_files_.set_capacity(0);
  CIDREL_RETURN_IF_ERROR(spare_files_.remove_surplus(pacing));
  CIDREL_ASSIGN_OR_RETURN(const auto names, file_system_.list_directory(directory_));
  for (const std::string& name : names) {
    if (name == kArchiveMarkerName) continue;
    CIDREL_RETURN_IF_ERROR(
        remove_file_gradually(file_system_, join_path(directory_, name), pacing));
  }
  return file_system_.sync_directory(directory_);
}

std::string SegmentCatalog::get_path(PositionRange range) const {
  return join_path(directory_, format_segment_name(range));
}

CatalogSummary SegmentCatalog::get_summary() const {
  const std::scoped_lock lock(mutex_);
  return {bounds_.first_position,
          bounds_.archived_position,
          segments_.empty() ? bounds_.first_position - 1 : segments_.rbegin()->first,
          segments_.size(),
          file_bytes_,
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
  {
    const std::scoped_lock lock(mutex_);
    if (segment.range.first >= bounds_.first_position) {
      insert_entry({segment, /*is_damaged=*/false, is_checked});
      if (!is_checked) {
        last_unchecked_position_ = std::max(last_unchecked_position_, segment.range.last);
      }
      return {};
    }
  }
  return file_system_.remove_file(get_path(segment.range));  // It was trimmed meanwhile.
}

Status SegmentCatalog::remove_segment(PositionRange range, const IoPacing& pacing) {
  {
    const std::scoped_lock lock(mutex_);
    erase_entry(range.last);
  }
  Status status = remove_file_gradually(file_system_, get_path(range), pacing);
  return !status && status.get_error().error_number == ENOENT ? Status{} : status;
}

Result<SegmentReader> SegmentCatalog::open_segment(PositionRange range) {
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
  const auto entry = open_segments_.insert(range.last);
  lock.unlock();
  const std::shared_ptr<RegisteredFile> holder(new RegisteredFile{*this, entry});
  const std::string path = get_path(range);
  CIDREL_ASSIGN_OR_RETURN(holder->file,
                          file_system_.open_file(path, OpenMode::kRead, Caching::kDirect));
  return SegmentReader::open({holder, holder->file.get()}, path, range);
}

Status SegmentCatalog::retire_file(PositionRange range, const IoPacing& pacing) {
  const std::string path = get_path(range);
  const std::string retired_path = path + std::string(kTemporarySuffix);
  if (!file_system_.rename_file(path, retired_path)) {
    return remove_file_gradually(file_system_, path, pacing);
  }
  std::unique_lock lock(mutex_);
  const bool has_reader = open_segments_.contains(range.last);
  lock.unlock();
  // A reader could take a block of the next content for one of its own segment.
  if (has_reader) return remove_file_gradually(file_system_, retired_path, pacing);
  CIDREL_PROBE("history.segment_recycled");
  CIDREL_RETURN_IF_ERROR(spare_files_.recycle_file(retired_path, pacing));
  return spare_files_.remove_surplus(pacing);
}

Result<HistoryPage> SegmentCatalog::read(const HistoryReadRequest& request) {
  const auto entry = find_at_or_after(request.from);
  if (!entry || !entry->range.contains(request.from)) {
    return Error{fmt::format("position {} is missing from {}", request.from, directory_), ENOENT};
  }
  const Result<SegmentReader> reader = open_segment(entry->range);
  Result<HistoryPage> page = reader ? reader->read(request) : reader.get_error();
  if (!page) record_failure(entry->range, page.get_error());
  return page;
}

Result<std::vector<CopiedBlock>> SegmentCatalog::read_blocks(PositionRange range,
                                                             size_t max_bytes) {
  const auto entry = find_at_or_after(range.first);
  if (!entry || !entry->range.contains(range.first)) return std::vector<CopiedBlock>();
  const Result<SegmentReader> reader = open_segment(entry->range);
  auto blocks = reader ? reader->read_blocks(range, max_bytes) : reader.get_error();
  if (!blocks) record_failure(entry->range, blocks.get_error());
  return blocks;
}

Status SegmentCatalog::verify_segment(PositionRange range, const IoPacing& pacing) {
  const Result<SegmentReader> reader = open_segment(range);
  Status status = reader ? reader->verify(pacing) : reader.get_error();
  if (!status) record_failure(range, status.get_error());
  return status;
}

void SegmentCatalog::record_failure(PositionRange range, const Error& error) {
  if (is_resource_exhaustion(error) || error.error_number == ECANCELED) return;
  {
    const std::scoped_lock lock(mutex_);
    const auto entry = segments_.find(range.last);
    if (entry == segments_.end() || entry->second.is_damaged) return;
    insert_entry({{entry->second.range, entry->second.file_bytes}, true});
  }
  CIDREL_PROBE("history.damage_found");
  log_event(LogLevel::kWarning, "history_damaged", "{}", error.message);
}

Status SegmentCatalog::trim_before(Position first_position, const IoPacing& pacing,
                                   uint64_t max_spare_bytes) {
  spare_files_.set_capacity(max_spare_bytes);
  std::vector<PositionRange> ranges;
  {
    const std::scoped_lock lock(mutex_);
    bounds_.first_position = std::max(bounds_.first_position, first_position);
    bounds_.archived_position = std::max(bounds_.archived_position, first_position - 1);
    while (!segments_.empty() && segments_.begin()->second.range.first < first_position) {
      ranges.push_back(segments_.begin()->second.range);
      erase_entry(ranges.back().last);
    }
  }
  // On a full disk, the removals make room for the second attempt.
  Status stored = store_bounds();
  if (!stored && !is_resource_exhaustion(stored.get_error())) return stored;
  for (const PositionRange range : ranges) {
    CIDREL_RETURN_IF_ERROR(stored ? retire_file(range, pacing)
                                  : remove_file_gradually(file_system_, get_path(range), pacing));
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
}

void SegmentCatalog::erase_entry(Position last_position) {
  const auto node = segments_.extract(last_position);
  if (!node) return;
  file_bytes_ -= node.mapped().file_bytes;
  intact_entry_count_ -= node.mapped().count_intact_entries();
}

}  // namespace cidrel
