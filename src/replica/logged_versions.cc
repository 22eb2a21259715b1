#include "replica/logged_versions.h"

#include <algorithm>

#include "state/prepared_batch.h"

namespace cidrel {
namespace {

// Bounds the delay of one start to a few seconds.
constexpr uint64_t kMaxScannedWriteCount = uint64_t{1} << 24;
constexpr uint64_t kSkippedWriteCount = 1024;  // After an unreadable position.

uint32_t find_history_version(const CommandTable& commands, History& history, Position last) {
  uint32_t version = 1;
  ParsedCommand command;
  Position next = last + 1 - std::min(last.value, kMaxScannedWriteCount);
  while (next <= last) {
    const Result<HistoryPage> page = history.read({.from = next, .is_archive_allowed = false});
    if (!page || page->entry_count == 0) {
      next = page && page->is_trimmed ? std::max(next + 1, page->oldest_position)
                                      : next + kSkippedWriteCount;
      continue;
    }
    ByteReader reader(page->entries);
    for (HistoryEntry entry; reader.read(entry);) {
      if (commands.decode_command(entry.command, command))
        version = std::max(version, get_min_execution_version(command));
    }
    next = next + page->entry_count;
  }
  return version;
}

}  // namespace

Versions infer_logged_versions(const StateMachine& state_machine, ByteView request_id_key,
                               StorageEngine& storage, const RestoredReplica& restored,
                               const StoredLog& stored_log) {
  const CommandTable commands(state_machine);
  const StateSummary checkpoint = storage.get_committed_summary();
  uint32_t version = find_history_version(commands, storage.get_history(), checkpoint.position);
  const KeyHasher hasher(request_id_key);
  BatchPreparer preparer(commands, hasher);
  PreparedBatch batch;
  std::ignore =
      visit_wal_entries(restored, stored_log, checkpoint.point, [&](const WalEntry& entry) {
        preparer.prepare_batch(entry.payload, batch);
        for (const PreparedCommand& command : batch.commands)
          version = std::max(version, get_min_execution_version(command.parsed));
        return Status();
      });
  return version == 1 ? Versions() : Versions{kFirstFoundingClusterVersion, version};
}

}  // namespace cidrel
