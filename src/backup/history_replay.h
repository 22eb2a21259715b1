#pragma once

#include "backup/log_alignment.h"
#include "backup/restore.h"

namespace cidrel {

// Nothing reads that history, but a smaller limit makes smaller segments and more flushes.
inline constexpr uint64_t kTemporaryHistoryBytes = uint64_t{16} << 20;

// Opens the storage in `target.directory`, executes the writes of `history` that follow its
// checkpoint, through `last_position`, and publishes a checkpoint there. `retention_bytes` limits
// the history that it keeps. Blocks.
Status replay_history(FileSystem& file_system, const HistorySource& history, Position last_position,
                      const RestoreTarget& target, uint64_t retention_bytes = 0);

// The same from position 1, under the source's deduplication `window` instead of the target's.
// Fails if that window has changed since it was first set, at or before `last_position`.
Status replay_history_with_window(FileSystem& file_system, const HistorySource& history,
                                  Position last_position, const DedupWindow& window,
                                  const RestoreTarget& target);

// Builds the files of `manifest` in the new `directory`, from position 1 of `history`. Returns the
// manifest that names them. Blocks.
Result<Manifest> rebuild_source_checkpoint(FileSystem& file_system, const HistorySource& history,
                                           const Manifest& manifest, const std::string& directory,
                                           const RestoreTarget& target);

using WalEntryVisitor = std::function<Status(const WalEntry&)>;

// Visits the entries after `point`, and advances it, up to `last_index` or an unreadable entry.
Status visit_stored_entries(const StoredLog& stored_log, LogPoint& point, LogIndex last_index,
                            const WalEntryVisitor& visit);
// The same through the last entry. A fast commit is acknowledged while it is still unsynced.
Status visit_wal_entries(const RestoredReplica& restored, const StoredLog& stored_log,
                         LogPoint point, const WalEntryVisitor& visit);
// Opens the storage in `target.directory`, executes the entries that `visit_entries` supplies, and
// returns its history. It ends before an unsynced entry whose proxy knew of more committed writes
// than precede it. `observe_state` may be empty, and gets the state after each entry. Blocks.
Result<HistorySource> execute_log_entries(
    FileSystem& file_system, const RestoreTarget& target,
    const std::function<Status(const WalEntryVisitor&)>& visit_entries,
    const std::function<void(const StateSummary&)>& observe_state = {});

struct LoggedWrites {
  HistorySource history;
  bool is_log_complete = false;
  LogId log_id;
  Position committed_position;  // The last replayed write that the log records as committed, or 0.
};

// Opens the storage in `target.directory`, whose checkpoint is `manifest`, and executes the
// entries that follow it in the write-ahead log of `source`, up to the first unreadable one.
// Returns the history of their writes. Blocks.
Result<LoggedWrites> replay_write_ahead_log(FileSystem& file_system, const StoredState& source,
                                            const Manifest& manifest, const RestoreTarget& target);

}  // namespace cidrel
