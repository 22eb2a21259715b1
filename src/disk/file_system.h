#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "base/result.h"
#include "base/time.h"

// Every access to storage goes through these interfaces. Unless stated otherwise a call may block,
// so it belongs in a component's open function or in a TaskRunner's work, and is thread-safe. An
// Error names the path and carries an errno value, such as ENOENT or ENOSPC.
//
// A power loss keeps or drops each unsynced 512-byte sector and size change independently, and may
// undo the creations, renames and removals since the directory's last sync.

namespace cidrel {

class IoScheduler;

inline constexpr size_t kSectorBytes = 512;
// Direct I/O needs this alignment of the offset, the size and the buffer. See aligned_buffer.h.
inline constexpr size_t kIoAlignment = 4096;

// An open file. It stays usable after a rename or a removal.
class File {
 public:
  virtual ~File() = default;

  // Returns the number of bytes read, which is below `buffer.size()` only at the end of the file.
  virtual Result<size_t> read_at(uint64_t offset, std::span<char> buffer) const = 0;
  // Writes all of `data`, extending the file if necessary.
  virtual Status write_at(uint64_t offset, ByteView data) = 0;
  // Makes the content and the size durable. After a failure the unsynced content is undefined, and
  // a later success proves nothing about it.
  virtual Status sync() = 0;
  // Truncates the file, or extends it with zeros.
  virtual Status resize(uint64_t size) = 0;
  // Extends the file with zeros, and reserves their disk space without writing them. The file was
  // opened with Caching::kBuffered.
  virtual Status allocate(uint64_t size) { return resize(size); }
  virtual Result<uint64_t> get_size() const = 0;
  // Tells whether more than `name_count` names, such as an operator's hard link, may refer to it.
  virtual bool has_more_links_than(uint64_t /*name_count*/) const { return false; }
};

enum class OpenMode {
  kRead,    // An existing file.
  kUpdate,  // An existing file, for reading and writing.
  kCreate,  // A new or truncated file, for reading and writing.
};

enum class Caching {
  kBuffered,
  kDirect,  // Bypasses the page cache where the file system can. Requires kIoAlignment.
};

struct WriteCompletion {
  uint64_t tag = 0;
  Status status;
};

// Asynchronous durable writes. All calls are made on the owner's thread and never block. The
// destructor waits for the running writes; a submitted write may or may not have taken effect.
class DurableWriteQueue {
 public:
  virtual ~DurableWriteQueue() = default;

  // Starts a write of `data` that completes once it is on stable storage. `file` was opened with
  // OpenMode::kUpdate and Caching::kDirect. `file` and `data` stay valid and unchanged until the
  // completion is taken. Writes complete in any order. At most the queue's depth are outstanding,
  // with distinct tags.
  virtual void submit(File& file, uint64_t offset, ByteView data, uint64_t tag) = 0;
  // Costs a few memory reads when no write has completed.
  virtual std::optional<WriteCompletion> take_completion() = 0;
};

// Named memory whose content survives a crash of the process, but not a power loss or a reboot.
class SharedMemory {
 public:
  virtual ~SharedMemory() = default;
  // The span is aligned to kIoAlignment, and valid for the lifetime of this object.
  virtual std::span<char> get_bytes() = 0;
};

struct DiskSpace {
  uint64_t available_bytes = 0;
  uint64_t total_bytes = 0;
  // Both are UINT64_MAX if the number of files is unlimited.
  uint64_t available_inodes = UINT64_MAX;
  uint64_t total_inodes = UINT64_MAX;
};

// What a copy of a file does not preserve. Times count from the Unix epoch, and are 0 if unknown.
struct FileOrigin {
  std::string volume_id;  // Of the file system and its device. A reboot does not change it.
  uint64_t inode_number = 0;
  Duration birth_time{};
  Duration change_time{};
  Duration modification_time{};
};

class FileSystem {
 public:
  virtual ~FileSystem() = default;

  virtual Result<std::unique_ptr<File>> open_file(const std::string& path, OpenMode mode,
                                                  Caching caching) = 0;
  // Atomically replaces `to`, if it exists.
  virtual Status rename_file(const std::string& from, const std::string& to) = 0;
  // Removes a file or an empty directory. Succeeds if `path` does not exist.
  virtual Status remove_file(const std::string& path) = 0;

  // Durably creates `path` and its missing parents. Succeeds if it exists.
  virtual Status create_directories(const std::string& path) = 0;
  // Returns the names of the files and directories in `path`, sorted.
  virtual Result<std::vector<std::string>> list_directory(const std::string& path) = 0;
  // Makes the creations, renames and removals of entries of `path` durable.
  virtual Status sync_directory(const std::string& path) = 0;
  // Opens `path` to the group and to others, as far as they may write to `model_directory`. It does
  // nothing if the caller does not own `path`, or if the file system has no permissions.
  virtual void share_with_writers(const std::string& /*path*/,
                                  const std::string& /*model_directory*/) {}
  virtual Result<DiskSpace> get_space(const std::string& path) = 0;
  virtual Result<FileOrigin> get_file_origin(const std::string& path) = 0;
  // Identifies the mounted instance of the file system of `path` until a reboot, or is 0 if
  // unknown. It changes once the last mount has ended, but not with a bind mount or a mount
  // namespace.
  virtual uint64_t get_mount_instance(const std::string& /*path*/) { return 0; }
  // Returns the absolute form of an existing `path`, without symbolic links, `.` or `..`.
  virtual Result<std::string> get_canonical_path(const std::string& path) { return path; }

  // `wake_owner` is called, on any thread, after each completion has become available.
  virtual std::unique_ptr<DurableWriteQueue> create_write_queue(
      size_t depth, std::function<void()> wake_owner) = 0;
  // Every read, write and resize of a File passes through it. This call never blocks.
  virtual IoScheduler& get_io_scheduler() = 0;

  // With `create_size`, replaces the region `name` by a new one of that many zero bytes. Without,
  // maps the existing region, or fails with ENOENT. Names are shared by the whole machine.
  virtual Result<std::unique_ptr<SharedMemory>> map_shared_memory(
      const std::string& name, std::optional<size_t> create_size) = 0;
  // Succeeds if the region does not exist. A current mapping stays valid.
  virtual Status remove_shared_memory(const std::string& name) = 0;
};

}  // namespace cidrel
