#include "backup/restore_directory.h"

#include <algorithm>

#include "disk/block_file.h"
#include "disk/data_layout.h"
#include "disk/file_util.h"
#include "replica/bootstrap_record.h"

namespace cidrel {
namespace {

constexpr BlockFormat kMarkerFormat{"restore", 1};
// Without an identity file, this unexpected name makes claim_data_directory() refuse the directory.
constexpr std::string_view kIncompleteMarkerName = "incomplete-restore";
// The same file after the restore. claim_data_directory() accepts this name.
constexpr std::string_view kFinishedMarkerName = "identity.restore";

}  // namespace

Result<bool> prepare_target(FileSystem& file_system, const RestoreTarget& target,
                            ByteView description) {
  const std::string& directory = target.directory;
  const std::string marker_path = join_path(directory, kIncompleteMarkerName);
  if (const Result<Bytes> marker = read_metadata_file(file_system, marker_path, kMarkerFormat);
      marker || marker.get_error().error_number == EBADMSG) {
    if (marker && *marker == description) return false;
    return make_error("{} holds a part of another restore; repeat that one, or empty the directory",
                      directory);
  }
  CIDREL_RETURN_IF_ERROR(file_system.remove_file(marker_path + std::string(kTemporarySuffix)));
  CIDREL_RETURN_IF_ERROR(file_system.create_directories(directory));
  CIDREL_ASSIGN_OR_RETURN(const auto names, file_system.list_directory(directory));
  const Result<Bytes> finished =
      read_metadata_file(file_system, join_path(directory, kFinishedMarkerName), kMarkerFormat);
  // A replica writes its bootstrap record before it stores a command.
  if (finished && *finished == description &&
      std::ranges::count(names, kBootstrapRecordFileName) == 0) {
    CIDREL_RETURN_IF_ERROR(write_directory_identity(file_system, directory, target.identity));
    return true;
  }
  CIDREL_RETURN_IF_ERROR(create_empty_directory(file_system, directory, kWalReplayDirectoryName));
  CIDREL_RETURN_IF_ERROR(write_metadata_file(file_system, marker_path, kMarkerFormat, description));
  return false;
}

Status finish_target(FileSystem& file_system, const RestoreTarget& target) {
  const std::string& directory = target.directory;
  for (const std::string_view name :
       {kWalReplayDirectoryName, kBaseReplayDirectoryName, kWalDirectoryName}) {
    CIDREL_RETURN_IF_ERROR(remove_recursively(file_system, join_path(directory, name)));
  }
  CIDREL_RETURN_IF_ERROR(write_bootstrap_log(file_system, directory, target.identity,
                                             target.options.wal, target.unique_seed));
  CIDREL_RETURN_IF_ERROR(file_system.sync_directory(directory));
  CIDREL_RETURN_IF_ERROR(file_system.rename_file(join_path(directory, kIncompleteMarkerName),
                                                 join_path(directory, kFinishedMarkerName)));
  CIDREL_RETURN_IF_ERROR(file_system.sync_directory(directory));
  return write_directory_identity(file_system, directory, target.identity);
}

}  // namespace cidrel
