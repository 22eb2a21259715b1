#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/metrics.h"
#include "protocol/client/commit_tracker.h"
#include "protocol/client/log_selector.h"
#include "protocol/client/reordering_estimator.h"
#include "protocol/client/replica_monitor.h"
#include "protocol/client/rollback_detector.h"
#include "protocol/types/options.h"
#include "protocol/types/retry_timer.h"

namespace cidrel {

class CommitListener {
 public:
  virtual ~CommitListener() = default;
  // Called at most once for each batch. It must not call Submitter::submit or Submitter::abandon.
  virtual void handle_commit(uint64_t sequence, ByteView results, CommitPath path) = 0;
  // A copy of a batch, or its result, is lost.
  virtual void handle_loss(uint64_t /*sequence*/, MonotonicTime /*send_time*/) {}
  // A batch that is lost again waits until fewer bytes are pending and not known to be lost.
  virtual uint64_t get_window_bytes() const { return UINT64_MAX; }
};

// Of the replies to all reads of a batch.
struct ReadReplySize {
  size_t expected_bytes = 0;
  size_t max_bytes = 0;
};

// What flow control needs to know.
struct SubmitLoad {
  // A leader has answered recently. Otherwise the known position is too old for a new batch.
  bool has_leader = false;
  // Of the batches that have neither committed nor been abandoned. Each counts with its payload or
  // its expected results, whichever is larger.
  uint64_t pending_bytes = 0;
  uint64_t pending_count = 0;
  Duration queueing_delay{};  // On the path to the leader.
  MonotonicTime last_submit_time;
  Duration min_round_trip{};  // To the leader, in the last 1 to 2 s.
  Duration reordering_window{};
};

// The proxy's half of the protocol: a deterministic state machine with no system call, thread or
// clock. It sends batches by the path that the leader has chosen, resends them through losses
// and view changes, and decides when each has committed.
class Submitter {
 public:
  struct CommittedEntry {
    LogIndex index;
    std::optional<uint64_t> log_hash;  // As in BatchResult.
  };

  // `incarnation` is random at each start.
  Submitter(uint32_t replica_count, uint64_t incarnation, const ProtocolOptions& options,
            MessageSender& sender, CommitListener& listener, ClockReading now);

  SubmitLoad get_load() const;
  // `payload` has at most kMaxPayloadBytes. Returns the batch's sequence number.
  uint64_t submit(ClockReading now, ByteView payload, ReadReplySize read_replies = {});
  // Stops resending the batch and waiting for it. It may still commit.
  void abandon(uint64_t sequence);
  // From now on, indexes refer to the `replica_count` voters of another generation, and only its
  // messages arrive. The pending batches are resent in its first view.
  void enter_generation(ClockReading now, uint32_t replica_count);
  uint32_t get_majority() const { return quorums_.get_majority(); }

  void handle_message(ClockReading now, PeerId source, ByteView message);
  // Like handle_message(), for a decoded message. It may modify `reply`.
  void handle_reply(ClockReading now, PeerId source, Reply& reply, LogId log_id);
  // Call after each group of messages or batches, and at the returned time.
  MonotonicTime poll(ClockReading now);

  // The log that batches go to. When it changes, positions may be used again.
  LogId get_log_id() const { return log_selector_.get_log_id(); }
  void add_replaced_log(LogId id) { log_selector_.add_replaced_log(id); }
  // How long the newest reply took from its replica, by the estimate of cluster time. It is 0 for a
  // reply without a timestamp.
  Duration get_reply_delay() const { return reply_delay_; }
  // The highest that a replica has reported in the current view.
  LogIndex get_commit_point() const { return commit_point_; }
  // Of the batch in the current or last call of CommitListener::handle_commit().
  const CommittedEntry& get_last_commit() const { return last_commit_; }
  const DelayEstimator& get_commit_latency() const { return commit_latency_; }
  // A recent committed position.
  Position get_known_position() const { return known_position_; }
  // While set, an idle proxy refreshes the known position as often as a busy one.
  void set_position_watched(bool is_watched) { is_position_watched_ = is_watched; }
  // False when replicas are full, and no majority has space.
  bool has_space() const { return has_space_; }
  // The same for the writes with CommandSpec::frees_memory.
  bool accepts_shrinking_writes(MonotonicTime now) const {
    return monitor_.has_space(now, /*is_shrinking=*/true);
  }
  // A leader has answered recently, and either has links to a majority, or commits without them.
  bool has_quorum() const;
  std::string describe_unavailability() const;
  // A high quantile of the last ones to the leader, also if it has since failed.
  Duration get_round_trip() const { return monitor_.get_round_trip(get_leader()); }
  // The normal replicas, the nearest followers first. Empty while their log is refused.
  std::vector<ReplicaIndex> list_read_sources() const;
  // The last Reply::oldest_position of `replica`.
  Position get_oldest_position(ReplicaIndex replica) const {
    return monitor_.get_oldest_position(replica);
  }
  bool is_reachable(ReplicaIndex replica) const {
    return monitor_.is_reachable(now_.monotonic, replica);
  }
  bool reaches_leader_directly() const {
    return has_leader() && is_reachable(get_leader()) &&
           !monitor_.is_distant(now_.monotonic, get_leader());
  }
  void report_metrics(MetricSink& sink) const;

 private:
  struct PendingBatch {
    Bytes payload;
    size_t window_bytes = 0;  // Its part of SubmitLoad::pending_bytes.
    // Every copy within a view is the same message, so that its fragments add up at the receiver.
    MonotonicTime stamp_time;
    uint64_t first_pending_sequence = 0;
    std::optional<ClusterTime> deadline;
    uint8_t skipped_replicas = 0;
    std::optional<uint8_t> responder;
    std::optional<uint8_t> zone_relay;
    bool has_large_results = false;  // They may not fit those of a relay's group.
    bool follows_slow_commit = false;
    bool awaits_resend = false;  // Its newest copy is lost.
    MonotonicTime submit_time;
    MonotonicTime send_time;  // Of the newest copy.
    CommitTracker tracker;
    MonotonicTime probe_time;  // Until then, a missing result causes no probe.
    RetryTimer timer;
  };
  // A replica has answered a message sent at `send_time`. An earlier batch for it without a result
  // is lost, or its result is, if its sequence is below the first that the replica holds.
  struct Answer {
    MonotonicTime send_time;
    uint64_t first_buffered_sequence = 0;
    auto operator<=>(const Answer&) const = default;
  };
  using PendingMap = std::map<uint64_t, PendingBatch>;

  ReplicaIndex get_leader() const { return quorums_.get_leader(view_); }
  bool has_leader() const;
  bool are_commits_stalled() const;
  // Chooses the batch's path for this view, and sends it.
  void stamp_and_send(uint64_t sequence, PendingBatch& batch);
  size_t get_max_forwarded_bytes() const;
  void send_batch(uint64_t sequence, PendingBatch& batch, ReplicaMask destinations);
  Duration get_resend_timeout() const;
  Duration get_probe_spacing(Duration minimum) const;
  void refuse_log();
  void enter_log();
  void enter_view(View view);
  void record_evidence(const Reply& reply, bool was_view_verified);
  // Returns the next batch.
  PendingMap::iterator commit_if_decided(PendingMap::iterator batch);
  PendingBatch& add_batch(uint64_t sequence);
  PendingMap::iterator erase_batch(PendingMap::iterator batch);
  void record_answer(const Reply& reply);
  void measure_reordering(const Reply& reply);
  bool detect_zone_relay_failure(ReplicaIndex zone_relay);
  void choose_routes();
  bool is_batch_lost(uint64_t sequence, const PendingBatch& batch) const;
  void report_losses();
  void schedule_next_resend(PendingBatch& batch);
  void resend_overdue_batches();
  void send_probes(bool is_idle);
  void send_probe(ReplicaMask destinations, bool needs_sync, bool includes_marks = false);
  void record_relayed_reply(ReplicaIndex relay, const Reply& reply);
  void update_relay();

  Quorums quorums_;
  const uint64_t incarnation_;
  const ProtocolOptions options_;
  MessageOutbox outbox_;
  CommitListener& listener_;
  ReplicaMonitor monitor_;
  ClockReading now_;

  LogSelector log_selector_;
  PerReplica<DiskMark> disk_marks_{};  // See Probe::recorded_marks.
  RollbackDetector rollback_detector_;
  bool has_requested_evidence_ = false;  // In `view_`. See Reply::log_evidence.
  View view_;
  PerReplica<LogIndex> sync_points_{};
  LogIndex commit_point_;
  SubmitPolicy policy_;
  std::optional<MonotonicTime> leader_receive_time_;
  std::optional<MonotonicTime> last_commit_time_;  // Of this proxy's batches.
  // Since when the leader has reported uncommitted entries, and no higher commit point.
  std::optional<MonotonicTime> commit_wait_start_time_;
  Position known_position_;
  bool is_position_watched_ = false;
  bool has_space_ = true;
  std::optional<ReplicaIndex> relay_;
  // The first periodic probe through `relay_` that no reply of the leader has followed.
  std::optional<MonotonicTime> relay_probe_time_;
  Duration relay_timeout_{};  // Derived from the round trip through `relay_`, if that is known.
  ReplicaIndex responder_ = 0;
  std::optional<ReplicaIndex> zone_relay_;
  // When the leader was first seen to answer a later message than this zone relay.
  PerReplica<std::optional<MonotonicTime>> suspicion_times_{};
  std::optional<ReplicaIndex> grouping_replica_;  // The only destination of the last batch, if any.
  MonotonicTime last_overdue_time_;

  uint64_t last_sequence_ = 0;
  PendingMap pending_;
  std::vector<PendingMap::node_type> spare_nodes_;  // They save three allocations a batch.
  uint64_t pending_bytes_ = 0;
  uint64_t lost_bytes_ = 0;     // Of the batches that await a resend.
  bool awaits_window_ = false;  // A lost batch did not fit the listener's window.
  MonotonicTime last_submit_time_;
  MonotonicTime last_probe_time_;
  Duration idle_probe_interval_ = kIdleProbeInterval;
  uint64_t idle_probe_count_ = 0;
  MonotonicTime next_resend_time_ = kNever;
  MonotonicTime resend_pause_end_;
  PerReplica<Answer> answers_{};  // Of the leader, and of replicas while they can relay.
  bool awaits_answer_ = false;    // An overdue batch may still be in the leader's queue.
  ReorderingEstimator reordering_;
  RetryTimer overdue_probe_timer_;
  bool needs_sync_ = false;
  MonotonicTime last_sync_request_time_;

  CommittedEntry last_commit_;
  DelayEstimator commit_latency_;
  bool was_last_commit_slow_ = false;
  Duration release_delay_{};
  Duration reply_delay_{};
  uint64_t resend_count_ = 0;
  Histogram release_delay_histogram_;
  Histogram result_histogram_;
};

}  // namespace cidrel
