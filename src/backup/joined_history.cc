#include "backup/joined_history.h"

#include "backup/archive_evidence.h"
#include "backup/history_replay.h"
#include "backup/manifest_inference.h"
#include "backup/restore_directory.h"
#include "backup/source_agreement.h"
#include "base/logging.h"
#include "history/history_tools.h"
#include "history/segment/segment_catalog.h"
#include "storage/checkpoint/untagged_history.h"
#include "storage/entry_hasher.h"

namespace cidrel {
namespace {

// Reads from `primary`, and from `secondary` whatever that cannot supply. Either may be empty.
HistorySource chain_sources(HistorySource primary, HistorySource secondary) {
  if (!primary || !secondary) return primary ? primary : secondary;
  return [primary = std::move(primary),
          secondary = std::move(secondary)](const HistoryReadRequest& request) {
    Result<HistoryPage> page = primary(request);
    if (page && page->entry_count > 0) return page;
    Result<HistoryPage> other_page = secondary(request);
    return !page && other_page && other_page->entry_count == 0 ? page : other_page;
  };
}

HistorySource limit_source(HistorySource source, Position last_position) {
  return [source = std::move(source), last_position](HistoryReadRequest request) {
    const uint64_t entry_count = PositionRange{request.from, last_position}.get_count();
    request.max_count = std::min<uint64_t>(request.max_count, entry_count);
    return entry_count == 0 ? HistoryPage() : source(request);
  };
}

HistorySource skip_entries(HistorySource source, Position last_position) {
  return [source = std::move(source), last_position](const HistoryReadRequest& request) {
    return request.from > last_position ? source(request) : HistoryPage();
  };
}

// Returns the positions from `from` on. An unreadable entry is an error only once it is needed.
Result<PositionRange> find_range(const HistorySource& source, Position from) {
  CIDREL_ASSIGN_OR_RETURN(const HistoryPage end, source({kMaxPosition, 1}));
  const Result<HistoryPage> start = source({from, 1});
  return PositionRange{start && start->is_trimmed ? start->oldest_position : from,
                       end.last_position};
}

// A backup from before an accepted loss may hold writes that the archive's log has given up. So the
// two logs must be equal through `position`, the last one that the restore can take from either.
// Returns the last position that it may take from `stored`.
Result<Position> check_sources_agree(FileSystem& file_system, const RestoreSource& source,
                                     const HistorySource& stored, Position position,
                                     bool needs_later_stored_entries, const RestoreTarget& target) {
  const EntryHasher hasher = create_entry_hasher(target.state_machine, target.request_id_key);
  const std::string directory = source.stored->get_checkpoint_directory();
  const Result<Manifest> manifest = read_manifest(file_system, directory);
  const Position checkpoint_position = manifest ? manifest->summary.position : Position();
  if (manifest) {
    CIDREL_RETURN_IF_ERROR(
        StateIdentity::create(target.state_machine, KeyHasher(target.request_id_key))
            .check_manifest(*manifest));
  }
  if (position != checkpoint_position) {
    CIDREL_ASSIGN_OR_RETURN(const bool is_proven,
                            compare_sources(stored, {}, source.archive, position, hasher));
    if (is_proven) return kMaxPosition;
  }
  const Error unproven = make_error(
      "the archive and --from may belong to different logs, because their writes at position {} "
      "cannot be compared; make that position readable in both, or restore from one of them",
      position);
  if (position != checkpoint_position && needs_later_stored_entries) return unproven;
  // Only the checkpoint and the entries before it remain, and only if they precede `position`.
  if (checkpoint_position > position) {
    if (source.position >= checkpoint_position) return unproven;
    const Result<HistoryPage> page = source.archive({position, 1});
    if (!page || !page->is_trimmed) return Position();
    // Only --from can have the position. Logs that are equal later are equal there too.
    const std::optional<BackupDescription>& backup = source.stored->backup;
    if (backup && backup->log_id != 0 && backup->log_id == source.archive_log_id &&
        backup->history.last < page->oldest_position) {
      return kMaxPosition;
    }
    CIDREL_ASSIGN_OR_RETURN(const bool is_proven, compare_sources(stored, {}, source.archive,
                                                                  page->oldest_position, hasher));
    if (is_proven) return kMaxPosition;
    return unproven;
  }
  const Position last = position == checkpoint_position ? kMaxPosition : checkpoint_position;
  if (checkpoint_position == Position()) return last;
  CIDREL_ASSIGN_OR_RETURN(const bool is_proven,
                          compare_sources(stored, manifest->summary.request_hash, source.archive,
                                          checkpoint_position, hasher));
  if (is_proven) return last;
  // Earlier releases archived no hashes, but the checkpoint has a record of its last write.
  if (manifest->branches.find_branch(checkpoint_position).log_tag != 0 ||
      !read_next_entries(source.archive, {checkpoint_position, checkpoint_position})) {
    return unproven;
  }
  CIDREL_RETURN_IF_ERROR(check_untagged_history(file_system, directory, *manifest, source.archive,
                                                checkpoint_position, target.state_machine,
                                                KeyHasher(target.request_id_key)));
  return last;
}

// Returns `position`, or the last archived one before it if it is inside a gap of the archive.
Result<Position> find_archived_position(const RestoreSource& source, PositionRange archived,
                                        Position position, const RestoreTarget& target) {
  if (!source.find_missing_position || position <= archived.first) return position;
  CIDREL_ASSIGN_OR_RETURN(auto missing, source.find_missing_position({position, position}));
  if (!missing) return position;
  // The entry after a gap has the hash of the gap's last position.
  CIDREL_ASSIGN_OR_RETURN(missing, source.find_missing_position({position + 1, position + 1}));
  if (!missing &&
      find_request_hash(source.archive, position,
                        create_entry_hasher(target.state_machine, target.request_id_key)))
    return position;
  for (uint64_t distance = 1;; distance *= 2) {
    const Position first = position - std::min(distance, position - archived.first);
    CIDREL_ASSIGN_OR_RETURN(missing, source.find_missing_position({first, position}));
    if (missing != first) return missing ? *missing - 1 : position;
    if (first == archived.first) return position;
  }
}

// Returns the writes after the checkpoint of a data directory. `history` may lack the newest.
Result<LoggedWrites> recover_logged_writes(FileSystem& file_system, const RestoreSource& source,
                                           const HistorySource& history,
                                           const RestoreTarget& target,
                                           SourceCheckpoint& checkpoint) {
  CIDREL_ASSIGN_OR_RETURN(const auto base, checkpoint.recover_base(history));
  CIDREL_ASSIGN_OR_RETURN(
      const RestoreTarget temporary,
      create_temporary_storage(file_system, target, kWalReplayDirectoryName, base));
  LostKeys lost_keys = base ? base->lost_keys : LostKeys();
  Result<LoggedWrites> writes = replay_write_ahead_log(
      file_system, *source.stored, base ? base->manifest : Manifest(), lost_keys, temporary);
  if (writes || lost_keys.is_empty() || base->manifest.dedup_window.empty()) return writes;

  // That replay has taken the lost records to be as new as possible. If they had expired instead,
  // the log reuses their IDs.
  lost_keys.positions.last = lost_keys.positions.first;
  CIDREL_ASSIGN_OR_RETURN(
      const RestoreTarget second,
      create_temporary_storage(file_system, target, join_path(kWalReplayDirectoryName, "expired"),
                               base));
  Result<LoggedWrites> second_writes =
      replay_write_ahead_log(file_system, *source.stored, base->manifest, lost_keys, second);
  return second_writes ? second_writes : writes;
}

void add_log_evidence(const LoggedWrites& logged, JoinedHistory& joined) {
  joined.log_id = logged.log_id;
  joined.confirmed_position = std::max(joined.confirmed_position, logged.confirmed_position);
  joined.unconfirmed_reason = logged.unconfirmed_reason;
  joined.incomplete_reason = logged.incomplete_reason;
}

// A start sets aside the segments after its checkpoint, and a discard those of a replaced log. So
// orphans count only in place of an incomplete write-ahead log, and only if they continue `joined`.
Status append_orphans(FileSystem& file_system, const StoredState& stored, const LogPrefix& prefix,
                      const RestoreTarget& target, JoinedHistory& joined) {
  const Result<HistorySource> opened =
      stored.open_history(file_system, DirectoryReadMode::kOrphans);
  // Orphans of several logs may contradict each other, and the archive may make them unnecessary.
  if (!opened) {
    log_event(LogLevel::kWarning, "history_damaged", "{}", opened.get_error().message);
    return {};
  }
  const HistorySource& orphans = *opened;
  CIDREL_ASSIGN_OR_RETURN(const PositionRange range, find_range(orphans, kMaxPosition));
  const Position last = std::max(joined.stored_range.last, prefix.last_position);
  if (range.last <= last) return {};
  const auto point = std::ranges::find(prefix.hash_points, last, &HashPoint::position);
  const Result<bool> is_continued = compare_sources(
      joined.source, point != prefix.hash_points.end() ? std::optional(point->hash) : std::nullopt,
      orphans, last, create_entry_hasher(target.state_machine, target.request_id_key));
  if (!is_continued || !*is_continued) return {};
  joined.unconfirmed_reason = fmt::format(
      "those from position {} come from {} files, which may hold writes that never committed or "
      "that accept-loss has given up",
      last + 1, kOrphanSuffix);
  joined.stored_range.last = range.last;
  joined.source = chain_sources(joined.source, skip_entries(orphans, last));
  return {};
}

// Continues `joined` with a write-ahead log that no manifest precedes.
Status append_aligned_writes(FileSystem& file_system, const RestoreSource& source,
                             RestoreTarget target, JoinedHistory& joined) {
  target.directory = join_path(join_path(target.directory, kWalReplayDirectoryName), "aligned");
  Position& last = joined.stored_range.last;
  CIDREL_ASSIGN_OR_RETURN(
      const LoggedWrites logged,
      replay_log_without_manifest(file_system, *source.stored,
                                  chain_sources(joined.source, source.archive), last, target));
  CIDREL_ASSIGN_OR_RETURN(const PositionRange range, find_range(logged.history, kMaxPosition));
  joined.source =
      chain_sources(joined.source, skip_entries(logged.history, std::exchange(last, range.last)));
  add_log_evidence(logged, joined);
  return {};
}

// Returns `joined` with the writes of a data directory that its segments lack.
Result<JoinedHistory> append_logged_writes(FileSystem& file_system, const RestoreSource& source,
                                           const LogPrefix& prefix, const RestoreTarget& target,
                                           SourceCheckpoint& checkpoint, JoinedHistory joined) {
  CIDREL_ASSIGN_OR_RETURN(
      const LoggedWrites logged,
      recover_logged_writes(file_system, source, chain_sources(joined.source, source.archive),
                            target, checkpoint));
  CIDREL_ASSIGN_OR_RETURN(const PositionRange logged_range,
                          find_range(logged.history, Position{1}));
  PositionRange& range = joined.stored_range;
  if (logged_range.last + 1 >= range.first) range.first = std::min(range.first, logged_range.first);
  range.last = std::max(range.last, logged_range.last);
  joined.source = chain_sources(joined.source, logged.history);
  add_log_evidence(logged, joined);
  const auto needs_later_writes = [&] {
    return !logged.incomplete_reason.empty() &&
           source.position.value_or(kMaxPosition) >= range.last;
  };
  if (needs_later_writes())
    CIDREL_RETURN_IF_ERROR(append_orphans(file_system, *source.stored, prefix, target, joined));
  if (needs_later_writes() && prefix.last_position == Position() &&
      logged_range.last < range.last) {
    if (const Status status = append_aligned_writes(file_system, source, target, joined); !status) {
      joined.incomplete_reason = fmt::format(
          "cannot use the write-ahead log without a manifest: {}", status.get_error().message);
    }
  }
  return joined;
}

// An archive has only committed entries. So if it holds the log of `extended` itself, a later
// leader has replaced the entries that differ, unless they were committed: after an undetected
// rollback, two histories have one log_id.
bool is_superseded_by_archive(const JoinedHistory& extended, const RestoreSource& source,
                              Position position, const RestoreTarget& target) {
  if (source.archive_log_id == 0 || extended.log_id != LogId{source.archive_log_id}) return false;
  const auto compare_through = [&](Position last) {
    return compare_sources(extended.source, {}, source.archive, std::min(position, last),
                           create_entry_hasher(target.state_machine, target.request_id_key));
  };
  if (extended.confirmed_position > Position() && !compare_through(extended.confirmed_position))
    return false;
  const Result<bool> is_equal = compare_through(extended.stored_range.last);
  return !is_equal || !*is_equal;
}

}  // namespace

Status check_range_is_readable(const HistorySource& source, PositionRange range) {
  return visit_history(source, range, [](Position, const HistoryEntry&) { return Status(); });
}

Result<JoinedHistory> join_sources(FileSystem& file_system, const RestoreSource& source,
                                   const RestoreTarget& target, SourceCheckpoint& checkpoint) {
  JoinedHistory joined;
  LogPrefix prefix;
  if (source.stored) {
    CIDREL_ASSIGN_OR_RETURN(prefix, source.stored->read_log_prefix(file_system));
    CIDREL_ASSIGN_OR_RETURN(joined.source,
                            source.stored->open_history(file_system, DirectoryReadMode::kTolerant));
    CIDREL_ASSIGN_OR_RETURN(joined.stored_range, find_range(joined.source, Position{1}));
    if (source.stored->backup) joined.stored_range = source.stored->backup->history;
    joined.confirmed_position = std::max(joined.stored_range.last, prefix.last_position);
  }
  PositionRange archived;
  if (source.archive) {
    CIDREL_ASSIGN_OR_RETURN(archived, find_range(source.archive, source.history_from));
  }
  const Position position = source.position.value_or(kMaxPosition);
  const Position& stored_last = joined.stored_range.last;
  // The archive may hold another log's writes at the positions that only the write-ahead log has.
  // It also has the entries after the checkpoint whose segments are trimmed, missing or damaged.
  const bool has_log = source.stored && !source.stored->backup;
  const bool needs_log =
      has_log && (position > stored_last || joined.stored_range.first > prefix.last_position + 1 ||
                  !check_range_is_readable(joined.source, {prefix.last_position + 1, position}));
  // Only the write-ahead log shows whether the history's end is the directory's end.
  if (needs_log || (has_log && position == stored_last)) {
    const Result<JoinedHistory> extended =
        append_logged_writes(file_system, source, prefix, target, checkpoint, joined);
    const bool is_archived = position <= archived.last;
    if (!extended && needs_log && (!is_archived || extended.get_error().error_number != ENOENT))
      return extended;
    if (!extended) joined.incomplete_reason = extended.get_error().message;
    if (extended &&
        (!is_archived || !is_superseded_by_archive(*extended, source, position, target)))
      joined = *extended;
  }
  if (has_log && !source.archive && position >= joined.confirmed_position &&
      joined.incomplete_reason.empty()) {
    joined.incomplete_reason = describe_later_archived_writes(
        file_system, *source.stored, target.options.history.archive, joined.log_id, stored_last);
  }
  joined.range = {joined.stored_range.first, std::max(stored_last, archived.last)};
  if (archived.get_count() > 0) joined.range.first = std::min(joined.range.first, archived.first);
  if ((source.stored ? joined.range.first : archived.first) > source.history_from)
    CIDREL_RETURN_IF_ERROR(source.oldest_object_status);
  Position last_archived_position = archived.last;
  if (source.stored && source.archive) {
    // A data directory's checkpoint may be newer than what remains of its history.
    const Position stored_end = std::max(stored_last, prefix.last_position);
    Position common_position = std::min({stored_end, archived.last, position});
    // If --from supplies the last write, the objects after a gap are neither read nor a proof.
    if (source.position.value_or(stored_end) <= stored_end) {
      CIDREL_ASSIGN_OR_RETURN(const Position before_gap,
                              find_archived_position(source, archived, common_position, target));
      if (before_gap < common_position) last_archived_position = common_position = before_gap;
    }
    if (source.position) {
      CIDREL_ASSIGN_OR_RETURN(
          const Position last_position,
          check_sources_agree(file_system, source, joined.source, common_position,
                              position > last_archived_position, target));
      joined.source = limit_source(joined.source, last_position);
    }
  }
  joined.confirmed_position = std::max(joined.confirmed_position, last_archived_position);
  joined.source = chain_sources(joined.source, source.archive);
  joined.source = restrict_to_one_log(joined.source, prefix, "the archive or --from");
  return joined;
}

}  // namespace cidrel
