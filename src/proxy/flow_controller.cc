#include "proxy/flow_controller.h"

#include <algorithm>
#include <utility>

#include "base/coverage.h"

namespace cidrel {
namespace {

// Scheduling and group commits cause shorter delays without an overload.
constexpr Duration kMinTargetDelay = 20ms;
// A command may wait for 2.5 target delays, and its commit may take 1.5.
constexpr int kTargetDelaysPerRequestTimeout = 8;
// A host that lacks cores adds tens of milliseconds to commits at any load, and a smaller window
// then only lowers the throughput. The queue of a real overload soon exceeds this multiple.
constexpr int kSaturationDelayFactor = 5;
constexpr Duration kSampleDuration = 100ms;
// The queue of a stall grows for a sample or two, while its clients retry.
constexpr int kOverloadSampleCount = 4;
// A queue that loses less than this fraction in a sample would last for seconds.
constexpr uint64_t kMinShrinkageDivisor = 32;
// An overload ends this long after the last refusal, when the refused clients have retried.
constexpr Duration kOverloadExpiry = 500ms;
// Refusals hide the signs of an open loop, and clients that retry them at once would renew them for
// good. So they stop this long after the last sign, and a real overload then shows again.
constexpr Duration kMaxUnverifiedOverload = 2s;
constexpr Duration kProbeDuration = 1s;
constexpr Duration kClientSampleDuration = 500ms;
// Retries multiply the load once they exceed this fraction of the writes.
constexpr uint64_t kRetryShareDivisor = 8;
// Fewer connections may be imports, whose pipelines grow only until backpressure pauses them.
constexpr uint64_t kMinOpenLoopConnectionCount = 16;
// A pool takes another connection for each arrival. A fixed set of clients soon all wait.
constexpr size_t kMinPoolGrowth = 4;
constexpr int kGrowingSampleCount = 3;
// Fewer may be imports that have half-closed their connections.
constexpr uint64_t kMinAbandonmentCount = 4;

// A proxy with commands probes the replicas this often, so a longer pause is a stall of its thread.
constexpr Duration kMaxUpdateInterval = 10ms;

constexpr uint64_t kDatagramPayloadBytes = 1 << 10;
constexpr uint64_t kMaxBatchBytes = 128 << 10;
// At a loss rate of 5%, the second copy of a larger batch often lacks a fragment too.
constexpr uint64_t kLargeBatchBytes = 16 << 10;
constexpr int kStuckBatchLossCount = 5;
constexpr Duration kStuckBatchExpiry = 250ms;
constexpr uint64_t kBatchesPerWindow = 4;
// A long path needs large batches, and its jitter looks like loss. So the window has a minimum that
// grows with the round trip, beyond one that the queue of a switch can explain.
constexpr Duration kMaxQueueRoundTrip = 25ms;
constexpr Duration kRoundTripPerMinWindowByte = 250ns;
// Each reduction for latency adds this, so that the proxies' windows converge.
constexpr uint64_t kWindowIncrementBytes = 4 << 10;
// A latency that outlasts this many reductions is that of the proxy's own link or processor.
constexpr int kMaxReductionCount = 8;
constexpr int kLossySampleCount = 4;
// On a long path, where each reduction takes a round trip, fewer suffice after this time.
constexpr int kMinReductionCount = 3;
constexpr Duration kMaxReductionDuration = 1500ms;
// A path that loses datagrams with less queueing delay is probably not congested.
constexpr Duration kMinCongestedQueueingDelay = 1ms;
// The window grows by this fraction of the committed bytes, and shrinks by the lost bytes. So the
// random loss of up to a fifth of the batches does not starve a proxy. Without recent losses or
// queues, it grows by all committed bytes.
constexpr uint64_t kGrowthDivisor = 4;
constexpr uint64_t kSlowGrowthDivisor = 16;

constexpr std::array<std::string_view, 4> kCauseLabels = {
    R"(cause="no_leader")", R"(cause="max_in_flight")", R"(cause="latency")", R"(cause="loss")"};

// Wake-ups and polling threads cause this much queueing delay at any load.
constexpr Duration kNormalQueueingDelay = 35us;
// A short queue is one of packets, which larger batches shorten. A long one is mostly of bytes, so
// it gets no more than this extra spacing (journal/commit-path.md).
constexpr int kExtraSpacingFactor = 2;
constexpr Duration kMaxExtraSpacing = 300us;
// While commits are later than this, only a few more batches follow in each commit's time. So a
// stall or a saturated replica gets few large batches, which cost less for each command.
constexpr Duration kUnspacedCommitWait = 3ms;
constexpr int kBatchesPerCommitWait = 4;

// A batch is early by at most this many steps, each of at most the spacing. Their product bounds
// the extra wait of a single command after a burst.
constexpr int64_t kMaxAdvanceStepCount = 4;
constexpr Duration kMaxAdvanceStep = 500us;

// A command waits half the spacing. It also saves time in the queues of client sockets, which the
// queueing delay does not include.
Duration compute_queueing_spacing(Duration queueing_delay) {
  const Duration delay = std::max(queueing_delay - kNormalQueueingDelay, 0ns);
  return delay + std::min(kExtraSpacingFactor * delay, kMaxExtraSpacing);
}

uint64_t reduce_size(uint64_t size, uint64_t decrement, uint64_t min_size) {
  return std::min(size, std::max(size, min_size + decrement) - decrement);
}

}  // namespace

FlowController::FlowController(uint64_t max_window_bytes, const ProxyOptions& options,
                               Duration fixed_hold)
    : max_window_bytes_(max_window_bytes),
      max_spacing_(options.max_batch_spacing),
      min_target_delay_(std::max(
          fixed_hold,
          std::min(kMinTargetDelay, options.request_timeout / kTargetDelaysPerRequestTimeout))),
      target_delay_(min_target_delay_),
      window_bytes_(max_window_bytes),
      max_batch_bytes_(kMaxBatchBytes) {}

void FlowController::update_state(MonotonicTime now, const Demand& demand, const SubmitLoad& load) {
  if (block_cause_) blocked_durations_[static_cast<size_t>(*block_cause_)] += now - update_time_;
  delay_end_time_ = exclude_own_stall(now);
  update_time_ = now;
  pending_bytes_ = load.pending_bytes;
  known_position_ = demand.known_position;
  queueing_delay_ = load.queueing_delay;
  has_path_queue_ = load.queueing_delay >
                    kMinCongestedQueueingDelay + load.min_round_trip / 4 + load.reordering_window;
  const uint64_t path_bytes = std::min<uint64_t>(
      {static_cast<uint64_t>(std::max(load.min_round_trip - kMaxQueueRoundTrip, 0ns) /
                             kRoundTripPerMinWindowByte),
       kMaxBatchBytes, max_window_bytes_});
  window_bytes_ = std::max(window_bytes_, path_bytes);
  max_batch_bytes_ = std::max(max_batch_bytes_, path_bytes / kBatchesPerWindow);
  block_cause_.reset();
  if (demand.ready_count > 0 && !load.has_leader) {
    block_cause_ = BlockCause::kNoLeader;
  } else if (demand.ready_count > 0 && is_window_full(load)) {
    block_cause_ = window_bytes_ == max_window_bytes_ ? BlockCause::kMaxInFlight : window_cause_;
    last_block_time_ = now;
  }
  if (now >= queue_sample_.end_time) finish_queue_sample(now, demand);
}

// A refusal costs the proxy almost as much as a commit. If its own lack of processor time reduced
// the window or aged the queue, it would soon do nothing but refuse.
MonotonicTime FlowController::exclude_own_stall(MonotonicTime now) const {
  return std::min(now, update_time_ + kMaxUpdateInterval);
}

// A single batch that never arrives must not stop the other connections until its timeout.
bool FlowController::is_window_full(const SubmitLoad& load) const {
  return load.pending_bytes >= window_bytes_ &&
         (load.pending_count != 1 || update_time_ >= stuck_batch_end_time_);
}

Duration FlowController::get_latency_limit() const {
  // A commit may wait for one flush or resend before its own.
  return is_saturated_ ? get_max_commit_latency()
                       : 2 * target_delay_ + (kSaturationDelayFactor - 2) * min_target_delay_;
}

void FlowController::finish_queue_sample(MonotonicTime now, const Demand& demand) {
  const uint64_t backlog_bytes = demand.backlog_bytes;
  end_overload_if_expired(now);
  // A stall says nothing about the capacity.
  if (!queue_sample_.has_commit) return;
  const QueueSample sample =
      std::exchange(queue_sample_, {.end_time = now + std::max(kSampleDuration, 2 * target_delay_),
                                    .first_backlog_bytes = backlog_bytes,
                                    .first_position = known_position_});
  evaluate_client_sample(now, demand.ready_count);
  if (sample.excess_delay <= 0ns && reduction_.sample_count == 0) {
    standing_sample_count_ = 0;
    backlog_start_position_ = sample.first_position;
  } else if (backlog_bytes + backlog_bytes / kMinShrinkageDivisor < sample.first_backlog_bytes) {
    standing_sample_count_ = std::max(standing_sample_count_ - 1, 0);
  } else {
    standing_sample_count_ = std::min(standing_sample_count_ + 1, kOverloadSampleCount);
    const bool is_standing =
        standing_sample_count_ == kOverloadSampleCount || now < probe_end_time_;
    // Until a reduction has lowered the latency, the reduced window may be the backlog's only
    // cause.
    const bool is_unconfirmed =
        now >= probe_end_time_ && reduction_.sample_count > 0 && !reduction_.has_halved_latency;
    if (!is_standing || is_unconfirmed || now >= open_loop_end_time_) return;
    CIDREL_PROBE("proxy.admission_limited");
    standing_sample_count_ = 0;
    is_overloaded_ = true;
    last_refusal_time_ = now;
  }
}

void FlowController::evaluate_client_sample(MonotonicTime now, size_t ready_count) {
  const size_t previous_count = std::exchange(last_ready_count_, ready_count);
  const bool has_grown =
      ready_count >=
      previous_count + std::max(kMinPoolGrowth, previous_count / kMinShrinkageDivisor);
  growing_sample_count_ = has_grown ? growing_sample_count_ + 1 : 0;
  const bool has_abandonments =
      client_sample_.abandonment_count >= kMinAbandonmentCount &&
      client_sample_.abandonment_count * kRetryShareDivisor > client_sample_.write_count;
  has_retries_ = client_sample_.retry_count * kRetryShareDivisor > client_sample_.write_count;
  if (has_retries_ || has_abandonments || growing_sample_count_ >= kGrowingSampleCount ||
      client_sample_.open_loop_connection_count >= kMinOpenLoopConnectionCount) {
    open_loop_end_time_ = now + kClientSampleDuration;
  }
  if (now - client_sample_.start_time >= kClientSampleDuration) client_sample_ = {now};
}

void FlowController::end_overload_if_expired(MonotonicTime now) {
  if (now - last_refusal_time_ > kOverloadExpiry + 2 * target_delay_) is_overloaded_ = false;
  if (is_overloaded_ &&
      now + kClientSampleDuration > open_loop_end_time_ + kMaxUnverifiedOverload) {
    is_overloaded_ = false;
    probe_end_time_ = now + kProbeDuration;
  }
}

void FlowController::record_abandonment(Duration age) {
  if (age > kStandingDelayFactor * target_delay_) ++client_sample_.abandonment_count;
}

void FlowController::record_open_loop_wait(MonotonicTime& counted_time) {
  if (std::exchange(counted_time, update_time_) < client_sample_.start_time) {
    ++client_sample_.open_loop_connection_count;
  }
}

void FlowController::record_queue_delay(Duration delay) {
  queue_sample_.excess_delay += delay - kStandingDelayFactor * target_delay_;
}

void FlowController::record_refusal(MonotonicTime now) { last_refusal_time_ = now; }

void FlowController::record_submission(bool is_batch_full, Duration commit_wait) {
  const Duration spacing = std::max(compute_queueing_spacing(queueing_delay_),
                                    (commit_wait - kUnspacedCommitWait) / kBatchesPerCommitWait);
  spacing_ = is_batch_full ? 0ns : std::min(spacing, max_spacing_);
  advance_step_ =
      std::min({spacing_, kMaxAdvanceStep, (max_spacing_ - spacing_) / kMaxAdvanceStepCount});
  due_time_ =
      std::clamp(due_time_, update_time_, update_time_ + kMaxAdvanceStepCount * advance_step_) +
      spacing_;
}

void FlowController::record_commit(MonotonicTime now, MonotonicTime submit_time,
                                   uint64_t payload_bytes, uint64_t pending_bytes) {
  // The wait for the end of a stall is no sign of a queue. A reduction may look like a stall.
  const MonotonicTime wait_start_time =
      std::max(std::exchange(last_commit_time_, now), submit_time);
  if (now - wait_start_time > kSampleDuration + target_delay_ && reduction_.sample_count == 0) {
    stall_end_time_ = now;
  }
  const Duration latency =
      std::max(exclude_own_stall(now) - std::max(submit_time, stall_end_time_), 0ns);
  queue_sample_.has_commit = true;
  max_batch_bytes_ =
      std::min(max_batch_bytes_ + payload_bytes / kSlowGrowthDivisor, kMaxBatchBytes);
  if (latency <= get_latency_limit()) {
    const bool has_headroom =
        (!is_saturated_ || latency <= target_delay_ / 2) && now - last_loss_time_ > kSampleDuration;
    const bool is_near_limit = is_saturated_ && latency > target_delay_ * 9 / 8;
    const uint64_t divisor = has_headroom ? 1 : is_near_limit ? kSlowGrowthDivisor : kGrowthDivisor;
    window_bytes_ = std::min(window_bytes_ + payload_bytes / divisor, max_window_bytes_);
  }

  CommitSample& sample = commit_sample_;
  if (submit_time < sample.min_submit_time) return;
  if (sample.end_time == kNever) {
    sample.end_time = now + kSampleDuration;
    sample.first_position = known_position_;
  }
  sample.min_total_latency = std::min(sample.min_total_latency, now - submit_time);
  if (latency <= sample.min_latency) {
    sample.min_latency = latency;
    sample.pending_bytes = pending_bytes;
  }
  if (now >= sample.end_time) finish_commit_sample(now);
}

void FlowController::record_resent_commit(MonotonicTime now, uint64_t payload_bytes) {
  last_commit_time_ = now;
  queue_sample_.has_commit = true;
  window_bytes_ = std::min(window_bytes_ + payload_bytes / kGrowthDivisor, max_window_bytes_);
}

// All proxies see the same queues, so they reduce their windows together, to 3/4 of what commits in
// the target delay. If that is too high an estimate of the latency without queues, it then falls.
void FlowController::finish_commit_sample(MonotonicTime now) {
  const CommitSample sample = std::exchange(commit_sample_, {});
  if (sample.min_latency <= get_latency_limit()) {
    if (now - last_block_time_ > kOverloadExpiry) is_saturated_ = false;
    target_delay_ = std::clamp(sample.min_total_latency,
                               std::max(min_target_delay_, target_delay_ / 2), target_delay_);
    reduction_ = {};
    lossy_sample_count_ = 0;
    return;
  }
  // The few batches of a sample that were not lost may all have waited for a lost one.
  const bool has_random_loss = !has_path_queue_ && now - last_loss_time_ < 2 * kSampleDuration;
  if (!is_saturated_ && has_random_loss && ++lossy_sample_count_ < kLossySampleCount) return;
  const double writes_per_second =
      static_cast<double>(std::max(known_position_, sample.first_position) -
                          sample.first_position) /
      convert_to_seconds(now - sample.end_time + kSampleDuration);
  if (reduction_.sample_count++ == 0) {
    reduction_ = {.sample_count = 1,
                  .min_latency = sample.min_latency,
                  .first_latency = sample.min_latency,
                  .pending_bytes = sample.pending_bytes,
                  .writes_per_second = writes_per_second,
                  .start_time = now};
  }
  reduction_.min_latency = std::min(reduction_.min_latency, sample.min_latency);
  reduction_.max_latency = std::max(reduction_.max_latency, sample.min_latency);
  reduction_.has_halved_latency |= sample.min_latency < reduction_.max_latency / 2;
  // A reduction also has no effect on a queue that other proxies fill, but then the cluster's rate
  // stays. Taking that queue for a slow disk would let the proxies raise each other's targets.
  const bool is_cluster_starved = writes_per_second < reduction_.writes_per_second * 2 / 3 &&
                                  reduction_.min_latency > reduction_.first_latency / 2;
  const bool is_overdue = !reduction_.has_halved_latency &&
                          reduction_.sample_count >= kMinReductionCount &&
                          now - reduction_.start_time > kMaxReductionDuration;
  if (is_cluster_starved || is_overdue || reduction_.sample_count == kMaxReductionCount) {
    CIDREL_PROBE("proxy.window_restored");
    is_saturated_ = false;
    if (!reduction_.has_halved_latency) standing_sample_count_ = 0;
    target_delay_ = reduction_.min_latency;
    window_bytes_ = std::clamp(reduction_.pending_bytes, window_bytes_, max_window_bytes_);
    reduction_ = {};
    return;
  }
  CIDREL_PROBE("proxy.window_reduced");
  is_saturated_ = true;
  const double factor =
      convert_to_seconds(target_delay_ * 3 / 4) / convert_to_seconds(sample.min_latency);
  const auto bytes = static_cast<uint64_t>(factor * static_cast<double>(sample.pending_bytes));
  window_bytes_ = std::min(window_bytes_, bytes + kWindowIncrementBytes);
  window_cause_ = BlockCause::kLatency;
  commit_sample_.min_submit_time = reduction_time_ = now;
  min_window_bytes_ = window_bytes_;
}

void FlowController::record_loss(MonotonicTime now, MonotonicTime send_time, uint64_t payload_bytes,
                                 int loss_count) {
  last_loss_time_ = now;
  if (loss_count >= kStuckBatchLossCount) stuck_batch_end_time_ = now + kStuckBatchExpiry;
  // Random loss hits most large batches once, and their resends then add the missing fragments. So
  // only a repeated loss shows that much of a batch was dropped.
  const int max_random_loss_count = payload_bytes > kLargeBatchBytes ? 2 : 1;
  if (send_time >= reduction_time_) {
    // A congestion would have no effect on a window that is mostly unused. Commands that are too
    // large for smaller batches need room for a few of them.
    if (has_path_queue_ || loss_count > max_random_loss_count) {
      const uint64_t room_bytes =
          std::clamp(kBatchesPerWindow * payload_bytes, kMaxBatchBytes, 2 * kMaxBatchBytes);
      window_bytes_ = std::min(window_bytes_, std::max(pending_bytes_, room_bytes));
    }
    min_window_bytes_ = std::max(window_bytes_ / 2, kDatagramPayloadBytes);
    reduction_time_ = now;
  }
  const uint64_t lost_bytes = loss_count > max_random_loss_count ? payload_bytes
                              : has_path_queue_
                                  ? std::min(payload_bytes, 2 * kDatagramPayloadBytes)
                                  : std::min(payload_bytes, kDatagramPayloadBytes) / 2;
  window_bytes_ = reduce_size(window_bytes_, lost_bytes, min_window_bytes_);
  // A batch arrives only once each of its datagrams has.
  max_batch_bytes_ = reduce_size(max_batch_bytes_, payload_bytes / 2,
                                 std::max(payload_bytes / 2, kDatagramPayloadBytes));
  window_cause_ = BlockCause::kLoss;
}

MonotonicTime FlowController::get_next_submit_time(const SubmitLoad& load,
                                                   size_t ready_count) const {
  if (get_spacing_end_time(load) == kNever) return kNever;
  const int64_t step_count =
      std::clamp<int64_t>(static_cast<int64_t>(ready_count) - 1, 0, kMaxAdvanceStepCount);
  return due_time_ - step_count * advance_step_;
}

MonotonicTime FlowController::get_spacing_end_time(const SubmitLoad& load) const {
  if (!load.has_leader || is_window_full(load)) return kNever;
  return load.last_submit_time + spacing_;
}

uint64_t FlowController::get_target_batch_bytes() const {
  return std::clamp(window_bytes_ / kBatchesPerWindow, kDatagramPayloadBytes, max_batch_bytes_);
}

void FlowController::report_metrics(MetricSink& sink) const {
  sink.add_gauge({"proxy_window_bytes", "Bound on the batches in flight."},
                 static_cast<double>(window_bytes_));
  sink.add_gauge({"proxy_target_delay_seconds", "Queueing delay that an overloaded proxy allows."},
                 convert_to_seconds(target_delay_));
  sink.add_gauge(
      {"proxy_admission_limited", "1 while the proxy refuses commands that have waited."},
      is_overloaded_ ? 1 : 0);
  for (size_t index = 0; index < kCauseLabels.size(); ++index) {
    sink.add_duration_counter(
        {"admission_blocked_seconds_total",
         "Time in which the proxy could not submit its queued commands.", kCauseLabels[index]},
        blocked_durations_[index]);
  }
  sink.add_gauge({"proxy_batch_spacing_seconds", "Least mean time between two batches."},
                 convert_to_seconds(spacing_));
}

}  // namespace cidrel
