#include "cli/config_check.h"

#include "config/port_conflicts.h"
#include "replica/memory_budget.h"
#include "replica/replica_config.h"

namespace cidrel {

Status check_shared_settings(const Config& config) {
  CIDREL_RETURN_IF_ERROR(check_port_conflicts(config));
  CIDREL_RETURN_IF_ERROR(check_data_directory_conflicts(config));
  CIDREL_RETURN_IF_ERROR(check_address_families(config));
  // The memory of the replica's host is unknown here.
  ReplicaNodeOptions options = extract_replica_options(config);
  CIDREL_RETURN_IF_ERROR(apply_memory_budget(uint64_t{1} << 40, options));
  return {};
}

}  // namespace cidrel
