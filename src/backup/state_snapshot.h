#pragma once

#include "backup/restore.h"

namespace cidrel {

// The state table after one write.
struct StateSnapshot {
  std::unique_ptr<StateTable> table;
  Position position;
  LogId log_id;  // 0 if the sources do not record it.
};

// Gets the name of a stage, and how many of its items are done.
using ProgressReporter =
    std::function<void(std::string_view stage, uint64_t done_count, uint64_t total_count)>;

// Builds the state at `source.position`, or at the end of the sources, in memory. `source.stored`
// is a backup. Unlike a restore, it reads no request IDs and writes no file. It starts from the
// backup's checkpoint unless that is later, and fails unless each replayed write gets its recorded
// reply. Blocks.
Result<StateSnapshot> load_state_snapshot(FileSystem& file_system, RestoreSource source,
                                          const RestoreTarget& target,
                                          const ProgressReporter& report_progress);

}  // namespace cidrel
