#pragma once

#include <atomic>
#include <deque>
#include <mutex>
#include <string>

#include "disk/file_util.h"

namespace cidrel {

// Keeps obsolete files of one directory for writers to overwrite. Freeing their blocks would issue
// discards, which delay flushes more than writing the same bytes does (journal/checkpoints.md).
// Spare files have temporary names. Thread-safe. Only the functions marked so block on the disk.
class SpareFilePool {
 public:
  static constexpr size_t kMaxFileCount = 128;

  SpareFilePool(FileSystem& file_system, std::string directory)
      : file_system_(file_system), directory_(std::move(directory)) {}

  // The capacity is 0 at first.
  void set_capacity(uint64_t capacity_bytes);
  uint64_t get_byte_count() const;
  // Tells whether the pool exceeds its capacity or kMaxFileCount.
  bool has_surplus() const;

  // Blocks. Moves `path` into the pool, or removes it if it exceeds the capacity or has another
  // link. A reader that still has the file open may get the blocks of another file, so only one
  // that verifies the digest of the whole file may remain.
  Status recycle_file(const std::string& path);
  // Blocks. Returns whether `name` is a reusable spare file of an earlier process, and adds it if
  // so. The directory has been synced.
  bool adopt_file(const std::string& name);
  // Blocks. Removes the oldest spare files while has_surplus().
  Status remove_surplus();

  // Returns a `reused_path` for SequentialFileWriter: the largest spare file that exceeds
  // `expected_bytes` by at most an eighth, or an empty path.
  std::string take_path(uint64_t expected_bytes);

 private:
  struct SpareFile {
    std::string path;
    uint64_t size = 0;
  };

  // Returns an empty path if there is no surplus.
  std::string take_surplus_path();
  // These require `mutex_`.
  bool exceeds_limits() const;
  std::string extract_path(const std::deque<SpareFile>::iterator& file);

  FileSystem& file_system_;
  const std::string directory_;
  std::atomic<uint64_t> capacity_bytes_ = 0;
  std::atomic<uint64_t> name_count_ = 0;
  mutable std::mutex mutex_;
  std::deque<SpareFile> files_;  // Oldest first.
  uint64_t byte_count_ = 0;
};

}  // namespace cidrel
