#include "history/jobs/orphan_store.h"

#include <algorithm>

#include "base/coverage.h"
#include "base/logging.h"
#include "history/jobs/history_repair.h"
#include "protocol/log/stored_log.h"

namespace cidrel {
namespace {

constexpr BlockFormat kOriginsFormat{"origins", 1};

}  // namespace

Status OrphanStore::load() {
  const std::string& directory = catalog_.get_directory();
  CIDREL_ASSIGN_OR_RETURN(const auto names, catalog_.get_file_system().list_directory(directory));
  orphans_.clear();
  failed_comparisons_.clear();
  Position orphaned_position;
  Position first_position = kMaxPosition;
  ReferencedLog referenced{.first_index = StoredLog::kRetainNothing};
  for (const std::string_view name : names) {
    if (!name.ends_with(kOrphanSuffix)) continue;
    const bool is_uncommitted = name.ends_with(kUncommittedOrphanSuffix);
    const size_t suffix_size = (is_uncommitted ? kUncommittedOrphanSuffix : kOrphanSuffix).size();
    const auto segment = SegmentInfo::parse_name(name.substr(0, name.size() - suffix_size));
    if (!segment) continue;
    orphans_.push_back({*segment, join_path(directory, name), is_uncommitted});
    first_position = std::min(first_position, segment->range.first);
    if (!is_uncommitted) orphaned_position = std::max(orphaned_position, segment->range.last);
    if (!segment->referenced_log) continue;
    referenced.first_index = std::min(referenced.first_index, segment->referenced_log->first_index);
    referenced.last_index = std::max(referenced.last_index, segment->referenced_log->last_index);
  }
  // An adopted segment's first hash proves the orphan before it.
  std::ranges::stable_sort(orphans_, std::greater(),
                           [](const Orphan& orphan) { return orphan.range.last; });
  orphaned_position_ = orphaned_position;
  first_position_ = first_position;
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

std::string OrphanStore::get_origins_path() const {
  return join_path(catalog_.get_directory(), kOrphanOriginsName);
}

std::vector<OrphanStore::Origin> OrphanStore::read_origins() const {
  const Result<Bytes> content =
      read_metadata_file(catalog_.get_file_system(), get_origins_path(), kOriginsFormat);
  const auto origins = content ? decode_value<std::vector<Origin>>(*content) : std::nullopt;
  return origins.value_or(std::vector<Origin>());
}

// A failure only leaves the orphans to the other proofs, and must not block the discard.
void OrphanStore::record_origins(const LogBranch& first_branch) {
  std::vector<Origin> origins;
  for (auto segment = catalog_.find_at_or_after(Position{1});
       segment && segment->range.last < first_branch.first_position;
       segment = catalog_.find_at_or_after(segment->range.last + 1)) {
    if (segment->count_intact_entries() == 0 || segment->is_unlinked) continue;
    if (const auto reader = open_segment(*segment, catalog_.get_path(*segment)))
      origins.push_back(
          {reader->get_checksum(), first_branch.first_position, first_branch.log_tag});
  }
  if (origins.empty()) return;
  std::ranges::copy(read_origins(), std::back_inserter(origins));
  std::ignore = write_metadata_file(catalog_.get_file_system(), get_origins_path(), kOriginsFormat,
                                    encode_values(origins));
}

bool OrphanStore::has_common_origin(const SegmentReader& reader) const {
  const LogBranches branches = catalog_.get_branches({{1}, kMaxPosition});
  if (branches.elements.empty()) return false;
  const LogBranch& first = branches.elements.front();
  return std::ranges::any_of(read_origins(), [&](const Origin& origin) {
    return origin.checksum == reader.get_checksum() &&
           origin.branch_position == first.first_position && origin.log_tag == first.log_tag;
  });
}

Status OrphanStore::orphan_full_segments(const LogBranches& branches) {
  if (!branches.elements.empty()) record_origins(branches.elements.front());
  summed_ranges_.clear();
  summed_position_ = {};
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
  const Error unproven_error =
      make_system_error(ENODATA, "{} may belong to another log", orphan.path);
  if (range.get_count() == 0) return unproven_error;
  std::optional<HashPoint> match;
  if (const auto entry = source({range.last, 1}); entry && !entry->hash_point) {
    CIDREL_ASSIGN_OR_RETURN(const bool is_proven,
                            has_common_origin(reader)
                                ? Result<bool>(true)
                                : prove_unhashed_entries(orphan, source, range));
    if (!is_proven) return unproven_error;
  } else {
    CIDREL_ASSIGN_OR_RETURN(match, find_last_match(orphan, source, range));
    if (!match) {
      CIDREL_ASSIGN_OR_RETURN(match, find_archive_match(source, range));
    }
    if (!match && !orphan.is_uncommitted) {
      CIDREL_ASSIGN_OR_RETURN(match,
                              find_branch_match(orphan, source, reader.get_branches(), range));
    }
    if (!match) return unproven_error;
    range.last = match->position;
  }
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
          range, catalog_.get_file_system(), catalog_.get_directory(),
          {.block_bytes = block_bytes_, .handle_untagged = catalog_.get_untagged_handler()}));
  CIDREL_ASSERT(copy.range.last == range.last && (!match || copy.last_hash == match->hash),
                "the copy from {} ends at position {} without the proven hash of position {}",
                orphan.path, copy.range.last, range.last);
  return copy;
}

Result<std::optional<HashPoint>> OrphanStore::find_branch_match(const Orphan& orphan,
                                                                const HistorySource& source,
                                                                const LogBranches& branches,
                                                                PositionRange range) const {
  std::optional<HashPoint> match;
  const std::optional<HashPoint> anchor = catalog_.find_anchor(range.last);
  if (!anchor || anchor->position == range.last) return match;
  const auto comparison = failed_comparisons_.find({orphan.path, range.last, anchor->position});
  if (comparison != failed_comparisons_.end() && comparison->second) return match;
  // The replaced log may have other writes in the same branch there.
  for (const InheritedRange& inherited :
       select_inherited_ranges(catalog_.get_inherited_ranges(), range)) {
    if (inherited.commit_epoch > branches.commit_epoch)
      range.last = std::min(range.last, inherited.positions.first - 1);
  }
  // A merged branch matches every view of its log.
  if (range.get_count() == 0 || branches.find_branch(range.last).view_tag == 0 ||
      catalog_.get_branches(range).find_branch(range.last).view_tag == 0) {
    return match;
  }
  CIDREL_ASSIGN_OR_RETURN(const auto hash,
                          read_request_hash(source, range.last, catalog_.get_hasher()));
  return hash ? HashPoint{range.last, *hash} : match;
}

Result<bool> OrphanStore::prove_unhashed_entries(const Orphan& orphan, const HistorySource& source,
                                                 PositionRange range) {
  const std::optional<HashPoint> anchor = find_next_hash(range.last);
  if (!anchor) return false;
  const auto is_summed = [&] {
    const auto summed = summed_ranges_.find(orphan.path);
    return summed != summed_ranges_.end() && summed->second.contains(range.first) &&
           summed->second.contains(range.last);
  };
  if (!is_summed() && anchor->position != summed_position_) {
    Status status = sum_prefix(*anchor);
    if (!status && is_resource_exhaustion(status.get_error())) return status.get_error();
  }
  if (is_summed()) return true;

  // After a trim, the deduplication records yield the hashes on both sides.
  std::tuple comparison(orphan.path, range.last, anchor->position);
  if (!derive_hashes_ || failed_comparisons_.contains(comparison)) return false;
  const PositionRange hashed_range{std::max(range.first - 1, Position{1}), range.last};
  CIDREL_ASSIGN_OR_RETURN(const std::vector<Hash128> hashes, derive_hashes_(hashed_range, *anchor));
  if (hashes.size() == hashed_range.get_count()) {
    CIDREL_ASSIGN_OR_RETURN(const Hash128 sum,
                            sum_request_terms(source, range, catalog_.get_hasher()));
    if ((range.first == Position{1} ? sum : hashes.front() + sum) == hashes.back()) return true;
  }
  failed_comparisons_[std::move(comparison)] = !hashes.empty();
  return false;
}

std::optional<HashPoint> OrphanStore::find_next_hash(Position position) const {
  const std::optional<HashPoint> checkpoint = catalog_.find_hash_point(position);
  for (auto segment = catalog_.find_at_or_after(position + 1);
       segment && (!checkpoint || segment->range.first <= checkpoint->position);
       segment = catalog_.find_at_or_after(segment->range.last + 1)) {
    if (segment->previous_hash) return HashPoint{segment->range.first - 1, *segment->previous_hash};
    if (segment->last_hash) return HashPoint{segment->range.last, *segment->last_hash};
  }
  return checkpoint;
}

Status OrphanStore::sum_prefix(const HashPoint& anchor) {
  // No entry is read until each position has a source. A null orphan stands for the catalog.
  std::vector<std::pair<const Orphan*, PositionRange>> parts;
  for (Position next{1}; next <= anchor.position; next = parts.back().second.last + 1) {
    const std::optional<CatalogEntry> missing = catalog_.find_missing(next, anchor.position);
    if (!missing || !missing->range.contains(next)) {
      parts.push_back({nullptr, {next, missing ? missing->range.first - 1 : anchor.position}});
      continue;
    }
    const auto orphan = std::ranges::find_if(
        orphans_, [&](const Orphan& candidate) { return candidate.range.contains(next); });
    if (orphan == orphans_.end()) return {};
    parts.push_back(
        {&*orphan, {next, std::min({orphan->range.last, missing->range.last, anchor.position})}});
  }
  const auto sum_part = [&](const Orphan* orphan, PositionRange range) -> Result<Hash128> {
    const EntryHasher& hasher = catalog_.get_hasher();
    if (orphan == nullptr)
      return sum_request_terms(std::bind_front(&SegmentCatalog::read, &catalog_), range, hasher);
    CIDREL_ASSIGN_OR_RETURN(const SegmentReader reader, open_segment(*orphan, orphan->path));
    return sum_request_terms(create_source(reader), range, hasher);
  };
  Hash128 hash;
  for (const auto& [orphan, range] : parts) {
    const Result<Hash128> sum = sum_part(orphan, range);
    // Damage would fail each further sum too.
    if (!sum && sum.get_error().error_number != ENOENT && !is_resource_exhaustion(sum.get_error()))
      summed_position_ = anchor.position;
    CIDREL_RETURN_IF_ERROR(sum);
    hash = hash + *sum;
  }
  summed_position_ = anchor.position;
  for (const auto& [orphan, range] : parts) {
    if (orphan != nullptr && hash == anchor.hash) summed_ranges_[orphan->path] = range;
  }
  return {};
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
  if (!match) failed_comparisons_[std::move(comparison)] = !hashes.empty();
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
  if (!has_changed) return status;
  CIDREL_RETURN_IF_ERROR(load());
  if (orphans_.empty()) std::ignore = catalog_.get_file_system().remove_file(get_origins_path());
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
