#include "base/completion_estimator.h"

#include <fmt/format.h>

#include <algorithm>

namespace cidrel {

void CompletionEstimator::record_amount(MonotonicTime now, uint64_t remaining_amount) {
  const bool has_grown = remaining_amount > newest_.amount;
  newest_ = {now, remaining_amount};
  if (has_grown) oldest_ = middle_ = newest_;
  if (now - middle_.time < 5s) return;
  oldest_ = middle_;
  middle_ = newest_;
}

std::optional<Duration> CompletionEstimator::estimate_remaining_time() const {
  const Duration elapsed_time = newest_.time - oldest_.time;
  if (elapsed_time < 1s || newest_.amount == 0 || newest_.amount == oldest_.amount)
    return std::nullopt;
  const std::chrono::duration<double> remaining_time =
      elapsed_time *
      (static_cast<double>(newest_.amount) / static_cast<double>(oldest_.amount - newest_.amount));
  return std::chrono::duration_cast<Duration>(
      std::min<std::chrono::duration<double>>(remaining_time, 10'000h));
}

std::string format_remaining_time(std::optional<Duration> remaining_time) {
  if (!remaining_time) return {};
  if (*remaining_time >= 2h)
    return fmt::format(", about {} h left", (*remaining_time + 30min) / 1h);
  if (*remaining_time >= 2min)
    return fmt::format(", about {} min left", (*remaining_time + 30s) / 1min);
  return fmt::format(", about {} s left",
                     std::chrono::ceil<std::chrono::seconds>(*remaining_time).count());
}

}  // namespace cidrel
