#pragma once

#include <cstdint>
#include <optional>

#include "base/metrics.h"
#include "protocol/client/submitter.h"
#include "proxy/queue_delay_limiter.h"

namespace cidrel {

// Decides when a proxy submits a batch, and how large it is (journal/flow-control.md). It has two
// controls, and neither delays anything unless a resource is saturated:
//
// - The window bounds the bytes in flight. A loss halves it. Many timeouts reduce it to a minimum,
//   because a submitted command cannot be recalled: once the replicas' queues are longer than the
//   clients' timeouts, they work only for clients that have left, whose retries keep them long.
//   While retries limit the queueing delay, commits that are slower than that limit reduce it too.
// - The spacing is the least time between two batches. Fewer and larger batches relieve whatever
//   limits the packet rate.
class FlowController {
 public:
  explicit FlowController(uint64_t max_window_bytes)
      : max_window_bytes_(max_window_bytes), window_bytes_(max_window_bytes) {}

  // A batch that was sent at `send_time` is lost.
  void record_loss(MonotonicTime now, MonotonicTime send_time, uint64_t pending_bytes);
  // A command that was submitted at `submit_time` has lost its client or reached the request
  // timeout.
  void record_timeout(MonotonicTime now, MonotonicTime arrival_time, MonotonicTime submit_time);
  // A command has been answered while its client was waiting.
  void record_reply() { timeout_share_ -= timeout_share_ * kOutcomeWeight; }
  // A write has committed, `latency` after its arrival. `is_retry`: so has another attempt since
  // then.
  void record_write(MonotonicTime submit_time, Duration latency, bool is_retry);
  void record_commit(uint64_t payload_bytes, Duration latency);
  // Restores a window that has delayed no command for a second. Call it before each decision.
  void update_window(MonotonicTime now, bool has_queued_commands, const SubmitLoad& load);

  // It is kNever until a message changes `load`.
  MonotonicTime get_next_submit_time(const SubmitLoad& load) const;
  // The size at which a batch ends. Its last connection's commands may exceed it.
  uint64_t get_target_batch_bytes() const;
  // The clients that have waited longest would time out before their replies.
  bool prefers_newest_commands() const { return client_timeout_.has_value(); }
  // A new command that has been queued for longer must be refused.
  std::optional<Duration> get_max_queue_delay() const;
  // Execution skips the segments in flight behind a retry, and they would commit again.
  bool allows_dependent_segments() const { return !delay_limiter_.has_redundant_writes(); }
  void report_metrics(MetricSink& sink, const SubmitLoad& load) const;

 private:
  static constexpr double kOutcomeWeight = 1.0 / 16;

  struct CommitSample {
    MonotonicTime start_time;
    uint64_t byte_count = 0;
    std::optional<Duration> min_latency;
  };

  // Shortens the replicas' queues to the limit of `delay_limiter_`.
  void limit_commit_latency(MonotonicTime now);

  const uint64_t max_window_bytes_;
  uint64_t window_bytes_;
  MonotonicTime last_limiting_time_;  // The window was reduced, or delayed a command.
  MonotonicTime last_loss_reduction_time_;
  MonotonicTime last_timeout_reduction_time_;
  double timeout_share_ = 0;  // A moving average over the outcomes of submitted commands.
  std::optional<Duration>
      client_timeout_;  // Set from a reduction by timeouts until the window is restored.
  QueueDelayLimiter delay_limiter_;
  CommitSample commit_sample_;
  Duration commit_latency_{};                    // The minimum of the previous sample.
  std::optional<Duration> base_commit_latency_;  // The minimum of all samples.
  double reference_bytes_per_second_ = 0;  // Averages the samples before the current reductions.
};

}  // namespace cidrel
