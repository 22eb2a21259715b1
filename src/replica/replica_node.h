#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <mutex>

#include "base/message_sender.h"
#include "protocol/log_rpc.h"
#include "protocol/options.h"
#include "protocol/replica.h"
#include "replica/data_directory.h"
#include "replica/directory_origin.h"
#include "replica/log_salvager.h"
#include "storage/replicated_storage.h"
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
  // Called on any thread when a flush completes. The owner must then call poll().
  std::function<void()> wake_owner = [] {};
};

struct ExecutionOutcome {
  bool has_advanced = false;
  bool has_failed = false;  // ReplicaNode::poll returns the Error.
  MonotonicTime wake_time;
};

// One replica without its sockets, threads and clock: the protocol, the write-ahead log and the
// storage. The process and the simulator both drive it. Any thread may call poll_execution() and
// deliver the storage's task completions; all else belongs to one ordering thread. Destruction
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
  // Executes a slice of the log and starts the storage's background work. Call it while
  // get_execution().has_work(), after the storage's task completions, and at the returned time;
  // poll() then collects its results. Without `should_wait`, it does nothing if another thread is
  // in the storage, and returns `now`.
  // `announce_results` is that of ExecutionPipeline::execute_slice().
  ExecutionOutcome poll_execution(MonotonicTime now, bool should_wait = true,
                                  const std::function<void()>& announce_results = {});
  // Flushes the log and marks a clean shutdown. Blocks. Only destruction may follow.
  Status close();

  ReplicaStatus get_status() const;
  // Both of the following.
  void report_metrics(MetricSink& sink) const;
  void report_ordering_metrics(MetricSink& sink) const;
  // For any thread. It waits for the storage mutex.
  void report_storage_metrics(MetricSink& sink) const;

  Replica& get_replica() const { return *replica_; }
  const ExecutionPipeline& get_execution() const { return *execution_; }
  // With several threads, hold this lock to use get_application() or get_history().
  std::unique_lock<HandoffMutex> lock_storage() const { return std::unique_lock(storage_mutex_); }
  ReplicatedStorage& get_application() const { return *storage_; }
  SegmentedWal& get_wal() const { return *wal_; }
  History& get_history() const { return storage_->get_history(); }

 private:
  ReplicaNode() = default;
  Result<MonotonicTime> run_iteration(ClockReading now);

  uint64_t max_retained_wal_bytes_ = 0;
  Status fatal_status_;
  std::atomic<LogId> stored_log_id_;
  std::optional<LogRpcClient> peers_;
  mutable HandoffMutex storage_mutex_;
  Status storage_status_;  // Constant once `has_storage_failed_` is set.
  std::atomic<bool> has_storage_failed_ = false;
  std::atomic<bool> needs_checkpoint_ = false;
  std::unique_ptr<TaskRunnerFactory> storage_runner_factory_;
  std::unique_ptr<ReplicatedStorage> storage_;
  std::unique_ptr<ExecutionPipeline> execution_;
  std::unique_ptr<SegmentedWal> wal_;
  DirectoryOrigin origin_;
  std::unique_ptr<Replica> replica_;
  std::optional<LogSalvager> log_salvager_;
  LogIndex held_index_;  // See RestoredReplica.
};

}  // namespace cidrel
