#pragma once

#include <array>
#include <map>
#include <memory>
#include <optional>
#include <string>

#include "base/completion_estimator.h"
#include "base/metrics.h"
#include "base/rate_limiter.h"
#include "history/history.h"
#include "storage/transfer/omitted_source_client.h"
#include "storage/transfer/source_selector.h"

namespace cidrel {

struct TransferProgress {
  std::optional<ReplicaIndex> source;
  LogIndex checkpoint_index;
  uint64_t total_bytes = 0;  // Of the checkpoint.
  uint64_t missing_bytes = 0;
  CompletionEstimator estimator;  // Of `missing_bytes`.
  bool is_fetching_history = false;
  uint64_t finished_round_count = 0;
  bool has_staging_ended =
      false;               // See TransferRequest::only_stages_files. A full disk ends it too.
  std::string last_error;  // Empty once a later step has succeeded.
};

// A peer's checkpoint, whose files are durable in the store. Its owner adopts it, or retires
// `new_files`. The other files are shared with an earlier checkpoint.
struct FetchedCheckpoint {
  CheckpointPin manifest;
  std::vector<CheckpointFile> new_files;
  bool replaces_damage = false;  // Then it is of use even if it is not ahead of the local state.
  bool has_history_gap = false;  // See History::has_skipped_entries().
};

// Fetches a peer's checkpoint in the background. Not thread-safe.
//
// A round pins a checkpoint and downloads the files and the history that are not here yet. A long
// round ends with a checkpoint that is too old, so rounds repeat until one ends at or after the
// latest minimum index, and further while they are long and shrinking. Every failure leads to a new
// round, with another source if there is one.
class StateTransfer {
 public:
  StateTransfer(DownloadEnvironment environment, History& history,
                TaskRunnerFactory& runner_factory);

  // Starts a transfer, or updates the one under way.
  void request(TransferRequest request);
  // Stops the transfer. Its staged files remain for a later one.
  void cancel();
  // A download leaves this much of the disk free, unless all of its files fit.
  void set_min_free_bytes(uint64_t byte_count) { min_free_bytes_ = byte_count; }
  // Starts to remove the staged files. Returns false if they may still be in use.
  bool remove_staged_files();
  // The source of the checkpoint that TransferRequest::only_stages_files has completed, until a
  // later round has pinned another.
  std::optional<ReplicaIndex> find_staged_source() const {
    return staged_checkpoint_ ? std::optional(staged_checkpoint_->source) : std::nullopt;
  }
  void forget_staged_checkpoint() { staged_checkpoint_.reset(); }

  // Call it after each task completion, and at the returned time.
  MonotonicTime poll(MonotonicTime now);
  // Returns, once, the result of a transfer.
  std::optional<FetchedCheckpoint> take_fetched() { return std::exchange(fetched_, std::nullopt); }

  // An Error once the local history has turned out not to be a prefix of the source's.
  const Status& get_fatal_status() const { return fatal_status_; }
  bool is_active() const { return request_.has_value(); }
  const TransferProgress& get_progress() const { return progress_; }
  // See Application::get_transferred_bytes(). Files count only while no history is being fetched,
  // since the two arrive in parallel.
  uint64_t get_transferred_bytes() const {
    return history_.get_fetched_staging_bytes() + bytes_without_history_;
  }
  void report_metrics(MetricSink& sink) const;

 private:
  // Different files are downloaded in parallel, to overlap the source's, the network's and the
  // local disk's work. A worker without a file fetches later chunks of another's.
  static constexpr size_t kWorkerCount = 4;

  struct Worker {
    std::shared_ptr<FileDownload> download;
    uint64_t offset = 0;
    uint64_t size = 0;
    // By offset. A chunk is unset while it is in flight.
    std::map<uint64_t, std::optional<Bytes>> prefetched_chunks;
    bool is_busy = false;
    std::unique_ptr<TaskRunner> runner;
  };

  // A replica with an empty log gives up no copy by adopting a checkpoint. So it votes first, and
  // the History fetches the older entries afterwards.
  bool is_history_deferred() const;
  bool has_busy_worker() const;
  // Runs `work` on `worker`. A failure ends the round, and success is passed to `completion`.
  template <typename Work, typename Completion>
  void submit(Worker& worker, Work work, Completion completion);
  void handle_round_error(const Error& error);
  void start_round();
  MonotonicTime start_download_steps(MonotonicTime now);
  void start_file_step(Worker& worker);
  void start_prefetch(Worker& idle_worker);
  void finish_round(MonotonicTime now);
  void abandon_round();

  OmittedSourceClient client_;
  const DownloadEnvironment environment_;  // Its calls pass through `client_`.
  History& history_;
  SourceSelector selector_;  // Used only by the first worker's tasks.
  std::optional<TransferRequest> request_;
  std::optional<DownloadPlan> plan_;
  std::optional<SourceSelector::Choice> staged_checkpoint_;
  Position checked_position_;  // This plan has staged the history through it within the limit.
  uint64_t round_number_ = 0;
  LogIndex downloaded_index_;
  std::optional<LogIndex> fetched_index_;  // Of the previous transfer, if that has finished.
  bool is_prefix_compared_ = false;
  Status fatal_status_;
  bool has_failed_ = false;
  MonotonicTime round_start_time_;
  Duration last_round_time_ = Duration::max();  // Of the last finished round.
  MonotonicTime next_round_time_;
  RateLimiter rate_limiter_;
  std::optional<FetchedCheckpoint> fetched_;
  TransferProgress progress_;
  uint64_t min_free_bytes_ = 0;
  uint64_t received_bytes_ = 0;
  uint64_t bytes_without_history_ = 0;  // Of `received_bytes_`.
  uint64_t finished_count_ = 0;
  std::array<Worker, kWorkerCount> workers_;
};

}  // namespace cidrel
