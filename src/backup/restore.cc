#include "backup/restore.h"

#include "backup/history_replay.h"
#include "backup/manifest_inference.h"
#include "backup/restore_directory.h"
#include "backup/source_agreement.h"
#include "base/logging.h"
#include "history/history_tools.h"
#include "history/segment_catalog.h"
#include "storage/entry_hasher.h"
#include "storage/untagged_history.h"

namespace cidrel {
namespace {

// Of the entries that only the source's archive has, a target with an archive keeps these on disk.
constexpr uint64_t kLocalEntryCount = 256;

// A checkpoint from which a replay starts.
struct ReplayBase {
  std::string directory;
  Manifest manifest;
};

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

Error make_old_entries_error(const Error& cause) {
  return make_error("cannot copy the log before the checkpoint, which --log-from can leave out: {}",
                    cause.message);
}

Result<Position> choose_position(const RestoreSource& source, Position last_position) {
  if (!source.position && (source.archive || !source.stored->backup)) {
    return make_error(
        "--position is required with an archive or a data directory, so that every replica "
        "restores the same state; the source ends at position {}",
        last_position);
  }
  if (source.position > last_position) {
    return make_error("position {} is after the source's last position {}", *source.position,
                      last_position);
  }
  return source.position ? *source.position : source.stored->backup->history.last;
}

// Returns nothing if the restore has to start from the empty state.
Result<std::optional<ReplayBase>> choose_checkpoint(FileSystem& file_system,
                                                    const RestoreSource& source,
                                                    const RestoreTarget& target,
                                                    Position position) {
  if (!source.stored) return std::nullopt;
  Result<LoadedCheckpoint> loaded = load_checkpoint(
      file_system, source.stored->get_checkpoint_directory(), std::nullopt, UINT64_MAX);
  if (!loaded && indicates_damage(loaded.get_error())) {
    log_event(LogLevel::kWarning, "checkpoint_damaged", "restoring from the history alone: {}",
              loaded.get_error().message);
    return std::nullopt;
  }
  CIDREL_RETURN_IF_ERROR(loaded);
  if (!loaded->manifest || loaded->manifest->summary.position > position) return std::nullopt;
  const auto identity =
      StateIdentity::create(target.state_machine, KeyHasher(target.request_id_key));
  CIDREL_RETURN_IF_ERROR(identity.check_manifest(*loaded->manifest));
  return ReplayBase{source.stored->get_checkpoint_directory(), *loaded->manifest};
}

Status copy_checkpoint(FileSystem& file_system, const std::string& from, const std::string& to,
                       const Manifest& manifest) {
  CIDREL_RETURN_IF_ERROR(file_system.create_directories(to));
  for (const CheckpointFile& file : manifest.list_files()) {
    CIDREL_ASSIGN_OR_RETURN(const BlockFileReader reader,
                            open_checkpoint_file(file_system, from, file, {}));
    CIDREL_ASSIGN_OR_RETURN(
        const auto writer,
        SequentialFileWriter::create(file_system, join_path(to, file.name), {}, kBulkChunkBytes));
    for (uint64_t offset = 0; offset < file.digest.size; offset += kBulkChunkBytes) {
      CIDREL_ASSIGN_OR_RETURN(const Bytes chunk,
                              read_file_range(reader.get_file(), offset, kBulkChunkBytes));
      CIDREL_RETURN_IF_ERROR(writer->append(chunk));
    }
    CIDREL_RETURN_IF_ERROR(writer->finish());
  }
  return write_manifest(file_system, to, manifest);
}

// An archive may be far larger than a disk. So the entries before `first_local_position` go to the
// new cluster's archive, if it has one.
Status copy_old_entries(FileSystem& file_system, const HistorySource& source, PositionRange range,
                        Position first_local_position, const LogBranches& branches,
                        const RestoreTarget& target) {
  const EntryHasher hasher = create_entry_hasher(target.state_machine, target.request_id_key);
  const HistorySource history = [&](HistoryReadRequest request) {
    request.needs_hashes = true;
    return read_with_hashes(source, request, hasher);
  };
  const Position dropped_position = range.first - 1;
  Status status;
  if (const ArchiveOptions& archive = target.options.history.archive; archive.is_enabled()) {
    const Position end = std::clamp(first_local_position, range.first, range.last + 1);
    PositionRange archived{std::exchange(range.first, end), end - 1};
    // Entries of earlier releases have no request hashes, so a later restore can join the disk with
    // the archive only at an entry that both have.
    if (archived.get_count() > 0 && branches.find_branch(archived.last).log_tag == 0)
      archived.last = end;
    status =
        copy_history_to_archive(history, archived, file_system, archive, target.identity.cluster_id,
                                fmt::format("restore-{}", target.unique_seed));
  }
  if (status)
    status = copy_history(history, range, file_system,
                          join_path(target.directory, kHistoryDirectoryName),
                          target.identity.cluster_id, branches, dropped_position);
  if (status) return {};
  return make_old_entries_error(status.get_error());
}

// Compares the entries from `first_position` on with `manifest`. If all entries through its
// position are left out, it compares the last of them if that is readable, which ties the later
// entries to it.
Status check_old_entries(FileSystem& file_system, const StoredState& stored,
                         const Manifest& manifest, const HistorySource& history,
                         Position first_position, const RestoreTarget& target) {
  if (const Position last = manifest.summary.position;
      first_position > last && last != Position() && read_next_entries(history, {last, last})) {
    first_position = last;
  }
  const HistorySource source = [&](const HistoryReadRequest& request) -> Result<HistoryPage> {
    Result<HistoryPage> page = history(request);
    if (!page) return make_old_entries_error(page.get_error());
    return page;
  };
  return check_untagged_history(file_system, stored.get_checkpoint_directory(), manifest, source,
                                first_position, target.state_machine,
                                KeyHasher(target.request_id_key));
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
    if (source.position < checkpoint_position) return Position();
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

// Returns `target` with the temporary storage `name`, which starts from `base` without entries.
Result<RestoreTarget> create_temporary_storage(FileSystem& file_system, RestoreTarget target,
                                               std::string_view name,
                                               const std::optional<ReplayBase>& base) {
  target.directory = join_path(target.directory, name);
  target.unique_seed = ~target.unique_seed;  // The target's storage adds files to this one's.
  const std::string checkpoint_directory = join_path(target.directory, kCheckpointDirectoryName);
  if (!base || read_manifest(file_system, checkpoint_directory)) return target;
  const Position position = base->manifest.summary.position;
  CIDREL_RETURN_IF_ERROR(copy_history({}, {position + 1, position}, file_system,
                                      join_path(target.directory, kHistoryDirectoryName),
                                      target.identity.cluster_id, base->manifest.branches));
  CIDREL_RETURN_IF_ERROR(
      copy_checkpoint(file_system, base->directory, checkpoint_directory, base->manifest));
  return target;
}

// Returns the writes after the checkpoint of a data directory. `history` may lack the newest.
Result<LoggedWrites> recover_logged_writes(FileSystem& file_system, const RestoreSource& source,
                                           const HistorySource& history,
                                           const RestoreTarget& target) {
  CIDREL_ASSIGN_OR_RETURN(auto base, choose_checkpoint(file_system, source, target, kMaxPosition));
  const std::string directory = join_path(target.directory, kWalReplayDirectoryName);
  CIDREL_RETURN_IF_ERROR(remove_recursively(file_system, directory));
  Result<Manifest> manifest = read_manifest(file_system, source.stored->get_checkpoint_directory());
  if (!manifest) manifest = read_manifest(file_system, source.stored->directory, kManifestCopyName);
  if (!base && manifest) {
    const std::string rebuild_directory = join_path(directory, "rebuilt");
    manifest =
        rebuild_source_checkpoint(file_system, history, *manifest, rebuild_directory, target);
    if (manifest) {
      base = {rebuild_directory, *manifest};
    } else {
      log_event(LogLevel::kWarning, "checkpoint_damaged",
                "cannot rebuild the checkpoint that the write-ahead log continues: {}",
                manifest.get_error().message);
    }
  }
  CIDREL_ASSIGN_OR_RETURN(
      const RestoreTarget temporary,
      create_temporary_storage(file_system, target, kWalReplayDirectoryName, base));
  return replay_write_ahead_log(file_system, *source.stored, base ? base->manifest : Manifest(),
                                temporary);
}

// Returns the checkpoint at `position`, without storing the entries that lead to it.
Result<ReplayBase> advance_base(FileSystem& file_system, const HistorySource& history,
                                const std::optional<ReplayBase>& base, Position position,
                                const RestoreTarget& target) {
  CIDREL_ASSIGN_OR_RETURN(
      const RestoreTarget temporary,
      create_temporary_storage(file_system, target, kBaseReplayDirectoryName, base));
  CIDREL_RETURN_IF_ERROR(
      replay_history(file_system, history, position, temporary, kTemporaryHistoryBytes));
  const std::string directory = join_path(temporary.directory, kCheckpointDirectoryName);
  CIDREL_ASSIGN_OR_RETURN(Manifest manifest, read_manifest(file_system, directory));
  // The entries through `position` are copied with the source's hashes.
  const std::optional<Hash128> source_hash = find_request_hash(
      history, position, create_entry_hasher(target.state_machine, target.request_id_key));
  if (source_hash && *source_hash != manifest.summary.request_hash) {
    return make_error(
        "the writes through position {} do not have the source's hash: copy the source's "
        "request-id.key, empty {}, and repeat the restore",
        position, target.directory);
  }
  return ReplayBase{directory, std::move(manifest)};
}

// The restored state becomes entry 1 of the new log. At index 0, a replica with an empty disk would
// take itself to be up to date, and never fetch the state.
Result<StateSummary> rebase_checkpoint(FileSystem& file_system, const std::string& directory) {
  CIDREL_ASSIGN_OR_RETURN(Manifest manifest, read_manifest(file_system, directory));
  manifest.view = {};
  manifest.log_id = 0;
  manifest.branch_view.reset();
  manifest.branches.commit_epoch = 0;
  manifest.streams.clear();
  manifest.summary.point = {.index = {1}, .hash = manifest.summary.compute_state_hash()};
  manifest.summary.log_bytes = 0;
  CIDREL_RETURN_IF_ERROR(write_manifest(file_system, directory, manifest));
  return manifest.summary;
}

// The entries of all sources.
struct JoinedHistory {
  HistorySource source;
  PositionRange stored_range;   // Of --from.
  PositionRange range;          // It starts before `stored_range` only as far as --log-from asks.
  LogId log_id;                 // Of the write-ahead log, if that was read.
  Position committed_position;  // See LoggedWrites.
};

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
  log_event(LogLevel::kWarning, "history_orphaned",
            "the positions {} to {} come from {} files, which may hold writes that accept-loss has "
            "given up",
            last + 1, range.last, kOrphanSuffix);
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
      const HistorySource logged,
      replay_log_without_manifest(file_system, *source.stored,
                                  chain_sources(joined.source, source.archive), last, target));
  CIDREL_ASSIGN_OR_RETURN(const PositionRange range, find_range(logged, kMaxPosition));
  joined.source =
      chain_sources(joined.source, skip_entries(logged, std::exchange(last, range.last)));
  return {};
}

// Returns `joined` with the writes of a data directory that its segments lack.
Result<JoinedHistory> append_logged_writes(FileSystem& file_system, const RestoreSource& source,
                                           const LogPrefix& prefix, const RestoreTarget& target,
                                           JoinedHistory joined) {
  CIDREL_ASSIGN_OR_RETURN(
      const LoggedWrites logged,
      recover_logged_writes(file_system, source, chain_sources(joined.source, source.archive),
                            target));
  CIDREL_ASSIGN_OR_RETURN(const PositionRange logged_range,
                          find_range(logged.history, Position{1}));
  PositionRange& range = joined.stored_range;
  if (logged_range.last + 1 >= range.first) range.first = std::min(range.first, logged_range.first);
  range.last = std::max(range.last, logged_range.last);
  joined.source = chain_sources(joined.source, logged.history);
  joined.log_id = logged.log_id;
  joined.committed_position = logged.committed_position;
  const auto needs_later_writes = [&] {
    return !logged.is_log_complete && source.position.value_or(kMaxPosition) > range.last;
  };
  if (needs_later_writes())
    CIDREL_RETURN_IF_ERROR(append_orphans(file_system, *source.stored, prefix, target, joined));
  if (needs_later_writes() && prefix.last_position == Position() &&
      logged_range.last < range.last) {
    if (const Status status = append_aligned_writes(file_system, source, target, joined); !status) {
      log_event(LogLevel::kWarning, "log_incomplete",
                "cannot use the write-ahead log without a manifest: {}",
                status.get_error().message);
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
  if (extended.committed_position > Position() && !compare_through(extended.committed_position))
    return false;
  const Result<bool> is_equal = compare_through(extended.stored_range.last);
  return !is_equal || !*is_equal;
}

bool is_range_readable(const HistorySource& source, PositionRange range) {
  return visit_history(source, range, [](Position, const HistoryEntry&) { return Status(); })
      .is_ok();
}

Result<JoinedHistory> join_sources(FileSystem& file_system, const RestoreSource& source,
                                   const RestoreTarget& target) {
  JoinedHistory joined;
  LogPrefix prefix;
  if (source.stored) {
    CIDREL_ASSIGN_OR_RETURN(prefix, source.stored->read_log_prefix(file_system));
    CIDREL_ASSIGN_OR_RETURN(joined.source,
                            source.stored->open_history(file_system, DirectoryReadMode::kTolerant));
    CIDREL_ASSIGN_OR_RETURN(joined.stored_range, find_range(joined.source, Position{1}));
    if (source.stored->backup) joined.stored_range = source.stored->backup->history;
  }
  PositionRange archived;
  if (source.archive) {
    CIDREL_ASSIGN_OR_RETURN(archived, find_range(source.archive, source.history_from));
  }
  const Position position = source.position.value_or(kMaxPosition);
  const Position& stored_last = joined.stored_range.last;
  // The archive may hold another log's writes at the positions that only the write-ahead log has.
  // It also has the entries after the checkpoint whose segments are trimmed, missing or damaged.
  if (source.stored && !source.stored->backup &&
      (position > stored_last || joined.stored_range.first > prefix.last_position + 1 ||
       !is_range_readable(joined.source, {prefix.last_position + 1, position}))) {
    const Result<JoinedHistory> extended =
        append_logged_writes(file_system, source, prefix, target, joined);
    const bool is_archived = position <= archived.last;
    if (!extended && (!is_archived || extended.get_error().error_number != ENOENT)) return extended;
    if (!extended)
      log_event(LogLevel::kWarning, "log_incomplete", "{}", extended.get_error().message);
    if (extended &&
        (!is_archived || !is_superseded_by_archive(*extended, source, position, target)))
      joined = *extended;
  }
  joined.range = {joined.stored_range.first, std::max(stored_last, archived.last)};
  if (archived.get_count() > 0) joined.range.first = std::min(joined.range.first, archived.first);
  if ((source.stored ? joined.range.first : archived.first) > source.history_from)
    CIDREL_RETURN_IF_ERROR(source.oldest_object_status);
  if (source.stored && source.archive && source.position) {
    // A data directory's checkpoint may be newer than what remains of its history.
    const Position common_position =
        std::min({std::max(stored_last, prefix.last_position), archived.last, position});
    CIDREL_ASSIGN_OR_RETURN(const Position last_position,
                            check_sources_agree(file_system, source, joined.source, common_position,
                                                position > archived.last, target));
    joined.source = limit_source(joined.source, last_position);
  }
  joined.source = chain_sources(joined.source, source.archive);
  joined.source = restrict_to_one_log(joined.source, prefix, "the archive or --from");
  return joined;
}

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

// A history has no gaps, so it begins after the last part of `range` that has expired from the
// archive or is declared absent, and that no other source has.
Result<Position> skip_trimmed_gaps(const RestoreSource& source, const JoinedHistory& joined,
                                   PositionRange range) {
  Position first = range.first;
  if (joined.stored_range.get_count() > 0)
    range.last = std::min(range.last, joined.stored_range.first - 1);
  while (source.find_missing_position) {
    CIDREL_ASSIGN_OR_RETURN(const auto missing, source.find_missing_position({first, range.last}));
    const Result<HistoryPage> page = missing ? source.archive({*missing, 1}) : HistoryPage();
    if (!page || !page->is_trimmed) break;
    first = std::min(page->oldest_position, range.last + 1);
  }
  if (first > range.first) {
    log_event(
        LogLevel::kWarning, "log_incomplete",
        "the restored log begins at position {}, after a gap in the archive that counts as trimmed",
        first);
  }
  return first;
}

// Returns the position from which the restore stores entries on the target's disk, if it has an
// archive for the earlier ones.
Position choose_first_local_position(const JoinedHistory& history, Position position,
                                     const HistoryOptions& options) {
  const bool exceeds_stored_range = position > history.stored_range.last + kLocalEntryCount;
  return options.retention_bytes > 0 && exceeds_stored_range ? position - (kLocalEntryCount - 1)
                                                             : history.stored_range.first;
}

Result<StateSummary> run_restore(FileSystem& file_system, const RestoreSource& source,
                                 const RestoreTarget& target) {
  CIDREL_ASSIGN_OR_RETURN(const JoinedHistory joined, join_sources(file_system, source, target));
  const HistorySource& history = joined.source;
  CIDREL_ASSIGN_OR_RETURN(const Position end, find_restorable_end(file_system, source, joined));
  CIDREL_ASSIGN_OR_RETURN(const Position position, choose_position(source, end));
  CIDREL_ASSIGN_OR_RETURN(std::optional<ReplayBase> base,
                          choose_checkpoint(file_system, source, target, position));
  if (base) base->manifest.inherited_ranges.clear();  // The new cluster starts in epoch 0.
  Position base_position = base ? base->manifest.summary.position : Position();
  if (joined.range.first > base_position + 1 && !source.archive) {
    return make_error(
        "the source has no intact checkpoint at or before position {}, and its history starts at "
        "position {}: use an earlier backup, or add the archive",
        position, joined.range.first);
  }

  Bytes last_entry;  // It tells two logs of one cluster apart.
  if (position > base_position) {
    CIDREL_ASSIGN_OR_RETURN(HistoryPage page, read_next_entries(history, {position, position}));
    last_entry = std::move(page.entries);
  }
  const std::string checkpoint_directory = join_path(target.directory, kCheckpointDirectoryName);
  // The manifest is written last, and the replay resumes from the newest one.
  const bool needs_base = !read_manifest(file_system, checkpoint_directory);
  CIDREL_ASSIGN_OR_RETURN(
      const Position oldest,
      skip_trimmed_gaps(source, joined,
                        {std::max(joined.range.first, source.history_from), base_position}));
  const Position first =
      std::min(oldest, base ? base_position + 1 : std::max(position, Position{1}));
  if (needs_base && base) {
    CIDREL_RETURN_IF_ERROR(
        check_old_entries(file_system, *source.stored, base->manifest, history, first, target));
  }
  const ArchiveOptions& archive = target.options.history.archive;
  CIDREL_ASSIGN_OR_RETURN(
      const bool is_finished,
      prepare_target(
          file_system, target,
          encode_values(target.identity, source.cluster_id, position, source.history_from,
                        base ? base->manifest.summary : StateSummary(), last_entry,
                        compute_checksum(target.request_id_key), archive.directory,
                        archive.s3_url)));
  if (is_finished) {
    CIDREL_ASSIGN_OR_RETURN(const Manifest manifest,
                            read_manifest(file_system, checkpoint_directory));
    return manifest.summary;
  }
  const HistoryOptions& options = target.options.history;
  const Position first_local_position =
      archive.is_enabled()
          ? std::max(first,
                     std::min(position, choose_first_local_position(joined, position, options)))
          : first;
  if (needs_base && first_local_position > base_position + 1) {
    base_position = first_local_position - 1;
    CIDREL_ASSIGN_OR_RETURN(base, advance_base(file_system, history, base, base_position, target));
  }
  if (needs_base && base) {
    CIDREL_RETURN_IF_ERROR(copy_old_entries(file_system, history, {first, base_position},
                                            first_local_position, base->manifest.branches, target));
    CIDREL_RETURN_IF_ERROR(
        copy_checkpoint(file_system, base->directory, checkpoint_directory, base->manifest));
  }
  CIDREL_RETURN_IF_ERROR(replay_history(file_system, history, position, target));
  CIDREL_ASSIGN_OR_RETURN(const StateSummary summary,
                          rebase_checkpoint(file_system, checkpoint_directory));
  CIDREL_RETURN_IF_ERROR(finish_target(file_system, target));
  // This comes last, because a repeated replay would open the history without the archive.
  if (first_local_position > first) {
    CIDREL_RETURN_IF_ERROR(
        record_archive_location(file_system, join_path(target.directory, kHistoryDirectoryName),
                                archive, target.identity.cluster_id));
  }
  return summary;
}

}  // namespace

Result<StateSummary> restore_data_directory(FileSystem& file_system, const RestoreSource& source,
                                            const RestoreTarget& target) {
  if (source.cluster_id == target.identity.cluster_id) {
    return make_error(
        "a restore needs a new cluster, but the configuration has the source's cluster_id {:?}",
        source.cluster_id);
  }
  Result<StateSummary> summary = run_restore(file_system, source, target);
  // The target may have been refused, and a repetition builds this storage again.
  std::ignore =
      remove_recursively(file_system, join_path(target.directory, kWalReplayDirectoryName));
  return summary;
}

}  // namespace cidrel
