#include "disk/io_scheduler.h"

#include <algorithm>
#include <cmath>
#include <span>

#include "base/task_context.h"

namespace cidrel {
namespace {

struct SharePolicy {
  std::string_view label;
  double uncontended_share;
  double contended_share;
  double lagging_log_share;
};

// By TaskPriority. On a local SSD, the contended shares barely suffice for 300,000 commands/s,
// because a burst delays flushes more than the same bytes spread out (journal/io-scheduler.md).
constexpr auto kPolicies = std::to_array<SharePolicy>({
    {R"(priority="log")", 1, 1, 1},
    {R"(priority="catch_up")", 1, 1, 1.0 / 2},
    {R"(priority="lookup")", 1, 1, 1.0 / 4},
    {R"(priority="prefill")", 1, 1.0 / 64, 1.0 / 64},
    {R"(priority="checkpoint")", 1, 1.0 / 24, 1.0 / 32},
    {R"(priority="merge")", 1, 1.0 / 32, 1.0 / 64},
    {R"(priority="archive")", 1, 1.0 / 32, 1.0 / 128},
    {R"(priority="scrub")", 1.0 / 64, 1.0 / 128, 1.0 / 256},
    {R"(priority="other")", 1, 1, 1},
});

constexpr size_t kMinBulkBytes = size_t{32} << 10;
// The log lags if it could fill 16 of its largest writes.
constexpr uint64_t kMaxUnflushedBytes = uint64_t{4} << 20;
// The log counts as active, or as lagging, for this long after a write.
constexpr Duration kLogActivityTimeout = 100ms;
// Beside an idle log, other work issues its requests back to back, so a longer gap ends it.
constexpr Duration kQueueActivityTimeout = 2ms;
// One stalled request must not stop its priority for seconds.
constexpr Duration kMaxPause = 250ms;
// A pause that ended late shortens the next ones by up to this much.
constexpr Duration kMaxCredit = 1ms;

}  // namespace

void IoScheduler::record_log_write(MonotonicTime now, uint64_t unflushed_bytes) {
  log_active_until_.store(now + kLogActivityTimeout, std::memory_order_relaxed);
  if (unflushed_bytes <= kMaxUnflushedBytes) return;
  log_lagging_until_.store(now + kLogActivityTimeout, std::memory_order_relaxed);
}

double IoScheduler::compute_share(TaskPriority priority, MonotonicTime now) const {
  static_assert(kPolicies.size() == kPriorityCount);
  const auto index = static_cast<size_t>(priority);
  const SharePolicy& policy = kPolicies[index];
  if (now < log_lagging_until_.load() && !is_in_majority_) return policy.lagging_log_share;
  const bool is_contended = now < log_active_until_.load() ||
                            std::ranges::any_of(
                                std::span(queues_).first(index),
                                [now](const Queue& queue) { return now < queue.active_until; });
  if (!is_contended) return policy.uncontended_share;
  double fraction = 0;
  for (const IoBacklog* backlog : queues_[index].backlogs) {
    fraction = std::max(fraction, backlog->get_fraction());
  }
  return std::pow(policy.contended_share, 1 - fraction);
}

Result<IoScheduler::Grant> IoScheduler::wait_for_grant(size_t byte_count) {
  const TaskContext* task = TaskContext::find_current();
  const TaskPriority priority = task != nullptr               ? task->get_priority()
                                : byte_count >= kMinBulkBytes ? TaskPriority::kCatchUp
                                                              : TaskPriority::kBackground;
  const MonotonicTime now = read_time_();
  if (priority == TaskPriority::kLatencySensitive || priority == TaskPriority::kBackground) {
    return Grant{priority, 1, now};
  }
  std::unique_lock lock(mutex_);
  const double share = compute_share(priority, now);
  const Duration pause =
      share < 1 ? std::clamp(get_queue(priority).due_time - now, 0ns, kMaxPause) : 0ns;
  lock.unlock();
  if (task == nullptr) {
    sleep_for_(pause);
  } else if (!task->get_runner().pause_for(pause)) {
    return make_system_error(ECANCELED, "background I/O was interrupted by shutdown");
  }
  return Grant{priority, share, read_time_()};
}

void IoScheduler::charge_request(const Grant& grant, size_t byte_count) {
  const MonotonicTime now = read_time_();
  const auto cost = std::chrono::duration_cast<Duration>((now - grant.start_time) / grant.share);
  Queue& queue = get_queue(grant.priority);
  queue.byte_count += byte_count;
  ++queue.request_count;
  queue.share = grant.share;
  const std::lock_guard lock(mutex_);
  queue.active_until = now + kQueueActivityTimeout;
  queue.due_time = grant.share < 1
                       ? std::min(std::max(queue.due_time, grant.start_time - kMaxCredit) + cost,
                                  now + kMaxPause)
                       : now;
}

void IoScheduler::report_metrics(MetricSink& sink) const {
  for (size_t index = 0; index < kPriorityCount; ++index) {
    const std::string_view label = kPolicies[index].label;
    const Queue& queue = queues_[index];
    sink.add_counter(
        {"io_bytes_total", "Bytes read and written, without the log's flushes.", label},
        queue.byte_count);
    sink.add_counter({"io_requests_total", "Disk requests, without the log's flushes.", label},
                     queue.request_count);
    sink.add_gauge(
        {"io_share", "Share of the disk's time at the last request. 1 is unlimited.", label},
        queue.share);
  }
}

IoBacklog::IoBacklog(IoScheduler& scheduler, TaskPriority priority)
    : scheduler_(scheduler), priority_(priority) {
  const std::lock_guard lock(scheduler_.mutex_);
  scheduler_.get_queue(priority_).backlogs.push_back(this);
}

IoBacklog::~IoBacklog() {
  const std::lock_guard lock(scheduler_.mutex_);
  std::erase(scheduler_.get_queue(priority_).backlogs, this);
}

void IoBacklog::set_amount(uint64_t amount, uint64_t limit) {
  fraction_.store(amount >= limit ? 1 : static_cast<double>(amount) / static_cast<double>(limit),
                  std::memory_order_relaxed);
}

}  // namespace cidrel
