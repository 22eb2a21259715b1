#include "storage/storage_engine.h"

#include <algorithm>

#include "base/background_task.h"
#include "base/coverage.h"
#include "base/logging.h"
#include "base/peer_order.h"
#include "disk/data_layout.h"
#include "protocol/types/batch_group.h"
#include "protocol/types/quorum.h"
#include "storage/checkpoint/history_origin.h"
#include "storage/checkpoint/write_digest.h"
#include "storage/entry_hasher.h"
#include "storage/offline_storage.h"

namespace cidrel {
namespace {

// Larger indexes are checked by the scrubber, so that the start-up time stays bounded.
constexpr uint64_t kDedupBytesCheckedAtOpen = uint64_t{32} << 20;

constexpr int kRetryDelaysPerRebuild = 100;
constexpr Duration kLoadReportInterval = 5s;

// Returns null for the empty state.
Result<CheckpointPin> find_stored_checkpoint(const StorageEnvironment& environment,
                                             CheckpointStore& store) {
  Result<Manifest> manifest = store.read_stored_manifest();
  if (manifest) {
    CIDREL_RETURN_IF_ERROR(
        StateIdentity::create(environment.state_machine, KeyHasher(environment.request_id_key))
            .check_manifest(*manifest));
    return store.pin_manifest(*std::move(manifest));
  }
  const Error& error = manifest.get_error();
  if (error.error_number == ENOENT) return CheckpointPin();
  if (!indicates_damage(error)) return error;
  if (environment.get_peer_list().is_empty()) {
    return make_error(
        "the manifest and its copy are damaged, and there is no peer to recover from; use "
        "`cidrel restore` with a backup, or with this directory's history: {}",
        error.message);
  }
  log_event(LogLevel::kError, "checkpoint_damaged", "recovering from peers: {}", error.message);
  return CheckpointPin();
}

struct InspectedCheckpoint {
  std::unique_ptr<StateTable> table;  // Empty if a file is damaged.
  std::vector<CheckpointFile> damaged_files;
};

Result<InspectedCheckpoint> inspect_checkpoint(const StorageEnvironment& environment,
                                               const std::string& directory,
                                               const Manifest& manifest) {
  FileSystem& file_system = environment.file_system;
  auto failures =
      find_damaged_files(file_system, directory, manifest.dedup_files, kDedupBytesCheckedAtOpen);
  auto table =
      load_state_table(file_system, directory, manifest, &environment.runner_factory.get());
  if (table && failures.empty()) return InspectedCheckpoint{*std::move(table)};
  if (!table) {
    if (!indicates_damage(table.get_error())) return table.get_error();
    std::ranges::copy(find_damaged_files(file_system, directory, manifest.state_files, UINT64_MAX),
                      std::back_inserter(failures));
    if (failures.empty()) return table.get_error();
  }

  CIDREL_PROBE("storage.damaged_checkpoint_at_open");
  InspectedCheckpoint checkpoint{std::make_unique<StateTable>()};
  for (const auto& [file, error] : failures) {
    if (!indicates_damage(error)) return error;
    log_event(LogLevel::kError, "checkpoint_damaged", "execution waits for a repair: {}",
              error.message);
    checkpoint.damaged_files.push_back(file);
  }
  return checkpoint;
}

std::string get_rebuild_directory(const StorageEnvironment& environment) {
  return join_path(join_path(environment.directory, kStagingDirectoryName), "rebuild");
}

// Entries of an earlier release have no branch for compare_history_prefix(), and the peers may have
// trimmed them.
Status check_untagged_prefix(const CheckpointPin& local, const std::optional<LogIdentity>& log) {
  if (!local || !log || local->log_id == 0 || local->summary.position == Position() ||
      !local->branches.elements.empty() || local->log_id == log->id ||
      std::ranges::count(log->replaced_ids, local->log_id) > 0) {
    return {};
  }
  return make_error(
      "this replica's history belongs to log_id {:016x}, which the cluster's log does not "
      "continue; move its data directory away and start it again",
      local->log_id);
}

LogExtent get_log_extent(const History& history) {
  if (const auto archived = history.find_archived_range()) return {archived->first, archived->last};
  return {.first_position = history.get_oldest_position()};
}

}  // namespace

Result<std::unique_ptr<StorageEngine>> StorageEngine::open(const StorageEnvironment& environment,
                                                           const StorageOptions& options,
                                                           const DedupOptions& dedup_options,
                                                           const HistoryOptions& history_options) {
  const std::string directory = join_path(environment.directory, kCheckpointDirectoryName);
  CIDREL_RETURN_IF_ERROR(environment.file_system.create_directories(directory));
  auto store = std::make_unique<CheckpointStore>(
      environment.file_system, directory, environment.boot_nonce,
      environment.keeps_manifest_copy ? environment.directory : "");
  CIDREL_ASSIGN_OR_RETURN(CheckpointPin stored, find_stored_checkpoint(environment, *store));
  Manifest manifest = stored ? *stored : Manifest();
  if (stored) {
    CIDREL_RETURN_IF_ERROR(
        check_history_origin(environment.file_system, environment.directory, manifest));
  }
  CIDREL_ASSIGN_OR_RETURN(InspectedCheckpoint checkpoint,
                          inspect_checkpoint(environment, directory, manifest));
  // A manifest of release 0.1.0 lacks the window, without which no state file can be rebuilt.
  if (const auto window = checkpoint.table->find(kDedupWindowKey);
      window && manifest.dedup_window.empty()) {
    manifest.dedup_window = *window;
    stored = store->pin_manifest(manifest);
  }
  if (manifest.may_have_uncounted_id_loss) {
    CIDREL_RETURN_IF_ERROR(count_earlier_id_loss(environment.file_system, directory, manifest));
    stored = store->pin_manifest(manifest);
  }
  CIDREL_RETURN_IF_ERROR(store->remove_all_except(stored));
  CIDREL_RETURN_IF_ERROR(
      remove_recursively(environment.file_system, get_rebuild_directory(environment)));

  CIDREL_ASSIGN_OR_RETURN(SegmentChecksums untagged_segments,
                          record_untagged_segments(environment, manifest));
  CIDREL_ASSIGN_OR_RETURN(
      std::unique_ptr<History> history,
      History::open(
          {.file_system = environment.file_system,
           .runner_factory = environment.runner_factory,
           .peers = environment.peers,
           .directory = join_path(environment.directory, kHistoryDirectoryName),
           .cluster_id = environment.cluster_id,
           .replica_index = environment.replica_index,
           .peer_list = environment.get_peer_list(),
           .archive_store = environment.archive_store,
           .staging_directory = join_path(join_path(environment.directory, kStagingDirectoryName),
                                          kHistoryDirectoryName),
           .get_log_identity = environment.get_log_identity,
           .stored_log = environment.stored_log,
           .untagged_segments = std::move(untagged_segments),
           .hasher = create_entry_hasher(environment.state_machine, environment.request_id_key),
           .write_untagged_segments = std::bind_front(
               write_untagged_segments, std::ref(environment.file_system), environment.directory),
           .find_write_hash = std::bind_front(find_write_hash, std::cref(*store)),
           .derive_request_hashes = std::bind_front(derive_request_hashes, std::cref(*store))},
          history_options, manifest.summary.position, manifest.branches, manifest.inherited_ranges,
          manifest.summary.request_hash));
  if (stored && environment.keeps_manifest_copy) {
    CIDREL_RETURN_IF_ERROR(
        record_history_origin(environment.file_system, environment.directory, manifest));
  }
  std::unique_ptr<StorageEngine> storage(new StorageEngine(
      environment, options, dedup_options, history_options, std::move(store), std::move(history)));
  storage->state_hash_log_ = std::make_unique<StateHashLog>(
      environment.file_system, environment.directory, storage->identity_.key_fingerprint,
      manifest.get_index(), environment.runner_factory);
  storage->install_state(manifest, std::move(checkpoint.table));
  for (const CheckpointFile& file : checkpoint.damaged_files) {
    storage->lifecycle_ = StorageLifecycle::kRepairing;
    storage->exchange_.get_scrubber().report_suspected_damage(file);
  }
  storage->dedup_index_.open_runs_now();
  return storage;
}

StorageEngine::StorageEngine(const StorageEnvironment& environment, const StorageOptions& options,
                             const DedupOptions& dedup_options,
                             const HistoryOptions& history_options,
                             std::unique_ptr<CheckpointStore> store,
                             std::unique_ptr<History> history)
    : options_(options),
      get_log_identity_(environment.get_log_identity),
      is_log_verified_(environment.is_log_verified),
      get_cluster_execution_version_(environment.get_execution_version),
      runner_factory_(environment.runner_factory),
      commands_(environment.state_machine),
      hasher_(environment.request_id_key),
      identity_(StateIdentity::create(environment.state_machine, hasher_)),
      program_identity_(environment.state_machine, options.compatible_programs),
      store_(std::move(store)),
      history_(std::move(history)),
      dedup_index_(dedup_options, environment.file_system, store_->get_directory(),
                   environment.runner_factory, environment.boot_nonce, &store_->get_spare_files(),
                   join_path(environment.directory, kFilterDirectoryName)),
      executor_(commands_, hasher_, dedup_index_, [this] { return get_log_extent(*history_); }),
      state_files_(options_, *store_, environment.runner_factory,
                   [this](const Error& error) { handle_merge_error(error); }),
      checkpointer_({options_, *store_, state_files_, dedup_index_, *history_,
                     environment.runner_factory, environment.stored_log}),
      exchange_({options_.transfer, *store_, environment.peers,
                 join_path(environment.directory, kStagingDirectoryName), environment.boot_nonce},
                environment.get_peer_list(), *history_, environment.runner_factory),
      rebuilder_(
          {*store_, commands_, hasher_, dedup_options, environment.peers,
           environment.get_peer_list()},
          *history_,
          [&store = *store_, parameters =
                                 OfflineStorage::Parameters{
                                     environment.file_system, environment.state_machine,
                                     get_rebuild_directory(environment), environment.cluster_id,
                                     environment.request_id_key, environment.boot_nonce, options,
                                     dedup_options, history_options}](const HistorySource& source,
                                                                      const Manifest& manifest) {
            return rebuild_checkpoint(parameters, source, manifest, store);
          },
          kRetryDelaysPerRebuild * options.transfer.retry_delay, environment.runner_factory),
      short_task_runner_(environment.runner_factory.get().create_runner("storage-short",
                                                                        TaskPriority::kBackground)),
      long_task_runner_(
          environment.runner_factory.get().create_runner("storage-long", TaskPriority::kCatchUp)),
      preparation_runner_(environment.runner_factory.get().create_runner(
          "preparation", TaskPriority::kLatencySensitive)),
      removal_runner_(
          environment.runner_factory.get().create_runner("storage-remove", TaskPriority::kMerge)),
      space_monitor_(options_, environment.file_system, environment.directory,
                     environment.probe_memory, *short_task_runner_) {}

StorageEngine::~StorageEngine() = default;

void StorageEngine::register_methods(RpcRegistry& registry) {
  history_->register_methods(registry);
  exchange_.get_source().register_methods(registry);
}

void StorageEngine::install_state(const Manifest& manifest, std::unique_ptr<StateTable> table) {
  ++generation_;
  lifecycle_ = StorageLifecycle::kServing;
  rebuilder_.cancel();
  replace_table(std::move(table), manifest.summary);
  executor_.get_streams() = StreamTable(manifest.streams);
  executor_.get_closed_pins() = manifest.closed_pins;
  executor_.get_closed_pins().roll_back(manifest.summary.position);
  executor_.set_source_window(options_.source_dedup_window);
  const IdPeriods& periods =
      manifest.id_periods.is_empty() ? options_.source_id_periods : manifest.id_periods;
  executor_.get_periods().reset(periods);
  dedup_index_.reset(manifest.dedup_files, periods);
  dedup_index_.expire_through(manifest.summary.dedup_floor, manifest.summary.dedup_window_commands);
  state_files_.reset(manifest.state_files);
  // A transferred checkpoint may share files with the state that it replaces.
  store_->reinstate_files(manifest.list_files());
  checkpointer_.reset(manifest);
  exchange_.get_scrubber().drop_unpublished_files();
  execution_version_ = get_execution_version(manifest);
  foreign_end_index_ = {};
  id_loss_count_ = manifest.id_loss_count;
  executor_.set_id_loss_position(manifest.id_loss_position);
  may_have_uncounted_id_loss_ = manifest.may_have_uncounted_id_loss;
  commit_view_ = manifest.view;
  branch_cursor_ = {manifest.branch_view, manifest.branches.find_branch(manifest.summary.position)};
  committed_log_bytes_ = manifest.summary.log_bytes;
  last_started_index_ = manifest.get_index();
  const bool has_legacy_writes = manifest.summary.position != Position() &&
                                 manifest.branches.find_branch(Position{1}).log_tag == 0;
  legacy_end_index_ = has_legacy_writes ? manifest.get_index() : LogIndex();
  newest_digest_ = {};
  // Replicas that were restored from different sources then notice it at once.
  if (manifest.get_index() != LogIndex()) {
    newest_digest_ = {manifest.get_index(), manifest.summary.compute_state_hash()};
  }
}

void StorageEngine::replace_table(std::unique_ptr<StateTable> table, const StateSummary& summary) {
  // The task's capture unmaps the old table in the background.
  long_task_runner_->submit(
      [old_table = std::shared_ptr(executor_.reset(std::move(table), summary))] {}, {});
  committed_dedup_window_ = executor_.get_table().find(kDedupWindowKey).value_or("");
}

std::optional<BlockCause> StorageEngine::find_block_cause() const {
  // A replacement for a damaged checkpoint is adopted when execution has reached its index.
  const bool awaits_replacement =
      transferred_ && transferred_->replaces_damage &&
      transferred_->manifest->get_index() == executor_.get_executed().point.index;
  // The bound would cut off the log that is being saved, because no commit will release memory.
  const bool has_speculative_memory =
      log_saver_.get_save_index() > executor_.get_executed().point.index ||
      executor_.get_speculative_bytes() <= options_.speculative_memory_bytes;
  if (lifecycle_ == StorageLifecycle::kLoading) return BlockCause::kLoad;
  if (awaits_replacement || exchange_.is_pausing_execution() || !has_table() ||
      keeps_discarded_ids() || lifecycle_ == StorageLifecycle::kRewriting || !fatal_status_) {
    return BlockCause::kRepair;
  }
  if (space_monitor_.is_state_overgrown()) return BlockCause::kMemory;
  if (!history_->has_capacity()) return BlockCause::kHistory;
  if (!dedup_index_.has_capacity()) return BlockCause::kIndex;
  if (!has_speculative_memory) return BlockCause::kSpeculation;
  if (checkpointer_.get_pending_count() >= options_.max_pending_checkpoints)
    return BlockCause::kCheckpoint;
  return std::nullopt;
}

void StorageEngine::prefetch(const SharedBytes& payload) { executor_.prefetch(payload); }

void StorageEngine::prepare_in_background(std::vector<SharedBytes> payloads) {
  executor_.prepare_in_background(std::move(payloads), *preparation_runner_);
}

bool StorageEngine::execute(const LogPoint& point, const SharedBytes& payload, Bytes* results) {
  // The protocol confirms an execution that stays blocked. Without damage, the block ends, so the
  // saved log must include this entry.
  const auto extend_log_save = [&] {
    const LogIndex save_index = log_saver_.get_save_index();
    if (point.index <= save_index && has_table() && !keeps_discarded_ids() &&
        exchange_.get_scrubber().list_damaged_names().empty()) {
      log_saver_.confirm_execution(save_index, point.index);
    }
  };
  const std::optional<BlockCause> block_cause = find_block_cause();
  is_execution_blocked_ = block_cause.has_value();
  if (block_cause) {
    blocked_time_.record_block(*block_cause);
    CIDREL_PROBE("storage.execution_blocked");
    extend_log_save();
    return false;
  }
  const Position previous_position = executor_.get_executed().position;
  if (!executor_.execute(point, payload, results, deduplication_)) {
    blocked_time_.record_block(dedup_index_.is_loaded() ? BlockCause::kLookup : BlockCause::kLoad);
    extend_log_save();
    return false;
  }
  if (is_legacy_payload(*payload)) legacy_end_index_ = point.index;
  // A replay of the history has no keys, and builds its own batches.
  const std::optional<ProgramFingerprint> foreign_program =
      point.key != OrderKey() && executor_.get_executed().position != previous_position
          ? program_identity_.find_foreign_program(*payload)
          : std::nullopt;
  if (foreign_program) foreign_end_index_ = point.index;
  if (executor_.has_skipped_unknown_command()) {
    // The program that accepted the batch could decode it, and may have acknowledged its writes.
    fatal_status_ = make_error(
        "the log entry at index {} has a command or a batch version that this program of state "
        "machine {:?} cannot decode; start the program that wrote the log",
        point.index, identity_.state_machine_name);
  } else if (foreign_program && !state_hash_log_->has_stored_record(executor_.get_executed())) {
    fatal_status_ = program_identity_.make_foreign_program_error(
        fmt::format("the log entry at index {}", point.index), *foreign_program);
  } else {
    fatal_status_ = state_hash_log_->check_and_record(executor_.get_executed());
  }
  if (!fatal_status_) roll_back(point.index - 1);
  return fatal_status_.is_ok();
}

LogIndex StorageEngine::get_position_conflict_index() const {
  const LogIndex index = executor_.get_position_conflict_index();
  const StateSummary& executed = executor_.get_executed();
  if (!executor_.may_expire_ids() || executed.position == Position()) return index;
  // Release 0.2.0 could discard request IDs on some replicas only. Once they have expired, only a
  // comparison of positions shows that.
  return std::max(index, std::min(legacy_end_index_, executed.point.index));
}

bool StorageEngine::accepts_payload(ByteView payload) const {
  return !has_unknown_command(commands_, payload) &&
         !program_identity_.find_foreign_program(payload);
}

uint64_t StorageEngine::count_max_writes(ByteView payload) const {
  uint64_t count = 0;
  for_each_batch(payload, [&](ByteView batch) { count += count_max_commands(batch); });
  return count;
}

uint64_t StorageEngine::get_wait_progress() const {
  if (!is_execution_blocked_) return dedup_index_.count_disk_lookups();
  return history_->get_written_segment_count() + checkpointer_.get_step_count() +
         dedup_index_.count_filter_updates() + dedup_index_.count_merge_steps() +
         executor_.get_committed().point.index.value;
}

void StorageEngine::commit(LogIndex index, View view) {
  commit_view_ = view;
  executor_.commit(index, *this);
}

void StorageEngine::roll_back(LogIndex index) {
  if (auto memory = executor_.roll_back(index)) {
    long_task_runner_->submit([memory = std::move(memory)] {}, {});
  }
}

void StorageEngine::begin_writes(const LogPoint& point, ByteView payload) {
  const View view = point.key.view;
  is_entry_inherited_ = get_epoch(view) < get_epoch(commit_view_);
  if (const auto branch =
          branch_cursor_.add_entry(point, payload, history_->get_last_position() + 1))
    history_->append_branches({{*branch}});
}

void StorageEngine::handle_write(Position position, int64_t wall_time_us, ByteView command,
                                 uint32_t command_offset, ByteView reply) {
  if (is_entry_inherited_)
    history_->add_inherited_range({{position, position}, get_epoch(commit_view_)});
  history_->append(position, {wall_time_us, command, reply},
                   {executor_.get_committed().point.index + 1, command_offset});
}

void StorageEngine::handle_entry(const StateSummary& summary, ByteView mutations) {
  checkpointer_.add_mutations(mutations);
  if (const auto first = Mutation::take_first(mutations);
      first && first->get_key() == kDedupWindowKey) {
    committed_dedup_window_ = first->get_record().get_value();
  }
  const uint64_t interval = options_.checkpoint_interval_bytes;
  const uint64_t previous_log_bytes = std::exchange(committed_log_bytes_, summary.log_bytes);
  const bool is_boundary = previous_log_bytes / interval != summary.log_bytes / interval;
  if (is_boundary) newest_digest_ = {summary.point.index, summary.compute_state_hash()};
  if (is_boundary || checkpointer_.exceeds_memory_bound(summary)) start_checkpoint();
}

void StorageEngine::start_checkpoint() {
  last_started_index_ = executor_.get_committed().point.index;
  execution_version_ = std::max(execution_version_, get_cluster_execution_version_
                                                        ? get_cluster_execution_version_()
                                                        : commands_.get_max_execution_version());
  checkpointer_.start_checkpoint(
      {.state_machine_name = identity_.state_machine_name,
       .key_fingerprint = identity_.key_fingerprint,
       .summary = executor_.get_committed(),
       .view = commit_view_,
       .dedup_window = committed_dedup_window_,
       .streams = executor_.get_streams().list_committed_records(),
       .log_id = get_log_identity_().value_or(LogIdentity()).id,
       .branches = history_->get_branches({{1}, get_commit_position()}),
       .branch_view = branch_cursor_.get_view(),
       .inherited_ranges = history_->get_inherited_ranges(),
       .closed_pins = executor_.get_closed_pins(),
       .argument_layouts = identity_.list_enabled_layouts(execution_version_),
       .id_loss_count = id_loss_count_,
       .may_have_uncounted_id_loss = may_have_uncounted_id_loss_,
       .id_loss_position = executor_.get_id_loss_position(),
       .id_periods = executor_.get_periods().get_committed()});
}

std::optional<Bytes> StorageEngine::propose_control_payload() {
  if (!has_table()) return std::nullopt;
  std::optional<Bytes> payload = executor_.propose_retention(options_.dedup_retention);
  if (!payload)
    payload =
        executor_.propose_forced_expiry(!space_monitor_.has_space() && accepts_shrinking_writes());
  return payload ? payload : executor_.propose_period_end();
}

CheckpointExchange::LocalState StorageEngine::get_local_state() const {
  return {executor_.get_committed().point.index,
          executor_.get_executed().point.index,
          transferred_ || lifecycle_ == StorageLifecycle::kLoading ||
              lifecycle_ == StorageLifecycle::kDiscarding,
          lifecycle_ == StorageLifecycle::kRepairing,
          rebuilder_.get_failure().has_value(),
          is_log_verified_(),
          keeps_discarded_ids() ? id_loss_sources_ : std::vector<ReplicaIndex>()};
}

void StorageEngine::request_state_transfer(LogIndex minimum_index,
                                           const std::vector<ReplicaIndex>& sources) {
  // A newer checkpoint would take even more memory.
  if (space_monitor_.is_state_overgrown()) return exchange_.cancel_transfer();
  exchange_.request_transfer(minimum_index, sources, get_local_state());
}

bool StorageEngine::is_obsolete(const FetchedCheckpoint& fetched) const {
  const LogPoint& committed = executor_.get_committed().point;
  return fetched.manifest->get_index() <= committed.index &&
         !(fetched.replaces_damage && fetched.manifest->summary.point == committed);
}

void StorageEngine::offer_transferred_checkpoint(const FetchedCheckpoint& fetched) {
  Status status = identity_.check_manifest(*fetched.manifest);
  if (status) status = check_untagged_prefix(store_->pin_published(), get_log_identity_());
  if (!status) fatal_status_ = make_error("state transfer: {}", status.get_error().message);
  if (!status || get_local_state().is_installing || is_obsolete(fetched)) {
    store_->retire_files(fetched.new_files);
    return;
  }
  transferred_ = fetched;
  if (fetched.has_history_gap) return log_saver_.start(fetched.manifest->summary);
  publish_transferred_checkpoint();
}

void StorageEngine::poll_log_saver() {
  if (!log_saver_.is_active()) return;
  if (is_obsolete(*transferred_)) return drop_transferred_checkpoint();
  const Result<bool> is_saved = log_saver_.poll(branch_cursor_);
  if (!is_saved) {
    log_event(LogLevel::kWarning, "transfer_interrupted", "{}", is_saved.get_error().message);
    if (!is_resource_exhaustion(is_saved.get_error())) fatal_status_ = is_saved.get_error();
    drop_transferred_checkpoint();
  } else if (*is_saved) {
    publish_transferred_checkpoint();
  }
}

void StorageEngine::publish_transferred_checkpoint() {
  is_publishing_transferred_ = true;
  checkpointer_.publish_transferred(
      transferred_->manifest, [this, generation = store_->get_generation()](const Status& outcome) {
        is_publishing_transferred_ = false;
        if (!outcome && !is_resource_exhaustion(outcome.get_error())) fatal_status_ = outcome;
        if (!outcome || generation != store_->get_generation()) drop_transferred_checkpoint();
      });
}

void StorageEngine::drop_transferred_checkpoint() {
  if (!transferred_ || is_publishing_transferred_) return;
  log_saver_.cancel();
  // While it is the published checkpoint, the store's own pin keeps its files.
  store_->retire_files(std::exchange(transferred_, std::nullopt)->new_files);
}

std::optional<CheckpointPoint> StorageEngine::get_transferred_checkpoint() const {
  if (!is_transferred_checkpoint_published() ||
      transferred_->manifest->get_index() <= executor_.get_committed().point.index) {
    return std::nullopt;
  }
  return transferred_->manifest->get_checkpoint();
}

std::optional<CheckpointPoint> StorageEngine::take_transferred_checkpoint() {
  if (!get_transferred_checkpoint()) return std::nullopt;
  return adopt_transferred_checkpoint();
}

CheckpointPoint StorageEngine::adopt_transferred_checkpoint() {
  CIDREL_PROBE("storage.transfer_adopted");
  const CheckpointPin manifest = std::exchange(transferred_, std::nullopt)->manifest;
  // A load of the whole state can outlast the leader's log, and then another transfer follows. Its
  // load must take less time, so it starts from the committed table (journal/state-transfer.md).
  const auto files = std::span(manifest->state_files);
  const size_t shared_file_count =
      !has_table() ? 0
                   : std::ranges::mismatch(files, state_files_.get_files(), {},
                                           &CheckpointFile::digest, &CheckpointFile::digest)
                             .in1 -
                         files.begin();
  roll_back(executor_.get_committed().point.index);
  auto old_table = executor_.reset(std::make_unique<StateTable>(), manifest->summary);
  install_state(*manifest, std::make_unique<StateTable>());
  // For compare_member_state(). A record that differs belongs to the replaced state.
  std::ignore = state_hash_log_->check_and_record(manifest->summary);
  history_->append_branches(manifest->branches);
  for (const InheritedRange& range : select_inherited_ranges(
           manifest->inherited_ranges, {history_->get_last_position() + 1, kMaxPosition})) {
    history_->add_inherited_range(range);
  }
  history_->skip_to(manifest->summary.position);
  history_->set_checkpoint_hash(manifest->summary.request_hash);
  start_table_load(manifest, std::move(old_table), shared_file_count);
  return manifest->get_checkpoint();
}

void StorageEngine::start_table_load(const CheckpointPin& manifest,
                                     std::unique_ptr<StateTable> old_table,
                                     size_t shared_file_count) {
  lifecycle_ = StorageLifecycle::kLoading;
  // A transfer reuses local files without reading them.
  const auto damaged_files = std::make_shared<std::vector<CheckpointFile>>();
  submit_with_result(
      *long_task_runner_,
      [&store = *store_, &runner_factory = runner_factory_, manifest,
       old_table = std::make_shared<std::unique_ptr<StateTable>>(std::move(old_table)),
       shared_file_count, damaged_files] {
        if (shared_file_count > 0) {
          CIDREL_PROBE("storage.table_updated_incrementally");
          auto table =
              update_state_table(std::move(*old_table), shared_file_count, store.get_file_system(),
                                 store.get_directory(), *manifest);
          if (table) return table;
        }
        old_table->reset();
        auto table = load_state_table(store.get_file_system(), store.get_directory(), *manifest,
                                      &runner_factory);
        if (table || !indicates_damage(table.get_error())) return table;
        for (const auto& [file, error] :
             find_damaged_files(store.get_file_system(), store.get_directory(),
                                manifest->state_files, UINT64_MAX)) {
          if (indicates_damage(error)) damaged_files->push_back(file);
        }
        return table;
      },
      [this, summary = manifest->summary, damaged_files,
       generation = generation_](Result<std::unique_ptr<StateTable>> table) {
        if (generation != generation_) return;
        if (!table) {
          if (damaged_files->empty()) {
            fatal_status_ = table.get_error();
            return;
          }
          log_event(LogLevel::kError, "checkpoint_damaged", "execution waits for a repair: {}",
                    table.get_error().message);
          lifecycle_ = StorageLifecycle::kRepairing;
          for (const CheckpointFile& file : *damaged_files)
            exchange_.get_scrubber().report_suspected_damage(file);
          return;
        }
        replace_table(*std::move(table), summary);
        lifecycle_ = StorageLifecycle::kServing;
      });
}

void StorageEngine::discard_state() {
  CIDREL_PROBE("storage.state_discarded");
  // This blocks for one directory sync. The replica's next records describe another log, and a
  // restart must never combine them with the old checkpoint.
  if (Status status = store_->unpublish(); !status) fatal_status_ = std::move(status);
  state_hash_log_->clear_records();
  exchange_.cancel_transfer();
  drop_transferred_checkpoint();
  install_state(Manifest(), std::make_unique<StateTable>());
  lifecycle_ = StorageLifecycle::kDiscarding;
  checkpointer_.set_suspended(true);
  history_->discard([this, generation = store_->get_generation()] {
    if (generation != store_->get_generation()) return;
    lifecycle_ = StorageLifecycle::kServing;
    checkpointer_.set_suspended(false);
  });
}

Result<MonotonicTime> StorageEngine::poll(MonotonicTime now) {
  CIDREL_RETURN_IF_ERROR(fatal_status_);
  CIDREL_RETURN_IF_ERROR(dedup_index_.get_fatal_status());
  CIDREL_RETURN_IF_ERROR(exchange_.get_fatal_status());
  blocked_time_.advance_time(now);
  if (now >= next_maintenance_time_) {
    next_maintenance_time_ = now + options_.maintenance_interval;
    run_maintenance(now);
  }
  const MonotonicTime exchange_time = exchange_.poll(now);
  if (const auto fetched = exchange_.take_fetched()) offer_transferred_checkpoint(*fetched);
  poll_log_saver();
  if (const auto state = get_local_state();
      is_transferred_checkpoint_published() && transferred_->replaces_damage &&
      transferred_->manifest->get_index() == state.committed_index &&
      state.executed_index == state.committed_index) {
    // The state stays the same, so the protocol need not know.
    CIDREL_PROBE("storage.checkpoint_replaced_in_place");
    adopt_transferred_checkpoint();
  }
  supply_spare_chunk();
  CIDREL_ASSIGN_OR_RETURN(const MonotonicTime history_time, history_->poll(now));
  CIDREL_ASSIGN_OR_RETURN(const MonotonicTime checkpoint_time, checkpointer_.poll(now));
  // A voter that copies a learner's checkpoint compares those records with its own.
  const MonotonicTime hash_log_time =
      state_hash_log_->poll(now, get_checkpoint().point.index, exchange_.is_learner());
  if (is_execution_blocked_ && !find_block_cause()) {
    is_execution_blocked_ = false;
    return now;
  }
  return std::min(
      {history_time, checkpoint_time, exchange_time, hash_log_time, next_maintenance_time_});
}

void StorageEngine::report_load_progress(MonotonicTime now) {
  if (dedup_index_.is_loaded()) {
    load_start_time_ = kNever;
    return load_description_.clear();
  }
  load_start_time_ = std::min(load_start_time_, now);
  const double progress = dedup_index_.get_load_progress();
  load_description_ = fmt::format("{:.0f}% of the request ID filters are loaded", 100 * progress);
  if (progress > 0) {
    load_description_ +=
        fmt::format(", and about {:.0f} s remain",
                    convert_to_seconds(now - load_start_time_) * (1 - progress) / progress);
  }
  if (now < std::max(load_start_time_, load_report_time_) + kLoadReportInterval) return;
  load_report_time_ = now;
  log_event(LogLevel::kInfo, "filters_loading", "{}", load_description_);
}

void StorageEngine::run_maintenance(MonotonicTime now) {
  report_load_progress(now);
  report_damaged_dedup_files();
  dedup_index_.expire_reservations(now);
  if (exchange_.get_scrubber().list_damaged_names().empty()) state_files_.resume_merges();
  exchange_.run_maintenance(now, get_local_state());
  advance_repair(now);
  const CheckpointPin published = store_->pin_published();
  history_->set_checkpoint_position(published ? published->summary.position : Position());
  if (exchange_.get_source().take_checkpoint_request() || history_->needs_checkpoint())
    request_checkpoint();
  // A change of the window has expired request IDs. Only a checkpoint frees them, and during
  // NOSPACE no write causes one.
  if (published && executor_.get_committed().dedup_floor > published->summary.dedup_floor &&
      committed_dedup_window_ != published->dedup_window) {
    request_checkpoint();
  }
  const LogIndex committed_index = executor_.get_committed().point.index;
  // A backup and an empty disk have no execution hashes, so they must begin after that entry.
  if (last_started_index_ < foreign_end_index_ && foreign_end_index_ <= committed_index)
    request_checkpoint();
  if (std::exchange(is_checkpoint_requested_, false) && checkpointer_.get_pending_count() == 0 &&
      committed_index > last_started_index_) {
    CIDREL_PROBE("storage.checkpoint_on_request");
    start_checkpoint();
  }
  // The inputs of finished merges stay until a checkpoint, and during NOSPACE no write causes one.
  // This one may repeat the published index.
  if (const uint64_t obsolete_bytes = store_->count_obsolete_published_bytes();
      lifecycle_ == StorageLifecycle::kServing && !transferred_ &&
      checkpointer_.get_pending_count() == 0 &&
      (obsolete_bytes > space_monitor_.get_max_obsolete_bytes() ||
       (obsolete_bytes > 0 && state_files_.lacks_space()))) {
    start_checkpoint();
  }
  if (transferred_ && is_obsolete(*transferred_)) drop_transferred_checkpoint();
  if (!is_state_loaded()) space_monitor_.reset_loaded_bytes();
  space_monitor_.start_measurement(now, executor_.get_table(), dedup_index_);
  Arena& arena = executor_.get_table().get_arena();
  if (space_monitor_.is_memory_low()) arena.release_free_pages();
  // Background work leaves this part of the reserve to the write-ahead log and to checkpoints.
  const uint64_t min_free_bytes = space_monitor_.get_disk_reserve_bytes() / 2;
  dedup_index_.set_min_free_bytes(min_free_bytes);
  exchange_.set_min_free_bytes(min_free_bytes);
  // A merge would compete with the load for the disk.
  if (has_table()) {
    const MergeConditions conditions{
        space_monitor_.get_usable_disk_bytes(), space_monitor_.get_max_obsolete_bytes(),
        arena.get_live_bytes(),
        published && published->summary.position == executor_.get_executed().position};
    state_files_.start_due_merge(conditions);
    if (state_files_.needs_checkpoint(conditions)) request_checkpoint();
  }
  space_monitor_.set_pending_merge_bytes(state_files_.get_pending_output_bytes());

  store_->retire_files(dedup_index_.take_obsolete_files());
  if (space_monitor_.get_max_obsolete_bytes() == 0) store_->release_replaced();
  store_->limit_spare_files(space_monitor_.get_spare_disk_bytes());
  if (is_removing_files_ || !store_->has_retired_files()) return;
  is_removing_files_ = true;
  submit_with_result(
      *removal_runner_, [&store = *store_] { return store.remove_retired_files(); },
      [this](const Status& status) {
        is_removing_files_ = false;
        // The next start removes the file.
        if (!status) {
          log_event(LogLevel::kWarning, "file_removal_failed", "{}", status.get_error().message);
        }
      });
}

void StorageEngine::supply_spare_chunk() {
  if (is_preparing_chunk_ || !executor_.get_table().get_arena().needs_spare_chunk()) return;
  is_preparing_chunk_ = true;
  submit_with_result(
      *short_task_runner_,
      [] {
        auto chunk = std::make_shared<MemoryChunk>();
        chunk->touch_pages();
        return chunk;
      },
      [this](std::shared_ptr<MemoryChunk> chunk) {
        is_preparing_chunk_ = false;
        executor_.get_table().get_arena().set_spare_chunk(std::move(chunk));
      });
}

void StorageEngine::report_metrics(MetricSink& sink) const {
  executor_.report_metrics(sink);
  blocked_time_.report_metrics(sink);
  dedup_index_.report_metrics(sink);
  history_->report_metrics(sink);
  state_files_.report_metrics(sink);
  checkpointer_.report_metrics(sink);
  exchange_.report_metrics(sink);
  space_monitor_.report_metrics(sink);
  store_->get_file_system().get_io_scheduler().report_metrics(sink);
  sink.add_gauge({"checkpoint_spare_bytes", "Size of the obsolete files that are kept for reuse."},
                 static_cast<double>(store_->get_spare_files().get_byte_count()));
}

}  // namespace cidrel
