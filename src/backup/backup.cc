#include "backup/backup.h"

#include <algorithm>

#include "disk/data_layout.h"
#include "history/history_tools.h"
#include "storage/checkpoint/history_origin.h"
#include "storage/storage_engine.h"
#include "storage/transfer/checkpoint_download.h"

namespace cidrel {
namespace {

constexpr BlockFormat kBackupFormat{"backup", 3, 1};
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

// Returns the union of the ranges on the sources' disks, from after the last gap. A lagging source
// may end before the others begin.
Result<PositionRange> find_stored_range(PeerRpcClient& peers,
                                        const std::vector<ReplicaIndex>& sources) {
  Error error = make_error("no replica was given");
  std::vector<PositionRange> ranges;
  std::vector<PositionRange> damaged_ranges;  // Their position 1 is neither trimmed nor readable.
  for (const ReplicaIndex source : sources) {
    const HistorySource history = [&](HistoryReadRequest request) {
      request.is_archive_allowed = false;
      return read_history_from_replica(peers, source, request);
    };
    const Result<PositionRange> range = get_history_range(history);
    if (range) {
      ranges.push_back(*range);
      continue;
    }
    error = range.get_error();
    if (!indicates_absent_entry(error)) continue;
    if (const Result<HistoryPage> end = history({kMaxPosition, 1}))
      damaged_ranges.push_back({{1}, end->last_position});
  }
  if (ranges.empty()) ranges = damaged_ranges;
  if (ranges.empty()) return error;
  std::ranges::sort(ranges, std::greater(), &PositionRange::last);
  PositionRange stored = ranges.front();
  for (const PositionRange& range : ranges) {
    if (range.last + 1 >= stored.first) stored.first = std::min(stored.first, range.first);
  }
  return stored;
}

// Copies the first checkpoint that the stored entries continue, and sets `stored` to their range.
Result<CheckpointPin> copy_continued_checkpoint(FileSystem& file_system, PeerRpcClient& peers,
                                                const BackupRequest& request,
                                                PositionRange& stored) {
  for (BackupRequest attempt = request;; attempt.sources.erase(attempt.sources.begin())) {
    CIDREL_ASSIGN_OR_RETURN(CheckpointPin manifest, copy_checkpoint(file_system, peers, attempt));
    CIDREL_ASSIGN_OR_RETURN(stored, find_stored_range(peers, request.sources));
    const Position position = manifest ? manifest->summary.position : Position();
    if (stored.first <= position + 1 || attempt.sources.size() == 1) return manifest;
    CIDREL_RETURN_IF_ERROR(
        remove_recursively(file_system, join_path(request.directory, kCheckpointDirectoryName)));
  }
}

}  // namespace

Result<BackupDescription> create_backup(FileSystem& file_system, PeerRpcClient& peers,
                                        const BackupRequest& request) {
  PositionRange stored;
  CIDREL_ASSIGN_OR_RETURN(const CheckpointPin manifest,
                          copy_continued_checkpoint(file_system, peers, request, stored));
  const Position checkpoint_position = manifest ? manifest->summary.position : Position();
  BackupDescription description{
      .cluster_id = request.cluster_id,
      .history = {std::min(request.history_from.value_or(stored.first), checkpoint_position + 1),
                  std::max({stored.last, checkpoint_position, request.min_position})},
      .has_checkpoint = manifest != nullptr,
      .branches = manifest ? manifest->branches : LogBranches(),
      .log_id = request.log_id};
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
  const std::string history_directory = join_path(request.directory, kHistoryDirectoryName);
  const auto copy_through = [&](Position last) {
    return copy_history(source, {description.history.first, last}, file_system, history_directory,
                        request.cluster_id, description.branches);
  };
  // A segment ends at the checkpoint, so comparing their request hashes needs no key.
  for (Status status; !(status = copy_through(checkpoint_position));) {
    // Retention may have deleted the oldest entries since they were listed.
    CIDREL_ASSIGN_OR_RETURN(stored, find_stored_range(peers, request.sources));
    if (request.history_from || stored.first <= description.history.first)
      return status.get_error();
    description.history.first = stored.first;
    if (stored.first > checkpoint_position + 1) return status.get_error();
    CIDREL_RETURN_IF_ERROR(remove_recursively(file_system, history_directory));
  }
  CIDREL_RETURN_IF_ERROR(copy_through(description.history.last));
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
  // Each earlier version lacks a suffix of the fields.
  const BackupDescription empty;
  for (const Bytes& suffix : {Bytes(), encode_values(empty.log_id),
                              encode_values(empty.branches, empty.request_hash, empty.log_id)}) {
    if (auto description = decode_value<BackupDescription>(encoded + suffix))
      return *std::move(description);
  }
  return make_system_error(EBADMSG, "{} is malformed", path);
}

}  // namespace cidrel
