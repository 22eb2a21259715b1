#include "support/simulated_file_system.h"

#include <algorithm>
#include <deque>

namespace cidrel::simulation {
namespace {

constexpr Duration kTransferLatency = 10us;

// The root and the working directory are both the empty string.
std::string get_directory(const std::string& path) {
  const size_t slash = path.rfind('/');
  return slash == std::string::npos ? "" : path.substr(0, slash);
}

std::string get_name(const std::string& path) { return path.substr(path.rfind('/') + 1); }

std::string normalize_directory(const std::string& path) {
  return path == "." ? "" : path.substr(0, path.find_last_not_of('/') + 1);
}

// Returns whether this call took `countdown` to 0, which means disarmed.
bool count_down(uint64_t& countdown) {
  if (countdown == 0) return false;
  return --countdown == 0;
}

class MappedMemory : public SharedMemory {
 public:
  explicit MappedMemory(std::shared_ptr<AlignedBuffer> buffer) : buffer_(std::move(buffer)) {}
  std::span<char> get_bytes() override { return buffer_->get_bytes(); }

 private:
  std::shared_ptr<AlignedBuffer> buffer_;
};

}  // namespace

class SimulatedFileSystem::OpenFile : public File {
 public:
  OpenFile(SimulatedFileSystem& disk, std::string path, OpenMode mode, Caching caching)
      : disk_(disk),
        path_(std::move(path)),
        inode_(disk.files_.at(path_)),
        mode_(mode),
        caching_(caching) {}

  Result<size_t> read_at(uint64_t offset, std::span<char> buffer) const override {
    CIDREL_RETURN_IF_ERROR(disk_.check_running(path_));
    CIDREL_RETURN_IF_ERROR(check_alignment(offset, view_bytes(buffer)));
    const uint64_t size = std::max<uint64_t>(inode_->get_content().size(), offset);
    CIDREL_RETURN_IF_ERROR(occupy_disk(
        buffer.size(),
        kTransferLatency + disk_.compute_read_delay(std::min(size - offset, buffer.size()))));
    if (inode_->has_unreadable_byte(offset, buffer.size()))
      return make_system_error(EIO, "cannot read {}", path_);
    const Bytes& content = inode_->get_content();
    return offset < content.size() ? content.copy(buffer.data(), buffer.size(), offset) : 0;
  }

  Status write_at(uint64_t offset, ByteView data) override {
    CIDREL_RETURN_IF_ERROR(begin_write(offset, data));
    CIDREL_RETURN_IF_ERROR(
        occupy_disk(data.size(), kTransferLatency, disk_.reserve_write_bandwidth(data.size())));
    if (disk_.take_failure(disk_.write_failure_countdown_)) {
      const uint64_t sector_count =
          disk_.scheduler_.get_random().draw_below(data.size() / kSectorBytes + 1);
      inode_->write(offset, data.substr(0, sector_count * kSectorBytes), false);
      return make_system_error(EIO, "cannot write {}", path_);
    }
    inode_->write(offset, data, false);
    return {};
  }

  Status sync() override {
    CIDREL_RETURN_IF_ERROR(disk_.begin_mutation(path_));
    disk_.block_for(disk_.draw_sync_latency());
    if (disk_.take_failure(disk_.sync_failure_countdown_)) {
      inode_->drop_unsynced_changes(disk_.scheduler_.get_random(), 0);
      return make_system_error(EIO, "cannot sync {}", path_);
    }
    inode_->sync();
    return {};
  }

  Status resize(uint64_t size) override {
    CIDREL_RETURN_IF_ERROR(begin_change(size));
    inode_->resize(size);
    return {};
  }

  Result<uint64_t> get_size() const override {
    CIDREL_RETURN_IF_ERROR(disk_.check_running(path_));
    return inode_->get_content().size();
  }

  bool has_more_links_than(uint64_t name_count) const override {
    if (!disk_.may_have_hard_links_) return name_count == 0 && disk_.files_.contains(path_);
    return std::cmp_greater(std::ranges::count(disk_.files_, inode_, &InodeMap::value_type::second),
                            name_count);
  }

  Status write_durably(uint64_t offset, ByteView data) {
    CIDREL_RETURN_IF_ERROR(begin_write(offset, data));
    if (disk_.take_failure(disk_.sync_failure_countdown_)) {
      return make_system_error(EIO, "cannot write {} durably", path_);
    }
    inode_->write(offset, data, true);
    return {};
  }

  SimulatedInode& get_inode() { return *inode_; }

 private:
  Status occupy_disk(size_t byte_count, Duration latency, Duration queueing_delay = {}) const {
    return disk_.io_scheduler_.run_request(byte_count, [&] {
      Scheduler& scheduler = disk_.scheduler_;
      scheduler.add_blocking_time(std::max(scheduler.take_blocking_time(), queueing_delay));
      disk_.block_for(latency);
      return Status();
    });
  }

  Status check_alignment(uint64_t offset, ByteView data) const {
    const auto address = reinterpret_cast<uintptr_t>(data.data());
    if (caching_ == Caching::kDirect && (offset | data.size() | address) % kIoAlignment != 0) {
      return make_system_error(EINVAL, "direct I/O of {} bytes at offset {} of {} is not aligned",
                               data.size(), offset, path_);
    }
    return {};
  }

  Status begin_change(uint64_t end_offset) {
    CIDREL_RETURN_IF_ERROR(disk_.begin_mutation(path_));
    if (mode_ == OpenMode::kRead) return make_system_error(EBADF, "cannot change {}", path_);
    return disk_.check_growth(*inode_, end_offset, path_);
  }

  Status begin_write(uint64_t offset, ByteView data) {
    CIDREL_RETURN_IF_ERROR(begin_change(offset + data.size()));
    return check_alignment(offset, data);
  }

  SimulatedFileSystem& disk_;
  std::string path_;
  std::shared_ptr<SimulatedInode> inode_;
  OpenMode mode_;
  Caching caching_;
};

// A write takes effect only when it completes, which is the worst case for its submitter.
class SimulatedFileSystem::WriteQueue : public DurableWriteQueue {
 public:
  WriteQueue(SimulatedFileSystem& disk, size_t depth, std::function<void()> wake_owner)
      : disk_(disk), depth_(depth), wake_owner_(std::move(wake_owner)) {
    disk_.write_queues_.push_back(this);
  }
  ~WriteQueue() override {
    abandon_writes();
    std::erase(disk_.write_queues_, this);
  }

  void submit(File& file, uint64_t offset, ByteView data, uint64_t tag) override {
    CIDREL_ASSERT(writes_.size() + completions_.size() < depth_, "depth {}", depth_);
    if (disk_.is_crashed_) return;
    writes_[next_write_id_] = {&dynamic_cast<OpenFile&>(file), offset, data, tag};
    schedule_completion(next_write_id_++,
                        disk_.reserve_write_bandwidth(data.size()) + disk_.draw_sync_latency());
  }

  std::optional<WriteCompletion> take_completion() override {
    if (completions_.empty()) return std::nullopt;
    WriteCompletion completion = std::move(completions_.front());
    completions_.pop_front();
    return completion;
  }

  void abandon_writes() {
    for (const auto& [write_id, write] : std::exchange(writes_, {})) {
      if (disk_.scheduler_.get_random().draw_chance(0.7)) {
        write.file->get_inode().write(write.offset, write.data, false);
      }
    }
  }

 private:
  struct Write {
    OpenFile* file;
    uint64_t offset;
    ByteView data;
    uint64_t tag;
  };

  void schedule_completion(uint64_t write_id, Duration delay) {
    disk_.scheduler_.schedule_after(delay, [this, write_id, lifetime = std::weak_ptr(lifetime_)] {
      if (!lifetime.expired() && writes_.contains(write_id)) complete_write(write_id);
    });
  }

  void complete_write(uint64_t write_id) {
    const Duration stall = disk_.stall_end_ - disk_.scheduler_.get_time();
    if (stall > 0ns) {
      return schedule_completion(write_id,
                                 std::min<Duration>(stall, 20ms) + disk_.draw_sync_latency());
    }
    const Write write = writes_.at(write_id);
    Status status = write.file->write_durably(write.offset, write.data);
    if (disk_.is_crashed_) return;
    writes_.erase(write_id);
    completions_.push_back({write.tag, std::move(status)});
    if (wake_owner_) wake_owner_();
  }

  SimulatedFileSystem& disk_;
  size_t depth_;
  std::function<void()> wake_owner_;
  std::map<uint64_t, Write> writes_;
  std::deque<WriteCompletion> completions_;
  uint64_t next_write_id_ = 0;
  std::shared_ptr<bool> lifetime_ = std::make_shared<bool>();
};

void SimulatedFileSystem::DirectoryChange::apply_to(InodeMap& files) const {
  files.erase(removed_path);
  if (!added_path.empty()) files[added_path] = inode;
}

Status SimulatedFileSystem::check_running(const std::string& path) const {
  if (is_crashed_) return make_system_error(EIO, "access to {} after a simulated crash", path);
  return {};
}

Status SimulatedFileSystem::begin_mutation(const std::string& path) {
  CIDREL_RETURN_IF_ERROR(check_running(path));
  if (count_down(crash_countdown_)) {
    crash_process();
    if (handle_crash_) handle_crash_();
  }
  return check_running(path);
}

Status SimulatedFileSystem::check_directory(const std::string& path) const {
  if (path.empty() || directories_.contains(path)) return {};
  return make_system_error(ENOENT, "cannot access directory {}", path);
}

Status SimulatedFileSystem::check_growth(const SimulatedInode& inode, uint64_t size,
                                         const std::string& path) const {
  const uint64_t old_size = inode.get_content().size();
  if (size > old_size && size - old_size > get_available_bytes()) {
    return make_system_error(ENOSPC, "cannot extend {} to {} bytes", path, size);
  }
  return {};
}

bool SimulatedFileSystem::take_failure(uint64_t& countdown) {
  if (!count_down(countdown)) return false;
  ++failure_count_;
  return true;
}

Duration SimulatedFileSystem::draw_sync_latency() {
  return minimum_latency_ + scheduler_.get_random().draw_exponential(latency_jitter_);
}

Duration SimulatedFileSystem::reserve_write_bandwidth(size_t byte_count) {
  write_end_time_ = std::max(write_end_time_, scheduler_.get_time()) +
                    static_cast<int64_t>(byte_count) * write_time_per_byte_;
  return write_end_time_ - scheduler_.get_time();
}

Duration SimulatedFileSystem::compute_read_delay(uint64_t byte_count) {
  const Duration blocking_time = scheduler_.take_blocking_time();
  scheduler_.add_blocking_time(blocking_time);
  const MonotonicTime start_time = scheduler_.get_time() + blocking_time;
  if (start_time >= slow_read_end_time_) return {};
  return std::min(static_cast<int64_t>(byte_count) * read_time_per_byte_,
                  slow_read_end_time_ - start_time);
}

void SimulatedFileSystem::block_for(Duration latency) {
  const Duration stall = stall_end_ - scheduler_.get_time();
  scheduler_.add_blocking_time(std::max(scheduler_.take_blocking_time(), stall) + latency);
}

void SimulatedFileSystem::change_directory(DirectoryChange change) {
  change.apply_to(files_);
  unsynced_changes_.push_back(std::move(change));
}

void SimulatedFileSystem::persist_directory(const std::string& path) {
  std::erase_if(unsynced_changes_, [&](const DirectoryChange& change) {
    if (change.directory == path) change.apply_to(durable_files_);
    return change.directory == path;
  });
}

Result<std::unique_ptr<File>> SimulatedFileSystem::open_file(const std::string& path, OpenMode mode,
                                                             Caching caching) {
  if (open_error_number_ != 0) return make_system_error(open_error_number_, "cannot open {}", path);
  CIDREL_RETURN_IF_ERROR(mode == OpenMode::kCreate ? begin_mutation(path) : check_running(path));
  if (directories_.contains(path)) return make_system_error(EISDIR, "cannot open {}", path);
  if (const auto file = files_.find(path); file != files_.end()) {
    if (mode == OpenMode::kCreate) file->second->resize(0);
  } else if (mode == OpenMode::kCreate) {
    CIDREL_RETURN_IF_ERROR(check_directory(get_directory(path)));
    change_directory(
        {get_directory(path), "", path, std::make_shared<SimulatedInode>(Bytes(), ++inode_count_)});
  } else {
    return make_system_error(ENOENT, "cannot open {}", path);
  }
  return std::make_unique<OpenFile>(*this, path, mode, caching);
}

Status SimulatedFileSystem::rename_file(const std::string& from, const std::string& to) {
  CIDREL_RETURN_IF_ERROR(begin_mutation(from));
  CIDREL_RETURN_IF_ERROR(check_directory(get_directory(to)));
  if (!files_.contains(from)) return make_system_error(ENOENT, "cannot rename {}", from);
  change_directory({get_directory(to), from, to, files_.at(from)});
  return {};
}

Status SimulatedFileSystem::remove_file(const std::string& path) {
  CIDREL_RETURN_IF_ERROR(begin_mutation(path));
  if (files_.contains(path)) change_directory({get_directory(path), path, "", nullptr});
  if (directories_.contains(path)) {
    if (!list_directory(path)->empty()) {
      return make_system_error(ENOTEMPTY, "cannot remove {}", path);
    }
    persist_directory(path);
    directories_.erase(path);
  }
  return {};
}

Status SimulatedFileSystem::create_directories(const std::string& path) {
  CIDREL_RETURN_IF_ERROR(begin_mutation(path));
  for (std::string name = normalize_directory(path); !name.empty(); name = get_directory(name)) {
    directories_.insert(name);
  }
  return {};
}

Result<std::vector<std::string>> SimulatedFileSystem::list_directory(const std::string& path) {
  const std::string directory = normalize_directory(path);
  CIDREL_RETURN_IF_ERROR(check_running(path));
  if (files_.contains(path)) return make_system_error(ENOTDIR, "cannot list {}", path);
  CIDREL_RETURN_IF_ERROR(check_directory(directory));
  std::vector<std::string> names;
  // An archive has thousands of files, so those of subdirectories are skipped with one lookup.
  auto file = files_.lower_bound(directory);
  while (file != files_.end() && file->first.starts_with(directory)) {
    const std::string& entry = file->first;
    if (const size_t slash = entry.find('/', directory.size() + 1); slash != std::string::npos) {
      file = files_.lower_bound(entry.substr(0, slash) + static_cast<char>('/' + 1));
      continue;
    }
    if (directory.empty() || entry[directory.size()] == '/') names.push_back(get_name(entry));
    ++file;
  }
  for (const std::string& entry : directories_) {
    if (get_directory(entry) == directory) names.push_back(get_name(entry));
  }
  if (!std::ranges::is_sorted(names)) std::ranges::sort(names);
  return names;
}

Status SimulatedFileSystem::sync_directory(const std::string& path) {
  CIDREL_RETURN_IF_ERROR(begin_mutation(path));
  CIDREL_RETURN_IF_ERROR(check_directory(normalize_directory(path)));
  block_for(draw_sync_latency());
  persist_directory(normalize_directory(path));
  return {};
}

Result<DiskSpace> SimulatedFileSystem::get_space(const std::string& path) {
  CIDREL_RETURN_IF_ERROR(check_running(path));
  return DiskSpace{get_available_bytes(), capacity_};
}

Result<FileOrigin> SimulatedFileSystem::get_file_origin(const std::string& path) {
  CIDREL_RETURN_IF_ERROR(check_running(path));
  if (!files_.contains(path)) return make_system_error(ENOENT, "cannot stat {}", path);
  return FileOrigin{.inode_number = files_.at(path)->get_number()};
}

std::unique_ptr<DurableWriteQueue> SimulatedFileSystem::create_write_queue(
    size_t depth, std::function<void()> wake_owner) {
  return std::make_unique<WriteQueue>(*this, depth, std::move(wake_owner));
}

Result<std::unique_ptr<SharedMemory>> SimulatedFileSystem::map_shared_memory(
    const std::string& name, std::optional<size_t> create_size) {
  CIDREL_RETURN_IF_ERROR(create_size ? begin_mutation(name) : check_running(name));
  if (create_size) {
    shared_memory_[name] = std::make_shared<AlignedBuffer>(*create_size);
    std::ranges::fill(shared_memory_[name]->get_bytes(), 0);
  }
  if (!shared_memory_.contains(name)) return make_system_error(ENOENT, "cannot map {}", name);
  return std::make_unique<MappedMemory>(shared_memory_.at(name));
}

Status SimulatedFileSystem::remove_shared_memory(const std::string& name) {
  CIDREL_RETURN_IF_ERROR(begin_mutation(name));
  shared_memory_.erase(name);
  return {};
}

void SimulatedFileSystem::set_latency(Duration minimum, Duration jitter) {
  minimum_latency_ = minimum;
  latency_jitter_ = jitter;
}

// Counting visits every file, which would dominate a scenario with a long log.
uint64_t SimulatedFileSystem::get_available_bytes() const {
  if (capacity_ == kUnlimitedCapacity) return capacity_;
  return capacity_ - std::min(capacity_, get_used_bytes());
}

uint64_t SimulatedFileSystem::get_used_bytes() const {
  uint64_t used_bytes = 0;
  for (const auto& [path, inode] : files_) used_bytes += inode->get_content().size();
  return used_bytes;
}

void SimulatedFileSystem::cancel_armed_faults() {
  sync_failure_countdown_ = write_failure_countdown_ = crash_countdown_ = 0;
}

void SimulatedFileSystem::crash_process() {
  is_crashed_ = true;
  crash_countdown_ = 0;
  for (WriteQueue* queue : write_queues_) queue->abandon_writes();
}

void SimulatedFileSystem::crash_after(uint64_t operation_count,
                                      std::function<void()> handle_crash) {
  crash_countdown_ = operation_count + 1;
  handle_crash_ = std::move(handle_crash);
}

void SimulatedFileSystem::lose_power() {
  lose_power(scheduler_.get_random().draw_choice({0.0, 0.0, 0.3, 0.5, 0.9}));
}

void SimulatedFileSystem::lose_power(double keep_probability) {
  crash_process();
  Random& random = scheduler_.get_random();
  for (const DirectoryChange& change : std::exchange(unsynced_changes_, {})) {
    if (random.draw_chance(keep_probability)) change.apply_to(durable_files_);
  }
  files_ = durable_files_;
  std::set<const SimulatedInode*> inodes;
  for (const auto& [path, inode] : files_) {
    inode->drop_unsynced_changes(random, keep_probability);
    inodes.insert(inode.get());
  }
  // Keeping a rename and losing an earlier one leaves two names.
  may_have_hard_links_ = inodes.size() < files_.size();
  shared_memory_.clear();
}

std::vector<std::string> SimulatedFileSystem::list_files() const {
  std::vector<std::string> paths;
  paths.reserve(files_.size());
  for (const auto& [path, inode] : files_) paths.push_back(path);
  return paths;
}

void SimulatedFileSystem::flip_bit(const std::string& path, uint64_t bit_index) {
  const auto byte = static_cast<char>(get_content(path).at(bit_index / 8) ^ (1 << bit_index % 8));
  files_.at(path)->write(bit_index / 8, ByteView(&byte, 1), true);
}

void SimulatedFileSystem::truncate_file(const std::string& path, uint64_t size) {
  files_.at(path)->resize(size);
  files_.at(path)->sync();
}

DiskImage SimulatedFileSystem::copy_image() const {
  DiskImage image{.directories = directories_};
  for (const auto& [path, inode] : files_) {
    image.files[path] = inode->get_content();
    image.inode_numbers[path] = inode->get_number();
  }
  return image;
}

DiskImage SimulatedFileSystem::copy_durable_image() const {
  DiskImage image{.directories = directories_};
  Random random(0);
  for (const auto& [path, inode] : durable_files_) {
    SimulatedInode copy = *inode;
    copy.drop_unsynced_changes(random, 0);
    image.files[path] = copy.get_content();
    image.inode_numbers[path] = copy.get_number();
  }
  return image;
}

void SimulatedFileSystem::restore_image(const DiskImage& image) {
  files_.clear();
  for (const auto& [path, content] : image.files) {
    const auto number = image.inode_numbers.find(path);
    files_[path] = std::make_shared<SimulatedInode>(
        content, number == image.inode_numbers.end() ? ++inode_count_ : number->second);
  }
  durable_files_ = files_;
  unsynced_changes_.clear();
  directories_ = image.directories;
}

void SimulatedFileSystem::erase_shared_memory(std::string_view name_prefix) {
  std::erase_if(shared_memory_,
                [&](const auto& region) { return region.first.starts_with(name_prefix); });
}

}  // namespace cidrel::simulation
