#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <deque>
#include <memory>
#include <optional>
#include <vector>

#include "protocol/tracker/replica_context.h"
#include "protocol/tracker/retained_results.h"

namespace cidrel {

// A larger result needs several datagrams.
inline constexpr size_t kMaxSharedResultBytes = 1024;

// The proxies that have contacted a replica, and their unsent replies. All that is queued for a
// proxy during one poll leaves in one Reply. Anything for an unknown proxy is dropped: it will
// resend.
class ProxyTable {
 public:
  explicit ProxyTable(ReplicaContext& context);
  ProxyTable(const ProxyTable&) = delete;
  ProxyTable& operator=(const ProxyTable&) = delete;

  // `source` is empty for a message that came through a relay.
  void record_message(const ProxyHeader& header, std::optional<PeerId> source);
  // A follower keeps it too, so that its first reply as a leader has the evidence.
  void set_log_query(uint64_t incarnation, std::optional<LogQuery> query);
  // Passes the leader's encoded reply on to the proxy.
  void relay_reply(uint64_t incarnation, ByteView message);

  // The leader or the zone relay has accepted the batch, and will queue its result.
  void record_buffered_batch(BatchId batch_id);
  bool is_buffered(BatchId batch_id) const;
  // Returns whether the batch follows all that its proxy has sent to this replica's zone relay.
  bool advance_relayed_sequence(BatchId batch_id);
  // Another replica answers the batch.
  void forget_buffered_batch(BatchId batch_id);
  void queue_reply(uint64_t incarnation);
  void queue_reply_to_all();
  void queue_vote(BatchId batch_id, Hash128 log_hash);
  // The results must stay valid until the next flush(). A large result leaves at once.
  void queue_result(LogIndex index, const ReplicaLog::Entry& entry);
  void queue_grouped_result(BatchId batch_id, LogIndex index, ByteView results);
  void queue_batch_result(uint64_t incarnation, const BatchResult& result);
  // Returns false unless the batch has committed in this view, and its large result is retained.
  bool resend_retained_result(BatchId batch_id);
  // See Probe::pending_sequences.
  void drop_delivered_results(uint64_t incarnation, std::span<const uint64_t> pending_sequences);
  void flush();

  // These go into every Reply. The sync point is 0 unless the replica is normal.
  void set_durable_sync_point(LogIndex index) { durable_sync_point_ = index; }
  void set_far_behind(bool is_far_behind) { is_far_behind_ = is_far_behind; }
  void set_can_relay(bool can_relay) { can_relay_ = can_relay; }
  // While set, results are dropped. To a proxy that is message loss, so it requests them again.
  void set_results_withheld(bool are_withheld) { are_results_withheld_ = are_withheld; }
  bool are_results_withheld() const { return are_results_withheld_; }
  bool is_far_behind() const { return is_far_behind_; }
  // A follower may know of commits beyond its own log.
  void set_known_commit_point(LogIndex index) { known_commit_point_ = index; }
  void set_policy(std::optional<SubmitPolicy> policy) { policy_ = policy; }
  void set_leader_start(LeaderStart start) { leader_start_ = start; }
  // Drops all that refers to the view or role that is ending.
  void reset_view();

  void remove_inactive_proxies();
  size_t get_proxy_count() const { return sessions_.size(); }

 private:
  // A leader's read of the log hash at an index that has left memory.
  struct HashRead {
    enum class State : uint8_t { kQueued, kRunning, kFinished };

    uint64_t incarnation = 0;  // Of the proxy that awaits it.
    LogIndex index;
    MonotonicTime deadline;
    State state = State::kQueued;
    std::optional<uint64_t> hash;
  };

  struct Session {
    std::optional<PeerId> address;
    std::optional<ReplicaIndex> relay;
    MonotonicTime newest_sent;
    std::optional<LogQuery> log_query;
    std::shared_ptr<HashRead> hash_read;  // The last one in this view.
    std::optional<ReceivedTimestamp> timestamp;
    MonotonicTime last_receive_time;
    bool is_queued = false;
    size_t result_bytes = 0;
    uint64_t relayed_sequence = 0;
    uint64_t first_pending_sequence = 0;  // See ProxyHeader.
    absl::btree_set<uint64_t> buffered_sequences;
    Reply reply;
  };

  Session* find_and_queue(uint64_t incarnation);
  void queue_session(Session& session);
  // Returns nothing while the log hash is being read from the disk.
  std::optional<LogEvidence> find_log_evidence(Session& session);
  void finish_hash_reads();
  void start_hash_read();
  void send_reply(Session& session);
  void send_result_alone(const Session& session, const BatchResult& result);
  // Adds the replica's index, state, view and space.
  void transmit_reply(const Session& session, Reply& reply);

  ReplicaContext& context_;
  absl::btree_map<uint64_t, std::unique_ptr<Session>> sessions_;
  std::vector<Session*> queued_sessions_;
  std::deque<std::shared_ptr<HashRead>> hash_reads_;  // By deadline. Only the first one runs.
  MonotonicTime next_sweep_time_;
  RetainedResults retained_results_;
  // Those that a proxy has asked for again. Results that arrive at once cannot displace them.
  RetainedResults resent_results_;
  LogIndex durable_sync_point_;
  LogIndex known_commit_point_;
  bool is_far_behind_ = false;
  bool can_relay_ = false;
  bool are_results_withheld_ = false;
  std::optional<SubmitPolicy> policy_;
  std::optional<LeaderStart> leader_start_;
};

}  // namespace cidrel
