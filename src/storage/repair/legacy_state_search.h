#pragma once

#include <functional>
#include <optional>

#include "state/dedup_window.h"
#include "state/state_summary.h"
#include "state/state_table.h"

// The table hash of a checkpoint of release 0.1.0 or 0.2.0 covers values that neither its manifest
// nor the history has. These functions search for the values with which a replayed table has that
// hash, so a result is exact.

namespace cidrel {

// Returns the record of a window that was set once, at any position. `table` has no such record.
// The search takes time proportional to `summary.position`, and ends once `is_cancelled` is true.
std::optional<Bytes> find_window_record(const StateTable& table, const StateSummary& summary,
                                        uint64_t max_batch_age_commands,
                                        const std::function<bool()>& is_cancelled);

// `table` comes from a replay that has dropped no request ID, so each pinned record that reuses an
// ID has a superseded position. Returns the mutations that remove it where the source had dropped
// the earlier record, provided that its batch age changed at most once, or that it had kept only
// records among the few nearest to the floor.
std::optional<Bytes> find_superseded_position_mutations(const StateTable& table,
                                                        const DedupWindow& window,
                                                        Hash128 expected_hash);

}  // namespace cidrel
