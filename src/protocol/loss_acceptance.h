#pragma once

#include <optional>
#include <vector>

#include "base/result.h"
#include "protocol/replica_status.h"

namespace cidrel {

struct LossPlan {
  View view;  // The first of a new epoch. Its leader has the best remaining log.
  LogLineage lineage;
};

// Announces that the process `boot_nonce` of `source` may give up request IDs. See
// Application::get_id_loss_count().
struct IdLossPlan {
  ReplicaIndex source = 0;
  uint64_t boot_nonce = 0;
  uint32_t id_loss_count = 0;  // Of `source` afterwards. 0 means that no loss is planned.
  CIDREL_FIELDS(source, boot_nonce, id_loss_count)
};

// Plans the operator's acceptance of a loss, for Replica::accept_loss on every reachable replica.
// `statuses[i]` is replica i's status, or empty if it is unreachable. Fails if the cluster can
// recover without a loss, if no majority is reachable, or if the replicas hold unrelated logs.
Result<LossPlan> plan_loss_acceptance(const std::vector<std::optional<ReplicaStatus>>& statuses,
                                      uint64_t random_bits);

// Whether `lineage` descends from `ancestor` through renewals, and a disk of `ancestor` that was
// last normal in `view` has not run past the first of them.
bool continues_by_renewal(const LogLineage& lineage, LogId ancestor, View view,
                          LogIndex commit_point);

}  // namespace cidrel
