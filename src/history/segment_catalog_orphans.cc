// The segments that a SegmentCatalog has set aside, because they may belong to another log or may
// be the last copy of their entries.

#include <algorithm>

#include "history/segment_catalog.h"
#include "protocol/stored_log.h"

namespace cidrel {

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
  orphaned_position_ = {};
  for (const SegmentInfo& orphan : orphans) {
    orphaned_position_ = std::max(orphaned_position_, orphan.range.last);
    if (!orphan.referenced_log) continue;
    first_orphan_index_ = std::min(first_orphan_index_, orphan.referenced_log->first_index);
    if (log_ != nullptr) log_->retain_through(orphan.referenced_log->last_index);
  }
  update_retained_index();
  return {};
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

Status SegmentCatalog::remove_orphans_stored_in(const SegmentCatalog& other,
                                                Position first_position) {
  if (get_orphaned_position() == Position() ||
      (other.get_summary().segment_count == 0 && first_position == Position{1}))
    return {};
  CIDREL_ASSIGN_OR_RETURN(const auto orphans, list_orphans());
  for (const SegmentInfo& orphan : orphans) {
    if (other.find_missing(std::max(orphan.range.first, first_position), orphan.range.last))
      continue;
    CIDREL_RETURN_IF_ERROR(
        remove_file_gradually(file_system_, get_path(orphan).append(kOrphanSuffix)));
  }
  return retain_log_of_orphans();
}

Position SegmentCatalog::get_orphaned_position() const {
  const std::scoped_lock lock(mutex_);
  return orphaned_position_;
}

Status SegmentCatalog::orphan_full_segments() {
  CIDREL_ASSIGN_OR_RETURN(const auto names, file_system_.list_directory(directory_));
  for (const std::string& name : names) {
    if (!parse_segment_name(name)) continue;
    const std::string path = join_path(directory_, name);
    CIDREL_RETURN_IF_ERROR(file_system_.rename_file(path, path + std::string(kOrphanSuffix)));
  }
  return {};
}

Status SegmentCatalog::orphan_referenced_entries(uint64_t block_bytes) {
  CIDREL_ASSIGN_OR_RETURN(const auto names, file_system_.list_directory(directory_));
  for (std::string_view name : names) {
    const std::string path = join_path(directory_, name);
    if (name.ends_with(kOrphanSuffix)) name.remove_suffix(kOrphanSuffix.size());
    const auto segment = SegmentInfo::parse_name(name);
    if (!segment || !segment->referenced_log) continue;
    // An unreadable file must not block the discard.
    Status status = orphan_readable_blocks(*segment, path, block_bytes);
    if (!status && is_resource_exhaustion(status.get_error())) return status;
  }
  return {};
}

Status SegmentCatalog::orphan_readable_blocks(const SegmentInfo& segment, const std::string& path,
                                              uint64_t block_bytes) {
  CIDREL_ASSIGN_OR_RETURN(auto file,
                          file_system_.open_file(path, OpenMode::kRead, Caching::kDirect));
  CIDREL_ASSIGN_OR_RETURN(const SegmentReader reader,
                          SegmentReader::open(std::move(file), path, segment, log_));
  const HistorySource source = [&](const HistoryReadRequest& request) {
    return read_with_hashes(std::bind_front(&SegmentReader::read, &reader), request, hasher_);
  };
  Position from = segment.range.first;
  for (const SegmentBlock& block : reader.get_blocks()) {
    if (block.last_position < from) continue;
    const Result<SegmentInfo> copy = copy_to_segment(
        source, {from, segment.range.last}, file_system_, directory_,
        {.block_bytes = block_bytes, .max_raw_bytes = UINT64_MAX, .name_suffix = kOrphanSuffix});
    if (!copy && is_resource_exhaustion(copy.get_error())) return copy.get_error();
    from = (copy ? copy->range.last : block.last_position) + 1;
  }
  return {};
}

Result<bool> SegmentCatalog::adopt_orphaned_entries(Position last_position, uint64_t block_bytes) {
  if (get_orphaned_position() == Position() || !hasher_) return false;
  CIDREL_ASSIGN_OR_RETURN(const auto orphans, list_orphans());
  const Position first_position = get_summary().first_position;
  for (const SegmentInfo& orphan : orphans) {
    Position from = std::max(orphan.range.first, first_position);
    while (const auto missing = find_missing(from, std::min(orphan.range.last, last_position))) {
      from = missing->range.last + 1;
      if (missing->is_damaged) continue;
      if (const auto copy = copy_orphaned_entries(orphan, missing->range, block_bytes)) {
        CIDREL_RETURN_IF_ERROR(add_segment(*copy, /*is_checked=*/false));
        return true;
      }
    }
  }
  return false;
}

Result<SegmentInfo> SegmentCatalog::copy_orphaned_entries(const SegmentInfo& orphan,
                                                          PositionRange range,
                                                          uint64_t block_bytes) {
  const std::string path = get_path(orphan).append(kOrphanSuffix);
  CIDREL_ASSIGN_OR_RETURN(auto file,
                          file_system_.open_file(path, OpenMode::kRead, Caching::kDirect));
  CIDREL_ASSIGN_OR_RETURN(const SegmentReader reader,
                          SegmentReader::open(std::move(file), path, orphan, log_));
  CIDREL_RETURN_IF_ERROR(check_branches(reader.get_branches(), range, path));
  const LogBranches branches = get_branches(range);
  const HistorySource source = [&](const HistoryReadRequest& request) {
    auto page = read_with_hashes(std::bind_front(&SegmentReader::read, &reader), request, hasher_);
    if (page) page->branches = branches;
    return page;
  };
  CIDREL_ASSIGN_OR_RETURN(const auto hash, read_request_hash(source, range.last, hasher_));
  const std::vector<HashPoint> points = list_expected_hashes({range});
  const auto expected = std::ranges::find(points, range.last, &HashPoint::position);
  const bool is_proven = expected != points.end() ? hash == expected->hash
                                                  : branches.find_branch(range.last).log_tag != 0 &&
                                                        !is_inherited(range.last);
  if (!is_proven) return make_error("{} may belong to another log", path);
  return copy_to_segment(source, range, file_system_, directory_,
                         {.block_bytes = block_bytes, .handle_untagged = get_untagged_handler()});
}

}  // namespace cidrel
