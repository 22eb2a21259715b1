#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "base/codec.h"
#include "base/hash.h"
#include "base/result.h"

namespace cidrel {

inline constexpr Position kMaxPosition{INT64_MAX};

// Empty if `last` is before `first`.
struct PositionRange {
  Position first{1};
  Position last;
  CIDREL_FIELDS(first, last)
  uint64_t get_count() const { return last < first ? 0 : last - first + 1; }
  bool contains(Position position) const { return first <= position && position <= last; }
  bool operator==(const PositionRange&) const = default;
};

// The request hash of the writes through `position`. See request_hashes.h.
struct HashPoint {
  Position position;
  Hash128 hash;
  CIDREL_FIELDS(position, hash)
};

// The writes that one view has ordered. The tags are log hashes, so each covers the whole prefix,
// and depends on the log alone.
struct LogBranch {
  Position first_position;
  uint64_t log_tag = 0;   // At the first write since a format, a restore or an accepted loss.
  uint64_t view_tag = 0;  // At `first_position`. 0 matches every view of the log.
  CIDREL_FIELDS(first_position, log_tag, view_tag)
};

// Identifies the log of each position in a range. A checkpoint lists all branches of its log, and
// every stored or transmitted copy of entries lists theirs (journal/log-identity.md). The positions
// before the first branch are those that releases 0.1.0 and 0.2.0 have written.
struct LogBranches {
  // Beyond this count, the oldest views of one log become one branch with `view_tag` 0.
  static constexpr size_t kMaxCount = 1024;

  std::vector<LogBranch> elements;  // By position.
  // The entries are known to be committed in this epoch. See InheritedRange.
  uint64_t commit_epoch = 0;
  CIDREL_FIELDS(elements, commit_epoch)

  // Returns a branch with tags of 0 for a position before the first branch.
  LogBranch find_branch(Position position) const;
  // Returns the branches of `range` and of the position before it, which links consecutive ranges.
  LogBranches select_range(PositionRange range) const;
  // Appends those of `later` that begin after the last branch.
  void append_branches(const LogBranches& later);
  // Returns the first position of `range` at which the logs differ. Both lists cover `range`.
  std::optional<Position> find_conflict(const LogBranches& other, PositionRange range) const;
  // Fails with EBADMSG on a conflict. `name` describes what `other` belongs to.
  Status check_range(const LogBranches& other, PositionRange range, std::string_view name) const;
};

// The sorted checksums of a directory's own segments that end before the first branch. Nothing
// accepts every such segment.
using SegmentChecksums = std::optional<std::vector<uint64_t>>;
// Replaces the stored list durably. Blocks.
using SegmentChecksumsWriter = std::function<Status(const std::vector<uint64_t>& checksums)>;

// Writes that a replica committed in `commit_epoch`, but whose keys are of an earlier epoch. The
// replaced log may have other writes at these positions, in the same branch. So a segment that ends
// in `positions` is valid only if its LogBranches::commit_epoch is at least `commit_epoch`.
struct InheritedRange {
  PositionRange positions;
  uint64_t commit_epoch = 0;
  CIDREL_FIELDS(positions, commit_epoch)
};
using InheritedRanges = std::vector<InheritedRange>;

// Returns the parts of `ranges` within `positions`.
InheritedRanges select_inherited_ranges(InheritedRanges ranges, PositionRange positions);

// The branches of the positions through `last_position`. Nothing is known about later ones.
struct LogPrefix {
  LogBranches branches;
  Position last_position;
  InheritedRanges inherited_ranges;
  std::vector<HashPoint> hash_points;  // From checkpoints. They anchor the segments' hashes.

  Status check_range(const LogBranches& other, PositionRange range, std::string_view name) const {
    return branches.check_range(other, {range.first, std::min(range.last, last_position)}, name);
  }
};

}  // namespace cidrel
