#include "storage/offline_storage.h"

#include "disk/data_layout.h"
#include "history/history_tools.h"
#include "protocol/types/batch_group.h"
#include "storage/repair/legacy_state_search.h"

namespace cidrel {
namespace {

constexpr Duration kNoScrub = 24h * 365 * 100;
constexpr uint64_t kMaxUnpolledCount = 2048;
constexpr size_t kGroupBytes = 16 << 10;
constexpr uint64_t kStepsPerDiskCheck = 200;
constexpr uint64_t kMaxStepsWithoutProgress = 1000;

enum class ExpiredIds { kDropped, kKept };

Status replay_to_manifest(OfflineStorage::Parameters parameters, const HistorySource& history,
                          const Manifest& manifest, ExpiredIds expired_ids) {
  CIDREL_RETURN_IF_ERROR(remove_recursively(parameters.file_system, parameters.directory));
  const StateSummary& expected = manifest.summary;
  const DedupWindow window =
      DedupWindow::decode_record(manifest.dedup_window).value_or(DedupWindow());
  parameters.storage_options.source_dedup_window = window;
  // With retired periods, most writes of the replay would search a run.
  parameters.storage_options.source_id_periods = manifest.id_periods.copy_without_retirement();
  parameters.storage_options.dedup_retention = {};
  parameters.history_options.retention_bytes = 4 * parameters.history_options.segment_bytes;
  // The replay of an earlier release's writes advances the floor without steps.
  const uint64_t min_floor_step = manifest.branches.find_branch({1}).log_tag == 0
                                      ? UINT64_MAX
                                      : parameters.dedup_options.resident_position_count;
  OfflineStorage storage;
  CIDREL_RETURN_IF_ERROR(storage.open(std::move(parameters)));

  // With a window in force, an unpinned ID enters the index again.
  if (window.may_expire_ids()) {
    const Position first_position = window.get_first_change_position();
    CIDREL_RETURN_IF_ERROR(storage.replay_through(history, first_position));
    // The replay must keep every ID after the manifest's floor.
    DedupRetention retention = window.get_retention();
    if (expired_ids == ExpiredIds::kKept)
      retention.max_batch_age_commands = expected.position.value;
    DedupWindow replayed_window;
    replayed_window.set_retention(retention, first_position, window.get_first_expiry());
    if (retention.window_commands == 0 ||
        replayed_window.get_stepped_floor(expected.position, min_floor_step) >
            expected.dedup_floor) {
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

// Returns the table that replay_to_manifest() has written, with `window_record` or without any.
Result<std::unique_ptr<StateTable>> load_replayed_table(
    const OfflineStorage::Parameters& parameters, std::optional<ByteView> window_record) {
  CIDREL_ASSIGN_OR_RETURN(
      LoadedCheckpoint loaded,
      load_checkpoint(parameters.file_system,
                      join_path(parameters.directory, kCheckpointDirectoryName), std::nullopt, 0));
  AppendBuffer encoding;
  loaded.table->apply(Mutation::append(encoding, kDedupWindowKey, window_record), nullptr);
  return std::move(loaded.table);
}

// For a manifest of release 0.1.0, which has only the window's size and floor. Without a match, it
// returns the record of a window that was set at position 0.
Result<Bytes> recover_window_record(const OfflineStorage::Parameters& parameters,
                                    const HistorySource& history, Manifest manifest) {
  const StateSummary& summary = manifest.summary;
  const uint64_t max_batch_age =
      summary.dedup_floor == Position()
          ? parameters.storage_options.dedup_retention.max_batch_age_commands
          : summary.position - summary.dedup_floor - summary.dedup_window_commands;
  DedupWindow window;
  window.set_retention({summary.dedup_window_commands, max_batch_age}, {});
  manifest.dedup_window = window.encode_record();
  CIDREL_RETURN_IF_ERROR(replay_to_manifest(parameters, history, manifest, ExpiredIds::kDropped));
  CIDREL_ASSIGN_OR_RETURN(const auto table, load_replayed_table(parameters, std::nullopt));
  return find_window_record(*table, summary, max_batch_age,
                            [&] { return !history({kMaxPosition, 1}); })
      .value_or(manifest.dedup_window);
}

// Moves the checkpoint files in `directory` to `store`, and appends them to `manifest`. With a
// window, a further file has its record and `mutations`.
Status move_checkpoint_files(const std::string& directory, ByteView mutations,
                             CheckpointStore& store, Manifest& manifest) {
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
    buffer.append(mutations);
    CIDREL_ASSIGN_OR_RETURN(CheckpointFile file, write_state_file(buffer, {store}));
    manifest.state_files.push_back(std::move(file));
  }
  CIDREL_RETURN_IF_ERROR(file_system.sync_directory(directory));
  CIDREL_RETURN_IF_ERROR(file_system.sync_directory(store.get_directory()));
  CIDREL_RETURN_IF_ERROR(load_state_table(file_system, store.get_directory(), manifest, {}));
  return {};
}

Result<Manifest> rebuild_files(const OfflineStorage::Parameters& parameters,
                               const HistorySource& history, Manifest manifest,
                               ExpiredIds expired_ids, CheckpointStore& store) {
  CIDREL_RETURN_IF_ERROR(replay_to_manifest(parameters, history, manifest, expired_ids));
  Bytes mutations;
  if (expired_ids == ExpiredIds::kKept) {
    CIDREL_ASSIGN_OR_RETURN(const auto table,
                            load_replayed_table(parameters, manifest.dedup_window));
    mutations =
        find_superseded_position_mutations(
            *table, DedupWindow::decode_record(manifest.dedup_window).value_or(DedupWindow()),
            manifest.summary.table_hash)
            .value_or("");
  }
  manifest.state_files.clear();
  manifest.dedup_files.clear();
  const Status status = move_checkpoint_files(
      join_path(parameters.directory, kCheckpointDirectoryName), mutations, store, manifest);
  if (status) return manifest;
  store.retire_files(manifest.list_files());
  return status.get_error();
}

Result<Manifest> rebuild_files_of_any_release(const OfflineStorage::Parameters& parameters,
                                              const HistorySource& history, Manifest manifest,
                                              CheckpointStore& store) {
  if (manifest.dedup_window.empty() && manifest.summary.dedup_window_commands != 0) {
    CIDREL_ASSIGN_OR_RETURN(manifest.dedup_window,
                            recover_window_record(parameters, history, manifest));
  }
  Result<Manifest> rebuilt =
      rebuild_files(parameters, history, manifest, ExpiredIds::kDropped, store);
  const bool may_hash_superseded_positions =
      !manifest.dedup_window.empty() &&
      manifest.branches.find_branch(manifest.summary.position).log_tag == 0;
  if (rebuilt || rebuilt.get_error().error_number != EBADMSG || !may_hash_superseded_positions)
    return rebuilt;
  return rebuild_files(parameters, history, manifest, ExpiredIds::kKept, store);
}

}  // namespace

Status OfflineStorage::open_for_log(Parameters parameters) {
  parameters.history_options.archive = {};
  parameters.history_options.scrub_interval = kNoScrub;
  parameters.storage_options.transfer.scrub_interval = kNoScrub;
  if (parameters.runner_factory != nullptr) runner_factory_ = parameters.runner_factory;
  time_step_ = parameters.storage_options.maintenance_interval;
  CIDREL_ASSIGN_OR_RETURN(storage_,
                          StorageEngine::open({.file_system = parameters.file_system,
                                               .runner_factory = *runner_factory_,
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
  while (storage_->get_commit_position() < last_position) {
    CIDREL_ASSIGN_OR_RETURN(
        const HistoryPage page,
        read_next_entries(history, {storage_->get_commit_position() + 1, last_position}));
    storage_->get_history().append_branches(page.branches);
    CIDREL_RETURN_IF_ERROR(replay_page(page));
  }
  return {};
}

BatchHeader OfflineStorage::make_header(Position position, const HistoryEntry& entry) const {
  BatchHeader header{.known_position = position - 1, .wall_time_us = entry.wall_time_us};
  // An earlier release has written the positions before the first branch.
  if (storage_->get_history().get_branches({position, position}).find_branch(position).log_tag == 0)
    header.version = kLastBatchVersionWithoutTrailer;
  return header;
}

Status OfflineStorage::replay_page(const HistoryPage& page) {
  const Position first_position = storage_->get_commit_position() + 1;
  std::vector<SharedBytes> groups;  // Each write is a batch.
  std::vector<ByteView> replies;
  ByteReader entries(page.entries);
  for (Bytes batch; entries.is_ok() && !entries.get_remainder().empty();) {
    Bytes group(1, kBatchGroupMarker);
    group.reserve(kGroupBytes);
    HistoryEntry entry;
    for (size_t count = 0;
         count < kMaxGroupMembers && group.size() < kGroupBytes && entries.read(entry); ++count) {
      batch.clear();
      ByteWriter(batch).write(make_header(first_position + replies.size(), entry), entry.command);
      ByteWriter(group).write(ByteView(batch));
      replies.push_back(entry.reply);
    }
    groups.push_back(std::make_shared<const Bytes>(std::move(group)));
  }
  if (replies.empty()) return make_error("the entry at position {} is malformed", first_position);
  storage_->prepare_in_background(groups);
  size_t reply_index = 0;
  Bytes expected;
  storage_->prefetch(groups.front());
  for (size_t group_index = 0; group_index < groups.size(); ++group_index) {
    if (group_index + 1 < groups.size()) storage_->prefetch(groups[group_index + 1]);
    CIDREL_RETURN_IF_ERROR(commit_entry({index_ + 1}, groups[group_index], {}));
    ByteReader results(results_);
    for (ByteView actual; results.read(actual); ++reply_index) {
      expected.clear();
      ByteWriter(expected).write(BatchOutcome::kExecuted, replies[reply_index]);
      if (actual == expected) continue;
      return make_error(
          "the write at position {} does not get its recorded reply: the history "
          "belongs to another state or another state machine",
          first_position + reply_index);
    }
  }
  return {};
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
  const Position previous_position = storage_->get_commit_position();
  storage_->commit(++index_, view);
  unpolled_count_ += 1 + (storage_->get_commit_position() - previous_position);
  if (unpolled_count_ < kMaxUnpolledCount) return {};
  unpolled_count_ = 0;
  CIDREL_RETURN_IF_ERROR(storage_->poll(now_ += time_step_));
  runner_factory_->poll_tasks();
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
    CIDREL_RETURN_IF_ERROR(storage_->poll(now_ += time_step_));
    runner_factory_->run_tasks();
  }
  return {};
}

Result<Manifest> rebuild_checkpoint(const OfflineStorage::Parameters& parameters,
                                    const HistorySource& history, Manifest manifest,
                                    CheckpointStore& store) {
  if (const Position position = manifest.summary.position; position != Position()) {
    CIDREL_RETURN_IF_ERROR(read_next_entries(history, {Position{1}, Position{1}}));
  }
  Result<Manifest> rebuilt = rebuild_files_of_any_release(parameters, history, manifest, store);
  if (rebuilt && must_keep_runs(manifest))
    store.retire_files(std::exchange(rebuilt->dedup_files, std::move(manifest.dedup_files)));
  std::ignore = remove_recursively(store.get_file_system(), parameters.directory);
  return rebuilt;
}

}  // namespace cidrel
