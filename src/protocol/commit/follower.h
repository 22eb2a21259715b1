#pragma once

#include <optional>
#include <vector>

#include "protocol/commit/responder.h"
#include "protocol/commit/voter.h"
#include "protocol/sync/log_fetcher.h"
#include "protocol/tracker/acknowledgement_table.h"

namespace cidrel {

// A normal replica that does not lead. It releases batches at their deadlines and votes for them,
// and changes its log otherwise only by the sync rule. In particular it never inserts a late batch
// by itself: it may have voted for a later one that has committed.
class Follower {
 public:
  Follower(ReplicaContext& context, ProxyTable& proxies);

  void handle_submit(const Submit& submit);
  void handle_restamp(const Restamp& restamp);
  void handle_sync(const Sync& sync);
  // The leader's sync came through a supplier. See ActiveQuorum.
  void record_supplied_sync();
  void handle_sync_ack(ReplicaIndex source, const SyncAck& ack) {
    acknowledgements_.record(source, ack.durable_sync_point);
  }
  void handle_group_results(const GroupResults& results) { responder_.buffer_results(results); }
  void poll();
  void send_sync_ack();

  bool is_lagging() const { return fetcher_.is_lagging(); }
  // Whether commits do not wait for this follower.
  bool is_passive() const { return context_.now.monotonic < passive_end_time_; }
  // Whether a majority has committed much more than this replica has stored.
  bool trails_majority() const;
  LogFetcher& get_fetcher() { return fetcher_; }
  // The leader's log does not continue the synced prefix, so this disk cannot be trusted.
  bool has_contradiction() const { return has_contradiction_; }

 private:
  // Whether the leader's log may have many entries between this replica's and `key`.
  bool may_follow_gap(const OrderKey& key) const;
  bool try_accept(const OrderKey& key, const BatchPointer& batch);
  void apply_synced_entries();
  void confirm_disk_if_current();
  bool try_append_committed_entries();
  void answer_committed_groups();

  ReplicaContext& context_;
  ProxyTable& proxies_;
  Voter voter_;
  AcknowledgementTable acknowledgements_;
  Responder responder_;
  LogFetcher fetcher_;
  Hash128 first_hash_;
  bool has_contradiction_ = false;
  LogIndex leader_commit_point_;
  // For an unconfirmed disk: the end of the leader's log, at a time when it knew this incarnation.
  std::optional<LogIndex> confirmation_index_;
  // The leader's newest cluster time, and when it arrived. Deadlines are checked against it, since
  // accepting one from a far future would make every later batch late for the rest of the view.
  std::optional<std::pair<ClusterTime, MonotonicTime>> leader_time_;
  bool needs_sync_ = false;
  bool has_near_miss_ = false;
  // Late batches that the leader has probably restamped, and how long to wait for each
  // announcement.
  std::vector<std::pair<BatchId, MonotonicTime>> awaited_restamps_;
  LogIndex reported_sync_point_;
  // These responders need acknowledgements through the index at once.
  ReplicaMask ack_destinations_ = 0;
  LogIndex awaited_index_;
  MonotonicTime last_ack_time_;
  MonotonicTime passive_end_time_;
};

}  // namespace cidrel
