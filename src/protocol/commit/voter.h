#pragma once

#include <deque>

#include "protocol/tracker/proxy_table.h"

namespace cidrel {

// Holds a normal replica's fast votes and sync acknowledgements until their records are
// durable, then hands them to the proxies. The leader and the followers vote alike.
class Voter {
 public:
  Voter(ReplicaContext& context, ProxyTable& proxies);

  // Votes for the log through `index`.
  void vote(LogIndex index);
  // Writes the sync marker, and acknowledges the sync point once it is durable.
  void acknowledge_sync_point();
  // Answers a resent batch that is in the log at `index`.
  void repeat_vote(LogIndex index);
  // Votes for entries after `last_index` are held back. The leader passes its executed index: a
  // proxy needs its result anyway, and one packet then carries both.
  void poll(LogIndex last_index);

  LogIndex get_durable_sync_point() const { return durable_sync_point_; }

 private:
  struct PendingVote {
    WalSequence barrier;
    LogIndex index;
    BatchId batch_id;
    Hash128 log_hash;
    MonotonicTime queued;
  };
  struct PendingAcknowledgement {
    WalSequence barrier;
    LogIndex sync_point;
  };

  ReplicaContext& context_;
  ProxyTable& proxies_;
  std::deque<PendingVote> votes_;
  std::deque<PendingAcknowledgement> acknowledgements_;
  // No vote is sent before the records that began the role are durable.
  WalSequence first_barrier_;
  LogIndex first_sync_point_;
  LogIndex marked_sync_point_;
  LogIndex durable_sync_point_;
};

}  // namespace cidrel
