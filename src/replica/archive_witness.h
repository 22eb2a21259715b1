#pragma once

#include <memory>
#include <optional>
#include <string>

#include "base/task_runner.h"
#include "history/history.h"
#include "protocol/recovery/commit_witnesses.h"

namespace cidrel {

class HistoryArchive;

// Reads the last intact archived entry of the replica's log in the background, once for each
// request, and compares it with the history as soon as that reaches its position. It retries while
// the archive is unreachable.
class ArchiveWitness {
 public:
  ArchiveWitness(std::shared_ptr<ObjectStore> store, const std::string& cluster_id,
                 History& history, TaskRunnerFactory& runner_factory);
  ~ArchiveWitness();

  void handle_request(ArchiveRequest request);
  // `log_id` is 0 while it can still change. Call it in every iteration.
  const ArchiveEvidence& poll(MonotonicTime now, LogId log_id, Position commit_position);

 private:
  struct ArchivedEntry {
    Position position;  // 0 if the archive has no entry of the log.
    HistoryPage page;
    std::optional<Hash128> request_hash;
  };
  enum class Comparison : uint8_t { kPending, kDiffers, kDoesNotDiffer };

  // These two block, on the runner.
  Result<ArchivedEntry> read_last_entry(LogId log_id) const;
  Comparison compare_entry(const ArchivedEntry& entry) const;
  void start_read();
  void start_comparison();
  void record_comparison(Comparison comparison);

  const std::unique_ptr<HistoryArchive> archive_;
  const std::string cluster_id_;
  History& history_;
  ArchiveEvidence evidence_;
  std::optional<ArchivedEntry> entry_;
  MonotonicTime wait_deadline_;
  MonotonicTime next_attempt_time_;
  bool is_busy_ = false;
  bool is_enabled_ = false;
  bool needs_new_entry_ = false;
  std::unique_ptr<TaskRunner> runner_;  // Destroyed first, because its tasks use the other members.
};

}  // namespace cidrel
