#include "storage/offline_storage.h"

#include "history/history_tools.h"

namespace cidrel {
namespace {

constexpr Duration kNoScrub = 24h * 365 * 100;
constexpr uint64_t kEntriesPerPoll = 1024;
constexpr uint64_t kStepsPerDiskCheck = 200;
constexpr uint64_t kMaxStepsWithoutProgress = 1000;

Status replay_to_manifest(OfflineStorage::Parameters parameters, const HistorySource& history,
                          const Manifest& manifest) {
  const StateSummary& expected = manifest.summary;
  const DedupWindow window =
      DedupWindow::decode_record(manifest.dedup_window).value_or(DedupWindow());
  parameters.storage_options.source_dedup_window = window;
  parameters.storage_options.dedup_retention = {};
  parameters.history_options.retention_bytes = 4 * parameters.history_options.segment_bytes;
  OfflineStorage storage;
  CIDREL_RETURN_IF_ERROR(storage.open(std::move(parameters)));

  // With a window in force, an unpinned ID enters the index again.
  if (window.may_expire_ids()) {
    const Position first_position = window.get_first_change_position();
    CIDREL_RETURN_IF_ERROR(storage.replay_through(history, first_position));
    // The replay must keep every ID after the manifest's floor.
    DedupRetention retention = window.get_retention();
    DedupWindow replayed_window;
    replayed_window.set_retention(retention, first_position, window.get_first_expiry());
    if (retention.window_commands == 0 ||
        replayed_window.get_floor(expected.position) > expected.dedup_floor) {
      retention.window_commands = expected.position - expected.dedup_floor + 1;
    }
    CIDREL_RETURN_IF_ERROR(storage.set_dedup_retention(retention, window.get_first_expiry()));
  }
  CIDREL_RETURN_IF_ERROR(storage.replay_through(history, expected.position));
  if (storage.get_storage().get_committed_summary().request_hash != expected.request_hash) {
    return make_error("the writes through position {} do not have the checkpoint's hash",
                      expected.position);
  }
  return storage.publish_checkpoint();
}

// Moves the checkpoint files in `directory` to `store`, and appends them to `manifest`.
Status move_checkpoint_files(const std::string& directory, CheckpointStore& store,
                             Manifest& manifest) {
  FileSystem& file_system = store.get_file_system();
  CIDREL_ASSIGN_OR_RETURN(const Manifest replayed, read_manifest(file_system, directory));
  for (const auto& [files, prefix] :
       {std::pair(&Manifest::state_files, "state"), std::pair(&Manifest::dedup_files, "dedup")}) {
    for (const CheckpointFile& file : replayed.*files) {
      const std::string name = store.generate_file_name(prefix);
      CIDREL_RETURN_IF_ERROR(
          file_system.rename_file(join_path(directory, file.name), store.get_path(name)));
      (manifest.*files).push_back({name, file.digest});
    }
  }
  if (!manifest.dedup_window.empty()) {
    AppendBuffer encoding;
    MutationBuffer buffer;
    buffer.append(
        Mutation::append(encoding, kDedupWindowKey, manifest.dedup_window).get_encoding());
    CIDREL_ASSIGN_OR_RETURN(CheckpointFile file, write_state_file(buffer, {store}));
    manifest.state_files.push_back(std::move(file));
  }
  CIDREL_RETURN_IF_ERROR(file_system.sync_directory(directory));
  CIDREL_RETURN_IF_ERROR(file_system.sync_directory(store.get_directory()));
  CIDREL_RETURN_IF_ERROR(load_state_table(file_system, store.get_directory(), manifest, {}));
  return {};
}

}  // namespace

Status OfflineStorage::open_for_log(Parameters parameters) {
  parameters.history_options.archive = {};
  parameters.history_options.scrub_interval = kNoScrub;
  parameters.storage_options.transfer.scrub_interval = kNoScrub;
  time_step_ = parameters.storage_options.maintenance_interval;
  CIDREL_ASSIGN_OR_RETURN(storage_,
                          StorageEngine::open({.file_system = parameters.file_system,
                                               .runner_factory = runner_factory_,
                                               .peers = peers_,
                                               .state_machine = parameters.state_machine,
                                               .directory = parameters.directory,
                                               .cluster_id = parameters.cluster_id,
                                               .request_id_key = parameters.request_id_key,
                                               .boot_nonce = parameters.unique_seed,
                                               .keeps_manifest_copy = false},
                                              parameters.storage_options, parameters.dedup_options,
                                              parameters.history_options));
  index_ = storage_->get_checkpoint().point.index;
  return {};
}

Status OfflineStorage::open(Parameters parameters) {
  CIDREL_RETURN_IF_ERROR(open_for_log(std::move(parameters)));
  // The history lacks the changes of the deduplication window, and may reuse a forgotten ID.
  storage_->disable_deduplication();
  // The checkpoint's window may be smaller than the one that the source had later.
  return commit_payload(storage_->propose_control_payload().value_or(encode_values(BatchHeader())));
}

Status OfflineStorage::set_dedup_retention(const DedupRetention& retention,
                                           FirstExpiry first_expiry) {
  BatchHeader header{.kind = BatchKind::kControl};
  if (first_expiry == FirstExpiry::kImmediate) header.version = kLastBatchVersionWithoutTrailer;
  return commit_payload(encode_values(header, retention));
}

Status OfflineStorage::replay_through(const HistorySource& history, Position last_position) {
  const auto replay_entry = [this](Position position, const HistoryEntry& entry) -> Status {
    BatchHeader header{.known_position = position - 1, .wall_time_us = entry.wall_time_us};
    // An earlier release has written the positions before the first branch.
    if (storage_->get_history().get_branches({position, position}).find_branch(position).log_tag ==
        0) {
      header.version = kLastBatchVersionWithoutTrailer;
    }
    CIDREL_RETURN_IF_ERROR(commit_payload(encode_values(header, entry.command)));
    if (results_ == encode_values(BatchOutcome::kExecuted, entry.reply)) return {};
    return make_error(
        "the write at position {} does not get its recorded reply: the history "
        "belongs to another state or another state machine",
        position);
  };
  const HistorySource source = [&](const HistoryReadRequest& request) {
    Result<HistoryPage> page = history(request);
    if (page) storage_->get_history().append_branches(page->branches);
    return page;
  };
  return visit_history(source, {storage_->get_commit_position() + 1, last_position}, replay_entry);
}

Status OfflineStorage::publish_checkpoint() {
  return run_until([this] {
    storage_->request_checkpoint();
    return storage_->get_checkpoint().point.index == index_;
  });
}

Status OfflineStorage::commit_payload(Bytes payload) {
  return commit_entry({index_ + 1}, std::make_shared<const Bytes>(std::move(payload)), {});
}

Status OfflineStorage::commit_entry(const LogPoint& point, const SharedBytes& payload, View view) {
  results_.clear();
  CIDREL_RETURN_IF_ERROR(run_until([&] { return storage_->execute(point, payload, &results_); }));
  storage_->commit(++index_, view);
  return index_.value % kEntriesPerPoll == 0 ? run_background_work() : Status();
}

Status OfflineStorage::run_background_work() {
  CIDREL_RETURN_IF_ERROR(storage_->poll(now_ += time_step_));
  runner_factory_.run_tasks();
  return {};
}

Status OfflineStorage::run_until(const std::function<bool()>& condition) {
  for (uint64_t step = 1, progress = 0; !condition(); ++step) {
    if (std::exchange(progress, storage_->get_wait_progress()) != storage_->get_wait_progress())
      step = 1;
    // Background work retries after a full disk or a failed read for as long as it takes.
    if (step % kStepsPerDiskCheck == 0) {
      const CheckpointStore& store = storage_->get_checkpoint_store();
      CIDREL_RETURN_IF_ERROR(store.get_file_system().get_space(store.get_directory()));
      if (!storage_->has_space() || step >= kMaxStepsWithoutProgress) {
        return make_error("the restore makes no progress at position {}: {}",
                          storage_->get_commit_position(),
                          storage_->has_space() ? "the disk fails" : storage_->describe_shortage());
      }
    }
    CIDREL_RETURN_IF_ERROR(run_background_work());
  }
  return {};
}

Result<Manifest> rebuild_checkpoint(OfflineStorage::Parameters parameters,
                                    const HistorySource& history, Manifest manifest,
                                    CheckpointStore& store) {
  if (const Position position = manifest.summary.position; position != Position()) {
    CIDREL_RETURN_IF_ERROR(read_next_entries(history, {Position{1}, Position{1}}));
  }
  const std::string directory = parameters.directory;
  manifest.state_files.clear();
  manifest.dedup_files.clear();
  Status status = remove_recursively(store.get_file_system(), directory);
  if (status) status = replay_to_manifest(std::move(parameters), history, manifest);
  if (status) {
    status = move_checkpoint_files(join_path(directory, kCheckpointDirectoryName), store, manifest);
  }
  std::ignore = remove_recursively(store.get_file_system(), directory);
  if (status) return manifest;
  store.retire_files(manifest.list_files());
  return status.get_error();
}

}  // namespace cidrel
