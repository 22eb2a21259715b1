#include "backup/history_replay.h"

#include "backup/lost_id_replay.h"
#include "disk/data_layout.h"
#include "history/history_tools.h"
#include "storage/branch_program.h"
#include "storage/offline_storage.h"
#include "wal/segmented_log.h"

namespace cidrel {
namespace {

OfflineStorage::Parameters make_parameters(FileSystem& file_system, const RestoreTarget& target,
                                           uint64_t retention_bytes) {
  // The new cluster applies its own retention once it runs.
  HistoryOptions history_options = target.options.history;
  history_options.retention_bytes = retention_bytes;
  return {file_system,
          target.state_machine,
          target.directory,
          target.identity.cluster_id,
          target.request_id_key,
          target.unique_seed,
          target.options.storage,
          target.options.dedup,
          history_options,
          target.runner_factory};
}

// Returns the highest position that had committed before a member of `batch` was built.
Position find_known_position(const PreparedBatch& batch) {
  Position position;
  for (const PreparedMember& member : batch.members) {
    if (member.is_well_formed) position = std::max(position, member.header.known_position);
  }
  return position;
}

}  // namespace

Result<LoggedWrites> execute_log_entries(FileSystem& file_system, const RestoreTarget& target,
                                         const LogSuffix& suffix) {
  const CommandTable commands(target.state_machine);
  const KeyHasher hasher(target.request_id_key);
  BatchPreparer preparer(commands, hasher);
  PreparedBatch batch;
  LoggedWrites writes;
  {
    OfflineStorage storage;
    CIDREL_RETURN_IF_ERROR(storage.open_for_log(make_parameters(file_system, target, 0)));
    StateSummary summary = storage.get_storage().get_committed_summary();
    Position committed_position = summary.position;
    Position verified_position = summary.position;
    bool has_unverified_write = false;  // Whether or not the replay has given it a position.
    QueuedTaskRunnerFactory runner_factory;
    std::optional<StateHashLog> source_hashes;  // From the first entry that needs one.
    const auto execute_entry = [&](const WalEntry& entry) -> Status {
      if (!writes.incomplete_reason.empty()) return {};
      preparer.prepare_batch(entry.payload, batch);
      if (!entry.is_synced && find_known_position(batch) > summary.position) {
        writes.incomplete_reason = fmt::format(
            "the write-ahead log lacks a committed write before index {}", entry.point.index);
        return {};
      }
      if (!source_hashes && suffix.needs_execution_hash && suffix.needs_execution_hash(batch)) {
        source_hashes.emplace(file_system, suffix.source_directory, hasher.get_key_fingerprint(),
                              summary.point.index, runner_factory);
      }
      CIDREL_RETURN_IF_ERROR(storage.commit_entry(entry.point, entry.payload, entry.view));
      summary = storage.get_storage().get_committed_summary();
      if (entry.point.index <= suffix.commit_point) committed_position = summary.position;
      if (!source_hashes || source_hashes->has_recorded_state(summary)) {
        verified_position = summary.position;
        has_unverified_write = false;
      } else {
        has_unverified_write |= std::ranges::any_of(
            batch.commands,
            [](const PreparedCommand& command) { return command.parsed.spec->is_write(); });
      }
      return {};
    };
    CIDREL_RETURN_IF_ERROR(suffix.visit_entries(execute_entry));
    CIDREL_RETURN_IF_ERROR(storage.publish_checkpoint());
    if (has_unverified_write && writes.incomplete_reason.empty()) {
      writes.incomplete_reason =
          suffix.checkpoint_difference +
          ", and no execution hash shows that the replay has skipped no write";
    }
    writes.confirmed_position = std::min(committed_position, verified_position);
    writes.unconfirmed_reason =
        verified_position < committed_position
            ? suffix.checkpoint_difference + ", and no execution hash confirms their effects"
            : "they follow the stored commit point, so the cluster may have dropped them or "
              "acknowledged them in another order";
  }
  CIDREL_ASSIGN_OR_RETURN(
      writes.history,
      open_history_directory(file_system, join_path(target.directory, kHistoryDirectoryName),
                             target.identity.cluster_id));
  return writes;
}

Result<Manifest> rebuild_source_checkpoint(const HistorySource& history, const Manifest& manifest,
                                           CheckpointStore& store, const RestoreTarget& target) {
  OfflineStorage::Parameters parameters = make_parameters(store.get_file_system(), target, 0);
  parameters.directory = store.get_path("replay");
  return rebuild_checkpoint(parameters, history, manifest, store);
}

Result<LoggedWrites> replay_write_ahead_log(FileSystem& file_system, const StoredState& source,
                                            const Manifest& manifest, const LostKeys& lost_keys,
                                            const RestoreTarget& target) {
  CIDREL_ASSIGN_OR_RETURN(const StoredWal wal, source.replay_wal(file_system, manifest));
  CIDREL_ASSIGN_OR_RETURN(
      const auto stored_log,
      SegmentedLog::open_offline(file_system, join_path(source.directory, kWalDirectoryName)));
  CIDREL_RETURN_IF_ERROR(copy_state_hash_log(file_system, source.directory, target.directory));
  bool is_readable = false;
  LogSuffix suffix{.commit_point = wal.commit_point, .source_directory = source.directory};
  suffix.visit_entries = [&](const WalEntryVisitor& visit) -> Status {
    CIDREL_ASSIGN_OR_RETURN(
        is_readable, visit_wal_entries(wal.replica, *stored_log, manifest.summary.point, visit));
    return {};
  };
  if (!lost_keys.is_empty()) {
    CIDREL_RETURN_IF_ERROR(
        add_placeholder_records(file_system, manifest, lost_keys, suffix, target));
    suffix.needs_execution_hash = [&](const PreparedBatch& batch) {
      return depends_on_lost_key(batch, lost_keys, target.options.dedup);
    };
    suffix.checkpoint_difference = "a logged command may use a lost request ID";
  }
  Result<LoggedWrites> writes = execute_log_entries(file_system, target, suffix);
  if (!writes) {
    // The error of a hash check names the temporary copies of the source's files.
    Error error = writes.get_error();
    const std::string copy_path = join_path(target.directory, kStateHashFilePrefix);
    if (const size_t offset = error.message.find(copy_path); offset != std::string::npos) {
      error.message.replace(offset, copy_path.size(),
                            join_path(source.directory, kStateHashFilePrefix));
      if (!lost_keys.is_empty())
        error.message = fmt::format(
            "{}, and the log may retry one; add the archive if there is one. Otherwise {}",
            lost_keys.describe_loss(), error.message);
    }
    return error;
  }
  writes->log_id = wal.replica.lineage.value_or(LogLineage()).id;
  if (!is_readable)
    writes->incomplete_reason = "the write-ahead log does not continue the checkpoint";
  if (!wal.incomplete_reason.empty()) writes->incomplete_reason = wal.incomplete_reason;
  return writes;
}

Status replay_history_with_window(FileSystem& file_system, const HistorySource& history,
                                  Position last_position, const DedupWindow& window,
                                  const RestoreTarget& target) {
  OfflineStorage::Parameters parameters =
      make_parameters(file_system, target, kTemporaryHistoryBytes);
  parameters.storage_options.source_dedup_window = window;
  parameters.storage_options.dedup_retention = {};
  OfflineStorage storage;
  CIDREL_RETURN_IF_ERROR(storage.open(std::move(parameters)));
  if (window.may_expire_ids() && window.get_first_change_position() <= last_position) {
    const Position position = window.get_first_change_position();
    CIDREL_RETURN_IF_ERROR(storage.replay_through(history, position));
    CIDREL_RETURN_IF_ERROR(
        storage.set_dedup_retention(window.get_retention(), window.get_first_expiry()));
  }
  CIDREL_RETURN_IF_ERROR(storage.replay_through(history, last_position));
  return storage.publish_checkpoint();
}

Status replay_history(FileSystem& file_system, const HistorySource& history, Position last_position,
                      const RestoreTarget& target, uint64_t retention_bytes) {
  OfflineStorage storage;
  CIDREL_RETURN_IF_ERROR(storage.open(make_parameters(file_system, target, retention_bytes)));
  const ProgramIdentity program_identity(target.state_machine,
                                         target.options.storage.compatible_programs);
  // A repetition resumes from the checkpoint, which must not hold a write with a wrong reply.
  bool has_source_failed = false;
  Status status = storage.replay_through(
      [&](const HistoryReadRequest& request) -> Result<HistoryPage> {
        if (target.report_progress) target.report_progress({request.from, last_position});
        Result<HistoryPage> page = history(request);
        has_source_failed = !page;
        if (!page) return page;
        // An equal reply does not prove an equal effect.
        CIDREL_RETURN_IF_ERROR(
            check_branch_programs(program_identity, page->branches,
                                  {request.from, request.from + page->entry_count - 1}));
        return page;
      },
      last_position);
  if (status || has_source_failed) CIDREL_RETURN_IF_ERROR(storage.publish_checkpoint());
  return status;
}

}  // namespace cidrel
