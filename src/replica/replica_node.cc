#include "replica/replica_node.h"

#include <algorithm>

#include "disk/data_layout.h"
#include "protocol/log/wal_replay.h"
#include "storage/transfer/transfer_messages.h"

namespace cidrel {

ReplicaNodeOptions ReplicaNodeOptions::make_tiny() {
  return {.protocol = {.log_memory_bytes = 32 << 10},
          .wal = {.buffer_bytes = 4 << 20, .segment_bytes = 64 << 10, .flush_bytes = 16 << 10},
          .storage = {.checkpoint_interval_bytes = 8 << 10,
                      .state_block_bytes = 256,
                      .merge_fan_in = 4,
                      .max_pending_checkpoints = 4,
                      .maintenance_interval = 5ms,
                      .transfer = TransferOptions::make_tiny()},
          .dedup = DedupOptions::make_tiny(),
          .history = {.segment_bytes = 8 << 10, .block_bytes = 1 << 10, .retry_interval = 10ms}};
}

Result<std::unique_ptr<ReplicaNode>> ReplicaNode::open(
    const ReplicaNodeEnvironment& environment, const ReplicaNodeOptions& options,
    const std::function<ClockReading()>& read_clock) {
  const StorageEnvironment& storage = environment.storage;
  const DirectoryIdentity identity{storage.cluster_id, storage.replica_index,
                                   storage.replica_count};
  CIDREL_RETURN_IF_ERROR(claim_data_directory(storage.file_system, storage.directory, identity));

  std::unique_ptr<ReplicaNode> node(new ReplicaNode());
  node->io_scheduler_ = &storage.file_system.get_io_scheduler();
  node->cluster_id_ = storage.cluster_id;
  CIDREL_ASSIGN_OR_RETURN(
      node->stored_log_,
      SegmentedLog::open(storage.file_system, join_path(storage.directory, kWalDirectoryName)));
  CIDREL_ASSIGN_OR_RETURN(node->log_origin_,
                          LogOrigin::open(storage.file_system, storage.directory));
  StorageEnvironment scoped_storage = storage;
  scoped_storage.stored_log = node->stored_log_.get();
  scoped_storage.peers = node->peers_.emplace(storage.peers.get());
  scoped_storage.get_log_identity = [&node = *node] {
    const std::scoped_lock lock(node.log_identity_mutex_);
    return node.log_identity_;
  };
  scoped_storage.is_log_verified = [&node = *node] {
    return node.stored_log_id_.load() != LogId{};
  };
  CIDREL_ASSIGN_OR_RETURN(node->storage_, StorageEngine::open(scoped_storage, options.storage,
                                                              options.dedup, options.history));
  node->storage_server_ = std::make_unique<StorageServer>(*node->storage_, environment.wake_owner);
  node->execution_ = std::make_unique<StorageClient>(node->storage_server_->get_queues(),
                                                     environment.wake_execution);
  // Padding makes the log grow faster than its payloads, so its size also triggers checkpoints. It
  // must fit well within the disk's reserve, or reads alone could leave no room for a manifest.
  node->max_retained_wal_bytes_ =
      std::min({8 * options.storage.checkpoint_interval_bytes, options.wal.max_bytes / 4,
                std::max(node->storage_->get_disk_reserve_bytes() / 8, options.wal.segment_bytes)});
  CIDREL_RETURN_IF_ERROR(DirectoryOrigin::check_wal_files(storage.file_system, storage.directory));
  WalReplay replay(node->storage_->get_checkpoint());
  CIDREL_ASSIGN_OR_RETURN(
      node->wal_,
      SegmentedWal::open({.file_system = storage.file_system,
                          .runner_factory = environment.wal_runner_factory,
                          .directory = join_path(storage.directory, kWalDirectoryName),
                          .durability = options.durability,
                          .instance_name = identity.get_instance_name(),
                          .boot_nonce = storage.boot_nonce,
                          .wake_owner = environment.wake_owner,
                          .min_free_bytes = node->storage_->get_disk_reserve_bytes() / 2,
                          .stored_log = node->stored_log_,
                          .previous_directory = DirectoryOrigin::find_previous_wal_path(
                              storage.file_system, storage.directory)},
                         options.wal, replay));
  CIDREL_ASSIGN_OR_RETURN(RestoredReplica restored, replay.finish());
  CIDREL_RETURN_IF_ERROR(node->log_origin_.check_replica(
      restored, node->storage_->get_checkpoint_store().pin_published().get(), storage.cluster_id));
  CIDREL_ASSIGN_OR_RETURN(
      node->origin_,
      DirectoryOrigin::open(storage.file_system, storage.directory, identity.get_instance_name(),
                            node->wal_->get_last_sequence(), restored, storage.boot_nonce));
  const ReplicaIdentity replica_identity{
      storage.replica_index,
      storage.replica_count,
      storage.boot_nonce,
      compute_checksum(encode_values(options.storage.dedup_retention)),
      node->origin_.get_trust(),
      node->origin_.was_mark_missing(),
      node->origin_.get_shared_tokens()};
  node->held_index_ = restored.held_index;
  if (!restored.metadata.is_newly_formatted()) node->bootstrap_sequence_ = WalSequence{};
  if (!restored.fragments.keys.empty() || !restored.fragments.payloads.empty()) {
    node->log_repairer_
        .emplace(std::move(restored.fragments), replica_identity, storage.peers,
                 environment.wal_runner_factory)
        .register_methods(environment.rpc_registry);
  }
  // The disk's reserve must hold the uncommitted entries of several replicas; see LogAdmission.
  ProtocolOptions protocol = options.protocol;
  if (protocol.max_uncommitted_bytes <= ProtocolOptions().max_uncommitted_bytes) {
    protocol.max_uncommitted_bytes = std::min(
        protocol.max_uncommitted_bytes,
        std::max(node->storage_->get_disk_reserve_bytes() / 8, options.wal.segment_bytes / 2));
  }
  node->page_service_ = std::make_unique<LogPageService>(
      storage.replica_index, *node->stored_log_, *node->peers_, environment.wal_runner_factory);
  node->replica_ = std::make_unique<Replica>(replica_identity, protocol, std::move(restored),
                                             environment.message_sender, *node->wal_,
                                             *node->page_service_, *node->execution_, read_clock());
  LogRpcRegistry registry(environment.rpc_registry, node->stored_log_id_,
                          ReadCheckpointFileRequest::kMethod);
  node->storage_->register_methods(registry);
  node->page_service_->register_methods(registry);
  return node;
}

void ReplicaNode::handle_message(ClockReading now, PeerId source, ByteView message) {
  if (fatal_status_) replica_->handle_message(now, source, message);
}

Result<MonotonicTime> ReplicaNode::poll(ClockReading now) {
  CIDREL_RETURN_IF_ERROR(fatal_status_);
  Result<MonotonicTime> wake_time = run_iteration(now);
  if (!wake_time) fatal_status_ = wake_time.get_error();
  return wake_time;
}

Result<MonotonicTime> ReplicaNode::run_iteration(ClockReading now) {
  CIDREL_RETURN_IF_ERROR(wal_->collect_completions(now.monotonic));
  origin_.set_high_water_mark(wal_->get_durable_sequence(), replica_->has_resumed_directory());
  if (log_repairer_) log_repairer_->poll(now.monotonic, *replica_);
  const MonotonicTime protocol_time = replica_->poll(now);
  io_scheduler_->set_in_majority(replica_->is_in_committing_majority());
  // With Durability::kMemory, a record is durable as soon as it is appended.
  origin_.set_high_water_mark(wal_->get_durable_sequence(), replica_->has_resumed_directory());
  publish_log_id();
  log_origin_.update_file(*replica_, *wal_, get_history(), cluster_id_);
  stored_log_->set_discarding(execution_->is_discarding());
  const MonotonicTime wal_time = wal_->start_writes(now.monotonic);
  const ReplicaLog& log = replica_->get_log();
  stored_log_->set_durable_index(log.get_stored_index());
  // No checkpoint can release a log that waits for its execution.
  if (wal_->get_retained_bytes() > max_retained_wal_bytes_ &&
      execution_->get_final_index() >= log.get_base_index()) {
    execution_->request_checkpoint();
  }
  return std::min(protocol_time, wal_time);
}

void ReplicaNode::publish_log_id() {
  peers_->set_log_id(replica_->get_log_id());
  const LogId id = replica_->get_stored_log_id();
  if (id != stored_log_id_.load()) stored_log_id_ = id;
  // No checkpoint or archive object may name an ID that can still change.
  const LogLineage& lineage = replica_->get_lineage();
  if (!bootstrap_sequence_ && !replica_->is_newly_formatted())
    bootstrap_sequence_ = wal_->get_last_sequence();
  const bool is_founded =
      bootstrap_sequence_ && wal_->get_durable_sequence() >= *bootstrap_sequence_;
  const LogId final_id =
      !is_founded || lineage.is_derived || lineage.is_renewal_pending() ? LogId{} : id;
  if (std::exchange(final_log_id_, final_id) == final_id) return;
  const std::scoped_lock lock(log_identity_mutex_);
  log_identity_.reset();
  if (final_id == LogId{}) return;
  log_identity_ = LogIdentity{.id = id.value};
  for (const LogId replaced : lineage.replaced_ids) {
    log_identity_->replaced_ids.push_back(replaced.value);
  }
}

void ReplicaNode::receive_storage_events() {
  if (fatal_status_) fatal_status_ = execution_->receive_events();
}

Status ReplicaNode::close() {
  CIDREL_RETURN_IF_ERROR(fatal_status_);
  replica_->prepare_shutdown();
  CIDREL_RETURN_IF_ERROR(wal_->close());
  origin_.set_high_water_mark(wal_->get_flushed_sequence(), replica_->has_resumed_directory());
  origin_.record_clean_stop(wal_->get_last_sequence());
  return {};
}

ReplicaStatus ReplicaNode::get_status() const {
  ReplicaStatus status = replica_->get_status();
  if (replica_->is_recovering()) status.held_index = held_index_;
  return status;
}

void ReplicaNode::report_metrics(MetricSink& sink) const {
  report_ordering_metrics(sink);
  report_storage_metrics(sink);
}

void ReplicaNode::report_ordering_metrics(MetricSink& sink) const {
  replica_->report_metrics(sink);
  wal_->report_metrics(sink);
}

void ReplicaNode::report_storage_metrics(MetricSink& sink) const { storage_->report_metrics(sink); }

}  // namespace cidrel
