#include "node/prometheus_text.h"

#include <fmt/format.h>

#include <array>

namespace cidrel {
namespace {

constexpr std::array<Duration, 22> kBucketBounds = {
    10us,   25us, 50us, 100us, 150us, 250us, 350us, 500us, 750us, 1ms,    1500us,
    2500us, 5ms,  10ms, 25ms,  50ms,  100ms, 250ms, 500ms, 1s,    2500ms, 10s};

}  // namespace

void PrometheusText::add_counter(const MetricName& name, uint64_t value) {
  add_sample(name, "counter", "", "", fmt::to_string(value));
}

void PrometheusText::add_duration_counter(const MetricName& name, Duration value) {
  add_sample(name, "counter", "", "", fmt::to_string(convert_to_seconds(value)));
}

void PrometheusText::add_gauge(const MetricName& name, double value) {
  add_sample(name, "gauge", "", "", fmt::to_string(value));
}

void PrometheusText::add_histogram(const MetricName& name, const Histogram& histogram) {
  for (const Duration bound : kBucketBounds) {
    add_sample(name, "histogram", "_bucket", fmt::format(",le=\"{}\"", convert_to_seconds(bound)),
               fmt::to_string(histogram.count_at_most(bound)));
  }
  const std::string count = fmt::to_string(histogram.get_count());
  add_sample(name, "histogram", "_bucket", ",le=\"+Inf\"", count);
  add_sample(name, "histogram", "_sum", "",
             fmt::to_string(convert_to_seconds(histogram.get_sum())));
  add_sample(name, "histogram", "_count", "", count);
}

std::string PrometheusText::format_text() const {
  std::string text;
  for (const auto& [name, family] : text_by_name_) text += family;
  return text;
}

void PrometheusText::add_sample(const MetricName& name, std::string_view type,
                                std::string_view suffix, std::string_view extra_label,
                                const std::string& value) {
  std::string& text = text_by_name_[std::string(name.name)];
  if (text.empty()) {
    text =
        fmt::format("# HELP cidrel_{0} {1}\n# TYPE cidrel_{0} {2}\n", name.name, name.help, type);
  }
  text += fmt::format("cidrel_{}{}{{{}{}{}{}}} {}\n", name.name, suffix, common_labels_,
                      name.labels.empty() ? "" : ",", name.labels, extra_label, value);
}

}  // namespace cidrel
