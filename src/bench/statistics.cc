#include "bench/statistics.h"

#include "base/metrics.h"
#include "check/resp.h"

namespace cidrel::bench {
namespace {

constexpr Duration kIntervalLength = 10ms;
constexpr Duration kMaxSendLag = 1ms;
constexpr int64_t kPeriodCount = 10;

uint32_t select_quantile(std::vector<uint32_t>& values, double quantile) {
  if (values.empty()) return 0;
  const auto element =
      values.begin() + std::lround(quantile * static_cast<double>(values.size() - 1));
  std::ranges::nth_element(values, element);
  return *element;
}

std::string describe_latency(std::optional<Duration> latency) {
  return latency ? fmt::format("{:.0f} us", convert_to_microseconds(*latency)) : "-";
}

}  // namespace

double convert_to_microseconds(Duration duration) {
  return std::round(static_cast<double>(duration.count()) / 100) / 10;
}

std::optional<Duration> LatencyDistribution::get_quantile(double quantile) const {
  const auto success_count = static_cast<double>(successes.get_count());
  const double rank = quantile * (success_count + static_cast<double>(failure_count));
  if (success_count == 0 || rank > success_count) return std::nullopt;
  return quantile == 1 ? successes.get_maximum() : successes.get_quantile(rank / success_count);
}

Json LatencyDistribution::to_json() const {
  Json json = {{"commands", successes.get_count() + failure_count}, {"failed", failure_count}};
  for (const auto& [name, quantile] : {std::pair{"p50_us", 0.5},
                                       {"p90_us", 0.9},
                                       {"p99_us", 0.99},
                                       {"p999_us", 0.999},
                                       {"p9999_us", 0.9999},
                                       {"max_us", 1}}) {
    const std::optional<Duration> latency = get_quantile(quantile);
    json[name] = latency ? Json(convert_to_microseconds(*latency)) : Json();
  }
  return json;
}

Statistics::Statistics(const LoadPlan& plan, MonotonicTime start_time, Duration warmup)
    : start_time_(start_time),
      measurement_start_(start_time + warmup),
      dedicated_proxy_count_(plan.dedicated_proxy_count),
      last_scheduled_time_(measurement_start_),
      class_latencies_(kRequestClassNames.size()),
      period_latencies_(kPeriodCount) {
  MonotonicTime end_time = start_time;
  for (const RateStep& step : plan.steps) {
    steps_.push_back({end_time += step.duration, step.rate, step.duration, step.label});
  }
  period_length_ = std::max<Duration>((end_time - measurement_start_) / kPeriodCount, 1ns);
  for (const Endpoint& server : plan.endpoints.servers) {
    proxy_zone_latencies_.push_back(server.zone.empty() ? nullptr : &zone_latencies_[server.zone]);
  }
}

bool Statistics::add_record(const AttemptRecord& record, ByteView reply) {
  const bool is_success = !reply.empty() && !reply.starts_with('-');
  if (is_success) {
    // After an early retry, only the first result is goodput.
    if (record.is_final) add_success(record, reply);
  } else {
    ByteView cause = reply.empty() ? "connection lost" : check::get_error_code(reply);
    if (record.type == RecordType::kAbandoned) cause = "abandoned";
    ++error_counts_[std::string(cause)];
    ++get_interval(record.receive_time).error_count;
  }
  if (record.type == RecordType::kAttempt && !record.has_failed_earlier && !record.is_early_retry &&
      record.scheduled_time >= measurement_start_) {
    send_lag_.record(record.send_time - record.scheduled_time);
  }
  if (!record.is_final) return false;

  const bool has_succeeded = is_success && !record.has_failed_earlier;
  failure_count_ += has_succeeded ? 0 : 1;
  const auto add_to = [&](LatencyDistribution& distribution) {
    if (has_succeeded) {
      distribution.successes.record(record.receive_time - record.scheduled_time);
    } else {
      ++distribution.failure_count;
    }
  };
  add_to(recent_latency_);
  if (Step* step = find_step(record.scheduled_time)) {
    add_to(step->latency);
    step->backlog_end = std::max(step->backlog_end, record.receive_time);
  }
  if (record.scheduled_time < measurement_start_) return false;
  last_scheduled_time_ = std::max(last_scheduled_time_, record.scheduled_time);
  ++kind_counts_[static_cast<size_t>(record.request.kind)];
  if (dedicated_proxy_count_ > 0 && record.proxy >= dedicated_proxy_count_) {
    add_to(background_latency_);
    return false;
  }
  add_to(latency_);
  add_to(period_latencies_[std::min((record.scheduled_time - measurement_start_) / period_length_,
                                    kPeriodCount - 1)]);
  add_to(class_latencies_[static_cast<size_t>(record.request.request_class)]);
  if (LatencyDistribution* zone = proxy_zone_latencies_[record.proxy]) add_to(*zone);
  return has_succeeded;
}

void Statistics::add_success(const AttemptRecord& record, ByteView reply) {
  const MonotonicTime time = record.receive_time;
  get_interval(time).latencies_us.push_back((time - record.scheduled_time) / 1us);
  const size_t millisecond = (time - start_time_) / 1ms;
  if (millisecond >= reply_ranges_.size()) reply_ranges_.resize(millisecond + 1);
  TimeRange& range = reply_ranges_[millisecond];
  range = {std::min(range.first, time), std::max(range.last, time)};

  Step* step = find_step(time);
  if (!step) return;
  ++step->reply_count;
  if (time < measurement_start_) return;
  ++measured_reply_count_;
  if (reply.starts_with('*') && reply.find("\nok\r") == ByteView::npos) ++declined_count_;
}

Statistics::Interval& Statistics::get_interval(MonotonicTime time) {
  const size_t index = (time - start_time_) / kIntervalLength;
  if (index >= intervals_.size()) intervals_.resize(index + 1);
  return intervals_[index];
}

Statistics::Step* Statistics::find_step(MonotonicTime time) {
  const auto step = std::ranges::upper_bound(steps_, time, {}, &Step::end_time);
  return step == steps_.end() ? nullptr : &*step;
}

void Statistics::close_intervals(MonotonicTime receive_time) {
  while (closed_interval_count_ < intervals_.size() &&
         start_time_ + kIntervalLength * static_cast<int64_t>(closed_interval_count_ + 1) <=
             receive_time) {
    Interval& interval = intervals_[closed_interval_count_++];
    std::vector<uint32_t> latencies = std::exchange(interval.latencies_us, {});
    interval.reply_count = latencies.size();
    interval.median_us = select_quantile(latencies, 0.5);
    interval.p99_us = select_quantile(latencies, 0.99);
    interval.max_us = select_quantile(latencies, 1);
  }
}

std::string Statistics::take_progress_line(Duration elapsed) {
  const LatencyDistribution recent = std::exchange(recent_latency_, {});
  return fmt::format(
      "{:>9.0f}/s   p50 {:>10}   p99 {:>10}   max {:>10}   failed {}",
      static_cast<double>(recent.successes.get_count()) / convert_to_seconds(elapsed),
      describe_latency(recent.get_quantile(0.5)), describe_latency(recent.get_quantile(0.99)),
      describe_latency(recent.get_quantile(1)), recent.failure_count);
}

double Statistics::compute_commit_rate() const {
  const double seconds = convert_to_seconds(last_scheduled_time_ - measurement_start_);
  return seconds > 0 ? static_cast<double>(measured_reply_count_) / seconds : 0;
}

bool Statistics::has_kept_schedule() const { return send_lag_.get_quantile(0.99) <= kMaxSendLag; }

Statistics::TimeRange Statistics::find_longest_gap() const {
  TimeRange longest{measurement_start_, measurement_start_};
  MonotonicTime previous_reply = measurement_start_;
  const auto extend_to = [&](MonotonicTime time) {
    if (time - previous_reply > longest.last - longest.first) longest = {previous_reply, time};
  };
  for (const TimeRange& range : reply_ranges_) {
    if (range.first == kNever || previous_reply >= last_scheduled_time_) continue;
    extend_to(range.first);
    previous_reply = std::max(previous_reply, range.last);
  }
  extend_to(last_scheduled_time_);
  return longest;
}

std::optional<Duration> Statistics::compute_recovery_time(MonotonicTime baseline_end,
                                                          MonotonicTime time) const {
  constexpr size_t kStableIntervalCount = 10;
  const auto get_index = [&](MonotonicTime instant) {
    return std::min<size_t>((instant - start_time_) / kIntervalLength, intervals_.size());
  };
  std::vector<uint32_t> medians;
  for (size_t index = get_index(measurement_start_); index < get_index(baseline_end); ++index) {
    if (intervals_[index].reply_count > 0) medians.push_back(intervals_[index].median_us);
  }
  const double limit_us = 1.2 * select_quantile(medians, 0.5);
  // A fault takes effect some time after its command starts, so the stall marks its beginning.
  const TimeRange gap = find_longest_gap();
  const bool has_stall = gap.last > time && gap.first < time + 1s;
  size_t stable_count = 0;
  for (size_t index = get_index(has_stall ? gap.last : time); index < intervals_.size(); ++index) {
    const Interval& interval = intervals_[index];
    stable_count =
        interval.reply_count > 0 && interval.median_us <= limit_us ? stable_count + 1 : 0;
    if (stable_count == kStableIntervalCount) {
      const auto first_index = static_cast<int64_t>(index + 1 - stable_count);
      return std::max<Duration>(start_time_ + kIntervalLength * first_index - time, 0ns);
    }
  }
  return std::nullopt;
}

MonotonicTime Statistics::get_backlog_end(size_t step_index) const {
  return std::max(steps_[step_index].backlog_end, start_time_);
}

Json Statistics::convert_timeline_to_json() const {
  Json timeline = {{"interval_ms", kIntervalLength / 1ms},
                   {"monotonic_start_ms", start_time_.time_since_epoch() / 1ms}};
  for (const auto& [name, member] : {std::pair{"replies", &Interval::reply_count},
                                     {"errors", &Interval::error_count},
                                     {"p50_us", &Interval::median_us},
                                     {"p99_us", &Interval::p99_us},
                                     {"max_us", &Interval::max_us}}) {
    Json& column = timeline[name] = Json::array();
    for (const Interval& interval : intervals_) column.push_back(interval.*member);
  }
  return timeline;
}

Json Statistics::to_json() const {
  const TimeRange gap = find_longest_gap();
  Json json = {{"valid", has_kept_schedule()},
               {"measured_seconds", convert_to_seconds(last_scheduled_time_ - measurement_start_)},
               {"commit_rate", std::round(compute_commit_rate())},
               {"latency", latency_.to_json()},
               {"send_lag", LatencyDistribution{send_lag_}.to_json()},
               {"longest_gap_ms", convert_to_microseconds(gap.last - gap.first) / 1000},
               {"longest_gap_start_seconds", convert_to_seconds(gap.first - start_time_)},
               {"declined", declined_count_},
               {"errors", error_counts_}};
  if (dedicated_proxy_count_ > 0) json["background_latency"] = background_latency_.to_json();
  for (size_t index = 0; index < kind_counts_.size(); ++index) {
    if (kind_counts_[index] == 0) continue;
    json["mix"][std::string(get_command_name(static_cast<CommandKind>(index)))] =
        kind_counts_[index];
  }
  for (size_t index = 0; index < class_latencies_.size(); ++index) {
    const Json latency = class_latencies_[index].to_json();
    if (latency["commands"] == 0) continue;
    json["latency_by_class"][std::string(kRequestClassNames[index])] = latency;
  }
  for (const auto& [zone, latency] : zone_latencies_)
    json["latency_by_zone"][zone] = latency.to_json();
  for (const LatencyDistribution& latency : period_latencies_) {
    json["latency_by_period"].push_back(latency.to_json());
  }
  for (const Step& step : steps_) {
    const double seconds = convert_to_seconds(step.duration);
    json["steps"].push_back(
        {{"label", step.label},
         {"seconds", seconds},
         {"offered_rate", std::round(step.offered_rate)},
         {"commit_rate", std::round(static_cast<double>(step.reply_count) / seconds)},
         {"latency", step.latency.to_json()}});
  }
  json["timeline"] = convert_timeline_to_json();
  return json;
}

}  // namespace cidrel::bench
