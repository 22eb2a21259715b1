#include "disk/posix_file_system.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

#include <algorithm>
#include <cstdio>
#include <filesystem>
#include <thread>

#include "base/logging.h"
#include "clock/software_clock.h"
#include "disk/file_origin.h"
#include "disk/file_util.h"
#include "disk/io_scheduler.h"
#include "disk/threaded_write_queue.h"
#include "disk/uring_write_queue.h"
#include "os/descriptor.h"

namespace cidrel {
namespace {

constexpr mode_t kFileMode = 0600;
constexpr mode_t kDirectoryMode = 0700;
constexpr uint64_t kQuotaBlockBytes = 1024;

class PosixFile final : public File {
 public:
  PosixFile(int descriptor, std::string path) : descriptor_(descriptor), path_(std::move(path)) {}
  PosixFile(const PosixFile&) = delete;
  PosixFile& operator=(const PosixFile&) = delete;
  ~PosixFile() override { ::close(descriptor_); }

  static Result<std::unique_ptr<PosixFile>> open(const std::string& path, int flags) {
    const int descriptor = ::open(path.c_str(), flags | O_CLOEXEC, kFileMode);
    if (descriptor < 0) return make_system_error(errno, "cannot open {}", path);
    return std::make_unique<PosixFile>(descriptor, path);
  }

  int get_descriptor() const { return descriptor_; }
  const std::string& get_path() const { return path_; }
  void set_scheduler(std::shared_ptr<IoScheduler> scheduler) { scheduler_ = std::move(scheduler); }

  Result<size_t> read_at(uint64_t offset, std::span<char> buffer) const override {
    return scheduler_->run_request(buffer.size(), [&] { return read_fully(offset, buffer); });
  }

  Status write_at(uint64_t offset, ByteView data) override {
    return scheduler_->run_request(data.size(), [&] { return write_fully(offset, data); });
  }

  Status sync() override {
    if (::fsync(descriptor_) != 0) return make_system_error(errno, "cannot sync {}", path_);
    return {};
  }

  Status resize(uint64_t size) override {
    return scheduler_->run_request(0, [&]() -> Status {
      if (::ftruncate(descriptor_, static_cast<off_t>(size)) == 0) return {};
      return make_system_error(errno, "cannot resize {} to {} bytes", path_, size);
    });
  }

  Status allocate(uint64_t size) override {
    const int error = ::posix_fallocate(descriptor_, 0, static_cast<off_t>(size));
    if (error == 0) return {};
    return make_system_error(error, "cannot allocate {} bytes for {}", size, path_);
  }

  Result<uint64_t> get_size() const override {
    struct stat status{};
    if (::fstat(descriptor_, &status) != 0)
      return make_system_error(errno, "cannot stat {}", path_);
    return status.st_size;
  }

  bool has_more_links_than(uint64_t name_count) const override {
    struct stat status{};
    // The target of a symbolic link has a name of its own, which the link count does not show.
    if (::lstat(path_.c_str(), &status) == 0 && S_ISLNK(status.st_mode)) return true;
    return ::fstat(descriptor_, &status) != 0 || status.st_nlink > name_count;
  }

 private:
  Result<size_t> read_fully(uint64_t offset, std::span<char> buffer) const {
    size_t total_bytes = 0;
    while (total_bytes < buffer.size()) {
      const ssize_t count = ::pread(descriptor_, &buffer[total_bytes], buffer.size() - total_bytes,
                                    static_cast<off_t>(offset + total_bytes));
      if (count < 0 && errno == EINTR) continue;
      // After a short direct read, a read at the unaligned end of the file may be refused.
      if (count == 0 || (count < 0 && errno == EINVAL && total_bytes % kIoAlignment != 0)) break;
      if (count < 0) return make_system_error(errno, "cannot read {} at offset {}", path_, offset);
      total_bytes += count;
    }
    return total_bytes;
  }

  Status write_fully(uint64_t offset, ByteView data) {
    while (!data.empty()) {
      const ssize_t count =
          ::pwrite(descriptor_, data.data(), data.size(), static_cast<off_t>(offset));
      if (count < 0 && errno == EINTR) continue;
      if (count < 0) return make_system_error(errno, "cannot write {} at offset {}", path_, offset);
      offset += count;
      data.remove_prefix(count);
    }
    return {};
  }

  int descriptor_;
  std::string path_;
  std::shared_ptr<IoScheduler> scheduler_;  // Null if the file is only locked, synced or mapped.
};

// Returns the alignment of direct I/O on `file`, or 0 if it is unknown, as before Linux 6.1. Only
// later kernels support a sector larger than a page.
uint32_t get_direct_alignment(const PosixFile& file) {
  struct statx status{};
  ::statx(file.get_descriptor(), "", AT_EMPTY_PATH, STATX_DIOALIGN, &status);
  return status.stx_dio_offset_align;
}

// RWF_DSYNC is O_DSYNC for one write. It lets the device use force unit access.
Status write_durably(File& file, uint64_t offset, ByteView data) {
  const iovec vector{const_cast<char*>(data.data()), data.size()};
  const ssize_t count =
      ::pwritev2(get_posix_descriptor(file), &vector, 1, static_cast<off_t>(offset), RWF_DSYNC);
  return check_durable_write(file, offset, data.size(), count < 0 ? -errno : count);
}

class PosixSharedMemory final : public SharedMemory {
 public:
  explicit PosixSharedMemory(std::span<char> bytes) : bytes_(bytes) {}
  PosixSharedMemory(const PosixSharedMemory&) = delete;
  PosixSharedMemory& operator=(const PosixSharedMemory&) = delete;
  ~PosixSharedMemory() override {
    if (!bytes_.empty()) ::munmap(bytes_.data(), bytes_.size());
  }

  std::span<char> get_bytes() override { return bytes_; }

 private:
  std::span<char> bytes_;
};

std::string get_shared_memory_path(const std::string& name) { return join_path("/dev/shm", name); }

class PosixFileSystem final : public FileSystem {
 public:
  explicit PosixFileSystem(std::optional<DescriptorWatcher> watcher = {})
      : watcher_(std::move(watcher)) {}

  Result<std::unique_ptr<File>> open_file(const std::string& path, OpenMode mode,
                                          Caching caching) override {
    const int flags = (mode == OpenMode::kRead ? O_RDONLY : O_RDWR) |
                      (mode == OpenMode::kCreate ? O_CREAT | O_TRUNC : 0);
    CIDREL_ASSIGN_OR_RETURN(auto file, PosixFile::open(path, flags));
    file->set_scheduler(scheduler_);
    // A file system without direct I/O refuses the flag, and the file stays buffered.
    if (caching == Caching::kDirect && get_direct_alignment(*file) <= kIoAlignment) {
      ::fcntl(file->get_descriptor(), F_SETFL, O_DIRECT);
    }
    // For wait_for_orphaned_writes(). The kernel keeps the lock while a write refers to the file.
    if (mode == OpenMode::kUpdate && caching == Caching::kDirect &&
        ::flock(file->get_descriptor(), LOCK_SH | LOCK_NB) != 0) {
      return make_system_error(errno, "cannot lock {}", path);
    }
    return file;
  }

  Status rename_file(const std::string& from, const std::string& to) override {
    if (std::rename(from.c_str(), to.c_str()) == 0) return {};
    return make_system_error(errno, "cannot rename {} to {}", from, to);
  }

  Status remove_file(const std::string& path) override {
    if (std::remove(path.c_str()) == 0 || errno == ENOENT) return {};
    return make_system_error(errno, "cannot remove {}", path);
  }

  Status create_directories(const std::string& path) override {
    if (::access(path.c_str(), F_OK) == 0) {
      // Its creator may not have synced it. The parent may be unreadable or read-only, though.
      Status synced = sync_directory(join_path(path, ".."));
      return synced || synced.get_error().error_number == EIO ? synced : Status();
    }
    const std::string parent = get_parent_path(path);
    if (parent != path) CIDREL_RETURN_IF_ERROR(create_directories(parent));
    if (::mkdir(path.c_str(), kDirectoryMode) != 0 && errno != EEXIST) {
      return make_system_error(errno, "cannot create directory {}", path);
    }
    return sync_directory(parent);
  }

  Result<std::vector<std::string>> list_directory(const std::string& path) override {
    std::vector<std::string> names;
    std::error_code error;
    for (std::filesystem::directory_iterator entry(path, error), end; !error && entry != end;
         entry.increment(error)) {
      names.push_back(entry->path().filename());
    }
    if (error) return make_system_error(error.value(), "cannot list directory {}", path);
    std::ranges::sort(names);
    return names;
  }

  Status sync_directory(const std::string& path) override {
    CIDREL_ASSIGN_OR_RETURN(auto directory, PosixFile::open(path, O_RDONLY | O_DIRECTORY));
    return directory->sync();
  }

  void share_with_writers(const std::string& path, const std::string& model_directory) override {
    struct stat model{};
    if (::stat(model_directory.c_str(), &model) != 0) return;
    const bool is_public = (model.st_mode & S_IWOTH) != 0;
    if (!is_public && (model.st_mode & S_IWGRP) == 0) return;
    // Those writers may have replaced `path` by a symbolic link.
    const Descriptor file(::open(path.c_str(), O_RDONLY | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC));
    struct stat status{};
    if (::fstat(file.get(), &status) != 0) return;
    if (::fchown(file.get(), static_cast<uid_t>(-1), model.st_gid) != 0 && !is_public) return;
    const mode_t mode = is_public ? 0777 : 0770;
    ::fchmod(file.get(), S_ISDIR(status.st_mode) ? mode : mode & 0644);
  }

  Result<DiskSpace> get_space(const std::string& path) override {
    struct statvfs status{};
    if (::statvfs(path.c_str(), &status) != 0) {
      return make_system_error(errno, "cannot get the free space of {}", path);
    }
    DiskSpace space{status.f_bavail * status.f_frsize, status.f_blocks * status.f_frsize};
    if (status.f_files != 0) {
      space.available_inodes = status.f_favail;
      space.total_inodes = status.f_files;
    }
    // statvfs() reflects only project quotas. This call fails without quotas, and before
    // Linux 5.14.
    const Descriptor directory(::open(path.c_str(), O_PATH | O_CLOEXEC));
    for (const auto& [type, id] : {std::pair{USRQUOTA, ::geteuid()}, {GRPQUOTA, ::getegid()}}) {
      dqblk quota{};
      if (::syscall(SYS_quotactl_fd, directory.get(), QCMD(unsigned{Q_GETQUOTA}, type), id,
                    &quota) == 0) {
        space = limit_space_to_quota(space, quota);
      }
    }
    return space;
  }

  Result<FileOrigin> get_file_origin(const std::string& path) override {
    return read_posix_file_origin(path);
  }

  uint64_t get_mount_instance(const std::string& path) override {
    return read_posix_mount_instance(path);
  }

  Result<std::string> get_canonical_path(const std::string& path) override {
    std::error_code error;
    std::string canonical_path = std::filesystem::canonical(path, error);
    if (error) return make_system_error(error.value(), "cannot resolve the path {}", path);
    return canonical_path;
  }

  std::unique_ptr<DurableWriteQueue> create_write_queue(size_t depth,
                                                        std::function<void()> wake_owner) override {
    if (watcher_) {
      auto queue = create_uring_write_queue(depth, *watcher_);
      if (queue) return *std::move(queue);
      log_event(LogLevel::kWarning, "io_uring_unavailable",
                "{}; flushes use threads, which are slower", queue.get_error().message);
    }
    return create_threaded_write_queue(depth, write_durably, wake_owner);
  }

  IoScheduler& get_io_scheduler() override { return *scheduler_; }

  Result<std::unique_ptr<SharedMemory>> map_shared_memory(
      const std::string& name, std::optional<size_t> create_size) override {
    const std::string path = get_shared_memory_path(name);
    if (create_size) CIDREL_RETURN_IF_ERROR(remove_file(path));
    const int flags = O_RDWR | O_NOFOLLOW | (create_size ? O_CREAT | O_EXCL : 0);
    CIDREL_ASSIGN_OR_RETURN(auto file, PosixFile::open(path, flags));
    // Any user can create a file of this name, and could then change or truncate it.
    if (struct stat status{}; ::fstat(file->get_descriptor(), &status) != 0 ||
                              (status.st_uid != ::geteuid() && ::geteuid() != 0)) {
      return make_system_error(EACCES, "{} belongs to another user", path);
    }
    // Without the reservation, a full tmpfs would raise SIGBUS at a later store.
    if (const Status allocated = create_size ? file->allocate(*create_size) : Status();
        !allocated) {
      ::unlink(path.c_str());
      return allocated.get_error();
    }
    CIDREL_ASSIGN_OR_RETURN(const uint64_t size, file->get_size());
    void* address = size == 0 ? nullptr
                              : ::mmap(nullptr, size, PROT_READ | PROT_WRITE,
                                       MAP_SHARED | MAP_POPULATE, file->get_descriptor(), 0);
    if (address == MAP_FAILED) return make_system_error(errno, "cannot map {}", path);
    return std::make_unique<PosixSharedMemory>(std::span(static_cast<char*>(address), size));
  }

  Status remove_shared_memory(const std::string& name) override {
    // On a read-only file system, removing even a missing file fails.
    const std::string path = get_shared_memory_path(name);
    return ::access(path.c_str(), F_OK) == 0 ? remove_file(path) : Status();
  }

 private:
  std::optional<DescriptorWatcher> watcher_;
  const std::shared_ptr<IoScheduler> scheduler_ = std::make_shared<IoScheduler>(
      read_monotonic_time, [](Duration duration) { std::this_thread::sleep_for(duration); });
};

}  // namespace

std::unique_ptr<FileSystem> create_posix_file_system(std::optional<DescriptorWatcher> watcher) {
  return std::make_unique<PosixFileSystem>(std::move(watcher));
}

int get_posix_descriptor(const File& file) {
  return static_cast<const PosixFile&>(file).get_descriptor();
}

DiskSpace limit_space_to_quota(DiskSpace space, const dqblk& quota) {
  // A soft limit is enforced after its grace period.
  for (const uint64_t block_count : {quota.dqb_bhardlimit, quota.dqb_bsoftlimit}) {
    if (block_count == 0) continue;
    const uint64_t limit = block_count * kQuotaBlockBytes;
    space.available_bytes =
        std::min(space.available_bytes, limit - std::min<uint64_t>(limit, quota.dqb_curspace));
    space.total_bytes = std::min(space.total_bytes, limit);
  }
  for (const uint64_t limit : {quota.dqb_ihardlimit, quota.dqb_isoftlimit}) {
    if (limit == 0) continue;
    space.available_inodes =
        std::min(space.available_inodes, limit - std::min<uint64_t>(limit, quota.dqb_curinodes));
    space.total_inodes = std::min(space.total_inodes, limit);
  }
  return space;
}

Status check_durable_write(const File& file, uint64_t offset, size_t size, int64_t result) {
  if (result == static_cast<int64_t>(size)) return {};
  return make_system_error(result < 0 ? static_cast<int>(-result) : EIO,
                           "cannot flush {} bytes to {} at offset {}", size,
                           static_cast<const PosixFile&>(file).get_path(), offset);
}

Result<std::unique_ptr<File>> lock_directory(const std::string& directory) {
  CIDREL_RETURN_IF_ERROR(PosixFileSystem().create_directories(directory));
  CIDREL_ASSIGN_OR_RETURN(auto file, PosixFile::open(directory, O_RDONLY | O_DIRECTORY));
  if (::flock(file->get_descriptor(), LOCK_EX | LOCK_NB) == 0) return file;
  if (errno == EWOULDBLOCK) {
    return Error{fmt::format("{} is in use by another process", directory), EWOULDBLOCK};
  }
  return make_system_error(errno, "cannot lock {}", directory);
}

Status wait_for_orphaned_writes(const std::string& directory) {
  const auto names = PosixFileSystem().list_directory(directory);
  if (!names) return names.get_error().error_number == ENOENT ? Status() : names.get_error();
  for (const std::string& name : *names) {
    const std::string path = join_path(directory, name);
    const auto file = PosixFile::open(path, O_RDWR);
    std::error_code ignored_error;
    // The root of a mounted file system contains lost+found.
    if (!file && std::filesystem::is_directory(path, ignored_error)) continue;
    CIDREL_RETURN_IF_ERROR(file);
    if (::flock((*file)->get_descriptor(), LOCK_EX | LOCK_NB) == 0) continue;
    log_event(LogLevel::kWarning, "wal_write_pending",
              "waiting for the previous process's write to {}", path);
    while (::flock((*file)->get_descriptor(), LOCK_EX) != 0) {
      if (errno != EINTR) return make_system_error(errno, "cannot lock {}", path);
    }
  }
  return {};
}

}  // namespace cidrel
