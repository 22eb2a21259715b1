#include "backup/restore.h"

#include "backup/history_replay.h"
#include "backup/untagged_history.h"
#include "base/logging.h"
#include "history/history_tools.h"
#include "storage/entry_hasher.h"

namespace cidrel {
namespace {

// Without an identity file, this unexpected name makes claim_data_directory() refuse the directory.
constexpr std::string_view kIncompleteMarkerName = "incomplete-restore";

// Reads from `primary`, and from `secondary` whatever that cannot supply. Either may be empty.
HistorySource chain_sources(HistorySource primary, HistorySource secondary) {
  if (!primary || !secondary) return primary ? primary : secondary;
  return [primary = std::move(primary),
          secondary = std::move(secondary)](const HistoryReadRequest& request) {
    Result<HistoryPage> page = primary(request);
    return page && page->entry_count > 0 ? page : secondary(request);
  };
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
Result<std::optional<Manifest>> choose_checkpoint(FileSystem& file_system,
                                                  const RestoreSource& source,
                                                  const StateIdentity& identity,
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
  CIDREL_RETURN_IF_ERROR(identity.check_manifest(*loaded->manifest));
  return loaded->manifest;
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
    status = copy_history_to_archive(history, {std::exchange(range.first, end), end - 1},
                                     file_system, archive, target.identity.cluster_id,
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

// A backup from before an accepted loss may hold writes that the archive's log has given up.
Status check_sources_agree(const HistorySource& stored, const HistorySource& archive,
                           Position position) {
  if (position == Position()) return {};
  const Result<HistoryPage> stored_page = stored({position, 1});
  if (!stored_page || stored_page->entry_count == 0) return {};
  CIDREL_ASSIGN_OR_RETURN(const HistoryPage archived_page, archive({position, 1}));
  if (archived_page.entry_count == 0 || archived_page.entries == stored_page->entries) return {};
  return make_error(
      "the archive and --from hold different writes at position {}: they belong to different logs",
      position);
}

// Creates the directory, or accepts one in which a restore with the same `description` has begun.
Status prepare_target(FileSystem& file_system, const std::string& directory, ByteView description) {
  const std::string marker_path = join_path(directory, kIncompleteMarkerName);
  if (const Result<Bytes> marker = read_whole_file(file_system, marker_path)) {
    if (*marker == description) return {};
    return make_error("{} holds a part of another restore; repeat that one, or empty the directory",
                      directory);
  }
  CIDREL_RETURN_IF_ERROR(file_system.remove_file(marker_path + std::string(kTemporarySuffix)));
  CIDREL_RETURN_IF_ERROR(create_empty_directory(file_system, directory));
  return replace_file_atomically(file_system, marker_path, description);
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

}  // namespace

Result<StateSummary> restore_data_directory(FileSystem& file_system, const RestoreSource& source,
                                            const RestoreTarget& target) {
  if (source.cluster_id == target.identity.cluster_id) {
    return make_error(
        "a restore needs a new cluster, but the configuration has the source's cluster_id {:?}",
        source.cluster_id);
  }
  HistorySource stored_history;
  PositionRange range;
  LogPrefix prefix;
  if (source.stored) {
    CIDREL_ASSIGN_OR_RETURN(prefix, source.stored->read_log_prefix(file_system));
    CIDREL_ASSIGN_OR_RETURN(stored_history, source.stored->open_history(file_system));
    CIDREL_ASSIGN_OR_RETURN(range, get_history_range(stored_history));
    if (source.stored->backup) range = source.stored->backup->history;
  }
  Position oldest_position = range.first;
  if (source.archive) {
    CIDREL_ASSIGN_OR_RETURN(const PositionRange archived, get_history_range(source.archive));
    if (source.stored) {
      CIDREL_RETURN_IF_ERROR(check_sources_agree(
          stored_history, source.archive,
          std::min({range.last, archived.last, source.position.value_or(Position())})));
    }
    range.last = std::max(range.last, archived.last);
    if (archived.get_count() > 0) oldest_position = std::min(oldest_position, archived.first);
  }
  const HistorySource history = restrict_to_one_log(chain_sources(stored_history, source.archive),
                                                    prefix, "the archive or --from");
  CIDREL_ASSIGN_OR_RETURN(const Position position, choose_position(source, range.last));
  CIDREL_ASSIGN_OR_RETURN(
      std::optional<Manifest> base,
      choose_checkpoint(
          file_system, source,
          StateIdentity::create(target.state_machine, KeyHasher(target.request_id_key)), position));
  if (base) base->inherited_ranges.clear();  // The new cluster starts in epoch 0.
  const Position base_position = base ? base->summary.position : Position();
  if (range.first > base_position + 1 && !source.archive) {
    return make_error(
        "the source has no intact checkpoint at or before position {}, and its history starts at "
        "position {}: use an earlier backup, or add the archive",
        position, range.first);
  }

  Bytes last_entry;  // It tells two logs of one cluster apart.
  if (position > base_position) {
    CIDREL_ASSIGN_OR_RETURN(HistoryPage page, read_next_entries(history, {position, position}));
    last_entry = std::move(page.entries);
  }
  const std::string marker_path = join_path(target.directory, kIncompleteMarkerName);
  const std::string checkpoint_directory = join_path(target.directory, kCheckpointDirectoryName);
  // The manifest is written last, and the replay resumes from the newest one.
  const bool needs_base = base && !read_manifest(file_system, checkpoint_directory);
  const Position first =
      std::min(std::max(oldest_position, source.history_from), base_position + 1);
  if (needs_base) {
    CIDREL_RETURN_IF_ERROR(
        check_old_entries(file_system, *source.stored, *base, history, first, target));
  }
  CIDREL_RETURN_IF_ERROR(prepare_target(
      file_system, target.directory,
      encode_values(target.identity, source.cluster_id, position, source.history_from,
                    base ? base->summary : StateSummary(), last_entry)));
  if (needs_base) {
    CIDREL_RETURN_IF_ERROR(copy_old_entries(file_system, history, {first, base_position},
                                            range.first, base->branches, target));
    CIDREL_RETURN_IF_ERROR(copy_checkpoint(file_system, source.stored->get_checkpoint_directory(),
                                           checkpoint_directory, *base));
  }
  CIDREL_RETURN_IF_ERROR(replay_history(file_system, history, position, target));
  CIDREL_ASSIGN_OR_RETURN(const StateSummary summary,
                          rebase_checkpoint(file_system, checkpoint_directory));

  CIDREL_RETURN_IF_ERROR(file_system.remove_file(marker_path));
  CIDREL_RETURN_IF_ERROR(claim_data_directory(file_system, target.directory, target.identity));
  CIDREL_RETURN_IF_ERROR(write_founding_log(file_system, target.directory, target.identity,
                                            target.options.wal, target.unique_seed));
  return summary;
}

}  // namespace cidrel
