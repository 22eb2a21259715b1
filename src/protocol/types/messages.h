#pragma once

#include <optional>
#include <variant>
#include <vector>

#include "base/log_point.h"
#include "base/message_sender.h"
#include "clock/cluster_clock.h"
#include "protocol/types/gap_anchor.h"
#include "protocol/types/learner_messages.h"
#include "protocol/types/quorum.h"
#include "protocol/types/replica_status.h"
#include "protocol/types/tagged_variant.h"
#include "protocol/types/view_history.h"

// The messages between nodes. Any of them may be lost, duplicated, reordered or delayed without
// bound. A decoded ByteView points into the encoded message.

namespace cidrel {

inline constexpr uint8_t kMessageVersion = 8;
// A Sync or a PayloadRequest with this many keys fits in one datagram of the default size. A longer
// message is lost with any of its datagrams.
inline constexpr size_t kMaxKeysPerDatagram = 35;

// ---- Proxy to replica

struct ProxyHeader {
  uint64_t incarnation = 0;
  MonotonicTime sent;
  // The follower that carries messages between this proxy and the leader, if it needs one.
  std::optional<uint8_t> relay;
  uint64_t first_pending_sequence = 0;  // The proxy needs no result of an earlier batch.
  CIDREL_FIELDS(incarnation, sent, relay, first_pending_sequence)
};

struct Submit {
  ProxyHeader header;
  uint64_t sequence = 0;
  std::optional<ClusterTime> deadline;  // Without one, the leader orders the batch on arrival.
  uint8_t skipped_replicas = 0;         // They get the payload from the leader.
  // Asks for forwarding: only the leader was sent the batch, and this replica alone answers it.
  std::optional<uint8_t> responder;
  bool follows_slow_commit = false;  // The proxy's last commit had a deadline, and was not fast.
  ByteView payload;
  bool is_for_zone_relay = false;  // Only the receiver was sent the batch. See ZoneRelay.
  CIDREL_FIELDS(header, sequence, deadline, skipped_replicas, responder, follows_slow_commit,
                payload, is_for_zone_relay)
};

// The log through `index` was committed in `view` or earlier, so each later view begins with it.
struct KnownCommit {
  View view;
  LogIndex index;
  CIDREL_FIELDS(view, index)

  void merge(const KnownCommit& other) {
    if (other.index > index) *this = other;
  }
};

// Asks a later leader to describe the part of its log that a proxy knows to be committed.
struct LogQuery {
  View view;       // In the key of the newest such entry.
  LogIndex index;  // The highest at which the proxy knows the log hash.
  CIDREL_FIELDS(view, index)
  bool operator==(const LogQuery&) const = default;
};

// The longest time between a proxy's periodic probes.
inline constexpr Duration kIdleProbeInterval = 250ms;
// Instead, an idle proxy probes the replicas with Reply::has_many_proxies in turn, each this often.
inline constexpr Duration kProbeRotationPeriod = 1750ms;

// Asks for a Reply.
struct Probe {
  ProxyHeader header;
  bool needs_sync = false;  // A batch cannot commit on the fast path.
  // Ascending. Of the batches before the last one, the proxy needs results only for these.
  std::vector<uint64_t> pending_sequences;
  // By replica, the highest of Reply::disk_mark in this log. Only periodic probes have them.
  std::vector<DiskMark> recorded_marks;
  KnownCommit known_commit;
  std::optional<LogQuery> log_query;
  CIDREL_FIELDS(header, needs_sync, pending_sequences, recorded_marks, known_commit, log_query)
};

// ---- Replica to proxy

// Says that the sender durably holds a log that ends with the batch and has this hash.
struct Vote {
  uint64_t sequence = 0;
  Hash128 hash;  // The log hash plus the hash of the incarnation vector.
  CIDREL_FIELDS(sequence, hash)
};

enum class CommitPath : uint8_t { kFast, kSlow };

// The leader's speculative results. It is not a vote.
struct BatchResult {
  uint64_t sequence = 0;
  LogIndex index;
  std::optional<Hash128> hash;  // As in Vote. A member of a batch group has none.
  ByteView results;
  uint8_t designated_quorum = 0;     // Of the view. See Quorums::is_fast_quorum().
  std::optional<uint64_t> log_hash;  // With `hash`: the low half of the log hash alone.
  // From a zone relay: the batch has committed on this path. If `results` is empty, they did not
  // fit the group's, and the proxy must submit the batch by itself.
  std::optional<CommitPath> commit_path;
  CIDREL_FIELDS(sequence, index, hash, results, designated_quorum, log_hash, commit_path)
};

// How the leader asks proxies to submit.
struct SubmitPolicy {
  bool uses_deadlines = true;
  uint32_t margin_us = 0;
  bool uses_forwarding = false;  // For batches of at most kMaxForwardedBytes.
  uint8_t designated_quorum = 0;
  bool has_majority = false;  // The leader can commit without the proxy's links to the followers.
  bool uses_zone_relays = false;  // For batches of at most kMaxForwardedBytes.
  CIDREL_FIELDS(uses_deadlines, margin_us, uses_forwarding, designated_quorum, has_majority,
                uses_zone_relays)
};

// How the leader began its view.
struct LeaderStart {
  uint64_t boot_nonce = 0;
  LogIndex index;  // The end of the view's first log.
  CIDREL_FIELDS(boot_nonce, index)
};

struct LogEvidence {
  LogQuery query;
  ViewExtent extent;
  std::optional<uint64_t> log_hash;  // The low half, unless the entry has left memory.
  CIDREL_FIELDS(query, extent, log_hash)
};

struct Reply {
  uint64_t proxy_incarnation = 0;
  uint8_t replica = 0;
  ReplicaState state = ReplicaState::kRestarting;
  View view;
  LogIndex durable_sync_point;  // The cumulative sync acknowledgement for `view`.
  LogIndex commit_point;        // It may exceed the sender's own log.
  Position commit_position;
  Position oldest_position;  // See Application::get_oldest_position().
  bool has_space = false;
  bool is_far_behind = false;  // It has no room for further batches, and will fetch them.
  // The proxy's lowest sequence that the leader has accepted and not yet answered.
  std::optional<uint64_t> first_buffered_sequence;
  MonotonicTime newest_sent;           // Of the proxy's messages that have arrived, relayed or not.
  std::optional<ClockEcho> echo;       // Of the newest message that came without a relay.
  std::optional<SubmitPolicy> policy;  // From the leader only, and not with a large result.
  std::vector<Vote> votes;
  std::vector<BatchResult> results;
  DiskMark disk_mark;                       // 0 unless the sender takes part with a complete disk.
  std::optional<LeaderStart> leader_start;  // From the leader only.
  // Likewise: the low half of the log hash at `commit_point`.
  std::optional<uint64_t> commit_hash;
  // For the last Probe::log_query, from the leader of a later view.
  std::optional<LogEvidence> log_evidence;
  bool can_relay = false;  // The sender is normal, and has a good link to the leader.
  bool has_many_proxies = false;
  // The sender's Peer::get_delivery_time() to its leader: 0 on the leader, and the maximum if
  // unknown.
  uint16_t leader_delivery_ms = 0;
  CIDREL_FIELDS(proxy_incarnation, replica, state, view, durable_sync_point, commit_point,
                commit_position, oldest_position, has_space, is_far_behind, first_buffered_sequence,
                newest_sent, echo, policy, votes, results, disk_mark, leader_start, commit_hash,
                log_evidence, can_relay, has_many_proxies, leader_delivery_ms)
};

// ---- Replica to replica

// Recent delays on the sender's machine.
struct MachineDelays {
  Duration majority_round_trip{};  // To the farthest replica of its nearest majority, or 0.
  Duration flush_time{};
  Duration recent_stall{};   // See StallMeter::get_recent_stall().
  Duration service_delay{};  // See ServiceDelayMeter::get_expected_delay().
  CIDREL_FIELDS(majority_round_trip, flush_time, recent_stall, service_delay)
};

// How much of the committed log a replica has executed.
struct ExecutionProgress {
  LogIndex final_index;
  uint64_t unexecuted_bytes = 0;  // An estimate, for the committed entries after `final_index`.
  CIDREL_FIELDS(final_index, unexecuted_bytes)
};

// Sent all to all. It drives failure detection, pre-vote, clock estimation, the detection of old
// disks, log trimming and the comparison of state digests.
struct Heartbeat {
  uint64_t control_fingerprint = 0;  // See ReplicaIdentity.
  uint64_t boot_nonce = 0;
  MonotonicTime sent;
  ReplicaState state = ReplicaState::kRestarting;
  View view;
  View last_normal_view;
  LogLineage lineage;
  DiskState disk_state = DiskState::kIncomplete;
  bool is_leading = false;
  bool suspects_leader = false;  // The pre-vote. A leader that cannot serve sets it too.
  bool can_lead = false;
  bool is_lagging = false;     // A follower that is far behind the leader.
  bool is_far_behind = false;  // As in Reply.
  bool needs_heartbeat = false;
  ReplicaMask reachable_replicas = 0;
  PerReplica<uint32_t> round_trips_us{};
  LogIndex base_index;  // Entries through this index are no longer in memory.
  Hash128 base_hash;
  View commit_view;  // A view in which they were known to be committed.
  LogIndex checkpoint_index;
  LogIndex stored_index;  // The end of the committed entries on the sender's disk.
  Position commit_position;
  ExecutionProgress execution;
  LogIndex sync_point;
  LogIndex last_index;
  LogIndex view_start_index;  // From the leader: the end of the log that the view began with.
  SubmitPolicy policy;        // From the leader, for its successor.
  MachineDelays delays;
  IncarnationVector incarnations;
  StateDigest digest;
  uint32_t id_loss_count = 0;       // See Application::get_id_loss_count().
  uint32_t peer_id_loss_count = 0;  // The highest `id_loss_count` in its peers' last heartbeats.
  DiskMark own_mark;
  bool is_role_durable = false;  // A restart would find `last_normal_view` and `lineage`.
  // Passed on, so that a replica that has lost its disk relearns the mark of one that is down.
  PerReplica<DiskMark> recorded_marks{};
  uint64_t view_start_checksum = 0;  // The leader answers a different one with its ViewHistory.
  // A peer that holds this prefix learns that it is committed, and can then serve it.
  std::optional<GapAnchor> gap_anchor;
  // The following fields are about the receiver.
  uint64_t sequence = 0;  // Counts the heartbeats to it, from 1.
  uint64_t echoed_boot_nonce = 0;
  std::optional<ClockEcho> echo;
  std::optional<LogPoint> comparison_point;     // See LineageTracker::find_comparison_point().
  uint64_t token = 0;                           // See PeerTokens.
  std::optional<uint64_t> revoked_token;        // The receiver must replace it, if it still has it.
  bool knew_receiver_before_bootstrap = false;  // See Peer::was_known_before_bootstrap.
  uint8_t loss_percent = 0;                     // Of its heartbeats to the sender.
  ReplicaMask relayed_witnesses = 0;            // See DiskMarks::find_witnesses_for().
  CIDREL_FIELDS(control_fingerprint, boot_nonce, sent, state, view, last_normal_view, lineage,
                disk_state, is_leading, suspects_leader, can_lead, is_lagging, needs_heartbeat,
                is_far_behind, round_trips_us, reachable_replicas, base_index, base_hash,
                commit_view, checkpoint_index, stored_index, commit_position, execution, sync_point,
                last_index, view_start_index, policy, delays, incarnations, digest, own_mark,
                is_role_durable, recorded_marks, view_start_checksum, sequence, echoed_boot_nonce,
                echo, comparison_point, id_loss_count, peer_id_loss_count, token, revoked_token,
                knew_receiver_before_bootstrap, loss_percent, relayed_witnesses, gap_anchor)
};

// A range of the sender's log. The leader sends it unasked; it also answers a KeyRequest.
struct Sync {
  View view;
  LogIndex first_index;
  Hash128 previous_hash;  // Of the log before `first_index`.
  std::vector<OrderKey> keys;
  LogIndex commit_point;
  LogIndex last_index;
  Hash128 last_hash;
  ClusterTime sent;
  uint8_t designated_quorum = 0;  // Of the sender's last normal view.
  // For each follower, the responders that wait for its acknowledgement of `last_index`.
  PerReplica<uint8_t> ack_destinations{};
  // Acknowledgements name no incarnation, so a superseded process must stop before it sends one.
  IncarnationVector incarnations;
  CIDREL_FIELDS(view, first_index, previous_hash, keys, commit_point, last_index, last_hash, sent,
                designated_quorum, ack_destinations, incarnations)
};

struct SyncAck {
  View view;
  LogIndex durable_sync_point;
  bool needs_sync = false;     // A batch was late at the sender.
  bool has_near_miss = false;  // A larger margin would have prevented that.
  CIDREL_FIELDS(view, durable_sync_point, needs_sync, has_near_miss)
};

// A new deadline for a batch that was late at the leader. It is an ordinary arrival, not a sync.
struct Restamp {
  OrderKey key;
  CIDREL_FIELDS(key)
};

struct KeyRequest {
  View view;
  LogIndex first_index;
  uint32_t max_count = 0;
  CIDREL_FIELDS(view, first_index, max_count)
};

struct PayloadRequest {
  std::vector<OrderKey> keys;
  CIDREL_FIELDS(keys)
};

struct PayloadReply {
  BatchId batch_id;
  bool is_last = false;  // Of the replies to one request.
  ByteView payload;
  CIDREL_FIELDS(batch_id, is_last, payload)
};

// Describes the sender's durable log to the candidate of `view`, which fetches what it needs.
struct ViewChangeLog {
  View view;
  View last_normal_view;
  LogIndex commit_point;
  LogIndex sync_point;
  LogIndex last_index;
  Hash128 last_hash;
  IncarnationVector incarnations;
  uint8_t designated_quorum = 0;  // Of the last normal view.
  DiskState disk_state = DiskState::kConfirmed;
  bool may_be_rolled_back = false;  // See ReplicaContext.
  KnownCommit proxy_commit;
  ViewHistory view_history;
  CIDREL_FIELDS(view, last_normal_view, commit_point, sync_point, last_index, last_hash,
                incarnations, designated_quorum, disk_state, may_be_rolled_back, proxy_commit,
                view_history)
};

struct RecoveryRequest {
  uint64_t nonce = 0;
  IncarnationVector incarnations;
  bool has_complete_disk = false;    // It comes from a Registration, not from a Recovery.
  bool has_new_incarnation = false;  // It belongs to the second round.
  // Heartbeat::sent of each receiver's newest heartbeat. See Peer::is_current_revocation().
  PerReplica<MonotonicTime> heartbeat_times{};
  CIDREL_FIELDS(nonce, incarnations, has_complete_disk, has_new_incarnation, heartbeat_times)
};

// Says that the sender has durably recorded the incarnation. To a Recovery, it also says that the
// sender is normal in `view`.
struct RecoveryReply {
  uint64_t nonce = 0;
  View view;
  bool is_leading = false;
  LogIndex last_index;
  IncarnationVector incarnations;
  CIDREL_FIELDS(nonce, view, is_leading, last_index, incarnations)
};

// An encoded Submit or Probe on its way to the leader, an encoded Reply on its way back, or the
// leader's encoded Sync on its way from a supplier.
struct Relayed {
  ByteView message;
  CIDREL_FIELDS(message)
};

// The payload of a batch that the receiver was not sent. It precedes the Sync with the batch's key.
struct ForwardedBatch {
  BatchId batch_id;
  ByteView payload;
  CIDREL_FIELDS(batch_id, payload)
};

struct MemberResults {
  BatchId batch_id;
  ByteView results;
  CIDREL_FIELDS(batch_id, results)
};

// The leader's speculative results for the members of a batch group that the receiver answers.
struct GroupResults {
  View view;
  LogIndex index;
  std::vector<MemberResults> members;
  CIDREL_FIELDS(view, index, members)
};

// Asks an active follower, the supplier, to send these payloads and then the Sync to a passive one.
struct SupplyRequest {
  uint8_t follower = 0;
  std::vector<OrderKey> payload_keys;
  ByteView sync;
  CIDREL_FIELDS(follower, payload_keys, sync)
};

// An encoded Submit or Probe from the zone relay of `origin`. See ZoneMulticaster.
struct ZoneCopy {
  uint8_t origin = 0;
  uint8_t neighbors = 0;  // The receiver sends each of these replicas a copy.
  ByteView message;
  CIDREL_FIELDS(origin, neighbors, message)
};

// Accompanies each heartbeat while the sender waits for a peer of its ShutdownRecord. Release 0.4.0
// drops this message.
struct ShutdownWait {
  ReplicaMask awaited_peers = 0;
  CIDREL_FIELDS(awaited_peers)
};

// Precedes each direct Reply without `has_space` while the sender accepts the writes with
// CommandSpec::frees_memory. Release 0.4.0 drops this message.
struct ShrinkPermit {
  uint64_t proxy_incarnation = 0;
  CIDREL_FIELDS(proxy_incarnation)
};

// The order of the alternatives is part of the wire format.
using Message = std::variant<Submit, Probe, Reply, Heartbeat, Sync, SyncAck, Restamp, KeyRequest,
                             PayloadRequest, PayloadReply, ViewChangeLog, RecoveryRequest,
                             RecoveryReply, Relayed, ForwardedBatch, GroupResults, SupplyRequest,
                             ViewHistory, ZoneCopy, LearnerRequest, LearnerReply, LearnerCommit,
                             DigestRequest, DigestReply, ShutdownWait, ShrinkPermit>;

// Returns nothing for another version, a malformed message, or a field outside its range. Every
// message ends with its sender's LogId, which is stored in `log_id` unless that is null.
std::optional<Message> decode_message(ByteView bytes, LogId* log_id = nullptr);

// Replaces the content of `buffer`, and returns it.
template <typename T>
ByteView encode_message(const T& message, LogId log_id, Bytes& buffer) {
  encode_tagged<Message>(kMessageVersion, message, buffer);
  ByteWriter(buffer).write(log_id);
  return buffer;
}

// Encodes and sends messages through one reused buffer.
class MessageOutbox {
 public:
  explicit MessageOutbox(MessageSender& sender) : sender_(sender) {}

  void set_log_id(LogId log_id) { log_id_ = log_id; }

  // The result is valid until the next call.
  template <typename T>
  ByteView encode(const T& message) {
    return encode_message(message, log_id_, buffer_);
  }
  template <typename T>
  void send(PeerId destination, const T& message) {
    sender_.send(destination, encode(message));
  }
  template <typename T>
  void multicast(ReplicaMask destinations, const T& message) {
    if (destinations != 0) sender_.multicast(destinations, encode(message));
  }
  void send_encoded(PeerId destination, ByteView message) { sender_.send(destination, message); }

 private:
  MessageSender& sender_;
  LogId log_id_;
  Bytes buffer_;
};

}  // namespace cidrel
