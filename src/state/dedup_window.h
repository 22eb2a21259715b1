#pragma once

#include <cstdint>
#include <vector>

#include "base/codec.h"
#include "base/types.h"
#include "state/record.h"

namespace cidrel {

// The state table's record with the encoded DedupWindow.
inline constexpr TableKey kDedupWindowKey{0, KeySpace::kSystem, "dedup-window"};

// The body of a control batch.
struct DedupRetention {
  uint64_t window_commands = 0;  // 0: no ID is forgotten.
  // A batch whose known position trails the tail by more than this may be void.
  uint64_t max_batch_age_commands = 0;
  CIDREL_FIELDS(window_commands, max_batch_age_commands)
  bool operator==(const DedupRetention&) const = default;
};

// When the first window begins to expire request IDs.
enum class FirstExpiry : uint8_t {
  kImmediate,
  // After as many writes as the window has. An ID that was unpinned before the first window has
  // only the record of its first position, so it would otherwise expire too early.
  kPostponed,
};

// Decides which request IDs a batch can see. It is part of the replicated state.
//
// A batch with known position P sees the records after get_threshold(P). The threshold of a given P
// never changes, because a change at position p applies only to P > p. So two copies of a batch
// judge an ID alike, and the second has no effect. The threshold never decreases as P grows.
class DedupWindow {
 public:
  const DedupRetention& get_retention() const { return retention_; }
  // False as long as no window was ever set.
  bool may_expire_ids() const { return !changes_.empty(); }

  // If may_expire_ids(): the position at which it became true, or 0 if that is below the floor.
  Position get_first_change_position() const {
    return changes_.front().threshold == Position() ? changes_.front().position : Position();
  }
  // If may_expire_ids(): the rule under which set_retention() would repeat the first change.
  FirstExpiry get_first_expiry() const {
    return changes_.front().window_commands == 0 ? FirstExpiry::kPostponed
                                                 : FirstExpiry::kImmediate;
  }
  Position get_threshold(Position known_position) const;
  // The records through this position are invisible to every batch that is not void at `tail` or
  // later, so the index may drop them.
  Position get_floor(Position tail) const;
  bool is_void(Position known_position, Position tail) const;

  void set_retention(const DedupRetention& retention, Position tail,
                     FirstExpiry first_expiry = FirstExpiry::kPostponed);

 private:
  struct Change {
    Position position;
    Position threshold;  // Of `position`.
    uint64_t window_commands = 0;
    CIDREL_FIELDS(position, threshold, window_commands)
  };

  void add_change(uint64_t window_commands, Position tail, FirstExpiry first_expiry);
  void prune_changes();

  DedupRetention retention_;
  Position floor_at_last_change_;
  std::vector<Change> changes_;  // By position. A postponed one is after the tail.

 public:
  CIDREL_FIELDS(retention_, floor_at_last_change_, changes_)
};

}  // namespace cidrel
