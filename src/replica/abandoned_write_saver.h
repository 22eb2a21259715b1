#pragma once

#include <memory>
#include <optional>
#include <string>
#include <utility>

#include "history/history.h"
#include "protocol/replica.h"
#include "state/command_table.h"

namespace cidrel {

// Before a replica leaves a log that an accepted loss has replaced, this copies the writes that the
// new log may lack into text files, which only an operator deletes. For the ordering thread.
class AbandonedWriteSaver {
 public:
  // The references outlive the saver.
  struct Parameters {
    FileSystem& file_system;
    std::string data_directory;
    History& history;
    const StateMachine& state_machine;
    Bytes request_id_key;
    PeerRpcClient& peers;  // Of the new log.
    TaskRunnerFactory& runner_factory;
  };

  explicit AbandonedWriteSaver(Parameters parameters);

  void register_methods(RpcRegistry& registry);

  // Saves the writes after the commit point of `log` that were ordered before `new_epoch`. Blocks.
  Status save_uncommitted_writes(const ReplicaLog& log, uint64_t new_epoch);
  // Saves the history from where the new log differs, in the background. Call it until it returns
  // true.
  bool save_committed_writes(const Replica::AbandonedState& state);

 private:
  Result<Position> find_branch_position(ReplicaIndex source, PositionRange range, uint64_t epoch);
  Status copy_history(ReplicaIndex source, uint64_t epoch);

  const Parameters parameters_;
  const CommandTable commands_;
  std::optional<std::pair<View, LogIndex>> saved_state_;    // The view and the commit point.
  MonotonicTime next_attempt_time_ = MonotonicTime::min();  // kNever during one.
  std::string last_error_;
  std::unique_ptr<TaskRunner> runner_;
};

}  // namespace cidrel
