#pragma once

#include "protocol/commit/batch_grouper.h"
#include "protocol/commit/log_executor.h"
#include "protocol/commit/ordering_controller.h"
#include "protocol/commit/sync_sender.h"
#include "protocol/commit/voter.h"
#include "protocol/tracker/acknowledgement_table.h"
#include "protocol/tracker/lag_tracker.h"

namespace cidrel {

// The leader of one view. Its release order is the order of the log: it restamps late batches,
// sends its keys to the followers, and derives the commit point from their acknowledgements.
// The view's first log must be durable before the leader is constructed.
class Leader {
 public:
  Leader(ReplicaContext& context, ProxyTable& proxies, const LogExecutor& executor,
         LagTracker& lag_tracker);

  void handle_submit(const Submit& submit);
  void handle_probe(const Probe& probe);
  void handle_sync_ack(ReplicaIndex source, const SyncAck& ack);
  void poll();
  // The work that is due only every few milliseconds.
  void tick();
  // See SyncSender::send_to_all().
  void send_sync();
  // Orders a seal. Once one is in the log, nothing more is.
  Status append_seal(ByteView payload);

  LogIndex get_view_start_index() const { return view_start_index_; }
  const SubmitPolicy& get_policy() const { return controller_.get_policy(); }
  // Whether this replica should start another view, to change the designated quorum.
  bool needs_new_view() const;
  // How long entries have been uncommitted without an advance of the commit point.
  Duration get_commit_wait() const { return context_.now.monotonic - commit_wait_start_time_; }

 private:
  bool is_sealed() const;
  bool has_capacity() const;
  // Returns the first key for `batch_id` that can be accepted with a deadline `delay` from now.
  OrderKey restamp(BatchId batch_id, Duration delay) const;
  void order_batch(const Submit& submit);
  void add_to_group(const Submit& submit);
  // Returns false if the leader has no capacity for the batch.
  bool admit_batch(const Submit& submit);
  void close_group();
  void release_batches();
  void answer_resent_batch(const OrderKey& key);
  void request_prompt_syncs();
  void advance_commit_point();
  void acknowledge_sync_point();
  void inform_responders();
  // Whether the executed state reflects every control batch of the log, and the early buffer.
  bool has_executed_control_batches() const;
  void propose_control_batch();
  void check_follower_lag();
  bool is_fast_quorum(ReplicaMask replicas) const;

  ReplicaContext& context_;
  ProxyTable& proxies_;
  const LogExecutor& executor_;
  LagTracker& lag_tracker_;
  Voter voter_;
  OrderingController controller_;
  LogIndex view_start_index_;
  AcknowledgementTable acknowledgements_;
  ActiveQuorum active_quorum_;
  SyncSender sync_sender_;
  BatchGrouper grouper_;
  LogIndex last_group_index_;
  LogIndex reported_sync_point_;        // To the responders.
  MonotonicTime prompt_sync_end_time_;  // Until then, every follower gets every sync at once.
  MonotonicTime best_quorum_time_;      // When the designated quorum was last good enough.
  MonotonicTime commit_wait_start_time_;
  bool lacks_fast_quorum_ = false;
  LogIndex checked_commit_point_;
  MonotonicTime next_lag_check_time_;
  Duration announcement_delay_{};
  MonotonicTime next_control_time_;
  uint64_t control_batch_count_ = 0;
  std::optional<OrderKey> last_control_key_;
};

}  // namespace cidrel
