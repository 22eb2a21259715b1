#include "node/membership_file.h"

#include "disk/block_file.h"
#include "disk/file_util.h"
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

constexpr BlockFormat kSealFormat{"seal", 1};
constexpr std::string_view kUnprovenSealFileName = "membership.unproven";

constexpr BlockFormat kReserveFormat{"reserve", 1};
constexpr std::string_view kReserveFileName = "membership.reserve";
// The second is for a disk that is still full after new files have taken a part of the first.
constexpr std::array<size_t, 2> kReserveSizes{48 << 10, 16 << 10};

Status write_using_reserve(FileSystem& file_system, const std::string& directory,
                           std::string_view name, const BlockFormat& format, ByteView content) {
  const std::string path = join_path(directory, name);
  Status status = write_metadata_file(file_system, path, format, content);
  if (status || !is_resource_exhaustion(status.get_error())) return status;
  CIDREL_RETURN_IF_ERROR(file_system.remove_file(join_path(directory, kReserveFileName)));
  status = write_metadata_file(file_system, path, format, content);
  std::ignore = reserve_membership_space(file_system, directory);
  return status;
}

}  // namespace

Status reserve_membership_space(FileSystem& file_system, const std::string& directory) {
  const std::string path = join_path(directory, kReserveFileName);
  if (read_metadata_file(file_system, path, kReserveFormat)) return {};
  Status status;
  for (const size_t size : kReserveSizes) {
    // A file system may store zeros in no space.
    Bytes content;
    for (Random random(size); content.size() < size;) ByteWriter(content).write(random.draw_bits());
    status = write_metadata_file(file_system, path, kReserveFormat, content);
    if (status) break;
  }
  return status;
}

Result<std::optional<Membership>> read_membership(FileSystem& file_system,
                                                  const std::string& directory,
                                                  std::string_view file_name) {
  const std::string path = join_path(directory, file_name);
  const Result<Bytes> encoded = read_metadata_file(file_system, path, kMembershipFormat);
  if (encoded) return decode_membership(*encoded);
  if (indicates_damage(encoded.get_error())) return std::nullopt;
  return encoded.get_error();
}

Status write_membership(FileSystem& file_system, const std::string& directory,
                        const Membership& membership, std::string_view file_name) {
  return write_using_reserve(file_system, directory, file_name, kMembershipFormat,
                             encode_membership(membership));
}

LogPoint read_unproven_seal(FileSystem& file_system, const std::string& directory) {
  const Result<Bytes> encoded =
      read_metadata_file(file_system, join_path(directory, kUnprovenSealFileName), kSealFormat);
  return encoded ? decode_value<LogPoint>(*encoded).value_or(LogPoint()) : LogPoint();
}

Status write_unproven_seal(FileSystem& file_system, const std::string& directory,
                           const LogPoint& seal) {
  return write_using_reserve(file_system, directory, kUnprovenSealFileName, kSealFormat,
                             encode_values(seal));
}

Error describe_removed_member(std::string_view name, const Membership& membership) {
  return {fmt::format("this data directory belongs to no member of generation {}. To join as {}, "
                      "run `cidrel member add`, and start with an empty one",
                      membership.get_generation(), name),
          EIDRM};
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
  const std::string reboot_path = join_path(directory, kRebootFileName);
  const Result<Bytes> reboot_marker = read_metadata_file(file_system, reboot_path, kTokenFormat);
  if (reboot_marker || reboot_marker.get_error().error_number != ENOENT) {
    files.has_rebooted_with_record_ = is_same_boot;
    if (!is_same_boot) CIDREL_RETURN_IF_ERROR(file_system.remove_file(reboot_path));
  }
  // An earlier start may have crashed after its removal. A boot ID cannot outlast a power loss.
  if (!is_disk_intact) CIDREL_RETURN_IF_ERROR(file_system.sync_directory(directory));
  return files;
}

Result<EntryTokens> EntryTokenFiles::issue_tokens(Random& random) {
  EntryTokens tokens = tokens_;
  for (const auto& [name, token] : kTokenFiles) {
    if (tokens.*token == 0) tokens.*token = random.draw_bits() | 1;
  }
  CIDREL_RETURN_IF_ERROR(replace_tokens(tokens));
  CIDREL_RETURN_IF_ERROR(reserve_membership_space(*file_system_, directory_));
  return tokens_;
}

Status EntryTokenFiles::store_reboot_with_record() {
  has_rebooted_with_record_ = true;
  Status status = write_using_reserve(*file_system_, directory_, kRebootFileName, kTokenFormat, {});
  if (status || !is_resource_exhaustion(status.get_error())) return status;
  // An empty file takes no block, and need not outlast a power loss.
  CIDREL_RETURN_IF_ERROR(file_system_->open_file(join_path(directory_, kRebootFileName),
                                                 OpenMode::kCreate, Caching::kBuffered));
  return {};
}

Status EntryTokenFiles::replace_tokens(const EntryTokens& tokens) {
  for (const auto& [name, token] : kTokenFiles) {
    if (tokens.*token == 0 || tokens.*token == tokens_.*token) continue;
    CIDREL_RETURN_IF_ERROR(write_using_reserve(*file_system_, directory_, name, kTokenFormat,
                                               encode_values(tokens.*token)));
    tokens_.*token = tokens.*token;
  }
  return {};
}

}  // namespace cidrel
