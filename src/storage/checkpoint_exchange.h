#pragma once

#include <string>
#include <vector>

#include "base/peer_order.h"
#include "storage/repair/scrubber.h"
#include "storage/transfer/checkpoint_source.h"
#include "storage/transfer/state_transfer.h"

namespace cidrel {

// Everything that moves checkpoint files between this replica and its peers: serving them, state
// transfer, and the repair of damage. Not thread-safe.
//
// When no peer has a copy of a damaged file, the whole checkpoint is replaced. The replica keeps
// executing while it downloads a peer's files. It then pauses execution, for a bounded time, so
// that the peer can take a checkpoint which is not behind this replica's state.
class CheckpointExchange {
 public:
  // The replica's progress, and whether it is still publishing, holding or loading a checkpoint
  // that take_fetched() returned.
  struct LocalState {
    LogIndex committed_index;
    LogIndex executed_index;
    bool is_installing = false;
    bool is_repairing = false;  // Nothing is executed until the damage is repaired.
    bool has_rebuild_failed = false;
    bool is_log_verified = true;  // See StorageEnvironment.
    // Unless it is empty, one of these peers' checkpoints must replace the state, even an intact
    // one.
    std::vector<ReplicaIndex> required_sources;
  };

  // `environment.staging_directory` is the parent of the directories that it uses.
  CheckpointExchange(const DownloadEnvironment& environment, PeerList peers, History& history,
                     TaskRunnerFactory& runner_factory);

  CheckpointSource& get_source() { return source_; }
  Scrubber& get_scrubber() { return scrubber_; }
  const Status& get_fatal_status() const { return transfer_.get_fatal_status(); }
  const Scrubber& get_scrubber() const { return scrubber_; }
  bool has_peers() const { return !peers_.is_empty(); }
  bool is_learner() const { return peers_.get_own_index() == kLearnerIndex; }

  // See Application::request_state_transfer().
  void request_transfer(LogIndex minimum_index, std::vector<ReplicaIndex> sources,
                        const LocalState& state);
  void limit_history_gap(Position max_position, bool is_log_empty, Position last_held_position) {
    last_held_position_ = last_held_position;
    requested_max_gap_position_ = max_position;
    is_log_empty_ = is_log_empty;
  }
  // See Application::stage_replacement().
  void stage_replacement(LogIndex minimum_index, std::vector<ReplicaIndex> sources,
                         View commit_view, const LocalState& state);
  // The history must be copied before a discard too, and takes its space first.
  void set_staging_paused(bool is_paused) { is_staging_paused_ = is_paused; }
  // For another file that must precede the discard, and does not fit. Removes the staged files
  // soon, unless the new log has only one source. Thread-safe.
  void request_staging_space() { needs_staging_space_ = true; }
  // False once its files are staged, or have turned out not to fit beside the current ones while
  // several sources have the new log.
  bool awaits_replacement() const {
    return staging_index_ && !transfer_.get_progress().has_staging_ended;
  }
  void cancel_transfer();
  void set_min_free_bytes(uint64_t byte_count) { transfer_.set_min_free_bytes(byte_count); }
  uint64_t get_transferred_bytes() const { return transfer_.get_transferred_bytes(); }
  // Call it periodically.
  void run_maintenance(MonotonicTime now, const LocalState& state);
  // Call it after each task completion, and at the returned time.
  MonotonicTime poll(MonotonicTime now) {
    return staging_index_ && is_staging_paused_ ? kNever : transfer_.poll(now);
  }

  // While this is true, the caller executes nothing.
  bool is_pausing_execution() const { return is_pausing_; }
  // True from the start of a replacement until no file is damaged, also between two attempts.
  bool needs_execution_pause() const { return needs_execution_pause_; }
  // Whether a file is damaged, and the latest attempts to copy it and to replace the checkpoint
  // have both failed.
  bool has_exhausted_peers() const;

  // See StateTransfer::take_fetched(). `replaces_damage` is set for a replacement.
  std::optional<FetchedCheckpoint> take_fetched();

  // Returns one line about the transfer under way, or nothing.
  std::string describe_transfer() const;
  void report_metrics(MetricSink& sink) const;

 private:
  void update_transfer(const LocalState& state);

  const TransferOptions options_;
  const PeerList peers_;
  LogIndex requested_index_;
  std::vector<ReplicaIndex> requested_sources_;
  std::optional<LogIndex> staging_index_;  // The committed index at the last stage_replacement().
  size_t staging_source_count_ = 0;
  bool is_staging_paused_ = false;
  // When the staged checkpoint is installed after a discard, unless a source answers first.
  MonotonicTime staged_install_time_ = kNever;
  bool is_staged_install_due_ = false;
  std::atomic<bool> needs_staging_space_ = false;
  Position requested_max_gap_position_ = kMaxPosition;
  Position last_held_position_ = kMaxPosition;
  bool is_log_empty_ = false;
  bool asks_other_members_ = false;  // For a replacement, once the peers have failed.
  bool is_replacing_ = false;
  bool is_repairing_ = false;  // See LocalState.
  bool is_pausing_ = false;
  bool needs_execution_pause_ = false;
  MonotonicTime pause_end_time_;
  MonotonicTime next_pause_time_;
  // Set while staged files may exist that no transfer uses.
  std::optional<MonotonicTime> cleanup_time_ = kNever;
  LogIndex idle_committed_index_;
  CheckpointSource source_;
  StateTransfer transfer_;
  Scrubber scrubber_;
};

}  // namespace cidrel
