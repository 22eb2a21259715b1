#pragma once

#include "protocol/types/membership.h"
#include "replica/wal_entries.h"
#include "storage/storage_engine.h"

namespace cidrel {

// For a directory of generation 0 without the file `membership`, which release 0.4.0 omitted on a
// replaced disk. Returns the least versions under which a
// proxy admits its newest commands. It skips unreadable entries. Blocks.
Versions infer_logged_versions(const StateMachine& state_machine, ByteView request_id_key,
                               StorageEngine& storage, const RestoredReplica& restored,
                               const StoredLog& stored_log);

}  // namespace cidrel
