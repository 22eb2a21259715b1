#pragma once

#include "protocol/replica_context.h"

namespace cidrel {

// Sends the leader's order to the followers, with the payloads of forwarded batches, and decides
// when: a sync costs a packet for each follower, and they are most of a leader's packets.
class SyncSender {
 public:
  // `acknowledged_indexes` are the followers' durable sync points, and must outlive the sender.
  SyncSender(ReplicaContext& context, const PerReplica<LogIndex>& acknowledged_indexes);

  // Makes the next poll send a sync, and treats commits as waiting for syncs for `duration`.
  void request_prompt_syncs(Duration duration);
  // Returns whether it sent a sync. `is_awaited` says that no batch can commit without one.
  bool poll(const SubmitPolicy& policy, bool is_awaited);
  // Sends every follower the keys that it has not been sent, or an empty Sync, which exposes a lost
  // one.
  void send_to_all();

 private:
  // Sends the entries after `sent_index`, and advances it.
  void send_entries(ReplicaMask followers, LogIndex& sent_index);
  void choose_prompt_followers();

  ReplicaContext& context_;
  const PerReplica<LogIndex>& acknowledged_indexes_;
  // The f followers that complete a majority. With forwarding, the others may get fewer syncs.
  ReplicaMask prompt_followers_ = 0;
  LogIndex prompt_sent_index_;
  LogIndex all_sent_index_;
  LogIndex sent_commit_point_;
  MonotonicTime last_sync_time_;
  MonotonicTime last_full_sync_time_;
  MonotonicTime prompt_sync_end_;
  // Since when the followers have lacked a key or the commit point.
  std::optional<MonotonicTime> unsent_since_;
  bool is_sync_requested_ = false;
};

}  // namespace cidrel
