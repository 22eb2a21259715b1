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

// Each log uploads to a directory of its own. A fork adds that the log's entries in
// get_inherited_range() are also its parent's. A log may have several forks. They add up, and none
// hides an object.
struct ArchiveFork {
  uint64_t log_id = 0;
  Position first_position;
  uint64_t parent_id = 0;
  std::optional<Position> first_inherited_position;  // Release 0.2.0 wrote none.
  bool is_placeholder = false;                       // For a log without a listed fork.
  // From a ForkAudit, for the positions before `first_position`. With `parent_id` equal to `log_id`
  // it confirms the log's other forks there, and otherwise it replaces them.
  bool is_audit_result = false;

  PositionRange get_inherited_range() const {
    return {first_inherited_position.value_or(Position{1}), first_position - 1};
  }
};
// The parent in an audit result if no archived log has the entries.
inline constexpr uint64_t kAbsentLogId = UINT64_MAX;
// The forks of a log and of its ancestors. The last one is of the log itself. None means log 0.
using ArchiveForks = std::vector<ArchiveFork>;

inline uint64_t get_log_id(const ArchiveForks& forks) {
  return forks.empty() ? 0 : forks.back().log_id;
}

struct ArchiveObject {
  std::string key;
  PositionRange stored_range;
  PositionRange range;  // The part that belongs to the log that was searched.
  uint64_t log_id = 0;  // Of its directory.
};

// The layout of one cluster's segments in an object store; see docs/archive.md. There is no index:
// one short listing finds the segment of a position. Ranges may overlap, since any replica may
// upload. Calls block and are thread-safe. For `runner`, see ObjectStore.
class HistoryArchive {
 public:
  HistoryArchive(std::shared_ptr<ObjectStore> store, std::string cluster_id,
                 EntryHasher hasher = {})
      : store_(std::move(store)), cluster_id_(std::move(cluster_id)), hasher_(std::move(hasher)) {}

  ObjectStore& get_store() const { return *store_; }
  std::string get_location() const { return join_path(store_->get_location(), cluster_id_); }
  uint64_t get_uploaded_bytes() const { return uploaded_bytes_; }

  // The other functions see only the objects that these forks lead to. `unwritten_fork` is one of
  // `log_id` that the caller has proof of.
  Result<ArchiveForks> find_forks(uint64_t log_id, TaskRunner* runner,
                                  std::optional<ArchiveFork> unwritten_fork = {}) const;
  // Returns 0, and the logs that have a directory or a fork.
  Result<std::vector<uint64_t>> list_log_ids(TaskRunner* runner = nullptr) const;
  // Returns the last position of each log that has an entry, by its ID.
  Result<std::map<uint64_t, Position>> find_last_positions() const;
  // For a reader that belongs to no log. Without `log_id`, it fails unless one log has every entry.
  Result<LogIdentity> choose_log(std::optional<uint64_t> log_id) const;
  // The caller has proof that the inherited entries are the log's.
  Status add_fork(const ArchiveFork& fork, TaskRunner* runner);

  // Records that a ForkAudit of `log_id` had nothing to compare through `last_position`.
  Status add_unproven_marker(uint64_t log_id, Position last_position, TaskRunner* runner);
  // Returns the last position that such a marker covers and no audit result does, or 0.
  Result<Position> find_last_unproven_position(const ArchiveForks& forks) const;
  // For a read of such a position. It has kUnavailableObjectError.
  static Error make_unproven_error(Position last_position);

  // Returns the first objects that end at or after `position`, by their last position. They come
  // from one directory, and a log's own precedes its parents'.
  Result<std::vector<ArchiveObject>> list_objects(const ArchiveForks& forks, Position position,
                                                  TaskRunner* runner) const;
  // Returns the first position of `range` that is in no listed object.
  Result<std::optional<Position>> find_missing_position(const ArchiveForks& forks,
                                                        PositionRange range,
                                                        TaskRunner* runner) const;
  // For an archive that lacks `position`, although it was archived. It has kUnavailableObjectError.
  Error make_loss_error(Position position) const;
  // Returns the first position of the oldest object, or nothing without one.
  Result<std::optional<Position>> find_first_position(const ArchiveForks& forks,
                                                      TaskRunner* runner) const;
  // Returns a position at or before `last_position` that `forks` record as archived, or nothing.
  static std::optional<Position> find_recorded_position(const ArchiveForks& forks,
                                                        Position last_position);
  // Returns the last position for which a lookup may follow a fork of release 0.2.0 that no audit
  // result covers, or 0.
  static Position find_last_unaudited_position(const ArchiveForks& forks);
  // For an archive whose objects expire by age: returns the gap directly after the oldest object,
  // unless that has position 1. See kExpiringUploadCount.
  Result<PositionRange> find_expired_gap(const ArchiveForks& forks, TaskRunner* runner) const;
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
  // with kUnavailableObjectError if it is damaged too. If both have request hashes, the entries
  // before `range` must be equal too.
  // It does not read `source` if the object has `uploaded_hash`.
  Result<Position> compare_object(const ArchiveObject& object, const HistorySource& source,
                                  TaskRunner* runner,
                                  std::optional<Hash128> uploaded_hash = {}) const;

 private:
  std::string get_log_directory(uint64_t log_id) const;
  std::string get_fork_key(const ArchiveFork& fork) const;
  std::string get_unproven_marker_key(uint64_t log_id, Position end_position) const;
  Result<std::vector<std::string>> list_fork_keys(TaskRunner* runner) const;
  Result<ArchiveForks> list_forks(TaskRunner* runner) const;

  const std::shared_ptr<ObjectStore> store_;
  const std::string cluster_id_;
  const EntryHasher hasher_;
  std::atomic<uint64_t> uploaded_bytes_ = 0;
};

}  // namespace cidrel
