#pragma once

#include <optional>
#include <vector>

#include "base/bytes.h"
#include "base/log_point.h"
#include "base/result.h"

namespace cidrel {

// What the protocol needs from the replicated state. Payloads and results are opaque to it.
// StorageServer makes every call but the thread-safe ones, on the execution thread.
//
// When the application has been opened, its executed and committed index both equal the index of
// get_checkpoint().
class Application {
 public:
  virtual ~Application() = default;

  // Starts background work, after each group of the calls below. Returns the time of the next call,
  // which is `now` if execution can resume. An Error is fatal.
  virtual Result<MonotonicTime> poll(MonotonicTime /*now*/) { return kNever; }

  // Thread-safe. A proxy's batch enters no log unless this is true. So execute() may fail fatally
  // on a payload for which it is false: another program has accepted that.
  virtual bool accepts_payload(ByteView /*payload*/) const { return true; }

  // Thread-safe. An upper bound on the positions that the execution of `payload` takes.
  virtual uint64_t count_max_writes(ByteView payload) const { return payload.size(); }

  // A hint that `payload` will probably be executed soon.
  virtual void prefetch(const SharedBytes& payload) = 0;
  // A hint that `payloads` will be executed in this order, but not before another thread can have
  // done part of the work. Each is passed to prefetch() later.
  // NOLINTNEXTLINE(performance-unnecessary-value-param)
  virtual void prepare_in_background(std::vector<SharedBytes> /*payloads*/) {}
  // Withdraws those hints.
  virtual void cancel_preparation() {}

  // Speculatively executes the entry at `point.index`, which follows the executed index, and
  // appends its results to `results` unless that is null. Returns false, with no effect, when it
  // must wait for background work; the call is then repeated at a later poll.
  virtual bool execute(const LogPoint& point, const SharedBytes& payload, Bytes* results) = 0;
  // A count that changes whenever the work that execute() waits for advances, so that a slow entry
  // is not taken for a stall.
  virtual uint64_t get_wait_progress() const { return 0; }
  // Whether a repair is about to pause execution, so that another replica should lead.
  virtual bool needs_execution_pause() const { return false; }
  // Makes the executed entries through `index` final. `view` is the replica's view.
  virtual void commit(LogIndex index, View view) = 0;
  // Undoes the entries after `index`, which is at least the committed index.
  virtual void roll_back(LogIndex index) = 0;

  // The newest checkpoint on stable storage. The write-ahead log is released up to it.
  virtual CheckpointPoint get_checkpoint() const = 0;
  // Asks for a checkpoint at the committed index, unless one is under way, because the write-ahead
  // log is full. The call is repeated for as long as the need lasts.
  virtual void request_checkpoint() = 0;
  // Earlier positions are trimmed from the local history. 0 if that is unknown.
  virtual Position get_oldest_position() const { return {}; }
  // The position of the newest write among the committed entries.
  virtual Position get_commit_position() const = 0;
  // The index of an executed batch whose proxy knew a committed position that execution had not
  // reached there, or 0. Of several, it is the first one with the highest such position.
  // It is higher if the position at a later index needs a comparison for another reason.
  virtual LogIndex get_position_conflict_index() const { return {}; }
  // False when writes should be refused because disk or memory is nearly exhausted.
  virtual bool has_space() const = 0;
  // While has_space() is false: whether only memory is lacking, and writes that free it still fit.
  virtual bool accepts_shrinking_writes() const { return false; }

  // Called on the leader about once a second, when its whole log is executed. Returns a payload to
  // append, for a setting that changes only by a log entry.
  virtual std::optional<Bytes> propose_control_payload() = 0;

  // Digests are taken at indexes that depend on the log alone. Returns the newest one, or index 0.
  virtual StateDigest get_newest_digest() const = 0;
  // The digest at the committed index, or index 0.
  virtual StateDigest compute_committed_digest() const { return {}; }

  // Asks for a peer's checkpoint at or after `minimum_index`, from the first of `sources` that has
  // one. The call is repeated, with a growing `minimum_index`, for as long as the need lasts.
  virtual void request_state_transfer(LogIndex minimum_index,
                                      const std::vector<ReplicaIndex>& sources) = 0;
  // That transfer may skip entries that every peer's history lacks only through `max_position`,
  // since the execution of a log may still supply later ones. It precedes each request.
  // `is_log_empty` means that the log has no committed entry.
  // The limit ends with `last_held_position`: no log of this replica has a later write.
  virtual void limit_history_gap(Position /*max_position*/, bool /*is_log_empty*/,
                                 Position /*last_held_position*/) {}
  // The index of a fetched checkpoint that skips such entries, or 0. It is not published until the
  // replica's own log through that index, committed or not, has been executed and its writes saved.
  virtual LogIndex get_log_save_index() const { return {}; }
  // No entry after `executed_index`, which is at most `save_index`, can be executed for that.
  virtual void confirm_log_execution(LogIndex /*save_index*/, LogIndex /*executed_index*/) {}
  // Counts what transfers have fetched, in units comparable to the log's bytes.
  virtual uint64_t get_transferred_bytes() const { return 0; }
  // A transferred checkpoint that is on stable storage. It stays available until it is taken, the
  // committed index reaches it, or the state is discarded.
  virtual std::optional<CheckpointPoint> get_transferred_checkpoint() const { return std::nullopt; }

  // Returns the same, and replaces the state: the executed and the committed index become the
  // checkpoint's. execute() may return false until the state has been loaded.
  virtual std::optional<CheckpointPoint> take_transferred_checkpoint() = 0;

  // The last executed entry that an empty disk could not execute, or 0. A checkpoint follows it.
  virtual LogIndex get_foreign_end_index() const { return {}; }
  // How often request IDs of this state were discarded. It differs between replicas only after
  // release 0.3.0 or an earlier one, whose `accept-loss` did that outside the log.
  virtual uint32_t get_id_loss_count() const { return 0; }
  // While get_id_loss_count() is below `count`, the application executes nothing, and fetches a
  // checkpoint from `sources`. Each call replaces the previous one.
  virtual void require_id_loss_count(uint32_t /*count*/,
                                     const std::vector<ReplicaIndex>& /*sources*/) {}

  // Downloads a checkpoint at or after `minimum_index` from one of `sources`, for the transfer that
  // follows discard_state(). Until the next commit, prepare_discard() waits for it. Index 0 cancels
  // it.
  virtual void stage_replacement(LogIndex /*minimum_index*/,
                                 const std::vector<ReplicaIndex>& /*sources*/) {}
  // Starts copying what would not survive the loss of the write-ahead log's entries, and returns
  // whether that is finished. The call is repeated until discard_state().
  virtual bool prepare_discard() { return true; }
  // Forgets the state, its checkpoints and its history, which belong to a log that the operator has
  // given up. The application is then as if opened on an empty directory.
  virtual void discard_state() = 0;
};

}  // namespace cidrel
