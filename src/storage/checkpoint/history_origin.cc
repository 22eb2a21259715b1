#include "storage/checkpoint/history_origin.h"

#include <algorithm>

#include "disk/block_file.h"
#include "disk/data_layout.h"
#include "history/segment/segment_name.h"
#include "storage/checkpoint/state_file.h"
#include "storage/checkpoint/storage_environment.h"
#include "storage/checkpoint/untagged_history.h"

namespace cidrel {
namespace {

constexpr BlockFormat kOriginFormat{"logid", 1};
constexpr BlockFormat kUntaggedFormat{"segments", 1};
constexpr std::string_view kUntaggedFileName = "identity.segments";
// Release 0.3.0 wrote that list without a comparison, and 0.4.0 did not record one.
constexpr BlockFormat kComparedFormat{"compared", 1};
constexpr std::string_view kComparedFileName = "identity.compared";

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

// A read that shutdown has cancelled says nothing about the file, so it is an Error.
Result<bool> is_origin_recorded(FileSystem& file_system, const std::string& directory,
                                const Manifest& manifest) {
  const Result<Bytes> origin = read_origin(file_system, directory);
  if (!origin && !indicates_damage(origin.get_error())) return origin.get_error();
  return origin && *origin == format_origin(manifest);
}

Result<std::vector<uint64_t>> list_segment_checksums(FileSystem& file_system,
                                                     const std::string& history_directory) {
  CIDREL_ASSIGN_OR_RETURN(const auto names, file_system.list_directory(history_directory));
  std::vector<uint64_t> checksums;
  for (const std::string& name : names) {
    if (!SegmentInfo::parse_name(name)) continue;
    const auto reader = BlockFileReader::open(file_system, join_path(history_directory, name), {});
    if (!reader && !indicates_damage(reader.get_error())) return reader.get_error();
    if (reader) checksums.push_back(reader->get_digest().checksum);
  }
  std::ranges::sort(checksums);
  return checksums;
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
  CIDREL_ASSIGN_OR_RETURN(const bool is_recorded,
                          is_origin_recorded(file_system, directory, manifest));
  if (is_recorded) return {};
  CIDREL_RETURN_IF_ERROR(file_system.remove_file(get_origin_path(directory)));
  return file_system.sync_directory(join_path(directory, kHistoryDirectoryName));
}

Status record_history_origin(FileSystem& file_system, const std::string& directory,
                             const Manifest& manifest) {
  if (const auto is_recorded = is_origin_recorded(file_system, directory, manifest);
      is_recorded && *is_recorded)
    return {};
  const Status written = write_metadata_file(file_system, get_origin_path(directory), kOriginFormat,
                                             format_origin(manifest));
  return !written && is_resource_exhaustion(written.get_error()) ? Status() : written;
}

Result<SegmentChecksums> read_untagged_segments(FileSystem& file_system,
                                                const std::string& directory) {
  const Result<Bytes> encoded =
      read_metadata_file(file_system, join_path(directory, kUntaggedFileName), kUntaggedFormat);
  if (!encoded && !indicates_damage(encoded.get_error())) return encoded.get_error();
  return encoded ? decode_value<std::vector<uint64_t>>(*encoded) : SegmentChecksums();
}

Status write_untagged_segments(FileSystem& file_system, const std::string& directory,
                               const std::vector<uint64_t>& checksums) {
  return write_metadata_file(file_system, join_path(directory, kUntaggedFileName), kUntaggedFormat,
                             encode_values(checksums));
}

Result<SegmentChecksums> record_untagged_segments(const StorageEnvironment& environment,
                                                  const Manifest& manifest) {
  FileSystem& file_system = environment.file_system;
  const std::string& directory = environment.directory;
  CIDREL_ASSIGN_OR_RETURN(SegmentChecksums listed, read_untagged_segments(file_system, directory));
  const std::string compared_path = join_path(directory, kComparedFileName);
  if (manifest.summary.position == Position() || manifest.branches.find_branch({1}).log_tag != 0 ||
      (listed && read_metadata_file(file_system, compared_path, kComparedFormat))) {
    return listed;
  }
  const std::string history_directory = join_path(directory, kHistoryDirectoryName);
  CIDREL_RETURN_IF_ERROR(file_system.create_directories(history_directory));
  SegmentChecksums checksums = listed;
  if (!listed) {
    CIDREL_ASSIGN_OR_RETURN(checksums, list_segment_checksums(file_system, history_directory));
  }
  CIDREL_ASSIGN_OR_RETURN(const bool is_compared,
                          compare_untagged_segments(environment, manifest, listed));
  if (!is_compared) return checksums;  // The next start tries again.
  Status written = listed ? Status() : write_untagged_segments(file_system, directory, *checksums);
  if (written) written = write_metadata_file(file_system, compared_path, kComparedFormat, {});
  if (!written && !is_resource_exhaustion(written.get_error())) return written.get_error();
  return checksums;
}

}  // namespace cidrel
