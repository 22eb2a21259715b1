#pragma once

#include <atomic>

#include "storage/id_loss_check.h"
#include "storage/state_file.h"
#include "storage/state_transfer.h"

namespace cidrel {

// Writes all of `table`, which does not change meanwhile, to new state files of about `file_bytes`.
// Blocks.
Result<std::vector<CheckpointFile>> write_whole_table(const StateTable& table,
                                                      const StateFileTarget& target,
                                                      uint64_t file_bytes);

// Why a damaged checkpoint could not be rebuilt.
struct RebuildFailure {
  bool lacks_only_request_ids = false;  // Then accept_request_id_loss() makes it usable.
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

  CheckpointRebuilder(RunSalvageEnvironment environment, History& history, ReplayFunction replay,
                      Duration retry_delay, TaskRunnerFactory& runner_factory);

  // Call it periodically while the need lasts. `damaged_names` may include intact files. With
  // `must_keep_manifest`, only repairs under the same names count, unless a loss is accepted.
  void start_due_attempt(MonotonicTime now, std::set<std::string> damaged_names,
                         bool must_keep_manifest, Completion completion);
  // Call it when the need has ended.
  void cancel();
  // Lets the next attempt succeed without the request IDs that it cannot recover, unless
  // check_log_without_keys() fails.
  Status accept_request_id_loss(IdLossRequest request);
  bool is_loss_pending() const { return loss_request_ != nullptr; }
  bool is_running() const { return is_running_; }
  // Why the check has refused the last accepted loss, or nothing.
  const std::string& get_loss_refusal() const { return loss_refusal_; }
  // Of the last replacement checkpoint, which may not be published yet.
  uint32_t get_id_loss_count() const { return id_loss_count_; }

  Duration get_retry_delay() const { return retry_delay_; }
  const std::optional<RebuildFailure>& get_failure() const { return failure_; }

 private:
  struct Attempt {
    CheckpointPin manifest;
    std::set<std::string> damaged_names;
    bool must_keep_manifest = false;
    std::shared_ptr<const IdLossRequest> loss_request;
    uint64_t generation = 0;
  };
  struct Outcome {
    std::optional<FetchedCheckpoint> replacement;
    std::optional<RebuildFailure> failure;
    LostKeys lost_keys;  // Of `replacement`.
    std::string loss_refusal;
  };

  // These run in the background.
  Outcome run_attempt(const Attempt& attempt) const;
  Outcome salvage_runs(const Attempt& attempt, const HistorySource& history,
                       const HistorySource& unproven_history) const;
  bool is_damaged(const Attempt& attempt, const CheckpointFile& file) const;

  const RunSalvageEnvironment environment_;
  History& history_;
  const ReplayFunction replay_;
  const Duration retry_delay_;

  std::atomic<uint64_t> generation_ = 0;  // Counts the calls of cancel().
  bool is_running_ = false;
  std::shared_ptr<const IdLossRequest> loss_request_;  // Until its attempt has ended.
  std::string loss_refusal_;
  uint32_t id_loss_count_ = 0;
  std::optional<MonotonicTime> start_time_;  // Until the next attempt has been scheduled.
  MonotonicTime next_attempt_time_;
  std::optional<RebuildFailure> failure_;
  std::unique_ptr<TaskRunner> runner_;
};

}  // namespace cidrel
