#pragma once

#include "history/object_store.h"

namespace cidrel::simulation {

// One host's view of a shared archive directory. While it is not mounted, the same path names a
// directory of the host's own.
class MountableStore final : public ObjectStore {
 public:
  MountableStore(FileSystem& disk, const std::string& host_name)
      : shared_(create_directory_store(disk, "/archive", host_name)),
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
    return get_store().list_keys(prefix, start_after, max_count, runner);
  }
  Status check_prefix(const std::string& prefix) override {
    return get_store().check_prefix(prefix);
  }

  bool is_mounted = true;

 private:
  ObjectStore& get_store() const { return is_mounted ? *shared_ : *mount_point_; }

  const std::shared_ptr<ObjectStore> shared_;
  const std::shared_ptr<ObjectStore> mount_point_;
};

}  // namespace cidrel::simulation
