#include "storage/history_origin.h"

#include "disk/block_file.h"
#include "storage/state_file.h"
#include "storage/storage_engine.h"

namespace cidrel {
namespace {

constexpr BlockFormat kOriginFormat{"logid", 1};

std::string get_origin_path(const std::string& directory) {
  return join_path(join_path(directory, kHistoryDirectoryName), "log-id");
}

// A manifest from a restore or from 0.1.0 has no log_id, so its log hash identifies the entries.
std::string format_origin(const Manifest& manifest) {
  return manifest.log_id != 0 ? fmt::format("log_id {:016x}", manifest.log_id)
                              : fmt::format("log hash {:016x}", manifest.summary.point.hash.low);
}

Result<Bytes> read_origin(FileSystem& file_system, const std::string& directory) {
  return read_metadata_file(file_system, get_origin_path(directory), kOriginFormat);
}

bool is_origin_recorded(FileSystem& file_system, const std::string& directory,
                        const Manifest& manifest) {
  const Result<Bytes> origin = read_origin(file_system, directory);
  return origin && *origin == format_origin(manifest);
}

}  // namespace

Status check_history_origin(FileSystem& file_system, const std::string& directory,
                            const Manifest& manifest) {
  const Result<Bytes> origin = read_origin(file_system, directory);
  if (!origin) return indicates_damage(origin.get_error()) ? Status() : origin.get_error();
  if (*origin == format_origin(manifest)) return {};
  return make_error(
      "{} belongs to another log ({:?}) than the checkpoint ({:?}), so one of them comes from "
      "another data directory or a backup; put the original back, or move the copy away",
      join_path(directory, kHistoryDirectoryName), *origin, format_origin(manifest));
}

Status verify_history_origin_file(FileSystem& file_system, const std::string& directory) {
  const Result<Bytes> origin = read_origin(file_system, directory);
  return origin || origin.get_error().error_number == ENOENT ? Status() : origin.get_error();
}

Status remove_outdated_history_origin(FileSystem& file_system, const std::string& directory,
                                      const Manifest& manifest) {
  if (is_origin_recorded(file_system, directory, manifest)) return {};
  CIDREL_RETURN_IF_ERROR(file_system.remove_file(get_origin_path(directory)));
  return file_system.sync_directory(join_path(directory, kHistoryDirectoryName));
}

Status record_history_origin(FileSystem& file_system, const std::string& directory,
                             const Manifest& manifest) {
  if (is_origin_recorded(file_system, directory, manifest)) return {};
  const Status written = write_metadata_file(file_system, get_origin_path(directory), kOriginFormat,
                                             format_origin(manifest));
  return !written && is_resource_exhaustion(written.get_error()) ? Status() : written;
}

}  // namespace cidrel
