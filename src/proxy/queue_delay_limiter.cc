#include "proxy/queue_delay_limiter.h"

#include <utility>

namespace cidrel {
namespace {

constexpr Duration kMinSampleDuration = 100ms;
constexpr int64_t kMinSampleWriteCount = 16;
// A sample resets the limit to kMinLimit if more than one in this many writes is redundant.
constexpr int64_t kMaxRedundantShareDivisor = 8;
// Any other sample raises it by this fraction, so that it approaches the clients' timeout.
constexpr int kGrowthDivisor = 8;
// The retries of a failover commit within this time, and need no limit.
constexpr Duration kRedundancyBeforeLimit = 1s;
// Scheduling causes shorter delays without an overload.
constexpr Duration kMinLimit = 20ms;
constexpr Duration kRedundancyExpiry = 5s;

}  // namespace

void QueueDelayLimiter::record_write(MonotonicTime submit_time, Duration queue_delay,
                                     bool is_retry) {
  // The writes from before the last reduction say nothing about the current limit.
  if (limit_ && submit_time < last_redundant_time_) return;
  ++sample_.write_count;
  // No limit would have prevented a retry that waited for less than kMinLimit.
  sample_.redundant_count += is_retry && queue_delay >= kMinLimit ? 1 : 0;
}

void QueueDelayLimiter::update_limit(MonotonicTime now) {
  if (now - last_redundant_time_ > kRedundancyExpiry) {
    first_redundant_time_.reset();
    limit_.reset();
  }
  if (now - sample_.start_time < kMinSampleDuration || sample_.write_count < kMinSampleWriteCount) {
    return;
  }
  const Sample sample = std::exchange(sample_, {.start_time = now});
  if (sample.redundant_count * kMaxRedundantShareDivisor <= sample.write_count) {
    first_redundant_time_.reset();
    if (limit_) *limit_ += *limit_ / kGrowthDivisor;
    return;
  }
  first_redundant_time_ = first_redundant_time_.value_or(now);
  last_redundant_time_ = now;
  if (limit_ || now - *first_redundant_time_ >= kRedundancyBeforeLimit) limit_ = kMinLimit;
}

}  // namespace cidrel
