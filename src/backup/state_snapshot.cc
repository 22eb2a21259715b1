#include "backup/state_snapshot.h"

#include "backup/joined_history.h"
#include "storage/branch_program.h"
#include "storage/repair/queued_task_runner.h"

namespace cidrel {
namespace {

// Executes writes that are known to have taken effect, in batches, and keeps only their table.
class TableReplayer : CommitObserver {
 public:
  TableReplayer(FileSystem& file_system, const RestoreTarget& target,
                std::unique_ptr<StateTable> table, const StateSummary& summary)
      : commands_(target.state_machine),
        hasher_(target.request_id_key),
        index_(target.options.dedup, file_system, target.directory, runner_factory_,
               target.unique_seed) {
    executor_.reset(std::move(table), summary);
  }

  // `is_legacy` says that release 0.1.0 or 0.2.0 has logged the write.
  Status add_write(const HistoryEntry& entry, bool is_legacy) {
    constexpr size_t kMaxBatchWrites = 256;
    const uint8_t version = is_legacy ? kLastBatchVersionWithoutTrailer : kBatchFormatVersion;
    if (write_count_ == kMaxBatchWrites || version != version_)
      CIDREL_RETURN_IF_ERROR(execute_batch());
    version_ = version;
    ++write_count_;
    ByteWriter(batch_commands_).write(entry.command);
    ByteWriter(expected_replies_).write(entry.reply);
    return {};
  }

  Result<std::unique_ptr<StateTable>> take_table() {
    CIDREL_RETURN_IF_ERROR(execute_batch());
    return executor_.reset(std::make_unique<StateTable>(), {});
  }

 private:
  Status execute_batch() {
    const StateSummary summary = executor_.get_executed();
    const LogIndex index = summary.point.index + 1;
    const BatchHeader header{.version = version_, .known_position = summary.position};
    const auto payload = std::make_shared<const Bytes>(encode_values(header) + batch_commands_);
    Bytes results;
    if (!executor_.execute({index}, payload, &results, Deduplication::kDisabled) ||
        results != encode_values(BatchOutcome::kExecuted) + expected_replies_) {
      return make_error(
          "a write at the positions {} to {} does not get its recorded reply: the history belongs "
          "to another state or another state machine",
          summary.position + 1, summary.position + write_count_);
    }
    executor_.commit(index, *this);
    index_.roll_back(summary.position);
    write_count_ = 0;
    batch_commands_.clear();
    expected_replies_.clear();
    return {};
  }

  void handle_write(Position, int64_t, ByteView, uint32_t, ByteView) override {}
  void handle_entry(const StateSummary&, ByteView) override {}

  const CommandTable commands_;
  const KeyHasher hasher_;
  QueuedTaskRunnerFactory runner_factory_;
  DedupIndex index_;  // It is emptied after each batch, so it never uses the disk.
  Executor executor_{commands_, hasher_, index_};
  uint8_t version_ = kBatchFormatVersion;
  size_t write_count_ = 0;
  Bytes batch_commands_;
  Bytes expected_replies_;
};

// Returns the backup's checkpoint if that is not after `position`, and otherwise the empty state.
Result<LoadedCheckpoint> load_snapshot_base(FileSystem& file_system, const StoredState& backup,
                                            Position position, const RestoreTarget& target,
                                            const ProgressReporter& report_progress) {
  if (backup.backup->has_checkpoint) {
    const std::string directory = backup.get_checkpoint_directory();
    CIDREL_ASSIGN_OR_RETURN(Manifest manifest, read_manifest(file_system, directory));
    CIDREL_RETURN_IF_ERROR(
        StateIdentity::create(target.state_machine, KeyHasher(target.request_id_key))
            .check_manifest(manifest));
    if (manifest.summary.position <= position) {
      report_progress("loading the checkpoint's bytes", 0, sum_file_sizes(manifest.state_files));
      CIDREL_ASSIGN_OR_RETURN(auto table, load_state_table(file_system, directory, manifest));
      return LoadedCheckpoint{std::move(manifest), std::move(table)};
    }
  }
  return LoadedCheckpoint{Manifest(), std::make_unique<StateTable>()};
}

}  // namespace

Result<StateSnapshot> load_state_snapshot(FileSystem& file_system, RestoreSource source,
                                          const RestoreTarget& target,
                                          const ProgressReporter& report_progress) {
  SourceCheckpoint checkpoint(file_system, source, target);
  if (!source.position) {
    CIDREL_ASSIGN_OR_RETURN(const JoinedHistory whole,
                            join_sources(file_system, source, target, checkpoint));
    source.position = whole.range.last;
  }
  const Position position = *source.position;
  CIDREL_ASSIGN_OR_RETURN(const JoinedHistory history,
                          join_sources(file_system, source, target, checkpoint));
  if (position > history.range.last) {
    return make_error("position {} is after the source's last position {}", position,
                      history.range.last);
  }
  CIDREL_ASSIGN_OR_RETURN(
      LoadedCheckpoint base,
      load_snapshot_base(file_system, *source.stored, position, target, report_progress));
  const PositionRange range{base.manifest->summary.position + 1, position};
  if (range.get_count() > 0 && history.range.first > range.first) {
    return make_error(
        "the backup has no checkpoint at or before position {}, and the log starts at position {}: "
        "use an earlier backup, or add the archive",
        position, history.range.first);
  }

  TableReplayer replayer(file_system, target, std::move(base.table), base.manifest->summary);
  const ProgramIdentity program(target.state_machine, target.options.storage.compatible_programs);
  LogBranches& branches = base.manifest->branches;
  const HistorySource checked_source =
      [&](const HistoryReadRequest& request) -> Result<HistoryPage> {
    CIDREL_ASSIGN_OR_RETURN(HistoryPage page, history.source(request));
    CIDREL_RETURN_IF_ERROR(check_branch_programs(
        program, page.branches, {request.from, request.from + page.entry_count - 1}));
    branches.append_branches(page.branches);
    report_progress("replaying writes", request.from - range.first, range.get_count());
    return page;
  };
  CIDREL_RETURN_IF_ERROR(
      visit_history(checked_source, range, [&](Position entry_position, const HistoryEntry& entry) {
        return replayer.add_write(entry, branches.find_branch(entry_position).log_tag == 0);
      }));

  const BackupDescription& backup = *source.stored->backup;
  const bool is_backups_log = backup.log_id != 0 && position <= backup.history.last;
  StateSnapshot snapshot{.position = position,
                         .log_id = {is_backups_log ? backup.log_id : source.archive_log_id}};
  if (snapshot.log_id == LogId())
    snapshot.log_id = {checkpoint.find_manifest().value_or(Manifest()).log_id};
  CIDREL_ASSIGN_OR_RETURN(snapshot.table, replayer.take_table());
  return snapshot;
}

}  // namespace cidrel
