#pragma once

#include "history/history_options.h"
#include "history/segment_catalog.h"

namespace cidrel {

// Fails unless the stored entries through `last_position` may be deleted. Blocks.
using TrimCheck = std::function<Status(Position last_position, TaskRunner& runner)>;

// Deletes the oldest segment if the others reach `retention_bytes`. Unless `check_archived` is
// empty, the segment must be archived.
//
// A reference segment retains all later log segments, whatever they hold. So if too little of those
// is referenced, the step instead replaces the oldest reference segment by a full one.
//
// Returns whether it did either. Blocks.
Result<bool> run_retention_step(SegmentCatalog& catalog, const HistoryOptions& options,
                                const TrimCheck& check_archived, TaskRunner& runner);

}  // namespace cidrel
