#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <tuple>
#include <vector>

#include "history/history.h"
#include "protocol/log/log_fragments.h"
#include "protocol/log/stored_log.h"
#include "protocol/replica.h"
#include "state/command_table.h"

namespace cidrel {

// Before a replica drops writes that may have been acknowledged, and that the cluster's log may
// lack, this copies them into text files, which only an operator deletes. For the ordering thread.
class AbandonedWriteSaver {
 public:
  // The references outlive the saver.
  struct Parameters {
    FileSystem& file_system;
    std::string data_directory;
    History& history;
    const StoredLog& stored_log;
    const StateMachine& state_machine;
    Bytes request_id_key;
    PeerRpcClient& peers;  // Of the new log.
    TaskRunnerFactory& runner_factory;
    std::shared_ptr<ObjectStore> archive_store;  // Null without an archive.
    std::string cluster_id;
    // Names the log whose archive has the entries that the history has trimmed.
    std::function<uint64_t()> get_checkpoint_log_id;
    std::function<void()> handle_full_disk;  // For save_committed_writes().
    // Returns the intact records of a damaged write-ahead log, or null.
    std::function<std::shared_ptr<const LogFragments>()> get_fragments;
  };

  explicit AbandonedWriteSaver(Parameters parameters);

  void register_methods(RpcRegistry& registry);

  // Saves the writes after the commit point of `log` that were ordered before `new_epoch`, and
  // those after any damage of the write-ahead log. Blocks.
  Status save_uncommitted_writes(const ReplicaLog& log, uint64_t new_epoch);
  // Saves the abandoned entries of `suffix`. Blocks.
  Status save_gap_suffix(const GapSuffix& suffix);
  // Saves the history and its orphans from where the new log differs, and the committed entries
  // that are not executed, in the background. Call it until it returns true.
  bool save_committed_writes(const Replica::AbandonedState& state);

 private:
  // The committed entries after `final_index`. Those through `base_index` are only on the disk.
  struct UnexecutedEntries {
    LogIndex final_index;
    LogIndex base_index;
    std::vector<SharedBytes> later_payloads;
  };

  Status save_fragments(const LogFragments& fragments, LogIndex last_index, uint64_t new_epoch);
  Status copy_orphans(ReplicaIndex source, uint64_t epoch);
  Status copy_history(ReplicaIndex source, uint64_t epoch, uint64_t log_id);
  Status copy_unexecuted_entries(const UnexecutedEntries& entries, uint64_t epoch);

  const Parameters parameters_;
  const CommandTable commands_;
  // The view, the commit point and the final index.
  std::optional<std::tuple<View, LogIndex, LogIndex>> saved_state_;
  MonotonicTime next_attempt_time_ = MonotonicTime::min();  // kNever during one.
  std::string last_error_;
  std::unique_ptr<TaskRunner> runner_;
};

}  // namespace cidrel
