#pragma once

#include <deque>
#include <functional>
#include <memory>

#include "history/history.h"
#include "protocol/log/stored_log.h"
#include "storage/checkpoint/state_file_set.h"

namespace cidrel {

// Turns the stream of committed mutations into published checkpoints, in order, without reading
// the live table. A checkpoint is published once its state file, its deduplication runs and the
// history through its position are durable. A full disk only delays it. Not thread-safe.
class Checkpointer {
 public:
  struct Dependencies {
    const StorageOptions& options;
    CheckpointStore& store;
    StateFileSet& state_files;
    DedupIndex& dedup_index;
    History& history;
    TaskRunnerFactory& runner_factory;
    const StoredLog* stored_log = nullptr;
  };

  explicit Checkpointer(const Dependencies& dependencies);

  // Drops the pending checkpoints and the buffered mutations. `manifest` is durable.
  void reset(const Manifest& manifest);
  // While suspended, no checkpoint is published.
  void set_suspended(bool is_suspended) { is_suspended_ = is_suspended; }

  void add_mutations(ByteView mutations) { buffer_->append(mutations); }
  // Whether the entries since the last checkpoint's start, through `summary`, hold more memory than
  // `checkpoint_memory_bytes`.
  bool exceeds_memory_bound(const StateSummary& summary) const;
  // Starts a checkpoint of the state after the mutations so far. `manifest` has no files yet.
  void start_checkpoint(Manifest manifest);
  size_t get_pending_count() const { return pending_.size(); }

  // Publishes a checkpoint that came from a peer, and passes the outcome to `completion`.
  void publish_transferred(const CheckpointPin& manifest, std::function<void(Status)> completion);

  // Returns the time of the next call. An Error is fatal.
  Result<MonotonicTime> poll(MonotonicTime now);

  const CheckpointPoint& get_checkpoint() const { return checkpoint_; }
  // Grows with each state file written and each checkpoint published.
  uint64_t get_step_count() const { return written_count_ + published_count_; }
  void report_metrics(MetricSink& sink) const;

 private:
  struct PendingCheckpoint {
    Manifest manifest;
    std::shared_ptr<MutationBuffer> buffer;
    // Each is set when its files are durable, and protects them from merges.
    CheckpointPin state_part;
    CheckpointPin dedup_part;
  };

  void write_state_part(const std::shared_ptr<PendingCheckpoint>& checkpoint);
  void publish_oldest();
  void handle_write_error(const Error& error);

  const StorageOptions& options_;
  CheckpointStore& store_;
  StateFileSet& state_files_;
  DedupIndex& dedup_index_;
  History& history_;
  const StoredLog* stored_log_;

  CheckpointPoint checkpoint_;
  StateSummary last_started_;
  std::shared_ptr<MutationBuffer> buffer_ = std::make_shared<MutationBuffer>();
  std::shared_ptr<MutationBuffer> spare_buffer_;
  std::deque<std::shared_ptr<PendingCheckpoint>> pending_;
  uint64_t generation_ = 0;
  bool is_suspended_ = false;
  bool is_writing_ = false;
  bool was_disk_full_ = false;
  MonotonicTime retry_time_;
  Status fatal_status_;
  uint64_t last_file_bytes_ = 0;
  uint64_t written_count_ = 0;
  uint64_t published_count_ = 0;
  IoBacklog backlog_;
  std::unique_ptr<TaskRunner> runner_;
};

}  // namespace cidrel
