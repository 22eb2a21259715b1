#include "proxy/flow_controller.h"

#include <algorithm>

#include "base/coverage.h"

namespace cidrel {
namespace {

// Random loss must not starve a proxy. This is 14 ms of the busiest proxy's peak load.
constexpr uint64_t kMinWindowBytesAfterLoss = 128 << 10;
constexpr uint64_t kWindowBytesAfterTimeouts = 4 << 10;
// A client that closes sooner has half-closed after its last command, or expects no reply.
constexpr Duration kMinClientTimeout = 10ms;
constexpr double kMaxTimeoutShare = 0.25;
// The window grows by this fraction of the committed bytes.
constexpr uint64_t kGrowthDivisor = 8;
// It doubles in each round trip while commits take less than this fraction of the clients' timeout.
constexpr int kFastGrowthLatencyDivisor = 4;
constexpr Duration kReductionExpiry = 1s;
constexpr Duration kMinCommitSampleDuration = 50ms;
constexpr double kRateSampleWeight = 0.25;
constexpr uint64_t kMinWindowBytesAfterRetries = 16 << 10;
// A batch arrives only once each of its datagrams has, and several small ones recover at once.
constexpr uint64_t kBatchesPerReducedWindow = 4;

// Wake-ups and polling threads cause this much queueing delay at any load.
constexpr Duration kNormalQueueingDelay = 35us;
// A short queue is one of packets, which larger batches shorten. A long one is mostly of bytes, so
// it gets no more than this extra spacing (journal/commit-path.md).
constexpr int kExtraSpacingFactor = 2;
constexpr Duration kMaxExtraSpacing = 300us;
constexpr Duration kMaxQueueingSpacing = 5ms;
// Beyond this many batches in flight, the cluster is stalled or far away. A stall yields no sample
// of the queueing delay, and its backlog should consist of few large batches too.
constexpr int64_t kUnspacedBatchCount = 32;
constexpr Duration kSpacingPerPendingBatch = 4us;
constexpr Duration kMaxBacklogSpacing = 1ms;

// A command waits half the spacing. It also saves time in the queues of client sockets, which the
// queueing delay does not include.
Duration compute_spacing(const SubmitLoad& load) {
  const int64_t excess_count = static_cast<int64_t>(load.pending_count) - kUnspacedBatchCount;
  const Duration delay = std::max(load.queueing_delay - kNormalQueueingDelay, 0ns);
  const Duration extra_spacing = std::min(kExtraSpacingFactor * delay, kMaxExtraSpacing);
  return std::min(delay + extra_spacing, kMaxQueueingSpacing) +
         std::clamp(excess_count * kSpacingPerPendingBatch, 0ns, kMaxBacklogSpacing);
}

}  // namespace

void FlowController::record_loss(MonotonicTime now, MonotonicTime send_time,
                                 uint64_t pending_bytes) {
  // The losses of one round trip halve the window once.
  if (send_time < last_loss_reduction_time_) return;
  CIDREL_PROBE("proxy.window_halved");
  window_bytes_ = std::min(window_bytes_, std::max(std::min(window_bytes_, pending_bytes) / 2,
                                                   kMinWindowBytesAfterLoss));
  last_loss_reduction_time_ = now;
  // Steady loss must not prolong the preference for new commands.
  if (!client_timeout_) last_limiting_time_ = now;
}

void FlowController::record_timeout(MonotonicTime now, MonotonicTime arrival_time,
                                    MonotonicTime submit_time) {
  if (now - arrival_time < kMinClientTimeout) return;
  timeout_share_ += (1 - timeout_share_) * kOutcomeWeight;
  // The commands from before the last reduction say nothing about the current window.
  if (timeout_share_ <= kMaxTimeoutShare || submit_time <= last_timeout_reduction_time_) return;
  CIDREL_PROBE("proxy.admission_limited");
  window_bytes_ = std::min(window_bytes_, kWindowBytesAfterTimeouts);
  client_timeout_ = now - arrival_time;
  last_timeout_reduction_time_ = last_limiting_time_ = now;
}

void FlowController::record_write(MonotonicTime submit_time, Duration latency, bool is_retry) {
  // Without any queue, a write may wait for its predecessor's commit and for its own.
  const Duration queue_delay = latency - 2 * base_commit_latency_.value_or(latency);
  delay_limiter_.record_write(submit_time, queue_delay, is_retry);
}

void FlowController::record_commit(uint64_t payload_bytes, Duration latency) {
  commit_sample_.byte_count += payload_bytes;
  commit_sample_.min_latency = std::min(commit_sample_.min_latency.value_or(latency), latency);
  const bool is_fast = client_timeout_ && latency < *client_timeout_ / kFastGrowthLatencyDivisor;
  window_bytes_ =
      std::min(window_bytes_ + payload_bytes / (is_fast ? 1 : kGrowthDivisor), max_window_bytes_);
}

// A pipelined command may have to wait for its predecessor's commit.
std::optional<Duration> FlowController::get_max_queue_delay() const {
  const std::optional<Duration> limit = delay_limiter_.get_limit();
  return limit ? std::optional(*limit + commit_latency_) : std::nullopt;
}

void FlowController::limit_commit_latency(MonotonicTime now) {
  // A reduction takes effect after one commit.
  const Duration duration = now - commit_sample_.start_time;
  if (!commit_sample_.min_latency ||
      duration < kMinCommitSampleDuration + *commit_sample_.min_latency) {
    return;
  }
  const CommitSample sample = std::exchange(commit_sample_, {.start_time = now});
  commit_latency_ = *sample.min_latency;
  base_commit_latency_ = std::min(base_commit_latency_.value_or(commit_latency_), commit_latency_);
  const Duration max_latency =
      std::max(delay_limiter_.get_limit().value_or(commit_latency_), 2 * *base_commit_latency_);
  if (commit_latency_ <= max_latency || window_bytes_ == max_window_bytes_) {
    const double rate = static_cast<double>(sample.byte_count) / convert_to_seconds(duration);
    reference_bytes_per_second_ += (rate - reference_bytes_per_second_) * kRateSampleWeight;
  }
  if (commit_latency_ <= max_latency) return;
  // The latency may be that of a slow disk or link, which a smaller window does not lower. So the
  // window always allows half of the earlier rate. A queue still drains if all proxies do that.
  const auto half_rate_bytes =
      static_cast<uint64_t>(reference_bytes_per_second_ / 2 * convert_to_seconds(commit_latency_));
  const uint64_t scaled_bytes = window_bytes_ * (100 * max_latency / commit_latency_) / 100;
  window_bytes_ = std::min(window_bytes_,
                           std::max({scaled_bytes, half_rate_bytes, kMinWindowBytesAfterRetries}));
  last_limiting_time_ = now;
}

void FlowController::update_window(MonotonicTime now, bool has_queued_commands,
                                   const SubmitLoad& load) {
  delay_limiter_.update_limit(now);
  limit_commit_latency(now);
  if (window_bytes_ == max_window_bytes_ && !client_timeout_) return;
  if (has_queued_commands && load.pending_bytes >= window_bytes_) last_limiting_time_ = now;
  if (now - last_limiting_time_ <= kReductionExpiry) return;
  CIDREL_PROBE("proxy.window_restored");
  window_bytes_ = max_window_bytes_;
  client_timeout_.reset();
}

MonotonicTime FlowController::get_next_submit_time(const SubmitLoad& load) const {
  if (!load.has_leader || load.pending_bytes >= window_bytes_) return kNever;
  return load.last_submit_time + compute_spacing(load);
}

uint64_t FlowController::get_target_batch_bytes() const {
  const bool is_reduced =
      window_bytes_ < max_window_bytes_ || client_timeout_ || delay_limiter_.get_limit();
  return is_reduced ? window_bytes_ / kBatchesPerReducedWindow : kMaxPayloadBytes;
}

void FlowController::report_metrics(MetricSink& sink, const SubmitLoad& load) const {
  sink.add_gauge({"proxy_window_bytes", "Bound on the batches in flight."},
                 static_cast<double>(window_bytes_));
  sink.add_gauge({"proxy_admission_limited",
                  "1 while timeouts or retries have made the proxy limit the commands in flight."},
                 prefers_newest_commands() || get_max_queue_delay() ? 1 : 0);
  sink.add_gauge({"proxy_batch_spacing_seconds", "Least time between two batches."},
                 convert_to_seconds(compute_spacing(load)));
}

}  // namespace cidrel
