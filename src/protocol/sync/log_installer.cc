#include "protocol/sync/log_installer.h"

#include "protocol/types/generation.h"

namespace cidrel {
namespace {

constexpr int kMaxEntriesPerPoll = 1024;

bool has_offered_view_start(const ReplicaContext& context) {
  return context.offered_view_history.log_id == context.get_log_id() &&
         context.offered_view_history.get_last_view() == context.get_view();
}

}  // namespace

LogInstaller::LogInstaller(ReplicaContext& context, ReplicaIndex source, LogIndex target_index)
    : context_(context),
      target_index_(target_index),
      first_hash_(context.log.get_point(context.log.get_commit_point()).hash),
      fetcher_(context, source, context.log.get_commit_point() + 1) {
  context_.log.discard_staged();
  fetcher_.extend_target(target_index);
}

void LogInstaller::handle_sync(const Sync& sync) {
  source_commit_point_ = std::max(source_commit_point_, sync.commit_point);
  designated_quorum_ = sync.designated_quorum;
  fetcher_.handle_sync(sync);
}

bool LogInstaller::is_unverifiable() const {
  const LogIndex commit_point = context_.log.get_commit_point();
  const Heartbeat& source = context_.peers[fetcher_.get_source()].heartbeat;
  return commit_point.value > 0 &&
         get_epoch(context_.get_commit_view()) < get_epoch(context_.get_view()) &&
         (commit_point < source.base_index || commit_point > target_index_);
}

LogInstaller::Progress LogInstaller::poll() {
  const std::optional<Hash128>& source_hash = fetcher_.get_previous_hash();
  if (source_hash ? *source_hash != first_hash_ : is_unverifiable())
    return Progress::kContradiction;

  ReplicaLog& log = context_.log;
  if (source_hash) {
    context_.raise_commit_view(context_.get_view());
    for (int count = 0; fetcher_.get_next_index() <= target_index_; ++count) {
      if (count == kMaxEntriesPerPoll) {
        context_.wake_at(context_.now.monotonic);
        break;
      }
      const std::optional<KeyedBatch> entry = fetcher_.pop_entry();
      if (!entry) break;
      if (entry->key <= log.get_last_staged_point().key) return Progress::kContradiction;
      log.stage(entry->key, entry->batch);
    }
    while (log.get_commit_point() < std::min(source_commit_point_, fetcher_.get_next_index() - 1)) {
      log.commit_first_staged();
    }
    log.write_sync_marker();
    // Unless a key has it, only an index record tells a restart which view has committed these.
    if (log.get_point(log.get_commit_point()).key.view < context_.get_commit_view())
      log.index_committed_entries(context_.get_commit_view());
    if (fetcher_.get_next_index() > target_index_) return Progress::kStaged;
  }
  fetcher_.poll();
  return Progress::kFetching;
}

bool is_view_start_known(const ReplicaContext& context) {
  const Heartbeat& leader = context.peers[context.get_leader()].heartbeat;
  // The first view of an epoch has no recorded start.
  const bool has_no_start =
      leader.is_leading && leader.view == context.get_view() && leader.view_start_checksum == 0;
  return has_no_start || has_offered_view_start(context) ||
         context.metadata.compute_view_start_checksum() != 0;
}

void store_offered_view_start(ReplicaContext& context) {
  const ViewHistory& history = context.offered_view_history;
  if (history.log_id != context.get_log_id() ||
      history.get_last_view() != context.metadata.get().last_normal_view) {
    return;
  }
  context.metadata.set_view_history(std::exchange(context.offered_view_history, {}));
  context.metadata.persist();
}

void install_view(ReplicaContext& context, uint8_t designated_quorum) {
  CIDREL_ASSERT(
      context.state == ReplicaState::kViewChange || context.state == ReplicaState::kRecovering,
      "view {}", context.get_view());
  context.metadata.install_view(designated_quorum, context.get_leader() == context.self);
  context.log.install_staged(context.metadata.get());
  store_offered_view_start(context);
  if (!context.metadata.is_disk_state_durable()) context.metadata.persist();
  context.may_be_rolled_back = false;
  context.proxy_commit = {};
  context.ambiguous_logs = 0;
  context.raise_commit_view(context.get_view());
}

void stage_own_entries(ReplicaContext& context, LogIndex last_index) {
  context.log.discard_staged();
  for (LogIndex index = context.log.get_commit_point() + 1; index <= last_index; ++index) {
    if (seals_generation(context.log.get_last_staged_point().key, context.get_view())) return;
    const KeyedBatch& entry = context.log.get_keyed_batch(index);
    context.log.stage(entry.key, entry.batch);
  }
}

}  // namespace cidrel
