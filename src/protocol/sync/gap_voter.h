#pragma once

#include <deque>
#include <optional>

#include "protocol/sync/log_fetcher.h"

namespace cidrel {

// Lets a majority commit that needs a replica which is still catching up. That replica stores and
// acknowledges the leader's new entries in its GapSuffix, while CatchUp fetches the committed ones
// before them. It acts as if it had already installed the leader's log, so it describes no log to a
// view change until the two parts have been joined. See journal/gap-votes.md.
//
// It starts only while commits wait for it, because that rule could delay the next view change.
class GapVoter {
 public:
  explicit GapVoter(ReplicaContext& context) : context_(context) {}

  // `sync` is from the leader of the current view.
  void handle_sync(const Sync& sync);
  void record_last_payload_reply();
  // `may_start`: the replica follows a view, or changes to one, and pages of its gap are arriving.
  void poll(bool may_start);
  // Call it when the role ends. The GapSuffix stays.
  void stop();

  bool is_voting() const { return fetcher_.has_value(); }

 private:
  bool is_needed();
  void start_fetcher();
  void report_unfillable_gap();
  uint64_t get_memory_limit() const;
  void store_entries();
  void record_pending_index(WalSequence sequence);
  void send_acknowledgement();

  ReplicaContext& context_;
  std::optional<LogFetcher> fetcher_;
  GapAnchor anchor_;          // Its hash is known once `fetcher_` has an answer.
  LogIndex gap_start_index_;  // The commit point when `fetcher_` started.
  LogIndex leader_commit_point_;
  LogIndex leader_last_index_;
  uint8_t designated_quorum_ = 0;
  MonotonicTime commit_time_;  // When the leader last committed, or had nothing to commit.
  // The last indexes of the records that are not yet durable.
  std::deque<std::pair<WalSequence, LogIndex>> pending_indexes_;
  LogIndex durable_index_;
  LogIndex reported_index_;
  MonotonicTime last_ack_time_;
  uint64_t streamed_bytes_at_rewrite_ = 0;
  bool has_reported_gap_ = false;
};

// Whether the log has reached the anchor of the GapSuffix, which is then due for join_gap_suffix().
bool is_gap_filled(const ReplicaContext& context);
// Whether the GapSuffix has been superseded by a later view's log, or by an accepted loss.
bool is_gap_suffix_obsolete(const ReplicaContext& context);
// Moves the GapSuffix into the log. No role may exist during the call.
void join_gap_suffix(ReplicaContext& context);

}  // namespace cidrel
