#pragma once

#include <array>
#include <cstdint>
#include <string_view>

#include "base/metrics.h"

namespace cidrel {

// Counts error replies by their code.
class ErrorCounts {
 public:
  // An unknown `code` counts as ERR.
  void record_error(std::string_view code);
  void report_metrics(MetricSink& sink) const;

 private:
  static constexpr std::array<std::string_view, 10> kCodes = {
      "ERR",       "IDCONFLICT", "OVERLOADED", "NOSPACE", "NOAUTH",
      "WRONGPASS", "NOPERM",     "TRIMMED",    "TIMEOUT", "FORGOTTEN"};

  std::array<uint64_t, kCodes.size()> counts_{};
};

}  // namespace cidrel
