#pragma once

#include <map>
#include <nlohmann/json.hpp>
#include <vector>

#include "base/histogram.h"
#include "bench/attempt_record.h"
#include "bench/load_plan.h"

namespace cidrel::bench {

using Json = nlohmann::ordered_json;

// Latencies of a set of commands. A failed command ranks above every latency.
struct LatencyDistribution {
  Histogram successes;
  uint64_t failure_count = 0;

  // Returns nothing if the quantile falls among the failures, or there is no command.
  std::optional<Duration> get_quantile(double quantile) const;
  Json to_json() const;
};

// Summarizes the records of one phase. A command is measured if it was scheduled after the warm-up.
// Where the plan has dedicated proxies, the reported latency is that of their commands.
class Statistics {
 public:
  Statistics(const LoadPlan& plan, MonotonicTime start_time, Duration warmup);

  // Returns whether the record adds a success to the reported latency.
  bool add_record(const AttemptRecord& record, ByteView reply);
  // Every reply before `receive_time` has been added.
  void close_intervals(MonotonicTime receive_time);

  // Returns a line about the commands that ended since the last call, `elapsed` ago.
  std::string take_progress_line(Duration elapsed);

  // Successful replies per second, from the first to the last measured command.
  double compute_commit_rate() const;
  uint64_t get_failure_count() const { return failure_count_; }
  // False if more than 1% of the commands left more than 1 ms late.
  bool has_kept_schedule() const;

  // Returns how long after `time` the median first stayed within 1.2 times that before
  // `baseline_end` for 100 ms. Intervals before the longest gap's end do not count.
  std::optional<Duration> compute_recovery_time(MonotonicTime baseline_end,
                                                MonotonicTime time) const;
  // Returns when the last command that was scheduled in step `step_index` ended.
  MonotonicTime get_backlog_end(size_t step_index) const;

  Json to_json() const;

 private:
  // The successful replies of 10 ms.
  struct Interval {
    std::vector<uint32_t> latencies_us;  // Until the interval is closed.
    uint32_t reply_count = 0;
    uint32_t error_count = 0;
    uint32_t median_us = 0;
    uint32_t p99_us = 0;
    uint32_t max_us = 0;
  };
  struct TimeRange {
    MonotonicTime first = kNever;
    MonotonicTime last;
  };
  struct Step {
    MonotonicTime end_time;
    double offered_rate = 0;
    Duration duration{};
    std::string label;
    uint64_t reply_count = 0;  // By receive time.
    MonotonicTime backlog_end;
    LatencyDistribution latency;  // By scheduled time.
  };

  void add_success(const AttemptRecord& record, ByteView reply);
  Interval& get_interval(MonotonicTime time);
  Step* find_step(MonotonicTime time);
  TimeRange find_longest_gap() const;
  Json convert_timeline_to_json() const;

  const MonotonicTime start_time_;
  const MonotonicTime measurement_start_;
  const size_t dedicated_proxy_count_;
  MonotonicTime last_scheduled_time_;
  std::vector<Step> steps_;

  LatencyDistribution latency_;
  LatencyDistribution background_latency_;  // Of the proxies that are not dedicated.
  LatencyDistribution recent_latency_;
  std::vector<LatencyDistribution> class_latencies_;
  Duration period_length_{};
  std::vector<LatencyDistribution> period_latencies_;  // By scheduled time.
  std::map<std::string, LatencyDistribution> zone_latencies_;
  std::vector<LatencyDistribution*> proxy_zone_latencies_;
  Histogram send_lag_;

  uint64_t measured_reply_count_ = 0;
  uint64_t failure_count_ = 0;  // Warm-up included.
  uint64_t declined_count_ = 0;
  std::array<uint64_t, check::kCommandKindCount> kind_counts_{};
  std::map<std::string, uint64_t, std::less<>> error_counts_;

  std::vector<Interval> intervals_;
  size_t closed_interval_count_ = 0;
  std::vector<TimeRange> reply_ranges_;  // One for each millisecond.
};

// Rounded to 0.1 us.
double convert_to_microseconds(Duration duration);

}  // namespace cidrel::bench
