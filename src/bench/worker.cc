#include "bench/worker.h"

#include <poll.h>
#include <sched.h>
#include <sys/prctl.h>

#include <queue>

#include "bench/attempt_record.h"
#include "bench/batch_sources.h"
#include "bench/connection_pool.h"
#include "bench/quorum_floor.h"
#include "check/resp.h"
#include "clock/software_clock.h"

namespace cidrel::bench {
namespace {

constexpr Duration kMaintenanceInterval = 5ms;
// A write of this size to the pipe takes about as long as a send.
constexpr size_t kRecordFlushBytes = 4096;
constexpr size_t kMaxUnflushedRecordBytes = size_t{1} << 30;
constexpr size_t kMaxBacklogCommands = 200'000;
constexpr size_t kMaxBacklogBytes = size_t{256} << 20;
// Fewer than the replies that an iteration reads. Otherwise a saturated worker would keep its
// schedule, and the wait of its unread replies would count as the cluster's latency.
constexpr size_t kMaxSendsPerIteration = 8;
constexpr Duration kFirstRetryDelay = 2ms;
constexpr uint32_t kMaxRetryDoublings = 8;
constexpr int64_t kMaxEarlyRetryFactor = 10;

class Worker final : ReplyListener {
 public:
  Worker(const LoadPlan& plan, size_t index, const WorkerControl& control, int pipe)
      : plan_(plan),
        control_(control),
        pipe_(pipe),
        random_(compute_checksum(encode_values(plan.phase, index), plan.run_seed)),
        workload_(plan.workload, plan.run_seed, random_.draw_bits(), plan.funded),
        share_(compute_worker_share(plan, index)),
        max_backlog_(
            std::min(kMaxBacklogCommands, kMaxBacklogBytes / (plan.workload.command_bytes + 1))),
        next_preload_index_(index) {}

  void run() {
    Status status = open_connections();
    if (status) status = generate_load();
    if (!status)
      append_record(records_, {.type = RecordType::kFailure}, status.get_error().message);
    for (flush_records(); !records_.empty(); flush_records()) {
      pollfd writable{.fd = pipe_, .events = POLLOUT};
      ::poll(&writable, 1, -1);
    }
  }

 private:
  // Shared by the attempts of a command that is retried early.
  struct SharedOutcome {
    bool is_decided = false;
    bool has_failed = false;
  };
  // A command from its scheduled send to its last attempt.
  struct PendingCommand {
    AttemptRecord record;
    uint32_t connection_index = 0;
    uint16_t failure_count = 0;
    bool is_answered = false;
    bool has_successor = false;  // An early retry of this attempt has been scheduled.
    std::shared_ptr<SharedOutcome> outcome;

    bool is_decided() const { return outcome && outcome->is_decided; }
  };
  struct Retry {
    MonotonicTime time;
    PendingCommand command;
    bool operator<(const Retry& other) const { return time > other.time; }
  };

  Result<std::unique_ptr<RequestChannel>> create_channel() {
    if (plan_.protocol == LoadProtocol::kBatches) return create_batch_sources(plan_, share_, *this);
    if (plan_.protocol == LoadProtocol::kQuorumFloor)
      return connect_quorum_floor(plan_.endpoints, *this);
    return std::unique_ptr<RequestChannel>(new ConnectionPool(plan_, share_, *this));
  }

  Status open_connections() {
    CIDREL_ASSIGN_OR_RETURN(channel_, create_channel());
    const MonotonicTime start = read_monotonic_time();
    for (MonotonicTime now = start; !channel_->has_tried_all(); now = read_monotonic_time()) {
      if (plan_.tolerates_unavailability && now - start > plan_.client_timeout) break;
      channel_->run_maintenance(now);
      channel_->poll(1ms);
      if (channel_->get_first_error() && !plan_.tolerates_unavailability) {
        return *channel_->get_first_error();
      }
    }
    if (channel_->get_first_error() && !channel_->draw_route(kNoProxy))
      return *channel_->get_first_error();
    append_record(records_, {.type = RecordType::kReady});
    flush_records();
    while (control_.start_time.load() == MonotonicTime()) channel_->poll(1ms);
    return {};
  }

  Status generate_load() {
    step_end_ = control_.start_time;
    next_arrival_ = step_end_;
    schedule_arrival();
    MonotonicTime next_maintenance;
    while (next_arrival_ != kNever || backlog_count_ > 0 || !in_flight_.empty()) {
      const MonotonicTime now = read_monotonic_time();
      if (send_due_commands(now)) channel_->flush();
      if (now >= next_maintenance) {
        CIDREL_RETURN_IF_ERROR(run_maintenance(now));
        next_maintenance = now + kMaintenanceInterval;
      }
      MonotonicTime wake_time = next_maintenance;
      if (!is_window_full()) wake_time = std::min(wake_time, next_arrival_);
      if (!retries_.empty()) wake_time = std::min(wake_time, retries_.top().time);
      const Duration timeout =
          plan_.spins ? 0ns : std::max<Duration>(wake_time - read_monotonic_time(), 0ns);
      if (!channel_->poll(timeout) && plan_.spins && now < wake_time) ::sched_yield();
      if (records_.size() >= flush_threshold_) flush_records();
    }
    const MonotonicTime now = read_monotonic_time();
    append_record(
        records_,
        {.type = RecordType::kProgress, .is_final = true, .send_time = now, .receive_time = now});
    return {};
  }

  bool is_closed_loop() const { return rate_ == 0; }

  bool is_window_full() const {
    const size_t window = std::min(share_.active_count * plan_.pipeline_depth, max_backlog_);
    return is_closed_loop() &&
           (control_.is_paused ||
            (backlog_count_ > 0 && backlog_count_ + plan_.pipeline_depth > window));
  }

  // Advances `next_arrival_`. Poisson arrivals are memoryless, so a step redraws at its start.
  void schedule_arrival() {
    while (true) {
      if (!is_closed_loop()) {
        const double mean_gap_ns =
            1e9 * static_cast<double>(plan_.pipeline_depth) / (rate_ * share_.rate_share);
        next_arrival_ += Duration(std::llround(random_.draw_exponential(mean_gap_ns)));
      }
      if (next_arrival_ < step_end_) return;
      if (next_step_index_ == plan_.steps.size()) return stop_arrivals();
      const RateStep& step = plan_.steps[next_step_index_++];
      next_arrival_ = step_end_;
      step_end_ += step.duration;
      rate_ = step.rate;
    }
  }

  void stop_arrivals() {
    next_arrival_ = kNever;
    drain_deadline_ = std::min(drain_deadline_, read_monotonic_time() + plan_.client_timeout);
  }

  bool send_due_commands(MonotonicTime now) {
    size_t count = 0;
    for (; count < kMaxSendsPerIteration && next_arrival_ <= now && !is_window_full(); ++count) {
      if (is_closed_loop()) next_arrival_ = now;
      send_burst(now);
      if (next_arrival_ != kNever) schedule_arrival();
    }
    for (; count < 2 * kMaxSendsPerIteration && !retries_.empty() && retries_.top().time <= now;
         ++count) {
      const PendingCommand command = retries_.top().command;
      retries_.pop();
      if (!command.is_decided())
        send_command(command, channel_->draw_route(command.record.proxy), now);
    }
    return count > 0;
  }

  void send_burst(MonotonicTime now) {
    const std::optional<RequestChannel::Route> burst_route = channel_->draw_route(kNoProxy);
    for (size_t index = 0; index < plan_.pipeline_depth; ++index) {
      RoutedRequest routed;
      if (plan_.is_preload) {
        if (next_preload_index_ >= plan_.workload.preload_count) return stop_arrivals();
        routed.request = workload_.get_preload_request(next_preload_index_);
        next_preload_index_ += plan_.worker_count;
      } else {
        routed = workload_.draw_request(now);
      }
      const PendingCommand command{{.scheduled_time = next_arrival_, .request = routed.request}};
      if (++backlog_count_ > max_backlog_) {
        abandon_command(command, now);
        continue;
      }
      const bool needs_other_proxy = burst_route && burst_route->proxy == routed.avoided_proxy;
      const auto route =
          needs_other_proxy ? channel_->draw_route(routed.avoided_proxy) : burst_route;
      if (route) workload_.record_send(routed.request, route->proxy, now);
      send_command(command, route, now);
    }
  }

  void send_command(PendingCommand command, const std::optional<RequestChannel::Route>& route,
                    MonotonicTime now) {
    if (!route) return schedule_retry(command, now);
    command.record.proxy = route->proxy;
    command.record.connection = route->connection;
    command.record.send_time = now;
    command.connection_index = route->index;
    command.is_answered = false;
    channel_->send_request(*route, command.record.request, first_token_ + in_flight_.size());
    in_flight_.push_back(command);
  }

  void handle_reply(uint64_t token, ByteView reply, MonotonicTime time) override {
    PendingCommand& command = in_flight_[token - first_token_];
    command.is_answered = true;
    const ByteView code = check::get_error_code(reply);
    command.record.receive_time = time;
    const bool is_result = !reply.empty() && code != "TIMEOUT" && code != "OVERLOADED";
    command.record.is_final = is_result && !command.is_decided();
    if (command.outcome) {
      command.record.has_failed_earlier |= command.outcome->has_failed;
      (is_result ? command.outcome->is_decided : command.outcome->has_failed) = true;
    }
    append_record(records_, command.record, reply);
    if (command.record.is_final) {
      --backlog_count_;
      workload_.record_reply(command.record.request, reply);
    } else if (!command.is_decided() && !command.has_successor) {
      schedule_retry(command, time);
    }
    for (; !in_flight_.empty() && in_flight_.front().is_answered; ++first_token_) {
      in_flight_.pop_front();
    }
  }

  // Exponential backoff with full jitter.
  void schedule_retry(PendingCommand command, MonotonicTime now) {
    if (now >= drain_deadline_) return abandon_command(command, now);
    const Duration max_delay = kFirstRetryDelay * (1 << command.failure_count);
    command.failure_count = std::min<uint32_t>(command.failure_count + 1, kMaxRetryDoublings);
    command.record.has_failed_earlier = true;
    retries_.push({now + 1ns + Duration(random_.draw_below(max_delay.count())), command});
  }

  void schedule_early_retries(MonotonicTime now) {
    const Duration min_delay = plan_.min_early_retry_delay;
    next_early_token_ = std::max(next_early_token_, first_token_);
    for (; next_early_token_ - first_token_ < in_flight_.size(); ++next_early_token_) {
      PendingCommand& attempt = in_flight_[next_early_token_ - first_token_];
      if (now - attempt.record.send_time < min_delay) return;
      if (attempt.is_answered || attempt.is_decided()) continue;
      if (!attempt.outcome) attempt.outcome = std::make_shared<SharedOutcome>();
      const Duration jitter(random_.draw_below(min_delay.count() * (kMaxEarlyRetryFactor - 1)));
      Retry retry{attempt.record.send_time + min_delay + jitter, attempt};
      retry.command.record.is_early_retry = true;
      retries_.push(std::move(retry));
      attempt.has_successor = true;
    }
  }

  void abandon_command(PendingCommand command, MonotonicTime now) {
    if (command.outcome && std::exchange(command.outcome->is_decided, true)) return;
    --backlog_count_;
    command.record.type = RecordType::kAbandoned;
    command.record.is_final = true;
    command.record.receive_time = now;
    append_record(records_, command.record);
  }

  Status run_maintenance(MonotonicTime now) {
    if (control_.should_stop) stop_arrivals();
    channel_->run_maintenance(now);
    if (plan_.min_early_retry_delay > 0ns) schedule_early_retries(now);
    while (!in_flight_.empty() &&
           (now >= drain_deadline_ ||
            now - in_flight_.front().record.send_time > plan_.client_timeout)) {
      channel_->close_connection(in_flight_.front().connection_index, make_error("no reply"));
    }
    const MonotonicTime oldest_send =
        in_flight_.empty() ? now : in_flight_.front().record.send_time;
    append_record(records_,
                  {.type = RecordType::kProgress, .send_time = oldest_send, .receive_time = now});
    flush_records();
    if (records_.size() > kMaxUnflushedRecordBytes) {
      return make_error("the recorder fell {} bytes behind", records_.size());
    }
    return {};
  }

  void flush_records() {
    const ssize_t size =
        ::write(pipe_, records_.data() + flushed_size_, records_.size() - flushed_size_);
    flushed_size_ += std::max<ssize_t>(size, 0);
    if (2 * flushed_size_ >= records_.size()) records_.erase(0, std::exchange(flushed_size_, 0));
    flush_threshold_ = records_.size() + kRecordFlushBytes;
  }

  const LoadPlan& plan_;
  const WorkerControl& control_;
  int pipe_;
  Random random_;
  Workload workload_;
  const WorkerShare share_;
  std::unique_ptr<RequestChannel> channel_;
  size_t max_backlog_;
  uint64_t next_preload_index_;

  double rate_ = 0;
  size_t next_step_index_ = 0;
  MonotonicTime step_end_;
  MonotonicTime next_arrival_;
  MonotonicTime drain_deadline_ = kNever;

  // Attempts in the order sent, from the oldest unanswered one. A token is an index in this order.
  std::deque<PendingCommand> in_flight_;
  uint64_t first_token_ = 0;
  uint64_t next_early_token_ = 0;  // The first attempt not yet considered for an early retry.
  std::priority_queue<Retry> retries_;
  size_t backlog_count_ = 0;  // Commands that are in flight or wait for a retry.

  Bytes records_;
  size_t flushed_size_ = 0;
  size_t flush_threshold_ = kRecordFlushBytes;
};

}  // namespace

void run_worker(const LoadPlan& plan, size_t worker_index, const WorkerControl& control, int pipe) {
  ::prctl(PR_SET_NAME, "cidrel-load");
  // The default slack would make each sleep 50 us late.
  ::prctl(PR_SET_TIMERSLACK, 1);
  Worker(plan, worker_index, control, pipe).run();
}

}  // namespace cidrel::bench
