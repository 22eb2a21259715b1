#pragma once

#include "backup/source_checkpoint.h"

namespace cidrel {

// The entries of all sources of a restore.
struct JoinedHistory {
  HistorySource source;
  PositionRange stored_range;  // Of --from.
  PositionRange range;         // It starts before `stored_range` only as far as --log-from asks.
  LogId log_id;                // Of the write-ahead log, if that was read.
  // The sources prove that the writes through this position committed, with these replies.
  Position confirmed_position;
  // These two are as in LoggedWrites.
  std::string unconfirmed_reason;
  std::string incomplete_reason;
};

// Fails if the sources hold different logs. It reads a data directory's write-ahead log unless the
// directory's history reaches beyond `source.position`. Blocks.
Result<JoinedHistory> join_sources(FileSystem& file_system, const RestoreSource& source,
                                   const RestoreTarget& target, SourceCheckpoint& checkpoint);

Status check_range_is_readable(const HistorySource& source, PositionRange range);

}  // namespace cidrel
