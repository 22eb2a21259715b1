#pragma once

#include <vector>

#include "node/admin_client.h"

namespace cidrel {

// Makes the reachable `voters` write a checkpoint and read their whole history, so that they find
// corrupt blocks while another member can still supply the entries. Each then reports the damage
// until it is repaired.
// Blocks. Fails if no voter has finished, although its release has the method.
Status verify_voter_histories(AdminClient& client, const std::vector<NodeConfig>& voters);

// Whether one of `voters` is ready, serves every entry from the oldest one on the disk of `member`,
// and has no lower `log.retention_bytes`. Blocks. False if that is unknown.
bool is_history_kept_by_voter(AdminClient& client, const NodeConfig& member,
                              const std::vector<NodeConfig>& voters);

}  // namespace cidrel
