#pragma once

#include <string>

#include "protocol/types/log_lineage.h"

namespace cidrel {

// Describes a stored log to an operator who may give it up. `commit_position` alone understates it:
// after a start, it is the checkpoint's position until the write-ahead log has been executed.
std::string describe_stored_log(LogId log_id, LogIndex last_index, Position commit_position);

}  // namespace cidrel
