#pragma once

#include <string>
#include <string_view>

#include "base/task_runner.h"
#include "disk/aligned_buffer.h"
#include "disk/file_system.h"

// Blocking helpers on top of FileSystem.

namespace cidrel {

// A file with this suffix is incomplete. The owner of a directory removes such files at open.
inline constexpr std::string_view kTemporarySuffix = ".tmp";

// For I/O that the replica waits for, such as the load of its state.
inline constexpr size_t kBulkChunkBytes = size_t{1} << 20;

// A flush of the write-ahead log waits for every request before it, so reads are this small.
inline constexpr size_t kChunkBytes = size_t{128} << 10;
// Background writes of this size delay flushes least (journal/growing-log.md).
inline constexpr size_t kWriteChunkBytes = size_t{512} << 10;

// Tells whether `error` means a lack of disk space or of file descriptors, which may pass.
bool is_resource_exhaustion(const Error& error);

std::string join_path(std::string_view directory, std::string_view name);
std::string get_parent_path(std::string_view path);

Result<Bytes> read_whole_file(FileSystem& file_system, const std::string& path);
// Reads any range of `file`, whatever its caching. The result is short only at the end of the file.
Result<Bytes> read_file_range(const File& file, uint64_t offset, size_t size);

// Durably replaces `path`. After a crash it has either its old or its new content.
Status replace_file_atomically(FileSystem& file_system, const std::string& path, ByteView content);

// Removes `path`, then frees its extents in steps, since freeing a large file at once stalls the
// file system's journal or, through discards, the disk. A reader that
// still has the file open gets short reads. Succeeds if `path` does not exist.
Status remove_file_gradually(FileSystem& file_system, const std::string& path);
// Removes `path` and everything below it. Succeeds if `path` does not exist.
Status remove_recursively(FileSystem& file_system, const std::string& path);
Status remove_temporary_files(FileSystem& file_system, const std::string& directory);

// Writes a new file sequentially, with direct I/O, under a temporary name. The file appears
// at its path, complete and durable, only in finish(). After an error the writer is unusable. An
// unfinished writer removes its temporary file when it is destroyed.
class SequentialFileWriter {
 public:
  // `reused_path` may name an obsolete file in the same directory, which nothing reads. The writer
  // then overwrites that file instead of allocating new blocks. `chunk_bytes`, the size of one
  // write, is a multiple of kIoAlignment.
  static Result<std::unique_ptr<SequentialFileWriter>> create(
      FileSystem& file_system, const std::string& path, const std::string& reused_path = {},
      size_t chunk_bytes = kWriteChunkBytes);
  SequentialFileWriter(FileSystem& file_system, std::string path, std::unique_ptr<File> file,
                       size_t chunk_bytes);
  ~SequentialFileWriter();

  Status append(ByteView data);
  uint64_t get_size() const { return written_bytes_ + buffered_bytes_; }
  // A non-empty `path` overrides the path given to create(), within the same directory.
  Status finish(const std::string& path = {});

 private:
  Status write_buffer();

  FileSystem& file_system_;
  std::string path_;
  std::unique_ptr<File> file_;
  AlignedBuffer buffer_;
  uint64_t written_bytes_ = 0;
  size_t buffered_bytes_ = 0;
  bool is_finished_ = false;
};

}  // namespace cidrel
