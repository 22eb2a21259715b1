#pragma once

#include <functional>
#include <vector>

#include "protocol/log/wal_replay.h"
#include "storage/checkpoint/manifest.h"

namespace cidrel {

class History;
class Replica;

// Names the log of a data directory in a file outside wal/ and checkpoint/, so that a start notices
// when either comes from another log (journal/log-identity.md). The functions block.
class LogOrigin {
 public:
  // Blocks. Returns the lineages of the members that answer.
  using LineageSource = std::function<std::vector<LogLineage>()>;

  // A missing or damaged file names no log.
  static Result<LogOrigin> open(FileSystem& file_system, const std::string& directory);

  // Fails if the write-ahead log or `manifest`, which may be null, belongs to another log. If they
  // only may, it marks `restored` as incomplete, so that a recovery compares the log's hash. It
  // also derives the lineage that release 0.1.0 did not store, and restores one that the
  // write-ahead log has lost. Without the file, a peer's lineage may relate the two instead.
  Status check_replica(RestoredReplica& restored, const Manifest* manifest,
                       std::string_view cluster_id,
                       const LineageSource& fetch_peer_lineages = {}) const;
  // Call it in every iteration. It writes only once a change of the log is durable in `wal`.
  void update_file(const Replica& replica, const WriteAheadLog& wal, const History& history,
                   std::string_view cluster_id);
  // The log that the directory last held entries of. Its ID is 0 if that is unknown.
  const LogLineage& get_lineage() const { return lineage_; }

 private:
  // Whether `wal_lineage` and `manifest` both name logs of this directory, and the write-ahead log
  // has lost the records of the change to the checkpoint's.
  bool has_lost_log_change(const RestoredReplica& restored, const LogLineage& wal_lineage,
                           const Manifest& manifest) const;
  Status check_wal(RestoredReplica& restored) const;
  Status check_checkpoint(RestoredReplica& restored, const Manifest& manifest,
                          bool may_follow_wal) const;

  FileSystem* file_system_ = nullptr;
  std::string path_;
  bool has_manifest_copy_ = false;
  LogLineage lineage_;  // Its ID is 0 while the log is empty, since the replica may then join any.
  // Of a log from release 0.1.0, whose checkpoints name no log.
  std::optional<LogBranch> first_branch_;
  bool has_seen_branch_ = false;
  std::optional<WalSequence> awaited_sequence_;  // Set while the file lacks `lineage_`.
};

}  // namespace cidrel
