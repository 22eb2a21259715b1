#pragma once

#include <bitset>
#include <deque>
#include <functional>
#include <unordered_map>

#include "base/histogram.h"
#include "protocol/client/submitter.h"
#include "proxy/command_tracer.h"
#include "proxy/connection_table.h"
#include "proxy/flow_controller.h"
#include "proxy/slow_log.h"
#include "state/batch.h"
#include "state/command_table.h"

namespace cidrel {

// Ends each OVERLOADED message. Some client libraries resend a command without telling their
// caller.
inline constexpr std::string_view kOverloadAdvice =
    "an earlier attempt may have taken effect, so retry with the same request ID after a delay";

// Forms batches from the connections' queued requests, and answers each request from its batch's
// results or with a timeout.
//
// A connection's commands take effect in order. Either it has a single command in flight, or its
// commands are segments of a stream, which execution skips unless they are in order
// (docs/pipelining.md).
//
// Each command with a request ID is deferrable: the leader may return it without effect
// instead of stalling on a disk read, and it is then queued again (docs/deduplication.md).
class Batcher : private CommitListener {
 public:
  // Receives a connection whose LOG.READ has learned the newest position, and must answer it.
  using TailHandler = std::function<void(Connection&, Position tail)>;

  // `first_stream_id` is random.
  Batcher(const ProxyOptions& options, uint64_t first_stream_id, const CommandTable& commands,
          ConnectionTable& connections, FlowController& flow, TailHandler tail_handler);

  CommitListener& get_commit_listener() { return *this; }
  SlowLog& get_slow_log() { return slow_log_; }
  CommandTracer& get_tracer() { return tracer_; }

  // `request` belongs to a connection, and has its `spec` and canonical `bytes`.
  void enqueue_request(MonotonicTime now, Request& request);
  // Orders the committed LOG.TAIL of a connection's `log_read` again, as a new command.
  void repeat_tail_request(MonotonicTime now, Request& request);
  void detach_connection(Connection& connection);

  // From now on no timeout restarts, so each command is answered within one request timeout.
  void start_draining() { is_draining_ = true; }

  // Sets the time of the commits that the submitter reports next.
  void set_time(MonotonicTime now) { now_ = now; }
  // Expires requests, then submits what flow control allows. Returns whether that was any batch.
  bool poll(ClockReading now, Submitter& submitter);
  MonotonicTime get_next_poll_time(const Submitter& submitter) const;

  uint64_t get_commit_count(CommitPath path) const {
    return commit_counts_[static_cast<size_t>(path)];
  }
  // These two select the attributes of later batches.
  void set_cluster_version(uint32_t version);
  void set_logged_program(ProgramFingerprint program);
  // For a change of the log, after which the submitter resends no batch. Their connections have
  // been closed.
  void drop_batches();
  const BatchBuilder& get_empty_batch() const { return empty_batch_; }
  void report_metrics(MetricSink& sink) const;

 private:
  struct Batch {
    uint64_t sequence = 0;
    MonotonicTime submit_time;
    BatchKind kind = BatchKind::kNormal;
    Position known_position;
    LogIndex known_index;
    size_t command_count = 0;
    size_t size = 0;  // Of its payload, or of the expected replies to its reads if that is more.
    uint64_t pending_bytes = 0;  // Of all batches, just after its submission.
    RequestQueue requests;       // Those that have not timed out.
    size_t joined_count = 0;     // Requests that share the command of another.
    int loss_count = 0;
  };

  struct BackoffOrder {
    bool operator()(const Connection& left, const Connection& right) const {
      return left.backoff_end_time < right.backoff_end_time;
    }
  };

  void handle_commit(uint64_t sequence, ByteView results, CommitPath path) override;
  void handle_loss(uint64_t sequence, MonotonicTime send_time) override;
  uint64_t get_window_bytes() const override { return flow_.get_window_bytes(); }
  void answer_request(Request& request, ByteView encoded_reply, const Batch& batch);
  // Learns from `reply_`.
  void record_reply(const Request& request, size_t reply_bytes, const Batch& batch);
  void restart_timeouts(Connection& connection);
  void requeue_request(Request& request, Deferral deferral, const Batch& batch);

  bool submit_batch(ClockReading now, Submitter& submitter, bool is_resubmission);
  // Of the batch being built. See Batch::size.
  size_t get_batch_size() const {
    return std::max(builder_.get_payload_size(), read_replies_.expected_bytes);
  }
  // Returns false if the batch is full.
  bool take_requests(Connection& connection, size_t byte_quota, bool is_resubmission,
                     RequestQueue& requests);
  // The time that counts toward the refusal of a queued request, whose connection is ready.
  Duration compute_queue_delay(const Request& request) const;
  void record_open_loop_wait(Connection& connection);
  void refuse_delayed_requests(Connection& connection);
  // Makes the writes of overdue batches joinable.
  void index_overdue_batches();
  // Returns true if the first queued request now shares the reply of an equal one in flight.
  bool join_equal_request(Connection& connection);
  void unindex_request(Request& request);
  bool may_free_memory(const Request& request) const;
  // Than the batch being built. See `separates_shrinking_writes_`.
  bool needs_other_batch_kind(const Request& request) const;
  bool has_capacity_for(const Request& request) const;
  // Begins a segment with the first queued request, and returns true, unless that needs none.
  bool begin_segment(Connection& connection);
  void expire_request(Request& request, Submitter& submitter);
  void refuse_request(Request& request);
  void refuse_without_quorum(Submitter& submitter);

  // Removes `request` from its queue or batch.
  void unlink_request(Request& request);
  void update_readiness(Connection& connection);
  Batch* find_batch(uint64_t sequence);
  void drop_finished_batches();

  const Duration request_timeout_;
  const CommandTable& commands_;
  SlowLog slow_log_;
  ConnectionTable& connections_;
  FlowController& flow_;
  TailHandler tail_handler_;
  MonotonicTime now_;
  bool is_draining_ = false;
  LogId log_id_;  // A change closes every connection.

  // Connections whose queued requests may be submitted, in the order of their turns.
  IntrusiveList<Connection, &Connection::ready_hook> ready_connections_;
  // Those whose first queued request has been submitted before. Its batch must repeat its first
  // known position. New commands in that batch would inherit the position, and it would never
  // advance.
  IntrusiveList<Connection, &Connection::ready_hook> resubmitting_connections_;
  size_t ready_count_ = 0;                                              // Of both lists.
  IntrusiveList<Request, &Request::timeout_hook> unanswered_requests_;  // By arrival time.
  std::deque<Batch> batches_;                                           // By sequence.
  boost::intrusive::multiset<
      Connection,
      boost::intrusive::member_hook<Connection, decltype(Connection::backoff_hook),
                                    &Connection::backoff_hook>,
      boost::intrusive::compare<BackoffOrder>, boost::intrusive::constant_time_size<false>>
      backoff_connections_;
  std::unordered_map<ByteView, Request*> joinable_requests_;  // By their `bytes`.
  uint64_t last_indexed_sequence_ = 0;
  uint64_t last_committed_sequence_ = 0;
  // Without a quorum, the commands that arrive in this period are refused at once.
  MonotonicTime refusal_start_time_;
  MonotonicTime refusal_end_time_;
  const uint64_t stream_id_increment_;
  uint64_t last_stream_id_;
  BatchAttributes attributes_;
  const BatchBuilder empty_batch_;
  // Memory is exhausted, so the writes that free it go into normal batches, and no other write
  // does.
  bool separates_shrinking_writes_ = false;
  BatchHeader header_;  // Of the batch being built.
  BatchTrailer trailer_;
  BatchBuilder builder_;
  std::bitset<256> marked_opcodes_;  // Their commands get kExtensionMarker.
  ReadReplySize read_replies_;       // Of the batch being built.
  // For each opcode of a read, a decaying maximum of the sizes of its replies.
  std::array<uint32_t, 256> recent_reply_bytes_{};
  std::vector<ByteView> encoded_replies_;
  DecodedReply reply_;

  std::array<uint64_t, 2> commit_counts_{};
  uint64_t deferral_count_ = 0;
  uint64_t coalesced_count_ = 0;
  MonotonicTime last_spaced_time_;  // The latest end of a backoff.
  Histogram queue_latency_;
  Histogram commit_latency_;
  Histogram request_latency_;
  CommandTracer tracer_;
};

}  // namespace cidrel
