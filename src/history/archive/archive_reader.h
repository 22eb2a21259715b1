#pragma once

#include <list>
#include <map>
#include <mutex>

#include "history/archive/history_archive.h"

namespace cidrel {

class ForkAudit;
class SegmentCatalog;

// By default, a reader serves only proven entries, and reports only recorded gaps as trimmed.
struct ArchiveReadPolicy {
  bool has_expiry = false;  // A gap counts as trimmed, unless it is too recent to have expired.
  // The gap before the oldest object counts as trimmed, because the caller checks it.
  bool skips_initial_gap = false;
  bool allows_unproven = false;  // The caller compares the entries with a hash.
};

// Reads entries from an archive. It downloads only the blocks that a read needs, and more for a
// reader that has been sequential, and caches them. Thread-safe.
class ArchiveReader {
 public:
  // Without `runner_factory`, every read waits. An object that contradicts the branches of
  // `catalog` counts as damaged. A read fails while `audit` has yet to cover its position.
  ArchiveReader(const HistoryArchive& archive, LogIdentitySource get_log_identity,
                TaskRunnerFactory* runner_factory = nullptr,
                const SegmentCatalog* catalog = nullptr, ForkAudit* audit = nullptr,
                ArchiveReadPolicy policy = {});
  ~ArchiveReader();

  // Returns no entry after `last_position`. A position in a recorded gap is trimmed, and any
  // other that is absent fails with kUnavailableObjectError. A request that cannot wait starts the
  // download, and gets a page with `is_loading` until that has ended.
  Result<HistoryPage> read(const HistoryReadRequest& request, Position last_position);
  // Forgets the failures that no reader has come back for. Call it often.
  void expire_outcomes(MonotonicTime now);
  // For a history that is discarded.
  void clear_cache();

 private:
  class ObjectFile;
  struct Block {
    PositionRange range;
    bool ends_object = false;
    Bytes entries;
    LogBranches branches;
    std::optional<HashPoint> hash_point;  // Directly before `range`.
  };
  struct Download {
    HistoryReadRequest request;  // What the cache lacks.
    uint64_t read_ahead_bytes = 0;
    Position last_position;
    uint64_t generation = 0;
  };
  struct ListedObject : ArchiveObject {
    std::shared_ptr<const ObjectFile> index;  // Once its index has been downloaded.
  };
  struct Loader {
    std::optional<Position> position;  // Set while it is busy.
    PositionRange range;               // The blocks that it has reserved.
    std::unique_ptr<TaskRunner> runner;
  };

  // These two need the mutex. The first returns nothing once `page` is complete.
  std::optional<Download> read_cached_blocks(const HistoryReadRequest& request, HistoryPage& page);
  void start_download(const Download& download);
  // These two block. The pointers are null on a reader's thread. The page is trimmed, or empty.
  Result<HistoryPage> run_download(const Download& download, Loader* loader, TaskRunner* runner);
  Status download_blocks(const ListedObject& object, const Download& download, Loader* loader,
                         TaskRunner* runner);
  // For a `gap` from the requested position to the next object. Returns a trimmed page, or fails.
  Result<HistoryPage> explain_gap(const ArchiveForks& forks, PositionRange gap,
                                  TaskRunner* runner) const;
  // False if the archived entry before the missing `position` is too recent, or if the oldest
  // object would have expired first.
  Result<bool> may_be_expired_gap(const ArchiveForks& forks, Position position,
                                  TaskRunner* runner) const;
  // The page is empty if no object with `position` is readable.
  Result<HistoryPage> download_entry(const ArchiveForks& forks, Position position,
                                     TaskRunner* runner) const;
  std::vector<ListedObject> find_objects(Position position);
  void add_objects(const std::vector<ArchiveObject>& objects, const Download& download);
  // Chooses consecutive blocks that nobody has or loads, and assigns them to `loader`. Returns none
  // if another loader has got there first.
  std::span<const SegmentBlock> reserve_blocks(const SegmentReader& reader, Position last_position,
                                               const Download& download, Loader* loader);

  const HistoryArchive& archive_;
  const LogIdentitySource get_log_identity_;
  const SegmentCatalog* const catalog_;
  ForkAudit* const audit_;
  const ArchiveReadPolicy policy_;
  MonotonicTime expiry_time_;  // Used by the caller of expire_outcomes().
  std::mutex mutex_;
  uint64_t generation_ = 0;
  std::list<Block> blocks_;  // The most recently used first.
  uint64_t block_bytes_ = 0;
  std::list<ListedObject> objects_;                   // The most recently listed first.
  std::map<Position, Result<HistoryPage>> outcomes_;  // Of downloads that yielded no block.
  std::vector<Loader> loaders_;
};

}  // namespace cidrel
