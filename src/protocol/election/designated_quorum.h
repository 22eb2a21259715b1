#pragma once

#include "protocol/tracker/replica_context.h"

// The choice of a view's designated quorum. Safety needs only that it is a majority with the
// leader, and that it never changes within the view.

namespace cidrel {

// False for three replicas that distrust rebooted disks: if both members of the quorum are
// unconfirmed and their logs differ, the third log cannot tell which of them was rolled back.
bool uses_designated_quorum(const ReplicaContext& context);
// For a view that this replica is about to lead. Returns 0 for the super-quorum.
uint8_t choose_designated_quorum(const ReplicaContext& context);
// Whether the current view lacks the configured designated quorum, or a member is down, lags or is
// much slower than a replica that could replace it.
bool has_better_designated_quorum(const ReplicaContext& context);

}  // namespace cidrel
