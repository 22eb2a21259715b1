#include "history/segment/segment_name.h"

#include <charconv>

namespace cidrel {

std::string SegmentInfo::format_name() const {
  const std::string prefix = fmt::format("{:020}-{:020}", range.last.value, range.first.value);
  if (!referenced_log) return prefix + ".segment";
  return fmt::format("{}-{}-{}-{}.references", prefix, referenced_log->first_index,
                     referenced_log->last_index, referenced_log->entry_bytes);
}

std::optional<SegmentInfo> SegmentInfo::parse_name(std::string_view name) {
  SegmentInfo segment;
  ReferencedLog log;
  const char* cursor = name.data();
  const char* const end = cursor + name.size();
  for (uint64_t* number : {&segment.range.last.value, &segment.range.first.value,
                           &log.first_index.value, &log.last_index.value, &log.entry_bytes}) {
    cursor = std::from_chars(cursor, end, *number).ptr;
    if (cursor != end) ++cursor;
  }
  if (log.first_index != LogIndex()) segment.referenced_log = log;
  if (name != segment.format_name() || segment.range.first.value == 0 ||
      segment.range.last < segment.range.first || segment.range.last.value > INT64_MAX) {
    return std::nullopt;
  }
  return segment;
}

std::string format_segment_name(PositionRange range) { return SegmentInfo{range}.format_name(); }

std::optional<PositionRange> parse_segment_name(std::string_view name) {
  const std::optional<SegmentInfo> segment = SegmentInfo::parse_name(name);
  if (!segment || segment->referenced_log) return std::nullopt;
  return segment->range;
}

}  // namespace cidrel
