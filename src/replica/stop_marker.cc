#include "replica/stop_marker.h"

#include "base/codec.h"
#include "base/hash.h"
#include "disk/file_util.h"

namespace cidrel {
namespace {

std::string get_marker_path(const std::string& directory) {
  return join_path(directory, kStopMarkerFileName);
}

constexpr size_t kPayloadBytes = 2 * sizeof(uint64_t);

Bytes append_checksum(const Bytes& payload) {
  return payload + encode_values(compute_checksum(payload));
}

Result<Bytes> compute_marker_content(FileSystem& file_system, const std::string& path,
                                     WalSequence last_sequence) {
  CIDREL_ASSIGN_OR_RETURN(const FileOrigin origin, file_system.get_file_origin(path));
  return append_checksum(encode_values(compute_inode_checksum(origin), last_sequence));
}

}  // namespace

uint64_t compute_inode_checksum(const FileOrigin& file) {
  if (file.birth_time == 0ns) return 0;
  return compute_checksum(encode_values(file.volume_id, file.inode_number, file.birth_time));
}

// A torn write leaves an invalid marker, which is equivalent to none.
Status write_stop_marker(FileSystem& file_system, const std::string& directory,
                         WalSequence last_sequence) {
  const std::string path = get_marker_path(directory);
  CIDREL_ASSIGN_OR_RETURN(const auto file,
                          file_system.open_file(path, OpenMode::kCreate, Caching::kBuffered));
  CIDREL_ASSIGN_OR_RETURN(const Bytes content,
                          compute_marker_content(file_system, path, last_sequence));
  CIDREL_RETURN_IF_ERROR(file->write_at(0, content));
  CIDREL_RETURN_IF_ERROR(file->sync());
  return file_system.sync_directory(directory);
}

bool has_valid_stop_marker(FileSystem& file_system, const std::string& directory,
                           WalSequence last_sequence) {
  const std::string path = get_marker_path(directory);
  const Result<Bytes> expected_content = compute_marker_content(file_system, path, last_sequence);
  if (!expected_content) return false;
  const Result<Bytes> content = read_whole_file(file_system, path);
  return content && *content == *expected_content;
}

Status verify_stop_marker(FileSystem& file_system, const std::string& directory) {
  const std::string path = get_marker_path(directory);
  CIDREL_ASSIGN_OR_RETURN(const Bytes content, read_whole_file(file_system, path));
  if (content.empty() || content == append_checksum(content.substr(0, kPayloadBytes))) return {};
  return make_error("{} is damaged: its checksum differs", path);
}

Status remove_stop_marker(FileSystem& file_system, const std::string& directory) {
  const std::string path = get_marker_path(directory);
  const Result<FileOrigin> origin = file_system.get_file_origin(path);
  if (!origin && origin.get_error().error_number == ENOENT) return {};
  // The truncation also invalidates any hard link, as `cp -al` creates.
  std::ignore = file_system.open_file(path, OpenMode::kCreate, Caching::kBuffered);
  CIDREL_RETURN_IF_ERROR(file_system.remove_file(path));
  return file_system.sync_directory(directory);
}

}  // namespace cidrel
