#pragma once

#include "protocol/sync/log_stream.h"

namespace cidrel {

// Asks the application for the checkpoint of a peer, at or after `minimum_index`. The peers in
// `unresponsive_sources` are asked last. See also Application::limit_history_gap(). With
// `excludes_one_way_peers`, those of PeerTable::find_one_way_peers() are omitted.
void request_state_transfer(ReplicaContext& context, LogIndex minimum_index,
                            ReplicaMask unresponsive_sources, bool allows_history_gap = true,
                            bool excludes_one_way_peers = false);

// For a state that an accepted loss has replaced. It may still be the second copy of the new log's
// prefix, so it stays until this has downloaded a peer's checkpoint.
void stage_replacement(ReplicaContext& context);

// Fetches the committed entries that have left the memory of the replica whose log is being copied.
// They come from the peers' disks, or as a checkpoint if no peer has them. It works beside every
// role. Near the end of the log the replica buffers new batches again, and the stream ends where
// they begin, so that the role's LogFetcher finds its payloads.
class CatchUp {
 public:
  explicit CatchUp(ReplicaContext& context) : context_(context) {}

  // Returns a page that starts after the commit point, for ReplicaLog::append_page(). With
  // `is_requested`, it starts even though the entries are still in the source's memory.
  std::optional<LogPage> poll(bool is_requested, bool is_executing_committed_entries);
  // It continues through a view change, which may be waiting for it, unless this replica will lead.
  void handle_role_change(ReplicaState next_state);
  void cancel();

  // The end of the committed entries on the disks of the live peers.
  LogIndex find_stored_end() const;
  bool is_active() const { return stream_.has_value(); }
  // New batches would only take bandwidth from the stream.
  bool is_far_behind() const { return is_active() && subscription_time_ == kNever; }
  bool needs_checkpoint() const { return needs_checkpoint_; }
  // The peers' committed entries do not continue this replica's.
  bool has_contradiction() const { return has_contradiction_; }

 private:
  void track_transfer_progress();
  LogIndex choose_end_index(bool is_required);
  bool are_own_records_awaited() const;
  std::optional<LogPage> take_next_page();

  ReplicaContext& context_;
  std::optional<LogStream> stream_;
  LogId log_id_;
  LogIndex start_index_;
  LogIndex end_index_;
  MonotonicTime start_time_;
  MonotonicTime progress_time_;  // Of the start or the last page.
  // Progress extends it until it has expired.
  MonotonicTime one_way_exclusion_end_time_;
  // Of the start, or of the last bytes of a checkpoint.
  MonotonicTime transfer_progress_time_;
  MonotonicTime next_request_time_ = MonotonicTime::min();
  MonotonicTime subscription_time_ = kNever;  // Since then the replica buffers new batches.
  // The last record of the newest page. It is empty until the poll after that page.
  std::optional<WalSequence> page_barrier_;
  uint64_t start_bytes_ = 0;
  uint64_t transferred_bytes_ = 0;  // At the last poll.
  bool has_contradiction_ = false;
  bool needs_checkpoint_ = false;
  bool has_transfer_stalled_ = false;  // While the log was empty.
};

}  // namespace cidrel
