#pragma once

#include <optional>
#include <string>

#include "backup/backup.h"
#include "history/history_tools.h"
#include "protocol/log/wal_replay.h"
#include "storage/checkpoint/checkpoint_loader.h"
#include "wal/segmented_wal.h"

// Reads a backup, or the data directory of a stopped replica. The functions block, and change no
// file.

namespace cidrel {

// The write-ahead log of a data directory.
struct StoredWal {
  RestoredReplica replica;
  LogIndex commit_point;          // The entries through this index are known to be committed.
  std::string incomplete_reason;  // Why the replica may have held further entries, or empty.
  bool is_intact = false;         // That reason is no damage.
};

struct StoredState {
  std::string directory;
  std::string cluster_id;
  std::optional<BackupDescription> backup;  // Nothing for a data directory.

  std::string get_checkpoint_directory() const;
  // Returns what the description or the checkpoint says about the log. Fails if they disagree.
  Result<LogPrefix> read_log_prefix(FileSystem& file_system) const;
  Result<HistorySource> open_history(FileSystem& file_system,
                                     DirectoryReadMode mode = DirectoryReadMode::kStrict) const;
  // Reads the write-ahead log of a data directory on top of `manifest`. Fails if it is another
  // log's.
  Result<StoredWal> replay_wal(FileSystem& file_system, const Manifest& manifest) const;
  // Applies inspect_wal() to that log, with the memory tail that a restart would find.
  Result<WalInspection> visit_wal_records(FileSystem& file_system, WalReplayHandler& handler) const;
};

Result<StoredState> identify_stored_state(FileSystem& file_system, const std::string& directory);

struct VerificationReport {
  Position checkpoint_position;
  uint64_t record_count = 0;
  PositionRange history;
};

// Checks every byte of the checkpoint, the history and any write-ahead log, and that they fit
// together. The error names the first damaged or missing file.
Result<VerificationReport> verify_stored_state(FileSystem& file_system, const StoredState& state,
                                               const std::optional<StateIdentity>& identity);

// Applies check_untagged_history() to a backup that has passed verify_stored_state(). It skips a
// data directory, which does not contain its request ID key.
Status verify_backup_entries(FileSystem& file_system, const StoredState& state,
                             const StateMachine& state_machine, ByteView request_id_key);

}  // namespace cidrel
