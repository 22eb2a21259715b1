#pragma once

#include <functional>
#include <map>
#include <memory>
#include <ranges>
#include <set>
#include <string>
#include <vector>

#include "disk/aligned_buffer.h"
#include "disk/file_system.h"
#include "disk/io_scheduler.h"
#include "support/scheduler.h"
#include "support/simulated_inode.h"

namespace cidrel::simulation {

// A copy of every file and directory of a disk.
struct DiskImage {
  std::map<std::string, Bytes> files;
  std::set<std::string> directories;
  // As in a snapshot of the block device. A file without an entry is restored as a new inode.
  std::map<std::string, uint64_t> inode_numbers;
};

// One machine's disk and shared memory. It must outlive the files and queues that it returns.
// Direct I/O that is not aligned fails with EINVAL. Directories cannot be renamed.
//
// To simulate a failure: call crash_process() or lose_power(), destroy the components (their
// destructors can no longer change the disk), call restart(), and open them again.
class SimulatedFileSystem : public FileSystem {
 public:
  explicit SimulatedFileSystem(Scheduler& scheduler) : scheduler_(scheduler) {}

  Result<std::unique_ptr<File>> open_file(const std::string& path, OpenMode mode,
                                          Caching caching) override;
  Status rename_file(const std::string& from, const std::string& to) override;
  Status remove_file(const std::string& path) override;
  Status create_directories(const std::string& path) override;
  Result<std::vector<std::string>> list_directory(const std::string& path) override;
  Status sync_directory(const std::string& path) override;
  Result<DiskSpace> get_space(const std::string& path) override;
  Result<FileOrigin> get_file_origin(const std::string& path) override;
  std::unique_ptr<DurableWriteQueue> create_write_queue(size_t depth,
                                                        std::function<void()> wake_owner) override;
  Result<std::unique_ptr<SharedMemory>> map_shared_memory(
      const std::string& name, std::optional<size_t> create_size) override;
  Status remove_shared_memory(const std::string& name) override;
  IoScheduler& get_io_scheduler() override { return io_scheduler_; }

  // A sync or a durable write takes `minimum` plus an exponential delay with mean `jitter`.
  void set_latency(Duration minimum, Duration jitter);
  // Until `end_time`, a read takes this much longer for each byte of content that it returns. A
  // task is charged for all of its reads at its start, so a later call does not shorten it.
  void set_read_time_per_byte(Duration time, MonotonicTime end_time = kNever) {
    read_time_per_byte_ = time;
    slow_read_end_time_ = end_time;
  }
  // Limits the bandwidth, which all writes share in the order of their start.
  void set_write_time_per_byte(Duration time) { write_time_per_byte_ = time; }
  // No operation completes before `time`. A later call may shorten the stall of queued writes.
  void stall_until(MonotonicTime time) { stall_end_ = time; }
  // A change that would take the sum of the file sizes above `bytes` fails with ENOSPC.
  void set_capacity(uint64_t bytes) { capacity_ = bytes; }
  uint64_t get_used_bytes() const;
  uint64_t get_available_bytes() const;
  // The next sync or durable write, after `skip_count` successful ones, fails with EIO, and the
  // data that it covers is gone. Later ones succeed.
  void fail_next_sync(uint64_t skip_count = 0) { sync_failure_countdown_ = skip_count + 1; }
  // The same for File::write_at, which stores only a prefix of its data.
  void fail_next_write(uint64_t skip_count = 0) { write_failure_countdown_ = skip_count + 1; }
  // open_file() fails with `error_number`, unless that is 0.
  void set_open_error(int error_number) { open_error_number_ = error_number; }
  // Cancels the armed failures and the armed crash.
  void cancel_armed_faults();
  // The number of injected sync and write failures that have occurred.
  uint64_t get_failure_count() const { return failure_count_; }

  // Until restart(), every call fails with EIO and has no effect. Each queued write is either
  // dropped or left unsynced.
  void crash_process();
  // Calls crash_process() in place of the mutating operation that follows `operation_count` more
  // of them, then `handle_crash`, which runs inside that operation and so must destroy nothing.
  void crash_after(uint64_t operation_count, std::function<void()> handle_crash = {});
  // Also loses the shared memory and a random subset of what has not been synced.
  void lose_power();
  // The same, with a given probability that an unsynced sector, size or directory change survives.
  void lose_power(double keep_probability);
  void restart() { is_crashed_ = false; }
  bool is_crashed() const { return is_crashed_; }

  // The following calls bypass the faults, and their changes are durable.
  // Returns the sorted paths of all files.
  std::vector<std::string> list_files() const;
  auto view_files_from(const std::string& first_path) const {
    return std::ranges::subrange(files_.lower_bound(first_path), files_.end()) | std::views::keys;
  }
  // Reads of that byte fail with EIO until it is written.
  void make_unreadable(const std::string& path, uint64_t offset) {
    files_.at(path)->set_unreadable_offset(offset);
  }
  size_t get_file_count() const { return files_.size(); }
  const Bytes& get_content(const std::string& path) const { return files_.at(path)->get_content(); }
  void flip_bit(const std::string& path, uint64_t bit_index);
  void truncate_file(const std::string& path, uint64_t size);
  // Deletes every file and directory. Like restore_image(), it keeps the shared memory.
  void wipe() { restore_image({}); }
  DiskImage copy_image() const;
  // The image without any unsynced change.
  DiskImage copy_durable_image() const;
  void restore_image(const DiskImage& image);
  void erase_shared_memory(std::string_view name_prefix);

 private:
  class OpenFile;
  class WriteQueue;
  using InodeMap = std::map<std::string, std::shared_ptr<SimulatedInode>>;

  // A creation, removal or rename. An unused path is empty.
  struct DirectoryChange {
    std::string directory;
    std::string removed_path;
    std::string added_path;
    std::shared_ptr<SimulatedInode> inode;
    void apply_to(InodeMap& files) const;
  };

  Status check_running(const std::string& path) const;
  Status begin_mutation(const std::string& path);
  Status check_directory(const std::string& path) const;
  Status check_growth(const SimulatedInode& inode, uint64_t size, const std::string& path) const;
  bool take_failure(uint64_t& countdown);
  Duration draw_sync_latency();
  // Returns the time until the bytes have been written.
  Duration reserve_write_bandwidth(size_t byte_count);
  Duration compute_read_delay(uint64_t byte_count);
  void block_for(Duration latency);
  void change_directory(DirectoryChange change);
  void persist_directory(const std::string& path);

  Scheduler& scheduler_;
  IoScheduler io_scheduler_{
      [this] { return scheduler_.get_time() + scheduler_.get_blocking_time(); },
      [this](Duration duration) { scheduler_.add_blocking_time(duration); }};
  InodeMap files_;
  InodeMap durable_files_;
  uint64_t inode_count_ = 0;
  bool may_have_hard_links_ = false;
  std::vector<DirectoryChange> unsynced_changes_;
  std::set<std::string> directories_;
  std::map<std::string, std::shared_ptr<AlignedBuffer>> shared_memory_;
  std::vector<WriteQueue*> write_queues_;

  Duration minimum_latency_ = 80us;
  Duration latency_jitter_ = 40us;
  Duration read_time_per_byte_{};
  MonotonicTime slow_read_end_time_ = kNever;
  Duration write_time_per_byte_{};
  MonotonicTime write_end_time_;
  MonotonicTime stall_end_{};
  static constexpr uint64_t kUnlimitedCapacity = uint64_t{1} << 40;
  uint64_t capacity_ = kUnlimitedCapacity;
  uint64_t sync_failure_countdown_ = 0;
  uint64_t write_failure_countdown_ = 0;
  uint64_t failure_count_ = 0;
  int open_error_number_ = 0;
  uint64_t crash_countdown_ = 0;
  std::function<void()> handle_crash_;
  bool is_crashed_ = false;
};

}  // namespace cidrel::simulation
