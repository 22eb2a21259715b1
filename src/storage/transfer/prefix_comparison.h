#pragma once

#include <cerrno>
#include <span>

#include "history/history.h"

namespace cidrel {

// The error_number of a local history that is no prefix of the peers'.
inline constexpr int kForeignPrefixError = ENOTRECOVERABLE;

// A transferred checkpoint continues the local history, although the log entries that would connect
// the two have been trimmed. So this compares the local branches through `last_position` with the
// checkpoint's `branches`, and the local entry and request hash there with those of the first of
// `sources` that has the entry. Blocks.
Status compare_history_prefix(History& history, Position last_position, const LogBranches& branches,
                              PeerRpcClient& peers, std::span<const ReplicaIndex> sources);

}  // namespace cidrel
