#pragma once

#include <functional>

#include "protocol/log/wal_replay.h"
#include "wal/segmented_log.h"

// Reads the entries of a write-ahead log that no Replica runs on. The functions block.

namespace cidrel {

struct WalEntry {
  LogPoint previous;
  LogPoint point;
  SharedBytes payload;
  View view;  // In which it was known to be committed.
  bool is_synced = true;
};

using WalEntryVisitor = std::function<Status(const WalEntry&)>;

// Visits the entries after `point`, and advances it, up to `last_index` or an unreadable entry.
Status visit_stored_entries(const StoredLog& stored_log, LogPoint& point, LogIndex last_index,
                            const WalEntryVisitor& visit);
// The same through the last entry. A fast commit is acknowledged while it is still unsynced.
// Returns false if an unreadable entry has ended the visit.
Result<bool> visit_wal_entries(const RestoredReplica& restored, const StoredLog& stored_log,
                               LogPoint point, const WalEntryVisitor& visit);

}  // namespace cidrel
