#include "backup/backup.h"

#include <algorithm>

#include "history/history_tools.h"
#include "storage/checkpoint_download.h"
#include "storage/history_origin.h"
#include "storage/storage_engine.h"

namespace cidrel {
namespace {

constexpr BlockFormat kBackupFormat{"backup", 2, 1};
constexpr std::string_view kDescriptionFileName = "backup";

// Returns null if a source has no checkpoint yet; its history is then complete.
Result<CheckpointPin> copy_checkpoint(FileSystem& file_system, PeerRpcClient& peers,
                                      const BackupRequest& request) {
  const std::string directory = join_path(request.directory, kCheckpointDirectoryName);
  CIDREL_RETURN_IF_ERROR(file_system.create_directories(directory));
  CheckpointStore store(file_system, directory, request.unique_seed);
  const DownloadEnvironment environment{
      {}, store, peers, join_path(request.directory, kStagingDirectoryName), request.unique_seed};
  Result<CheckpointPin> manifest = make_error("no replica was given");
  bool has_source_without_checkpoint = false;
  for (const ReplicaIndex source : request.sources) {
    manifest = download_checkpoint(environment, source, LogIndex{1});
    if (manifest) break;
    has_source_without_checkpoint |= manifest.get_error().error_number == EAGAIN;
  }
  CIDREL_RETURN_IF_ERROR(remove_recursively(file_system, environment.staging_directory));
  if (!manifest) return has_source_without_checkpoint ? CheckpointPin() : manifest;
  CIDREL_RETURN_IF_ERROR(store.publish(*manifest));
  return manifest;
}

// Returns the union of the ranges on the sources' disks.
Result<PositionRange> find_stored_range(PeerRpcClient& peers,
                                        const std::vector<ReplicaIndex>& sources) {
  Result<PositionRange> stored = make_error("no replica was given");
  for (const ReplicaIndex source : sources) {
    Result<PositionRange> range = get_history_range([&](HistoryReadRequest request) {
      request.is_archive_allowed = false;
      return read_history_from_replica(peers, source, request);
    });
    if (!stored) {
      stored = std::move(range);
    } else if (range) {
      *stored = {std::min(stored->first, range->first), std::max(stored->last, range->last)};
    }
  }
  return stored;
}

}  // namespace

Result<BackupDescription> create_backup(FileSystem& file_system, PeerRpcClient& peers,
                                        const BackupRequest& request) {
  CIDREL_ASSIGN_OR_RETURN(const CheckpointPin manifest,
                          copy_checkpoint(file_system, peers, request));
  const Position checkpoint_position = manifest ? manifest->summary.position : Position();
  CIDREL_ASSIGN_OR_RETURN(const PositionRange stored, find_stored_range(peers, request.sources));
  BackupDescription description{
      .cluster_id = request.cluster_id,
      .history = {std::min(request.history_from.value_or(stored.first), checkpoint_position + 1),
                  std::max({stored.last, checkpoint_position, request.min_position})},
      .has_checkpoint = manifest != nullptr,
      .branches = manifest ? manifest->branches : LogBranches()};
  const HistorySource cluster =
      restrict_to_one_log(create_cluster_history_source(peers, request.sources),
                          {description.branches, checkpoint_position}, "a replica's history");
  const HistorySource source = [&](const HistoryReadRequest& read_request) {
    Result<HistoryPage> page = cluster(read_request);
    if (!page || page->entry_count == 0) return page;
    description.branches.append_branches(page->branches);
    description.request_hash.reset();
    if (!page->request_hashes.empty()) description.request_hash = page->request_hashes.back();
    return page;
  };
  // A segment ends at the checkpoint, so comparing their request hashes needs no key.
  for (const Position last : {checkpoint_position, description.history.last}) {
    CIDREL_RETURN_IF_ERROR(copy_history(source, {description.history.first, last}, file_system,
                                        join_path(request.directory, kHistoryDirectoryName),
                                        request.cluster_id, description.branches));
  }
  if (manifest) {
    CIDREL_RETURN_IF_ERROR(record_history_origin(file_system, request.directory, *manifest));
  }
  CIDREL_RETURN_IF_ERROR(write_metadata_file(file_system,
                                             join_path(request.directory, kDescriptionFileName),
                                             kBackupFormat, encode_values(description)));
  return description;
}

Result<BackupDescription> read_backup_description(FileSystem& file_system,
                                                  const std::string& directory) {
  const std::string path = join_path(directory, kDescriptionFileName);
  CIDREL_ASSIGN_OR_RETURN(const Bytes encoded,
                          read_metadata_file(file_system, path, kBackupFormat));
  std::optional<BackupDescription> description = decode_value<BackupDescription>(encoded);
  if (!description)
    description = decode_value<BackupDescription>(
        encoded + encode_values(LogBranches(), std::optional<Hash128>()));
  if (!description) return make_system_error(EBADMSG, "{} is malformed", path);
  return *std::move(description);
}

}  // namespace cidrel
