#include "protocol/election/view_change.h"

#include <algorithm>

#include "base/coverage.h"
#include "base/logging.h"
#include "protocol/election/copied_logs.h"
#include "protocol/election/designated_quorum.h"
#include "protocol/types/generation.h"

namespace cidrel {
namespace {

constexpr Duration kLogResendInterval = 4ms;
// A replica that the candidate fetches from may have failed; another majority is then selected.
// Or it may be slow, so the timeout doubles each time.
constexpr Duration kRebuildTimeout = 100ms;
constexpr Duration kMaxRebuildTimeout = 1min;
// The wait for further logs is about as long as the copying that they may save, and at most 50 ms.
constexpr Duration kLogWaitPerEntry = 10us;
constexpr uint64_t kMaxAwaitedEntries = 5000;

}  // namespace

ViewChange::ViewChange(ReplicaContext& context)
    : context_(context),
      rebuild_timeout_(kRebuildTimeout),
      last_progress_time_(context.now.monotonic) {
  // A restart would release the early buffer too, so the described log is the durable one.
  while (context_.log.release_next(ClusterTime::max())) continue;
  context_.log.write_sync_marker();
  context_.metadata.persist();
  barrier_ = context_.wal.get_last_sequence();
}

void ViewChange::start_with_own_log(const std::vector<LogPageEntry>& later_entries) {
  const Metadata& metadata = context_.metadata.get();
  CIDREL_ASSERT(
      context_.get_leader() == context_.self && (metadata.view == View{} || !is_in_epoch()),
      "view {}, last normal view {}", metadata.view, metadata.last_normal_view);
  // A seal of the replaced epoch stays without effect, but no leader has executed what follows it.
  const ReplicaLog& log = context_.log;
  LogIndex end_index = log.get_commit_point();
  while (end_index < log.get_last_index() &&
         !seals_generation(log.get_point(end_index).key, log.get_point(end_index + 1).key.view)) {
    ++end_index;
  }
  stage_own_entries(context_, end_index);
  for (const auto& [point, payload] : later_entries) {
    if (extend_point(log.get_last_staged_point(), point.key) != point) break;
    context_.log.stage(point.key, context_.pool->intern(point.key.batch_id, payload));
  }
  // Founders follow the first view without installing it, and so assume the super-quorum.
  install_view(context_, 0);
  barrier_ = context_.wal.get_last_sequence();
  is_installed_ = true;
}

ViewChangeLog ViewChange::describe_log() const {
  const ReplicaLog& log = context_.log;
  const Metadata& metadata = context_.metadata.get();
  // A restart would add a batch of the early buffer to the described log.
  CIDREL_ASSERT(metadata.is_complete() && !log.get_next_deadline(), "view {}", metadata.view);
  return {.view = metadata.view,
          .last_normal_view = metadata.last_normal_view,
          .commit_point = log.get_commit_point(),
          .sync_point = log.get_sync_point(),
          .last_index = log.get_last_index(),
          .last_hash = log.get_point(log.get_last_index()).hash,
          .incarnations = metadata.incarnations,
          .designated_quorum = metadata.designated_quorum,
          .disk_state = metadata.disk_state,
          .may_be_rolled_back = context_.may_be_rolled_back,
          .proxy_commit = context_.proxy_commit,
          .view_history = context_.metadata.get_view_history()};
}

bool ViewChange::is_log_durable() const { return context_.wal.get_durable_sequence() >= barrier_; }

bool ViewChange::can_describe_log() const {
  return is_log_durable() && !context_.gap_suffix.get_anchor();
}

bool ViewChange::is_in_epoch() const {
  return get_epoch(context_.metadata.get().last_normal_view) == get_epoch(context_.get_view());
}

void ViewChange::handle_log(ReplicaIndex source, const ViewChangeLog& log) {
  if (log.sync_point > log.last_index) return;
  if (!logs_[source]) record_progress();
  logs_[source] = log;
  context_.proxy_commit.merge(log.proxy_commit);
}

void ViewChange::handle_sync(ReplicaIndex source, const Sync& sync) {
  if (installer_ && source == context_.get_leader()) installer_->handle_sync(sync);
  // A replica's log changes during a view change only if it receives a checkpoint.
  if (!rebuild_ || !rebuild_->logs[source] || rebuild_->logs[source]->last_hash != sync.last_hash) {
    return;
  }
  record_progress();
  auto& prefix_installer = rebuild_->prefix_installer;
  if (prefix_installer && prefix_installer->get_fetcher().get_source() == source) {
    prefix_installer->handle_sync(sync);
  }
  if (rebuild_->suffix_fetchers[source]) rebuild_->suffix_fetchers[source]->handle_sync(sync);
}

void ViewChange::record_last_payload_reply() {
  if (installer_) installer_->get_fetcher().record_last_payload_reply();
  if (!rebuild_) return;
  record_progress();
  rebuild_->payload_fetcher.record_last_reply();
  if (rebuild_->prefix_installer)
    rebuild_->prefix_installer->get_fetcher().record_last_payload_reply();
}

ViewChange::Progress ViewChange::poll() {
  return context_.get_leader() == context_.self ? poll_candidate() : poll_follower();
}

ViewChange::Progress ViewChange::poll_follower() {
  const ReplicaIndex leader = context_.get_leader();
  const Heartbeat& heartbeat = context_.peers[leader].heartbeat;
  // The installer may discard the state of an earlier epoch, and a restart must then know why.
  const bool may_install = is_in_epoch() || is_log_durable();
  if (!installer_ && may_install && heartbeat.is_leading && heartbeat.view == context_.get_view()) {
    installer_.emplace(context_, leader, heartbeat.view_start_index);
  }
  if (!installer_) {
    if (can_describe_log() && context_.is_due(log_timer_.get_due_time())) {
      context_.outbox.send(PeerId{leader}, describe_log());
      log_timer_.record_attempt(context_.now.monotonic, kLogResendInterval);
    }
    return Progress::kPending;
  }
  const LogInstaller::Progress progress = installer_->poll();
  if (progress == LogInstaller::Progress::kFetching) return Progress::kPending;
  if (progress == LogInstaller::Progress::kContradiction) return Progress::kContradiction;
  if (!is_view_start_known(context_)) return Progress::kPending;
  install_view(context_, installer_->get_designated_quorum());
  return Progress::kFollow;
}

ViewChange::Progress ViewChange::poll_candidate() {
  if (are_copies_ambiguous_ || context_.adopted_view == context_.get_view())
    return Progress::kPending;
  if (rebuild_ && context_.is_due(std::max(last_progress_time_, rebuild_start_time_) +
                                  rebuild_timeout_ + 2 * rebuild_->round_trip)) {
    CIDREL_PROBE("protocol.rebuild_restarted");
    unresponsive_ |= get_awaited_sources();
    rebuild_.reset();
    rebuild_timeout_ = std::min(2 * rebuild_timeout_, kMaxRebuildTimeout);
    logs_ = {};
    exclusion_end_time_ = context_.now.monotonic + kRebuildTimeout;
  }
  if (!is_installed_ && !rebuild_ && can_describe_log()) select_logs();
  if (rebuild_) {
    const bool has_suffix_keys = fetch_suffix_keys();
    if (!rebuild_->has_chosen_suffix) {
      const LogInstaller::Progress prefix = rebuild_->prefix_installer
                                                ? rebuild_->prefix_installer->poll()
                                                : LogInstaller::Progress::kStaged;
      // The accepted loss has abandoned some of the candidate's own entries.
      if (prefix == LogInstaller::Progress::kContradiction &&
          get_epoch(context_.get_commit_view()) < get_epoch(context_.get_view())) {
        return Progress::kContradiction;
      }
      if (prefix != LogInstaller::Progress::kStaged || !has_suffix_keys) return Progress::kPending;
      (rebuild_->unverified | rebuild_->unconfirmed) != 0 ? choose_suffix_of_unverified_logs()
                                                          : choose_suffix();
    }
    if (!rebuild_->has_chosen_suffix) rebuild_.reset();
    if (!rebuild_ || !stage_suffix()) return Progress::kPending;
    // Without a reboot, no proxy may hold up a view change.
    // After a seal, later commits belong to other generations.
    if (const LogPoint last = context_.log.get_last_staged_point();
        rebuild_->may_be_rolled_back && last.index < context_.proxy_commit.index &&
        !seals_generation(last.key, context_.get_view())) {
      return Progress::kMissingCommit;
    }
    propose_renewal();
    install_view(context_, choose_designated_quorum(context_));
    record_view_start();
    rebuild_.reset();
    barrier_ = context_.wal.get_last_sequence();
    is_installed_ = true;
  }
  // Until this is durable, a restart could lead the same view again with another log.
  return is_installed_ && is_log_durable() ? Progress::kLead : Progress::kPending;
}

void ViewChange::select_logs() {
  const ReplicaIndex self = context_.self;
  logs_[self] = describe_log();
  if (unresponsive_ != 0 && context_.is_due(exclusion_end_time_)) unresponsive_ = 0;
  ReplicaMask members = 0;
  ReplicaMask unconfirmed = 0;
  for_each_replica(context_.quorums.get_all_replicas(), [&](ReplicaIndex replica) {
    std::optional<ViewChangeLog>& log = logs_[replica];
    if (log && context_.metadata.get().incarnations.supersedes(log->incarnations, replica)) {
      CIDREL_PROBE("protocol.stray_view_change_log");
      log.reset();
    }
    if (log && !contains_replica(unresponsive_, replica)) members |= get_mask(replica);
    if (log && is_unconfirmed(log->disk_state)) unconfirmed |= get_mask(replica);
  });
  if (count_replicas(members) < context_.quorums.get_majority()) return;
  const ReplicaMask copies = find_unverified_copies(members);
  const bool needs_copies = !context_.quorums.is_view_change_quorum(members & ~copies, unconfirmed);
  if (needs_copies && (copies == 0 || !has_all_logs(members))) return;
  if (!needs_copies) members &= ~copies;
  if (count_replicas(members & ~copies & ~unconfirmed) >= context_.quorums.get_majority())
    members &= ~unconfirmed;
  unconfirmed &= members;
  if (ambiguous_selection_ == std::pair(members, unconfirmed)) return;
  const ReplicaIndex best = find_best_log(members);
  // A log from before an accepted loss counts toward the majority, since its replica has voted for
  // nothing in this epoch. It is never chosen.
  if (get_epoch(logs_[best]->last_normal_view) != get_epoch(context_.get_view())) return;
  if (should_await_further_logs(members, *logs_[best])) return;

  rebuild_start_time_ = context_.now.monotonic;
  Rebuild& rebuild = rebuild_.emplace(context_, members);
  rebuild.threshold = context_.quorums.get_rebuild_threshold(count_replicas(members));
  // Every member of a designated quorum holds what committed fast, and a majority includes one.
  const ReplicaMask designated_quorum = logs_[best]->designated_quorum;
  rebuild.designated_quorum = designated_quorum;
  rebuild.unconfirmed = unconfirmed;
  if (unconfirmed != 0) CIDREL_PROBE("protocol.rebuilt_from_unconfirmed_logs");
  if (needs_copies) rebuild.unverified = copies | (context_.quorums.get_all_replicas() & ~members);
  const ReplicaMask witnesses = designated_quorum != 0 ? members & designated_quorum : members;
  if (designated_quorum != 0) {
    CIDREL_PROBE("protocol.rebuilt_from_designated_quorum");
    rebuild.threshold = count_replicas(witnesses);
  }
  for_each_replica(members, [&](ReplicaIndex replica) {
    const ViewChangeLog& log = *logs_[replica];
    rebuild.may_be_rolled_back |= log.may_be_rolled_back;
    if (log.last_normal_view != logs_[best]->last_normal_view) return;
    rebuild.logs[replica] = log;
    if (!contains_replica(witnesses, replica)) return;
    if (replica == self) {
      for (LogIndex index = log.sync_point + 1; index <= log.last_index; ++index) {
        const KeyedBatch& entry = context_.log.get_keyed_batch(index);
        rebuild.suffix_keys.emplace_back(entry.key, self);
        rebuild.own_suffix_batches.push_back(entry.batch);
      }
    } else if (log.last_index > log.sync_point) {
      auto fetcher = std::make_unique<LogFetcher>(context_, replica, log.sync_point + 1);
      fetcher->extend_target(log.last_index);
      rebuild.suffix_fetchers[replica] = std::move(fetcher);
    }
  });
  if (best == self) {
    stage_own_entries(context_, context_.log.get_sync_point());
  } else {
    rebuild.prefix_installer.emplace(context_, best, logs_[best]->sync_point);
  }
}

ReplicaIndex ViewChange::find_best_log(ReplicaMask members) const {
  ReplicaIndex best =
      contains_replica(members, context_.self) ? context_.self : std::countr_zero(members);
  for_each_replica(members, [&](ReplicaIndex replica) {
    const std::optional<ViewChangeLog>& log = logs_[replica];
    if (std::tie(log->last_normal_view, log->sync_point) >
        std::tie(logs_[best]->last_normal_view, logs_[best]->sync_point)) {
      best = replica;
    }
  });
  return best;
}

ReplicaMask ViewChange::find_unverified_copies(ReplicaMask members) const {
  // A view of this renewal has every earlier commit, and no copy has voted since.
  const ViewChangeLog& best = *logs_[find_best_log(members)];
  const std::optional<RenewalPoint>& point = context_.metadata.get_lineage().renewal_point;
  if (point && !is_copied_disk(best.disk_state) && best.last_normal_view >= point->view) return 0;
  ReplicaMask copies = 0;
  for_each_replica(members, [&](ReplicaIndex replica) {
    if (is_copied_disk(logs_[replica]->disk_state)) copies |= get_mask(replica);
  });
  return copies;
}

// Any absent replica might have the only current copy of an entry. Beside f empty disks, one old
// copy would be a failure too many.
bool ViewChange::has_all_logs(ReplicaMask members) const {
  const ReplicaMask all = context_.quorums.get_all_replicas();
  const ReplicaMask empty_peers = context_.peers.select([&](const Peer& peer) {
    return peer.has_answered && peer.is_alive(context_.now.monotonic) && peer.lacks_log;
  });
  const ReplicaMask old_copies = context_.peers.select(std::mem_fn(&Peer::has_missed_generation));
  return members == all || ((members | empty_peers) == all &&
                            count_replicas(members | old_copies) > context_.quorums.get_majority());
}

// Unsynced entries that only some members hold must be copied to a majority before the view can
// commit. One more log may prove that they never committed, and then they are dropped instead.
bool ViewChange::should_await_further_logs(ReplicaMask members, const ViewChangeLog& best) {
  const MonotonicTime now = context_.now.monotonic;
  const ReplicaMask expected_peers = context_.peers.select([&](const Peer& peer) {
    return peer.is_alive(now) && peer.is_participating() &&
           !is_unconfirmed(peer.heartbeat.disk_state);
  }) & ~members & ~unresponsive_ & ~get_mask(context_.quorums.get_leader(best.last_normal_view));
  if (expected_peers == 0) return false;
  LogIndex shortest = best.last_index;
  LogIndex longest = best.last_index;
  for_each_replica(members, [&](ReplicaIndex replica) {
    const ViewChangeLog& log = *logs_[replica];
    const bool is_current = log.last_normal_view == best.last_normal_view;
    const LogIndex last_index = std::max(is_current ? log.last_index : LogIndex{}, best.sync_point);
    shortest = std::min(shortest, last_index);
    longest = std::max(longest, last_index);
  });
  if (!majority_time_) majority_time_ = now;
  const auto entry_count = static_cast<int64_t>(std::min(longest - shortest, kMaxAwaitedEntries));
  return !context_.is_due(*majority_time_ + entry_count * kLogWaitPerEntry);
}

ReplicaMask ViewChange::get_awaited_sources() {
  ReplicaMask sources = 0;
  for (const std::unique_ptr<LogFetcher>& fetcher : rebuild_->suffix_fetchers) {
    if (fetcher) sources |= get_mask(fetcher->get_source());
  }
  if (!rebuild_->chosen_holders.empty()) {
    sources |= get_mask(rebuild_->chosen_holders.front());
  } else if (auto& installer = rebuild_->prefix_installer;
             installer &&
             (!installer->get_fetcher().get_previous_hash() ||
              installer->get_fetcher().get_next_index() <= installer->get_target_index())) {
    sources |= get_mask(installer->get_fetcher().get_source());
  }
  return sources & ~get_mask(context_.self);
}

bool ViewChange::fetch_suffix_keys() {
  bool is_finished = true;
  for (std::unique_ptr<LogFetcher>& fetcher : rebuild_->suffix_fetchers) {
    if (!fetcher) continue;
    const ReplicaIndex source = fetcher->get_source();
    while (const auto key = fetcher->pop_key()) rebuild_->suffix_keys.emplace_back(*key, source);
    if (fetcher->get_next_index() > rebuild_->logs[source]->last_index) {
      fetcher.reset();
    } else {
      fetcher->poll();
      is_finished = false;
    }
  }
  return is_finished;
}

void ViewChange::choose_suffix() {
  CIDREL_ASSERT(rebuild_->threshold > 0, "view {}", context_.get_view());
  auto& keys = rebuild_->suffix_keys;
  std::ranges::stable_sort(keys);
  const OrderKey last_prefix_key = context_.log.get_last_staged_point().key;
  for (size_t first = 0, end = 0; first < keys.size(); first = end) {
    while (end < keys.size() && keys[end].first == keys[first].first) ++end;
    if (keys[first].first > last_prefix_key && keys[first].first.view < context_.get_view() &&
        end - first >= rebuild_->threshold) {
      rebuild_->chosen_keys.push_back(keys[first].first);
      rebuild_->chosen_holders.push_back(keys[first].second);
    }
  }
  if (!rebuild_->chosen_keys.empty()) CIDREL_PROBE("protocol.unsynced_entries_rebuilt");
  rebuild_->has_chosen_suffix = true;
}

void ViewChange::choose_suffix_of_unverified_logs() {
  PerReplica<std::vector<OrderKey>> suffixes;
  const OrderKey last_prefix_key = context_.log.get_last_staged_point().key;
  for (const auto& [key, holder] : rebuild_->suffix_keys) {
    if (key > last_prefix_key && key.view < context_.get_view()) suffixes[holder].push_back(key);
  }
  const ReplicaMask absent = context_.quorums.get_all_replicas() & ~rebuild_->members;
  const std::optional<CopiedSuffix> suffix =
      choose_copied_suffix(context_.quorums, rebuild_->designated_quorum,
                           rebuild_->unverified | absent, suffixes, rebuild_->unconfirmed);
  if (!suffix && rebuild_->unverified == 0) {
    ambiguous_selection_ = {rebuild_->members, rebuild_->unconfirmed};
    context_.ambiguous_logs = rebuild_->members;
    return log_event(LogLevel::kWarning, "logs_ambiguous",
                     "the logs differ after index {}, and either version may have been "
                     "acknowledged if a rebooted disk was rolled back; waiting for another log",
                     context_.log.get_last_staged_point().index);
  }
  if (!suffix) {
    are_copies_ambiguous_ = true;
    return log_event(
        LogLevel::kError, "copies_ambiguous",
        "the copied logs differ after index {}, and either version may have been acknowledged",
        context_.log.get_last_staged_point().index);
  }
  rebuild_->chosen_keys.assign(suffix->keys.begin(), suffix->keys.end());
  rebuild_->chosen_holders.assign(suffix->keys.size(), std::countr_zero(suffix->holders));
  rebuild_->has_chosen_suffix = true;
}

// The LogId is decided like the log: the proposal of the highest view replaces earlier ones.
void ViewChange::propose_renewal() {
  LogLineage lineage = context_.metadata.get_lineage();
  if (!lineage.is_renewal_pending()) return;
  const LogPoint last = context_.log.get_last_staged_point();
  if (!lineage.confirm_renewal_by_key(last.key)) {
    RenewalPoint point = lineage.renewal_point.value_or(RenewalPoint{});
    // Copies may lack any entry after their commit point. After an earlier proposal from copies,
    // that point may include entries that only the renewed log has committed.
    if (!point.is_from_copies) {
      const ReplicaLog& log = context_.log;
      point.is_from_copies = rebuild_->unverified != 0;
      point.settled_key =
          point.is_from_copies ? log.get_point(log.get_commit_point()).key : last.key;
    }
    if (rebuild_->unverified != 0) {
      point.source_hashes.clear();
      for (const std::optional<ViewChangeLog>& log : logs_) {
        if (log) point.source_hashes.push_back(log->last_hash.low);
      }
    }
    point.view = context_.get_view();
    point.index = last.index;
    point.hash = last.hash;
    lineage.renewal_point = std::move(point);
  }
  context_.metadata.set_lineage(std::move(lineage));
  context_.metadata.persist();
}

void ViewChange::record_view_start() {
  ViewHistory history = context_.metadata.get_view_history();
  for (const std::optional<ViewChangeLog>& log : logs_) {
    if (log && log->view_history.log_id == history.log_id &&
        log->view_history.get_last_view() > history.get_last_view()) {
      history = log->view_history;
    }
  }
  const LogPoint last = context_.log.get_point(context_.log.get_last_index());
  history.add_start({context_.get_view(), context_.boot_nonce, last.index, last.key.view});
  context_.metadata.set_view_history(std::move(history));
  context_.metadata.persist();
}

bool ViewChange::stage_suffix() {
  std::deque<OrderKey>& keys = rebuild_->chosen_keys;
  for (; !keys.empty(); keys.pop_front(), rebuild_->chosen_holders.pop_front()) {
    // No leader has executed a later entry, so none has committed.
    if (seals_generation(context_.log.get_last_staged_point().key, context_.get_view())) {
      CIDREL_PROBE("membership.rebuilt_log_cut_at_seal");
      break;
    }
    const BatchPointer batch = context_.pool->find(keys.front().batch_id);
    if (!batch) {
      CIDREL_PROBE("protocol.rebuilt_payload_fetched");
      rebuild_->payload_fetcher.request_missing(keys, rebuild_->chosen_holders.front());
      return false;
    }
    context_.log.stage(keys.front(), batch);
  }
  return true;
}

}  // namespace cidrel
