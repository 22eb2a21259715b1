#pragma once

#include "protocol/proxy_table.h"
#include "protocol/stored_entry_reader.h"

namespace cidrel {

// Keeps the application in step with the log: the leader executes every entry, speculatively, and
// the other replicas execute committed entries. While the leader is silent they also execute a long
// uncommitted suffix, which its successor would otherwise have to execute before its first reply.
class LogExecutor {
 public:
  LogExecutor(ReplicaContext& context, ProxyTable& proxies)
      : context_(context), pipeline_(context.execution), proxies_(proxies) {}

  // Takes what has been executed from the pipeline. The leader sends its results to the proxies.
  void collect_results(bool is_leading);
  void submit_entries(bool is_leading, bool is_leader_silent);
  // While set, entries that have left memory are not read back for their execution.
  void defer_stored_entries(bool is_deferred) { are_stored_entries_deferred_ = is_deferred; }

  LogIndex get_executed_index() const { return pipeline_.get_collected_index(); }
  // The newest entry that the application has made final.
  LogIndex get_final_index() const {
    return std::min(pipeline_.get_final_index(), get_executed_index());
  }
  // How long the application has made no progress with the next entry.
  Duration get_blocked_duration() const {
    return blocked_since_ ? context_.now.monotonic - *blocked_since_ : 0ns;
  }

 private:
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
  bool are_stored_entries_deferred_ = false;
  uint64_t wait_progress_ = 0;
};

}  // namespace cidrel
