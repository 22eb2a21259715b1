#pragma once

#include <array>

#include "base/peer_order.h"
#include "disk/io_scheduler.h"
#include "history/archive/archive_checker.h"
#include "history/archive/archive_inheritance.h"
#include "history/jobs/background_job.h"
#include "history/jobs/history_repair.h"

namespace cidrel {

// Advances the catalog's archived position, over entries that this replica has verified in the
// archive, by a download or by a receipt. A round lists the archive, and then either verifies the
// next objects or uploads the next gap, on several connections.
//
// Replica 0 uploads at once. Replica `i` uploads only what has stayed out of the archive for a time
// proportional to `i`, and goes on until it sees another's upload. It also takes over from an
// uploader that advances, but too slowly.
//
// After a change of the log, it first compares the objects of the previous log, as far as they are
// equal, and records that in a fork. It uploads only afterwards.
class Archiver {
 public:
  // `local_source` is thread-safe, and never reads the archive.
  Archiver(HistoryArchive& archive, SegmentCatalog& catalog, HistorySource local_source,
           ArchiveChecker& checker, const HistoryRepair& repair, ForkProver prover,
           LogIdentitySource get_log_identity, const HistoryOptions& options, PeerList peers,
           TaskRunnerFactory& runner_factory);

  // Entries after `durable_position` wait for `archive_delay`. Returns the time of the next call.
  MonotonicTime poll(MonotonicTime now, Position durable_position, Position last_position);
  // Drops the round's results. Returns false while background work is still running.
  bool cancel_round();
  bool is_failing() const { return is_failing_ || scrub_job_.is_failing(); }
  // The oldest position that is stored or archived. It follows an expiry or a declaration within
  // `archive_delay`. Thread-safe.
  Position get_first_readable_position() const;

 private:
  struct Round {
    ArchiveForks forks;
    std::vector<ArchiveObject> objects;  // Consecutive. One without a key is to be uploaded.
  };
  // An archived object that is of no use.
  struct Rejection {
    PositionRange range;
    uint64_t searched_log_id = 0;
    bool is_conflict = false;  // The searched log's own directory has other entries.
  };
  struct Worker {
    bool is_busy = false;
    std::unique_ptr<TaskRunner> runner;
  };

  Position get_archived_position() const;
  void update_backlog(MonotonicTime now, Position durable_position);
  // Returns the time at which the running tasks count as failed, or kNever once they do.
  MonotonicTime check_task_timeout(MonotonicTime now);
  void start_round(Position due_position, Position last_position);
  // These block, on the planner's thread.
  Result<Round> plan_round(Position due_position, Position last_position,
                           const std::optional<Rejection>& rejection);
  // Returns no objects once the catalog names `log`, or while the next entry is yet to be appended.
  Result<Round> plan_inheritance(const LogIdentity& log, Position last_position,
                                 const std::optional<Rejection>& rejection);
  Result<Round> plan_upload(const LogIdentity& log, Position due_position, Position last_position,
                            std::optional<Rejection> rejection);
  bool is_takeover_due(Position first, Position due_position);
  Status skip_lost_entries(Position first);
  Status check_previous_entry(const ArchiveForks& forks, Position first, bool needs_fork);
  Result<std::vector<ArchiveObject>> split_into_objects(PositionRange range) const;
  // These three block.
  bool may_entry_have_expired(Position position) const;
  Status scrub_archive(TaskRunner& runner);
  Result<Position> find_first_readable_position(TaskRunner& runner) const;
  void start_task(Worker& worker);
  void finish_task(size_t index, Result<Position> result);
  void record_failure(const Error& error);
  bool is_idle() const;

  HistoryArchive& archive_;
  SegmentCatalog& catalog_;
  const HistorySource local_source_;
  ArchiveChecker& checker_;
  const HistoryRepair& repair_;
  const LogIdentitySource get_log_identity_;
  const HistoryOptions options_;
  const uint64_t object_bytes_;
  const PeerList peers_;
  // These four are used by the planner's thread.
  ArchiveInheritance inheritance_;
  uint64_t waited_round_count_ = 0;   // Since the last new object.
  uint64_t lagging_round_count_ = 0;  // Waited for `takeover_position_`.
  Position takeover_position_;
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
  std::optional<MonotonicTime> task_deadline_;  // Each completion resets it.

  std::atomic<Position> first_readable_position_;

  BackgroundJob scrub_job_;
  BackgroundJob expiry_job_;
  Worker planner_;
  std::array<Worker, kArchiveConnectionCount> workers_;
};

}  // namespace cidrel
