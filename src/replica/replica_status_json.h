#pragma once

#include <nlohmann/json_fwd.hpp>

#include "base/result.h"
#include "protocol/types/membership.h"
#include "protocol/types/replica_status.h"

namespace cidrel {

// Adds the fields of `status`, except the reason, to a node's status object. `state` is normal,
// view_change or recovering; `protocol_state` also tells restarting and diverged from recovering.
void add_replica_status_fields(const ReplicaStatus& status, nlohmann::json& output);
// The inverse, for a whole status object.
Result<ReplicaStatus> parse_replica_status(const nlohmann::json& input);

void add_lineage_fields(const LogLineage& lineage, nlohmann::json& output);
// Throws nlohmann::json::exception if a field is missing.
LogLineage parse_lineage_fields(const nlohmann::json& input);

// The request of the methods `propose_seal` and `force_membership`.
nlohmann::json make_membership_request(const Membership& membership);
Result<Membership> parse_membership_request(const nlohmann::json& request);

}  // namespace cidrel
