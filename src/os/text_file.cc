#include "os/text_file.h"

#include <sys/stat.h>
#include <sys/xattr.h>
#include <unistd.h>

#include <array>
#include <cstdio>
#include <filesystem>
#include <memory>

namespace cidrel {
namespace {

constexpr size_t kMaxTextFileBytes = size_t{16} << 20;

using Stream = std::unique_ptr<std::FILE, int (*)(std::FILE*)>;

// With an access control list, the group's mode bits are its mask, not the group's rights.
bool copy_access_control_list(const std::string& path, int descriptor) {
  constexpr const char* kName = "system.posix_acl_access";
  std::array<char, 4096> list{};
  const ssize_t size = getxattr(path.c_str(), kName, list.data(), list.size());
  if (size >= 0) return fsetxattr(descriptor, kName, list.data(), size, 0) == 0;
  // The new file may have inherited its directory's default list.
  return (errno == ENODATA && fremovexattr(descriptor, kName) == 0) || errno == ENODATA ||
         errno == ENOTSUP;
}

}  // namespace

Result<std::string> read_text_file(const std::string& path) {
  const Stream stream(std::fopen(path.c_str(), "re"), std::fclose);
  if (!stream) return make_system_error(errno, "cannot open {}", path);
  std::string text;
  std::array<char, 4096> buffer{};
  while (const size_t size = std::fread(buffer.data(), 1, buffer.size(), stream.get())) {
    text.append(buffer.data(), size);
    if (text.size() > kMaxTextFileBytes) {
      return make_error("{} is larger than {} bytes", path, kMaxTextFileBytes);
    }
  }
  if (std::ferror(stream.get()) != 0) return make_system_error(errno, "cannot read {}", path);
  return text;
}

std::string_view remove_line_ending(std::string_view text) {
  if (text.ends_with('\n')) text.remove_suffix(1);
  if (text.ends_with('\r')) text.remove_suffix(1);
  return text;
}

std::string_view remove_byte_order_mark(std::string_view text) {
  constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";
  if (text.starts_with(kByteOrderMark)) text.remove_prefix(kByteOrderMark.size());
  return text;
}

Status write_text_file(const std::string& path, std::string_view text, mode_t mode) {
  const std::filesystem::path directory = std::filesystem::absolute(path).parent_path();
  std::error_code error;
  std::filesystem::create_directories(directory, error);
  if (error) return make_system_error(error.value(), "cannot create {}", directory.string());

  std::string temporary_path = path + ".XXXXXX";
  const int descriptor = mkstemp(temporary_path.data());  // Mode 0600.
  if (descriptor < 0) return make_system_error(errno, "cannot write {}", path);
  const Stream stream(fdopen(descriptor, "w"), std::fclose);
  struct stat previous{};
  const bool is_replacement = stat(path.c_str(), &previous) == 0;
  if (is_replacement) mode = previous.st_mode & (mode | S_IRGRP);
  const bool is_root = geteuid() == 0;
  const bool keeps_group = is_replacement && (is_root || (mode & (S_IRGRP | S_IROTH)) == S_IRGRP);
  const uid_t owner = is_root ? previous.st_uid : geteuid();
  if (!stream || (keeps_group && fchown(descriptor, owner, previous.st_gid) != 0) ||
      (is_replacement && !copy_access_control_list(path, descriptor)) ||
      fchmod(descriptor, mode) != 0 ||
      std::fwrite(text.data(), 1, text.size(), stream.get()) != text.size() ||
      std::fflush(stream.get()) != 0 || fsync(descriptor) != 0 ||
      std::rename(temporary_path.c_str(), path.c_str()) != 0) {
    const Error failure = make_system_error(errno, "cannot write {}", path);
    unlink(temporary_path.c_str());
    return failure;
  }
  const Stream directory_stream(std::fopen(directory.c_str(), "re"), std::fclose);
  if (!directory_stream || fsync(fileno(directory_stream.get())) != 0) {
    return make_system_error(errno, "cannot flush {}", directory.string());
  }
  return {};
}

Status write_resolved_text_file(const std::string& path, std::string_view text, mode_t mode) {
  std::error_code error;
  const std::filesystem::path target = std::filesystem::weakly_canonical(path, error);
  if (error) return make_system_error(error.value(), "cannot write {}", path);
  // The target may be on an unmounted volume, where a new file would hide or replace it.
  if (std::filesystem::is_symlink(target, error)) {
    return make_error(
        "cannot write {}: it is a symbolic link to {}, which does not exist; restore that file, or "
        "remove the link",
        path, std::filesystem::read_symlink(target, error).string());
  }
  return write_text_file(target.string(), text, mode);
}

}  // namespace cidrel
