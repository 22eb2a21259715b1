#pragma once

#include <array>
#include <cstdint>
#include <optional>

#include "base/metrics.h"
#include "config/proxy_options.h"
#include "protocol/client/submitter.h"

namespace cidrel {

// A proxy's admission and congestion control (journal/flow-control.md). It delays and refuses
// nothing unless a resource is saturated. Its limits are multiples of one *target delay*: 20 ms, or
// the latency of a commit without queues if that is longer.
//
// - The window bounds the bytes in flight, so that a backlog waits in the proxy, where it can be
//   refused. Commits raise it, losses lower it, and a standing commit latency resets it. That takes
//   five target delays at first, and 1.5 while the cluster remains *saturated*.
// - The proxy is *overloaded* once its backlog is old and does not shrink although batches commit,
//   and its clients ignore backpressure: they retry or abandon late commands, ever more
//   connections wait, or many keep lengthening their pipelines. It then refuses the commands that
//   have waited for the target delay. So the backlog of a stall is served, and no queue stays long
//   enough for retries to multiply the load. Refusals alone sustain that state for only 2 s.
class FlowController {
 public:
  struct Demand {
    uint64_t backlog_bytes = 0;  // Of the commands that are queued or in flight.
    size_t ready_count = 0;      // Of the connections whose commands wait for their turn.
    Position known_position;     // It grows with the writes of all proxies.
  };

  // No window shortens a commit below `fixed_hold`.
  FlowController(uint64_t max_window_bytes, const ProxyOptions& options, Duration fixed_hold = {});

  // Call it before each decision.
  void update_state(MonotonicTime now, const Demand& demand, const SubmitLoad& load);
  // A command has left the queue after `delay`.
  void record_queue_delay(Duration delay);
  // `commit_wait` is the age of the oldest batch that follows the newest committed one.
  void record_submission(bool is_batch_full, Duration commit_wait);
  // `pending_bytes` were in flight just after the batch's submission.
  void record_commit(MonotonicTime now, MonotonicTime submit_time, uint64_t payload_bytes,
                     uint64_t pending_bytes);
  // The same for a batch that was lost before, whose latency is not that of the queues.
  void record_resent_commit(MonotonicTime now, uint64_t payload_bytes);
  // `loss_count` includes the losses of the batch's earlier copies.
  void record_loss(MonotonicTime now, MonotonicTime send_time, uint64_t payload_bytes,
                   int loss_count);
  void record_refusal(MonotonicTime now);
  // A client has closed its connection while a command of `age` was unanswered.
  void record_abandonment(Duration age);
  // The write has committed at `position`, in a batch that was built at `known_position`.
  void record_write(Position position, Position known_position) {
    ++client_sample_.write_count;
    if (position <= known_position && position > backlog_start_position_)
      ++client_sample_.retry_count;
  }
  // A command of an open-loop connection has waited for over the target delay. `counted_time`
  // belongs to that connection, so that it counts once in a sample.
  void record_open_loop_wait(MonotonicTime& counted_time);

  // These are kNever until a message changes `load`. Batches are one spacing apart on average. One
  // with many ready connections leaves earlier, and the next one repays that time
  // (journal/batch-threshold.md).
  MonotonicTime get_next_submit_time(const SubmitLoad& load, size_t ready_count) const;
  MonotonicTime get_spacing_end_time(const SubmitLoad& load) const;
  uint64_t get_window_bytes() const { return window_bytes_; }
  // The size at which a batch ends. Its last command may exceed it.
  uint64_t get_target_batch_bytes() const;
  Duration get_target_delay() const { return target_delay_; }
  Duration get_max_commit_latency() const { return target_delay_ * 3 / 2; }
  // The time of update_state(), less a stall of this thread just before it.
  MonotonicTime get_delay_end_time() const { return delay_end_time_; }
  bool is_overloaded() const { return is_overloaded_; }
  // Whether many recent writes were retries of writes that had committed.
  bool has_retries() const { return has_retries_; }
  void report_metrics(MetricSink& sink) const;

 private:
  // A mean queueing delay above this multiple of the target delay is a standing one.
  static constexpr int kStandingDelayFactor = 2;

  enum class BlockCause : uint8_t { kNoLeader, kMaxInFlight, kLatency, kLoss };

  // The fastest of the batches that commit in one period.
  struct CommitSample {
    MonotonicTime min_submit_time;  // Earlier batches do not show the effect of a reduction.
    MonotonicTime end_time = kNever;
    Duration min_latency = Duration::max();
    Duration min_total_latency = Duration::max();  // With the stalls that `min_latency` omits.
    uint64_t pending_bytes = 0;
    Position first_position;
  };
  // Consecutive samples that have each reduced the window.
  struct Reduction {
    int sample_count = 0;
    Duration min_latency{};
    Duration max_latency{};
    bool has_halved_latency = false;  // So there was a queue.
    // These are of the first sample.
    Duration first_latency{};
    uint64_t pending_bytes = 0;
    double writes_per_second = 0;
    MonotonicTime start_time;
  };
  struct QueueSample {
    MonotonicTime end_time;
    uint64_t first_backlog_bytes = 0;
    Duration excess_delay{};  // Positive if the delay is a standing one.
    bool has_commit = false;
    Position first_position;
  };
  // The signs of clients that ignore backpressure.
  struct ClientSample {
    MonotonicTime start_time;
    uint64_t write_count = 0;
    uint64_t retry_count = 0;
    uint64_t abandonment_count = 0;
    uint64_t open_loop_connection_count = 0;
  };

  MonotonicTime exclude_own_stall(MonotonicTime now) const;
  bool is_window_full(const SubmitLoad& load) const;
  Duration get_latency_limit() const;
  void finish_commit_sample(MonotonicTime now);
  void finish_queue_sample(MonotonicTime now, const Demand& demand);
  void evaluate_client_sample(MonotonicTime now, size_t ready_count);
  void end_overload_if_expired(MonotonicTime now);

  const uint64_t max_window_bytes_;
  const Duration max_spacing_;
  const Duration min_target_delay_;
  Duration target_delay_;
  uint64_t window_bytes_;
  uint64_t max_batch_bytes_;
  bool is_saturated_ = false;
  bool is_overloaded_ = false;
  bool has_retries_ = false;
  bool has_path_queue_ = false;
  BlockCause window_cause_ = BlockCause::kMaxInFlight;  // Of the last reduction.
  std::optional<BlockCause> block_cause_;               // Since `update_time_`.
  int standing_sample_count_ = 0;
  int lossy_sample_count_ = 0;  // Consecutive slow commit samples beside random losses.
  MonotonicTime update_time_;
  MonotonicTime delay_end_time_;
  uint64_t pending_bytes_ = 0;  // At `update_time_`.
  Duration queueing_delay_{};   // At `update_time_`.
  Duration spacing_{};          // After the last batch.
  Duration advance_step_{};     // For each ready connection beyond the first.
  MonotonicTime due_time_;      // Of the next batch, if one connection is ready.
  CommitSample commit_sample_;
  QueueSample queue_sample_;
  ClientSample client_sample_;
  size_t last_ready_count_ = 0;   // At the end of the last queue sample.
  int growing_sample_count_ = 0;  // Consecutive ones, each with more ready connections.
  // The duplicate of an earlier write, as in an import that is repeated, is no effect of a queue.
  Position backlog_start_position_;
  // Until then, the clients are taken to ignore backpressure.
  MonotonicTime open_loop_end_time_;
  // Until then, one standing sample restores an overload that ended while commands were refused.
  MonotonicTime probe_end_time_;
  Reduction reduction_;
  // The losses of batches that were sent before `reduction_time_` leave `min_window_bytes_`. So
  // those of one round trip at most halve the window.
  MonotonicTime reduction_time_;
  uint64_t min_window_bytes_ = 0;
  Position known_position_;
  MonotonicTime last_commit_time_;
  MonotonicTime last_loss_time_;
  MonotonicTime stuck_batch_end_time_;  // Shortly after a batch was lost many times.
  MonotonicTime last_block_time_;
  MonotonicTime stall_end_time_;
  MonotonicTime last_refusal_time_;
  std::array<Duration, 4> blocked_durations_{};  // Indexed by BlockCause.
};

}  // namespace cidrel
