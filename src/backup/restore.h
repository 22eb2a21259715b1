#pragma once

#include <optional>
#include <string>

#include "backup/stored_state.h"
#include "replica/replica_node.h"

namespace cidrel {

// At least one of `stored` and `archive` is set, and both belong to `cluster_id`.
struct RestoreSource {
  std::string cluster_id;
  std::optional<StoredState> stored;
  HistorySource archive;  // Supplies the entries that `stored` lacks.
  // The last write to restore. It may be omitted for a backup without an archive, whose end cannot
  // differ between the replicas that restore it.
  std::optional<Position> position;
  // Entries before this position are left out, except those after the source's checkpoint.
  Position history_from{1};
  uint64_t archive_log_id = 0;  // The log that `archive` reads, or 0 if it has no ID.
  Status oldest_object_status;  // See ArchivedLog.
  // See ArchivedLog. If it is empty, only the replay finds a gap in `archive`.
  std::function<Result<std::optional<Position>>(PositionRange)> find_missing_position;
  // Restores writes that no source proves committed, which may include acknowledged ones. It is off
  // because a later leader may have dropped or reordered them. Turn it on if the cluster is gone,
  // and reconcile the reported writes. See journal/unconfirmed-writes.md.
  bool accepts_unconfirmed_writes = false;
  // Restores a state whose request IDs are partly lost. It is off because a retry of such an ID
  // executes again. Turn it on if no source has them. See journal/request-id-loss.md.
  bool discards_lost_request_ids = false;
  // Gets each unconfirmed write through `position`, whether or not it is accepted. It may be empty.
  std::function<void(Position, ByteView request_id)> report_unconfirmed_write;
};

class OfflineRunnerFactory;

struct RestoreTarget {
  std::string directory;  // Empty or missing.
  DirectoryIdentity identity;
  const StateMachine& state_machine;
  Bytes request_id_key;
  ReplicaNodeOptions options;
  uint64_t unique_seed = 0;                        // Random.
  OfflineRunnerFactory* runner_factory = nullptr;  // Without one, no thread is started.
  // Is called often during each replay of the history, with the positions that remain.
  std::function<void(PositionRange)> report_progress;
};

// Makes `target` a founding member of a new cluster that starts with the source's state, request
// IDs and history. It starts from the source's checkpoint if that is not after the position, and
// otherwise from the empty state. It executes the remaining writes again, and fails unless each
// gets its recorded reply. Blocks. A replica refuses a directory whose restore did not finish.
// The same call resumes it, or succeeds without a change if no replica has served from it yet.
Result<StateSummary> restore_data_directory(FileSystem& file_system, const RestoreSource& source,
                                            const RestoreTarget& target);

}  // namespace cidrel
