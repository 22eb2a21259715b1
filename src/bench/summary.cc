#include "bench/summary.h"

#include "bench/trend.h"

namespace cidrel::bench {
namespace {

std::string format_latency(const Json& latency) {
  std::vector<std::string> parts;
  for (const auto& [label, key] : {std::pair{"p50", "p50_us"},
                                   {"p90", "p90_us"},
                                   {"p99", "p99_us"},
                                   {"p99.9", "p999_us"},
                                   {"max", "max_us"}}) {
    const Json& value = latency[key];
    parts.push_back(value.is_null() ? fmt::format("{} failed", label)
                                    : fmt::format("{} {:.0f} us", label, value.get<double>()));
  }
  return fmt::format("{}", fmt::join(parts, ", "));
}

std::string format_stages(const Json& stages) {
  std::vector<std::string> parts;
  double sum = 0;
  for (const auto& [name, microseconds] : stages.items()) {
    parts.push_back(fmt::format("{} {:.0f}", name, microseconds.get<double>()));
    sum += microseconds.get<double>();
  }
  return fmt::format("{} = {:.0f} us", fmt::join(parts, " + "), sum);
}

// One figure for each replica, and sums for the other kinds of process.
std::string format_cpu(const Json& processes) {
  std::map<std::string, double> cores;
  for (const auto& [name, process] : processes.items()) {
    cores[name.starts_with("proxy-") ? "proxies" : name] += process["cpu_cores"].get<double>();
  }
  std::vector<std::string> parts;
  parts.reserve(cores.size());
  for (const auto& [name, count] : cores) parts.push_back(fmt::format("{} {:.2f}", name, count));
  return fmt::format("{}", fmt::join(parts, ", "));
}

}  // namespace

std::string format_summary(const Json& result) {
  std::string text;
  const auto add_line = [&](std::string_view label, const std::string& value) {
    text += fmt::format("{:<14}{}\n", label, value);
  };
  const auto get_number = [](const Json& json, const char* key) { return json[key].get<double>(); };
  const Json& latency = result["latency"];
  add_line("commands",
           fmt::format("{} in {:.1f} s, {:.0f} committed/s, {} declined, {} failed",
                       latency["commands"].dump(), get_number(result, "measured_seconds"),
                       get_number(result, "commit_rate"), result["declined"].dump(),
                       latency["failed"].dump()));
  add_line("latency", format_latency(latency));
  if (result["options"]["zone_round_trip_us"] != 0) {
    for (const auto& [zone, value] : result["latency_by_zone"].items()) {
      add_line("  zone " + zone, format_latency(value));
    }
  }
  if (result.contains("latency_by_class") && result["latency_by_class"].size() > 1) {
    for (const auto& [name, value] : result["latency_by_class"].items()) {
      add_line("  " + name + " ", format_latency(value));
    }
  }
  if (result.contains("background_latency"))
    add_line("other proxies", format_latency(result["background_latency"]));
  for (const Json& step : result["steps"]) {
    const auto label = step["label"].get<std::string>();
    if (label.empty()) continue;
    add_line("step",
             fmt::format("{}: {:g} s, {:.0f} committed/s, {}", label, get_number(step, "seconds"),
                         get_number(step, "commit_rate"), format_latency(step["latency"])));
  }
  if (const Json& stages = result["median_stages_us"]; !stages.empty())
    add_line("median", format_stages(stages));
  if (result.contains("leader")) {
    const Json& leader = result["leader"];
    add_line(
        "leader",
        fmt::format(
            "{}, {:.0f} batches/s; busy cores: loop {:.2f}, datagrams {:.2f}, execution {:.2f}",
            leader["name"].get<std::string>(), get_number(leader, "batch_rate"),
            get_number(leader, "loop_cores"), get_number(leader, "datagram_cores"),
            get_number(leader, "execution_cores")));
  }
  if (result.value("cross_zone_bytes_per_second", 0.0) > 0 && result["commit_rate"] > 0) {
    add_line("across zones", fmt::format("{:.0f} bytes a command",
                                         get_number(result, "cross_zone_bytes_per_second") /
                                             get_number(result, "commit_rate")));
  }
  if (!result["errors"].empty()) add_line("errors", result["errors"].dump());
  // Only proxies count commits by path.
  if (result.contains("fast_path_share") && result["options"]["target"] == "cidrel") {
    add_line(
        "fast path",
        fmt::format("{:.1f}% of commits; {:.2f}% of batches late; {} view changes",
                    100 * get_number(result, "fast_path_share"),
                    100 * get_number(result, "late_batch_share"), result["view_changes"].dump()));
  }
  if (result.contains("blocked_time")) {
    for (const auto& [metric, maximum] : result["blocked_time"].items()) {
      add_line("blocked", fmt::format("{:.3f} s on {}: {}", get_number(maximum, "seconds"),
                                      maximum["node"].get<std::string>(), metric));
    }
  }
  add_line("longest gap",
           fmt::format("{:.1f} ms, at {:.2f} s", get_number(result, "longest_gap_ms"),
                       get_number(result, "longest_gap_start_seconds")));
  if (result.contains("capacity")) {
    const Json& burst = result["steps"][1];
    add_line("overload",
             fmt::format("capacity {:.0f}/s, offered {:.0f}/s, committed {:.0f}/s",
                         get_number(result, "capacity"), get_number(burst, "offered_rate"),
                         get_number(burst, "commit_rate")));
  }
  if (result.contains("recovery_ms")) {
    add_line("recovery", result["recovery_ms"].is_null()
                             ? "p50 did not return to 1.2 times its earlier value"
                             : fmt::format("p50 within 1.2 times its earlier value after {:.0f} ms",
                                           get_number(result, "recovery_ms")));
  }
  if (result.contains("log_read_rate")) {
    add_line("LOG.READ", fmt::format("{:.0f} entries/s", get_number(result, "log_read_rate")));
  }
  if (!result["processes"].empty())
    add_line("CPU cores", fmt::format("{}; steal {:.2f}", format_cpu(result["processes"]),
                                      get_number(result, "steal_cores")));
  add_line("send lag", format_latency(result["send_lag"]) +
                           (result["valid"] == true ? "" : "; INVALID: the generator fell behind"));
  if (result.contains("check")) {
    const Json& check = result["check"];
    add_line("check",
             fmt::format(
                 "{} attempts against {} log entries in {:.1f} s: {} violations, {} unverified{}",
                 check["attempts"].dump(), check["log_entries"].dump(),
                 get_number(check, "seconds"), check["violation_count"].dump(),
                 check["unverified"].dump(), check["complete"] == true ? "" : "; INCOMPLETE"));
    if (check.contains("max_lag_seconds")) {
      add_line("check lag", fmt::format("at most {:.1f} s", get_number(check, "max_lag_seconds")));
    }
  }
  return text + format_trend(result);
}

}  // namespace cidrel::bench
