#pragma once

#include <memory>

#include "base/histogram.h"
#include "base/member_slot.h"
#include "protocol/execution/storage_client.h"
#include "protocol/log/late_buffer.h"
#include "protocol/log/log_admission.h"
#include "protocol/log/log_page_source.h"
#include "protocol/log/metadata_store.h"
#include "protocol/log/replica_log.h"
#include "protocol/log/wal_replay.h"
#include "protocol/tracker/peer_table.h"
#include "protocol/tracker/peer_tokens.h"
#include "protocol/types/messages.h"
#include "protocol/types/options.h"

namespace cidrel {

// What the replica's own machine knows about its disk, from the best case to the worst.
enum class DiskTrust : uint8_t {
  kOriginal,
  kCopied,      // It may lack records that the replica has acknowledged.
  kRolledBack,  // It does.
};

struct ReplicaIdentity {
  ReplicaIndex index = 0;      // Or kLearnerIndex.
  uint32_t replica_count = 0;  // Of the voters, or of a learner's sources.
  uint64_t boot_nonce = 0;     // Random at each start.
  // Of the settings behind Application::propose_control_payload(). A leader proposes only what a
  // majority has, so that one replica's file cannot make the cluster forget request IDs.
  uint64_t control_fingerprint = 0;
  DiskTrust disk_trust = DiskTrust::kOriginal;
  bool lacks_high_water_mark = false;  // As after a reboot, which hides a rollback of the disk.
  std::span<uint64_t> shared_tokens;   // See PeerTokens.
  uint32_t generation = 0;
  uint64_t epoch = 0;  // See Membership::epoch.
  // It is a voter that has not acted in `generation`, so no peer can expose its disk as an old one.
  bool is_entering = false;
};

struct ReplicaCounters {
  uint64_t received_batches = 0;
  uint64_t late_batches = 0;
  uint64_t refused_batches = 0;
  uint64_t relayed_batches = 0;
  uint64_t relayed_groups = 0;
  uint64_t repaired_entries = 0;
  uint64_t fetched_payloads = 0;
  uint64_t streamed_bytes = 0;
  uint64_t rolled_back_entries = 0;
  uint64_t view_changes = 0;
  uint64_t invalid_messages = 0;
  Histogram arrival_to_deadline;
  Histogram release_to_vote;
  Histogram payload_wait;
};

// What Replica alone changes. Its parts read it through ReplicaContext.
struct ReplicaInputs {
  ClockReading now;  // Of the message or the poll being handled.
  PeerTable peers;
  ReplicaState state = ReplicaState::kRestarting;
  SubmitPolicy last_policy;  // The newest that any leader has announced.
};

// The state that outlives a replica's roles. Each group of fields names who may change it. A part
// that only observes takes a const reference.
struct ReplicaContext {
  ReplicaContext(const ReplicaIdentity& replica_identity, const ProtocolOptions& protocol_options,
                 const ReplicaInputs& inputs, RestoredReplica restored, MessageSender& sender,
                 WriteAheadLog& write_ahead_log, LogPageSource& log_page_source,
                 StorageClient& storage_client)
      : self(replica_identity.index),
        boot_nonce(replica_identity.boot_nonce),
        control_fingerprint(replica_identity.control_fingerprint),
        disk_trust(derive_disk_trust(replica_identity, protocol_options, restored.metadata)),
        quorums(replica_identity.replica_count),
        options(protocol_options),
        now(inputs.now),
        peers(inputs.peers),
        state(inputs.state),
        last_policy(inputs.last_policy),
        outbox(sender),
        wal(write_ahead_log),
        page_source(log_page_source),
        execution(storage_client),
        pool(std::move(restored.pool)),
        // A smaller buffer could drop a payload before the next poll uses it.
        late_buffer(std::max(options.max_uncommitted_bytes, 4 * kMaxPayloadBytes)),
        fetched_buffer(late_buffer),
        log(restored.open_log ? std::move(*restored.open_log)
                              : ReplicaLog(wal, std::move(restored.log))),
        gap_suffix(wal, std::move(restored.gap_suffix)),
        // A learner has no incarnation, and its vector stays zero.
        metadata(wal, self == kLearnerIndex ? 0 : self, restored.metadata,
                 restored.lineage.value_or(LogLineage{}), std::move(restored.view_history),
                 restored.shutdown_record),
        peer_tokens(replica_identity.shared_tokens, boot_nonce),
        may_be_rolled_back(replica_identity.lacks_high_water_mark &&
                           !restored.metadata.is_newly_formatted()),
        commit_view_(restored.commit_view) {
    const DiskState stored_state = restored.metadata.disk_state;
    if (options.trust_rebooted_disks) {
      if (is_unconfirmed(stored_state)) metadata.set_disk_state(DiskState::kConfirmed);
    } else if (may_be_rolled_back && quorums.get_replica_count() > 1 &&
               (stored_state == DiskState::kConfirmed || stored_state == DiskState::kRegistered)) {
      metadata.set_disk_state(DiskState::kUnregistered);
    }
  }

  DiskState get_disk_state() const {
    return state == ReplicaState::kRestarting && disk_trust == DiskTrust::kCopied
               ? DiskState::kCopied
               : metadata.get().disk_state;
  }
  // Among this replica and its peers, whether connected or not.
  ReplicaMask find_unconfirmed_replicas() const {
    return (is_unconfirmed(get_disk_state()) ? get_mask(self) : 0) |
           peers.select([](const Peer& peer) { return is_unconfirmed(peer.heartbeat.disk_state); });
  }

  View get_view() const { return metadata.get().view; }
  LogId get_log_id() const { return metadata.get_lineage().id; }
  ReplicaIndex get_leader() const { return quorums.get_leader(get_view()); }
  ClusterTime get_cluster_time() const { return clock.get_time(now); }

  // A view in which the commit point was known to be committed.
  View get_commit_view() const { return commit_view_; }
  void raise_commit_view(View view) { commit_view_ = std::max(commit_view_, view); }
  void clear_commit_view() {
    CIDREL_ASSERT(log.get_commit_point().value == 0, "commit point {}", log.get_commit_point());
    commit_view_ = {};
  }

  // Makes the current poll ask for another one by `time`.
  void wake_at(MonotonicTime time) { wake_time = std::min(wake_time, time); }
  // Returns whether `time` has come, and otherwise asks for a poll then.
  bool is_due(MonotonicTime time) {
    if (time <= now.monotonic) return true;
    wake_at(time);
    return false;
  }

  const ReplicaIndex self;
  const uint64_t boot_nonce;
  const uint64_t control_fingerprint;
  const DiskTrust disk_trust;  // At the start of the process.
  const Quorums quorums;
  const ProtocolOptions options;

  // Replica.
  const ClockReading& now;
  const PeerTable& peers;
  const ReplicaState& state;
  const SubmitPolicy& last_policy;

  // Any part. These only collect output, and no vote depends on them.
  MonotonicTime wake_time = kNever;
  ReplicaCounters counters;
  MessageOutbox outbox;

  // `log` and `metadata` append, and LogCompactor releases.
  WriteAheadLog& wal;
  LogPageSource& page_source;
  // LogExecutor submits entries, and Replica replaces the state. Others only make requests.
  StorageClient& execution;

  // Whoever receives a payload adds it, and Replica expires it.
  std::unique_ptr<BatchPool> pool;
  LateBuffer late_buffer;
  LateBuffer fetched_buffer;  // Apart, or fetched payloads would stay behind a backlog.

  // The current role, or Replica between roles. LogCompactor trims, and DiskMarks adds marks.
  ReplicaLog log;
  GapSuffix gap_suffix;
  MetadataStore metadata;
  ClusterClock clock;
  PeerTokens peer_tokens;  // Replica and IncarnationRecorder.

  LogAdmission admission{wal};  // Replica.
  // answer_key_request(). It is a sign of lost or delayed syncs.
  PerReplica<std::optional<MonotonicTime>> key_request_times;
  // LogFetcher sets it to the index that only the peers' disks reach, and CatchUp clears it.
  LogIndex catch_up_index;
  bool is_streaming = false;                 // CatchUp, while pages arrive.
  MonotonicTime next_transfer_request_time;  // request_state_transfer().

  // Only other nodes can expose a rollback of this disk in place. install_view() clears it.
  bool may_be_rolled_back;
  // The highest that a proxy has reported for this log. install_view() and join_log() clear it.
  KnownCommit proxy_commit;
  // Replica: the newest one from a leader, until install_view() stores it with that leader's log.
  ViewHistory offered_view_history;
  // Replica: the view in which an unconfirmed disk resumed. It may have led that view before.
  std::optional<View> adopted_view;
  // ViewChange: the replicas whose logs last allowed two sequences. install_view() clears it.
  ReplicaMask ambiguous_logs = 0;

 private:
  static DiskTrust derive_disk_trust(const ReplicaIdentity& identity,
                                     const ProtocolOptions& protocol_options,
                                     const Metadata& stored) {
    if (identity.disk_trust == DiskTrust::kRolledBack) return DiskTrust::kRolledBack;
    // The copy of a formatted directory is as good as one that is formatted again.
    if (stored.is_newly_formatted()) return DiskTrust::kOriginal;
    // A resumed copy may have installed a view and voted, and then been rolled back.
    return stored.is_resumed_copy() && identity.lacks_high_water_mark &&
                   !protocol_options.trust_rebooted_disks
               ? DiskTrust::kCopied
               : identity.disk_trust;
  }

  View commit_view_;
};

}  // namespace cidrel
