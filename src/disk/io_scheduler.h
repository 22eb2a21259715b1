#pragma once

#include <array>
#include <atomic>
#include <functional>
#include <mutex>
#include <vector>

#include "base/metrics.h"
#include "base/result.h"
#include "base/task_runner.h"

namespace cidrel {

class IoBacklog;

// Divides one disk's time by TaskPriority. While work of a higher priority uses the disk, each
// priority gets a share of the time: a request that took d is followed by a pause that makes
// d / share in all. A request's duration includes the device's latency, its bandwidth and the queue
// behind a limit on operations, so the rates follow all three. See docs/storage.md. Thread-safe.
class IoScheduler {
 public:
  // `sleep_for` pauses a thread that runs no task.
  IoScheduler(std::function<MonotonicTime()> read_time, std::function<void(Duration)> sleep_for)
      : read_time_(std::move(read_time)), sleep_for_(std::move(sleep_for)) {}

  // For a File. Waits as long as the caller's TaskContext requires, and returns `request()`. Fails
  // with ECANCELED if the task's runner is being destroyed. Outside a task, a bulk request counts
  // as kCatchUp, since it loads the state or serves a peer, and a small one never waits.
  template <typename Request>
  auto run_request(size_t byte_count, const Request& request) -> decltype(request()) {
    CIDREL_ASSIGN_OR_RETURN(const Grant grant, wait_for_grant(byte_count));
    auto result = request();
    charge_request(grant, byte_count);
    return result;
  }

  // Reports a completed write of the log, behind which `unflushed_bytes` wait. It takes no lock.
  void record_log_write(MonotonicTime now, uint64_t unflushed_bytes);
  // Commits wait for the execution of the leader, and a failover for that of a follower in its
  // majority. So their backlogs count even while their logs lag. It takes no lock.
  void set_in_majority(bool is_in_majority) {
    is_in_majority_.store(is_in_majority, std::memory_order_relaxed);
  }
  MonotonicTime read_time() const { return read_time_(); }
  void report_metrics(MetricSink& sink) const;

 private:
  friend class IoBacklog;
  static constexpr size_t kPriorityCount = static_cast<size_t>(TaskPriority::kBackground) + 1;

  struct Grant {
    TaskPriority priority = TaskPriority::kBackground;
    double share = 1;
    MonotonicTime start_time;
  };
  struct Queue {
    MonotonicTime due_time;  // Of the next request.
    MonotonicTime active_until;
    std::vector<const IoBacklog*> backlogs;
    // For metrics, which take no lock.
    std::atomic<uint64_t> byte_count = 0;
    std::atomic<uint64_t> request_count = 0;
    std::atomic<double> share = 1;
  };

  Queue& get_queue(TaskPriority priority) { return queues_[static_cast<size_t>(priority)]; }
  Result<Grant> wait_for_grant(size_t byte_count);
  void charge_request(const Grant& grant, size_t byte_count);
  // Requires `mutex_`.
  double compute_share(TaskPriority priority, MonotonicTime now) const;

  const std::function<MonotonicTime()> read_time_;
  const std::function<void(Duration)> sleep_for_;
  std::atomic<MonotonicTime> log_active_until_{};
  std::atomic<MonotonicTime> log_lagging_until_{};
  std::mutex mutex_;
  std::array<Queue, kPriorityCount> queues_;
  std::atomic<bool> is_in_majority_ = false;
};

// Work of one kind that must not fall behind. The largest backlog of a priority raises its share.
class IoBacklog {
 public:
  IoBacklog(IoScheduler& scheduler, TaskPriority priority);
  IoBacklog(const IoBacklog&) = delete;
  IoBacklog& operator=(const IoBacklog&) = delete;
  ~IoBacklog();

  // The share grows exponentially with `amount`, and the pauses end at `limit`. It takes no lock.
  void set_amount(uint64_t amount, uint64_t limit);
  double get_fraction() const { return fraction_; }

 private:
  IoScheduler& scheduler_;
  const TaskPriority priority_;
  std::atomic<double> fraction_ = 0;
};

}  // namespace cidrel
