#pragma once

#include "protocol/commit/active_quorum.h"
#include "protocol/tracker/acknowledgement_table.h"

namespace cidrel {

// Sends the leader's order to the followers, with the payloads that their proxies did not send
// them, and decides when: at once where a commit waits for it, and otherwise once a millisecond.
class SyncSender {
 public:
  SyncSender(ReplicaContext& context, ActiveQuorum& active_quorum,
             const AcknowledgementTable& acknowledgements);

  // A commit waits until `followers` have the entries that are in the log now.
  void await_sync(ReplicaMask followers) { awaited_followers_ |= followers; }
  // The earliest time for the next awaited sync.
  MonotonicTime get_next_sync_time() const;
  // Returns whether it sent a sync.
  bool poll();
  // Sends every follower the keys that it has not been sent, or an empty Sync, which exposes a lost
  // one.
  void send_to_all();

 private:
  void send_directly(ReplicaMask followers);
  // `followers` have been sent the same entries. With a `supplier`, there is one follower.
  void send_entries(ReplicaMask followers, std::optional<ReplicaIndex> supplier);

  ReplicaContext& context_;
  ActiveQuorum& active_quorum_;
  const AcknowledgementTable& acknowledgements_;
  PerReplica<LogIndex> sent_indexes_;
  ReplicaMask supplied_followers_ = 0;  // Their last entries went through a supplier.
  ReplicaMask awaited_followers_ = 0;
  MonotonicTime last_sync_time_;
  // What every follower has been sent, and since when that is not everything.
  LogIndex all_sent_index_;
  LogIndex sent_commit_point_;
  std::optional<MonotonicTime> unsent_since_;
};

// Runs at the supplier.
void answer_supply_request(ReplicaContext& context, const SupplyRequest& request);

}  // namespace cidrel
