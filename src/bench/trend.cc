#include "bench/trend.h"

#include <algorithm>

namespace cidrel::bench {
namespace {

constexpr double kMinDurationSeconds = 30;

// In seconds from the start of the warm-up.
struct Period {
  double begin = 0;
  double end = 0;
};

std::string format_quantile(const Json& value) {
  return value.is_null() ? "failed" : fmt::format("{:.0f}", value.get<double>());
}

// Returns the largest sample of `field` in the period, over the processes whose name has `prefix`.
double find_max_megabytes(const Json& processes, std::string_view prefix, const char* field,
                          Period period) {
  double max_bytes = 0;
  for (const auto& [name, process] : processes.items()) {
    if (!name.starts_with(prefix) || !process.contains(field)) continue;
    for (size_t index = 0; index < process[field].size(); ++index) {
      const double seconds = process["seconds"][index].get<double>();
      if (seconds < period.begin || seconds > period.end) continue;
      max_bytes = std::max(max_bytes, process[field][index].get<double>());
    }
  }
  return max_bytes / 1e6;
}

}  // namespace

std::string format_trend(const Json& result) {
  const double duration = result["options"]["duration_seconds"].get<double>();
  if (duration < kMinDurationSeconds) return {};
  const double warmup = result["options"]["warmup_seconds"].get<double>();
  const Json& latencies = result["latency_by_period"];
  const double length = duration / static_cast<double>(latencies.size());
  std::string text =
      " until s  replies/s  p50 us  p99 us   max us  replica MB  disk MB  proxy MB\n";
  Period period{.end = warmup};
  for (const Json& latency : latencies) {
    period = {period.end, period.end + length};
    const double command_count = latency["commands"].get<double>();
    if (command_count == 0) continue;  // The run was interrupted.
    const Json& processes = result["processes"];
    text += fmt::format("{:8.0f}{:11.0f}{:>8}{:>8}{:>9}{:12.0f}{:9.0f}{:10.0f}\n", period.end,
                        (command_count - latency["failed"].get<double>()) / length,
                        format_quantile(latency["p50_us"]), format_quantile(latency["p99_us"]),
                        format_quantile(latency["max_us"]),
                        find_max_megabytes(processes, "replica-", "resident_bytes", period),
                        find_max_megabytes(processes, "replica-", "disk_bytes", period),
                        find_max_megabytes(processes, "proxy-", "resident_bytes", period));
  }
  return text;
}

}  // namespace cidrel::bench
