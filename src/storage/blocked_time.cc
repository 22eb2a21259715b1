#include "storage/blocked_time.h"

#include <utility>

namespace cidrel {

void BlockedTime::advance_time(MonotonicTime now) {
  if (cause_) durations_[static_cast<size_t>(*cause_)] += now - start_time_;
  cause_ = std::exchange(new_cause_, std::nullopt);
  start_time_ = now;
}

void BlockedTime::report_metrics(MetricSink& sink) const {
  constexpr std::array<std::string_view, kCauseCount> kLabels{
      R"(cause="load")",  R"(cause="repair")",      R"(cause="history")", R"(cause="checkpoint")",
      R"(cause="index")", R"(cause="speculation")", R"(cause="memory")",  R"(cause="lookup")"};
  for (size_t cause = 0; cause < kCauseCount; ++cause) {
    sink.add_duration_counter(
        {"execution_blocked_seconds_total",
         "Time for which the next log entry could not be executed.", kLabels[cause]},
        durations_[cause]);
  }
}

}  // namespace cidrel
