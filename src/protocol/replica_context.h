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

// The state that outlives a replica's roles, and that all parts of the replica share.
struct ReplicaContext {
  ReplicaContext(const ReplicaIdentity& replica_identity, const ProtocolOptions& protocol_options,
                 RestoredReplica restored, MessageSender& sender, WriteAheadLog& write_ahead_log,
                 LogPageSource& log_page_source, StorageClient& storage_client,
                 ClockReading start_time)
      : self(replica_identity.index),
        boot_nonce(replica_identity.boot_nonce),
        control_fingerprint(replica_identity.control_fingerprint),
        disk_trust(replica_identity.disk_trust),
        quorums(replica_identity.replica_count),
        options(protocol_options),
        outbox(sender),
        wal(write_ahead_log),
        page_source(log_page_source),
        execution(storage_client),
        pool(std::move(restored.pool)),
        // A smaller buffer could drop a payload before the next poll uses it.
        late_buffer(std::max(options.max_uncommitted_bytes, 4 * kMaxPayloadBytes)),
        fetched_buffer(late_buffer),
        log(wal, std::move(restored.log)),
        metadata(wal, self, restored.metadata, restored.lineage.value_or(LogLineage{})),
        peers(quorums.get_all_replicas() & ~get_mask(self)),
        commit_view(restored.commit_view),
        now(start_time) {}

  View get_view() const { return metadata.get().view; }
  LogId get_log_id() const { return metadata.get_lineage().id; }
  ReplicaIndex get_leader() const { return quorums.get_leader(get_view()); }
  ClusterTime get_cluster_time() const { return clock.get_time(now); }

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
  MessageOutbox outbox;
  WriteAheadLog& wal;
  LogPageSource& page_source;
  StorageClient& execution;
  std::unique_ptr<BatchPool> pool;
  LateBuffer late_buffer;
  LateBuffer fetched_buffer;  // Apart, or fetched payloads would stay behind a backlog.
  ReplicaLog log;
  LogAdmission admission{wal};
  MetadataStore metadata;
  PeerTable peers;
  ClusterClock clock;
  SubmitPolicy last_policy;                            // The newest that any leader has announced.
  std::optional<MonotonicTime> last_key_request_time;  // A sign of lost or delayed syncs.
  ReplicaState state = ReplicaState::kRestarting;
  View commit_view;  // A view in which the commit point was known to be committed.
  // The replica whose log is being copied has the entries through this index on disk only.
  LogIndex catch_up_index;
  MonotonicTime next_transfer_request_time;
  ClockReading now;  // Of the message or the poll being handled.
  MonotonicTime wake_time = kNever;
  ReplicaCounters counters;
};

}  // namespace cidrel
