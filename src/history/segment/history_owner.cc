#include "history/segment/history_owner.h"

#include "disk/block_file.h"

namespace cidrel {
namespace {

constexpr BlockFormat kOwnerFormat{"owner", 1};

Result<Bytes> read_owner_file(FileSystem& file_system, const std::string& directory) {
  return read_metadata_file(file_system, join_path(directory, kOwnerFileName), kOwnerFormat);
}

}  // namespace

std::string read_history_owner(FileSystem& file_system, const std::string& directory) {
  const Result<Bytes> owner = read_owner_file(file_system, directory);
  return owner ? *owner : "";
}

Status check_history_owner(FileSystem& file_system, const std::string& directory,
                           const std::string& cluster_id) {
  const Result<Bytes> owner = read_owner_file(file_system, directory);
  if (!owner) return owner.get_error().error_number == ENOENT ? Status() : owner.get_error();
  if (*owner == cluster_id) return {};
  return make_error("{} belongs to cluster {:?}, not to {:?}; move it away", directory, *owner,
                    cluster_id);
}

Status claim_history_directory(FileSystem& file_system, const std::string& directory,
                               const std::string& cluster_id) {
  if (read_owner_file(file_system, directory))
    return check_history_owner(file_system, directory, cluster_id);
  const Status written = write_metadata_file(file_system, join_path(directory, kOwnerFileName),
                                             kOwnerFormat, cluster_id);
  return !written && is_resource_exhaustion(written.get_error()) ? Status() : written;
}

}  // namespace cidrel
