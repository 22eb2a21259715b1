#pragma once

#include <deque>
#include <functional>
#include <memory>

#include "base/metrics.h"
#include "state/batch_queue.h"
#include "state/id_period_tracker.h"
#include "state/read_reply_cache.h"
#include "state/state_summary.h"
#include "state/stream_table.h"
#include "state/transaction.h"

namespace cidrel {

// Receives the writes of executed entries, in log order. The views last for the call.
class WriteObserver {
 public:
  virtual ~WriteObserver() = default;
  // Precedes the writes of an entry that has any.
  virtual void begin_writes(const LogPoint& /*point*/, ByteView /*payload*/) {}
  // `command` starts at `command_offset` in the entry's payload.
  virtual void handle_write(Position position, int64_t wall_time_us, ByteView command,
                            uint32_t command_offset, ByteView reply) = 0;
  // Follows each write, with StateSummary::request_hash through it.
  virtual void handle_request_hash(Hash128 /*hash*/) {}
};

// Receives the effects of committed entries.
class CommitObserver : public WriteObserver {
 public:
  // Follows the entry's writes. `mutations` is a concatenation (see record.h).
  virtual void handle_entry(const StateSummary& summary, ByteView mutations) = 0;
};

// The part of LOG.INFO's reply that describes this replica's history instead of the state.
struct LogExtent {
  Position first_position{1};  // That is stored or archived.
  Position archived_position;
};

enum class Deduplication {
  kEnabled,
  kDisabled,  // For a restore, which replays writes that are known to have taken effect.
};

// Executes batches speculatively, in place, and keeps each one's undo log until it commits. It is
// not thread-safe, and has the contracts of the same functions of Application.
class Executor {
 public:
  // Starts with the empty state. The arguments outlive the executor.
  Executor(const CommandTable& commands, const KeyHasher& hasher, DedupIndex& index,
           std::function<LogExtent()> get_log_extent = {});

  // Replaces the state, without undoing anything, and returns the old table, whose destruction may
  // take long. The caller resets the index, the streams, the closed pins and the periods.
  std::unique_ptr<StateTable> reset(std::unique_ptr<StateTable> table, const StateSummary& summary);

  void prefetch(const SharedBytes& payload) { queue_.push_payload(payload); }
  void prepare_in_background(std::vector<SharedBytes> payloads, TaskRunner& runner) {
    queue_.prepare_in_background(std::move(payloads), runner);
  }
  void cancel_preparation() { queue_.cancel_preparation(); }
  // Returns false, with no effect, while the index reads the disk.
  bool execute(const LogPoint& point, const SharedBytes& payload, Bytes* results,
               Deduplication deduplication = Deduplication::kEnabled);
  // Whether the last executed entry had a batch for which has_unknown_command() is true.
  bool has_skipped_unknown_command() const { return has_skipped_unknown_command_; }
  void commit(LogIndex index, CommitObserver& observer);
  // Reports the writes after the committed index, and commits nothing.
  void report_uncommitted_writes(WriteObserver& observer) const;
  // Returns null, or the memory of the undone entries, whose release may take long.
  std::shared_ptr<void> roll_back(LogIndex index);

  // Returns a control payload, unless `retention` is in force in the executed state.
  std::optional<Bytes> propose_retention(const DedupRetention& retention) const;
  // Returns a control payload if writes are being refused for lack of space, and the retention in
  // force would by now have expired more request IDs, had it been set earlier. With
  // `accepts_only_shrinking_writes`, later writes do not show that the refusals have ended.
  std::optional<Bytes> propose_forced_expiry(bool accepts_only_shrinking_writes = false) const;
  // Returns a control payload if the current IdPeriod should end.
  std::optional<Bytes> propose_period_end() const;
  // For a replay of the history of a state that has `window`: its writes then note each record that
  // they superseded there.
  void set_source_window(DedupWindow window) { source_window_ = std::move(window); }
  // See Manifest::id_loss_position.
  void set_id_loss_position(Position position) {
    id_loss_position_ = position;
    id_loss_bound_index_ = {};
  }
  // Of the committed state.
  Position get_id_loss_position() const {
    return id_loss_bound_index_ > committed_.point.index ? kUnknownIdLossPosition
                                                         : id_loss_position_;
  }

  const StateSummary& get_executed() const { return executed_; }
  const StateSummary& get_committed() const { return committed_; }
  bool may_expire_ids() const { return window_.may_expire_ids(); }
  LogIndex get_position_conflict_index() const {
    return position_conflicts_.empty() ? LogIndex() : position_conflicts_.back().index;
  }
  // The memory that the uncommitted entries hold: their effects, and the results that execute()
  // returned for them.
  uint64_t get_speculative_bytes() const { return speculative_bytes_; }
  IdPeriodTracker& get_periods() { return periods_; }
  StreamTable& get_streams() { return streams_; }
  ClosedPins& get_closed_pins() { return transaction_.get_closed_pins(); }
  StateTable& get_table() { return *table_; }
  const StateTable& get_table() const { return *table_; }
  void report_metrics(MetricSink& sink) const;

 private:
  // Where a write's command is in the payload, and its reply among the entry's write replies.
  struct WriteLocation {
    int64_t wall_time_us;
    uint32_t command_offset;
    uint32_t command_size;
    uint32_t reply_offset;  // Of its length.
    Hash128 request_hash;
  };
  // A batch whose known position was after the tail.
  struct PositionConflict {
    LogIndex index;
    Position known_position;
  };
  struct SpeculativeEntry {
    StateSummary summary;
    SharedBytes payload;
    size_t undo_size = 0;
    size_t redo_size = 0;
    uint64_t charged_bytes = 0;  // Its part of `speculative_bytes_`.
    Bytes effects;  // The undo log, the redo log, each WriteLocation, and each write's reply.
  };

  // `position` is that of the last write before `entry`.
  static void report_writes(const SpeculativeEntry& entry, Position position,
                            WriteObserver& observer);
  Position get_collision_threshold(const PreparedBatch& batch) const;
  BatchOutcome classify_batch(const PreparedMember& batch, Deduplication deduplication);
  // These execute `*member_`, and append its results to `results_`.
  void execute_member(const PreparedBatch& batch, Deduplication deduplication);
  void execute_control_batch();
  void execute_commands(const PreparedBatch& batch, Deduplication deduplication);
  void execute_segment(const PreparedBatch& batch, const PreparedSegment& prepared,
                       Deduplication deduplication);
  // Replaces the reply of a read that may have been executed before. Returns whether the
  // cache has it.
  bool restore_first_reply(const ReadReplyCache::Key& key, const CommandSpec& spec);
  // These append the encoded reply of a command to `results_`. The first two return whether the
  // command is settled: no replica defers it. That depends on the log alone.
  bool execute_command(const PreparedBatch& batch, size_t index, Deduplication deduplication);
  bool execute_request(const PreparedBatch& batch, const PreparedCommand& command,
                       Deduplication deduplication);
  // For a command whose predecessor in its stream is not settled. It has no effect, but a retry is
  // answered, so that any number of old IDs in a pipeline take the commits of one. So is a
  // cancel that gets FORGOTTEN, if `are_predecessors_answered`.
  void skip_command(const PreparedBatch& batch, const PreparedCommand& command,
                    bool are_predecessors_answered);
  void write_deferral(Collision collision);
  void execute_read(const ParsedCommand& command);
  // A batch with `known_position` sees every request ID after the result, as does each copy of it.
  Position get_last_forgotten_position(Position known_position) const;
  // Follows a lookup that has found no record. Returns the reply if `command` has a SINCE that does
  // not prove its request ID unused.
  std::optional<std::string> find_since_error(const ParsedCommand& command) const;
  bool has_expired_for_deferred_copy(const RequestRecord& record) const;
  void answer_from_record(const ParsedCommand& command, uint64_t fingerprint,
                          const RequestRecord& record);
  void execute_write(const PreparedBatch& batch, const PreparedCommand& command);
  // Returns the status if the write is declined. The caller then undoes it.
  std::optional<std::string_view> apply_write(const ParsedCommand& command);
  // Of the current command, so far.
  ByteView get_reply() const { return results_.get_view().substr(reply_offset_); }
  void begin_reply();
  void finish_reply();
  // Derives the members below that cache a part of the table or of `executed_`.
  void load_window();
  void align_runs();
  Hash128 get_table_hash() const;

  const CommandTable& commands_;
  DedupIndex& index_;
  std::function<LogExtent()> get_log_extent_;
  std::unique_ptr<StateTable> table_ = std::make_unique<StateTable>();
  BatchQueue queue_;
  Transaction transaction_;
  DedupWindow window_;  // A decoded copy of its record in the table.
  DedupWindow source_window_;
  Position id_loss_position_;
  LogIndex id_loss_bound_index_;  // Of the entry that has replaced kUnknownIdLossPosition, or 0.
  // Whether the table's hash is that of the earlier releases, which have logged the last write.
  bool has_legacy_hash_ = false;
  std::optional<Position> refusal_position_;  // The tail at the last lookup-only batch.
  IdPeriodTracker periods_{index_};
  StreamTable streams_;
  ReadReplyCache read_replies_{index_.get_options().read_reply_cache_bytes};

  StateSummary executed_;
  StateSummary committed_;
  std::deque<SpeculativeEntry> speculative_entries_;
  uint64_t speculative_bytes_ = 0;
  // `known_position` ascends. Only the first one may be committed.
  std::deque<PositionConflict> position_conflicts_;

  // Of the current entry.
  const PreparedMember* member_ = nullptr;
  bool has_skipped_unknown_command_ = false;
  AppendBuffer results_;
  size_t reply_offset_ = 0;
  AppendBuffer write_locations_;
  AppendBuffer write_replies_;

  uint64_t read_count_ = 0;
  uint64_t retry_count_ = 0;
  uint64_t conflict_count_ = 0;
  uint64_t skipped_command_count_ = 0;
  uint64_t void_batch_count_ = 0;
  uint64_t malformed_batch_count_ = 0;
  uint64_t rolled_back_write_count_ = 0;
};

}  // namespace cidrel
