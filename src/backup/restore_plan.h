#pragma once

#include "backup/joined_history.h"

namespace cidrel {

// What a restore takes from its sources.
struct RestorePlan {
  JoinedHistory history;
  Position position;               // The last write to restore.
  std::optional<ReplayBase> base;  // Not after `position`. Nothing for the empty state.

  Position get_base_position() const { return base ? base->manifest.summary.position : Position(); }
};

// Fails if the restore would include an unconfirmed write, end where its source is known to be
// incomplete, or lack request IDs, unless `source` accepts that. The plan may refer to files in
// kWalReplayDirectoryName of `target`. Blocks.
Result<RestorePlan> plan_restore(FileSystem& file_system, const RestoreSource& source,
                                 const RestoreTarget& target);

}  // namespace cidrel
