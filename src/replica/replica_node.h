#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <mutex>

#include "base/message_sender.h"
#include "protocol/execution/storage_server.h"
#include "protocol/replica.h"
#include "protocol/types/log_rpc.h"
#include "protocol/types/options.h"
#include "replica/abandoned_write_saver.h"
#include "replica/archive_witness.h"
#include "replica/data_directory.h"
#include "replica/directory_origin.h"
#include "replica/generation_manager.h"
#include "replica/log_origin.h"
#include "replica/log_page_service.h"
#include "replica/log_repairer.h"
#include "storage/storage_engine.h"
#include "wal/segmented_wal.h"

namespace cidrel {

struct ReplicaNodeOptions {
  Durability durability = Durability::kDisk;
  ProtocolOptions protocol;
  WalOptions wal;
  StorageOptions storage;
  DedupOptions dedup;
  HistoryOptions history;

  // Sizes with which a few hundred commands reach checkpoints, merges and state transfers.
  static ReplicaNodeOptions make_tiny();
};

// The references outlive the node, and `rpc_registry` stops serving before the node is destroyed.
struct ReplicaNodeEnvironment {
  StorageEnvironment storage;
  TaskRunnerFactory& wal_runner_factory;  // Its completions run on the thread that calls poll().
  MessageSender& message_sender;
  RpcRegistry& rpc_registry;
  // Called on any thread when a flush completes or the storage has events. The owner must then call
  // poll().
  std::function<void()> wake_owner = [] {};
  // See StorageClient's `wake_server`.
  std::function<void(bool is_urgent)> wake_execution = [](bool) {};
  MemberEnvironment member;  // It determines the index and the count of `storage`.
  LogOrigin::LineageSource fetch_peer_lineages = [] { return std::vector<LogLineage>(); };
};

// One replica without its sockets, threads and clock: the protocol, the write-ahead log and the
// storage. The process and the simulator both drive it. The storage and its task completions belong
// to the execution thread, and all else to the ordering thread. Destruction
// without close() has the effect of a process crash.
class ReplicaNode {
 public:
  // Blocks while it loads the checkpoint and replays the log, and then calls `read_clock`. An empty
  // or missing directory opens as an empty replica, which recovers from its peers.
  static Result<std::unique_ptr<ReplicaNode>> open(const ReplicaNodeEnvironment& environment,
                                                   const ReplicaNodeOptions& options,
                                                   const std::function<ClockReading()>& read_clock);

  void handle_message(ClockReading now, PeerId source, ByteView message);
  // Call it after every group of messages, wake-up and task completion, and at the returned time;
  // then flush the transport. An Error is fatal: the node does nothing more, and the owner exits.
  Result<MonotonicTime> poll(ClockReading now);
  // Call it before poll().
  void receive_storage_events();

  // Flushes the log and marks a clean shutdown. Blocks. Only destruction may follow.
  Status close();

  Status confirm_disk(ClockReading now) { return generations_->confirm_disk(now); }

  ReplicaStatus get_status() const;
  // Both of the following.
  void report_metrics(MetricSink& sink) const;
  void report_ordering_metrics(MetricSink& sink) const;
  // For the execution thread.
  void report_storage_metrics(MetricSink& sink) const;

  GenerationManager& get_generations() const { return *generations_; }
  // The result is valid until the next poll().
  Replica& get_replica() const { return generations_->get_replica(); }
  SegmentedWal& get_wal() const { return *wal_; }
  const StoredLog& get_stored_log() const { return *stored_log_; }
  // For the execution thread.
  StorageServer& get_storage_server() const { return *storage_server_; }
  StorageEngine& get_application() const { return *storage_; }
  History& get_history() const { return storage_->get_history(); }
  const LogOrigin& get_log_origin() const { return log_origin_; }

 private:
  ReplicaNode() = default;
  Result<MonotonicTime> run_iteration(ClockReading now);
  void update_high_water_mark(WalSequence sequence);
  void publish_log_id();

  uint64_t max_retained_wal_bytes_ = 0;
  IoScheduler* io_scheduler_ = nullptr;
  Status fatal_status_;
  std::string cluster_id_;
  std::atomic<LogId> stored_log_id_;
  LogId final_log_id_;  // Equal to `stored_log_id_`, or 0 while that can still change.
  // The write-ahead log has the founder's final ID through this record. Empty until it is chosen.
  std::optional<WalSequence> bootstrap_sequence_;
  std::mutex log_identity_mutex_;
  std::optional<LogIdentity> log_identity_;  // Of `final_log_id_`.
  std::optional<PeerRouter> router_;
  std::optional<LogRpcClient> peers_;
  std::shared_ptr<SegmentedLog> stored_log_;
  std::unique_ptr<StorageEngine> storage_;
  std::unique_ptr<StorageServer> storage_server_;
  std::unique_ptr<StorageClient> execution_;
  std::unique_ptr<SegmentedWal> wal_;
  DirectoryOrigin origin_;
  LogOrigin log_origin_;
  std::unique_ptr<LogPageService> page_service_;
  std::optional<AbandonedWriteSaver> abandoned_write_saver_;
  std::unique_ptr<GenerationManager> generations_;
  std::optional<LogRepairer> log_repairer_;
  std::optional<ArchiveWitness> archive_witness_;
  LogIndex held_index_;  // See RestoredReplica.
};

}  // namespace cidrel
