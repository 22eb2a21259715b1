#include "bench/trend.h"

#include <algorithm>
#include <numeric>

namespace cidrel::bench {
namespace {

constexpr int kPeriodCount = 10;
constexpr double kMinDurationSeconds = 30;

// In seconds from the start of the warm-up.
struct Period {
  double begin = 0;
  double end = 0;
};

// Returns the period's values of one column of the timeline, sorted. It is never empty.
std::vector<double> sort_timeline_column(const Json& timeline, const char* name, Period period) {
  const Json& column = timeline[name];
  const double intervals_per_second = 1000 / timeline["interval_ms"].get<double>();
  const auto end_index = static_cast<size_t>(period.end * intervals_per_second);
  std::vector<double> values;
  for (auto index = static_cast<size_t>(period.begin * intervals_per_second); index < end_index;
       ++index) {
    values.push_back(index < column.size() ? column[index].get<double>() : 0);
  }
  std::ranges::sort(values);
  return values;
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
  const double length = duration / kPeriodCount;
  std::string text =
      " until s  replies/s  p50 us  p99 us   max us  replica MB  disk MB  proxy MB\n";
  for (int index = 0; index < kPeriodCount; ++index) {
    const Period period{warmup + index * length, warmup + (index + 1) * length};
    const auto sort_column = [&](const char* name) {
      return sort_timeline_column(result["timeline"], name, period);
    };
    const auto find_median = [&](const char* name) {
      const std::vector<double> values = sort_column(name);
      return values[values.size() / 2];
    };
    const std::vector<double> reply_counts = sort_column("replies");
    const Json& processes = result["processes"];
    text += fmt::format("{:8.0f}{:11.0f}{:8.0f}{:8.0f}{:9.0f}{:12.0f}{:9.0f}{:10.0f}\n", period.end,
                        std::reduce(reply_counts.begin(), reply_counts.end()) / length,
                        find_median("p50_us"), find_median("p99_us"), sort_column("max_us").back(),
                        find_max_megabytes(processes, "replica-", "resident_bytes", period),
                        find_max_megabytes(processes, "replica-", "disk_bytes", period),
                        find_max_megabytes(processes, "proxy-", "resident_bytes", period));
  }
  return text;
}

}  // namespace cidrel::bench
