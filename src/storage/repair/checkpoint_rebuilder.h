#pragma once

#include <atomic>

#include "storage/checkpoint/state_file.h"
#include "storage/repair/run_repair.h"
#include "storage/transfer/state_transfer.h"

namespace cidrel {

// Writes all of `table`, which does not change meanwhile, to new state files of about `file_bytes`.
// Blocks.
Result<std::vector<CheckpointFile>> write_whole_table(const StateTable& table,
                                                      const StateFileTarget& target,
                                                      uint64_t file_bytes);

// Why a damaged checkpoint could not be rebuilt.
struct RebuildFailure {
  bool lacks_only_request_ids = false;  // Then a restore can still use it.
  std::string description;
};

// Rebuilds the damaged files of the published checkpoint from the history, in the background, when
// no peer can replace them. It changes no file unless it has an identical copy. Not thread-safe.
//
// A deduplication run needs only the writes of its own positions. A state file needs every write.
class CheckpointRebuilder {
 public:
  // See rebuild_checkpoint().
  using ReplayFunction = std::function<Result<Manifest>(const HistorySource&, const Manifest&)>;
  // Gets nothing if the damaged files have been repaired under their own names.
  using Completion = std::function<void(const std::optional<FetchedCheckpoint>&)>;

  CheckpointRebuilder(RunRepairEnvironment environment, History& history, ReplayFunction replay,
                      Duration retry_delay, TaskRunnerFactory& runner_factory);

  // Call it periodically while the need lasts. `damaged_names` may include intact files. With
  // `must_keep_manifest`, only repairs under the same names count.
  void start_due_attempt(MonotonicTime now, std::set<std::string> damaged_names,
                         bool must_keep_manifest, Completion completion);
  // Call it when the need has ended.
  void cancel();

  Duration get_retry_delay() const { return retry_delay_; }
  const std::optional<RebuildFailure>& get_failure() const { return failure_; }

 private:
  struct Attempt {
    CheckpointPin manifest;
    std::set<std::string> damaged_names;
    bool must_keep_manifest = false;
    uint64_t generation = 0;
  };
  struct Outcome {
    std::optional<FetchedCheckpoint> replacement;
    std::optional<RebuildFailure> failure;
  };

  // These run in the background.
  Outcome run_attempt(const Attempt& attempt) const;
  Outcome repair_runs(const Attempt& attempt, const HistorySource& history,
                      const HistorySource& unproven_history) const;
  bool is_damaged(const Attempt& attempt, const CheckpointFile& file) const;

  const RunRepairEnvironment environment_;
  History& history_;
  const ReplayFunction replay_;
  const Duration retry_delay_;

  std::atomic<uint64_t> generation_ = 0;  // Counts the calls of cancel().
  bool is_running_ = false;
  std::optional<MonotonicTime> start_time_;  // Until the next attempt has been scheduled.
  MonotonicTime next_attempt_time_;
  std::optional<RebuildFailure> failure_;
  std::unique_ptr<TaskRunner> runner_;
};

}  // namespace cidrel
