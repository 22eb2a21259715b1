#pragma once

#include "backup/history_replay.h"

// How a restore replays a write-ahead log on a checkpoint that has lost request IDs.

namespace cidrel {

// Whether the records of `lost_keys` could change what `batch` or a later entry writes.
bool depends_on_lost_key(const PreparedBatch& batch, const LostKeys& lost_keys,
                         const DedupOptions& options);

// Adds a run to `manifest`, the checkpoint of the temporary storage `target`. It has a record
// without a reply for each request of `suffix` that has the prefix of a lost key, so that the
// replay executes no such retry. Blocks.
Status add_placeholder_records(FileSystem& file_system, Manifest manifest,
                               const LostKeys& lost_keys, const LogSuffix& suffix,
                               const RestoreTarget& target);

}  // namespace cidrel
