#pragma once

#include <deque>
#include <map>
#include <optional>
#include <vector>

#include "protocol/sync/payload_fetcher.h"

// The two halves of copying a log from another replica. Sync, view change and recovery share them.

namespace cidrel {

// Returns at most `max_count` keys of the replica's log. `first_index` is after its base.
Sync make_sync(ReplicaContext& context, LogIndex first_index, uint64_t max_count);
void answer_key_request(ReplicaContext& context, ReplicaIndex source, const KeyRequest& request);

// Receives the entries of one replica's log in order, and asks for whatever does not arrive.
class LogFetcher {
 public:
  LogFetcher(ReplicaContext& context, ReplicaIndex source, LogIndex first_index);

  // Asks for the keys through `index`.
  void extend_target(LogIndex index) { target_index_ = std::max(target_index_, index); }
  // For entries that the pages of a CatchUp will not reach soon.
  void keep_fetching_beside_stream() { yields_to_stream_ = false; }
  void handle_sync(const Sync& sync);
  void record_last_payload_reply() { payload_fetcher_.record_last_reply(); }
  // Asks for missing keys. When the source has trimmed them, starts a CatchUp.
  void poll();

  ReplicaIndex get_source() const { return source_; }
  // The source's log hash before `first_index`, once it has answered.
  const std::optional<Hash128>& get_previous_hash() const { return previous_hash_; }
  // The index of the first key that has not been popped.
  LogIndex get_next_index() const { return next_index_; }

  // Whether entries wait for longer than a few losses can explain, as of the last poll.
  bool is_lagging() const { return is_lagging_; }
  // Whether so many payloads are missing that a CatchUp would fetch them sooner.
  bool lacks_many_payloads() const;

  std::optional<OrderKey> pop_key();
  // Returns the next entry if its payload is here and the write-ahead log has room for it, and
  // otherwise asks for the payload.
  std::optional<KeyedBatch> pop_entry();
  // Calls pop_entry() for up to one page of entries, through `last_index`. It stops before a key
  // that does not increase, starting from `previous_key`.
  std::vector<KeyedBatch> pop_entries(OrderKey previous_key, LogIndex last_index);

 private:
  LogIndex get_first_missing_index() const { return next_index_ + keys_.size(); }
  // `first_index` is at most the first missing index.
  void append_keys(LogIndex first_index, const std::vector<OrderKey>& keys);
  void finish_round();
  void request_missing_keys(uint64_t burst_count);
  void update_lag();
  ReplicaMask find_other_holders() const;
  Duration get_grace_period() const;

  ReplicaContext& context_;
  ReplicaIndex source_;
  LogIndex next_index_;
  LogIndex target_index_;
  std::deque<OrderKey> keys_;
  std::optional<Hash128> previous_hash_;
  // Ranges that arrived after a gap, by their first index.
  std::map<LogIndex, std::vector<OrderKey>> detached_ranges_;
  size_t detached_key_count_ = 0;
  // The last key of the outstanding requests. Its arrival shows that they have been answered.
  std::optional<LogIndex> awaited_index_;
  RetryTimer timer_;
  MonotonicTime request_time_;  // Of the newest attempt.
  // The target at an earlier time, which has not been reached yet.
  std::optional<std::pair<LogIndex, MonotonicTime>> lag_sample_;
  bool was_last_sample_slow_ = false;
  bool is_lagging_ = false;
  bool yields_to_stream_ = true;
  bool was_last_batch_forwarded_ = true;  // It predicts the kind of a missing one.
  std::optional<MonotonicTime> payload_wait_start_;
  PayloadFetcher payload_fetcher_;
};

}  // namespace cidrel
