#include "disk/file_origin.h"

#include <fcntl.h>
#include <fmt/ranges.h>
#include <linux/btrfs.h>
#include <sys/ioctl.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <sys/sysmacros.h>

#include <filesystem>
#include <span>

#include "os/descriptor.h"
#include "os/text_file.h"

namespace cidrel {
namespace {

Duration convert_timestamp(const statx_timestamp& timestamp) {
  return 1s * timestamp.tv_sec + 1ns * timestamp.tv_nsec;
}

// A device's number may change at a reboot, and a volume restored from a snapshot may get the
// number of the original. Its serial number does neither.
std::string read_device_serial(uint32_t major_number, uint32_t minor_number) {
  for (const char* disk : {".", ".."}) {  // The second is the disk of a partition.
    for (const char* name : {"dm/uuid", "md/uuid", "wwid", "device/wwid", "serial"}) {
      const Result<std::string> serial = read_text_file(
          fmt::format("/sys/dev/block/{}:{}/{}/{}", major_number, minor_number, disk, name));
      if (serial) return *serial;
    }
  }
  return {};
}

// Returns an empty string unless `path` is on Btrfs, whose files have no block device's number.
std::string find_btrfs_directory(const std::string& path) {
  const Descriptor descriptor(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
  btrfs_ioctl_fs_info_args info{};
  if (::ioctl(descriptor.get(), BTRFS_IOC_FS_INFO, &info) != 0) return {};
  const auto join_bytes = [&](size_t offset, size_t count) {
    return fmt::join(std::span(info.fsid).subspan(offset, count), "");
  };
  return fmt::format("/sys/fs/btrfs/{:02x}-{:02x}-{:02x}-{:02x}-{:02x}", join_bytes(0, 4),
                     join_bytes(4, 2), join_bytes(6, 2), join_bytes(8, 2), join_bytes(10, 6));
}

}  // namespace

Result<FileOrigin> read_posix_file_origin(const std::string& path) {
  struct statx file{};
  struct statvfs volume{};
  if (::statx(AT_FDCWD, path.c_str(), 0, STATX_BASIC_STATS | STATX_BTIME, &file) != 0 ||
      ::statvfs(path.c_str(), &volume) != 0) {
    return make_system_error(errno, "cannot stat {}", path);
  }
  if (!S_ISREG(file.stx_mode)) return make_system_error(EINVAL, "{} is not a regular file", path);
  // XFS reports the device's number as its ID.
  const bool has_stable_id = volume.f_fsid != makedev(file.stx_dev_major, file.stx_dev_minor);
  return FileOrigin{
      .volume_id = fmt::format("{:x} {}", has_stable_id ? volume.f_fsid : 0,
                               read_device_serial(file.stx_dev_major, file.stx_dev_minor)),
      .inode_number = file.stx_ino,
      .birth_time = (file.stx_mask & STATX_BTIME) != 0 ? convert_timestamp(file.stx_btime) : 0ns,
      .change_time = convert_timestamp(file.stx_ctime),
      .modification_time = convert_timestamp(file.stx_mtime)};
}

// These file systems create a directory in sysfs for each superblock, and sysfs reuses no inode
// number. A mount ID would also change with the mount namespace.
uint64_t read_posix_mount_instance(const std::string& path) {
  struct stat status{};
  if (::stat(find_btrfs_directory(path).c_str(), &status) == 0) return status.st_ino;
  if (::stat(path.c_str(), &status) != 0) return 0;
  std::error_code error;
  const std::filesystem::path device = std::filesystem::read_symlink(
      fmt::format("/sys/dev/block/{}:{}", major(status.st_dev), minor(status.st_dev)), error);
  if (error) return 0;
  for (const char* type : {"ext4", "xfs", "f2fs"}) {
    const std::string directory = fmt::format("/sys/fs/{}/{}", type, device.filename().string());
    if (::stat(directory.c_str(), &status) == 0) return status.st_ino;
  }
  return 0;
}

}  // namespace cidrel
