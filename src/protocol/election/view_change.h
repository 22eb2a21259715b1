#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "protocol/sync/log_installer.h"

namespace cidrel {

// The change to one view, at a replica that has stopped voting and has recorded the view's number.
//
// Each replica describes its log to the view's candidate once both are durable. From at least a
// majority of logs, the candidate keeps those with the highest last normal view, adopts the longest
// synced prefix, and adds each later entry that enough of them hold. The other replicas then copy
// its log. Unless a majority of the logs are confirmed, one of them may have been rolled back, so
// the candidate needs one more.
class ViewChange {
 public:
  enum class Progress {
    kPending,
    kLead,    // The new log is installed and durable.
    kFollow,  // The new log is installed.
    kContradiction,
    kMissingCommit,  // The candidate's new log would end before ReplicaContext::proxy_commit.
  };

  explicit ViewChange(ReplicaContext& context);

  // Starts the view with the replica's whole log, without asking the others. This is safe only for
  // the first view of an epoch, in which nothing can have committed. `later_entries` follow it.
  void start_with_own_log(const std::vector<LogPageEntry>& later_entries = {});

  void handle_log(ReplicaIndex source, const ViewChangeLog& log);
  void handle_sync(ReplicaIndex source, const Sync& sync);
  void record_last_payload_reply();
  Progress poll();
  // See LogFetcher::lacks_many_payloads().
  bool lacks_many_payloads() {
    return installer_ && installer_->get_fetcher().lacks_many_payloads();
  }

  // For how long the candidate has not advanced.
  Duration get_idle_duration() const { return context_.now.monotonic - last_progress_time_; }

 private:
  // The candidate's work on one majority of logs.
  struct Rebuild {
    Rebuild(ReplicaContext& context, ReplicaMask selected)
        : members(selected), payload_fetcher(context) {
      for_each_replica(members, [&](ReplicaIndex replica) {
        round_trip = std::max(round_trip, context.peers[replica].round_trip.get_median());
      });
    }

    Duration round_trip{};                          // To the farthest member.
    PerReplica<std::optional<ViewChangeLog>> logs;  // Those with the highest last normal view.
    uint32_t threshold = 0;  // How many of `logs` must hold an unsynced entry.
    ReplicaMask members;
    // Unless both are 0, choose_copied_suffix() replaces `threshold`.
    ReplicaMask unverified = 0;
    ReplicaMask unconfirmed = 0;
    ReplicaMask designated_quorum = 0;
    std::optional<LogInstaller> prefix_installer;  // Unless the candidate's prefix is longest.
    PerReplica<std::unique_ptr<LogFetcher>> suffix_fetchers;
    std::vector<std::pair<OrderKey, ReplicaIndex>> suffix_keys;  // With a replica that holds each.
    std::vector<BatchPointer> own_suffix_batches;
    bool may_be_rolled_back = false;  // Holds for any member.
    bool has_chosen_suffix = false;
    std::deque<OrderKey> chosen_keys;
    std::deque<ReplicaIndex> chosen_holders;
    PayloadFetcher payload_fetcher;
  };

  ViewChangeLog describe_log() const;
  bool is_log_durable() const;
  // False while the log lacks acknowledged entries; see GapVoter.
  bool can_describe_log() const;
  // Whether the replica has been normal since the last accepted loss.
  bool is_in_epoch() const;
  Progress poll_follower();
  Progress poll_candidate();
  void select_logs();
  ReplicaIndex find_best_log(ReplicaMask members) const;
  // Returns the copies among `members` whose logs may lack entries that the new log needs.
  ReplicaMask find_unverified_copies(ReplicaMask members) const;
  bool has_all_logs(ReplicaMask members) const;
  bool should_await_further_logs(ReplicaMask members, const ViewChangeLog& best);
  ReplicaMask get_awaited_sources();
  bool fetch_suffix_keys();
  void choose_suffix();
  // Chooses nothing if two different suffixes may have committed.
  void choose_suffix_of_unverified_logs();
  bool stage_suffix();
  void propose_renewal();
  // Call it after the candidate has installed its view. The first view of a LogId needs no record:
  // no proxy knows an earlier one, and the next view records where its entries end.
  void record_view_start();
  void record_progress() { last_progress_time_ = context_.now.monotonic; }

  ReplicaContext& context_;
  WalSequence barrier_;  // The log and the view number, or the installed log, end here.
  RetryTimer log_timer_;
  std::optional<LogInstaller> installer_;

  PerReplica<std::optional<ViewChangeLog>> logs_;
  std::optional<MonotonicTime> majority_time_;  // When `logs_` first had a majority.
  std::optional<Rebuild> rebuild_;
  Duration rebuild_timeout_;
  // A replica whose log arrives may not receive requests. The next selection tries without it.
  ReplicaMask unresponsive_ = 0;
  MonotonicTime exclusion_end_time_;
  bool is_installed_ = false;
  bool are_copies_ambiguous_ = false;
  // Rebuild::members and Rebuild::unconfirmed of the last selection that chose no suffix.
  std::pair<ReplicaMask, ReplicaMask> ambiguous_selection_;
  MonotonicTime last_progress_time_;
  MonotonicTime rebuild_start_time_;
};

}  // namespace cidrel
