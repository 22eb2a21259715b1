#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "disk/file_util.h"
#include "history/types/history_options.h"
#include "history/types/history_read.h"

namespace cidrel {

// The default is the whole object.
struct ByteRange {
  std::optional<uint64_t> offset = 0;  // Without one, the range is the end of the object.
  uint64_t size = UINT64_MAX;

  uint64_t get_offset(uint64_t object_bytes) const {
    return std::min(offset.value_or(object_bytes - std::min(size, object_bytes)), object_bytes);
  }
};

struct ObjectPart {
  Bytes content;  // Shorter than its range only at the end of the object.
  uint64_t object_bytes = 0;
  std::optional<Duration> lifetime;  // From its upload until its expiry, if the store tells both.
};

// Objects by key. A key is a relative path of letters, digits, '-', '.' and '/'. Calls block and
// are thread-safe. They end early when `runner`, which makes the call or is null, is destroyed.
class ObjectStore {
 public:
  virtual ~ObjectStore() = default;

  // Names the store in messages. It holds no secret.
  virtual std::string get_location() const = 0;
  // Atomically and durably creates or replaces the object.
  virtual Status put_object(const std::string& key, ByteView content, TaskRunner* runner) = 0;
  virtual Result<ObjectPart> get_object(const std::string& key, ByteRange range,
                                        TaskRunner* runner) = 0;
  // Returns, sorted, the first `max_count` keys in the directory `prefix` and below it that are
  // greater than `start_after`, which is in that directory too.
  virtual Result<std::vector<std::string>> list_keys(const std::string& prefix,
                                                     const std::string& start_after,
                                                     size_t max_count, TaskRunner* runner) = 0;
  // Fails if the store is a directory that lacks `prefix`, and so is either new or not mounted.
  virtual Status check_prefix(const std::string& /*prefix*/) { return {}; }
};

// `writer_name` distinguishes the temporary files of processes that share the directory.
// It is empty for a store that only reads.
std::shared_ptr<ObjectStore> create_directory_store(FileSystem& file_system, std::string directory,
                                                    std::string writer_name);

// Returns the store that `options` names, or null if they name none. It makes no connection. A
// request that fails for a transient reason is repeated for `retry_timeout`.
Result<std::shared_ptr<ObjectStore>> create_object_store(FileSystem& file_system,
                                                         const ArchiveOptions& options,
                                                         const std::string& writer_name,
                                                         Duration retry_timeout = {});

}  // namespace cidrel
