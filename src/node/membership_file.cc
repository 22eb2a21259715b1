#include "node/membership_file.h"

#include "disk/block_file.h"
#include "storage/checkpoint/state_file.h"

namespace cidrel {
namespace {

constexpr BlockFormat kMembershipFormat{"members", 1};
constexpr BlockFormat kTokenFormat{"token", 1};

struct TokenFile {
  std::string_view name;
  uint64_t EntryTokens::* token;
};
constexpr std::array<TokenFile, 2> kTokenFiles{
    {{"membership.disk-id", &EntryTokens::disk_id}, {"membership.boot-id", &EntryTokens::boot_id}}};

}  // namespace

Result<std::optional<Membership>> read_membership(FileSystem& file_system,
                                                  const std::string& directory) {
  const std::string path = join_path(directory, kMembershipFileName);
  const Result<Bytes> encoded = read_metadata_file(file_system, path, kMembershipFormat);
  if (encoded) return decode_membership(*encoded);
  if (indicates_damage(encoded.get_error())) return std::nullopt;
  return encoded.get_error();
}

Status write_membership(FileSystem& file_system, const std::string& directory,
                        const Membership& membership) {
  return write_metadata_file(file_system, join_path(directory, kMembershipFileName),
                             kMembershipFormat, encode_values(membership));
}

Result<EntryTokenFiles> EntryTokenFiles::open(FileSystem& file_system, const std::string& directory,
                                              bool is_disk_intact, bool is_same_boot) {
  EntryTokenFiles files;
  files.file_system_ = &file_system;
  files.directory_ = directory;
  for (const auto& [name, token] : kTokenFiles) {
    const std::string path = join_path(directory, name);
    const Result<Bytes> encoded = read_metadata_file(file_system, path, kTokenFormat);
    if (!encoded && !indicates_damage(encoded.get_error())) return encoded.get_error();
    if (!encoded) continue;
    if (is_disk_intact && (is_same_boot || token == &EntryTokens::disk_id)) {
      files.tokens_.*token = decode_value<uint64_t>(*encoded).value_or(0);
    } else {
      CIDREL_RETURN_IF_ERROR(file_system.remove_file(path));
    }
  }
  // An earlier start may have crashed after its removal. A boot ID cannot outlast a power loss.
  if (!is_disk_intact) CIDREL_RETURN_IF_ERROR(file_system.sync_directory(directory));
  return files;
}

Result<EntryTokens> EntryTokenFiles::issue_tokens(Random& random) {
  for (const auto& [name, token] : kTokenFiles) {
    if (tokens_.*token != 0) continue;
    const uint64_t value = random.draw_bits() | 1;
    CIDREL_RETURN_IF_ERROR(write_metadata_file(*file_system_, join_path(directory_, name),
                                               kTokenFormat, encode_values(value)));
    tokens_.*token = value;
  }
  return tokens_;
}

}  // namespace cidrel
