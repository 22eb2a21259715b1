#pragma once

#include <deque>
#include <memory>
#include <string>

#include "protocol/execution/application.h"
#include "state/executor.h"
#include "state/program_identity.h"
#include "storage/blocked_time.h"
#include "storage/checkpoint/checkpoint_loader.h"
#include "storage/checkpoint/checkpointer.h"
#include "storage/checkpoint/state_hash_log.h"
#include "storage/checkpoint/storage_environment.h"
#include "storage/checkpoint_exchange.h"
#include "storage/log_saver.h"
#include "storage/repair/checkpoint_rebuilder.h"
#include "storage/space_monitor.h"

namespace cidrel {

enum class StorageLifecycle {
  kRepairing,  // Files of the checkpoint are damaged, so the state cannot be loaded.
  kLoading,    // The state table is being read in the background.
  kServing,
  kRewriting,   // A state file is damaged, so execution pauses while the table is written again.
  kDiscarding,  // Entries are executed, but no checkpoint is published until the old history is
                // gone.
};

// The Application of a replica: the executor, the deduplication index, the history and their
// checkpoints. See docs/storage.md. It belongs to the execution thread.
class StorageEngine final : public Application, private CommitObserver {
 public:
  // Loads the checkpoint, and blocks. If that is damaged, execution waits for its repair.
  static Result<std::unique_ptr<StorageEngine>> open(const StorageEnvironment& environment,
                                                     const StorageOptions& options,
                                                     const DedupOptions& dedup_options,
                                                     const HistoryOptions& history_options);
  ~StorageEngine() override;

  void register_methods(RpcRegistry& registry);
  Result<MonotonicTime> poll(MonotonicTime now) override;
  void prefetch(const SharedBytes& payload) override;
  void prepare_in_background(std::vector<SharedBytes> payloads) override;
  void cancel_preparation() override { executor_.cancel_preparation(); }
  bool execute(const LogPoint& point, const SharedBytes& payload, Bytes* results) override;
  bool accepts_payload(ByteView payload) const override;
  uint64_t get_wait_progress() const override;
  bool needs_execution_pause() const override { return exchange_.needs_execution_pause(); }
  void commit(LogIndex index, View view) override;
  void roll_back(LogIndex index) override;
  CheckpointPoint get_checkpoint() const override { return checkpointer_.get_checkpoint(); }
  void request_checkpoint() override { is_checkpoint_requested_ = true; }
  Position get_oldest_position() const override { return history_->get_oldest_position(); }
  Position get_commit_position() const override { return executor_.get_committed().position; }
  bool has_space() const override { return space_monitor_.has_space(); }
  bool accepts_shrinking_writes() const override {
    return space_monitor_.accepts_shrinking_writes();
  }
  LogIndex get_log_save_index() const override { return log_saver_.get_save_index(); }
  void confirm_log_execution(LogIndex save_index, LogIndex executed_index) override {
    log_saver_.confirm_execution(save_index, executed_index);
  }
  void limit_history_gap(Position max_position, bool is_log_empty,
                         Position last_held_position) override {
    exchange_.limit_history_gap(max_position, is_log_empty, last_held_position);
  }
  uint64_t count_max_writes(ByteView payload) const override;
  std::optional<Bytes> propose_control_payload() override;
  LogIndex get_position_conflict_index() const override;
  StateDigest get_newest_digest() const override { return newest_digest_; }
  StateDigest compute_committed_digest() const override {
    const StateSummary& summary = executor_.get_committed();
    return {summary.point.index, summary.compute_state_hash()};
  }
  void request_state_transfer(LogIndex minimum_index,
                              const std::vector<ReplicaIndex>& sources) override;
  uint64_t get_transferred_bytes() const override { return exchange_.get_transferred_bytes(); }
  std::optional<CheckpointPoint> get_transferred_checkpoint() const override;
  std::optional<CheckpointPoint> take_transferred_checkpoint() override;
  LogIndex get_foreign_end_index() const override { return foreign_end_index_; }
  uint32_t get_id_loss_count() const override { return id_loss_count_; }
  void require_id_loss_count(uint32_t count, const std::vector<ReplicaIndex>& sources) override;
  bool has_damaged_checkpoint() const {
    return lifecycle_ == StorageLifecycle::kRepairing || rebuilder_.get_failure();
  }
  void stage_replacement(LogIndex minimum_index,
                         const std::vector<ReplicaIndex>& sources) override {
    exchange_.stage_replacement(minimum_index, sources, commit_view_, get_local_state());
  }
  bool prepare_discard() override {
    const bool is_history_prepared = history_->prepare_discard();
    exchange_.set_staging_paused(!is_history_prepared);
    return is_history_prepared && !exchange_.awaits_replacement();
  }
  // See CheckpointExchange::request_staging_space(). Thread-safe.
  void request_staging_space() { exchange_.request_staging_space(); }
  void discard_state() override;

  // The newest entry that the checkpoint or a hash of an earlier process covers.
  LogIndex get_hashed_index() const {
    return std::max(get_checkpoint().point.index, state_hash_log_->get_last_stored_index());
  }
  // For a clean stop, once execution has ended. Blocks.
  void close_state_hash_log() { state_hash_log_->close_files(); }
  // For a restore: see Deduplication::kDisabled.
  void disable_deduplication() { deduplication_ = Deduplication::kDisabled; }

  const StateSummary& get_committed_summary() const { return executor_.get_committed(); }
  CheckpointStore& get_checkpoint_store() { return *store_; }
  bool is_state_loaded() const { return has_table() && dedup_index_.is_loaded(); }
  History& get_history() const { return *history_; }
  uint64_t get_disk_reserve_bytes() const { return space_monitor_.get_disk_reserve_bytes(); }
  std::string describe_shortage() const { return space_monitor_.describe_shortage(); }
  std::string describe_transfer() const { return exchange_.describe_transfer(); }
  // Returns one line about the progress of a load of the filters, or nothing.
  const std::string& describe_load() const { return load_description_; }
  // Returns one line about the damaged checkpoint files, or nothing.
  std::string describe_damage() const;
  CheckpointRebuilder& get_rebuilder() { return rebuilder_; }
  const CheckpointRebuilder& get_rebuilder() const { return rebuilder_; }
  void report_metrics(MetricSink& sink) const;

 private:
  StorageEngine(const StorageEnvironment& environment, const StorageOptions& options,
                const DedupOptions& dedup_options, const HistoryOptions& history_options,
                std::unique_ptr<CheckpointStore> store, std::unique_ptr<History> history);

  void begin_writes(const LogPoint& point, ByteView payload) override;
  void handle_request_hash(Hash128 hash) override { history_->set_request_hash(hash); }
  void handle_write(Position position, int64_t wall_time_us, ByteView command,
                    uint32_t command_offset, ByteView reply) override;
  void handle_entry(const StateSummary& summary, ByteView mutations) override;
  bool has_table() const { return lifecycle_ >= StorageLifecycle::kServing; }
  bool keeps_discarded_ids() const { return id_loss_count_ < required_id_loss_count_; }
  std::optional<BlockCause> find_block_cause() const;
  void start_checkpoint();
  // Makes `manifest` the live state, with `table`.
  void install_state(const Manifest& manifest, std::unique_ptr<StateTable> table);
  // `old_table` has the effects of the manifest's first `shared_file_count` state files.
  void start_table_load(const CheckpointPin& manifest, std::unique_ptr<StateTable> old_table = {},
                        size_t shared_file_count = 0);
  void replace_table(std::unique_ptr<StateTable> table, const StateSummary& summary);
  CheckpointExchange::LocalState get_local_state() const;
  // The checkpoint is published and then adopted, or its new files are retired.
  void offer_transferred_checkpoint(const FetchedCheckpoint& fetched);
  void poll_log_saver();
  void publish_transferred_checkpoint();
  bool is_transferred_checkpoint_published() const {
    return transferred_ && !log_saver_.is_active() && !is_publishing_transferred_;
  }
  bool is_obsolete(const FetchedCheckpoint& fetched) const;
  CheckpointPoint adopt_transferred_checkpoint();
  void drop_transferred_checkpoint();
  void handle_merge_error(const Error& error);
  void report_damaged_dedup_files();
  void advance_repair(MonotonicTime now);
  void rewrite_state_files();
  void handle_rebuild(const std::optional<FetchedCheckpoint>& replacement);
  void report_load_progress(MonotonicTime now);
  void run_maintenance(MonotonicTime now);
  void supply_spare_chunk();

  const StorageOptions options_;
  const LogIdentitySource get_log_identity_;
  const std::function<bool()> is_log_verified_;
  const std::function<uint32_t()> get_cluster_execution_version_;
  TaskRunnerFactory& runner_factory_;
  const CommandTable commands_;
  const KeyHasher hasher_;
  const StateIdentity identity_;
  const ProgramIdentity program_identity_;
  std::unique_ptr<CheckpointStore> store_;
  std::unique_ptr<History> history_;
  DedupIndex dedup_index_;
  Executor executor_;
  LogSaver log_saver_{executor_, *history_};
  StateFileSet state_files_;
  Checkpointer checkpointer_;
  CheckpointExchange exchange_;
  CheckpointRebuilder rebuilder_;
  std::unique_ptr<StateHashLog> state_hash_log_;

  Deduplication deduplication_ = Deduplication::kEnabled;
  View commit_view_;
  BranchCursor branch_cursor_;
  bool is_entry_inherited_ = false;  // Of the entry being committed. See InheritedRange.
  uint64_t committed_log_bytes_ = 0;
  LogIndex last_started_index_;              // Of a checkpoint.
  uint32_t id_loss_count_ = 0;               // Of the live state. See Manifest::id_loss_count.
  bool may_have_uncounted_id_loss_ = false;  // Likewise.
  uint32_t required_id_loss_count_ = 0;
  std::vector<ReplicaIndex> id_loss_sources_;  // They have `required_id_loss_count_`.
  uint32_t execution_version_ = 1;  // The highest that the state had reached at a checkpoint.
  // The last entry of another program that only this replica's execution hashes let it execute.
  LogIndex foreign_end_index_;
  StateDigest newest_digest_;
  // At or after the last executed entry that a release before 0.3.0 has logged, or 0.
  LogIndex legacy_end_index_;
  Bytes committed_dedup_window_;                  // See Manifest::dedup_window.
  std::optional<FetchedCheckpoint> transferred_;  // Not yet adopted.
  bool is_publishing_transferred_ = false;
  uint64_t generation_ = 0;  // Counts replacements of the state.
  StorageLifecycle lifecycle_ = StorageLifecycle::kServing;
  BlockedTime blocked_time_;
  bool is_execution_blocked_ = false;
  bool is_checkpoint_requested_ = false;
  bool is_removing_files_ = false;
  bool is_preparing_chunk_ = false;
  bool is_writing_table_ = false;
  MonotonicTime next_maintenance_time_;
  MonotonicTime next_rewrite_time_;
  MonotonicTime load_start_time_ = kNever;
  MonotonicTime load_report_time_;
  std::string load_description_;
  MonotonicTime log_unverified_since_ = kNever;
  Status fatal_status_;

  // The runners are destroyed first, because their tasks use the members above.
  std::unique_ptr<TaskRunner> short_task_runner_;  // Measures space and touches memory.
  std::unique_ptr<TaskRunner> long_task_runner_;   // Loads and frees tables.
  std::unique_ptr<TaskRunner> preparation_runner_;
  std::unique_ptr<TaskRunner> removal_runner_;
  SpaceMonitor space_monitor_;
};

}  // namespace cidrel
