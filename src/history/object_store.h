#pragma once

#include <memory>
#include <string>
#include <vector>

#include "disk/file_util.h"
#include "history/history_options.h"

namespace cidrel {

// Whole objects by key. A key is a relative path of letters, digits, '-', '.' and '/'. Calls block
// and are thread-safe.
class ObjectStore {
 public:
  virtual ~ObjectStore() = default;

  // Names the store in messages. It holds no secret.
  virtual std::string get_location() const = 0;
  // Atomically and durably creates or replaces the object.
  virtual Status put_object(const std::string& key, ByteView content, const IoPacing& pacing) = 0;
  virtual Result<Bytes> get_object(const std::string& key, const IoPacing& pacing) = 0;
  // Returns, sorted, the first `max_count` keys in the directory `prefix` and below it that are
  // greater than `start_after`. All directories at one depth have names of equal length.
  virtual Result<std::vector<std::string>> list_keys(const std::string& prefix,
                                                     const std::string& start_after,
                                                     size_t max_count) = 0;
  // Fails if the store is a directory that lacks `prefix`, and so is either new or not mounted.
  virtual Status check_prefix(const std::string& /*prefix*/) { return {}; }
};

// `writer_name` distinguishes the temporary files of processes that share the directory.
// It is empty for a store that only reads.
std::shared_ptr<ObjectStore> create_directory_store(FileSystem& file_system, std::string directory,
                                                    std::string writer_name);

// Returns the store that `options` names, or null if they name none. It makes no connection.
Result<std::shared_ptr<ObjectStore>> create_object_store(FileSystem& file_system,
                                                         const ArchiveOptions& options,
                                                         const std::string& writer_name);

}  // namespace cidrel
