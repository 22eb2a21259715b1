#pragma once

#include <optional>
#include <vector>

#include "cli/cluster_status.h"
#include "node/admin_client.h"
#include "protocol/types/replica_status.h"

namespace cidrel {

// Indexed by ReplicaIndex. An unreachable replica has no status.
using ReplicaStatuses = std::vector<std::optional<ReplicaStatus>>;

// `fields` is an element of fetch_node_statuses(). Returns nothing for an unreachable replica.
Result<std::optional<ReplicaStatus>> parse_reachable_status(const nlohmann::json& fields);
Result<ReplicaStatuses> fetch_replica_statuses(AdminClient& client, const Config& config,
                                               Duration timeout = kActionStatusTimeout);
// Returns the log in which a majority of replicas is normal, or 0.
LogId find_served_log(const ReplicaStatuses& statuses);
// Returns that log's normal leader with the highest view, if there is one.
std::optional<ReplicaIndex> find_leader(const ReplicaStatuses& statuses);
// Waits for a leader of `minimum_view` or a later view, prints it, and returns it. If
// `log_id` is set, only a leader of that log counts.
Result<ReplicaIndex> wait_for_leader(AdminClient& client, const Config& config, View minimum_view,
                                     std::optional<LogId> log_id = std::nullopt);

}  // namespace cidrel
