#pragma once

#include <optional>
#include <string>
#include <vector>

#include "history/types/log_branches.h"

// The records in an archive's forks/ directory, and what follows from them. No function does I/O.

namespace cidrel {

enum class ForkKind : uint8_t {
  kFork,
  kPlaceholder,  // For a log without a listed fork. It is never stored.
  // From a ForkAudit. With `parent_id` equal to `log_id` it confirms the log's other forks in its
  // range, and otherwise it replaces them.
  kAuditResult,
  // The operator's declarations. Their `parent_id` equals `log_id`.
  kOwnRange,     // The entries that forks of release 0.2.0 lead to in this range are the log's.
  kAbsentRange,  // The archive lacks the log's entries of this range intentionally.
};

// Each log uploads to a directory of its own. A fork adds that the log's entries in
// get_inherited_range() are also its parent's. A log may have several forks. They add up, and none
// hides an object.
struct ArchiveFork {
  uint64_t log_id = 0;
  Position first_position;
  uint64_t parent_id = 0;
  std::optional<Position> first_inherited_position;  // Release 0.2.0 wrote none.
  ForkKind kind = ForkKind::kFork;

  static ArchiveFork create_declaration(ForkKind kind, uint64_t log_id, PositionRange range) {
    return {log_id, range.last + 1, log_id, range.first, kind};
  }
  // Returns nothing unless format_name() can yield `name`.
  static std::optional<ArchiveFork> parse_name(const std::string& name);
  std::string format_name() const;

  PositionRange get_inherited_range() const {
    return {first_inherited_position.value_or(Position{1}), first_position - 1};
  }
  // Release 0.2.0 chose the parent without a comparison.
  bool is_guessed() const { return kind == ForkKind::kFork && !first_inherited_position; }
  bool is_declaration() const {
    return kind == ForkKind::kOwnRange || kind == ForkKind::kAbsentRange;
  }
};
// The parent in an audit result if no archived log has the entries.
inline constexpr uint64_t kAbsentLogId = UINT64_MAX;
// The forks of a log and of its ancestors. The last one is of the log itself. None means log 0.
using ArchiveForks = std::vector<ArchiveFork>;

inline uint64_t get_log_id(const ArchiveForks& forks) {
  return forks.empty() ? 0 : forks.back().log_id;
}

// The positions for which a lookup may use the directory of `log_id`.
struct DirectoryRange {
  uint64_t log_id = 0;
  PositionRange range;
  // A guessed fork leads to it, and neither an audit result nor a declaration covers it.
  bool is_unproven = false;
};

// Each log precedes its parents, and the unproven ranges are last. Those omit the positions that
// are declared absent.
std::vector<DirectoryRange> list_directory_ranges(const ArchiveForks& forks);
// Returns the positions from the end of the audit results through the last one for which a lookup
// may follow a guessed fork. If there is none, the range ends at 0.
PositionRange find_unaudited_range(const ArchiveForks& forks);
// Returns the parts of `range` that are not declared absent, in ascending order.
std::vector<PositionRange> subtract_absent_ranges(const ArchiveForks& forks, PositionRange range);

// A log's dropped position is the last one that was trimmed without being archived. Release 0.3.0
// inferred it from a guessed fork, and stored the result like a recorded one. This returns 0 if
// `dropped_position` may be such a result, and otherwise `dropped_position`.
Position validate_dropped_position(const ArchiveForks& forks, Position dropped_position);
// Returns the latest valid dropped position before `last_position` that `forks` record, or 0.
Position find_recorded_dropped_position(const ArchiveForks& forks, Position last_position);

}  // namespace cidrel
