#pragma once

#include <map>
#include <string>

#include "disk/file_system.h"
#include "history/archive/archive_forks.h"
#include "history/types/history_options.h"
#include "history/types/history_read.h"

// Blocking access to a history outside a running replica, for backup, restore and verification.

namespace cidrel {

class StoredLog;

enum class DirectoryReadMode {
  kStrict,
  kTolerant,  // A damaged `bounds` or `cluster` file counts as missing.
  kOrphans,   // The same, but it reads the orphans instead of the segments.
};

// Reads the history directory of a stopped replica or of a backup, without changing it. `log` is
// the replica's. A file that contradicts `prefix` counts as damaged.
Result<HistorySource> open_history_directory(FileSystem& file_system, const std::string& directory,
                                             const std::string& cluster_id,
                                             const std::shared_ptr<StoredLog>& log = nullptr,
                                             const LogPrefix& prefix = {},
                                             const SegmentChecksums& untagged_segments = {},
                                             DirectoryReadMode mode = DirectoryReadMode::kStrict);
// Reads the archive of the cluster `cluster_id`. One with several logs needs `log_id`, in
// hexadecimal.
Result<HistorySource> open_history_archive(FileSystem& file_system, const ArchiveOptions& options,
                                           const std::string& cluster_id,
                                           const std::optional<std::string>& log_id = std::nullopt);
struct ArchivedLog {
  uint64_t id = 0;
  HistorySource source;
  Status oldest_object_status;  // An Error if that object is lost. Its entries count as trimmed.
  // Returns the first position of a range that no object holds, or that is declared absent and has
  // no readable one.
  std::function<Result<std::optional<Position>>(PositionRange)> find_missing_position;
};
// The same, for a caller that may not need the oldest entries.
Result<ArchivedLog> open_archived_log(FileSystem& file_system, const ArchiveOptions& options,
                                      const std::string& cluster_id,
                                      const std::optional<std::string>& log_id);
// Stores the operator's declaration of `kind` about `range`, unless the listed objects contradict
// it. Returns the ID of the log. For `writer_name`, see create_directory_store().
Result<uint64_t> declare_archived_range(FileSystem& file_system, const ArchiveOptions& options,
                                        const std::string& cluster_id,
                                        const std::optional<std::string>& log_id, ForkKind kind,
                                        PositionRange range, const std::string& writer_name);
// Returns the last position of each archived log, by its ID. Fails if the archive has no entry.
Result<std::map<uint64_t, Position>> list_archived_logs(FileSystem& file_system,
                                                        const ArchiveOptions& options,
                                                        const std::string& cluster_id);
// Reads from a running cluster, trying `replicas` in order until one has the requested position.
HistorySource create_cluster_history_source(PeerRpcClient& client,
                                            std::vector<ReplicaIndex> replicas);
// Returns `source`, except that a page fails if it contradicts `prefix` or the page before it. So a
// sequential reader gets the entries of one log. `name` describes `source`.
HistorySource restrict_to_one_log(HistorySource source, LogPrefix prefix, std::string name);

// Passes the entries of `range` to `visit`, in order. Fails if one is trimmed, missing or damaged.
Status visit_history(const HistorySource& source, PositionRange range,
                     const std::function<Status(Position, const HistoryEntry&)>& visit);

// Returns the positions from the oldest one that is not trimmed to the newest one.
Result<PositionRange> get_history_range(const HistorySource& source);
// Reads and checks every entry, and returns their ranges, at least one. Only an archive has
// several, if positions between its objects count as trimmed.
Result<std::vector<PositionRange>> verify_history_ranges(const HistorySource& source);
// The same, but it returns only the newest range.
Result<PositionRange> verify_history(const HistorySource& source);

// Durably copies `range` into the history directory `directory`, which is new, or ends in or just
// before `range`. In a new directory, earlier positions count as trimmed: `branches` covers them,
// and those after `dropped_position` are archived.
Status copy_history(const HistorySource& source, PositionRange range, FileSystem& file_system,
                    const std::string& directory, const std::string& cluster_id,
                    const LogBranches& branches = {},
                    std::optional<Position> dropped_position = std::nullopt);

// Records in the history directory `directory` that the archive `options` has its trimmed entries.
Status record_archive_location(FileSystem& file_system, const std::string& directory,
                               const ArchiveOptions& options, const std::string& cluster_id);

// Adds `range` to the archive of the cluster `cluster_id`, and compares all of it with `source`,
// also what an earlier call has uploaded. For `writer_name`, see create_directory_store().
Status copy_history_to_archive(const HistorySource& source, PositionRange range,
                               FileSystem& file_system, const ArchiveOptions& options,
                               const std::string& cluster_id, const std::string& writer_name);

}  // namespace cidrel
