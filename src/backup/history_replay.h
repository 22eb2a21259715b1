#pragma once

#include "backup/log_alignment.h"
#include "backup/restore.h"
#include "replica/wal_entries.h"
#include "storage/repair/run_repair.h"

namespace cidrel {

// Nothing reads that history, but a smaller limit makes smaller segments and more flushes.
inline constexpr uint64_t kTemporaryHistoryBytes = uint64_t{16} << 20;

// Opens the storage in `target.directory`, executes the writes of `history` that follow its
// checkpoint, through `last_position`, and publishes a checkpoint there. `retention_bytes` limits
// the history that it keeps. Blocks.
Status replay_history(FileSystem& file_system, const HistorySource& history, Position last_position,
                      const RestoreTarget& target, uint64_t retention_bytes = 0);

// The same from position 1, under the source's deduplication `window` instead of the target's.
// If that window was first set at or before `last_position`, it has not changed since.
Status replay_history_with_window(FileSystem& file_system, const HistorySource& history,
                                  Position last_position, const DedupWindow& window,
                                  const RestoreTarget& target);

// rebuild_checkpoint() with the settings of `target`.
Result<Manifest> rebuild_source_checkpoint(const HistorySource& history, const Manifest& manifest,
                                           CheckpointStore& store, const RestoreTarget& target);

// The writes of a write-ahead log, and what its data directory proves about them.
struct LoggedWrites {
  HistorySource history;
  LogId log_id;
  // The writes through this position are known to have committed, with these replies.
  Position confirmed_position;
  std::string unconfirmed_reason;  // Why later ones are not.
  std::string incomplete_reason;   // Why the replica may have held further writes, or empty.
};

// The entries that follow a checkpoint.
struct LogSuffix {
  std::function<Status(const WalEntryVisitor&)> visit_entries;
  LogIndex commit_point;
  // For a checkpoint that may differ from the source's: whether that can change the effect of an
  // entry. From the first such entry on, a write is confirmed only through the last state that has
  // an execution hash in `source_directory`. It may be empty.
  std::function<bool(const PreparedBatch&)> needs_execution_hash;
  std::string source_directory;
  std::string checkpoint_difference;  // For the operator.
};

// Opens the storage in `target.directory`, and executes `suffix`. It ends before an unsynced entry
// whose proxy knew of more committed writes than precede it. Blocks.
Result<LoggedWrites> execute_log_entries(FileSystem& file_system, const RestoreTarget& target,
                                         const LogSuffix& suffix);

// Opens the storage in `target.directory`, whose checkpoint is `manifest` and lacks `lost_keys`,
// and executes the entries that follow it in the write-ahead log of `source`, up to the first
// unreadable one. Blocks.
Result<LoggedWrites> replay_write_ahead_log(FileSystem& file_system, const StoredState& source,
                                            const Manifest& manifest, const LostKeys& lost_keys,
                                            const RestoreTarget& target);

}  // namespace cidrel
