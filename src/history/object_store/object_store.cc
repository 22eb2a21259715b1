#include "history/object_store/object_store.h"

#include <mutex>
#include <set>

#include "history/object_store/s3_store.h"

namespace cidrel {
namespace {

class DirectoryStore final : public ObjectStore {
 public:
  DirectoryStore(FileSystem& file_system, std::string directory, std::string writer_name)
      : file_system_(file_system),
        directory_(std::move(directory)),
        writer_name_(std::move(writer_name)) {}

  std::string get_location() const override { return directory_; }

  Status put_object(const std::string& key, ByteView content, TaskRunner* /*runner*/) override {
    // Few names, so that later uploads overwrite the temporary files that a crash leaves.
    std::unique_lock lock(mutex_);
    size_t slot = 0;
    while (!busy_slots_.insert(slot).second) ++slot;
    lock.unlock();
    Status status = write_object(key, content, fmt::format("{}-{}", writer_name_, slot));
    lock.lock();
    busy_slots_.erase(slot);
    return status;
  }

  Result<ObjectPart> get_object(const std::string& key, ByteRange range,
                                TaskRunner* /*runner*/) override {
    constexpr uint64_t kChunkBytes = uint64_t{1} << 20;
    const std::string path = join_path(directory_, key);
    CIDREL_ASSIGN_OR_RETURN(const auto file,
                            file_system_.open_file(path, OpenMode::kRead, Caching::kDirect));
    ObjectPart part;
    CIDREL_ASSIGN_OR_RETURN(part.object_bytes, file->get_size());
    const uint64_t offset = range.get_offset(part.object_bytes);
    const uint64_t size = std::min(range.size, part.object_bytes - offset);
    part.content.reserve(size);
    for (uint64_t count = 0; count < size; count += kChunkBytes) {
      CIDREL_ASSIGN_OR_RETURN(
          const Bytes chunk,
          read_file_range(*file, offset + count, std::min(kChunkBytes, size - count)));
      part.content += chunk;
    }
    // The reader may delete its own copy, and the writer may have crashed before this sync.
    if (!writer_name_.empty() && size == part.object_bytes) {
      CIDREL_RETURN_IF_ERROR(file_system_.sync_directory(get_parent_path(path)));
    }
    return part;
  }

  Result<std::vector<std::string>> list_keys(const std::string& prefix,
                                             const std::string& start_after, size_t max_count,
                                             TaskRunner* /*runner*/) override {
    std::vector<std::string> keys;
    CIDREL_RETURN_IF_ERROR(collect_keys(prefix, start_after, max_count, keys));
    return keys;
  }

  Status check_prefix(const std::string& prefix) override {
    CIDREL_RETURN_IF_ERROR(file_system_.list_directory(join_path(directory_, prefix)));
    return {};
  }

 private:
  // The replicas' hosts may have different user IDs.
  Status write_object(const std::string& key, ByteView content, const std::string& temporary_name) {
    const std::string path = join_path(directory_, key);
    const std::string parent = get_parent_path(path);
    CIDREL_RETURN_IF_ERROR(file_system_.create_directories(parent));
    for (size_t end = key.find('/'); end != std::string::npos; end = key.find('/', end + 1)) {
      file_system_.share_with_writers(join_path(directory_, key.substr(0, end)), directory_);
    }
    std::string temporary_path = join_path(parent, temporary_name);
    CIDREL_ASSIGN_OR_RETURN(auto writer,
                            SequentialFileWriter::create(file_system_, temporary_path));
    file_system_.share_with_writers(temporary_path.append(kTemporarySuffix), directory_);
    CIDREL_RETURN_IF_ERROR(writer->append(content));
    return writer->finish(path);
  }

  Status collect_keys(const std::string& prefix, const std::string& start_after, size_t max_count,
                      std::vector<std::string>& keys) {
    const auto names = file_system_.list_directory(join_path(directory_, prefix));
    if (!names && names.get_error().error_number == ENOENT) return {};
    CIDREL_RETURN_IF_ERROR(names);
    for (const std::string& name : *names) {
      if (keys.size() == max_count) break;
      const std::string key = join_path(prefix, name);
      // Only the names of objects have an extension.
      if (name.find('.') != std::string::npos) {
        if (key > start_after && !name.ends_with(kTemporarySuffix)) keys.push_back(key);
      } else if (key >= start_after.substr(0, key.size())) {
        CIDREL_RETURN_IF_ERROR(collect_keys(key, start_after, max_count, keys));
      }
    }
    return {};
  }

  FileSystem& file_system_;
  const std::string directory_;
  const std::string writer_name_;
  std::mutex mutex_;
  std::set<size_t> busy_slots_;
};

}  // namespace

std::shared_ptr<ObjectStore> create_directory_store(FileSystem& file_system, std::string directory,
                                                    std::string writer_name) {
  return std::make_shared<DirectoryStore>(file_system, std::move(directory),
                                          std::move(writer_name));
}

Result<std::shared_ptr<ObjectStore>> create_object_store(FileSystem& file_system,
                                                         const ArchiveOptions& options,
                                                         const std::string& writer_name,
                                                         Duration retry_timeout) {
  if (!options.directory.empty() && !options.s3_url.empty()) {
    return make_error("log.archive_dir and log.archive_s3_url are both set; set only one");
  }
  if (!options.s3_url.empty()) return create_s3_store(file_system, options, retry_timeout);
  if (options.directory.empty()) return nullptr;
  return create_directory_store(file_system, options.directory, writer_name);
}

}  // namespace cidrel
