#pragma once

#include <tuple>

#include "protocol/sync/stored_entry_reader.h"
#include "protocol/tracker/proxy_table.h"

namespace cidrel {

// Keeps the application in step with the log: the leader executes every entry, speculatively, and
// the other replicas execute committed entries. While the leader is silent they also execute a long
// uncommitted suffix, which its successor would otherwise have to execute before its first reply.
// Any replica executes its whole log while the application has a log save index.
class LogExecutor {
 public:
  LogExecutor(ReplicaContext& context, ProxyTable& proxies)
      : context_(context), pipeline_(context.execution), proxies_(proxies) {}

  // Takes what has been executed from the pipeline. The leader sends its results to the proxies.
  void collect_results(bool is_leading);
  void submit_entries(bool is_leading, bool is_leader_silent);

  LogIndex get_executed_index() const { return pipeline_.get_collected_index(); }
  // The newest entry that the application has made final.
  LogIndex get_final_index() const {
    return std::min(pipeline_.get_final_index(), get_executed_index());
  }
  // How long the application has made no progress with the next entry.
  Duration get_blocked_duration() const {
    return blocked_since_ ? context_.now.monotonic - *blocked_since_ : 0ns;
  }

  // How long the execution thread has had work and has reported no progress, blocked or not.
  Duration get_stall_duration() const {
    return std::max(get_blocked_duration(),
                    stalled_since_ ? context_.now.monotonic - *stalled_since_ : 0ns);
  }
  // The ordering thread has run `lateness` late, so the whole process may have been paused.
  void record_own_stall(Duration lateness);
  ExecutionProgress get_progress() const;

 private:
  void update_stall_timer();
  void roll_back_dropped_entries();
  // Returns whether the entries through the log's base have all been submitted.
  bool submit_stored_entries();
  void roll_back_to(LogIndex index);
  // A result commits only in the view of its key. A proxy resends a batch from an earlier view.
  bool needs_results(const OrderKey& key, bool is_leading) const {
    return is_leading && key.view == context_.get_view();
  }

  ReplicaContext& context_;
  StorageClient& pipeline_;
  ProxyTable& proxies_;
  std::optional<MonotonicTime> blocked_since_;
  std::optional<StoredEntryReader> stored_reader_;
  uint64_t wait_progress_ = 0;
  std::optional<MonotonicTime> stalled_since_;
  // The executed index, the final index and the wait progress at `stalled_since_`.
  std::tuple<LogIndex, LogIndex, uint64_t> stall_progress_;
};

}  // namespace cidrel
