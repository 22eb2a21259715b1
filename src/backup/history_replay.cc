#include "backup/history_replay.h"

#include "base/logging.h"
#include "history/history_tools.h"
#include "storage/branch_program.h"
#include "storage/offline_storage.h"
#include "wal/segmented_log.h"

namespace cidrel {
namespace {

constexpr size_t kLogPageBytes = size_t{1} << 20;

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
          history_options};
}

bool is_same_prefix(const LogPoint& left, const LogPoint& right) {
  return left.index == right.index && left.hash == right.hash;
}

// Returns the highest position that had committed before a batch of `payload` was built.
Position find_known_position(const SharedBytes& payload, BatchPreparer& preparer) {
  PreparedBatch batch;
  preparer.prepare_batch(payload, batch);
  Position position;
  for (const PreparedMember& member : batch.members) {
    if (member.is_well_formed) position = std::max(position, member.header.known_position);
  }
  return position;
}

}  // namespace

Status visit_stored_entries(const StoredLog& stored_log, LogPoint& point, LogIndex last_index,
                            const WalEntryVisitor& visit) {
  while (point.index < last_index) {
    const Result<LogPage> page = stored_log.read_page(point.index + 1, last_index, kLogPageBytes);
    if (!page && !indicates_absent_entry(page.get_error())) return page.get_error();
    const auto entries = page ? page->decode_entries() : std::nullopt;
    if (!entries || !is_same_prefix(page->range.previous, point)) return {};
    for (const LogPageEntry& entry : *entries) {
      CIDREL_RETURN_IF_ERROR(
          visit({std::exchange(point, entry.point), entry.point,
                 std::make_shared<const Bytes>(entry.payload), page->range.view}));
    }
  }
  return {};
}

Status visit_wal_entries(const RestoredReplica& restored, const StoredLog& stored_log,
                         LogPoint point, const WalEntryVisitor& visit) {
  CIDREL_RETURN_IF_ERROR(visit_stored_entries(stored_log, point, restored.log.base.index, visit));
  if (!is_same_prefix(restored.log.base, point)) {
    log_event(LogLevel::kWarning, "log_incomplete",
              "the write-ahead log does not continue at index {}", point.index + 1);
    return {};
  }
  for (const auto* entries : {&restored.log.synced, &restored.log.unsynced}) {
    for (const KeyedBatch& entry : *entries) {
      const LogPoint previous = std::exchange(point, extend_point(point, entry.key));
      CIDREL_RETURN_IF_ERROR(visit({previous, point, entry.batch->payload, restored.commit_view,
                                    /*is_synced=*/entries == &restored.log.synced}));
    }
  }
  if (!restored.log.unsynced.empty()) {
    log_event(LogLevel::kWarning, "log_incomplete",
              "the leader had not confirmed the order of the last {} batches of the write-ahead "
              "log. They are included up to any proven gap, since they may be acknowledged fast "
              "commits; prefer the leader's directory if it exists",
              restored.log.unsynced.size());
  }
  return {};
}

Result<HistorySource> execute_log_entries(
    FileSystem& file_system, const RestoreTarget& target,
    const std::function<Status(const WalEntryVisitor&)>& visit_entries,
    const std::function<void(const StateSummary&)>& observe_state) {
  const CommandTable commands(target.state_machine);
  const KeyHasher hasher(target.request_id_key);
  BatchPreparer preparer(commands, hasher);
  {
    OfflineStorage storage;
    CIDREL_RETURN_IF_ERROR(storage.open_for_log(make_parameters(file_system, target, 0)));
    bool has_gap = false;
    const auto execute_entry = [&](const WalEntry& entry) -> Status {
      const Position tail = storage.get_storage().get_commit_position();
      if (!has_gap && !entry.is_synced && find_known_position(entry.payload, preparer) > tail) {
        has_gap = true;
        log_event(LogLevel::kWarning, "log_incomplete",
                  "the write-ahead log lacks a committed write before index {}, so the source ends "
                  "at position {}; use another replica's directory",
                  entry.point.index, tail);
      }
      if (has_gap) return {};
      CIDREL_RETURN_IF_ERROR(storage.commit_entry(entry.point, entry.payload, entry.view));
      if (observe_state) observe_state(storage.get_storage().get_committed_summary());
      return {};
    };
    CIDREL_RETURN_IF_ERROR(visit_entries(execute_entry));
    CIDREL_RETURN_IF_ERROR(storage.publish_checkpoint());
  }
  return open_history_directory(file_system, join_path(target.directory, kHistoryDirectoryName),
                                target.identity.cluster_id);
}

Result<Manifest> rebuild_source_checkpoint(FileSystem& file_system, const HistorySource& history,
                                           const Manifest& manifest, const std::string& directory,
                                           const RestoreTarget& target) {
  CIDREL_RETURN_IF_ERROR(file_system.create_directories(directory));
  CheckpointStore store(file_system, directory, target.unique_seed);
  OfflineStorage::Parameters parameters = make_parameters(file_system, target, 0);
  parameters.directory = join_path(directory, "replay");
  return rebuild_checkpoint(parameters, history, manifest, store);
}

Result<LoggedWrites> replay_write_ahead_log(FileSystem& file_system, const StoredState& source,
                                            const Manifest& manifest, const RestoreTarget& target) {
  CIDREL_ASSIGN_OR_RETURN(const RestoredReplica restored, source.replay_wal(file_system, manifest));
  if (!restored.metadata.is_complete) {
    log_event(LogLevel::kWarning, "log_incomplete",
              "{} is damaged or incomplete, so the source may end before its last acknowledged "
              "write; compare it with another replica's directory",
              join_path(source.directory, kWalDirectoryName));
  }
  CIDREL_ASSIGN_OR_RETURN(
      const auto stored_log,
      SegmentedLog::open(file_system, join_path(source.directory, kWalDirectoryName)));
  CIDREL_RETURN_IF_ERROR(copy_state_hash_log(file_system, source.directory, target.directory));
  const auto visit_entries = [&](const WalEntryVisitor& visit) {
    return visit_wal_entries(restored, *stored_log, manifest.summary.point, visit);
  };
  Position committed_position;
  const auto observe_state = [&](const StateSummary& summary) {
    if (summary.point.index <= restored.log.commit_point) committed_position = summary.position;
  };
  CIDREL_ASSIGN_OR_RETURN(HistorySource history,
                          execute_log_entries(file_system, target, visit_entries, observe_state));
  return LoggedWrites{std::move(history), restored.metadata.is_complete,
                      restored.lineage.value_or(LogLineage()).id, committed_position};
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
    DedupWindow replayed_window;
    replayed_window.set_retention(window.get_retention(), position, window.get_first_expiry());
    if (replayed_window.encode_record() != window.encode_record())
      return make_error("the deduplication window has changed since it was first set");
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
