#include "backup/stored_state.h"

#include "base/logging.h"
#include "disk/data_layout.h"
#include "history/history_tools.h"
#include "history/segment/segment_name.h"
#include "node/membership_file.h"
#include "replica/bootstrap_record.h"
#include "replica/data_directory.h"
#include "replica/directory_origin.h"
#include "replica/log_origin.h"
#include "replica/stop_marker.h"
#include "storage/checkpoint/history_origin.h"
#include "storage/checkpoint/untagged_history.h"
#include "storage/entry_hasher.h"
#include "storage/storage_engine.h"
#include "wal/segmented_log.h"
#include "wal/wal_manifest.h"

namespace cidrel {
namespace {

Status verify_wal(FileSystem& file_system, const StoredState& state, const Manifest& manifest) {
  CIDREL_ASSIGN_OR_RETURN(const StoredWal wal, state.replay_wal(file_system, manifest));
  if (wal.incomplete_reason.empty()) return {};
  if (wal.is_intact) {
    log_event(LogLevel::kWarning, "log_incomplete", "{}", wal.incomplete_reason);
    return {};
  }
  return make_error("{}; the replica will recover from its peers", wal.incomplete_reason);
}

// A replica starts despite damage in these files, but has then lost a spare copy or a check.
Status verify_metadata_files(FileSystem& file_system, const std::string& directory) {
  CIDREL_ASSIGN_OR_RETURN(const auto names, file_system.list_directory(directory));
  for (const std::string& name : names) {
    const bool is_metadata = name == kManifestCopyName || name.starts_with("identity.") ||
                             name.starts_with(kBootstrapRecordFileName) ||
                             name.starts_with(kMembershipFileName);
    const bool may_be_empty = name == "identity.anchor" || name == kRebootFileName;
    if (!is_metadata || may_be_empty || name.ends_with(kTemporarySuffix)) continue;
    if (name == kStopMarkerFileName) {
      CIDREL_RETURN_IF_ERROR(verify_stop_marker(file_system, directory));
    } else {
      CIDREL_RETURN_IF_ERROR(verify_block_file(file_system, join_path(directory, name)));
    }
  }
  CIDREL_RETURN_IF_ERROR(StateHashLog::verify_files(file_system, directory));
  return verify_wal_manifest(file_system,
                             join_path(join_path(directory, kWalDirectoryName), "manifest"));
}

// An older backup that is copied over a newer one replaces its description, but not its segments.
Status check_backup_segments(FileSystem& file_system, const std::string& directory,
                             const BackupDescription& backup) {
  CIDREL_ASSIGN_OR_RETURN(const auto names, file_system.list_directory(directory));
  for (const std::string& name : names) {
    const std::optional<PositionRange> range = parse_segment_name(name);
    if (!range || range->last <= backup.history.last) continue;
    return make_error("{} mixes two backups: it has position {}, but the backup ends at {}",
                      directory, range->last, backup.history.last);
  }
  return {};
}

// Whether `log`, which a replay from index 1 has called incomplete, lacks only its checkpoint.
Result<bool> replaces_lost_checkpoint(FileSystem& file_system, const StoredState& state,
                                      const RestoredLog& log) {
  LogPoint point = log.base;
  for (const KeyedBatch& entry : log.synced) {
    if (point.index < log.commit_point) point = extend_point(point, entry.key);
  }
  if (point.index == LogIndex()) return false;
  WalReplay replay({point, point.key.view});
  CIDREL_RETURN_IF_ERROR(state.visit_wal_records(file_system, replay));
  CIDREL_ASSIGN_OR_RETURN(const RestoredReplica restored, replay.finish());
  return restored.metadata.is_complete();
}

// Whether the replica was the only voter of the generation that its write-ahead log is in.
Result<bool> was_sole_voter(FileSystem& file_system, const std::string& directory, View view) {
  CIDREL_ASSIGN_OR_RETURN(const DirectoryIdentity identity,
                          read_directory_identity(file_system, directory));
  CIDREL_ASSIGN_OR_RETURN(const std::optional<Membership> membership,
                          read_membership(file_system, directory));
  if (!membership) return get_generation(view) == 0 && identity.replica_count == 1;
  return get_generation(view) <= membership->get_generation() &&
         membership->list_voter_slots() == std::vector<MemberSlot>{identity.replica_index};
}

bool is_directory_missing(FileSystem& file_system, const std::string& path) {
  const auto names = file_system.list_directory(path);
  return !names && names.get_error().error_number == ENOENT;
}

}  // namespace

std::string StoredState::get_checkpoint_directory() const {
  return join_path(directory, kCheckpointDirectoryName);
}

Result<LogPrefix> StoredState::read_log_prefix(FileSystem& file_system) const {
  Result<Manifest> manifest = read_manifest(file_system, get_checkpoint_directory());
  const Result<Manifest> copy = read_manifest(file_system, directory, kManifestCopyName);
  LogPrefix prefix = copy ? copy->get_log_prefix() : LogPrefix();
  if (backup) prefix = {backup->branches, backup->history.last};
  if (backup && backup->request_hash)
    prefix.hash_points.push_back({backup->history.last, *backup->request_hash});
  if (!manifest) return prefix;
  const Position position = manifest->summary.position;
  CIDREL_RETURN_IF_ERROR(
      prefix.check_range(manifest->branches, {{1}, position}, get_checkpoint_directory()));
  if (position > prefix.last_position) return manifest->get_log_prefix();
  prefix.hash_points.push_back({position, manifest->summary.request_hash});
  return prefix;
}

Result<HistorySource> StoredState::open_history(FileSystem& file_system,
                                                DirectoryReadMode mode) const {
  if (!backup && mode != DirectoryReadMode::kStrict &&
      is_directory_missing(file_system, join_path(directory, kHistoryDirectoryName)))
    return HistorySource([](const HistoryReadRequest&) { return HistoryPage(); });
  if (const Result<Manifest> manifest = read_manifest(file_system, get_checkpoint_directory())) {
    CIDREL_RETURN_IF_ERROR(check_history_origin(file_system, directory, *manifest));
  }
  CIDREL_ASSIGN_OR_RETURN(
      const auto log,
      SegmentedLog::open_offline(file_system, join_path(directory, kWalDirectoryName)));
  CIDREL_ASSIGN_OR_RETURN(const LogPrefix prefix, read_log_prefix(file_system));
  CIDREL_ASSIGN_OR_RETURN(const SegmentChecksums untagged,
                          read_untagged_segments(file_system, directory));
  const std::string path = join_path(directory, kHistoryDirectoryName);
  if (backup) CIDREL_RETURN_IF_ERROR(check_backup_segments(file_system, path, *backup));
  CIDREL_ASSIGN_OR_RETURN(
      HistorySource source,
      open_history_directory(file_system, path, cluster_id, log, prefix, untagged, mode));
  return restrict_to_one_log(std::move(source), prefix, "a segment in " + path);
}

Result<WalInspection> StoredState::visit_wal_records(FileSystem& file_system,
                                                     WalReplayHandler& handler) const {
  if (is_directory_missing(file_system, join_path(directory, kWalDirectoryName))) {
    handler.handle_gap();
    return WalInspection();
  }
  CIDREL_ASSIGN_OR_RETURN(const DirectoryIdentity identity,
                          read_directory_identity(file_system, directory));
  return inspect_wal(file_system, join_path(directory, kWalDirectoryName), handler,
                     identity.get_instance_name(),
                     DirectoryOrigin::find_previous_wal_path(file_system, directory));
}

Result<StoredWal> StoredState::replay_wal(FileSystem& file_system, const Manifest& manifest) const {
  WalReplay replay(manifest.get_checkpoint());
  CIDREL_ASSIGN_OR_RETURN(const WalInspection inspection, visit_wal_records(file_system, replay));
  CIDREL_ASSIGN_OR_RETURN(RestoredReplica restored, replay.finish());
  CIDREL_ASSIGN_OR_RETURN(const LogOrigin origin, LogOrigin::open(file_system, directory));
  CIDREL_RETURN_IF_ERROR(origin.check_replica(restored, &manifest, cluster_id));
  CIDREL_ASSIGN_OR_RETURN(const bool is_sole_voter,
                          was_sole_voter(file_system, directory, restored.metadata.view));
  bool is_complete = restored.metadata.is_complete();
  if (!is_complete && manifest.get_index() == LogIndex()) {
    CIDREL_ASSIGN_OR_RETURN(is_complete,
                            replaces_lost_checkpoint(file_system, *this, restored.log));
  }
  StoredWal wal{std::move(restored)};
  // A sole voter is a majority, so its restart commits its whole log.
  wal.commit_point = is_sole_voter ? LogIndex{UINT64_MAX} : wal.replica.log.commit_point;
  const std::string path = join_path(directory, kWalDirectoryName);
  if (inspection.is_memory_tail_lost) {
    wal.incomplete_reason = fmt::format(
        "{} was not shut down cleanly, and its memory tail is missing; only the original directory "
        "has one, until its machine reboots",
        path);
  } else if (!is_complete) {
    wal.incomplete_reason = fmt::format(
        "{} is damaged or incomplete, does not continue the checkpoint, or belongs to a replica "
        "that has not caught up",
        path);
  } else if (DirectoryOrigin::is_rolled_back(file_system, directory, inspection.last_sequence)) {
    wal.incomplete_reason = fmt::format("{} was rolled back, or has lost the records after {}",
                                        path, inspection.last_sequence);
  } else if (const RestoredGapSuffix& suffix = wal.replica.gap_suffix; suffix.anchor) {
    wal.is_intact = true;
    wal.incomplete_reason = fmt::format(
        "{} has a gap: the replica has missed committed writes through at least position {}, and "
        "has voted for {} entries after them",
        path, suffix.anchor->min_position, suffix.entries.size());
  }
  return wal;
}

Result<StoredState> identify_stored_state(FileSystem& file_system, const std::string& directory) {
  const Result<BackupDescription> backup = read_backup_description(file_system, directory);
  if (backup) return StoredState{directory, backup->cluster_id, *backup};
  if (backup.get_error().error_number != ENOENT) return backup.get_error();
  const Result<DirectoryIdentity> identity = read_directory_identity(file_system, directory);
  if (identity) return StoredState{directory, identity->cluster_id};
  if (identity.get_error().error_number != ENOENT) return identity.get_error();
  return make_error("{} is neither a complete backup nor a data directory", directory);
}

Result<VerificationReport> verify_stored_state(FileSystem& file_system, const StoredState& state,
                                               const std::optional<StateIdentity>& identity) {
  CIDREL_ASSIGN_OR_RETURN(
      const LoadedCheckpoint loaded,
      load_checkpoint(file_system, state.get_checkpoint_directory(), identity, UINT64_MAX));
  if (state.backup && state.backup->has_checkpoint && !loaded.manifest) {
    return make_error("{} lacks its manifest", state.get_checkpoint_directory());
  }
  const Manifest manifest = loaded.manifest.value_or(Manifest());
  VerificationReport report{manifest.summary.position, loaded.table->get_record_count()};
  if (state.backup && report.checkpoint_position > state.backup->history.last) {
    return make_error(
        "{} mixes two backups: its checkpoint is at position {}, but its log ends at {}",
        state.directory, report.checkpoint_position, state.backup->history.last);
  }
  if (!state.backup) {
    CIDREL_RETURN_IF_ERROR(verify_wal(file_system, state, manifest));
    CIDREL_RETURN_IF_ERROR(verify_metadata_files(file_system, state.directory));
    // A formatted directory has no history until its first start.
    const auto names =
        file_system.list_directory(join_path(state.directory, kHistoryDirectoryName));
    if (!names && names.get_error().error_number == ENOENT && !loaded.manifest) return report;
  }

  CIDREL_RETURN_IF_ERROR(verify_history_origin_file(file_system, state.directory));
  CIDREL_ASSIGN_OR_RETURN(const HistorySource history, state.open_history(file_system));
  const Result<PositionRange> verified = verify_history(history);
  const bool has_gap = verified ? verified->last < report.checkpoint_position
                                : verified.get_error().error_number == ENOENT;
  if (has_gap && !state.backup) {
    return make_error(
        "{}; the replica had yet to copy those entries, or has lost them. Start it, and keep the "
        "other disks until it is ready",
        verified ? fmt::format("the history in {} ends at position {}, before its checkpoint at {}",
                               state.directory, verified->last, report.checkpoint_position)
                 : verified.get_error().message);
  }
  CIDREL_ASSIGN_OR_RETURN(report.history, verified);
  const PositionRange expected =
      state.backup ? state.backup->history
                   : PositionRange{report.history.first, report.checkpoint_position};
  if (report.history.first > expected.first || report.history.last < expected.last) {
    return make_error("the history in {} has the positions {} to {}, expected {} to {}",
                      state.directory, report.history.first, report.history.last, expected.first,
                      expected.last);
  }
  return report;
}

Status verify_backup_entries(FileSystem& file_system, const StoredState& state,
                             const StateMachine& state_machine, ByteView request_id_key) {
  if (!state.backup) return {};
  const std::string directory = state.get_checkpoint_directory();
  const Result<Manifest> manifest = read_manifest(file_system, directory);
  if (!manifest && manifest.get_error().error_number != ENOENT) return manifest.get_error();
  CIDREL_ASSIGN_OR_RETURN(const HistorySource history, state.open_history(file_system));
  if (!manifest) {
    if (!state.backup->request_hash) return {};
    CIDREL_ASSIGN_OR_RETURN(const std::optional<Hash128> hash,
                            read_request_hash(history, state.backup->history.last,
                                              create_entry_hasher(state_machine, request_id_key)));
    if (!hash || hash == state.backup->request_hash) return {};
    return make_error("request-id.key in {} does not match the hash of the backup's writes",
                      state.directory);
  }
  return check_untagged_history(file_system, directory, *manifest, history,
                                state.backup->history.first, state_machine,
                                KeyHasher(request_id_key));
}

}  // namespace cidrel
