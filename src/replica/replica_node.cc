#include "replica/replica_node.h"

#include <algorithm>

#include "disk/data_layout.h"
#include "history/object_store/object_store.h"
#include "protocol/log/wal_replay.h"
#include "replica/logged_versions.h"
#include "storage/transfer/transfer_messages.h"

namespace cidrel {
namespace {

// Only the window decides which request IDs are forgotten, so only it needs a majority. With the
// default batch age, the value equals that of release 0.4.0.
uint64_t compute_control_fingerprint(const DedupRetention& retention) {
  constexpr uint64_t kHashedBatchAge = 20'000'000;
  return compute_checksum(
      encode_values(DedupRetention{retention.window_commands, kHashedBatchAge}));
}

}  // namespace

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
  MemberEnvironment member = environment.member;
  const Membership& membership = member.membership;
  const auto execution_version =
      std::make_shared<std::atomic<uint32_t>>(membership.versions.execution);
  member.publish_membership =
      [execution_version, publish = environment.member.publish_membership](const Membership& next) {
        *execution_version = next.versions.execution;
        publish(next);
      };
  CIDREL_RETURN_IF_ERROR(check_version_support(membership.versions, member.supported_versions));
  const DirectoryIdentity identity{storage.cluster_id, membership.find_member(member.name)->slot,
                                   membership.get_voter_count()};
  CIDREL_RETURN_IF_ERROR(claim_data_directory(storage.file_system, storage.directory, identity,
                                              membership.get_generation()));
  const PeerList peer_list(membership.find_voter_index(member.name).value_or(kLearnerIndex),
                           membership.get_voter_count());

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
  scoped_storage.replica_index = identity.replica_index;
  scoped_storage.peer_list = peer_list;
  scoped_storage.get_execution_version = [execution_version] { return execution_version->load(); };
  node->router_.emplace(environment.message_sender, &storage.peers.get())
      .set_routes(membership.list_voter_slots());
  scoped_storage.peers = node->peers_.emplace(*node->router_);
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
  const uint64_t state_memory_bytes = options.storage.state_memory_bytes;
  CIDREL_ASSIGN_OR_RETURN(
      node->wal_,
      SegmentedWal::open(
          {.file_system = storage.file_system,
           .runner_factory = environment.wal_runner_factory,
           .directory = join_path(storage.directory, kWalDirectoryName),
           .durability = options.durability,
           .instance_name = identity.get_instance_name(),
           .boot_nonce = storage.boot_nonce,
           .wake_owner = environment.wake_owner,
           .min_free_bytes = node->storage_->get_disk_reserve_bytes() / 2,
           .stored_log = node->stored_log_,
           .previous_directory =
               DirectoryOrigin::find_previous_wal_path(storage.file_system, storage.directory),
           .max_replay_bytes = state_memory_bytes == 0 ? UINT64_MAX : state_memory_bytes / 4},
          options.wal, replay));
  CIDREL_ASSIGN_OR_RETURN(RestoredReplica restored, replay.finish());
  CIDREL_RETURN_IF_ERROR(node->log_origin_.check_replica(
      restored, node->storage_->get_checkpoint_store().pin_published().get(), storage.cluster_id,
      environment.fetch_peer_lineages));
  CIDREL_ASSIGN_OR_RETURN(
      node->origin_,
      DirectoryOrigin::open(storage.file_system, storage.directory, identity.get_instance_name(),
                            node->wal_->get_last_sequence(), restored, storage.boot_nonce));
  const ReplicaIdentity replica_identity{
      peer_list.get_own_index(),
      membership.get_voter_count(),
      storage.boot_nonce,
      compute_control_fingerprint(options.storage.dedup_retention),
      node->origin_.get_trust(),
      node->origin_.was_mark_missing(),
      node->origin_.get_shared_tokens()};
  node->held_index_ = restored.held_index;
  if (!restored.metadata.is_newly_formatted()) node->bootstrap_sequence_ = WalSequence{};
  if (!restored.fragments.keys.empty() || !restored.fragments.payloads.empty()) {
    node->log_repairer_
        .emplace(std::move(restored.fragments), peer_list, *node->router_,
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
      peer_list, *node->stored_log_, *node->peers_, environment.wal_runner_factory);
  std::shared_ptr<ObjectStore> archive_store = storage.archive_store;
  if (!archive_store) {
    CIDREL_ASSIGN_OR_RETURN(archive_store,
                            create_object_store(storage.file_system, options.history.archive, ""));
  }
  const auto get_checkpoint_log_id = [&engine = *node->storage_] {
    const CheckpointPin manifest = engine.get_checkpoint_store().pin_published();
    return manifest ? manifest->log_id : 0;
  };
  AbandonedWriteSaver& saver = node->abandoned_write_saver_.emplace(AbandonedWriteSaver::Parameters{
      storage.file_system, storage.directory, node->get_history(), *node->stored_log_,
      storage.state_machine, storage.request_id_key, *node->peers_, environment.wal_runner_factory,
      archive_store, storage.cluster_id, get_checkpoint_log_id,
      std::bind_front(&StorageEngine::request_staging_space, node->storage_.get()),
      [&node = *node] {
        return node.log_repairer_ ? node.log_repairer_->get_fragments() : nullptr;
      }});
  const auto create_replica = [&node = *node, &saver, protocol](const ReplicaIdentity& role,
                                                                RestoredReplica state,
                                                                ClockReading now) {
    auto replica =
        std::make_unique<Replica>(role, protocol, std::move(state), *node.router_, *node.wal_,
                                  *node.page_service_, *node.execution_, now);
    replica->set_discard_guard(
        std::bind_front(&AbandonedWriteSaver::save_committed_writes, &saver));
    return replica;
  };
  const auto infer_versions = [&](const RestoredReplica& state) {
    return infer_logged_versions(storage.state_machine, storage.request_id_key, *node->storage_,
                                 state, *node->stored_log_);
  };
  CIDREL_ASSIGN_OR_RETURN(
      node->generations_,
      GenerationManager::open(
          {member, storage.file_system, storage.directory, *node->wal_, *node->execution_,
           *node->router_, peer_list, replica_identity, protocol.trust_rebooted_disks,
           create_replica, infer_versions, saver},
          std::move(restored), read_clock()));
  if (archive_store) {
    node->archive_witness_.emplace(std::move(archive_store), storage.cluster_id,
                                   node->get_history(), environment.wal_runner_factory);
    // While the mark excludes a rollback, later archived entries can only be those of a clone.
    if (node->origin_.was_mark_missing())
      node->archive_witness_->handle_request(ArchiveRequest::kCompare);
  }
  LogRpcRegistry registry(environment.rpc_registry, node->stored_log_id_,
                          ReadCheckpointFileRequest::kMethod);
  node->storage_->register_methods(registry);
  node->page_service_->register_methods(registry);
  saver.register_methods(registry);
  return node;
}

void ReplicaNode::handle_message(ClockReading now, PeerId source, ByteView message) {
  if (fatal_status_ && !generations_->is_suspended())
    get_replica().handle_message(now, router_->translate_source(source), message);
}

Result<MonotonicTime> ReplicaNode::poll(ClockReading now) {
  CIDREL_RETURN_IF_ERROR(fatal_status_);
  Result<MonotonicTime> wake_time = run_iteration(now);
  if (!wake_time) fatal_status_ = wake_time.get_error();
  return wake_time;
}

Result<MonotonicTime> ReplicaNode::run_iteration(ClockReading now) {
  CIDREL_RETURN_IF_ERROR(wal_->collect_completions(now.monotonic));
  update_high_water_mark(wal_->get_durable_sequence());
  if (log_repairer_) log_repairer_->poll(now.monotonic, get_replica());
  if (archive_witness_) {
    archive_witness_->handle_request(get_replica().poll_archive_request());
    get_replica().set_archive_evidence(
        archive_witness_->poll(now.monotonic, final_log_id_, execution_->get_commit_position()));
  }
  CIDREL_ASSIGN_OR_RETURN(const MonotonicTime protocol_time, generations_->poll(now));
  io_scheduler_->set_in_majority(get_replica().is_in_committing_majority());
  // With Durability::kMemory, a record is durable as soon as it is appended.
  update_high_water_mark(wal_->get_durable_sequence());
  publish_log_id();
  log_origin_.update_file(get_replica(), *wal_, get_history(), cluster_id_);
  stored_log_->set_discarding(execution_->is_discarding());
  const MonotonicTime wal_time = wal_->start_writes(now.monotonic);
  const ReplicaLog& log = get_replica().get_log();
  stored_log_->set_durable_index(log.get_stored_index());
  // No checkpoint can release a log that waits for its execution.
  if (wal_->get_retained_bytes() > max_retained_wal_bytes_ &&
      execution_->get_final_index() >= log.get_base_index()) {
    execution_->request_checkpoint();
  }
  return std::min(protocol_time, wal_time);
}

void ReplicaNode::update_high_water_mark(WalSequence sequence) {
  origin_.set_high_water_mark(
      sequence, !generations_->is_suspended() && get_replica().has_resumed_directory());
}

void ReplicaNode::publish_log_id() {
  peers_->set_log_id(get_replica().get_log_id());
  const LogId id = get_replica().get_stored_log_id();
  if (id != stored_log_id_.load()) stored_log_id_ = id;
  // No checkpoint or archive object may name an ID that can still change.
  const LogLineage& lineage = get_replica().get_lineage();
  if (!bootstrap_sequence_ && !get_replica().is_newly_formatted())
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
  get_replica().prepare_shutdown();
  CIDREL_RETURN_IF_ERROR(wal_->close());
  update_high_water_mark(wal_->get_flushed_sequence());
  origin_.record_clean_stop(wal_->get_last_sequence());
  return {};
}

ReplicaStatus ReplicaNode::get_status() const {
  ReplicaStatus status = generations_->get_status();
  if (get_replica().is_recovering()) status.held_index = held_index_;
  return status;
}

void ReplicaNode::report_metrics(MetricSink& sink) const {
  report_ordering_metrics(sink);
  report_storage_metrics(sink);
}

void ReplicaNode::report_ordering_metrics(MetricSink& sink) const {
  generations_->report_metrics(sink);
  wal_->report_metrics(sink);
}

void ReplicaNode::report_storage_metrics(MetricSink& sink) const { storage_->report_metrics(sink); }

}  // namespace cidrel
