#pragma once

#include <string>

#include "backup/stored_state.h"

namespace cidrel {

// A replica that was down or cut off has no record of the writes that it has missed, but its
// archive may. This lists the archive directory that the data directory `stored` names, and
// `target_archive`, which the source may have shared. Returns a description if one has the log
// `log_id` beyond `last_position`, and otherwise "". It logs a warning for an archive that cannot
// be listed, and for another log that may continue this one. Blocks.
std::string describe_later_archived_writes(FileSystem& file_system, const StoredState& stored,
                                           const ArchiveOptions& target_archive, LogId log_id,
                                           Position last_position);

}  // namespace cidrel
