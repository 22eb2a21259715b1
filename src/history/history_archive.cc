#include "history/history_archive.h"

#include <algorithm>

#include "disk/memory_file.h"

namespace cidrel {
namespace {

constexpr uint64_t kPositionsPerDirectory = 1'000'000'000;
constexpr size_t kListCount = 100;
constexpr size_t kCachedSegmentCount = 2;

}  // namespace

std::string HistoryArchive::get_key(PositionRange range) const {
  return fmt::format("{}/{:011}/{}", cluster_id_, range.last.value / kPositionsPerDirectory,
                     format_segment_name(range));
}

Status HistoryArchive::upload_segment(PositionRange range, ByteView content,
                                      const IoPacing& pacing) {
  CIDREL_RETURN_IF_ERROR(store_->put_object(get_key(range), content, pacing));
  uploaded_bytes_ += content.size();
  return {};
}

Result<PositionRange> HistoryArchive::upload_entries(const HistorySource& source,
                                                     PositionRange range, FileSystem& file_system,
                                                     const std::string& work_directory,
                                                     SegmentCopyOptions options) {
  options.name_suffix = kTemporarySuffix;
  CIDREL_ASSIGN_OR_RETURN(const SegmentInfo segment,
                          copy_to_segment(source, range, file_system, work_directory, options));
  const std::string path =
      join_path(work_directory, format_segment_name(segment.range).append(kTemporarySuffix));
  const Result<Bytes> content = read_whole_file(file_system, path, options.write_pacing);
  CIDREL_RETURN_IF_ERROR(remove_file_gradually(file_system, path, options.write_pacing));
  CIDREL_RETURN_IF_ERROR(content);
  CIDREL_RETURN_IF_ERROR(upload_segment(segment.range, *content, options.write_pacing));
  return segment.range;
}

Status HistoryArchive::compare_entries(const SegmentReader& archived, const HistorySource& source,
                                       PositionRange range, const IoPacing& pacing) const {
  while (range.get_count() > 0) {
    CIDREL_ASSIGN_OR_RETURN(const HistoryPage local, read_next_entries(source, range));
    CIDREL_ASSIGN_OR_RETURN(const HistoryPage remote,
                            archived.read({range.first, local.entry_count}));
    if (local.entries != remote.entries) {
      return make_error(
          "the archive {} holds different entries than this replica between positions {} and {}",
          get_location(), range.first, range.first + (local.entry_count - 1));
    }
    range.first = range.first + local.entry_count;
    CIDREL_RETURN_IF_ERROR(pacing.pause_after(local.entries.size() / 4));
  }
  return {};
}

Result<std::vector<PositionRange>> HistoryArchive::list_ranges(Position position) {
  CIDREL_ASSIGN_OR_RETURN(const auto keys,
                          store_->list_keys(cluster_id_, get_key({{0}, position}), kListCount));
  std::vector<PositionRange> ranges;
  for (const std::string& key : keys) {
    const auto range = parse_segment_name(key.substr(key.rfind('/') + 1));
    if (range && get_key(*range) == key && range->last >= position) ranges.push_back(*range);
  }
  return ranges;
}

Result<std::shared_ptr<const SegmentReader>> HistoryArchive::download_segment(
    PositionRange range, const IoPacing& pacing) {
  const std::string key = get_key(range);
  CIDREL_ASSIGN_OR_RETURN(Bytes content, store_->get_object(key, pacing));
  CIDREL_ASSIGN_OR_RETURN(auto reader,
                          SegmentReader::open(std::make_shared<MemoryFile>(std::move(content)),
                                              join_path(store_->get_location(), key), range));
  CIDREL_RETURN_IF_ERROR(reader.verify({}));
  auto segment = std::make_shared<const SegmentReader>(std::move(reader));
  const std::scoped_lock lock(mutex_);
  cached_segments_.push_front(segment);
  if (cached_segments_.size() > kCachedSegmentCount) cached_segments_.pop_back();
  return segment;
}

Result<std::shared_ptr<const SegmentReader>> HistoryArchive::find_segment(Position position,
                                                                          const IoPacing& pacing) {
  {
    const std::scoped_lock lock(mutex_);
    for (const auto& segment : cached_segments_) {
      if (segment->get_range().contains(position)) return segment;
    }
  }
  CIDREL_ASSIGN_OR_RETURN(const auto ranges, list_ranges(position));
  Result<std::shared_ptr<const SegmentReader>> segment = nullptr;
  for (const PositionRange range : ranges) {
    if (!range.contains(position)) continue;
    segment = download_segment(range, pacing);
    if (segment || segment.get_error().error_number != EBADMSG) break;
  }
  return segment;
}

Result<HistoryPage> HistoryArchive::read(const HistoryReadRequest& request) {
  CIDREL_ASSIGN_OR_RETURN(const auto segment, find_segment(request.from, {}));
  if (segment) return segment->read(request);
  CIDREL_ASSIGN_OR_RETURN(const auto ranges, list_ranges(Position{1}));
  const auto oldest = std::ranges::min_element(ranges, {}, &PositionRange::first);
  if (oldest == ranges.end() || oldest->first <= request.from) {
    return make_error("position {} is missing from the archive {}", request.from, get_location());
  }
  return HistoryPage{.is_trimmed = true, .oldest_position = oldest->first};
}

Result<Position> HistoryArchive::find_last_position() {
  for (Position last_position;;) {
    CIDREL_ASSIGN_OR_RETURN(const auto ranges, list_ranges(last_position + 1));
    if (ranges.empty()) return last_position;
    last_position = ranges.back().last;
  }
}

}  // namespace cidrel
