#include "disk/threaded_write_queue.h"

#include <sched.h>
#include <semaphore.h>

#include <atomic>
#include <chrono>
#include <thread>
#include <vector>

#include "base/time.h"
#include "os/threads.h"

namespace cidrel {
namespace {

constexpr size_t kMinCoresForPolling = 8;

Duration choose_poll_duration() {
  return count_available_cores() >= kMinCoresForPolling ? 200us : 0us;
}

class WriterThread {
 public:
  WriterThread(DurableWriteFunction write_durably, std::function<void()> wake_owner)
      : write_durably_(std::move(write_durably)), wake_owner_(std::move(wake_owner)) {
    sem_init(&submission_semaphore_, 0, 0);
    thread_ = std::thread([this] { run_writes(); });
  }
  ~WriterThread() {
    is_stopping_ = true;
    sem_post(&submission_semaphore_);
    thread_.join();
    sem_destroy(&submission_semaphore_);
  }

  bool is_idle() const { return is_idle_; }

  void submit(File& file, uint64_t offset, ByteView data, uint64_t tag) {
    is_idle_ = false;
    file_ = &file;
    offset_ = offset;
    data_ = data;
    completion_.tag = tag;
    sem_post(&submission_semaphore_);  // A system call only if the thread sleeps.
  }

  std::optional<WriteCompletion> take_completion() {
    if (is_idle_ || !is_complete_.load(std::memory_order_acquire)) return std::nullopt;
    is_complete_.store(false, std::memory_order_relaxed);
    is_idle_ = true;
    return std::move(completion_);
  }

 private:
  void run_writes() {
    set_thread_name("wal-writer");
    while (true) {
      wait_for_submission();
      if (is_stopping_) return;
      completion_.status = write_durably_(*file_, offset_, data_);
      is_complete_.store(true, std::memory_order_release);
      wake_owner_();
    }
  }

  void wait_for_submission() {
    const auto deadline = std::chrono::steady_clock::now() + poll_duration_;
    while (std::chrono::steady_clock::now() < deadline) {
      if (sem_trywait(&submission_semaphore_) == 0) return;
      sched_yield();
    }
    while (sem_wait(&submission_semaphore_) != 0) continue;
  }

  const DurableWriteFunction write_durably_;
  const std::function<void()> wake_owner_;
  const Duration poll_duration_ = choose_poll_duration();
  sem_t submission_semaphore_{};
  std::atomic<bool> is_stopping_ = false;
  std::atomic<bool> is_complete_ = false;
  bool is_idle_ = true;  // Owner's thread only.
  File* file_ = nullptr;
  uint64_t offset_ = 0;
  ByteView data_;
  WriteCompletion completion_;
  std::thread thread_;
};

class ThreadedWriteQueue final : public DurableWriteQueue {
 public:
  explicit ThreadedWriteQueue(std::vector<std::unique_ptr<WriterThread>> writers)
      : writers_(std::move(writers)) {}

  void submit(File& file, uint64_t offset, ByteView data, uint64_t tag) override {
    // The writer that finished last is the likeliest to be polling.
    for (size_t step = 0; step < writers_.size(); ++step) {
      WriterThread& writer = *writers_[(last_completed_index_ + step) % writers_.size()];
      if (writer.is_idle()) return writer.submit(file, offset, data, tag);
    }
    CIDREL_ASSERT(false, "more than {} writes are outstanding", writers_.size());
  }

  std::optional<WriteCompletion> take_completion() override {
    for (size_t index = 0; index < writers_.size(); ++index) {
      if (auto completion = writers_[index]->take_completion()) {
        last_completed_index_ = index;
        return completion;
      }
    }
    return std::nullopt;
  }

 private:
  std::vector<std::unique_ptr<WriterThread>> writers_;
  size_t last_completed_index_ = 0;
};

}  // namespace

std::unique_ptr<DurableWriteQueue> create_threaded_write_queue(
    size_t depth, const DurableWriteFunction& write_durably,
    const std::function<void()>& wake_owner) {
  std::vector<std::unique_ptr<WriterThread>> writers(depth);
  for (auto& writer : writers) writer = std::make_unique<WriterThread>(write_durably, wake_owner);
  return std::make_unique<ThreadedWriteQueue>(std::move(writers));
}

}  // namespace cidrel
