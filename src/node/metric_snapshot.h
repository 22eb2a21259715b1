#pragma once

#include <memory>
#include <nlohmann/json_fwd.hpp>
#include <string>
#include <variant>
#include <vector>

#include "base/metrics.h"

namespace cidrel {

// A copy of reported metrics, so that another thread can format them.
class MetricSnapshot final : public MetricSink {
 public:
  void add_counter(const MetricName& name, uint64_t value) override { add_value(name, value); }
  void add_gauge(const MetricName& name, double value) override { add_value(name, value); }
  void add_histogram(const MetricName& name, const Histogram& histogram) override {
    add_value(name, std::make_shared<const Histogram>(histogram));
  }
  void add_duration_counter(const MetricName& name, Duration value) override {
    add_value(name, value);
  }

  void report_metrics(MetricSink& sink) const;
  // Returns the response of the `metrics` method (node/admin_client.h).
  nlohmann::json convert_to_json() const;

 private:
  using Value = std::variant<uint64_t, double, Duration, std::shared_ptr<const Histogram>>;
  struct Metric {
    std::string name;
    std::string help;
    std::string labels;
    Value value;
  };

  void add_value(const MetricName& name, Value value);

  std::vector<Metric> metrics_;
};

}  // namespace cidrel
