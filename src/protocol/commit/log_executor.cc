#include "protocol/commit/log_executor.h"

#include <algorithm>

#include "base/coverage.h"
#include "base/logging.h"
#include "protocol/tracker/lag_tracker.h"

namespace cidrel {
namespace {

// A long suffix is 1 MiB by default, which takes a few milliseconds to execute.
constexpr uint64_t kLongSuffixDivisor = 128;
// Bounds the memory of the entries that have been read from disk and not yet executed.
constexpr uint64_t kMaxPendingPages = 4;

// The end of the longest log that a fast quorum has, judging by the followers' lengths. A view
// change may drop what follows it, and the new leader would then begin with a rollback.
LogIndex find_widely_held_index(const ReplicaContext& context) {
  PerReplica<LogIndex> last_indexes{};
  for_each_replica(context.peers.get_all(), [&](ReplicaIndex replica) {
    const Heartbeat& heartbeat = context.peers[replica].heartbeat;
    if (heartbeat.last_normal_view == context.get_view())
      last_indexes[replica] = heartbeat.last_index;
  });
  last_indexes[context.self] = last_indexes[context.get_leader()] = context.log.get_last_index();
  std::ranges::sort(last_indexes, std::greater<>());
  return std::clamp(last_indexes[context.quorums.get_fast_quorum() - 1],
                    context.log.get_sync_point(), context.log.get_last_index());
}

// The last entry to execute before a transfer skips a history gap, or 0.
LogIndex find_last_saved_index(const ReplicaContext& context) {
  return std::min(context.execution.get_summary().log_save_index, context.log.get_last_index());
}

// Execution ahead of the commit point may pause until that advances, which does not depend on it.
// So only an entry that is committed or must be saved shows a stall.
bool is_execution_awaited(const ReplicaContext& context) {
  return context.execution.get_executed_index() <
         std::max(context.log.get_commit_point(), find_last_saved_index(context));
}

}  // namespace

void LogExecutor::roll_back_dropped_entries() {
  if (const auto index = context_.log.take_rollback_index()) roll_back_to(*index);
}

void LogExecutor::roll_back_to(LogIndex index) {
  if (index >= pipeline_.get_submitted_index()) return;
  CIDREL_PROBE("protocol.rollback");
  log_event(LogLevel::kInfo, "rollback", "rolling back {} entries after index {}",
            pipeline_.get_submitted_index() - index, index);
  context_.counters.rolled_back_entries += pipeline_.roll_back(index);
}

void LogExecutor::collect_results(bool is_leading) {
  roll_back_dropped_entries();
  const LogIndex executed_index = pipeline_.get_executed_index();
  if (get_executed_index() == executed_index && is_execution_awaited(context_) &&
      (pipeline_.is_blocked() || (stored_reader_ && stored_reader_->is_unavailable()))) {
    const uint64_t progress = pipeline_.get_wait_progress();
    if (std::exchange(wait_progress_, progress) != progress || !blocked_since_) {
      blocked_since_ = context_.now.monotonic;
    }
  } else {
    blocked_since_.reset();
  }
  update_stall_timer();
  while (get_executed_index() < executed_index) {
    Bytes results = pipeline_.collect_results();
    if (!is_leading || get_executed_index() <= context_.log.get_base_index()) continue;
    ReplicaLog::Entry& entry = context_.log.get_entry(get_executed_index());
    if (!needs_results(entry.key, is_leading)) continue;
    entry.results = std::move(results);
    proxies_.queue_result(get_executed_index(), entry);
  }
}

bool LogExecutor::submit_stored_entries() {
  for (LogIndex index = pipeline_.get_submitted_index() + 1; index <= context_.log.get_base_index();
       ++index) {
    if (!pipeline_.has_capacity() || should_yield_to_majority(context_)) return false;
    if (!stored_reader_ || stored_reader_->get_next_index() != index) {
      stored_reader_.emplace(context_, index);
    }
    if (index - pipeline_.get_collected_index() >
        kMaxPendingPages * stored_reader_->get_entries_per_page()) {
      return false;
    }
    const LogPageEntry* entry = stored_reader_->read_entry();
    if (entry == nullptr) return false;
    pipeline_.submit(entry->point, std::make_shared<const Bytes>(entry->payload), false);
  }
  stored_reader_.reset();
  return true;
}

void LogExecutor::submit_entries(bool is_leading, bool is_leader_silent) {
  roll_back_dropped_entries();
  ReplicaLog& log = context_.log;
  const LogIndex last_saved_index = find_last_saved_index(context_);
  // A leader that speaks again may never sync the entries that were executed ahead.
  if (!is_leader_silent && context_.state == ReplicaState::kNormal)
    roll_back_to(std::max(log.get_sync_point(), last_saved_index));
  LogIndex target =
      std::max(is_leading ? log.get_sync_point() : log.get_commit_point(), last_saved_index);
  if (is_leader_silent && log.count_bytes_after(log.get_commit_point()) >
                              context_.options.max_uncommitted_bytes / kLongSuffixDivisor) {
    CIDREL_PROBE("protocol.follower_executes_ahead");
    target = std::max(target, find_widely_held_index(context_));
  }
  if (!submit_stored_entries()) target = {};
  for (LogIndex index = pipeline_.get_submitted_index() + 1;
       index <= target && pipeline_.has_capacity(); ++index) {
    const KeyedBatch& entry = log.get_keyed_batch(index);
    pipeline_.submit(log.get_point(index), entry.batch->payload,
                     needs_results(entry.key, is_leading));
  }
  // The application bounds the results of the entries that are not final. That must cover the
  // results in the pipeline.
  const LogIndex final_limit = is_leading ? get_executed_index() : log.get_commit_point();
  pipeline_.set_commit_point(std::min(log.get_commit_point(), final_limit),
                             context_.get_commit_view());
  // A damaged checkpoint or an unreadable entry blocks execution until the transfer has ended.
  if (pipeline_.get_summary().log_save_index != LogIndex() &&
      (pipeline_.get_executed_index() >= last_saved_index ||
       get_blocked_duration() >= context_.options.disk_stall_timeout)) {
    pipeline_.confirm_log_execution();
  }
  update_stall_timer();
}

void LogExecutor::update_stall_timer() {
  const std::tuple progress(pipeline_.get_executed_index(), pipeline_.get_final_index(),
                            pipeline_.get_wait_progress());
  const bool has_advanced = std::exchange(stall_progress_, progress) != progress;
  if (pipeline_.get_submitted_index() <= pipeline_.get_executed_index() ||
      !is_execution_awaited(context_)) {
    stalled_since_.reset();
  } else if (has_advanced || !stalled_since_) {
    stalled_since_ = context_.now.monotonic;
  }
}

void LogExecutor::record_own_stall(Duration lateness) {
  if (stalled_since_) stalled_since_ = std::min(*stalled_since_ + lateness, context_.now.monotonic);
}

ExecutionProgress LogExecutor::get_progress() const {
  const ReplicaLog& log = context_.log;
  const LogIndex final_index = get_final_index();
  return {final_index, estimate_range_bytes(log, final_index, log.get_commit_point())};
}

}  // namespace cidrel
