#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "base/hash.h"
#include "base/result.h"
#include "protocol/log/log_page.h"
#include "protocol/types/quorum.h"
#include "protocol/types/replica_status.h"

namespace cidrel {

struct LossPlan {
  View view;  // The first of a new epoch. Its leader has the best remaining log.
  LogLineage lineage;
  LogIndex commit_point;  // The entries of that log through this index are known to be committed.
  // Whoever joins the log must know these, or the disk of a replaced machine could vote beside it.
  IncarnationVector incarnations;
  // For the leader: entries that follow its log, from another member's GapSuffix.
  std::vector<LogPage> gap_pages;
};

// Returns the hash of the log of `replica` through `index`, which is from its commit point to its
// sync point.
using LogHashSource = std::function<Result<Hash128>(ReplicaIndex replica, LogIndex index)>;

// Plans the operator's acceptance of a loss, for Replica::accept_loss on every reachable replica.
// `statuses[i]` is replica i's status, or empty if it is unreachable. Fails if the cluster can
// recover without a loss, if no majority is reachable, or if the replicas hold unrelated logs.
Result<LossPlan> plan_loss_acceptance(const std::vector<std::optional<ReplicaStatus>>& statuses,
                                      uint64_t random_bits, const LogHashSource& read_log_hash);

// The refusal for a replica with ReplicaStatus::awaited_shutdown_peers.
Error describe_missing_shutdown_peer(ReplicaIndex replica);

// Whether `lineage` descends from `ancestor` through renewals, and a disk of `ancestor` that was
// last normal in `view` has not run past the first of them.
bool continues_by_renewal(const LogLineage& lineage, LogId ancestor, View view,
                          LogIndex commit_point);

}  // namespace cidrel
