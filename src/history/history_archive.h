#pragma once

#include <atomic>
#include <memory>
#include <string>
#include <vector>

#include "history/object_store.h"
#include "history/segment_file.h"

namespace cidrel {

// The position from which the log that an accepted loss has begun replaces the earlier ones.
struct ArchiveFork {
  LogIdentity log;
  Position first_position;
};
using ArchiveForks = std::vector<ArchiveFork>;  // Oldest first.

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

  Result<ArchiveForks> list_forks(TaskRunner* runner) const;
  // The caller has compared every archived entry before the fork with its own log.
  Status add_fork(const ArchiveFork& fork, TaskRunner* runner);
  std::string get_fork_key(const ArchiveFork& fork) const;

  // Returns the first objects that end at or after `position`, by their last position.
  Result<std::vector<ArchiveObject>> list_objects(const ArchiveForks& forks, Position position,
                                                  TaskRunner* runner) const;
  // Returns 0 if the archive is empty.
  Result<Position> find_last_position() const;

  // Compresses `range` of `source` into objects of at most about `max_raw_bytes` of entries,
  // uploads each, and reads it back.
  Status upload_range(const ArchiveForks& forks, const HistorySource& source, PositionRange range,
                      uint64_t block_bytes, uint64_t max_raw_bytes, TaskRunner* runner);
  // Downloads `object`, and returns the position through which its `range` equals `source`. Fails
  // with kUnavailableObjectError if it is damaged too.
  Result<Position> compare_object(const ArchiveObject& object, const HistorySource& source,
                                  TaskRunner* runner) const;

 private:
  // The directory that holds `range`.
  struct Branch {
    std::string directory;
    PositionRange range;
  };

  Branch find_branch(const ArchiveForks& forks, Position position) const;

  const std::shared_ptr<ObjectStore> store_;
  const std::string cluster_id_;
  std::atomic<uint64_t> uploaded_bytes_ = 0;
};

}  // namespace cidrel
