#pragma once

#include <memory>

#include "base/histogram.h"
#include "protocol/late_buffer.h"
#include "protocol/log_admission.h"
#include "protocol/log_page_source.h"
#include "protocol/messages.h"
#include "protocol/metadata_store.h"
#include "protocol/options.h"
#include "protocol/peer_table.h"
#include "protocol/replica_log.h"
#include "protocol/storage_client.h"
#include "protocol/wal_replay.h"

namespace cidrel {

// What the replica's own machine knows about its disk, from the best case to the worst.
enum class DiskTrust : uint8_t {
  kOriginal,
  kCopied,      // It may lack records that the replica has acknowledged.
  kRolledBack,  // It does.
};

struct ReplicaIdentity {
  ReplicaIndex index = 0;
  uint32_t replica_count = 0;
  uint64_t boot_nonce = 0;  // Random at each start.
  // Of the settings behind Application::propose_control_payload(). A leader proposes only what a
  // majority has, so that one replica's file cannot make the cluster forget request IDs.
  uint64_t control_fingerprint = 0;
  DiskTrust disk_trust = DiskTrust::kOriginal;
  bool lacks_high_water_mark = false;  // As after a reboot, which hides a rollback of the disk.
};

struct ReplicaCounters {
  uint64_t received_batches = 0;
  uint64_t late_batches = 0;
  uint64_t refused_batches = 0;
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
        disk_trust(replica_identity.disk_trust),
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
        log(wal, std::move(restored.log)),
        metadata(wal, self, restored.metadata, restored.lineage.value_or(LogLineage{}),
                 std::move(restored.view_history)),
        may_be_rolled_back(replica_identity.lacks_high_water_mark &&
                           !restored.metadata.is_newly_formatted),
        commit_view_(restored.commit_view) {}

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
  MetadataStore metadata;
  ClusterClock clock;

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

 private:
  View commit_view_;
};

}  // namespace cidrel
