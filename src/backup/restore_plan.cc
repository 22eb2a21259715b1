#include "backup/restore_plan.h"

#include "backup/restore_directory.h"
#include "base/logging.h"
#include "history/history_tools.h"
#include "state/command_table.h"
#include "state/logged_write.h"
#include "storage/checkpoint/checkpoint_loader.h"

namespace cidrel {
namespace {

// Returns the last position that a replay can reach, or fails if `source.position` is after a gap.
// A stop during parallel uploads leaves gaps among the archive's newest objects.
Result<Position> find_restorable_end(FileSystem& file_system, const RestoreSource& source,
                                     const JoinedHistory& joined) {
  if (!source.find_missing_position) return joined.range.last;
  PositionRange range{joined.stored_range.last + 1,
                      std::min(joined.range.last, source.position.value_or(kMaxPosition))};
  if (source.stored) {
    CIDREL_ASSIGN_OR_RETURN(const LogPrefix prefix, source.stored->read_log_prefix(file_system));
    range.first = std::max(range.first, prefix.last_position + 1);
  }
  while (true) {
    CIDREL_ASSIGN_OR_RETURN(const auto missing, source.find_missing_position(range));
    if (!missing) return joined.range.last;
    // The read waits for an upload that is still in progress.
    const Result<HistoryPage> page = read_next_entries(joined.source, {*missing, range.last});
    if (page) {
      range.first = *missing + page->entry_count;
      continue;
    }
    if (*missing == Position{1}) return page.get_error();
    if (source.position) {
      return make_error("{}; the source ends at position {}", page.get_error().message,
                        *missing - 1);
    }
    log_event(LogLevel::kWarning, "history_damaged",
              "the archive has entries through position {}, but {}", range.last,
              page.get_error().message);
    return *missing - 1;
  }
}

Result<Position> choose_position(const RestoreSource& source, const JoinedHistory& history,
                                 Position last_position) {
  if (!source.position && (source.archive || !source.stored->backup)) {
    Error error = make_error(
        "--position is required with an archive or a data directory, so that every replica "
        "restores the same state; the source ends at position {}",
        last_position);
    if (history.confirmed_position < last_position) {
      error.message +=
          fmt::format(", and its writes after position {} need --accept-unconfirmed-writes: {}",
                      history.confirmed_position, history.unconfirmed_reason);
    }
    return error;
  }
  if (source.position > last_position) {
    return make_error("position {} is after the source's last position {}", *source.position,
                      last_position);
  }
  return source.position ? *source.position : source.stored->backup->history.last;
}

Status report_unconfirmed_writes(const RestoreSource& source, const HistorySource& history,
                                 PositionRange range, const RestoreTarget& target) {
  if (!source.report_unconfirmed_write) return {};
  const CommandTable commands(target.state_machine);
  const KeyHasher hasher(target.request_id_key);
  BatchPreparer preparer(commands, hasher);
  PreparedBatch batch;
  return visit_history(history, range, [&](Position position, const HistoryEntry& entry) -> Status {
    CIDREL_RETURN_IF_ERROR(prepare_logged_write(preparer, position, entry.command, batch));
    source.report_unconfirmed_write(position, batch.commands.front().parsed.request_id);
    return {};
  });
}

// One disk cannot tell an acknowledged fast commit from an entry that a later leader has replaced
// or reordered. So including such a write and omitting it can both be wrong.
Status check_writes_are_confirmed(const RestoreSource& source, const JoinedHistory& history,
                                  Position position, const RestoreTarget& target) {
  const Position confirmed_position = history.confirmed_position;
  if (position < confirmed_position) return {};
  if (position < history.range.last) {
    log_event(LogLevel::kWarning, "log_incomplete",
              "the restore omits the source's positions {} to {}, which may have been acknowledged",
              position + 1, history.range.last);
  }
  if (position > confirmed_position) {
    CIDREL_RETURN_IF_ERROR(report_unconfirmed_writes(source, history.source,
                                                     {confirmed_position + 1, position}, target));
  }
  if (source.accepts_unconfirmed_writes) return {};
  if (position > confirmed_position) {
    return make_error(
        "the writes at the positions {} to {} are unconfirmed: {}. Use another replica's directory "
        "or add the archive, or else add --accept-unconfirmed-writes and compare the replies of "
        "the listed request IDs with those that clients got",
        confirmed_position + 1, position, history.unconfirmed_reason);
  }
  if (history.incomplete_reason.empty()) return {};
  return make_error(
      "the source is incomplete, and may lack acknowledged writes after position {}. Use another "
      "replica's directory, or add --accept-unconfirmed-writes",
      position);
}

// Returns nothing if the restore has to start from the empty state.
Result<std::optional<ReplayBase>> choose_base(const RestoreSource& source,
                                              SourceCheckpoint& checkpoint,
                                              const HistorySource& history, Position position) {
  const std::optional<Manifest> manifest = checkpoint.find_manifest();
  if (manifest && manifest->summary.position > position) return std::nullopt;
  CIDREL_ASSIGN_OR_RETURN(std::optional<ReplayBase> base, checkpoint.find_intact_base());
  if (base || !manifest) return base;
  // A replay from position 1 yields every request ID.
  const Status history_status = check_range_is_readable(history, {{1}, manifest->summary.position});
  if (history_status) return std::nullopt;
  log_event(LogLevel::kWarning, "checkpoint_damaged",
            "the history cannot replace the checkpoint: {}", history_status.get_error().message);
  CIDREL_ASSIGN_OR_RETURN(base, checkpoint.recover_base(history));
  if (!base || base->lost_keys.is_empty()) return base;
  const std::string loss = base->lost_keys.describe_loss();
  if (!source.discards_lost_request_ids) {
    return make_error(
        "{}, so their retries would take effect again. Use another source or add the archive, or "
        "else add --discard-lost-request-ids",
        loss);
  }
  log_event(LogLevel::kWarning, "loss_accepted", "{}, so their retries will take effect again",
            loss);
  return base;
}

// A replay stops at an unknown command, but a checkpoint hides the commands that it covers.
Status check_execution_version(const Manifest& manifest, const RestoreTarget& target) {
  const uint32_t version = get_execution_version(manifest);
  const uint32_t max_version = CommandTable(target.state_machine).get_max_execution_version();
  if (version <= max_version) return {};
  return make_error(
      "the checkpoint has execution version {}, but this program supports at most {}; restore it "
      "with a newer one",
      version, max_version);
}

}  // namespace

Result<RestorePlan> plan_restore(FileSystem& file_system, const RestoreSource& source,
                                 const RestoreTarget& target) {
  CIDREL_RETURN_IF_ERROR(
      remove_recursively(file_system, join_path(target.directory, kWalReplayDirectoryName)));
  SourceCheckpoint checkpoint(file_system, source, target);
  RestorePlan plan;
  CIDREL_ASSIGN_OR_RETURN(plan.history, join_sources(file_system, source, target, checkpoint));
  const JoinedHistory& history = plan.history;
  if (!history.incomplete_reason.empty()) {
    log_event(LogLevel::kWarning, "log_incomplete",
              "{} may end before its last acknowledged write: {}", source.stored->directory,
              history.incomplete_reason);
  }
  CIDREL_ASSIGN_OR_RETURN(const Position end, find_restorable_end(file_system, source, history));
  CIDREL_ASSIGN_OR_RETURN(plan.position, choose_position(source, history, end));
  CIDREL_ASSIGN_OR_RETURN(plan.base,
                          choose_base(source, checkpoint, history.source, plan.position));
  if (plan.base) CIDREL_RETURN_IF_ERROR(check_execution_version(plan.base->manifest, target));
  CIDREL_ASSERT(plan.get_base_position() <= plan.position, "base at {}, position {}",
                plan.get_base_position(), plan.position);
  if (history.range.first > plan.get_base_position() + 1 && !source.archive) {
    return make_error(
        "the source has no intact checkpoint at or before position {}, and its history starts at "
        "position {}: use an earlier backup, or add the archive",
        plan.position, history.range.first);
  }
  CIDREL_RETURN_IF_ERROR(check_writes_are_confirmed(source, history, plan.position, target));
  return plan;
}

}  // namespace cidrel
