#pragma once

#include <memory>
#include <optional>

#include "history/history.h"
#include "state/executor.h"
#include "storage/branch_cursor.h"

namespace cidrel {

// The publication of a transferred checkpoint gives up the write-ahead log before it. If the peers'
// histories have a gap, that log may hold the last copy of a committed write, even above this
// replica's commit point. So its writes are first made durable in the history directory: the
// committed ones in segments, and the others in an orphan. See journal/history-gaps.md.
class LogSaver {
 public:
  LogSaver(const Executor& executor, History& history) : executor_(executor), history_(history) {}

  // `checkpoint` is the state of the transferred checkpoint.
  void start(const StateSummary& checkpoint);
  void cancel() { attempt_.reset(); }
  bool is_active() const { return attempt_.has_value(); }
  // See Application::get_log_save_index() and Application::confirm_log_execution().
  LogIndex get_save_index() const { return attempt_ ? attempt_->checkpoint_index : LogIndex(); }
  void confirm_execution(LogIndex save_index, LogIndex executed_index);
  // Requires is_active(), which ends when this returns true or an Error. True means that the log is
  // saved. `branch_cursor` is at the committed index.
  Result<bool> poll(const BranchCursor& branch_cursor);

 private:
  struct Snapshot {
    LogIndex executed_index;
    Position committed_position;
    std::shared_ptr<std::optional<Status>> outcome;  // Of the orphan's write.
  };
  struct Attempt {
    LogIndex checkpoint_index;
    Position checkpoint_position;
    std::optional<LogIndex> confirmed_index;
    std::optional<Snapshot> snapshot;
  };

  Snapshot save_executed_writes(LogIndex executed_index, const BranchCursor& branch_cursor);

  const Executor& executor_;
  History& history_;
  std::optional<Attempt> attempt_;
};

}  // namespace cidrel
