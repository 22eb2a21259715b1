#pragma once

#include <atomic>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "base/hash.h"
#include "history/object_store.h"
#include "history/segment_file.h"

namespace cidrel {

// Each log uploads to a directory of its own. Its entries before `first_position` are its parent's.
struct ArchiveFork {
  uint64_t log_id = 0;
  Position first_position;
  uint64_t parent_id = 0;
  bool is_inferred = false;  // From the oldest object, because the fork's own is missing.
};
using ArchiveForks = std::vector<ArchiveFork>;

struct ArchiveObject {
  std::string key;
  PositionRange stored_range;
  PositionRange range;  // The part that no fork has replaced.
};

// The layout of one cluster's segments in an object store; see docs/archive.md. There is no index:
// one short listing finds the segment of a position. Ranges may overlap, since any replica may
// upload. Calls block and are thread-safe. For `runner`, see ObjectStore.
class HistoryArchive {
 public:
  HistoryArchive(std::shared_ptr<ObjectStore> store, std::string cluster_id)
      : store_(std::move(store)), cluster_id_(std::move(cluster_id)) {}

  ObjectStore& get_store() const { return *store_; }
  std::string get_location() const { return join_path(store_->get_location(), cluster_id_); }
  uint64_t get_uploaded_bytes() const { return uploaded_bytes_; }

  // Returns the forks that lead to `log`, oldest first. Before its first upload, they lead to the
  // newest log that it replaces. The other functions see only the entries of that path.
  Result<ArchiveForks> find_forks(const LogIdentity& log, TaskRunner* runner) const;
  // For a reader that belongs to no log. Without `log_id`, it fails unless one log has every entry.
  Result<LogIdentity> choose_log(std::optional<uint64_t> log_id) const;
  // The caller has compared every archived entry before the fork with its own log.
  Status add_fork(const ArchiveFork& fork, TaskRunner* runner);

  // Returns the first objects that end at or after `position`, by their last position.
  Result<std::vector<ArchiveObject>> list_objects(const ArchiveForks& forks, Position position,
                                                  TaskRunner* runner) const;
  // Returns the first position of `range` that is in no listed object.
  Result<std::optional<Position>> find_missing_position(const ArchiveForks& forks,
                                                        PositionRange range,
                                                        TaskRunner* runner) const;
  // For an archive that lacks `position`, although it was archived. It has kUnavailableObjectError.
  Error make_loss_error(Position position) const;
  // Fails unless some log reaches `position`.
  Status check_position(Position position) const;
  // Returns 0 if the archive is empty.
  Result<Position> find_last_position(const LogIdentity& log) const;

  // Compresses `range` of `source` into objects of at most about `max_raw_bytes` of entries,
  // uploads each, and reads it back.
  Status upload_range(const ArchiveForks& forks, const HistorySource& source, PositionRange range,
                      uint64_t block_bytes, uint64_t max_raw_bytes, TaskRunner* runner);
  // Fails with EBADMSG if `file` was uploaded to another directory than that of `object`.
  Result<SegmentReader> open_object(std::shared_ptr<const File> file,
                                    const ArchiveObject& object) const;
  // Downloads `object`, and returns the position through which its `range` equals `source`. Fails
  // with kUnavailableObjectError if it is damaged too.
  // It does not read `source` if the object has `uploaded_hash`.
  Result<Position> compare_object(const ArchiveObject& object, const HistorySource& source,
                                  TaskRunner* runner,
                                  std::optional<Hash128> uploaded_hash = {}) const;

 private:
  // The directory that holds `range`.
  struct Branch {
    std::string directory;
    PositionRange range;
  };

  std::string get_log_directory(uint64_t log_id) const;
  std::string get_fork_key(const ArchiveFork& fork) const;
  Result<std::map<uint64_t, ArchiveFork>> list_forks(TaskRunner* runner) const;
  // Returns 0, and the logs that have a directory.
  Result<std::vector<uint64_t>> list_log_ids() const;
  Branch find_branch(const ArchiveForks& forks, Position position) const;

  const std::shared_ptr<ObjectStore> store_;
  const std::string cluster_id_;
  std::atomic<uint64_t> uploaded_bytes_ = 0;
};

}  // namespace cidrel
