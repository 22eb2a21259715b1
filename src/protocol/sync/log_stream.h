#pragma once

#include <deque>
#include <memory>

#include "protocol/tracker/call_health.h"
#include "protocol/tracker/replica_context.h"

namespace cidrel {

// Reads consecutive pages of committed entries from the disks of several replicas at once. It asks
// this replica's disk unless that is much slower, otherwise the followers, and the leader last.
class LogStream {
 public:
  LogStream(ReplicaContext& context, LogIndex first_index)
      : context_(context), end_index_(first_index), page_bytes_(choose_page_bytes(0)) {}

  // Collects the completed reads, and starts further ones through `last_index`.
  void poll(LogIndex last_index);
  std::optional<LogPage> pop_page();

  // Whether the reads of the next page have failed at every live replica.
  bool has_exhausted_holders() const;
  // Whether no responsive replica could provide the next page. The stream keeps trying.
  bool is_unavailable() const { return has_exhausted_holders() || awaits_unresponsive_holder(); }
  // Whether every peer is known to lack the next page, by its answer or by a current heartbeat.
  bool is_absent_from_all_peers() const;
  ReplicaMask get_unresponsive_sources() const { return health_->get_unresponsive_sources(); }
  // An estimate, from the pages so far.
  uint64_t get_entries_per_page() const { return entries_per_page_; }
  uint64_t estimate_entry_count(uint64_t byte_count) const {
    return entries_per_page_ * byte_count / page_bytes_;
  }

 private:
  struct Slot {
    LogIndex first_index;
    LogIndex last_index;
    std::optional<LogPage> page;
    // Of the read in progress. Its completion may outlive the stream.
    std::shared_ptr<std::optional<Result<LogPage>>> outcome;
    ReplicaIndex source = 0;
    MonotonicTime read_time;           // When that read started.
    ReplicaMask failed_sources = 0;    // In this round.
    ReplicaMask refusing_sources = 0;  // They lacked the page in any round.
    ReplicaMask slow_sources = 0;
    bool has_transient_failure = false;  // Other than a timeout, which has taken seconds.
    bool has_timeout = false;
    uint32_t failed_round_count = 0;
    MonotonicTime retry_time;
  };

  uint64_t choose_page_bytes(uint64_t entry_bytes) const;
  size_t get_max_slot_count() const;
  ReplicaMask find_holders(LogIndex index) const;
  void collect_read(size_t slot_index);
  // Whether a peer has answered that it lacks the page, and every other holder is unresponsive.
  bool is_refused_by_responsive_holders(const Slot& slot) const;
  // Whether only unresponsive peers may have the next page, and its read is long overdue.
  bool awaits_unresponsive_holder() const;
  Duration get_overdue_delay(ReplicaIndex source) const;
  void abandon_overdue_read(Slot& slot);
  void abandon_slow_local_read(Slot& slot);
  void abandon_overtaken_read();
  // Moves the entries after `last_index`, if any, to a new slot.
  void split_slot(size_t slot_index, LogIndex last_index);
  // Returns nothing if it is better to wait for a source that is busy.
  std::optional<ReplicaIndex> choose_source(ReplicaMask sources) const;
  void start_read(Slot& slot);

  ReplicaContext& context_;
  std::deque<Slot> slots_;
  LogIndex end_index_;  // After the last slot.
  uint64_t page_bytes_;
  uint64_t entries_per_page_ = 256;
  // The completion of a read may outlive the stream.
  std::shared_ptr<CallHealth> health_ = std::make_shared<CallHealth>();
  // They have provided a page.
  ReplicaMask successful_sources_ = 0;
  Duration read_duration_{};  // A decaying maximum over the successful reads.
};

}  // namespace cidrel
