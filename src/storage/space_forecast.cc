#include "storage/space_forecast.h"

#include <algorithm>

#include "base/metrics.h"

namespace cidrel {
namespace {

constexpr Duration kSampleInterval = 10s;
constexpr size_t kMinSampleCount = 120s / kSampleInterval + 1;
constexpr size_t kMaxSampleCount = 600s / kSampleInterval + 1;

}  // namespace

void SpaceForecast::record_sample(MonotonicTime now, uint64_t available_bytes) {
  if (!samples_.empty() && now - samples_.back().time < kSampleInterval) return;
  if (samples_.size() == kMaxSampleCount) samples_.erase(samples_.begin());
  samples_.push_back({now, static_cast<double>(available_bytes)});
}

Duration SpaceForecast::predict_consumption_time(uint64_t byte_count) const {
  if (samples_.size() < kMinSampleCount) return kMaxPrediction;
  const auto compute_rate = [](const Sample& first, const Sample& last) {
    return (first.available_bytes - last.available_bytes) /
           convert_to_seconds(last.time - first.time);
  };
  // A single allocation, such as the output of a merge, affects only one half.
  const Sample& middle = samples_[samples_.size() / 2];
  const double bytes_per_second =
      std::min(compute_rate(samples_.front(), middle), compute_rate(middle, samples_.back()));
  if (bytes_per_second <= 0) return kMaxPrediction;
  const double seconds = std::min(static_cast<double>(byte_count) / bytes_per_second,
                                  convert_to_seconds(kMaxPrediction));
  return static_cast<int64_t>(seconds) * 1s;
}

}  // namespace cidrel
