#include "node/json_log_writer.h"

#include <fmt/chrono.h>
#include <unistd.h>

#include <condition_variable>
#include <map>
#include <mutex>
#include <optional>
#include <thread>
#include <tuple>

#include "clock/software_clock.h"
#include "node/json_text.h"
#include "os/threads.h"

namespace cidrel {
namespace {

constexpr size_t kMaxQueuedEvents = 4096;
constexpr size_t kMaxQueuedAuditEvents = 65536;
constexpr Duration kDropReportInterval = 1s;
constexpr Duration kFlushTimeout = 1s;
constexpr Duration kAwaitedEventTimeout = 100ms;

struct LogEvent {
  Duration wall_time;
  LogLevel level;
  std::string name;
  std::string message;
  std::optional<AuditEvent> audit = {};
};

// Limits the audit events of one name and outcome, so that clients cannot fill the disk. The burst
// covers the logins of all connections after a restart.
struct AuditBudget {
  static constexpr Duration kInterval = 10ms;
  static constexpr int kBurstCount = 20'000;

  static constexpr size_t kMaxDropGroupCount = 100;  // For each report.

  using DropGroup = std::tuple<std::string, std::string, std::string>;  // User, host and action.

  MonotonicTime refill_time;                  // When the whole burst is available again.
  std::map<DropGroup, uint64_t> drop_counts;  // The empty group has those beyond the limit.

  void record_drop(AuditEvent event) {
    // The addresses of clients have a port, and those of calls have none.
    const size_t port_offset =
        event.name == "audit_admin_call" ? event.address.size() : event.address.rfind(':');
    DropGroup group(std::move(event.user), event.address.substr(0, port_offset),
                    std::move(event.action));
    if (drop_counts.size() >= kMaxDropGroupCount && !drop_counts.contains(group)) group = {};
    ++drop_counts[group];
  }

  bool admit_event(MonotonicTime now) {
    if (refill_time >= now + kBurstCount * kInterval) return false;
    refill_time = std::max(refill_time, now) + kInterval;
    return true;
  }
};

std::string format_event(const LogEvent& event, const std::string& node_name) {
  constexpr std::array kLevelNames{"info", "warning", "error"};
  nlohmann::ordered_json line{
      {"time", fmt::format("{:%FT%T}.{:06}Z", fmt::gmtime(event.wall_time / 1s),
                           event.wall_time % 1s / 1us)},
      {"level", kLevelNames.at(static_cast<size_t>(event.level))},
      {"node", node_name},
      {"event", event.name},
      {"message", event.message}};
  if (event.audit) {
    line["user"] = event.audit->user;
    line["address"] = event.audit->address;
    line["action"] = event.audit->action;
    line["outcome"] = event.audit->outcome;
  }
  return format_json(line) + '\n';
}

// A log that cannot be written has nowhere to report that.
void write_text(int descriptor, std::string_view text) {
  while (!text.empty()) {
    const ssize_t size = write(descriptor, text.data(), text.size());
    if (size < 0 && errno != EINTR) return;
    text.remove_prefix(std::max<ssize_t>(size, 0));
  }
}

}  // namespace

struct JsonLogWriter::Queue {
  std::mutex mutex;
  std::condition_variable condition;
  std::vector<LogEvent> events;
  uint64_t drop_count = 0;
  size_t audit_event_count = 0;  // In `events`. They displace no other event.
  std::map<std::pair<std::string_view, std::string_view>, AuditBudget> audit_budgets;
  MonotonicTime drop_report_time = kNever;  // For `audit_budgets`.
  uint64_t taken_batch_count = 0;
  uint64_t written_batch_count = 0;
  bool is_closed = false;
  bool is_flushed = false;

  void report_dropped_audit_events() {
    drop_report_time = kNever;
    for (auto& [kind, budget] : audit_budgets) {
      for (const auto& [group, count] : std::exchange(budget.drop_counts, {})) {
        const auto& [user, host, action] = group;
        events.push_back(
            {read_wall_time(), LogLevel::kWarning, "audit_events_dropped",
             fmt::format("dropped {} events {} with outcome {}", count, kind.first, kind.second),
             AuditEvent{kind.first, kind.second, user, host, action}});
      }
    }
  }

  void write_events(int descriptor, const std::string& node_name) {
    std::unique_lock lock(mutex);
    while (true) {
      condition.wait_for(lock, kDropReportInterval,
                         [this] { return is_closed || !events.empty(); });
      if (is_closed || read_monotonic_time() >= drop_report_time) report_dropped_audit_events();
      if (is_closed && events.empty()) break;
      audit_event_count = 0;
      std::vector<LogEvent> batch = std::exchange(events, {});
      if (const uint64_t count = std::exchange(drop_count, 0)) {
        batch.push_back({read_wall_time(), LogLevel::kWarning, "log_events_dropped",
                         fmt::format("dropped {} events because the log is slow", count)});
      }
      ++taken_batch_count;
      lock.unlock();
      for (const LogEvent& event : batch) write_text(descriptor, format_event(event, node_name));
      lock.lock();
      ++written_batch_count;
      condition.notify_all();
    }
    is_flushed = true;
    condition.notify_all();
  }
};

JsonLogWriter::JsonLogWriter(int descriptor, std::string node_name)
    : queue_(std::make_shared<Queue>()) {
  // Detached, because a write to a full pipe may never return.
  std::thread([queue = queue_, descriptor, name = std::move(node_name)] {
    set_thread_name("log");
    queue->write_events(descriptor, name);
  }).detach();
}

JsonLogWriter::~JsonLogWriter() {
  std::unique_lock lock(queue_->mutex);
  queue_->is_closed = true;
  queue_->condition.notify_all();
  queue_->condition.wait_for(lock, kFlushTimeout, [this] { return queue_->is_flushed; });
}

LogSink JsonLogWriter::get_sink() const {
  return [queue = queue_](LogLevel level, std::string_view name, std::string_view message) {
    LogEvent event{read_wall_time(), level, std::string(name), std::string(message)};
    {
      const std::lock_guard lock(queue->mutex);
      if (queue->is_closed || queue->events.size() - queue->audit_event_count == kMaxQueuedEvents) {
        ++queue->drop_count;
        return;
      }
      queue->events.push_back(std::move(event));
    }
    queue->condition.notify_all();
  };
}

AuditSink JsonLogWriter::get_audit_sink() const {
  return [queue = queue_](AuditEvent audit) {
    const MonotonicTime now = read_monotonic_time();
    std::unique_lock lock(queue->mutex);
    AuditBudget& budget = queue->audit_budgets[{audit.name, audit.outcome}];
    if (queue->is_closed || queue->audit_event_count == kMaxQueuedAuditEvents ||
        !budget.admit_event(now)) {
      budget.record_drop(std::move(audit));
      queue->drop_report_time = std::min(queue->drop_report_time, now + kDropReportInterval);
      return;
    }
    ++queue->audit_event_count;
    LogEvent event{read_wall_time(), audit.outcome == "ok" ? LogLevel::kInfo : LogLevel::kWarning,
                   std::string(audit.name),
                   fmt::format("{}: {}{}{}", audit.action, audit.outcome,
                               audit.detail.empty() ? "" : "; ", audit.detail)};
    const bool is_awaited = audit.is_awaited;
    event.audit = std::move(audit);
    queue->events.push_back(std::move(event));
    queue->condition.notify_all();
    if (!is_awaited) return;
    const uint64_t batch_number = queue->taken_batch_count + 1;
    queue->condition.wait_for(lock, kAwaitedEventTimeout,
                              [&] { return queue->written_batch_count >= batch_number; });
  };
}

}  // namespace cidrel
