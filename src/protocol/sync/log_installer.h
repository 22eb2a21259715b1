#pragma once

#include "protocol/sync/log_fetcher.h"

namespace cidrel {

// Stages another replica's log, from this replica's commit point through a target index. Until the
// owner installs the staged entries, the replica's old log and last normal view stay valid for a
// view change. Committed entries go into the log at once, so that only the uncommitted part of a
// log, which is bounded, has to be staged.
class LogInstaller {
 public:
  enum class Progress {
    kFetching,
    kStaged,
    // The source's log contradicts the committed entries, or might do so and cannot be compared.
    // This happens only after the operator has accepted a loss.
    kContradiction,
  };

  LogInstaller(ReplicaContext& context, ReplicaIndex source, LogIndex target_index);
  LogInstaller(const LogInstaller&) = delete;
  LogInstaller& operator=(const LogInstaller&) = delete;
  ~LogInstaller() { context_.log.discard_staged(); }

  void handle_sync(const Sync& sync);
  Progress poll();

  LogFetcher& get_fetcher() { return fetcher_; }
  LogIndex get_target_index() const { return target_index_; }
  // Of the source's last normal view, once poll() has returned kStaged.
  uint8_t get_designated_quorum() const { return designated_quorum_; }

 private:
  bool is_unverifiable() const;

  ReplicaContext& context_;
  LogIndex target_index_;
  LogIndex source_commit_point_;
  uint8_t designated_quorum_ = 0;
  Hash128 first_hash_;
  LogFetcher fetcher_;
};

// Whether the leader's view history has arrived. A follower installs the view only then: without
// the view's start, it could not detect after a restart that an old disk has reused the view.
bool is_view_start_known(const ReplicaContext& context);
// Stores ReplicaContext::offered_view_history, if it ends with the last normal view.
void store_offered_view_start(ReplicaContext& context);
// Makes the staged entries the log of the current view, and that view the last normal one.
void install_view(ReplicaContext& context, uint8_t designated_quorum);
// Stages the replica's own entries through `last_index`.
void stage_own_entries(ReplicaContext& context, LogIndex last_index);

}  // namespace cidrel
