#pragma once

#include "backup/history_replay.h"

namespace cidrel {

// For a data directory that has lost both manifests. Executes `history` from position 1 up to where
// the write-ahead log of `source` begins, and then that log, in the new `target.directory`. Returns
// the log's writes. Fails unless they equal `history` through `last_position`. Only execution
// hashes confirm later ones. If the files do not determine the deduplication window, it assumes
// that of `target`. Blocks.
Result<LoggedWrites> replay_log_without_manifest(FileSystem& file_system, const StoredState& source,
                                                 const HistorySource& history,
                                                 Position last_position,
                                                 const RestoreTarget& target);

}  // namespace cidrel
