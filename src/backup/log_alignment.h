#pragma once

#include <optional>
#include <span>
#include <vector>

#include "base/log_point.h"
#include "history/types/history_read.h"
#include "replica/wal_entries.h"
#include "state/prepared_batch.h"
#include "state/stream_table.h"

// Only a manifest records the position and the stream table at an index of the write-ahead log.
// Without one, they follow from the writes that both that log and the history have.

namespace cidrel {

struct LogAlignment {
  Position position;                  // The tail before `entries`.
  std::vector<StreamRecord> streams;  // An estimate of the stream table at that point.
  std::span<const WalEntry> entries;  // Not empty.
};

// Estimates where an execution of the consecutive `entries` can start so that it reproduces
// `history` through `last_position`. Only an execution hash proves the later writes. Returns
// nothing if `entries` lack the write at `last_position`. Blocks.
Result<std::optional<LogAlignment>> align_log(std::span<const WalEntry> entries,
                                              const HistorySource& history, Position last_position,
                                              BatchPreparer& preparer);

}  // namespace cidrel
