#pragma once

#include "base/bytes.h"
#include "dedup/id_periods.h"

namespace cidrel {

// Returns the time of the UUIDv7 or ULID with which `request_id` ends, or 0. It decides which
// commands are deferred, so a change needs a new batch format version.
IdTime parse_id_time(ByteView request_id);

}  // namespace cidrel
