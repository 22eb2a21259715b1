#include "disk/flush_priority.h"

#include <algorithm>
#include <thread>
#include <vector>

#include "clock/software_clock.h"

namespace cidrel {
namespace {

constexpr int kSlowFactor = 3;
constexpr int kAverageSampleCount = 256;
constexpr int kTimePerSuspendedTime = 4;
constexpr Duration kMaxBudget = 50ms;

class RecordingWriteQueue final : public DurableWriteQueue {
 public:
  RecordingWriteQueue(std::unique_ptr<DurableWriteQueue> queue,
                      std::shared_ptr<FlushPriority> priority)
      : queue_(std::move(queue)), priority_(std::move(priority)) {}

  void submit(File& file, uint64_t offset, ByteView data, uint64_t tag) override {
    writes_.push_back({tag, read_monotonic_time()});
    queue_->submit(file, offset, data, tag);
  }

  std::optional<WriteCompletion> take_completion() override {
    std::optional<WriteCompletion> completion = queue_->take_completion();
    if (completion) {
      const auto write = std::ranges::find(writes_, completion->tag, &Write::tag);
      priority_->record_flush(write->start_time, read_monotonic_time());
      writes_.erase(write);
    }
    return completion;
  }

 private:
  struct Write {
    uint64_t tag = 0;
    MonotonicTime start_time;
  };

  std::unique_ptr<DurableWriteQueue> queue_;
  std::shared_ptr<FlushPriority> priority_;
  std::vector<Write> writes_;
};

}  // namespace

void FlushPriority::record_flush(MonotonicTime start_time, MonotonicTime end_time) {
  const Duration duration = end_time - start_time;
  if (usual_duration_ == 0ns) usual_duration_ = duration;
  usual_duration_ +=
      (std::min(duration, 2 * usual_duration_) - usual_duration_) / kAverageSampleCount;
  const Duration elapsed = end_time - std::exchange(last_flush_time_, end_time);
  budget_ = std::min(budget_ + elapsed / kTimePerSuspendedTime, kMaxBudget);
  if (duration <= kSlowFactor * usual_duration_) return;
  // The suspension outlasts the next flush, if that is as slow.
  const MonotonicTime begin = std::max(suspension_end_.load(), end_time);
  const Duration extension = std::clamp(end_time + 2 * duration - begin, 0ns, budget_);
  budget_ -= extension;
  suspension_end_ = begin + extension;
}

void FlushPriority::wait_while_suspended() const {
  for (Duration rest; (rest = get_suspension_end() - read_monotonic_time()) > 0ns;) {
    std::this_thread::sleep_for(rest);
  }
}

std::unique_ptr<DurableWriteQueue> record_flushes(std::unique_ptr<DurableWriteQueue> queue,
                                                  std::shared_ptr<FlushPriority> priority) {
  return std::make_unique<RecordingWriteQueue>(std::move(queue), std::move(priority));
}

}  // namespace cidrel
