#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/peer_rpc.h"
#include "history/types/history_read.h"
#include "storage/checkpoint/manifest.h"

// A backup is a directory with a checkpoint, the history from at most the checkpoint's next
// position, and a description, which is written last. The functions block.

namespace cidrel {

struct BackupDescription {
  std::string cluster_id;
  PositionRange history;  // The backup holds the state after `history.last`.
  bool has_checkpoint = false;
  // These two cover the writes through `history.last`. Not in version 1.
  LogBranches branches;
  std::optional<Hash128> request_hash;
  uint64_t log_id = 0;  // Not in version 2.
  CIDREL_FIELDS(cluster_id, history, has_checkpoint, branches, request_hash, log_id)
};

struct BackupRequest {
  std::string directory;  // Exists, and holds no backup.
  std::string cluster_id;
  std::vector<ReplicaIndex> sources;  // In order of preference.
  // The oldest position to copy. The default is the oldest one on the sources' disks. Whatever
  // follows the checkpoint is always copied.
  std::optional<Position> history_from;
  uint64_t unique_seed = 0;  // Random.
  Position min_position;     // From a ReadBarrier.
  uint64_t log_id = 0;       // That the sources serve.
};

// Copies a running cluster's state, through the newest position that any source has committed once
// the checkpoint has been copied. It fails unless that is at least `request.min_position`.
Result<BackupDescription> create_backup(FileSystem& file_system, PeerRpcClient& peers,
                                        const BackupRequest& request);

// Fails with ENOENT if `directory` is not a complete backup.
Result<BackupDescription> read_backup_description(FileSystem& file_system,
                                                  const std::string& directory);

}  // namespace cidrel
