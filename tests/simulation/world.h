#pragma once

#include <fmt/format.h>

#include <optional>
#include <string>

#include "support/scheduler.h"

namespace cidrel::simulation {

enum class TraceLevel { kOff, kEvents, kMessages, kHeartbeats };

// What every part of one simulation shares: the scheduler, the trace and the first violation.
// Tracing never changes a run.
class World {
 public:
  World(uint64_t seed, TraceLevel trace_level);
  ~World();
  World(const World&) = delete;
  World& operator=(const World&) = delete;

  Scheduler& get_scheduler() { return scheduler_; }
  Random& get_random() { return scheduler_.get_random(); }
  MonotonicTime get_time() const { return scheduler_.get_time(); }
  Duration get_elapsed_time() const { return get_time() - start_time_; }

  bool is_tracing(TraceLevel level) const { return level <= trace_level_; }
  // Names the host that the trace attributes the product's log events to.
  void set_running_host(std::string_view name) { running_host_ = name; }
  std::string_view get_running_host() const { return running_host_; }
  using LogObserver = std::function<void(std::string_view event, std::string_view message)>;
  void set_log_observer(LogObserver observer) { log_observer_ = std::move(observer); }

  template <typename... Args>
  void trace(fmt::format_string<Args...> format, Args&&... args) {
    if (is_tracing(TraceLevel::kEvents))
      print_line(fmt::format(format, std::forward<Args>(args)...));
  }

  template <typename... Args>
  void report_violation(fmt::format_string<Args...> format, Args&&... args) {
    if (violation_) return;
    violation_ = fmt::format(format, std::forward<Args>(args)...);
    trace("VIOLATION: {}", *violation_);
  }
  const std::optional<std::string>& get_violation() const { return violation_; }
  // The message of the last `commits_lost` event, which a restart of its proxy would hide.
  const std::optional<std::string>& get_log_refusal() const { return log_refusal_; }

  // Both stop at the first violation. wait_until returns whether `condition` became true.
  bool wait_until(const std::function<bool()>& condition, Duration timeout);
  void run_for(Duration duration);
  // Returns a condition that tests the expensive `condition` once a millisecond, and is otherwise
  // false.
  std::function<bool()> limit_test_rate(std::function<bool()> condition) const;

 private:
  void print_line(std::string_view line) const;

  Scheduler scheduler_;
  MonotonicTime start_time_ = scheduler_.get_time();
  TraceLevel trace_level_;
  std::string_view running_host_;
  LogObserver log_observer_;
  std::optional<std::string> violation_;
  std::optional<std::string> log_refusal_;
};

}  // namespace cidrel::simulation
