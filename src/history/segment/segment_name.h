#pragma once

#include <optional>
#include <string>

#include "history/types/history_read.h"

namespace cidrel {

// The part of the write-ahead log that holds the commands of a reference segment.
struct ReferencedLog {
  LogIndex first_index;
  LogIndex last_index;
  uint64_t entry_bytes = 0;  // The size of the segment's entries, with their commands.
  bool operator==(const ReferencedLog&) const = default;
};

struct SegmentInfo {
  PositionRange range;
  uint64_t file_bytes = 0;
  std::optional<ReferencedLog> referenced_log;  // Nothing for a full segment.
  // The request hashes before and after `range`, where they are known.
  std::optional<Hash128> previous_hash;
  std::optional<Hash128> last_hash;

  // The name has `range` and `referenced_log`, so a start need not read the file.
  std::string format_name() const;
  static std::optional<SegmentInfo> parse_name(std::string_view name);
};

// For full segments. The name starts with the last position, so that the first name at or after a
// position's number belongs to the segment that contains the position.
std::string format_segment_name(PositionRange range);
std::optional<PositionRange> parse_segment_name(std::string_view name);

}  // namespace cidrel
