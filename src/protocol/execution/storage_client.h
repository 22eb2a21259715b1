#pragma once

#include <deque>
#include <functional>
#include <optional>
#include <vector>

#include "base/bytes.h"
#include "base/log_point.h"
#include "base/result.h"
#include "protocol/execution/digest_history.h"

namespace cidrel {

struct StorageEvent;
struct StorageQueues;

// What changes with nearly every entry.
struct StorageProgress {
  LogIndex final_index;
  Position commit_position;
  bool has_space = true;
  bool accepts_shrinking_writes = false;
  std::optional<uint64_t> wait_progress;  // Set while the next entry is blocked.
  bool is_discard_prepared = false;
  uint64_t executed_bytes = 0;     // Counts the payloads.
  uint64_t transferred_bytes = 0;  // See Application::get_transferred_bytes().
  uint32_t id_loss_count = 0;
  LogIndex position_conflict_index;  // See Application::get_position_conflict_index().
  StateDigest digest;                // See Application::compute_committed_digest().
  bool needs_execution_pause = false;
  bool operator==(const StorageProgress&) const = default;
};

// What changes rarely. The fields are the results of the functions of Application.
struct StorageSummary {
  CheckpointPoint checkpoint;
  StateDigest digest;
  Position oldest_position;
  std::optional<CheckpointPoint> transferred_checkpoint;
  std::optional<Bytes> control_payload;
  LogIndex log_save_index;
  LogIndex foreign_end_index;
};

// The ordering thread's end of the StorageQueues (journal/execution-thread.md). No call waits. The
// getters reflect the events received so far, and this object's own rollbacks at once.
class StorageClient {
 public:
  static constexpr size_t kMaxPendingEntries = 1024;

  // The StorageServer of `queues` exists already. `wake_server` is called when there are new
  // requests; unless `is_urgent`, they may wait a millisecond.
  explicit StorageClient(
      StorageQueues& queues, std::function<void(bool is_urgent)> wake_server = [](bool) {});

  // The owner calls it before Replica::poll. An Error is the storage's, and is fatal.
  Status receive_events();
  // No request leaves before this call.
  void send_requests(MonotonicTime now);

  LogIndex get_submitted_index() const { return submitted_index_; }
  LogIndex get_executed_index() const { return executed_index_; }
  LogIndex get_collected_index() const { return collected_index_; }
  // The newest entry that the application has made final.
  LogIndex get_final_index() const { return progress_.final_index; }
  Position get_commit_position() const { return progress_.commit_position; }
  // The position at `index` if that is the final index and the server has reported it, or 0.
  Position get_position_at(LogIndex index) const {
    return index == reported_final_index_ ? progress_.commit_position : Position();
  }
  bool has_space() const { return progress_.has_space; }
  bool needs_execution_pause() const { return progress_.needs_execution_pause; }
  bool accepts_shrinking_writes() const { return progress_.accepts_shrinking_writes; }
  bool is_blocked() const { return progress_.wait_progress.has_value(); }
  uint64_t get_wait_progress() const { return progress_.wait_progress.value_or(0); }
  uint64_t get_executed_bytes() const { return progress_.executed_bytes; }
  uint64_t get_transferred_bytes() const { return progress_.transferred_bytes; }
  uint32_t get_id_loss_count() const { return progress_.id_loss_count; }
  LogIndex get_position_conflict_index() const { return progress_.position_conflict_index; }
  const StorageSummary& get_summary() const { return summary_; }
  // The newest last.
  const std::deque<StateDigest>& get_recent_digests() const { return digests_; }
  const DigestHistory& get_digest_history() const { return digest_history_; }

  bool accepts_payload(ByteView payload) const;
  uint64_t count_max_writes(ByteView payload) const;
  bool has_capacity() const {
    return submitted_index_ - collected_index_ < kMaxPendingEntries && !is_queue_full_;
  }
  // `point` follows the submitted index.
  void submit(const LogPoint& point, const SharedBytes& payload, bool needs_results);
  // Returns the results of the entry after the collected index, which must have been executed.
  Bytes collect_results();
  // Returns the number of undone entries that were known to be executed.
  uint64_t roll_back(LogIndex index);

  // A full queue drops these three, so the caller repeats them while the need lasts.
  void set_commit_point(LogIndex index, View view);
  void request_checkpoint() { needs_checkpoint_ = true; }
  void request_state_transfer(LogIndex minimum_index, const std::vector<ReplicaIndex>& sources,
                              Position max_gap_position, bool is_log_empty,
                              Position last_held_position);

  // See Application::confirm_log_execution(). A call that repeats the previous one sends nothing.
  void confirm_log_execution();
  // Continues after the transferred checkpoint, if there is one, and returns it.
  std::optional<CheckpointPoint> adopt_transferred_checkpoint();
  // See Application::require_id_loss_count(). It precedes each entry that is submitted later.
  void require_id_loss_count(uint32_t count, const std::vector<ReplicaIndex>& sources);
  // See Application::stage_replacement(). The caller repeats it before each prepare_discard().
  void stage_replacement(LogIndex minimum_index, const std::vector<ReplicaIndex>& sources);
  // See Application::prepare_discard(). The caller repeats it until it returns true.
  bool prepare_discard();
  // The replica keeps its log after all. A commit implies this.
  void cancel_discard();
  bool is_preparing_discard() const {
    return is_preparing_discard_ && !progress_.is_discard_prepared;
  }
  // Continues from the empty state. The old checkpoint is on disk while is_discarding() is true.
  void discard_state();
  bool is_discarding() const { return is_discarding_; }

 private:
  struct PendingRollback {
    uint64_t generation = 0;
    LogIndex index;
  };

  void handle_event(const StorageEvent& event);
  void restart_at(const CheckpointPoint& checkpoint);

  StorageQueues& queues_;
  std::function<void(bool)> wake_server_;

  uint64_t generation_ = 0;
  uint64_t restart_generation_ = 0;  // Earlier events describe a state that has been replaced.
  // Those that no event has confirmed. Both fields ascend.
  std::deque<PendingRollback> pending_rollbacks_;
  LogIndex submitted_index_;
  LogIndex executed_index_;
  LogIndex collected_index_;
  LogIndex commit_point_;
  std::deque<std::pair<LogIndex, Bytes>> results_;  // Received, and not yet collected.

  StorageProgress progress_;
  LogIndex reported_final_index_;  // restart_at() sets `progress_.final_index` in advance.
  StorageSummary summary_;
  std::deque<StateDigest> digests_;
  DigestHistory digest_history_;
  Status status_;
  std::optional<LogIndex> confirmed_index_;  // By confirm_log_execution(), since the last summary.
  // The arguments of the last require_id_loss_count().
  uint32_t required_id_loss_count_ = 0;
  std::vector<ReplicaIndex> id_loss_sources_;
  // Those of the last stage_replacement().
  std::pair<LogIndex, std::vector<ReplicaIndex>> replacement_;

  bool has_urgent_request_ = false;  // Among the staged ones.
  bool is_queue_full_ = false;
  bool is_preparing_discard_ = false;
  bool is_discarding_ = false;
  bool needs_checkpoint_ = false;
  MonotonicTime next_checkpoint_request_time_;
};

}  // namespace cidrel
