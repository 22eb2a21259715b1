#pragma once

#include "history/history_options.h"
#include "history/segment_catalog.h"

namespace cidrel {

// Deletes the oldest segment if the others reach `retention_bytes`. With an archive, the segment
// must be archived. Returns whether it did. Blocks.
Result<bool> trim_oldest_segment(SegmentCatalog& catalog, const HistoryOptions& options,
                                 bool has_archive, TaskRunner& runner);

}  // namespace cidrel
