#pragma once

#include <sys/quota.h>

#include <memory>
#include <string>

#include "disk/file_system.h"

namespace cidrel {

// Makes the owner of a write queue run an iteration whenever a descriptor is readable.
struct DescriptorWatcher {
  std::function<Status(int descriptor)> watch;
  std::function<void(int descriptor)> unwatch;
};

// The real file system. New files have mode 0600 and new directories 0700.
//
// With `watcher`, write queues use io_uring where it is available, and `watcher` takes the role of
// `wake_owner`. Otherwise they use writer threads: a flush then takes longer, but starting it costs
// the owner less. See journal/wal-write-path.md.
std::unique_ptr<FileSystem> create_posix_file_system(std::optional<DescriptorWatcher> watcher = {});

// Returns the part of `space` that a user's or a group's disk quota allows.
DiskSpace limit_space_to_quota(DiskSpace space, const dqblk& quota);

// For write queues. `file` was opened by the real file system, and `result` is the number of bytes
// written or a negated errno value.
int get_posix_descriptor(const File& file);
Status check_durable_write(const File& file, uint64_t offset, size_t size, int64_t result);

// Creates `directory` and takes an exclusive lock on it, which lasts until the returned object is
// destroyed or the process ends. Fails with EWOULDBLOCK if another process holds the lock.
Result<std::unique_ptr<File>> lock_directory(const std::string& directory);

// An io_uring write outlives a killed process and its directory lock, and could then overwrite a
// block that the next process has written. This waits until no write queue, of any process, can
// still write to a file in `directory`. Call it under the lock, before opening those files.
Status wait_for_orphaned_writes(const std::string& directory);

}  // namespace cidrel
