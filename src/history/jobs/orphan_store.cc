#include "history/jobs/orphan_store.h"

#include <algorithm>

#include "base/coverage.h"
#include "base/logging.h"
#include "history/jobs/history_repair.h"
#include "protocol/log/stored_log.h"

namespace cidrel {

Status OrphanStore::load() {
  const std::string& directory = catalog_.get_directory();
  CIDREL_ASSIGN_OR_RETURN(const auto names, catalog_.get_file_system().list_directory(directory));
  orphans_.clear();
  failed_comparisons_.clear();
  Position orphaned_position;
  ReferencedLog referenced{.first_index = StoredLog::kRetainNothing};
  for (const std::string_view name : names) {
    if (!name.ends_with(kOrphanSuffix)) continue;
    const bool is_uncommitted = name.ends_with(kUncommittedOrphanSuffix);
    const size_t suffix_size = (is_uncommitted ? kUncommittedOrphanSuffix : kOrphanSuffix).size();
    const auto segment = SegmentInfo::parse_name(name.substr(0, name.size() - suffix_size));
    if (!segment) continue;
    orphans_.push_back({*segment, join_path(directory, name), is_uncommitted});
    if (!is_uncommitted) orphaned_position = std::max(orphaned_position, segment->range.last);
    if (!segment->referenced_log) continue;
    referenced.first_index = std::min(referenced.first_index, segment->referenced_log->first_index);
    referenced.last_index = std::max(referenced.last_index, segment->referenced_log->last_index);
  }
  // An adopted segment's first hash proves the orphan before it.
  std::ranges::stable_sort(orphans_, std::greater(),
                           [](const Orphan& orphan) { return orphan.range.last; });
  orphaned_position_ = orphaned_position;
  catalog_.retain_log_for_orphans(referenced);
  return {};
}

Status OrphanStore::save_uncommitted_entries(const UncommittedEntries& entries) {
  const HistoryPage& page = entries.page;
  CIDREL_ASSERT(page.entry_count > 0 && page.request_hashes.size() == page.entry_count + size_t{1},
                "{} entries have {} request hashes", page.entry_count, page.request_hashes.size());
  CIDREL_ASSIGN_OR_RETURN(
      auto writer, SegmentWriter::create(catalog_.get_file_system(), catalog_.get_directory(),
                                         entries.first_position, {}, kUncommittedOrphanSuffix));
  for (const CopiedBlock& block : split_into_blocks(page, block_bytes_))
    CIDREL_RETURN_IF_ERROR(writer.append_copied_block(block));
  CIDREL_ASSIGN_OR_RETURN(const SegmentInfo segment, writer.finish(kUncommittedOrphanSuffix));
  CIDREL_ASSERT(segment.range.get_count() == page.entry_count, "saved {} of {} entries",
                segment.range.get_count(), page.entry_count);
  CIDREL_PROBE("history.uncommitted_entries_saved");
  return load();
}

Status OrphanStore::orphan_full_segments() {
  FileSystem& file_system = catalog_.get_file_system();
  CIDREL_ASSIGN_OR_RETURN(const auto names, file_system.list_directory(catalog_.get_directory()));
  for (const std::string& name : names) {
    if (!parse_segment_name(name)) continue;
    const std::string path = join_path(catalog_.get_directory(), name);
    CIDREL_RETURN_IF_ERROR(file_system.rename_file(path, path + std::string(kOrphanSuffix)));
  }
  return {};
}

Status OrphanStore::orphan_referenced_entries() {
  const std::string& directory = catalog_.get_directory();
  CIDREL_ASSIGN_OR_RETURN(const auto names, catalog_.get_file_system().list_directory(directory));
  for (std::string_view name : names) {
    const std::string path = join_path(directory, name);
    if (name.ends_with(kOrphanSuffix)) name.remove_suffix(kOrphanSuffix.size());
    const auto segment = SegmentInfo::parse_name(name);
    if (!segment || !segment->referenced_log) continue;
    // An unreadable file must not block the discard.
    Status status = orphan_readable_blocks(*segment, path);
    if (!status && is_resource_exhaustion(status.get_error())) return status;
  }
  return load();
}

Result<SegmentReader> OrphanStore::open_segment(const SegmentInfo& segment,
                                                const std::string& path) const {
  CIDREL_ASSIGN_OR_RETURN(
      auto file, catalog_.get_file_system().open_file(path, OpenMode::kRead, Caching::kDirect));
  return SegmentReader::open(std::move(file), path, segment, catalog_.get_log());
}

HistorySource OrphanStore::create_source(const SegmentReader& reader) const {
  return [this, &reader](const HistoryReadRequest& request) {
    return read_with_hashes(std::bind_front(&SegmentReader::read, &reader), request,
                            catalog_.get_hasher());
  };
}

Status OrphanStore::orphan_readable_blocks(const SegmentInfo& segment, const std::string& path) {
  CIDREL_ASSIGN_OR_RETURN(const SegmentReader reader, open_segment(segment, path));
  Position from = segment.range.first;
  for (const SegmentBlock& block : reader.get_blocks()) {
    if (block.last_position < from) continue;
    const Result<SegmentInfo> copy = copy_to_segment(
        create_source(reader), {from, segment.range.last}, catalog_.get_file_system(),
        catalog_.get_directory(),
        {.block_bytes = block_bytes_, .max_raw_bytes = UINT64_MAX, .name_suffix = kOrphanSuffix});
    if (!copy && is_resource_exhaustion(copy.get_error())) return copy.get_error();
    from = (copy ? copy->range.last : block.last_position) + 1;
  }
  return {};
}

Result<bool> OrphanStore::adopt_entries(Position last_position) {
  if (!catalog_.get_hasher()) return false;
  for (const Orphan& orphan : orphans_) {
    Position from = std::max(orphan.range.first, catalog_.get_first_position());
    const Position through = std::min(orphan.range.last, last_position);
    while (const auto missing = catalog_.find_missing(from, through)) {
      from = missing->range.last + 1;
      if (missing->is_damaged) continue;
      // An unreadable orphan must not hold up the others.
      const Result<SegmentInfo> copy = copy_proven_entries(orphan, missing->range);
      if (!copy && copy.get_error().error_number == EAGAIN) return copy.get_error();
      if (!copy && is_resource_exhaustion(copy.get_error())) return copy.get_error();
      if (!copy) continue;
      if (orphan.is_uncommitted) CIDREL_PROBE("history.uncommitted_entries_adopted");
      log_event(LogLevel::kInfo, "history_repaired", "copied the positions {} to {} from {}",
                copy->range.first, copy->range.last, orphan.path);
      CIDREL_RETURN_IF_ERROR(catalog_.add_segment(*copy));
      // The adoption of a whole history would otherwise need twice its space.
      if (copy->range == orphan.range) {
        CIDREL_RETURN_IF_ERROR(remove_orphans_if(
            [path = orphan.path](const Orphan& other) { return other.path == path; }));
      }
      return true;
    }
  }
  return false;
}

Result<SegmentInfo> OrphanStore::copy_proven_entries(const Orphan& orphan, PositionRange range) {
  CIDREL_ASSERT(orphan.range.contains(range.first) && orphan.range.contains(range.last),
                "{} lacks the positions {} to {}", orphan.path, range.first, range.last);
  CIDREL_ASSIGN_OR_RETURN(const SegmentReader reader, open_segment(orphan, orphan.path));
  const HistorySource source = create_source(reader);
  const LogBranches branches = catalog_.get_branches(range);
  // A retry in a later view can have the same request hash and another time. Equal branches prove
  // nothing, because a follower's unsynced entries may be in another order than the leader's.
  if (const auto conflict = branches.find_conflict(reader.get_branches(), range))
    range.last = *conflict - 1;
  CIDREL_ASSIGN_OR_RETURN(auto match, find_last_match(orphan, source, range));
  if (!match) {
    CIDREL_ASSIGN_OR_RETURN(match, find_archive_match(source, range));
  }
  if (!match) return make_system_error(ENODATA, "{} may belong to another log", orphan.path);
  CIDREL_ASSIGN_OR_RETURN(
      const SegmentInfo copy,
      copy_to_segment(
          [&](const HistoryReadRequest& request) -> Result<HistoryPage> {
            CIDREL_ASSIGN_OR_RETURN(HistoryPage page, source(request));
            page.branches = branches;
            if (orphan.is_uncommitted && archive_source_)
              CIDREL_RETURN_IF_ERROR(copy_archived_times(request.from, page));
            return page;
          },
          {range.first, match->position}, catalog_.get_file_system(), catalog_.get_directory(),
          {.block_bytes = block_bytes_, .handle_untagged = catalog_.get_untagged_handler()}));
  CIDREL_ASSERT(copy.range.last == match->position && copy.last_hash == match->hash,
                "the copy from {} ends at position {} without the proven hash of position {}",
                orphan.path, copy.range.last, match->position);
  return copy;
}

Result<HistoryPage> OrphanStore::read_archive(const HistoryReadRequest& request) const {
  Result<HistoryPage> page = archive_source_(request);
  if (page) return page;
  const Error& error = page.get_error();
  if (indicates_unreadable_entry(error)) return HistoryPage();
  return Error{error.message, EAGAIN};
}

Status OrphanStore::copy_archived_times(Position first_position, HistoryPage& page) const {
  std::vector<HistoryEntry> entries(page.entry_count);
  ByteReader reader(page.entries);
  for (HistoryEntry& entry : entries) {
    if (!reader.read(entry)) return Error{"an orphan has a malformed entry", EBADMSG};
  }
  const auto is_absent = [this](Position position) {
    const Result<HistoryPage> archived = read_archive({position, 1});
    return archived && archived->entry_count == 0;
  };
  for (PositionRange range{first_position, first_position + page.entry_count - 1};
       range.get_count() > 0;) {
    CIDREL_ASSIGN_OR_RETURN(const HistoryPage archived,
                            read_archive({range.first, static_cast<uint32_t>(range.get_count())}));
    if (archived.entry_count == 0) range.first = find_range_end(range, is_absent);
    ByteReader archived_reader(archived.entries);
    for (HistoryEntry entry; range.get_count() > 0 && archived_reader.read(entry); ++range.first)
      entries[range.first - first_position].wall_time_us = entry.wall_time_us;
  }
  Bytes encoded_entries;
  for (const HistoryEntry& entry : entries) encoded_entries += encode_values(entry);
  page.entries = std::move(encoded_entries);
  return {};
}

Result<std::optional<HashPoint>> OrphanStore::find_archive_match(const HistorySource& source,
                                                                 PositionRange range) const {
  std::optional<HashPoint> match;
  if (!archive_source_ || range.get_count() == 0) return match;
  Status archive_status;
  std::optional<HashPoint> anchor;
  const auto is_absent = [&](Position position) {
    const auto page = read_archive({.from = position, .max_count = 1, .needs_hashes = true});
    if (!page) archive_status = page.get_error();
    if (page && page->entry_count > 0 && !page->request_hashes.empty())
      anchor = HashPoint{position - 1, page->request_hashes.front()};
    return page && page->entry_count == 0;
  };
  if (is_absent(range.first)) {
    const Position end = find_range_end({range.first, range.last + 1}, is_absent);
    if (anchor && anchor->position + 1 == end) {
      CIDREL_ASSIGN_OR_RETURN(const auto hash,
                              read_request_hash(source, anchor->position, catalog_.get_hasher()));
      if (hash == anchor->hash) return anchor;
    }
  }
  CIDREL_RETURN_IF_ERROR(archive_status);
  return match;
}

Result<std::optional<HashPoint>> OrphanStore::find_last_match(const Orphan& orphan,
                                                              const HistorySource& source,
                                                              PositionRange range) {
  std::optional<HashPoint> match;
  const std::optional<HashPoint> anchor = catalog_.find_anchor(range.last);
  if (range.get_count() == 0 || !anchor) return match;
  if (anchor->position == range.last) {
    CIDREL_ASSIGN_OR_RETURN(const auto hash,
                            read_request_hash(source, range.last, catalog_.get_hasher()));
    if (hash == anchor->hash) return anchor;
  }

  // The orphan ends inside the gap, or only a prefix of it was committed.
  std::tuple comparison(orphan.path, range.last, anchor->position);
  if (!derive_hashes_ || failed_comparisons_.contains(comparison)) return match;
  CIDREL_ASSIGN_OR_RETURN(const std::vector<Hash128> hashes, derive_hashes_(range, *anchor));
  CIDREL_ASSERT(hashes.size() <= range.get_count(), "{} hashes for {} positions", hashes.size(),
                range.get_count());
  const HistorySource hashed_source = [&](HistoryReadRequest request) {
    request.needs_hashes = true;
    return source(request);
  };
  const Position first = range.last + 1 - hashes.size();
  for (Position from = first; from <= range.last;) {
    CIDREL_ASSIGN_OR_RETURN(const auto page, read_next_entries(hashed_source, {from, range.last}));
    for (size_t index = 1; index < page.request_hashes.size(); ++index) {
      const HashPoint point{from + (index - 1), page.request_hashes[index]};
      if (point.hash == hashes[point.position - first]) match = point;
    }
    from = from + page.entry_count;
  }
  if (!match) failed_comparisons_.insert(std::move(comparison));
  return match;
}

Status OrphanStore::remove_orphans_if(const std::function<bool(const Orphan&)>& is_redundant) {
  Status status;
  bool has_changed = false;
  for (const Orphan& orphan : orphans_) {
    if (!status || !is_redundant(orphan)) continue;
    has_changed = true;
    status = remove_file_gradually(catalog_.get_file_system(), orphan.path);
  }
  if (has_changed) CIDREL_RETURN_IF_ERROR(load());
  return status;
}

Status OrphanStore::remove_redundant_orphans(Position durable_position) {
  return remove_orphans_if([&](const Orphan& orphan) {
    const PositionRange range = orphan.range;
    return range.last <= durable_position &&
           !catalog_.find_missing(std::max(range.first, catalog_.get_first_position()), range.last);
  });
}

Status OrphanStore::remove_orphans_stored_in(const SegmentCatalog& other, Position first_position) {
  return remove_orphans_if([&](const Orphan& orphan) {
    const auto [first, last] = orphan.range;
    return !other.find_missing(orphan.is_uncommitted ? first : std::max(first, first_position),
                               last);
  });
}

}  // namespace cidrel
