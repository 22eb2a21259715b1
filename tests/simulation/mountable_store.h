#pragma once

#include "disk/file_util.h"
#include "history/object_store/object_store.h"
#include "support/simulated_file_system.h"

namespace cidrel::simulation {

// One host's view of a shared archive directory. While it is not mounted, the same path names a
// directory of the host's own.
class MountableStore final : public ObjectStore {
 public:
  MountableStore(SimulatedFileSystem& disk, const std::string& host_name)
      : disk_(disk),
        shared_(create_directory_store(disk, std::string(kSharedDirectory), host_name)),
        mount_point_(create_directory_store(disk, "/" + host_name, host_name)) {}

  std::string get_location() const override { return shared_->get_location(); }
  Status put_object(const std::string& key, ByteView content, TaskRunner* runner) override {
    return get_store().put_object(key, content, runner);
  }
  Result<ObjectPart> get_object(const std::string& key, ByteRange range,
                                TaskRunner* runner) override {
    return get_store().get_object(key, range, runner);
  }
  Result<std::vector<std::string>> list_keys(const std::string& prefix,
                                             const std::string& start_after, size_t max_count,
                                             TaskRunner* runner) override {
    if (is_mounted && disk_.get_file_count() > kMaxListedFileCount) {
      return find_shared_keys(prefix, start_after, max_count);
    }
    return get_store().list_keys(prefix, start_after, max_count, runner);
  }
  Status check_prefix(const std::string& prefix) override {
    return get_store().check_prefix(prefix);
  }

  bool is_mounted = true;

 private:
  static constexpr std::string_view kSharedDirectory = "/archive";
  // A directory store reads a whole directory for each listing. A simulation archives an object for
  // every few commands, so a long one would take quadratic time.
  static constexpr size_t kMaxListedFileCount = 1000;

  ObjectStore& get_store() const { return is_mounted ? *shared_ : *mount_point_; }
  std::vector<std::string> find_shared_keys(const std::string& prefix,
                                            const std::string& start_after,
                                            size_t max_count) const {
    const std::string directory = join_path(kSharedDirectory, prefix) + "/";
    const std::string start_path = join_path(kSharedDirectory, start_after);
    std::vector<std::string> keys;
    for (const std::string& path : disk_.view_files_from(std::max(directory, start_path))) {
      if (keys.size() == max_count || !path.starts_with(directory)) break;
      if (path != start_path && !path.ends_with(kTemporarySuffix)) {
        keys.push_back(path.substr(kSharedDirectory.size() + 1));
      }
    }
    return keys;
  }

  const SimulatedFileSystem& disk_;
  const std::shared_ptr<ObjectStore> shared_;
  const std::shared_ptr<ObjectStore> mount_point_;
};

}  // namespace cidrel::simulation
