#pragma once

#include <map>
#include <string>

#include "base/metrics.h"

namespace cidrel {

// Renders metrics in the Prometheus text format, version 0.0.4, with the prefix "cidrel_".
// Histograms are in seconds.
class PrometheusText final : public MetricSink {
 public:
  // `common_labels`, such as `node="proxy-0"`, is added to every sample and must not be empty.
  explicit PrometheusText(std::string common_labels) : common_labels_(std::move(common_labels)) {}

  void add_counter(const MetricName& name, uint64_t value) override;
  void add_gauge(const MetricName& name, double value) override;
  void add_histogram(const MetricName& name, const Histogram& histogram) override;
  void add_duration_counter(const MetricName& name, Duration value) override;

  std::string format_text() const;

 private:
  void add_sample(const MetricName& name, std::string_view type, std::string_view suffix,
                  std::string_view extra_label, const std::string& value);

  std::string common_labels_;
  // The format requires the samples of one name to be adjacent.
  std::map<std::string, std::string> text_by_name_;
};

}  // namespace cidrel
