#pragma once

#include <cstdint>
#include <string_view>

#include "base/histogram.h"

namespace cidrel {

struct MetricName {
  std::string_view name;  // Prometheus style, without the "cidrel_" prefix.
  std::string_view help;
  std::string_view labels = {};  // For example `path="fast"`. Never built from users' text.
};

inline double convert_to_seconds(Duration duration) {
  return std::chrono::duration<double>(duration).count();
}

// A component keeps plain counters, and passes them to a sink in `report_metrics(MetricSink&)`,
// which runs on the component's thread.
class MetricSink {
 public:
  virtual ~MetricSink() = default;
  virtual void add_counter(const MetricName& name, uint64_t value) = 0;
  virtual void add_gauge(const MetricName& name, double value) = 0;
  virtual void add_histogram(const MetricName& name, const Histogram& histogram) = 0;
  // A counter of seconds. Only a sink that distinguishes counters from gauges overrides it.
  virtual void add_duration_counter(const MetricName& name, Duration value) {
    add_gauge(name, convert_to_seconds(value));
  }
};

}  // namespace cidrel
