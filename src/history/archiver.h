#pragma once

#include <array>

#include "disk/io_scheduler.h"
#include "history/background_job.h"
#include "history/history_archive.h"
#include "history/segment_catalog.h"

namespace cidrel {

// Advances the catalog's archived position, over entries that this replica has downloaded from the
// archive and compared with its own. A round lists the archive, and then either compares the next
// objects or uploads the next gap, on several connections.
//
// Replica 0 uploads at once. Replica `i` uploads only what has stayed out of the archive for a time
// proportional to `i`, and goes on until it sees another's upload.
class Archiver {
 public:
  // `local_source` is thread-safe, and never reads the archive.
  Archiver(HistoryArchive& archive, SegmentCatalog& catalog, HistorySource local_source,
           LogIdentitySource get_log_identity, const HistoryOptions& options,
           ReplicaIndex replica_index, TaskRunnerFactory& runner_factory);

  // Entries after `durable_position` wait for `archive_delay`. Returns the time of the next call.
  MonotonicTime poll(MonotonicTime now, Position durable_position, Position last_position);
  // Drops the round's results. Returns false while background work is still running.
  bool cancel_round();
  // A TrimCheck. Thread-safe. Stored entries that the archive has lost are then uploaded again.
  Status check_archived(Position last_position, TaskRunner& runner);
  // Thread-safe, and blocks. Makes the archived positions before the oldest segment count as
  // trimmed, and returns whether there were any.
  Result<bool> recover_first_position(Position durable_position);
  bool is_failing() const { return is_failing_ || scrub_job_.is_failing(); }

 private:
  struct Round {
    ArchiveForks forks;
    std::vector<ArchiveObject> objects;  // Consecutive. One without a key is to be uploaded.
  };
  // An archived object that is of no use.
  struct Rejection {
    PositionRange range;
    bool has_other_entries = false;
  };
  struct Worker {
    bool is_busy = false;
    std::unique_ptr<TaskRunner> runner;
  };

  Position get_archived_position() const;
  void update_backlog(MonotonicTime now, Position durable_position);
  void start_round(Position due_position, Position last_position);
  // These four block, on the planner's thread.
  Result<Round> plan_round(Position due_position, Position last_position,
                           std::optional<Rejection> rejection);
  Status add_fork_of_idle_log(const LogIdentity& log, Position first);
  Status check_previous_entry(const ArchiveForks& forks, Position first, bool needs_fork);
  Result<std::vector<ArchiveObject>> split_into_objects(PositionRange range) const;
  void start_task(Worker& worker);
  void finish_task(size_t index, Result<Position> result);
  void record_failure(const Error& error);
  bool is_idle() const;

  HistoryArchive& archive_;
  SegmentCatalog& catalog_;
  const HistorySource local_source_;
  const LogIdentitySource get_log_identity_;
  const HistoryOptions options_;
  const uint64_t object_bytes_;
  const uint64_t takeover_round_count_;
  uint64_t waited_round_count_ = 0;   // Used by the planner's thread.
  uint64_t idle_checked_log_id_ = 0;  // Used by the planner's thread.
  std::atomic<bool> has_lost_objects_ = false;

  IoBacklog backlog_{catalog_.get_file_system().get_io_scheduler(), TaskPriority::kArchive};
  Position sampled_position_;
  std::optional<MonotonicTime> sample_time_;
  Duration previous_lag_{};

  Round round_;
  // One for each started task: the position through which its object is now known to be archived.
  std::vector<std::optional<Result<Position>>> results_;
  size_t verified_count_ = 0;
  Position verified_position_;  // Until the planner has stored it in the catalog.
  std::optional<Rejection> rejection_;
  bool needs_pause_ = false;
  bool is_failing_ = false;
  MonotonicTime next_round_time_;
  std::optional<Position> seen_archived_position_;
  MonotonicTime progress_time_;

  BackgroundJob scrub_job_;
  Worker planner_;
  std::array<Worker, kArchiveConnectionCount> workers_;
};

}  // namespace cidrel
