#pragma once

#include "protocol/log_executor.h"
#include "protocol/ordering_controller.h"
#include "protocol/sync_sender.h"
#include "protocol/voter.h"

namespace cidrel {

// The leader of one view. Its release order is the order of the log: it restamps late batches,
// sends its keys to the followers, and derives the commit point from their acknowledgements.
// The view's first log must be durable before the leader is constructed.
class Leader {
 public:
  Leader(ReplicaContext& context, ProxyTable& proxies, const LogExecutor& executor);

  void handle_submit(const Submit& submit);
  void handle_probe(const Probe& probe);
  void handle_sync_ack(ReplicaIndex source, const SyncAck& ack);
  void poll();
  // The work that is due only every few milliseconds.
  void tick();
  // See SyncSender::send_to_all().
  void send_sync();

  LogIndex get_view_start_index() const { return view_start_index_; }
  const SubmitPolicy& get_policy() const { return controller_.get_policy(); }

 private:
  bool has_capacity() const;
  // Returns the first key for `batch_id` that can be accepted with a deadline `delay` from now.
  OrderKey restamp(BatchId batch_id, Duration delay) const;
  void answer_resent_batch(const OrderKey& key);
  void request_prompt_syncs();
  void advance_commit_point();
  void acknowledge_sync_point();
  void answer_forwarded_batches();
  void check_follower_lag();
  void check_follower_distance(ReplicaMask followers);

  ReplicaContext& context_;
  ProxyTable& proxies_;
  const LogExecutor& executor_;
  Voter voter_;
  OrderingController controller_;
  LogIndex view_start_index_;
  PerReplica<LogIndex> acknowledged_indexes_{};
  SyncSender sync_sender_;
  LogIndex answered_index_;  // Forwarded batches through it have been answered.
  bool are_followers_near_ = false;
  bool lacks_fast_quorum_ = false;
  LogIndex checked_commit_point_;
  MonotonicTime next_lag_check_time_;
  Duration announcement_delay_{};
  MonotonicTime next_control_time_;
  uint64_t control_batch_count_ = 0;
};

}  // namespace cidrel
