#include "storage/checkpoint/manifest.h"

#include <algorithm>

namespace cidrel {
namespace {

bool is_plain_name(std::string_view name) {
  return !name.empty() && name.size() < 200 && name.front() != '.' && name != kManifestFileName &&
         std::ranges::all_of(
             name, [](char byte) { return byte > ' ' && byte <= '~' && byte != '/'; });
}

}  // namespace

std::vector<CheckpointFile> Manifest::list_files() const {
  std::vector<CheckpointFile> files = state_files;
  files.insert(files.end(), dedup_files.begin(), dedup_files.end());
  return files;
}

Hash128 Manifest::compute_origin_hash() const {
  const Hash128 hash = summary.compute_state_hash();
  return id_periods.is_empty() ? hash : compute_hash128(encode_values(hash, id_periods));
}

Bytes encode_manifest(const Manifest& manifest) {
  return encode_values(kManifestVersion, manifest);
}

Result<Manifest> decode_manifest(ByteView encoded) {
  ByteReader reader(encoded);
  uint32_t version = 0;
  if (reader.read(version) && (version == 0 || version > kManifestVersion)) {
    return make_system_error(EPROTO, "manifest has format version {}, expected {}", version,
                             kManifestVersion);
  }
  Bytes fields(reader.get_remainder());
  const Manifest empty;
  if (version < 2) fields += encode_values(empty.dedup_window, empty.streams, empty.log_id);
  if (version < 3) {
    fields += encode_values(empty.branches, empty.branch_view, empty.inherited_ranges,
                            empty.closed_pins, empty.argument_layouts);
  }
  if (version < 4) fields += encode_values(empty.id_loss_count);
  if (version < 5)
    fields += encode_values(/*may_have_uncounted_id_loss*/ true, empty.id_loss_position,
                            empty.id_periods);
  std::optional<Manifest> manifest = decode_value<Manifest>(fields);
  if (!manifest ||
      !std::ranges::all_of(manifest->list_files(), is_plain_name, &CheckpointFile::name)) {
    return make_system_error(EBADMSG, "manifest of {} bytes is malformed", encoded.size());
  }
  if (version < 5 && manifest->id_loss_count > 0)
    manifest->id_loss_position = kUnknownIdLossPosition;
  // An earlier release's last write may have closed a hold of any age.
  if (version < 3) manifest->closed_pins.add_pin(Position{1}, manifest->summary.position);
  return *std::move(manifest);
}

Result<Manifest> read_manifest(FileSystem& file_system, const std::string& directory,
                               std::string_view name) {
  CIDREL_ASSIGN_OR_RETURN(
      const Bytes encoded,
      read_metadata_file(file_system, join_path(directory, name), kManifestFormat));
  return decode_manifest(encoded);
}

Status write_manifest(FileSystem& file_system, const std::string& directory,
                      const Manifest& manifest, std::string_view name) {
  return write_metadata_file(file_system, join_path(directory, name), kManifestFormat,
                             encode_manifest(manifest));
}

uint64_t sum_file_sizes(std::span<const CheckpointFile> files) {
  uint64_t size = 0;
  for (const CheckpointFile& file : files) size += file.digest.size;
  return size;
}

}  // namespace cidrel
