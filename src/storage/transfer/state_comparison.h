#pragma once

#include <vector>

#include "storage/checkpoint/state_hash_log.h"
#include "storage/transfer/checkpoint_download.h"

// No majority checks a learner's execution, so a voter does before it copies that learner's
// checkpoint. Both functions block.

namespace cidrel {

// Returns the newest recorded state hashes through `last_index` of the data directory of `store`,
// by descending index.
std::vector<StateHashLog::HashRecord> list_newest_state_hashes(CheckpointStore& store,
                                                               LogIndex last_index);

// Fails unless `member` had this replica's state hash after the newest entry that both this replica
// and the member's `manifest` have executed.
Status compare_member_state(const DownloadEnvironment& environment, ReplicaIndex member,
                            const Manifest& manifest);

}  // namespace cidrel
