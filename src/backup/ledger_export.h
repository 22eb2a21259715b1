#pragma once

#include "backup/state_snapshot.h"

namespace cidrel {

// Writes the accounts, holds and counters of a ledger's `snapshot` to `directory`, as JSON lines in
// no particular order, and last manifest.json. docs/export.md defines the files. Blocks.
Status export_ledger(FileSystem& file_system, const StateSnapshot& snapshot,
                     const KeyHasher& hasher, const std::string& directory,
                     const ProgressReporter& report_progress);

}  // namespace cidrel
