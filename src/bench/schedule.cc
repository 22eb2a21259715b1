#include "bench/schedule.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <cmath>

namespace cidrel::bench {
namespace {

constexpr std::array<std::string_view, 6> kLeaderFaults = {
    "kill-leader", "pause-leader", "cut-leader", "strand-leader", "stop-leader", "transfer-leader"};
constexpr std::array<std::string_view, 2> kFollowerFaults = {"kill-followers", "pause-followers"};
constexpr std::array<std::string_view, 3> kRepairActions = {"restart", "resume", "heal"};
constexpr std::string_view kRatePrefix = "rate=";
constexpr double kMaxScheduledRate = 1e9;

std::optional<double> parse_decimal(std::string_view text) {
  double value = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), value);
  if (error != std::errc() || end != text.end() || !std::isfinite(value)) return std::nullopt;
  return value;
}

Result<ScheduledEvent> parse_event(std::string_view text, double duration_seconds) {
  const size_t colon_index = text.find(':');
  std::string_view time = text.substr(0, colon_index);
  const bool is_percentage = time.ends_with('%');
  if (is_percentage) time.remove_suffix(1);
  const double seconds =
      parse_decimal(time).value_or(-1) * (is_percentage ? duration_seconds / 100 : 1);
  if (colon_index == std::string_view::npos || seconds < 0 || seconds >= duration_seconds) {
    return make_error(
        "--at {:?}: expected SECONDS:ACTION or PERCENT%:ACTION, within the duration of {:g} s",
        text, duration_seconds);
  }
  const std::string_view action = text.substr(colon_index + 1);
  ScheduledEvent event{convert_to_duration(seconds), std::string(action)};
  if (action.starts_with(kRatePrefix)) {
    event.rate = parse_decimal(action.substr(kRatePrefix.size())).value_or(0);
    if (event.rate < 1 || event.rate > kMaxScheduledRate)
      return make_error("--at {:?}: expected a rate from 1 to {:.0f}", text, kMaxScheduledRate);
  } else if (std::ranges::count(kLeaderFaults, action) == 0 &&
             std::ranges::count(kFollowerFaults, action) == 0 && !is_repair_action(action)) {
    return make_error("--at {:?}: expected one of the actions rate=N, {}, {}, {}", text,
                      fmt::join(kLeaderFaults, ", "), fmt::join(kFollowerFaults, ", "),
                      fmt::join(kRepairActions, ", "));
  }
  return event;
}

Status validate_event(const ScheduledEvent& event, const BenchOptions& options) {
  if (event.rate > 0) {
    if (options.rate > 0 && options.overload_factor == 0) return {};
    return make_error("the action {} excludes --rate 0 and the profile overload", event.action);
  }
  if (!options.has_node_access())
    return make_error("the action {} requires a local cluster or --config", event.action);
  if (event.action == "restart" && !options.client.config_path.empty())
    return make_error("the action restart requires a local cluster, without --config or --address");
  return {};
}

}  // namespace

Result<std::vector<ScheduledEvent>> build_schedule(const BenchOptions& options) {
  std::vector<std::string> texts = options.schedule;
  for (const std::string_view fault : kLeaderFaults) {
    if (options.has_fault(fault)) texts.push_back(fmt::format("50%:{}", fault));
  }
  if (options.has_fault("zone-return"))
    texts.insert(texts.end(), {"12.5%:kill-followers", "62.5%:restart", "82.5%:kill-leader"});
  std::vector<ScheduledEvent> events;
  for (const std::string& text : texts) {
    CIDREL_ASSIGN_OR_RETURN(events.emplace_back(), parse_event(text, options.duration_seconds));
    CIDREL_RETURN_IF_ERROR(validate_event(events.back(), options));
  }
  if (!options.fault_command.empty()) {
    events.push_back(
        {convert_to_duration(options.duration_seconds / 2), std::string(kFaultCommandAction)});
  }
  std::ranges::stable_sort(events, {}, &ScheduledEvent::offset);
  return events;
}

std::vector<RateStep> plan_rate_steps(const BenchOptions& options,
                                      const std::vector<ScheduledEvent>& events) {
  const Duration duration = convert_to_duration(options.duration_seconds);
  std::vector<RateStep> steps = {{convert_to_duration(options.warmup_seconds), options.rate},
                                 {duration, options.rate, "start"}};
  for (const ScheduledEvent& event : events) {
    if (const Duration remainder = duration - event.offset; remainder < steps.back().duration) {
      steps.back().duration -= remainder;
      steps.push_back({remainder, steps.back().rate, event.action});
    } else {
      steps.back().label += ", " + event.action;
    }
    if (event.rate > 0) steps.back().rate = event.rate;
  }
  std::erase_if(steps, [](const RateStep& step) { return step.duration == 0ns; });
  return steps;
}

std::vector<std::string> list_fault_names() {
  std::vector<std::string> names = {"skew",           "spikes",         "loss",
                                    "kill-followers", "slow-followers", "zone-return"};
  names.insert(names.end(), kLeaderFaults.begin(), kLeaderFaults.end());
  return names;
}

bool is_repair_action(std::string_view action) {
  return std::ranges::count(kRepairActions, action) > 0;
}

Duration convert_to_duration(double seconds) { return Duration(std::llround(seconds * 1e9)); }

}  // namespace cidrel::bench
