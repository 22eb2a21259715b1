#pragma once

#include "history/types/history_read.h"
#include "state/key_hasher.h"
#include "state/state_machine.h"
#include "storage/checkpoint/manifest.h"

namespace cidrel {

struct StorageEnvironment;

// Entries of release 0.1.0 have no branch, so only their content ties them to a checkpoint. If the
// entry at `first_position` is one, this compares the request IDs, commands and replies of
// `history` from there through the position of `manifest` with that checkpoint, and fails if they
// differ. From position 1 it covers every entry, and otherwise those with a deduplication record.
// Blocks.
Status check_untagged_history(FileSystem& file_system, const std::string& checkpoint_directory,
                              const Manifest& manifest, const HistorySource& history,
                              Position first_position, const StateMachine& state_machine,
                              const KeyHasher& hasher);

// Applies that comparison to each readable range of a data directory's history, without the
// segments that `listed` excludes. Returns false if a damaged run prevents it. Blocks.
Result<bool> compare_untagged_segments(const StorageEnvironment& environment,
                                       const Manifest& manifest, const SegmentChecksums& listed);

}  // namespace cidrel
