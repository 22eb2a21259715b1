#include "backup/source_checkpoint.h"

#include "backup/history_replay.h"
#include "backup/restore_directory.h"
#include "base/logging.h"
#include "disk/data_layout.h"
#include "history/history_tools.h"
#include "storage/checkpoint/write_digest.h"
#include "storage/offline_peers.h"

namespace cidrel {
namespace {

Status copy_checkpoint_file(FileSystem& file_system, const std::string& from, const std::string& to,
                            const CheckpointFile& file) {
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
  return writer->finish();
}

}  // namespace

std::optional<Manifest> SourceCheckpoint::find_manifest() const {
  if (!source_.stored) return std::nullopt;
  Result<Manifest> manifest =
      read_manifest(file_system_, source_.stored->get_checkpoint_directory());
  if (!manifest)
    manifest = read_manifest(file_system_, source_.stored->directory, kManifestCopyName);
  return manifest ? std::optional(*std::move(manifest)) : std::nullopt;
}

Result<std::optional<ReplayBase>> SourceCheckpoint::find_intact_base() {
  if (is_inspected_ || !source_.stored) return intact_base_;
  if (const std::optional<Manifest> manifest = find_manifest()) {
    CIDREL_RETURN_IF_ERROR(
        StateIdentity::create(target_.state_machine, KeyHasher(target_.request_id_key))
            .check_manifest(*manifest));
  }
  const std::string directory = source_.stored->get_checkpoint_directory();
  const Result<LoadedCheckpoint> loaded =
      load_checkpoint(file_system_, directory, std::nullopt, UINT64_MAX);
  if (!loaded && !indicates_damage(loaded.get_error())) return loaded.get_error();
  is_inspected_ = true;
  if (!loaded) {
    log_event(LogLevel::kWarning, "checkpoint_damaged", "the source's checkpoint is damaged: {}",
              loaded.get_error().message);
  } else if (loaded->manifest) {
    intact_base_ = {directory, *loaded->manifest};
  }
  return intact_base_;
}

Result<std::optional<ReplayBase>> SourceCheckpoint::recover_base(const HistorySource& history) {
  CIDREL_RETURN_IF_ERROR(find_intact_base());
  if (intact_base_) return intact_base_;
  const std::optional<Manifest> manifest = find_manifest();
  if (repaired_base_ || !manifest) return repaired_base_;
  Result<ReplayBase> repaired = repair_files(*manifest, history);
  if (!repaired && is_resource_exhaustion(repaired.get_error())) return repaired.get_error();
  if (repaired) {
    repaired_base_ = *std::move(repaired);
  } else {
    log_event(LogLevel::kWarning, "checkpoint_damaged",
              "cannot rebuild the source's checkpoint: {}", repaired.get_error().message);
  }
  return repaired_base_;
}

Result<ReplayBase> SourceCheckpoint::repair_files(Manifest manifest, const HistorySource& history) {
  const std::string source_directory = source_.stored->get_checkpoint_directory();
  const std::string directory =
      join_path(join_path(target_.directory, kWalReplayDirectoryName), "repaired");
  CIDREL_RETURN_IF_ERROR(remove_recursively(file_system_, directory));
  CIDREL_RETURN_IF_ERROR(file_system_.create_directories(directory));
  CIDREL_RETURN_IF_ERROR(count_earlier_id_loss(file_system_, source_directory, manifest));
  // The target's storage adds files to these, under names from `unique_seed` and its complement.
  CheckpointStore store(file_system_, directory, target_.unique_seed ^ 1);
  const Result<Manifest> rebuilt = rebuild_source_checkpoint(history, manifest, store, target_);
  if (!rebuilt && !load_state_table(file_system_, source_directory, manifest))
    return rebuilt.get_error();
  ReplayBase base{directory, rebuilt ? *rebuilt : manifest};
  for (const CheckpointFile& file : base.manifest.state_files) {
    if (!rebuilt)
      CIDREL_RETURN_IF_ERROR(copy_checkpoint_file(file_system_, source_directory, directory, file));
  }

  const CommandTable commands(target_.state_machine);
  const KeyHasher hasher(target_.request_id_key);
  OfflinePeers peers;
  const RunRepairEnvironment environment{store, commands,      hasher, target_.options.dedup,
                                         peers, PeerList(0, 1)};
  for (CheckpointFile& file : base.manifest.dedup_files) {
    if (std::ranges::count(manifest.dedup_files, file) == 0) continue;
    const Status status = verify_checkpoint_file(file_system_, source_directory, file);
    if (status) {
      CIDREL_RETURN_IF_ERROR(copy_checkpoint_file(file_system_, source_directory, directory, file));
      continue;
    }
    if (!indicates_damage(status.get_error())) return status.get_error();
    CIDREL_ASSIGN_OR_RETURN(const RepairedRun run,
                            repair_run(environment, history, source_directory, manifest, file));
    file = run.file;
    base.lost_keys.add_keys(run.lost_keys);
  }
  if (!base.lost_keys.is_empty()) {
    ++base.manifest.id_loss_count;
    base.manifest.id_loss_position = kUnknownIdLossPosition;
  }
  return base;
}

Status copy_checkpoint(FileSystem& file_system, const ReplayBase& base, const std::string& to) {
  CIDREL_RETURN_IF_ERROR(file_system.create_directories(to));
  for (const CheckpointFile& file : base.manifest.list_files())
    CIDREL_RETURN_IF_ERROR(copy_checkpoint_file(file_system, base.directory, to, file));
  return write_manifest(file_system, to, base.manifest);
}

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
  CIDREL_RETURN_IF_ERROR(copy_checkpoint(file_system, *base, checkpoint_directory));
  return target;
}

}  // namespace cidrel
