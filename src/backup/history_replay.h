#pragma once

#include "backup/restore.h"

namespace cidrel {

// Opens the storage in `target.directory`, executes the writes of `history` that follow its
// checkpoint, through `last_position`, and publishes a checkpoint there. `retention_bytes` limits
// the history that it keeps. Blocks.
Status replay_history(FileSystem& file_system, const HistorySource& history, Position last_position,
                      const RestoreTarget& target, uint64_t retention_bytes = 0);

// Builds the files of `manifest` in the new `directory`, from position 1 of `history`. Returns the
// manifest that names them. Blocks.
Result<Manifest> rebuild_source_checkpoint(FileSystem& file_system, const HistorySource& history,
                                           const Manifest& manifest, const std::string& directory,
                                           const RestoreTarget& target);

struct LoggedWrites {
  HistorySource history;
  bool is_log_complete = false;
};

// Opens the storage in `target.directory`, whose checkpoint is `manifest`, and executes the synced
// entries that follow it in the write-ahead log of `source`, up to the first unreadable one.
// Returns the history of their writes. Blocks.
Result<LoggedWrites> replay_write_ahead_log(FileSystem& file_system, const StoredState& source,
                                            const Manifest& manifest, const RestoreTarget& target);

}  // namespace cidrel
