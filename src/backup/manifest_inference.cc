#include "backup/manifest_inference.h"

#include <algorithm>
#include <set>

#include "disk/data_layout.h"
#include "storage/checkpoint/state_file_format.h"
#include "wal/segmented_log.h"

namespace cidrel {
namespace {

// The sealed entries that are read. They only lengthen the comparison with the history.
constexpr uint64_t kMaxSealedEntryCount = 4096;

// Finds the chunks of the unsealed segments that no later record has discarded.
class ChunkFinder : public WalReplayHandler {
 public:
  void handle_record(WalSequence /*sequence*/, ByteView record) override {
    const std::optional<LogRange> range = decode_chunk_range(record);
    if (!range) return;
    if (last_index == LogIndex()) first_index = range->previous.index + 1;
    last_index = range->last.index;
  }
  void handle_gap() override {}

  LogIndex first_index;
  LogIndex last_index;
};

struct RemainingLog {
  std::vector<WalEntry> entries;
  StoredWal wal;
};

Result<RemainingLog> read_remaining_log(FileSystem& file_system, const StoredState& source,
                                        const LogBranches& branches) {
  const std::string directory = join_path(source.directory, kWalDirectoryName);
  ChunkFinder chunks;
  CIDREL_RETURN_IF_ERROR(source.visit_wal_records(file_system, chunks));
  CIDREL_ASSIGN_OR_RETURN(const auto log, SegmentedLog::open_offline(file_system, directory));
  LogIndex first{std::max(chunks.first_index.value, kMaxSealedEntryCount + 1) -
                 kMaxSealedEntryCount};
  for (LogIndex last = chunks.last_index; first < last;) {
    const LogIndex middle = first + (last - first) / 2;
    if (log->read_page(middle, middle, 1)) {
      last = middle;
    } else {
      first = middle + 1;
    }
  }
  CIDREL_ASSIGN_OR_RETURN(const LogPage page, log->read_page(first, first, 1));
  std::vector<WalEntry> entries;
  const auto append_entry = [&entries](const WalEntry& entry) {
    entries.push_back(entry);
    return Status();
  };
  Manifest stored_end{.summary = {.point = page.range.previous}, .branches = branches};
  LogPoint& point = stored_end.summary.point;
  CIDREL_RETURN_IF_ERROR(visit_stored_entries(*log, point, chunks.last_index, append_entry));
  if (entries.empty()) return RemainingLog();
  stored_end.view = entries.back().view;
  CIDREL_ASSIGN_OR_RETURN(StoredWal wal, source.replay_wal(file_system, stored_end));
  CIDREL_ASSIGN_OR_RETURN(const bool is_readable,
                          visit_wal_entries(wal.replica, *log, point, append_entry));
  if (!is_readable && wal.incomplete_reason.empty())
    wal.incomplete_reason =
        fmt::format("the write-ahead log is unreadable after index {}", entries.back().point.index);
  return RemainingLog{std::move(entries), std::move(wal)};
}

// Whether replay_history_with_window() can yield `window` as it was at `position`.
bool can_replay_window(const DedupWindow& window, Position position) {
  if (!window.may_expire_ids() || window.get_first_change_position() > position) return true;
  DedupWindow replayed;
  replayed.set_retention(window.get_retention(), window.get_first_change_position(),
                         window.get_first_expiry());
  return replayed.encode_record() == window.encode_record();
}

// The history lacks the deduplication window, but a state file has it, unless none was ever set.
Result<DedupWindow> read_dedup_window(FileSystem& file_system, const std::string& directory,
                                      Position position) {
  CIDREL_ASSIGN_OR_RETURN(auto names, file_system.list_directory(directory));
  std::erase_if(names, [](const std::string& name) {
    return name == kManifestFileName || name.ends_with(kTemporarySuffix);
  });
  const std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> decompressor(ZSTD_createDCtx(),
                                                                          ZSTD_freeDCtx);
  std::set<Bytes> records;
  for (const std::string& name : names) {
    if (!name.starts_with("state-")) continue;
    CIDREL_ASSIGN_OR_RETURN(
        const BlockFileReader reader,
        BlockFileReader::open(file_system, join_path(directory, name), kStateFileFormat));
    CIDREL_ASSIGN_OR_RETURN(const StateFileIndex index, read_state_file_index(reader));
    StateFileCursor cursor(reader, find_block_offset(index, 0), kBulkChunkBytes, *decompressor);
    CIDREL_RETURN_IF_ERROR(cursor.advance());
    for (const auto& mutation = cursor.get_current();
         mutation && mutation->get_key() <= kDedupWindowKey;) {
      if (mutation->get_key() == kDedupWindowKey)
        records.emplace(mutation->get_record().get_value());
      CIDREL_RETURN_IF_ERROR(cursor.advance());
    }
  }
  if (!names.empty() && records.empty()) return DedupWindow();
  if (records.size() == 1) {
    auto window = DedupWindow::decode_record(*records.begin());
    if (window && can_replay_window(*window, position)) return *std::move(window);
  }
  return make_error("the files in {} do not determine dedup.retention_commands", directory);
}

Result<LogBranches> read_branches(const HistorySource& history, PositionRange range) {
  LogBranches branches;
  while (range.get_count() > 0) {
    CIDREL_ASSIGN_OR_RETURN(const HistoryPage page, read_next_entries(history, range));
    branches.append_branches(page.branches);
    range.first = range.first + page.entry_count;
  }
  return branches;
}

Result<Hash128> hash_entries(const HistorySource& history, PositionRange range) {
  Hash128 hash;
  CIDREL_RETURN_IF_ERROR(visit_history(history, range, [&](Position, const HistoryEntry& entry) {
    hash = compute_hash128(encode_values(hash, entry));
    return Status();
  }));
  return hash;
}

// Turns the checkpoint that a replay of the history has written into the one before `alignment`.
Status align_checkpoint(FileSystem& file_system, const std::string& directory,
                        const LogAlignment& alignment, const LogBranches& branches) {
  CIDREL_ASSIGN_OR_RETURN(Manifest manifest, read_manifest(file_system, directory));
  const WalEntry& first = alignment.entries.front();
  manifest.summary.point = first.previous;
  manifest.view = first.view;
  manifest.streams = alignment.streams;
  // The replay itself derives the first branch of a log. It would take the log tag of later
  // branches from `alignment.position`, which is not in that log.
  const LogBranch branch = branches.find_branch(alignment.position + 1);
  if (branch.log_tag != 0 && branch.log_tag == branches.find_branch(alignment.position).log_tag) {
    manifest.branches.append_branches({{branch}});
    manifest.branch_view = first.point.key.view;
  }
  return write_manifest(file_system, directory, manifest);
}

}  // namespace

Result<LoggedWrites> replay_log_without_manifest(FileSystem& file_system, const StoredState& source,
                                                 const HistorySource& history,
                                                 Position last_position,
                                                 const RestoreTarget& target) {
  CIDREL_ASSIGN_OR_RETURN(const LogBranches branches, read_branches(history, {{1}, last_position}));
  CIDREL_ASSIGN_OR_RETURN(const RemainingLog log,
                          read_remaining_log(file_system, source, branches));
  const std::vector<WalEntry>& entries = log.entries;
  const CommandTable commands(target.state_machine);
  const KeyHasher hasher(target.request_id_key);
  BatchPreparer preparer(commands, hasher);
  CIDREL_ASSIGN_OR_RETURN(const auto alignment,
                          align_log(entries, history, last_position, preparer));
  if (!alignment) return make_error("it lacks the history's last write");

  const Result<DedupWindow> stored_window =
      read_dedup_window(file_system, source.get_checkpoint_directory(), alignment->position);
  DedupWindow window = stored_window ? *stored_window : DedupWindow();
  const DedupRetention& assumed_retention = target.options.storage.dedup_retention;
  if (!stored_window && assumed_retention.window_commands != 0)
    window.set_retention(assumed_retention, Position());
  CIDREL_RETURN_IF_ERROR(
      replay_history_with_window(file_system, history, alignment->position, window, target));
  CIDREL_RETURN_IF_ERROR(align_checkpoint(
      file_system, join_path(target.directory, kCheckpointDirectoryName), *alignment, branches));
  LogSuffix suffix{.commit_point = log.wal.commit_point, .source_directory = source.directory};
  suffix.visit_entries = [&](const WalEntryVisitor& visit) -> Status {
    for (const WalEntry& entry : alignment->entries) CIDREL_RETURN_IF_ERROR(visit(entry));
    return {};
  };
  suffix.needs_execution_hash = [](const PreparedBatch&) { return true; };
  suffix.checkpoint_difference =
      stored_window
          ? "without a manifest, the state before the write-ahead log is an estimate"
          : fmt::format("{}, so the replay has assumed the new cluster's value {}",
                        stored_window.get_error().message, assumed_retention.window_commands);
  CIDREL_ASSIGN_OR_RETURN(LoggedWrites logged, execute_log_entries(file_system, target, suffix));
  logged.log_id = log.wal.replica.lineage.value_or(LogLineage()).id;
  if (!log.wal.incomplete_reason.empty()) logged.incomplete_reason = log.wal.incomplete_reason;
  const PositionRange common_range{alignment->position + 1, last_position};
  CIDREL_ASSIGN_OR_RETURN(const Hash128 expected_hash, hash_entries(history, common_range));
  CIDREL_ASSIGN_OR_RETURN(const Hash128 hash, hash_entries(logged.history, common_range));
  if (hash != expected_hash) {
    return make_error("it does not reproduce the positions {} to {} of the history{}{}",
                      common_range.first, common_range.last, stored_window ? "" : "; ",
                      suffix.checkpoint_difference);
  }
  return logged;
}

}  // namespace cidrel
