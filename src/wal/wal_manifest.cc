#include "wal/wal_manifest.h"

#include "base/hash.h"
#include "disk/file_util.h"

namespace cidrel {
namespace {

// Returns the encoded copy in the sector at `offset`, or nothing if it is damaged.
std::optional<ByteView> read_copy(ByteView content, size_t offset) {
  if (offset + kSectorBytes > content.size()) return std::nullopt;
  ByteReader reader(content.substr(offset, kSectorBytes));
  uint64_t checksum = 0;
  reader.read(checksum);
  if (checksum != compute_checksum(reader.get_remainder())) return std::nullopt;
  return reader.get_remainder();
}

}  // namespace

Result<std::optional<WalManifest>> read_wal_manifest(FileSystem& file_system,
                                                     const std::string& path) {
  std::optional<WalManifest> newest;
  const auto file = file_system.open_file(path, OpenMode::kRead, Caching::kDirect);
  if (!file && file.get_error().error_number == ENOENT) return newest;
  CIDREL_RETURN_IF_ERROR(file);
  CIDREL_ASSIGN_OR_RETURN(const Bytes content, read_file_range(**file, 0, kIoAlignment));
  for (size_t offset = 0; offset + kSectorBytes <= content.size(); offset += kSectorBytes) {
    const std::optional<ByteView> encoded = read_copy(content, offset);
    if (!encoded) continue;
    WalManifest copy;
    ByteReader(*encoded).read(copy);
    if (copy.version == 0 || copy.version > kWalFormatVersion) {
      return make_error("{} has format version {}, but this build reads versions 1 to {}", path,
                        copy.version, kWalFormatVersion);
    }
    if (!newest || copy.generation > newest->generation) newest = copy;
  }
  return newest;
}

Status verify_wal_manifest(FileSystem& file_system, const std::string& path) {
  CIDREL_ASSIGN_OR_RETURN(const Bytes content, read_whole_file(file_system, path));
  for (size_t offset = 0; offset < kIoAlignment; offset += kSectorBytes) {
    if (!read_copy(content, offset))
      return Error{fmt::format("{} is damaged: invalid copy at offset {}", path, offset), EBADMSG};
  }
  return {};
}

Status write_wal_manifest(FileSystem& file_system, const std::string& path,
                          const WalManifest& manifest) {
  Bytes sector = encode_values(manifest);
  sector.resize(kSectorBytes - sizeof(uint64_t));
  sector.insert(0, encode_values(compute_checksum(sector)));
  const AlignedBuffer buffer(kIoAlignment);
  for (size_t offset = 0; offset < kIoAlignment; offset += kSectorBytes) {
    sector.copy(&buffer.get_bytes()[offset], kSectorBytes);
  }
  const ByteView content = view_bytes(buffer.get_bytes());
  const auto file = file_system.open_file(path, OpenMode::kUpdate, Caching::kDirect);
  if (!file && file.get_error().error_number == ENOENT) {
    return replace_file_atomically(file_system, path, content);
  }
  CIDREL_RETURN_IF_ERROR(file);
  CIDREL_RETURN_IF_ERROR((*file)->write_at(0, content));
  return (*file)->sync();
}

}  // namespace cidrel
