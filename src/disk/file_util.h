#pragma once

#include <atomic>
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

// Limits the rate of background I/O. The disk has one queue, so a flush of the write-ahead log
// waits for every write before it: small chunks with pauses between them bound that wait.
struct IoPacing {
  TaskRunner* runner = nullptr;  // The runner that executes the I/O. Null disables pauses.
  uint64_t bytes_per_second = uint64_t{400} << 20;
  size_t chunk_bytes = size_t{128} << 10;  // The size of one write. A multiple of kIoAlignment.
  const std::atomic<uint64_t>* rate_factor = nullptr;  // If set, it multiplies the rate.

  // Pauses in proportion to `byte_count`. Fails with ECANCELED if the runner is being destroyed.
  Status pause_after(uint64_t byte_count) const;
};

// For work that is not paced, or is paced by its caller. The pauses only notice a shutdown.
IoPacing make_unlimited_pacing(TaskRunner* runner, size_t chunk_bytes = IoPacing().chunk_bytes);

// For recurring work, with `backlog_count` further jobs waiting. `bytes_per_second` should barely
// suffice for the usual load, because a burst delays flushes more than the same bytes spread out.
// Each waiting job quadruples the rate, and four end the pauses.
IoPacing pace_by_backlog(TaskRunner& runner, uint64_t bytes_per_second, uint64_t backlog_count);

// Tells whether `error` means a lack of disk space or of file descriptors, which may pass.
bool is_resource_exhaustion(const Error& error);

std::string join_path(std::string_view directory, std::string_view name);
std::string get_parent_path(std::string_view path);

Result<Bytes> read_whole_file(FileSystem& file_system, const std::string& path,
                              const IoPacing& pacing = {});
// Reads any range of `file`, whatever its caching. The result is short only at the end of the file.
Result<Bytes> read_file_range(const File& file, uint64_t offset, size_t size);

// Durably replaces `path`. After a crash it has either its old or its new content.
Status replace_file_atomically(FileSystem& file_system, const std::string& path, ByteView content);

// Removes `path`, then frees its extents in steps, since freeing a large file at once stalls the
// file system's journal or, through discards, the disk. The steps grow with the rate. A reader that
// still has the file open gets short reads. Succeeds if `path` does not exist.
Status remove_file_gradually(FileSystem& file_system, const std::string& path,
                             const IoPacing& pacing);
// Removes `path` and everything below it. Succeeds if `path` does not exist.
Status remove_recursively(FileSystem& file_system, const std::string& path);
Status remove_temporary_files(FileSystem& file_system, const std::string& directory);

// Writes a new file sequentially, with paced direct I/O, under a temporary name. The file appears
// at its path, complete and durable, only in finish(). After an error the writer is unusable. An
// unfinished writer removes its temporary file when it is destroyed.
class SequentialFileWriter {
 public:
  // `reused_path` may name an obsolete file in the same directory, which nothing reads. The writer
  // then overwrites that file instead of allocating new blocks.
  static Result<std::unique_ptr<SequentialFileWriter>> create(FileSystem& file_system,
                                                              const std::string& path,
                                                              const IoPacing& pacing,
                                                              const std::string& reused_path = {});
  SequentialFileWriter(FileSystem& file_system, std::string path, std::unique_ptr<File> file,
                       const IoPacing& pacing);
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
  IoPacing pacing_;
  AlignedBuffer buffer_;
  uint64_t written_bytes_ = 0;
  size_t buffered_bytes_ = 0;
  bool is_finished_ = false;
};

}  // namespace cidrel
