#include "storage/log_saver.h"

#include <algorithm>

#include "base/coverage.h"

namespace cidrel {
namespace {

// Encodes the writes after `committed` and through `last_position` as history entries.
class WriteCollector final : public WriteObserver {
 public:
  WriteCollector(const StateSummary& committed, LogBranches branches,
                 const BranchCursor& branch_cursor, Position last_position)
      : entries_{committed.position + 1,
                 {.branches = std::move(branches), .request_hashes = {committed.request_hash}}},
        branch_cursor_(branch_cursor),
        position_(committed.position),
        last_position_(last_position) {}

  void begin_writes(const LogPoint& point, ByteView payload) override {
    if (const auto branch = branch_cursor_.add_entry(point, payload, position_ + 1))
      entries_.page.branches.append_branches({{*branch}});
  }

  void handle_write(Position position, int64_t wall_time_us, ByteView command,
                    uint32_t /*command_offset*/, ByteView reply) override {
    position_ = position;
    if (position_ > last_position_) return;
    entries_.page.entries += encode_values(HistoryEntry{wall_time_us, command, reply});
    ++entries_.page.entry_count;
  }

  void handle_request_hash(Hash128 hash) override {
    if (position_ <= last_position_) entries_.page.request_hashes.push_back(hash);
  }

  UncommittedEntries take_entries() { return std::move(entries_); }

 private:
  UncommittedEntries entries_;
  BranchCursor branch_cursor_;
  Position position_;
  const Position last_position_;
};

}  // namespace

void LogSaver::start(const StateSummary& checkpoint) {
  CIDREL_ASSERT(!attempt_, "the log is being saved for index {}", get_save_index());
  attempt_ = Attempt{checkpoint.point.index, checkpoint.position};
}

void LogSaver::confirm_execution(LogIndex save_index, LogIndex executed_index) {
  if (attempt_ && attempt_->checkpoint_index == save_index)
    attempt_->confirmed_index = executed_index;
}

Result<bool> LogSaver::poll(const BranchCursor& branch_cursor) {
  CIDREL_ASSERT(attempt_.has_value(), "no log is being saved");
  const LogIndex executed_index =
      std::min(executor_.get_executed().point.index, attempt_->checkpoint_index);
  std::optional<Snapshot>& snapshot = attempt_->snapshot;
  // Execution has resumed after a stall, or the log has changed.
  if (snapshot && snapshot->executed_index != executed_index) snapshot.reset();
  if (!snapshot) {
    if (attempt_->confirmed_index != executed_index) return false;
    snapshot = save_executed_writes(executed_index, branch_cursor);
  }
  const std::optional<Status> outcome = *snapshot->outcome;
  if (!outcome || (*outcome && history_.get_durable_position() < snapshot->committed_position))
    return false;
  attempt_.reset();
  CIDREL_RETURN_IF_ERROR(*outcome);
  CIDREL_PROBE("storage.log_saved_before_gap");
  return true;
}

LogSaver::Snapshot LogSaver::save_executed_writes(LogIndex executed_index,
                                                  const BranchCursor& branch_cursor) {
  const StateSummary& committed = executor_.get_committed();
  WriteCollector collector(committed,
                           history_.get_branches({committed.position, committed.position}),
                           branch_cursor, attempt_->checkpoint_position);
  executor_.report_uncommitted_writes(collector);
  const auto outcome = std::make_shared<std::optional<Status>>();
  if (UncommittedEntries entries = collector.take_entries(); entries.page.entry_count > 0) {
    history_.save_uncommitted_entries(std::move(entries),
                                      [outcome](const Status& status) { *outcome = status; });
  } else {
    *outcome = Status();
  }
  history_.request_sync();
  return {executed_index, std::min(committed.position, attempt_->checkpoint_position), outcome};
}

}  // namespace cidrel
