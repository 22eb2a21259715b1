#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "base/codec.h"
#include "base/types.h"
#include "state/closed_pins.h"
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

// May follow the DedupRetention that is in force, from batch version 4. It expires request IDs
// without further writes, as if that retention had always been in force.
struct ForcedExpiry {
  Position floor;               // Every threshold is at least this.
  Position min_known_position;  // A batch that knew less is void. It is at least floor + window.
  // Of pins that the floor would drop too early. They count as records of the index.
  std::vector<UnpinnedRecord> kept_records;
  CIDREL_FIELDS(floor, min_known_position, kept_records)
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
//
// Only a ForcedExpiry raises the threshold of a given P. It voids every batch that can execute a
// write and that may have a copy earlier in the log.
class DedupWindow {
 public:
  // For the value of kDedupWindowKey.
  static std::optional<DedupWindow> decode_record(ByteView value);
  Bytes encode_record() const;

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
  // The index has the expired records after this position until half of `max_batch_age_commands`
  // have followed `known_position`.
  Position get_lookback_position(Position known_position) const;
  // The records through this position are invisible to every batch that is not void at `tail` or
  // later, so the index may drop them.
  Position get_floor(Position tail) const;
  // Returns a power of two of at most a quarter of the retained records, or 0 if that would be
  // below `min_step`.
  uint64_t get_floor_step(uint64_t min_step) const;
  // Like get_floor(), but it advances in multiples of get_floor_step(), at which the runs of every
  // replica end. Only a ForcedExpiry leaves it between them.
  Position get_stepped_floor(Position tail, uint64_t min_step) const;
  // Those of the last ForcedExpiry, by key. There are none once `floor` has passed them all.
  std::span<const UnpinnedRecord> get_kept_records(Position floor) const {
    if (floor >= forced_.tail) return {};
    return forced_.expiry.kept_records;
  }
  bool is_void(Position known_position, Position tail) const;
  // Whether the batch at `index` may have had a copy before the last ForcedExpiry, with a lower
  // threshold. See BatchTrailer for `known_index`.
  bool may_precede_forced_expiry(Position known_position, LogIndex known_index,
                                 LogIndex index) const;

  void set_retention(const DedupRetention& retention, Position tail,
                     FirstExpiry first_expiry = FirstExpiry::kPostponed);
  // For the log entry at `index`. It does nothing unless `expiry` raises the floor.
  void force_expiry(const ForcedExpiry& expiry, Position tail, LogIndex index);

 private:
  struct Change {
    Position position;
    Position threshold;  // Of `position`.
    uint64_t window_commands = 0;
    CIDREL_FIELDS(position, threshold, window_commands)
  };

  struct AppliedExpiry {
    ForcedExpiry expiry;
    Position tail;
    LogIndex index;
    CIDREL_FIELDS(expiry, tail, index)
  };

  // These two ignore `forced_`.
  Position get_unforced_threshold(Position known_position) const;
  Position get_unforced_floor(Position tail) const;
  void add_change(uint64_t window_commands, Position tail, FirstExpiry first_expiry);
  void prune_changes();

  DedupRetention retention_;
  Position floor_at_last_change_;
  std::vector<Change> changes_;  // By position. A postponed one is after the tail.
  AppliedExpiry forced_;  // The last. If its floor is not 0, it follows the fields in the record.

 public:
  CIDREL_FIELDS(retention_, floor_at_last_change_, changes_)
};

}  // namespace cidrel
