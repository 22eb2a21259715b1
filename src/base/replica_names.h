#pragma once

#include <string>
#include <vector>

#include "base/types.h"

// How log events and errors refer to a replica. Like the log sink, the names belong to the process,
// and any thread may use them.

namespace cidrel {

// `names` has the member of each ReplicaIndex. It is empty while the indexes are those of the
// founders' file.
void set_replica_names(std::vector<std::string> names);
// Returns the member's name, or else "replica INDEX".
std::string describe_replica(ReplicaIndex index);

}  // namespace cidrel
