#pragma once

#include "history/history_options.h"
#include "history/segment_catalog.h"

namespace cidrel {

// Deletes the oldest segment if the others reach `retention_bytes`. With an archive, the segment
// must be archived.
//
// A reference segment retains all later log segments, whatever they hold. So if too little of those
// is referenced, the step instead replaces the oldest reference segment by a full one.
//
// Returns whether it did either. Blocks.
Result<bool> run_retention_step(SegmentCatalog& catalog, const HistoryOptions& options,
                                bool has_archive);

}  // namespace cidrel
