#include "node/metric_snapshot.h"

#include <nlohmann/json.hpp>

namespace cidrel {
namespace {

class JsonMetricSink final : public MetricSink {
 public:
  explicit JsonMetricSink(nlohmann::json& output) : output_(output) {}

  void add_counter(const MetricName& name, uint64_t value) override { get_field(name) = value; }
  void add_gauge(const MetricName& name, double value) override { get_field(name) = value; }
  void add_histogram(const MetricName& name, const Histogram& histogram) override {
    get_field(name) = {{"count", histogram.get_count()},
                       {"sum", convert_to_seconds(histogram.get_sum())},
                       {"p50", convert_to_seconds(histogram.get_quantile(0.5))},
                       {"p99", convert_to_seconds(histogram.get_quantile(0.99))},
                       {"p999", convert_to_seconds(histogram.get_quantile(0.999))},
                       {"maximum", convert_to_seconds(histogram.get_maximum())}};
  }

 private:
  nlohmann::json& get_field(const MetricName& name) {
    std::string key(name.name);
    if (!name.labels.empty()) key.append("{").append(name.labels).append("}");
    return output_[key];
  }

  nlohmann::json& output_;
};

}  // namespace

void MetricSnapshot::add_value(const MetricName& name, Value value) {
  metrics_.push_back(
      {std::string(name.name), std::string(name.help), std::string(name.labels), std::move(value)});
}

void MetricSnapshot::report_metrics(MetricSink& sink) const {
  for (const Metric& metric : metrics_) {
    const MetricName name{metric.name, metric.help, metric.labels};
    if (const auto* counter = std::get_if<uint64_t>(&metric.value)) {
      sink.add_counter(name, *counter);
    } else if (const auto* gauge = std::get_if<double>(&metric.value)) {
      sink.add_gauge(name, *gauge);
    } else if (const auto* duration = std::get_if<Duration>(&metric.value)) {
      sink.add_duration_counter(name, *duration);
    } else {
      sink.add_histogram(name, *std::get<std::shared_ptr<const Histogram>>(metric.value));
    }
  }
}

nlohmann::json MetricSnapshot::convert_to_json() const {
  nlohmann::json output = nlohmann::json::object();
  JsonMetricSink sink(output);
  report_metrics(sink);
  return output;
}

}  // namespace cidrel
