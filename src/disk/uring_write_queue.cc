#include "disk/uring_write_queue.h"

#include <liburing.h>

#include <map>
#include <utility>

#include "os/descriptor.h"

namespace cidrel {
namespace {

class UringWriteQueue final : public DurableWriteQueue {
 public:
  UringWriteQueue(const io_uring& ring, DescriptorWatcher watcher)
      : ring_(ring), watcher_(std::move(watcher)) {}

  ~UringWriteQueue() override {
    while (!writes_.empty()) {
      io_uring_submit_and_wait(&ring_, 1);
      take_completion();
    }
    watcher_.unwatch(ring_.ring_fd);
    // liburing would close it without libc. ThreadSanitizer would miss that, and report the next
    // use of the number by another thread as a race.
    const Descriptor descriptor(std::exchange(ring_.ring_fd, -1));
    io_uring_queue_exit(&ring_);
  }

  void submit(File& file, uint64_t offset, ByteView data, uint64_t tag) override {
    start_write(tag, writes_[tag] = {&file, offset, data});
  }

  std::optional<WriteCompletion> take_completion() override {
    // The kernel leaves an entry in the ring if it lacks the memory to start it.
    if (is_submission_pending_) is_submission_pending_ = io_uring_submit(&ring_) < 0;
    io_uring_cqe* entry = nullptr;
    while (io_uring_peek_cqe(&ring_, &entry) == 0) {
      const uint64_t tag = entry->user_data;
      const int result = entry->res;
      io_uring_cqe_seen(&ring_, entry);
      Write& write = writes_.at(tag);
      // These are not failed flushes: some kernels return EAGAIN when the device's queue is full.
      if ((result == -EAGAIN || result == -EINTR) && !std::exchange(write.is_repeated, true)) {
        start_write(tag, write);
        continue;
      }
      Status status = check_durable_write(*write.file, write.offset, write.data.size(), result);
      writes_.erase(tag);
      return WriteCompletion{tag, std::move(status)};
    }
    return std::nullopt;
  }

 private:
  struct Write {
    const File* file = nullptr;
    uint64_t offset = 0;
    ByteView data;
    bool is_repeated = false;  // It then runs on a kernel worker, which may block.
  };

  void start_write(uint64_t tag, const Write& write) {
    io_uring_sqe* entry = io_uring_get_sqe(&ring_);
    CIDREL_ASSERT(entry != nullptr, "{} writes are outstanding", writes_.size());
    io_uring_prep_write(entry, get_posix_descriptor(*write.file), write.data.data(),
                        write.data.size(), write.offset);
    entry->flags = write.is_repeated ? IOSQE_ASYNC : 0;
    entry->rw_flags = RWF_DSYNC;
    entry->user_data = tag;
    is_submission_pending_ = io_uring_submit(&ring_) <= 0;
  }

  io_uring ring_;
  const DescriptorWatcher watcher_;
  std::map<uint64_t, Write> writes_;  // The outstanding ones, by tag.
  bool is_submission_pending_ = false;
};

}  // namespace

Result<std::unique_ptr<DurableWriteQueue>> create_uring_write_queue(
    size_t depth, const DescriptorWatcher& watcher) {
  io_uring ring{};
  // A completion then waits for the owner's next system call or poll instead of interrupting it.
  // A sleeping owner is still woken.
  constexpr unsigned kFlags = IORING_SETUP_COOP_TASKRUN | IORING_SETUP_TASKRUN_FLAG;
  int result = io_uring_queue_init(depth, &ring, kFlags);
  if (result == -EINVAL) result = io_uring_queue_init(depth, &ring, 0);  // Before Linux 5.19.
  if (result < 0) return make_system_error(-result, "io_uring is unavailable");
  // A seccomp filter may allow the setup and refuse this call. No write would ever start then.
  const int entered = io_uring_get_events(&ring);
  const Status status = entered < 0 ? make_system_error(-entered, "io_uring_enter is unavailable")
                                    : watcher.watch(ring.ring_fd);
  if (!status) {
    io_uring_queue_exit(&ring);
    return status.get_error();
  }
  return std::make_unique<UringWriteQueue>(ring, watcher);
}

}  // namespace cidrel
