#pragma once

#include <atomic>
#include <map>
#include <memory>
#include <mutex>
#include <string>
#include <vector>

#include "base/hash.h"
#include "history/archive/archive_forks.h"
#include "history/object_store/object_store.h"
#include "history/segment/segment_file.h"

namespace cidrel {

struct ArchiveObject {
  std::string key;
  PositionRange stored_range;
  PositionRange range;       // The part that belongs to the log that was searched.
  uint64_t log_id = 0;       // Of its directory.
  bool is_unproven = false;  // See DirectoryRange.
};

// What the download of an object has shown.
struct ObjectComparison {
  Position last_position;  // Through which the entries equal this replica's.
  Hash128 trailer_hash;    // The trailer has a checksum of the whole object.
  // The hash before the first compared entry, plus the terms of the compared entries. The entries
  // of releases 0.1.0 and 0.2.0 have none.
  std::optional<Hash128> request_hash;
};

// Returns the lowest first position of `objects`, or nothing if there is none.
std::optional<Position> get_first_position(const std::vector<ArchiveObject>& objects);
// Returns the listed `objects` that continue at `range.first` without a gap, cut to disjoint parts
// of `range`.
std::vector<ArchiveObject> select_consecutive_objects(const std::vector<ArchiveObject>& objects,
                                                      PositionRange range);
// Returns the command line that stores `declaration`, for an error message.
std::string format_declaration_command(const ArchiveFork& declaration);

// Whether a lifecycle rule can have deleted an object with the first entry of `page`. Such a rule
// counts whole days from the upload, which follows the entry's time.
bool may_have_expired(const HistoryPage& page);
// Whether every such rule deletes an object that ends with the first entry of `earlier` before any
// object that follows the first entry of `later`. False if a page is empty.
bool expires_before(const HistoryPage& earlier, const HistoryPage& later);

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
  uint64_t get_compared_bytes() const { return compared_bytes_; }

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
  // Unless `fork` is a declaration, the caller has proof that the inherited entries are the log's.
  Status add_fork(const ArchiveFork& fork, TaskRunner* runner);

  // Returns the first objects that end at or after `position`, by their last position. They come
  // from one directory, and a log's own precedes its parents'.
  Result<std::vector<ArchiveObject>> list_objects(const ArchiveForks& forks, Position position,
                                                  TaskRunner* runner) const;
  // Returns the first position of `range` that is in no listed object.
  Result<std::optional<Position>> find_missing_position(const ArchiveForks& forks,
                                                        PositionRange range,
                                                        TaskRunner* runner) const;
  // Returns the first maximal part of `range` that is in no listed object and not declared absent.
  Result<std::optional<PositionRange>> find_undeclared_gap(const ArchiveForks& forks,
                                                           PositionRange range,
                                                           TaskRunner* runner) const;
  // For a `gap` that is in no listed object. Fails with make_gap_error() unless each of its
  // positions after `dropped_position` is declared absent.
  Status check_gap(const ArchiveForks& forks, PositionRange gap, Position dropped_position) const;
  // For an archive that lacks `position`, although it was archived. It has kUnavailableObjectError.
  Error make_loss_error(Position position) const;
  // For a `gap` that no record explains. It has kUnavailableObjectError.
  Error make_gap_error(uint64_t log_id, PositionRange gap) const;
  // For a read of an unproven object. It has EBADMSG, as for an object of another log.
  static Error make_unproven_error(const ArchiveForks& forks);
  // Returns the first position of the oldest object, or nothing without one.
  Result<std::optional<Position>> find_first_position(const ArchiveForks& forks,
                                                      TaskRunner* runner) const;
  // Stores a *time mark* for the first entry of `page`, which is at `position` of the log, unless
  // it may have expired or this object has stored an earlier position's within that hour.
  Status add_time_mark(uint64_t log_id, Position position, const HistoryPage& page,
                       TaskRunner* runner);
  // Returns the first position from which a time mark excludes an expiry, or kMaxPosition.
  Result<Position> find_first_recent_position(const ArchiveForks& forks, TaskRunner* runner) const;
  // Returns the first position that has an object or is recent. The earlier ones may have expired.
  Result<Position> find_expiry_end(const ArchiveForks& forks, TaskRunner* runner) const;
  // Returns 0 if the archive is empty.
  Result<Position> find_last_position(const LogIdentity& log) const;
  // Returns the last position before `end` that is in a listed object, or 0.
  Result<Position> find_last_position_before(const ArchiveForks& forks, Position end,
                                             TaskRunner* runner) const;

  // Compresses up to about `max_raw_bytes` of entries from the start of `range` into an object,
  // uploads it, and reads it back.
  Result<ObjectComparison> upload_object(const ArchiveForks& forks, const HistorySource& source,
                                         PositionRange range, uint64_t block_bytes,
                                         uint64_t max_raw_bytes, TaskRunner* runner);
  // The same for all of `range`. `handle_object` may be empty.
  Status upload_range(
      const ArchiveForks& forks, const HistorySource& source, PositionRange range,
      uint64_t block_bytes, uint64_t max_raw_bytes, TaskRunner* runner,
      const std::function<void(PositionRange, const ObjectComparison&)>& handle_object = {});
  // Fails with EBADMSG if `file` was uploaded to another directory than that of `object`.
  Result<SegmentReader> open_object(std::shared_ptr<const File> file,
                                    const ArchiveObject& object) const;
  // Downloads `object`, and compares its `range` with `source`. Fails
  // with kUnavailableObjectError if it is damaged too. If both have request hashes, the entries
  // before `range` must be equal too, and with `ignores_times` the entries' times may differ.
  Result<ObjectComparison> compare_object(const ArchiveObject& object, const HistorySource& source,
                                          TaskRunner* runner, bool ignores_times = false) const;
  // Downloads `object`. Fails with EBADMSG if it is damaged.
  Status verify_object(const ArchiveObject& object, TaskRunner* runner) const;
  // Downloads only the end of the object.
  Result<Hash128> read_trailer_hash(const std::string& key, TaskRunner* runner) const;

 private:
  struct TimeMark {
    int64_t time_s = 0;
    uint64_t log_id = 0;
    Position position;
  };

  std::string format_time_mark_key(const TimeMark& mark) const;
  std::string get_log_directory(uint64_t log_id) const;
  Result<Bytes> download_object(const std::string& key, TaskRunner* runner) const;
  Result<ObjectComparison> compare_content(const ArchiveObject& object, Bytes content,
                                           const HistorySource& source, bool ignores_times) const;
  Result<ArchiveForks> list_forks(TaskRunner* runner) const;

  const std::shared_ptr<ObjectStore> store_;
  const std::string cluster_id_;
  const EntryHasher hasher_;
  std::mutex time_mark_mutex_;
  TimeMark last_time_mark_;
  std::atomic<uint64_t> uploaded_bytes_ = 0;
  mutable std::atomic<uint64_t> compared_bytes_ = 0;
};

}  // namespace cidrel
